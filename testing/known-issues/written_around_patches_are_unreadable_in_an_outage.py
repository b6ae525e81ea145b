"""Reads at the tip need the store after a flush that was written around the disk, and fail in an outage.

One tenant keeps the cache full and the disk in demand. Another, which has been read, commits 2 MB of patches. A moment
later the store goes down, and its pages are read at the tip. Over half of the disk is free throughout.
The control sends the same patches in four commits, which are too small to be written around the disk.
"""

import collections
import os
import random
import threading
import time

from loaded_server import image, one_server, patch
from scenario import CONTROL, finish

OTHER_PAGES, PAGES, DISK_MB = 50_000, range(1000), 3000


def check():
    with one_server(memory_mb=500, disk_mb=DISK_MB) as server:
        other, tenant, done = server.create("other"), server.create("t"), threading.Event()
        for first in range(0, OTHER_PAGES, 500):
            other.write([image(page, os.urandom(8192)) for page in range(first, first + 500)])
        model = [os.urandom(8192) for _ in PAGES]
        tenant.write([image(page, model[page]) for page in PAGES])
        server.must_post("other", "compact")
        server.must_post("t", "compact")

        def read_other():
            client, pages = other.another(), lambda: random.sample(range(OTHER_PAGES), 256)
            while not done.is_set():
                client.read(other.mark[0], pages())

        readers = [threading.Thread(target=read_other, daemon=True) for _ in range(6)]
        for reader in readers:
            reader.start()
        time.sleep(10)
        assert tenant.read(tenant.mark[0], [0]) == ("ok", model[:1])
        assert all(
            it["local_bytes"] == it["bytes"] for it in server.run.must("GET", "tenants/t/layers")
        )

        shed = server.metrics()["shed_tails_total"]
        for part in range(4):
            patches = {page: os.urandom(2000) for page in PAGES[part::4]}
            tenant.write([patch(page, 0, data) for page, data in patches.items()])
            for page, data in patches.items():
                model[page] = data + model[page][2000:]
            if CONTROL or part == 3:
                tenant.flush()
        until = time.monotonic() + 10
        while server.metrics()["shed_tails_total"] < shed + 900 and time.monotonic() < until:
            time.sleep(0.1)

        server.set_store(down=True)
        answers = collections.Counter()
        for page in PAGES[::50]:
            for _ in range(20):
                code, got = tenant.read(tenant.mark[0], [page])
                if code != "overloaded":
                    break
            assert code != "ok" or got == [model[page]], "a wrong page"
            answers[code] += 1
        done.set()
        for reader in readers:
            reader.join()
        metrics = server.metrics()
        assert set(answers) <= {"ok", "unavailable"} and not metrics["skipped_write_bytes_total"], (
            answers
        )
        assert CONTROL or metrics["written_around_bytes_total"], "the disk was not in demand"
        return answers["unavailable"] > 0, (
            f"{answers['unavailable']} of {answers.total()} reads at the tip were refused in the outage, with "
            f"{metrics['written_around_bytes_total'] / 1e6:.1f} MB written around the disk, "
            f"of which {metrics['disk_bytes'] / 1e6:.0f} of {DISK_MB} MB were in use"
        )


finish(check)
