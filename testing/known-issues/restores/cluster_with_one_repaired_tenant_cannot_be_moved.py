"""A complete copy of a cluster's bucket can be adopted.

A cluster is restored from a backup that has had three runs, and gets a new tenant and a new backup. That
tenant loses its indexes, and the new backup's copy of them is put back. Another tenant commits,
and the cluster is moved. With --control no index is lost.
"""

from vault_rig import CONTROL, finish, started


def main():
    with started(30800) as site:
        nodes = site.run.controllers + site.run.servers
        site.tenant("shop")
        for _ in range(3):
            site.commit("shop")
            site.backup("live")
        site.adopt("live")
        site.tenant("young")
        young = site.commit("young")
        site.backup("vault")
        for node in nodes:
            node.kill()
        if not CONTROL:
            site.delete(site.keys("live/index/young/"))
        site.copy("vault/index/young", "live/index/young")
        site.restart_with_empty_disks()
        assert site.durable("young") == young
        shop = site.commit("shop", 1)

        for node in nodes:
            node.kill()
        site.copy("live", "new")
        status, output = site.adopt("new", check=False)
        if status:
            return True, f"refused: {output}"
        found = site.durable("shop"), site.durable("young")
        return found != (shop, young), f"the durable LSNs are {found} of {shop, young}"


finish(main)
