"""A reset gives a branch all the WAL that its parent had when the command started.

The store is slow to take one reset's commit. Meanwhile the parent commits, and a second `tenant reset`
starts. With --control the first reset has ended before that commit.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from directed_rig import content, until
from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run, ThreadPoolExecutor() as pool:
        parent = Tenant(run, "shop")
        parent.fill(1)
        parent.branch("preview")

        def hold(prefix: str) -> str:
            wanted = {"method": "put", "key_prefix": prefix, "stage": "before"}
            return f"holds/{json.loads(run.emulator('POST', 'holds', wanted))}"

        # Of the branch's indexes, only the reset's commit follows the parent's loan.
        loan = hold("objects/shop/borrowers/")
        first = pool.submit(run.cli, "tenant", "reset", "preview")
        assert run.emulator("GET", f"{loan}?at_least=1")
        commit = hold("index/preview/")
        run.emulator("DELETE", loan)
        assert run.emulator("GET", f"{commit}?at_least=1")
        if CONTROL:
            run.emulator("DELETE", commit)
            first.result()

        assert parent.write([0], version=1) == "ok" and until(30, lambda: parent.flush() == "ok")
        second = pool.submit(run.cli, "tenant", "reset", "preview", check=False)
        time.sleep(2)
        run.emulator("DELETE", commit)
        first.result()
        if second.result().returncode:
            return False, f"the second reset was refused: {second.result().stderr}"
        branch = Tenant.open(run, "preview")
        return branch.read(0) != content(0, 1), (
            f"a reset that began when the parent was durable at {parent.mark[0]} "
            f"succeeded, and left the branch at {branch.mark[0]}"
        )


finish(check)
