"""After one tenant has read millions of scattered pages, all other tenants' appends crawl.

A tenant that only reads fills the cache with one page from each group of 64, and stops. Four others then write 800 MB of
whole pages. They have done the same before the scan, while a tenant's ordinary pages filled the cache. The control scans as
many pages, but always the same few.
"""

import multiprocessing
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from loaded_server import entry, image, one_server
from scenario import CONTROL, finish

BUDGET_MB, SCANNED, SCANNERS, WAVE_APPENDS = 2000, 8_000_000, 3, 50


def scan(client, number):
    deadline, buffer = time.monotonic() + 150, bytearray(4 << 20)
    for first in range(number * 256, SCANNED, 256 * SCANNERS):
        pages = [64 * (page % 4096 if CONTROL else page) for page in range(first, first + 256)]
        client.socket.sendall(client.read_frame(0, pages, 10_000))
        client.file.readinto(
            memoryview(buffer)[: struct.unpack_from("<I", client.file.read(22))[0]]
        )
        assert time.monotonic() < deadline, "the machine is too slow"


def wave(server, name):
    """The seconds that it takes, those of its slowest append, and how often the server waited for memory."""
    pages = [image(page, random.randbytes(8192)) for page in range(500)]
    writers = [server.create(f"{name}{n}") for n in range(4)]
    waits = server.metrics()["memory_waits_total"]
    began = time.monotonic()

    def write(writer):
        slowest = 0
        while writer.mark[0] < WAVE_APPENDS and (sent := time.monotonic()) < began + 60:
            writer.try_append([entry(writer.mark[0] + 1, pages)], 10)
            slowest = max(slowest, time.monotonic() - sent)
        return slowest

    with ThreadPoolExecutor(4) as pool:
        slowest = max(pool.map(write, writers))
    seconds = time.monotonic() - began
    for writer in writers:
        writer.flush()
        server.must_post(writer.name, "evict")
    return seconds, slowest, server.metrics()["memory_waits_total"] - waits


def check():
    with one_server(memory_mb=BUDGET_MB, disk_mb=300) as server:
        ordinary, noise = server.create("ordinary"), random.randbytes(8192)
        for first in range(0, 200_000, 500):
            ordinary.write([image(first + page, noise) for page in range(500)])
            ordinary.read(ordinary.mark[0], [first])
        ordinary.flush()
        before = wave(server, "before")
        server.must_post("ordinary", "evict")
        scanned = server.create("scanned")
        scanners = [
            multiprocessing.Process(target=scan, args=(scanned.another(), n), daemon=True)
            for n in range(SCANNERS)
        ]
        for scanner in scanners:
            scanner.start()
        assert all(scanner.join() or scanner.exitcode == 0 for scanner in scanners)
        time.sleep(5)
        after = wave(server, "after")
        told = lambda it: (
            f"{it[0]:.1f} s (slowest append {it[1]:.1f} s, {it[2]:.0f} waits for memory)"
        )
        seen = f"800 MB of WAL took {told(before)} before the scan, and {told(after)} after it"
        return after[0] > 3 * before[0] and after[2] > before[2] + 20, seen


finish(check)
