"""A backup that cannot copy a damaged tenant keeps that tenant's earlier copy.

A tenant has a weekly and a daily backup. After the weekly run it is restored to a point in time. It is
then purged by mistake, and restored from the daily backup. It loses a new layer, so the next weekly run
reports it as failed. That backup is adopted. With --control there is no restore to a point in time.
"""

from vault_rig import CONTROL, finish, started, url


def main():
    with started(30700) as site:
        site.tenant("shop")
        copied = site.commit("shop")
        site.backup("weekly")
        site.commit("shop", 1)
        if not CONTROL:
            site.cli("tenant", "restore", "shop", "--lsn", str(copied))
        site.backup("daily")
        site.cli("tenant", "delete", "shop", "--purge")
        site.cli("tenant", "restore", "shop", "--from", url("daily"))
        before = set(site.live_keys("objects/shop/"))
        site.commit("shop", 2, pages=range(300))
        for key in set(site.live_keys("objects/shop/")) - before:
            site.run.emulator("DELETE", f"object?key={key}")
        status, report = site.backup("weekly", check=False)
        assert status == 1, report

        site.adopt("weekly")
        found = site.durable("shop")
        return found != copied, f"the copy had LSN {copied}; the restored cluster answers {found}"


finish(main)
