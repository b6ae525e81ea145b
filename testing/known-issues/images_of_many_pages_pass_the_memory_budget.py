"""The first images of a tenant with millions of changed pages take a server beyond `--memory-mb`.

One tenant with default settings adds to a counter on each of 19 million pages, which is 400 MB of WAL, and a page
is read now and then. The server flushes and compacts by itself. The control reads nothing, so that its images are
made from the layers and not from the page table.
"""

import array
import random
import struct
import time

from loaded_server import add, one_server
from scenario import CONTROL, finish

BUDGET_MB, PAGES, PER_APPEND = 3200, 19_300_000, 10_000


def counters(lsn, first):
    one = add(0, 0, 1)
    changes = bytearray(one * PER_APPEND)
    numbers = array.array("Q", range(first, first + PER_APPEND)).tobytes()
    for byte in range(4):
        changes[byte :: len(one)] = numbers[byte::8]
        changes[len(one) - 8 + byte :: len(one)] = random.randbytes(PER_APPEND)
    return struct.pack("<QI", lsn, PER_APPEND) + changes


def check():
    with one_server(memory_mb=BUDGET_MB, disk_mb=2000) as server:
        tenant, deadline = server.create("t"), time.monotonic() + 200
        for lsn, first in enumerate(range(0, PAGES, PER_APPEND), 1):
            assert time.monotonic() < deadline, "the machine is too slow"
            tenant.append(counters(lsn, first))
            if not CONTROL and lsn % 10 == 1:
                assert tenant.read(lsn, [0])[0] == "ok"
        written, began = server.peak_mb(), time.monotonic()
        while time.monotonic() < began + 30 and not server.metrics()["compactions_total"]:
            time.sleep(0.5)
        peak, metrics = server.peak_mb(), server.metrics()
        assert metrics["flushes_total"] >= 6, "no images became due"
        return (
            peak > BUDGET_MB,
            f"the server had peaked at {written} MB of {BUDGET_MB} when the WAL ended, and then at {peak}",
        )


finish(check)
