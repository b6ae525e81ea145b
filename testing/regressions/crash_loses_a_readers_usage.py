"""A tenant that only reads never saves its usage, so a crash loses all of it, however old.

A tenant reads 500 pages and is idle for 130 s, which is over twice the time within which WAL is saved.
Then its server is killed. The counts cannot be recomputed, so they must survive. With --control the server is stopped in order.
"""

from directed_rig import content, until
from scenario import CONTROL, Tenant, cluster, finish

READS = 500


def check() -> tuple[bool, str]:
    with cluster() as run:
        shop = Tenant(run, "shop")
        shop.fill(1)
        for _ in range(READS):
            assert shop.read(0) == content(0)
        until(5 if CONTROL else 130, lambda: shop.must("GET", "/usage")["saved"]["reads"] >= READS)
        with (server := run.servers[0]).busy:
            server.terminate() if CONTROL else server.kill()
            server.start()
        after = shop.must("GET", "/usage")
        left = after["saved"]["reads"] + after["unsaved"]["reads"]
        return left < READS, f"of {READS} old reads, {left} are counted after the restart"


finish(check)
