"""A merge stores states from the middle of entries, and takes a tenant to many times its `stored_bytes`.

A tenant of one page has a limit of 10 MB. Each of its commits adds to a counter 100,000 times. The control
spreads the same changes over 1,000 pages.
"""

import os
import time

from small_rig import CONTROL, Cluster, add, entry, image, verdict

LIMIT_MB, ADDS = 10, 100_000


def check():
    with Cluster(19160) as cluster:
        tenant = cluster.create("t", {"limits": {"stored_bytes": LIMIT_MB * 10**6}})
        pages = range(1000 if CONTROL else 1)
        bases = [image(page, os.urandom(8192 if page == 0 else 8)) for page in pages]
        changes = bases + [add(n % len(pages), 0, 1) for n in range(ADDS)]
        while tenant.mark[0] < 32 and tenant.try_append([entry(tenant.mark[0] + 1, changes)])[0] == "ok":
            tenant.flush()
        time.sleep(20)
        layers = cluster.ask("GET", "/v1/tenants/t/layers")
        deltas_mb = sum(it["bytes"] for it in layers if it["kind"] == "delta") / 1e6
        counted_mb = cluster.ask("GET", "/v1/tenants/t/usage")["stored_bytes"] / 1e6
        # Image layers may pass the limit, and so may one append.
        return deltas_mb > LIMIT_MB + len(entry(1, changes)) / 1e6, (
            f"after {tenant.mark[0]} commits under a limit of {LIMIT_MB} MB, stored_bytes is {counted_mb:.1f} MB, "
            f"of which {deltas_mb:.1f} MB are delta layers")


verdict(check)
