"""An orderly stop abandons acknowledged WAL after 10 s, although its upload is making progress.

A server has about 25 MB of acknowledged WAL, and a link to the store of 1.5 MB/s. On SIGTERM it may give up
only after 10 s without progress, or after a minute. With --many, 8 tenants share that WAL. With --control the
link has 5 MB/s.
"""

import os
import sys
import time

from small_cluster import CONTROL, Cluster, judge

NAMES = [f"shop{n}" for n in range(8 if "--many" in sys.argv else 1)]
ENTRIES, PAGES = 48 // len(NAMES), 64


def case():
    with Cluster(servers=1) as cluster:
        cluster.emulator("PUT", "faults", {"link_mb_s": 5 if CONTROL else 1.5})
        for name in NAMES:
            cluster.must("PUT", f"/v1/tenants/{name}", {})
            for lsn in range(1, ENTRIES + 1):
                cluster.write(name, lsn, {lsn * PAGES + n: os.urandom(8192) for n in range(PAGES)}, flush=False)
        cluster.emulator("PUT", "log")
        began = time.monotonic()
        cluster.processes["s0"].terminate()
        status = cluster.processes["s0"].wait(90)
        took = time.monotonic() - began
        print("bytes sent during the stop:", sum(it["bytes"] for it in cluster.emulator("GET", "log")))
        cluster.emulator("PUT", "faults", {})
        cluster.start("s0")
        kept = [cluster.state(name)["ingested_lsn"] for name in NAMES]
    return min(kept) < ENTRIES, f"status {status} after {took:.1f} s; of {ENTRIES} entries each, {kept} were kept"


judge(case)
