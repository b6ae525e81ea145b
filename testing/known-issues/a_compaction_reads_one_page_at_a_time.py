"""A compaction of 9 MB takes hours, since it fetches its pages from the store one after another.

A tenant that is being read patches a byte in each of 2.1 million pages, with a flush for each 350,000. The store has the
usual latency, and the deltas do not fit the disk. The server then makes the tenant's first images by itself. All load ends
there, and an operator asks for a compaction. The control reads nothing, so that the same job scans the deltas.
"""

import array
import random
import struct
import time

from loaded_server import one_server, patch
from scenario import CONTROL, finish

PAGES, PER_FLUSH, PER_APPEND, PATIENCE = 2_100_000, 350_000, 10_000, 200


def patches(lsn, first):
    one = patch(0, 0, b"\1")
    changes = bytearray(one * PER_APPEND)
    numbers = array.array("Q", range(first, first + PER_APPEND)).tobytes()
    for byte in range(4):
        changes[byte :: len(one)] = numbers[byte::8]
    for byte in 3, 1:
        changes[len(one) - byte :: len(one)] = random.randbytes(PER_APPEND)
    return struct.pack("<QI", lsn, PER_APPEND) + changes


def check():
    with one_server(memory_mb=500, disk_mb=5) as server:
        server.set_store(latency_ms=20, latency_p99_ms=100)
        tenant = server.create("t")
        for lsn, first in enumerate(range(0, PAGES, PER_APPEND), 1):
            tenant.append(patches(lsn, first))
            if not CONTROL and lsn % 10 == 1:
                assert tenant.read(lsn, [0], 10_000)[0] == "ok"
            if (first + PER_APPEND) % PER_FLUSH == 0:
                tenant.flush()
        time.sleep(10)
        before, began = server.metrics(), time.monotonic()
        code = server.post("t", "compact", PATIENCE)
        after, seconds = server.metrics(), time.monotonic() - began
        gets, pages = (
            after[name] - before[name]
            for name in (
                'store_requests_total{operation="get",outcome="ok"}',
                "image_base_reads_total",
            )
        )
        if code == "ok":
            return False, f"the compaction was done after {seconds:.0f} s and {gets:.0f} GETs"
        assert gets > 5 * seconds, "the machine is too slow"
        return True, (
            f"{after['flushed_bytes_total'] / 1e6:.0f} MB of deltas are not compacted after {seconds:.0f} s on an idle server "
            f"({code}); it has made {gets:.0f} GETs for at most {pages:.0f} of {PAGES} pages, "
            f"and its debt is {after['compaction_debt_percent']:.0f}%"
        )


finish(check)
