"""A tenant whose server's disk hangs, and that fits on no other server, is failed over without end.

The other server is filled with some 15,000 empty tenants. With --control the disk works.
"""

import collections
import concurrent.futures
import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    faulty_disk,
    filled,
    finish,
    http,
    rig,
    say,
    servers,
)


def check(stack):
    disk = faulty_disk(stack, 600)
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/cache", *SMALL)
    cluster.server(1, None, *SMALL)
    shop = filled(cluster, "shop", 0, 100)
    shop.wait_until_on_disk()

    def is_refused_in_the_end(first):
        urls = (f"{cluster.url}/v1/tenants/t{n}" for n in range(first, 20000, 32))
        return any(http("PUT", url, {"server": 1}, 8)[0] != 200 for url in urls)

    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        assert all(pool.map(is_refused_in_the_end, range(32)))
    say("server 1 is full with", servers(cluster)[1]["tenants"], "tenants")
    if not CONTROL:
        disk.set(writes=rig.HANGS)
    shop.write(range(100))
    shop.flush()
    time.sleep(45)
    ends, reads = time.time() + 45, collections.Counter()
    while time.time() < ends:
        status, body = http("GET", f"{cluster.url}/v1/tenants/shop/pages/0?lsn={shop.lsn}")
        is_exact = body == rig.page_bytes(0, shop.lsn)
        reads["exact" if is_exact else f"{status} {body[:200].decode(errors='replace')}"] += 1
        time.sleep(0.1)
    say("health:", [it["health"] for it in servers(cluster).values()])
    say("on the old connection:", shop.read([0]))
    failovers = cluster.log("controller").count("failing over")
    return failovers > 20 or reads["exact"] < reads.total() / 2, (
        f"{failovers} failovers; in 45 s reads got {dict(reads)}"
    )


finish(check)
