"""A stale copy is harmless, and no pages stay after a purge.

A copy from before the purge is laid over the bucket after both of its sweeps. With --control it is not.
"""

import random
import time

from directed_rig import page_data, until
from scenario import CONTROL, Cluster, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    def hurry(run: Cluster) -> None:
        command = run.controllers[0].command
        command[command.index("--second-purge-ms") + 1] = "3000"
        command += ["--scan-seconds", "2"]

    with cluster("--index-delay-seconds", "1", servers=2, prepare=hurry) as run:
        Tenant(run, "shop").fill(300), time.sleep(1)
        copy = run.copy_bucket(random)
        run.must("DELETE", "tenants/shop?purge=true")
        assert until(60, lambda: not page_data(run, "shop"))
        time.sleep(8)
        CONTROL or run.lay_over_bucket(random, copy)
        until(15, lambda: not page_data(run, "shop"))
        left = page_data(run, "shop")
        return bool(left), f"{len(left)} objects with pages of the purged tenant stay"


finish(check)
