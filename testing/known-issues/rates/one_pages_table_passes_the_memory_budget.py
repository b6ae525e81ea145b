"""A merge of very many versions of one page takes a server far beyond `--memory-mb`.

A tenant with layers of 512 MB changes one page and drops it again, 700,000 times in each append of 28 MB.
Each drop is a base, and so a run in a layer's table. A compaction after every fifth append makes the order of
the merges the same in each run. The control spreads the same changes over 1,000 pages.
"""

import struct
import time

from small_rig import CONTROL, Cluster, add, drop, verdict

PAIRS, APPENDS, BUDGET_MB = 700_000, 30, 500


def check():
    with Cluster(19120, memory_mb=BUDGET_MB, disk_mb=1000) as cluster:
        tenant = cluster.create("t", {"layer_bytes": 512 << 20})
        pages = range(1000 if CONTROL else 1)
        changes = b"".join((add(page, 0, 1) + drop(page, page)) * (PAIRS // len(pages)) for page in pages)
        appends, deadline = 0, time.monotonic() + 280
        while appends < APPENDS:
            assert time.monotonic() < deadline, "the machine is too slow"
            lsn = 2**60 + appends  # As from a writer whose LSNs are nanoseconds.
            if tenant.try_append([struct.pack("<QI", lsn, 2 * PAIRS) + changes], 20)[0] != "ok":
                break  # A refusal keeps the promise too.
            appends += 1
            if appends % 5 == 0:
                cluster.http("POST", "/v1/tenants/t/compact", timeout=max(1, deadline - time.monotonic()))
        time.sleep(5)
        peak = cluster.memory_mb()
        largest = max(it["bytes"] for it in cluster.ask("GET", "/v1/tenants/t/layers") or [{"bytes": 0}])
        return peak > BUDGET_MB, (f"after {appends} appends of 28 MB the server has peaked at {peak} MB of {BUDGET_MB}, "
                                  f"and the largest layer has {largest // 10**6} MB")


verdict(check)
