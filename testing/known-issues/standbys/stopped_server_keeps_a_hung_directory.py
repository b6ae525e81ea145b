"""A server that was started on a hung disk keeps its directory locked after SIGTERM.

With --control the disk hangs just after the start.
"""

import fcntl
import time

from common import CONTROL, SMALL, Cluster, faulty_disk, filled, finish, rig, say, until


def check(stack):
    disk = faulty_disk(stack, 600)
    cluster, directory = Cluster(stack, [disk]), disk.dir + "/cache"
    cluster.server(0, directory, *SMALL)
    shop = filled(cluster, "shop", 0, 100)
    shop.wait_until_on_disk()
    lock = stack.enter_context(open(directory + "/lock"))

    def is_free():
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.flock(lock, fcntl.LOCK_UN)
        except BlockingIOError:
            return False
        return True

    disk.set(reads=rig.HANGS, writes=rig.HANGS)
    for _ in range(45):
        shop.write(range(100))
        shop.flush()
        time.sleep(1)
    assert cluster.metric(0, "disk_stalled")
    cluster.servers[0][0].terminate()
    if not CONTROL and until(is_free, 30):
        say("the first server has let go")
        cluster.server(0, directory, *SMALL)
        shop.connect()
        assert shop.read([0]) == {"exact": 1}
        say("the second serves")
        cluster.servers[0][0].terminate()
    if not until(is_free, 30):
        return True, "the directory was still locked 30 s after SIGTERM"
    return False, "the directory was released after SIGTERM"


finish(check)
