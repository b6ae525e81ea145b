"""A server keeps its failed file system busy, so it cannot be repaired without a restart.

The device fails for some seconds, and ext4 aborts its journal. The operator then tries a remount,
and an unmount with e2fsck. With --control the server is stopped for the repair.
"""

import os
import subprocess
import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    faulty_disk,
    filled,
    finish,
    rig,
    run,
    say,
    until,
)


def attempt(*command):
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    say(*command[:-1], "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-130:])
    return done.returncode


def check(stack):
    disk = faulty_disk(stack, 600)
    loop = run("findmnt", "-n", "-o", "SOURCE", disk.dir)
    stack.enter_context(open(loop, "rb"))  # or the device would go with its last mount
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/cache", *SMALL)
    shop = filled(cluster, "shop", 0, 300)
    shop.wait_until_on_disk()

    def caches_a_flush():
        shop.write(range(300))
        shop.flush()
        time.sleep(3)
        return shop.layers()[-1]["local_bytes"] > 0

    disk.set(reads=rig.FAILS, writes=rig.FAILS)
    for _ in range(4):
        assert not caches_a_flush(), "the disk has not failed"
    disk.set()
    if CONTROL:
        cluster.servers[0][0].terminate()
        cluster.servers[0][0].wait(30)
    attempt("mount", "-o", "remount,rw", disk.dir)
    is_free = until(lambda: rig.libc.umount2(disk.dir.encode(), 0) == 0, 45)
    if not is_free:
        attempt("umount", disk.dir)
        attempt("umount", "--lazy", disk.dir)
    attempt("e2fsck", "-y", loop)
    attempt("mount", loop, disk.dir)
    if CONTROL:
        cluster.server(0, disk.dir + "/cache", *SMALL)
        shop.connect()
    is_used = os.path.ismount(disk.dir) and until(caches_a_flush, 20)
    return not is_used, (
        f"the file system {'could' if is_free else 'could not'} be unmounted, "
        f"and the server {'uses' if is_used else 'does not use'} it after the repair"
    )


finish(check)
