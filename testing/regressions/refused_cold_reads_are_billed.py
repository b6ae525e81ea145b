"""A read that is refused for want of room must not count in its tenant's usage.

A tenant's layers are only in the store, which takes half a second to answer. A client sends more reads than may wait
for it, and repeats those that are refused as `overloaded` until each has been answered once. The control sends so
few at a time that none is refused.
"""

import os
import time

from loaded_server import image, one_server
from scenario import CONTROL, finish

PAGES = 8192
PAGES_PER_READ = 16
AT_ONCE = 16 if CONTROL else PAGES // PAGES_PER_READ


def check() -> tuple[bool, str]:
    with one_server(disk_mb=20) as server:
        tenant = server.create("shop")
        for first in range(0, PAGES, 512):
            tenant.write([image(page, os.urandom(8192)) for page in range(first, first + 512)])
        server.must_post("shop", "compact")
        server.must_post("shop", "evict")
        server.set_store(latency_ms=500, latency_p99_ms=500)

        due, refusals, answered = PAGES // PAGES_PER_READ, 0, 0
        unread, deadline = list(range(0, PAGES, PAGES_PER_READ)), time.monotonic() + 120
        while answered < due:
            assert time.monotonic() < deadline, "the reads were not answered"
            firsts = unread[answered : answered + AT_ONCE]
            for first in firsts:
                pages = range(first, first + PAGES_PER_READ)
                tenant.socket.sendall(tenant.read_frame(tenant.mark[0], pages))
                time.sleep(0.001)
            codes = [tenant.take()[0] for _ in firsts]
            assert set(codes) <= {"ok", "overloaded"}, set(codes)
            answered += codes.count("ok")
            refusals += codes.count("overloaded")
        assert CONTROL or refusals, "no read was refused"

        usage = server.run.must("GET", "tenants/shop/usage")
        counted = usage["saved"]["reads"] + usage["unsaved"]["reads"]
        return counted > PAGES, (
            f"{PAGES} pages were answered and {refusals * PAGES_PER_READ} refused as overloaded, "
            f"and the usage counts {counted}"
        )


finish(check)
