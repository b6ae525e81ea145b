"""After a layer's write has met an I/O error, the server's lock still keeps the disk from being unmounted.

The lock is given up only if making, renaming or removing a file fails, and not if writing its data does.
The device fails for one flush, and the server is then drained. In the control, it fails for long enough
that the file system turns read-only under further flushes.
"""

import contextlib
import glob
import os
import time

from common import CONTROL, Cluster, faulty_disk, finish, rig, until


def open_files(pid):
    for path in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            yield os.readlink(path)


def check(stack):
    disk = faulty_disk(stack, 300)
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/data", "--memory-mb", "500", "--disk-mb", "200")
    cluster.server(1, None, "--memory-mb", "500", "--disk-mb", "200")
    shop = cluster.create("shop", 0)
    shop.write(range(500))
    shop.flush()
    shop.wait_until_on_disk()
    disk.set(writes=rig.FAILS)
    for _ in range(20 if CONTROL else 1):
        time.sleep(1)
        shop.write(range(500))
        shop.flush()
    if not until(lambda: "the disk refused a write" in cluster.log("server-0"), 10):
        raise rig.CannotTell("no write failed")
    cluster.call("POST", "/v1/servers/0/drain")
    if until(lambda: not rig.libc.umount2(disk.dir.encode(), 0), 30):
        return False, "the disk was unmounted"
    held = [it for it in open_files(cluster.servers[0][0].pid) if it.startswith(disk.dir)]
    print(cluster.log("server-0")[-800:])
    return True, f"30 s after a failed write and a drain, the server has {held} open"


finish(check)
