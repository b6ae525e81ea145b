"""Reads that are refused for want of room must not spend their tenant's `reads_per_second`.

A tenant may read 2,000 pages a second. While the store takes 8 s to answer, one client keeps asking for cold pages,
as a client that retries does. The first fill the budget, and the others are refused as `overloaded`. A second client
reads one cached page, 50 times a second, and must be answered. The control leaves out the refused reads.
"""

import collections
import contextlib
import os
import struct
import threading
import time

from loaded_server import image, one_server
from scenario import CONTROL, finish

PAGES = 8192
PAGES_PER_READ = 16
HOT_PAGE = 100_000
RATE = 2000


def check() -> tuple[bool, str]:
    with one_server(disk_mb=20) as server:
        tenant = server.create("shop", limits={"reads_per_second": RATE})
        for first in range(0, PAGES, 512):
            tenant.write([image(page, os.urandom(8192)) for page in range(first, first + 512)])
        server.must_post("shop", "compact")
        server.must_post("shop", "evict")
        tenant.write([image(HOT_PAGE, b"hot")])
        server.set_store(latency_ms=8000, latency_p99_ms=8000)
        cold, cold_codes = tenant.another(), collections.Counter()

        def send_cold(reads: int, gap_s: float) -> None:
            for number in range(reads):
                first = number * PAGES_PER_READ % PAGES
                pages = range(first, first + PAGES_PER_READ)
                cold.socket.sendall(cold.read_frame(tenant.mark[0], pages))
                time.sleep(gap_s)

        def take_cold() -> None:
            with contextlib.suppress(OSError, struct.error):
                while True:
                    cold_codes[cold.take()[0]] += 1

        threading.Thread(target=take_cold, daemon=True).start()
        send_cold(150, 0.01)
        assert set(cold_codes) == {"overloaded"}, cold_codes
        if not CONTROL:
            threading.Thread(target=send_cold, args=(1000, 0.002), daemon=True).start()
        hot_codes = collections.Counter()
        for _ in range(150):
            hot_codes[tenant.read(tenant.mark[0], [HOT_PAGE])[0]] += 1
            time.sleep(0.02)
        assert not cold_codes["ok"], "the store answered too soon"
        return hot_codes["rate_limited"] > 0, (
            f"the cached reads got {dict(hot_codes)}, and the cold ones {dict(cold_codes)}"
        )


finish(check)
