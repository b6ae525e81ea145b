"""An adoption with the controller's records serves no tenant that is older than they show.

A move to another bucket is rehearsed while the cluster runs: it is copied, and the copy is adopted. The cluster
commits more. The real move then takes the manual's four steps, with the same destination.
With --control the rehearsal only copies.
"""

import contextlib

from buckets import copy, records, start_on, stopped
from scenario import CONTROL, LIVE, Tenant, cluster, finish

NEW = f"{LIVE}/new"


class Refused(Exception):
    pass


def check() -> tuple[bool, str]:
    with cluster() as run, contextlib.suppress(Refused):
        start_on(run, "old")
        shop = Tenant(run, "shop")
        shop.fill(1)
        copy(run, "old", "new")
        CONTROL or run.cli("init", "--adopt", "--store", NEW)

        assert shop.write([0], version=1) == "ok" and shop.flush() == "ok"
        with stopped(run, restart_on="new"):
            copy(run, "old", "new")
            if run.cli(
                "init", "--adopt", "--store", NEW, *records(run), check=False
            ).returncode:
                raise Refused
        scrub = run.cli("scrub", "--deep", "--store", NEW, check=False).returncode
        code, state = run.answer("GET", "tenants/shop")
        end = state["durable_lsn"] if code == "ok" else code
        return end == 10, (
            f"the adoption exited with 0 and the scrub with {scrub}; LSN 20 was durable, and the WAL "
            f"now ends at {end}"
        )
    return False, "the adoption was refused"


finish(check)
