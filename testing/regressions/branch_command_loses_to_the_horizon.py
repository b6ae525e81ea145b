"""A branch without an LSN is made even if the parent's horizon rises meanwhile.

The parent keeps its last 20 positions and is being written, on a store that answers in 20 ms.
With --control it keeps 30 days.
"""

import time

from scenario import CONTROL, Tenant, cluster, finish

BRANCHES = 8


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.set_faults("faults", {"latency_ms": 20})
        keep = [] if CONTROL else ["--keep", "0s", "--keep-positions", "20"]
        run.cli("tenant", "create", "shop", *keep)
        parent = Tenant.open(run, "shop")

        def write() -> None:
            while not run.over:
                parent.write([0]), parent.flush()

        run.thread(write)
        time.sleep(3)
        tries = [run.cli("tenant", "branch", "shop", f"b{n}", check=False) for n in range(BRANCHES)]
        refusals = [done.stderr for done in tries if done.returncode]
        assert all("below_horizon" in refusal for refusal in refusals), refusals
        return bool(refusals), f"{len(refusals)} of {BRANCHES} were refused {refusals[:1]}"


finish(check)
