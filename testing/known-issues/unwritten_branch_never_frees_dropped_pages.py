"""A branch that is only read keeps dropped pages, although its horizon has passed the drop.

Its parent has the same history and horizon, and frees them at once. In the control the branch gets
one small entry of its own.
"""

from directed_rig import until
from scenario import CONTROL, Tenant, cluster, drop, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        parent = Tenant(run, "parent")
        parent.fill(3000)
        assert parent.append([drop(0, 2999)]) == "ok"
        branch = parent.branch("branch")
        if CONTROL:
            assert branch.write([0]) == "ok"
        for tenant in parent, branch:
            tenant.must("POST", "/horizon", {"lsn": tenant.mark[0]})

        def stored_mb(tenant):
            return tenant.must("GET", "/usage")["stored_bytes"] / 1e6

        assert until(120, lambda: stored_mb(parent) < 1), "the parent was not compacted"
        is_freed = until(90, lambda: stored_mb(branch) < 1)
        return (
            not is_freed,
            f"the parent stores {stored_mb(parent):.1f} MB, the branch {stored_mb(branch):.1f}",
        )


finish(check)
