"""Reads of unflushed history fill the cache with pages that cannot be evicted, and the server passes --memory-mb.

A tenant changes 100 pages so often that its memtable may materialize no more of them. A reader then steps back
through the newest 70,000 entries, and reads the page that each has changed. Afterwards two other tenants import data.
The control flushes the tenant before those reads.
"""

import os
import threading

from loaded_server import add, entry, image, one_server
from scenario import CONTROL, finish

BUDGET_MB, PAGES, ENTRIES, IMPORTED_PAGES = 500, 100, 70_000, 7_500


def attempt():
    with one_server(memory_mb=BUDGET_MB, disk_mb=1000) as server:
        server.set_store(latency_ms=20, latency_p99_ms=60)
        importers, busy = [server.create(f"import-{n}") for n in range(2)], server.create("busy")
        busy.write([image(page, os.urandom(8192)) for page in range(PAGES)])
        busy.read(busy.mark[0], range(PAGES))
        busy.flush()
        # 9 MB of WAL in all.
        busy.append(
            *(entry(busy.mark[0] + 1 + n, [add(n % PAGES, 0, 1)] * 112) for n in range(3000))
        )
        first = busy.mark[0] + 1
        busy.append(*(entry(first + n, [add(n % PAGES, 0, 1)]) for n in range(ENTRIES)))
        if CONTROL:
            busy.flush()
        for top in range(ENTRIES - 1, 0, -8):
            frames = [busy.read_frame(first + n, [n % PAGES]) for n in range(top, top - 8, -1)]
            busy.socket.sendall(b"".join(frames))
            for _ in frames:
                busy.take()
        cached_mb = round(server.metrics()["cache_memory_bytes"] / 1e6)

        data = os.urandom(8192 * IMPORTED_PAGES)
        changes = [
            image(page, data[8192 * page : 8192 * (page + 1)]) for page in range(IMPORTED_PAGES)
        ]
        load = lambda client: [client.write(changes) for _ in range(2)]
        threads = [threading.Thread(target=load, args=(client,)) for client in importers]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        assert all(client.mark[0] == 2 for client in importers)
        return server.peak_mb(), cached_mb


def check():
    # The timer may flush the tenant early, which ends the state.
    for _ in range(4):
        peak_mb, cached_mb = attempt()
        line = f"the reads left {cached_mb} MB in the cache, and the server peaked at {peak_mb} MB of {BUDGET_MB}"
        print(line)
        if peak_mb > BUDGET_MB:
            break
    return peak_mb > BUDGET_MB, line


finish(check)
