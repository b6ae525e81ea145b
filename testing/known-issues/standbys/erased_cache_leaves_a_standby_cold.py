"""A standby whose cache is lost while it runs never fetches the hot data again.

The cache is erased, which needs no root and is what a new disk looks like. With --control the server
is also restarted.
"""

import shutil

from common import (
    CONTROL,
    SMALL,
    Cluster,
    cached_mb,
    filled,
    finish,
    keep_busy,
    servers,
    until,
)


def check(stack):
    cluster = Cluster(stack)
    for n in 0, 1:
        cluster.server(n, None, *SMALL)
    directory = f"{cluster.dir}/server-1"
    keep_busy(stack, [filled(cluster, "shop", 0, 3000)])
    until(lambda: cached_mb(directory) > 24, 60, "the standby did not get warm")
    until(lambda: False, 3)
    shutil.rmtree(directory + "/layers")
    if CONTROL:
        cluster.servers[1][0].kill()
        cluster.server(1, None, *SMALL)
    is_warm = until(lambda: cached_mb(directory) > 20, 135)
    standby = servers(cluster)[1]
    assert standby["standbys"] == 1, "the tenant is no longer busy"
    return not is_warm, (
        f"the standby has {cached_mb(directory)} of 25 MB on its disk, "
        f"and reports {standby['status']['disk_bytes'] / 1e6:.1f} MB"
    )


finish(check)
