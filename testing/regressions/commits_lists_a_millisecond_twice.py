"""`GET /commits` shows only the last entry of each millisecond.

Two entries have the same time, and a flush lies between them. With --control no flush does.
"""

import time

from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        shop, unix_ms = Tenant(run, "shop"), int(time.time() * 1000)
        change = {"page": 0, "kind": "add", "offset": 0, "value": 1}
        for lsn in 1, 2:
            entry = {"lsn": lsn, "unix_ms": unix_ms, "changes": [change]}
            shop.must("POST", "/log", {"prev_lsn": lsn - 1, "entries": [entry]})
            if lsn == 2 or not CONTROL:
                shop.must("POST", "/flush")
        answer = shop.must("GET", "/commits")
        commits = answer["commits"] if isinstance(answer, dict) else answer
        listed = [each["lsn"] for each in commits if each["lsn"]]
        return listed != [2], f"the entries listed for one millisecond are {listed}"


finish(check)
