"""A server that has a thread inside a call to a hung disk does not exit on SIGTERM until the disk answers.

In the control the disk works.
"""

from common import CONTROL, Cluster, faulty_disk, finish, rig, until


def check(stack):
    disk = faulty_disk(stack, 128)
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/cache")
    server, shop = cluster.servers[0][0], cluster.create("shop", 0)
    if not CONTROL:
        disk.set(reads=rig.HANGS, writes=rig.HANGS)
    shop.write(range(500))
    shop.flush()
    until(lambda: CONTROL or cluster.metric(0, "disk_stalled") > 0, 30, "the disk did not stall")
    server.terminate()
    if until(lambda: server.poll() is not None, 15):
        return server.returncode != 0, f"it exited with {server.returncode}"
    disk.set()
    return True, f"15 s after SIGTERM it ran on, and gave {server.wait(30)} once the disk answered"


finish(check)
