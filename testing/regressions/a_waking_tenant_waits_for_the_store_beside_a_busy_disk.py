"""A tenant that wakes up must not wait many times as often for the store because a neighbour reads the disk.

One tenant keeps the disk in demand. Another has 100 MB that are only in the store, which takes 20 ms to answer. Its one
client reads 2,000 random pages, one at a time. Over half of the disk is free throughout, and nothing was written
around it. The verdict counts the reads that waited for the store. The control leaves out the neighbour's reads.
"""

import os
import random
import threading
import time

from loaded_server import image, one_server
from scenario import CONTROL, finish

OTHER_PAGES, PAGES = 40_000, 12_000
READS = 2000
EXTENT_PAGES = 1024
MOST_WAITS_PER_EXTENT = 24
WAITED_FOR_STORE = 1


def check() -> tuple[bool, str]:
    with one_server(memory_mb=300, disk_mb=3000) as server:
        other, cold, done = server.create("other"), server.create("cold"), threading.Event()
        for tenant, pages in (other, OTHER_PAGES), (cold, PAGES):
            for first in range(0, pages, 500):
                tenant.write([image(page, os.urandom(8192)) for page in range(first, first + 500)])
            server.must_post(tenant.name, "compact")
        server.must_post("cold", "evict")
        server.set_store(latency_ms=20, latency_p99_ms=20)

        def read_other() -> None:
            client = other.another()
            while not done.is_set():
                frame = client.read_frame(other.mark[0], random.sample(range(OTHER_PAGES), 256))
                client.socket.sendall(frame)
                client.take()

        readers = [threading.Thread(target=read_other) for _ in range(0 if CONTROL else 2)]
        for reader in readers:
            reader.start()
        try:
            time.sleep(2)
            waits = []
            for page in random.sample(range(PAGES), READS):
                began = time.monotonic()
                cold.socket.sendall(cold.read_frame(cold.mark[0], [page], 10_000))
                code, body = cold.take()
                assert code == "ok", body
                if body[8] & WAITED_FOR_STORE:
                    waits.append(time.monotonic() - began)
        finally:
            done.set()
            for reader in readers:
                reader.join()
        return len(waits) > MOST_WAITS_PER_EXTENT * PAGES / EXTENT_PAGES, (
            f"{len(waits)} of {READS} reads waited for the store, for {sum(waits):.1f} s in all"
        )


finish(check)
