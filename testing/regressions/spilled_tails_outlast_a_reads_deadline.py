"""On a disk of 2,000 reads a second, a read of pages whose tails were spilled many times must be answered.

The load is that of spilled_tails_are_read_outside_the_budget.py, with smaller patches. When it has ended, one client
repeats one read of 256 pages for a minute, on an idle server. This needs root, /dev/fuse and a loop device.
The control leaves out the first read of those pages, so that they are not spilled and come from the layers.
"""

import contextlib
import mmap
import os
import random
import threading
import time

from common import faulty_disk
from loaded_server import RETRYABLE, image, one_server, patch
from scenario import CONTROL, finish

OTHER_PAGES = 25_000
WRITTEN = range(100_000, 100_256)
COMMITS = 105
PATCH_BYTES = 2000
READS_PER_SECOND = 2000
is_limited, pread, next_read = mmap.mmap(-1, 1), os.pread, 0


def limited_pread(*arguments):
    """The device's process makes its reads with this."""
    global next_read
    if is_limited[0]:
        next_read = max(next_read, time.monotonic() - 0.01) + 1 / READS_PER_SECOND
        time.sleep(max(0, next_read - time.monotonic()))
    return pread(*arguments)


def check():
    with contextlib.ExitStack() as stack:
        os.pread = limited_pread
        server = stack.enter_context(
            one_server(
                memory_mb=250,
                disk_mb=1000,
                make_directory=lambda: faulty_disk(stack, 1200).dir + "/data",
            )
        )
        tenant, done = server.create("t"), threading.Event()
        for first in range(0, OTHER_PAGES, 500):
            tenant.write([image(page, os.urandom(8192)) for page in range(first, first + 500)])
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

        threads = [threading.Thread(target=read_others, daemon=True) for _ in range(2)]
        [thread.start() for thread in threads]
        time.sleep(20)
        server.crowd_out_a_tail(tenant)
        earlier = server.metrics()
        for _ in range(COMMITS):
            shed = server.metrics()["shed_tails_total"]
            patches = {page: os.urandom(PATCH_BYTES) for page in WRITTEN}
            tenant.write([patch(page, 0, data) for page, data in patches.items()])
            tenant.flush()
            model = {page: patches[page] + data[PATCH_BYTES:] for page, data in model.items()}
            until = time.monotonic() + 1.2
            while server.metrics()["shed_tails_total"] < shed + 250 and time.monotonic() < until:
                time.sleep(0.02)
        done.set()
        spilled = server.metrics()["spilled_bytes_total"] - earlier["spilled_bytes_total"]
        assert CONTROL or spilled > len(WRITTEN) * PATCH_BYTES * COMMITS / 4, f"{spilled} bytes were spilled"
        [thread.join() for thread in threads]
        time.sleep(6)

        is_limited[0] = 1
        began = time.monotonic()
        refusals = []
        disk_reads = server.metrics()["disk_reads_total"]
        while time.monotonic() < began + 60:
            code, got = tenant.read(tenant.mark[0], WRITTEN)
            if code == "ok":
                assert got == list(model.values()), "a wrong page"
                break
            assert code in RETRYABLE, got
            refusals.append(got)
            time.sleep(0.5)
        metrics, is_limited[0] = server.metrics(), 0
        assert not metrics["disk_stalled"]
        return code != "ok", (
            f"the read was {'answered' if code == 'ok' else 'still refused'} after {time.monotonic() - began:.0f} s, "
            f"{metrics['disk_reads_total'] - disk_reads:.0f} reads of the disk and {len(refusals)} refusals {set(refusals) or ''}"
        )


finish(check)
