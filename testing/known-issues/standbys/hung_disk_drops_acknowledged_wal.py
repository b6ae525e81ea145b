"""The tenants of a server whose cache disk hangs are moved without a flush.

No process crashes, and the store is well, yet acknowledged WAL is gone. Each writer appends once,
and leaves the flush to the server. With --control the disk works, and the server is drained.
"""

import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    faulty_disk,
    filled,
    finish,
    owner,
    rig,
    until,
)


def check(stack):
    disk = faulty_disk(stack, 600)
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/cache", *SMALL, "--max-undurable-seconds", "600")
    cluster.server(1, None, *SMALL)
    busy = filled(cluster, "busy", 0, 100)
    tenants = [filled(cluster, f"t{n}", 0, 1) for n in range(20)]
    busy.wait_until_on_disk()
    if not CONTROL:
        disk.set(reads=rig.HANGS, writes=rig.HANGS)
    busy.write(range(100))
    busy.flush()
    time.sleep(2)
    for tenant in tenants:
        tenant.write([0])
        assert tenant.read([0]) == {"exact": 1}
    acknowledged = time.time()
    if CONTROL:
        cluster.call("POST", "/v1/servers/0/drain")
    until(lambda: all(owner(cluster, it.name) == 1 for it in tenants), 90, "no tenant moved")
    moved = time.time() - acknowledged
    time.sleep(3)
    assert cluster.servers[0][0].poll() is None and cluster.health(0) == "well"
    lost = [it.name for it in tenants if it.state()["ingested_lsn"] < it.lsn]
    return bool(lost), (
        f"{len(lost)} of {len(tenants)} tenants lost an entry that had been acknowledged and read "
        f"{moved:.0f} s before they left a server that is well"
    )


finish(check)
