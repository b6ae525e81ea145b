"""A cache disk with sectors of 512 bytes is replaced by one with 4,096 under a running server.

Every file on the new disk is then taken for damaged. With --control it has sectors of 512 bytes.
"""

import random

from common import CONTROL, Cluster, device, filled, finish, mount_point, run, say


def check(stack):
    path = mount_point(stack)
    old, new = device(stack, 400), device(stack, 400, 512 if CONTROL else 4096)
    run("mount", old, path)
    cluster = Cluster(stack)
    cluster.server(0, path + "/cache", "--memory-mb", "60", "--disk-mb", "300")
    filled(cluster, "before", 0, 100).wait_until_on_disk()
    run("umount", "--lazy", path)
    run("mount", new, path)
    shop = filled(cluster, "shop", 0, 12000)
    for _ in range(4):
        for _ in range(100):
            assert "WRONG BYTES" not in shop.read(random.sample(range(12000), 20))
        damaged = cluster.metric(0, "damaged_files_total")
        say(f"{damaged:.0f} files have been dropped as damaged")
    assert cluster.metric(0, "disk_reads_total"), "nothing was read from the disk"
    lines = [line for line in cluster.log("server-0").splitlines() if "damaged local" in line]
    why = lines[-1].split("why=")[-1] if lines else "none"
    return len(lines) > 3, f"{len(lines)} sound files on the new disk were dropped; why: {why}"


finish(check)
