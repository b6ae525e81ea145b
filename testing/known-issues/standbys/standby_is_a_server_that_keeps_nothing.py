"""A server with --standby-link-percent 0 is made a standby, although another could keep the data.

With --control no server has the flag.
"""

import time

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
    cluster.server(0, None, *SMALL)
    cluster.server(1, None, *SMALL, *([] if CONTROL else ["--standby-link-percent", "0"]))
    cluster.server(2, None, *SMALL)
    stop = keep_busy(stack, [filled(cluster, "shop", 0, 3000)])
    until(lambda: any(it["standbys"] for it in servers(cluster).values()), 60, "no standby")

    def held():
        return {n: cached_mb(f"{cluster.dir}/server-{n}") for n in (1, 2)}

    until(lambda: max(held().values()) > 20, 40)
    stop()
    before = held()
    cluster.servers[0][0].kill()
    until(lambda: servers(cluster)[0]["tenants"] == 0, 30, "no failover")
    time.sleep(1)
    (heir,) = [n for n, it in servers(cluster).items() if it["tenants"]]
    return before[heir] < 20, (
        f"a busy tenant with 25 MB of hot data failed over to server {heir}; MB held: {before}"
    )


finish(check)
