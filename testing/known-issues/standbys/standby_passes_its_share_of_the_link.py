"""A standby for several tenants downloads more than --standby-link-percent of the link.

Its share is 1% of 100 MB/s. With --control it is 12%, which makes each pause shorter than a pass.
"""

import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    downloaded_mb,
    filled,
    finish,
    keep_busy,
    until,
)

BURST_MB = 34  # four extents, which it may fetch at once


def check(stack):
    cluster = Cluster(stack)
    cluster.server(0, None, *SMALL)
    tenants = [filled(cluster, f"t{n}", 0, 4000) for n in range(12)]
    mb_s = 12 if CONTROL else 1
    cluster.server(1, None, *SMALL, "--link-mb-s", "100", "--standby-link-percent", str(mb_s))
    keep_busy(stack, tenants, 400)
    until(lambda: downloaded_mb(cluster, 1) > 1, 60, "the standby fetched nothing")
    began, worst = time.time(), (-1e9, 0, 0, 0)
    while time.time() < began + 100:
        time.sleep(1)
        fetched, seconds = downloaded_mb(cluster, 1), time.time() - began
        counted = cluster.metric(1, "standby_bytes_total") / 1e6
        worst = max(worst, (fetched - BURST_MB - 1.25 * mb_s * seconds, fetched, seconds, counted))
    excess, fetched, seconds, counted = worst
    return excess > 0, (
        f"with a share of {mb_s} MB/s the standby fetched {fetched:.0f} MB in {seconds:.0f} s, "
        f"and counted {counted:.0f} MB"
    )


finish(check)
