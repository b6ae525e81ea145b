"""Waiting requests for changed pages take a server past --memory-mb.

For each of two tenants, one connection with a `read` token keeps as many requests for changed pages
waiting as the server admits. Each writer then appends one entry of 112 KB, which patches 8,000 pages and
drops one. The readers take every answer at once.
With --control the readers wait with as many watches instead.
"""

import threading

from small_rig import *

MEMORY_MB, TENANTS = int(os.environ.get("MEMORY_MB", 500)), int(os.environ.get("TENANTS", 2))
REQUESTS = 16 * MEMORY_MB


def check():
    with Cluster(16140, memory_mb=MEMORY_MB) as cluster:
        writers, threads, codes = [], [], []
        for name in (f"shop-{n}" for n in range(TENANTS)):
            cluster.create(name)
            writers.append(Client(cluster, name))
            reader = Client(cluster, name, cluster.token("read", name))
            kind, rest = (WATCH, bytes(8)) if CONTROL else (CHANGED, bytes(16))
            take = lambda reader=reader: codes.extend(reader.receive()[1] for _ in range(REQUESTS))
            threads.append(threading.Thread(target=take, daemon=True))
            threads[-1].start()
            reader.socket.sendall(b"".join(frame(kind, reader.target(60000) + rest, n + 1) for n in range(REQUESTS)))
        time.sleep(2)
        before, waiting = cluster.memory_mb(), TENANTS * REQUESTS - len(codes)
        changes = [patch(page, 0, b"x") for page in range(8000)] + [drop(9000, 9000)]
        appends = [threading.Thread(target=it.append, args=([entry(1, changes)],), daemon=True) for it in writers]
        for thread in appends:
            thread.start()
        end = time.time() + 40
        for thread in threads:
            thread.join(max(0, end - time.time()))
        peak = cluster.memory_mb()
        return peak > MEMORY_MB, (f"{waiting} requests waited; the appends took the server's peak memory "
                                  f"from {before} to {peak} MB, with --memory-mb {MEMORY_MB}")


verdict(check)
