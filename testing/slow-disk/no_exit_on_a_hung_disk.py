"""A server that has a thread inside a call to a disk that hangs does not exit on SIGTERM until the disk answers."""
from diskrig import *

def check(stack):
    disk = Disk(stack, 128)
    cluster = Cluster(stack, [disk])
    cluster.server(0, disk.dir + "/cache")
    server, shop = cluster.servers[0][0], cluster.create("shop", 0)
    disk.set(reads=HANGS, writes=HANGS)
    shop.write(range(500)); shop.flush()
    until(lambda: cluster.metric(0, "disk_stalled") > 0, 30, "the disk did not stall")
    server.terminate()
    if until(lambda: server.poll() is not None, 15): return [f"it exited with {server.returncode}"] * (server.returncode != 0)
    disk.set()
    return [f"it had not exited 15 s after SIGTERM, and exited with {server.wait(30)} once the disk answered"]

main(check)
