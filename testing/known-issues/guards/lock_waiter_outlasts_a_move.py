"""A writer that waits for the lock is not told that its tenant has moved (the manual says: "a crash or move frees it").

One writer holds the lock for 30 s, and a second waits for it. The tenant migrates. The holder releases the
lock, which now reaches the new owner. The waiter stays on the old owner until the 30 s have run out.
With --control the tenant does not migrate, and the waiter is answered at the release.
"""

from small_rig import *


def check():
    with Cluster(16420, servers=2) as cluster:
        cluster.create("shop")
        lock = lambda hold_ms: cluster.http("POST", "/v1/tenants/shop/lock", {"writer": 1, "hold_ms": hold_ms})[0]
        assert lock(30000) == 200
        waiter = Client(cluster, "shop")
        waiter.socket.sendall(frame(LOCK, waiter.target(60000) + struct.pack("<QII", 2, 5000, 60000)))
        time.sleep(0.5)
        if not CONTROL:
            assert cluster.http("POST", "/v1/tenants/shop/migrate", {"server": 1})[0] == 200
        assert lock(0) == 200
        freed = time.time()
        code, seconds = waiter.receive()[1], time.time() - freed
        return seconds > 10, f"the waiter got `{code}` {seconds:.1f} s after the lock was free"


verdict(check)
