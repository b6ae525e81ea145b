"""A full tenant's writer grows it without bound, with appends that only drop pages.

The tenant has `stored_bytes` of 1 MB and is full. Its `write` token sends appends whose entries each
drop a page that was never written, and each have a time. All are taken, and their times are stored.
With --control the entries patch the page instead, and are refused as `full`.
"""

import random

from small_rig import *

LIMIT, ENTRIES, APPENDS = 1_000_000, 100_000, 40


def check():
    with Cluster(16000) as cluster:
        cluster.create("shop", {"limits": {"stored_bytes": LIMIT}})
        writer = Client(cluster, "shop")
        for lsn in range(1, 100):
            code, _ = writer.append([entry(lsn, [image(10 * lsn + n, os.urandom(8192)) for n in range(10)])])
            if code == "full":
                break
        assert code == "full", code
        before, taken = cluster.state("shop")["layer_bytes"], 0
        changes = [patch(10**9, 0, b"123456") if CONTROL else drop(10**9, 10**9)]
        for _ in range(APPENDS):
            lsn, entries = writer.mark[0], []
            for _ in range(ENTRIES):
                lsn += random.randrange(1, 2**32)
                entries.append(entry(lsn, changes, random.randrange(2**41)))
            taken += writer.append(entries)[0] == "ok"
        cluster.http("POST", "/v1/tenants/shop/compact")
        stored = cluster.http("GET", "/v1/tenants/shop/usage")[1]["stored_bytes"]
        allowed = 2 * before + sum(map(len, entries))  # a set of images, and one append
        return stored > allowed, (f"full at {before} bytes with a limit of {LIMIT}; it then took {taken} of "
                                  f"{APPENDS} appends, and stores {stored} bytes (allowed: {allowed})")


verdict(check)
