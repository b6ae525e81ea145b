"""A tenant that was once migrated takes new appends far beyond `stored_bytes`.

The move was planned, so no WAL is sent again. The new owner grants the whole limit as bytes of WAL, and
small changes to scattered pages store more than their WAL. The control leaves the move out.
"""

import random

from scenario import CONTROL, Tenant, cluster, finish

LIMIT = 1_000_000
PATCH = {"kind": "patch", "offset": 0, "data": "AQ=="}


def check() -> tuple[bool, str]:
    with cluster(servers=2) as run:
        tenant, beyond = Tenant(run, "shop", limits={"stored_bytes": LIMIT}), 0
        if not CONTROL:
            tenant.must("POST", "/migrate", {"server": 1})
        for lsn in range(1, 1000):
            counted = tenant.must("GET", "/usage")["counted_bytes"]
            changes = [PATCH | {"page": random.getrandbits(64)} for _ in range(500)]
            body = {"prev_lsn": lsn - 1, "entries": [{"lsn": lsn, "changes": changes}]}
            code, _ = run.answer("POST", "tenants/shop/log", body)
            if code != "ok":
                assert code == "full", code
                break
            beyond += counted > LIMIT
            tenant.must("POST", "/flush")
        counted = tenant.must("GET", "/usage")["counted_bytes"]
        return beyond > 3, f"it took {beyond} appends beyond {LIMIT} bytes, and counts {counted}"


finish(check)
