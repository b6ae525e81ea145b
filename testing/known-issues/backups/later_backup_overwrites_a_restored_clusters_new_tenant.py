"""Copying an old backup over the bucket is harmless, and a reused name is a new tenant.

The cluster is restored from January's backup. February's, which has two younger tenants, is copied over
its bucket. One of their names has been used before the copy, and one is after it. With --control nothing
is copied.
"""

from vault_rig import CONTROL, content, finish, started


def main():
    with started(30200) as site:
        site.tenant("shop")
        site.backup("january")
        for name in "early", "late":
            site.tenant(name)
            site.commit(name, count=3)
        site.backup("february")
        site.adopt("january")
        site.tenant("early")
        end = site.commit("early", 1)
        if not CONTROL:
            site.copy("february", "january")
        site.restart_with_empty_disks()
        is_kept = site.state(f"early/pages/1?lsn={end}")[1] == content(1, 1)
        site.cli("tenant", "create", "late")
        found = site.durable("late")
        return not is_kept or found != 0, (
            f"the commit before the copy is {'kept' if is_kept else 'lost'}, and a tenant that is "
            f"created after it has the durable LSN {found}"
        )


finish(main)
