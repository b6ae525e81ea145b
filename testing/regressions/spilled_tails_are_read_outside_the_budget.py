"""Reads of pages whose tails were spilled many times must keep a server within its --memory-mb.

A tenant of 490 MB is read at random, which keeps the cache full. 256 other pages are read once from the store, and
are then changed by 100 commits while nobody reads them. Then eight clients read those pages. There is no fault.
The control leaves out that first read, so that the pages are not spilled and come from the layers.
"""

import os
import random
import threading
import time

from loaded_server import RETRYABLE, image, one_server, pages_of, patch
from scenario import CONTROL, finish

BUDGET_MB = 500
OTHER_PAGES = 60_000
WRITTEN = range(100_000, 100_256)
COMMITS = 100
PATCH_BYTES = 6000
READERS = 8


def check():
    with one_server(memory_mb=BUDGET_MB, disk_mb=2000) as server:
        tenant, done = server.create("t"), threading.Event()
        for first in range(0, OTHER_PAGES, 2000):
            tenant.write([image(page, os.urandom(8192)) for page in range(first, first + 2000)])
        model = {page: os.urandom(8192) for page in WRITTEN}
        tenant.write([image(page, data) for page, data in model.items()])
        server.must_post("t", "compact")
        server.must_post("t", "evict")
        if not CONTROL:
            assert tenant.read(tenant.mark[0], WRITTEN, 10_000)[0] == "ok"

        def read_others():
            client, pages = tenant.another(), lambda: random.sample(range(OTHER_PAGES), 128)
            while not done.is_set():
                client.read(tenant.mark[0], pages())

        threads = [threading.Thread(target=read_others, daemon=True) for _ in range(3)]
        [thread.start() for thread in threads]
        time.sleep(15)
        server.crowd_out_a_tail(tenant)
        earlier = server.metrics()
        for _ in range(COMMITS):
            shed = server.metrics()["shed_tails_total"]
            patches = {page: os.urandom(PATCH_BYTES) for page in WRITTEN}
            tenant.write([patch(page, 0, data) for page, data in patches.items()])
            tenant.flush()
            model = {page: patches[page] + data[PATCH_BYTES:] for page, data in model.items()}
            # Commits are a second apart, or less if the cache has evicted the last one already.
            until = time.monotonic() + 1
            while server.metrics()["shed_tails_total"] < shed + 250 and time.monotonic() < until:
                time.sleep(0.02)
        done.set()
        spilled = server.metrics()["spilled_bytes_total"] - earlier["spilled_bytes_total"]
        assert CONTROL or spilled > len(WRITTEN) * PATCH_BYTES * COMMITS / 4, f"{spilled} bytes were spilled"
        [thread.join() for thread in threads]

        before_mb, disk_reads = server.peak_mb(), server.metrics()["disk_reads_total"]
        readers = [tenant.another() for _ in range(READERS)]
        for client in readers:
            client.socket.sendall(client.read_frame(tenant.mark[0], WRITTEN, 20_000))
        answers = [client.take() for client in readers]
        assert all(code == "ok" or code in RETRYABLE for code, _ in answers), answers
        bodies = [body for code, body in answers if code == "ok"]
        for body in bodies:
            assert pages_of(body) == list(model.values()), "a wrong page"
        peak_mb, disk_reads = server.peak_mb(), server.metrics()["disk_reads_total"] - disk_reads
        assert bodies or peak_mb > BUDGET_MB, "no read was answered"
        return peak_mb > BUDGET_MB, (
            f"{len(bodies)} reads of 256 pages made {disk_reads:.0f} reads of the disk, and took "
            f"the server's peak from {before_mb} to {peak_mb} MB, of {BUDGET_MB}"
        )


finish(check)
