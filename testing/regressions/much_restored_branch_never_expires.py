"""A branch whose name keeps 1,000 earlier states takes an expiry, and is never deleted."""

import time

from directed_rig import until
from scenario import CONTROL, Tenant, cluster, finish

MOST_KEPT_STATES = 1000


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.bucket.poll = lambda: None  # it would take minutes over indexes with so many states
        parent = Tenant(run, "parent")
        parent.fill(1)
        branch = parent.branch("preview")
        for _ in range(MOST_KEPT_STATES - CONTROL):
            branch.must("POST", "/restore", {"lsn": parent.mark[0]})
        expiry = {"expires_unix_ms": int(1000 * (time.time() + 3))}
        code, answer = run.answer("POST", "tenants/preview/settings", expiry)
        if code != "ok":
            return False, f"the expiry was refused: {answer}"
        if until(33, lambda: run.answer("GET", "tenants/preview")[0] == "no_such_tenant"):
            return False, "the branch was deleted"
        return True, "30 s after its expiry, the branch is still served"


finish(check)
