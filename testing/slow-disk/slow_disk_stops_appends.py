"""A cache disk that writes slowly must not hold compaction back until appends are refused.

With --control the disk's writes hang altogether, and the server goes round it.
"""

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
    shop = filled(cluster, "shop", 0, 6000)
    shop.wait_until_on_disk()
    if CONTROL:
        disk.set(writes=rig.HANGS)
    else:
        slow_down(disk, write_mb_s=0.5)
    refusals = []
    for _ in range(10):
        ends, commits = time.time() + 10, 0
        while (began := time.time()) < ends:
            try:
                shop.write(sorted(random.sample(range(6000), 4)))
                shop.flush()
                commits += 1
            except rig.Refused as refusal:
                refusals.append(str(refusal))
            time.sleep(max(0, began + 0.02 - time.time()))
        status = servers(cluster)[0]["status"]
        say(f"{commits} commits; {status['throttled']}; disk_stalled is {status['disk_stalled']}")
    return bool(refusals), f"{len(refusals)} appends were refused {refusals[-1:]}"


finish(check)
