"""Merges are admitted by the size of their inputs, although their cuts can write a thousand times more.

Each of 40 tenants makes two commits that write a page and add to a counter on it 300,000 times. All tenants are
then compacted at once. The control adds to counters on 10,000 pages, so that no chain needs a cut.
With `--unasked`, nobody asks for a compaction: 32 commits of 20,000 additions make each tenant merge its inline layers.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from small_rig import CONTROL, Cluster, add, image, verdict

IS_UNASKED = "--unasked" in sys.argv
TENANTS, BUDGET_MB = 40, 500
COMMITS, ADDS = (32, 20_000) if IS_UNASKED else (2, 300_000)


def check():
    with Cluster(19140, memory_mb=BUDGET_MB) as cluster:
        tenants = [cluster.create(f"t{n}") for n in range(TENANTS)]
        store = {"latency_ms": 20, "latency_p99_ms": 100, "conn_mb_s": 90, "link_mb_s": 125}
        cluster.ask("PUT", f"{cluster.store}/_emulator/faults", store)
        changes = [image(0, os.urandom(8192)), *(add(n % 10_000 if CONTROL else 0, 0, 1) for n in range(ADDS))]
        with ThreadPoolExecutor(TENANTS if IS_UNASKED else 2) as writers:
            for _ in range(COMMITS):
                list(writers.map(lambda tenant: (tenant.write(changes), tenant.flush()), tenants))
        before = cluster.memory_mb()
        if not IS_UNASKED:
            with ThreadPoolExecutor(TENANTS) as operators:
                list(operators.map(lambda tenant: cluster.post(tenant.name, "compact"), tenants))
        time.sleep(15)
        peak = cluster.memory_mb()
        return peak > BUDGET_MB, f"the server's peak was {before} MB after the commits, and {peak} MB of {BUDGET_MB} after the merges"


verdict(check)
