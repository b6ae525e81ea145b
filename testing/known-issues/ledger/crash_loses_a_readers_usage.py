"""A tenant that only reads never saves its usage, so a crash loses all of it, however old.

A tenant reads 500 pages and is idle for 130 s, which is over twice the time within which WAL is saved.
Then its server is killed. The counts cannot be recomputed, so they must survive. With --control the server is stopped in order.
"""

import time

from small_cluster import CONTROL, Cluster, judge, within

READS = 500


def case():
    with Cluster(servers=1) as cluster:
        def usage():
            return cluster.must("GET", "/v1/tenants/shop/usage")

        cluster.must("PUT", "/v1/tenants/shop")
        cluster.write("shop", 10, {0: b"a"})
        for _ in range(READS):
            assert cluster.read("shop", 0, 10)[0] == "ok"
        began = time.monotonic()
        within(5 if CONTROL else 130, lambda: usage()["saved"]["reads"] >= READS, 5)
        before, age = usage(), time.monotonic() - began
        assert before["saved"]["reads"] + before["unsaved"]["reads"] >= READS, before
        if CONTROL:
            cluster.processes["s0"].terminate(), cluster.processes["s0"].wait(30)
        cluster.kill("s0")
        cluster.start("s0")
        after = usage()
    left = after["saved"]["reads"] + after["unsaved"]["reads"]
    return left < READS, f"of {READS} reads that were {age:.0f} s old, {left} are counted after the restart"


judge(case)
