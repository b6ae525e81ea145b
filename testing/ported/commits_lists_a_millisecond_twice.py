"""`GET /commits` shows only the last entry of each millisecond.

Two entries have the same time, and a flush lies between them. With --control no flush does.
"""

import time

from common import CONTROL, cluster, finish, must


def main():
    with cluster(10300) as run:
        must(run, "PUT", "shop")
        unix_ms = int(time.time() * 1000)
        change = {"page": 0, "kind": "add", "offset": 0, "value": 1}
        for lsn in 1, 2:
            entry = {"lsn": lsn, "unix_ms": unix_ms, "changes": [change]}
            must(run, "POST", "shop/log", {"prev_lsn": lsn - 1, "entries": [entry]})
            if lsn == 2 or not CONTROL:
                must(run, "POST", "shop/flush")
        answer = must(run, "GET", "shop/commits")
        commits = answer["commits"] if isinstance(answer, dict) else answer
        listed = [each["lsn"] for each in commits if each["lsn"]]
        return listed != [2], f"the entries listed for one millisecond are {listed}"


finish(main)
