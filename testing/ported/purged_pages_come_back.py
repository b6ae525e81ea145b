"""A stale copy is harmless, and no pages stay after a purge.

A copy from before the purge is laid over the bucket after both of its sweeps. With --control it is not.
"""

import random
import time

from common import *
from directed_rig import page_data


def main():
    def hurry(run):
        command = run.controllers[0].command
        command[command.index("--second-purge-ms") + 1] = "3000"
        command += ["--scan-seconds", "2"]

    with cluster(12800, "--index-delay-seconds", "1", prepare=hurry) as run:
        Tenant(run, "shop").fill(300), time.sleep(1)
        copy = run.copy_bucket(random)
        must(run, "DELETE", "shop?purge=true")
        assert until(60, lambda: not page_data(run, "shop"))
        time.sleep(8)
        CONTROL or run.lay_over_bucket(random, copy)
        until(15, lambda: not page_data(run, "shop"))
        left = page_data(run, "shop")
        return bool(left), f"{len(left)} objects with pages of the purged tenant stay"


finish(main)
