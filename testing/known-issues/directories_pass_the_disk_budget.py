"""The cache's directories keep the size that tiny files once gave them, and nothing counts that.

Twenty tenants with small layers fill the disk with about 18,000 files, and are then evicted. Another tenant fills it with
ordinary layers. The control leaves out the twenty. It needs a file system whose directories do not shrink, such as ext4.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from loaded_server import image, one_server
from scenario import CONTROL, finish

BUDGET_MB, TENANTS, PAGES = 50, 20, 4000


def sizes(folder):
    """The bytes of all files and of all directories, as `du` counts them, and the number of names."""
    files, directories, names = {}, 0, 0
    for path, _, found in os.walk(folder):
        directories, names = directories + os.stat(path).st_blocks * 512, names + len(found)
        for stat in (os.stat(f"{path}/{name}") for name in found):
            files[stat.st_ino] = stat.st_blocks * 512
    return sum(files.values()), directories, names


def check():
    with one_server(disk_mb=BUDGET_MB) as server:

        def fill(number):
            tenant = server.create(f"customer-{number:032x}-main", layer_bytes=1)
            tenant.write([image(page, b"abc") for page in range(PAGES)])
            tenant.flush()
            server.must_post(tenant.name, "evict")
            for first in range(0, PAGES, 50):
                tenant.read(1, range(first, first + 50), 10_000)
            return tenant.name

        with ThreadPoolExecutor(4) as pool:
            names = list(pool.map(fill, range(0 if CONTROL else TENANTS)))
        for name in names:
            server.must_post(name, "evict")
        large, peak = server.create("large", layer_bytes=500_000), (0, 0)
        for n in range(150):
            large.write([image(n * 60 + page, random.randbytes(8192)) for page in range(60)])
            large.flush()
            time.sleep(0.1)
            try:
                # Only a size that stands still counts.
                if (now := sizes(server.node.dir)) == sizes(server.node.dir):
                    peak = max(peak, (now[0] + now[1], now[1]))
            except FileNotFoundError:
                pass
        assert peak[0] > BUDGET_MB * 0.9e6, "the disk never filled"
        return peak[0] > BUDGET_MB * 1e6, (
            f"the server's directory has taken {peak[0] / 1e6:.1f} MB of {BUDGET_MB}, "
            f"of which {peak[1] / 1e6:.1f} MB are directories"
        )


finish(check)
