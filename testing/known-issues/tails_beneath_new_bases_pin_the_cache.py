"""Flushed tails cannot be evicted from beneath an unflushed base, and the server passes --memory-mb.

420 pages get 111 large patches each, which are flushed, and then one patch of a byte. Two other
tenants then import data. The control flushes that last append.
"""

import concurrent.futures
import os
import re
import struct
from pathlib import Path

from directed_rig import http, until
from scenario import CONTROL, Cluster, Tenant, cluster, finish

BUDGET_MB, PAGES, IMPORTED_PAGES = 500, range(420), 7500
LONG_CHAIN = 112


def patch(page: int, length: int) -> tuple[int, bytes]:
    return page, struct.pack("<BH", 1, 0) + b"x" * length


def append(tenant: Tenant, changes: list[tuple[int, bytes]]) -> None:
    assert until(60, lambda: tenant.append(changes) == "ok"), "an append was never taken"


def cache_mb(run: Cluster) -> int:
    status = http(run, "GET", "/v1/status", base=run.servers[0].status_url)[1]
    return status["cache_memory_bytes"] // 10**6


def attempt() -> tuple[int, int]:
    with cluster() as run:
        server = run.servers[0]
        run.set_faults("faults", {"latency_ms": 20, "latency_p99_ms": 60})
        # This stands in for a tenant so large that its WAL has not paid for images yet.
        paused = http(run, "PUT", "/v1/compaction", {"paused": True}, server.status_url)
        assert paused[0] == "ok", paused
        busy, importers = Tenant(run, "busy"), [Tenant(run, f"import-{n}") for n in range(2)]
        assert busy.write(PAGES) == "ok"
        for _ in range(LONG_CHAIN - 1):
            append(busy, [patch(page, 8000) for page in PAGES])
            assert isinstance(busy.read(0), bytes)
        assert until(60, lambda: busy.flush() == "ok")
        # Each page's next change makes its chain long, and so gives it a new base.
        append(busy, [patch(page, 1) for page in PAGES])
        if CONTROL:
            assert until(60, lambda: busy.flush() == "ok")
        cached = cache_mb(run)

        changes = [(page, b"\0" + os.urandom(8192)) for page in range(IMPORTED_PAGES)]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(lambda it: [append(it, changes) for _ in range(2)], importers))
        status = Path(f"/proc/{server.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024 // 10**6, cached


def check() -> tuple[bool, str]:
    # The timer may flush the tenant early, which ends the state.
    peak, cached = max(attempt() for _ in range(2))
    seen = f"with {cached} MB cached, the server peaked at {peak} MB of {BUDGET_MB}"
    return peak > BUDGET_MB, seen


finish(check)
