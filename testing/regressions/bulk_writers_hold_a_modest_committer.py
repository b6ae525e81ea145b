"""Back-pressure must not hold a tenant that writes 2 KB a second because other tenants outrun the flushes.

Twelve tenants import pages into a server with one core. A modest tenant appends 100 bytes at a time, asks for a flush
with each append, and does not wait for that flush. No append of it may be refused as held back. There is no fault.
In the control, the modest tenant asks for no flush.
"""

import collections
import os
import random
import struct
import threading
import time

from basics import xxh3
from loaded_server import Client, Server, entry, image, patch
from scenario import CONTROL, Cluster, cluster, finish
from wire import APPEND

BULK_TENANTS, PAGES_PER_APPEND, PAGES = 12, 250, 10_000
SECONDS = 12
WAIT_MS = 100
BEGIN_FLUSH = 0 if CONTROL else 1
WORDS = [os.urandom(random.randrange(4, 12)) for _ in range(300)]


def prepare(run: Cluster) -> None:
    node, core = run.servers[0], max(os.sched_getaffinity(0))
    del node.env["AWS_ENDPOINT_URL"]
    node.command[:0] = ["taskset", "-c", str(core)]


def import_pages(tenant: Client, changes: list[bytes], deadline: float) -> None:
    while time.monotonic() < deadline:
        first = random.randrange(0, PAGES, PAGES_PER_APPEND)
        tenant.write(changes[first : first + PAGES_PER_APPEND])


def append_modestly(tenant: Client) -> tuple[str, bytes]:
    data = entry(tenant.mark[0] + 1, [patch(0, 0, os.urandom(100))])
    digest = xxh3(data, len(data), tenant.mark[1])
    body = struct.pack("<QQQ", *tenant.mark, digest) + data
    code, answer = tenant.call(APPEND, body, wait_ms=WAIT_MS, flags=BEGIN_FLUSH)
    if code == "ok":
        tenant.mark = tenant.mark[0] + 1, digest
    return code, answer


def check() -> tuple[bool, str]:
    texts = [b"".join(random.choices(WORDS, k=2048))[:8192] for _ in range(100)]
    changes = [image(page, random.choice(texts)) for page in range(PAGES)]
    with cluster("--memory-mb", "4000", "--disk-mb", "1000", prepare=prepare) as run:
        server = Server(run)
        modest, bulk = server.create("modest"), [server.create(f"b{n}") for n in range(BULK_TENANTS)]
        deadline = time.monotonic() + SECONDS
        writers = [threading.Thread(target=import_pages, args=(it, changes, deadline)) for it in bulk]
        for writer in writers:
            writer.start()
        taken, refusals, longest, last = 0, collections.Counter(), 0.0, time.monotonic()
        while time.monotonic() < deadline:
            code, answer = append_modestly(modest)
            if code == "ok":
                taken += 1
                longest, last = max(longest, time.monotonic() - last), time.monotonic()
            else:
                refusals[f"{code}: {answer[2:].decode()}"] += 1
            time.sleep(0.05)
        for writer in writers:
            writer.join()
        imported = server.metrics()["ingested_bytes_total"] / 1e6
        return any("held back" in it for it in refusals), (
            f"beside imports of {imported:.0f} MB, the modest tenant had {taken} appends taken, "
            f"up to {longest:.1f} s apart, and these refused: {dict(refusals)}"
        )


finish(check)
