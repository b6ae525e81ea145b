"""In an outage of the store, an operator can still list a tenant's layers on a server without keys.

Writers with appends of many sizes are held by backpressure, and repeat them as they should. They fill the budget for
large requests, and without keys none of them gives way. No other answer is on its way. The control has ten writers.
"""

import collections
import contextlib
import random
import struct
import threading
import time

from loaded_server import Client, entry, image, one_server
from scenario import CONTROL, finish

PAGES = [image(page, random.randbytes(8192)) for page in range(500)]


def write(writer: Client, pages: int) -> None:
    with contextlib.suppress(OSError, struct.error):
        for _ in range(100):
            writer.append(entry(writer.mark[0] + 1, PAGES[:pages]))


def check() -> tuple[bool, str]:
    with one_server(memory_mb=1000) as server:
        listed = server.create("listed", layer_bytes=1)
        listed.append(entry(2**60, [image(2**40 + page, b"abc") for page in range(8000)]))
        listed.flush()
        sizes = [500, 40] * 5 if CONTROL else [500] * 60 + [120] * 30 + [40] * 30
        writers = [(server.create(f"w{n}"), pages) for n, pages in enumerate(sizes)]
        server.set_store(down=True)
        for each in writers:
            threading.Thread(target=write, args=each, daemon=True).start()
        time.sleep(10)
        url, codes = f"{server.node.status_url}/v1/tenants/listed/layers", collections.Counter()
        for _ in range(40):
            codes[server.run.cluster.request("GET", url, None, 10)[0]] += 1
            time.sleep(0.5)
        command = server.run.cli("tenant", "layers", "listed", check=False)
        return codes["overloaded"] > 0, (
            f"the list gave {dict(codes)}, with {server.metrics()['arriving_bytes'] / 1e6:.0f} MB in "
            f"the budget; `tenant layers` exited with {command.returncode} {command.stderr}"
        )


finish(check)
