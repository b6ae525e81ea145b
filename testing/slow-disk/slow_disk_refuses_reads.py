"""A disk that takes 100 ms for each read must not have reads refused while the store is idle and well.

With --control the disk hangs altogether, and the server goes round it.
"""

import collections
import random
import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    faulty_disk,
    filled,
    finish,
    rig,
    say,
    servers,
    slow_down,
)


def check(stack):
    disk = faulty_disk(stack, 600)
    cluster = Cluster(stack, [disk])
    stack.callback(slow_down, disk)
    cluster.server(0, disk.dir + "/cache", *SMALL)
    shop = filled(cluster, "shop", 0, 10000)
    shop.wait_until_on_disk()
    cluster.servers[0][0].terminate()  # which empties the memory
    cluster.server(0, disk.dir + "/cache", *SMALL)
    shop.connect()
    pages = random.sample(range(10000), 10000)
    assert shop.read(pages[-50:]) == {"exact": 50}
    if CONTROL:
        disk.set(reads=rig.HANGS)
    else:
        slow_down(disk, read_ms=100)
    for first in range(0, 1000, 200):
        began, outcomes = time.time(), collections.Counter()
        for outcome, count in shop.read(pages[first : first + 200]).items():
            outcomes[outcome.split(":")[0]] += count
        say(dict(outcomes))
        time.sleep(max(0, began + 10 - time.time()))
    status = servers(cluster)[0]["status"]
    return outcomes["exact"] < 200, (
        f"the fifth batch of 200 reads, one every 10 s, got {dict(outcomes)}; "
        f"disk_stalled is {status['disk_stalled']}"
    )


finish(check)
