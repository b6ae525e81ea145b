"""A move that is asked for in an outage of the store stops the tenant's appends until the store is back.

The tenant's WAL is durable when the store begins to fail all GETs and PUTs. Its server is then drained.
With --migrate the tenant is migrated instead. With --remove it has an unsaved read, and its server is removed.
After 30 s the operator has given up, and fills the server again. One small append must then get through
within 20 s. With --control no move is asked for.
"""

import sys
import time

from small_cluster import CONTROL, Cluster, b64, in_background, judge


def case():
    with Cluster() as cluster:
        cluster.must("PUT", "/v1/tenants/t", {"server": 0})
        cluster.write("t", 1, {1: b"page"})
        move = "POST", "/v1/servers/0/drain", None
        if "--migrate" in sys.argv:
            move = "POST", "/v1/tenants/t/migrate", {"server": 1}
        if "--remove" in sys.argv:
            cluster.read("t", 1, 1)
            move = "DELETE", "/v1/servers/0", None
        cluster.emulator("PUT", "faults", {"get_error": 1, "put_error": 1})
        if not CONTROL:
            in_background(cluster.once, *move, 28)
        time.sleep(30)
        in_background(cluster.once, "POST", "/v1/servers/0/fill")
        change = {"page": 0, "kind": "image", "data": b64(bytes(8192))}
        append = {"prev_lsn": 1, "entries": [{"lsn": 2, "changes": [change]}]}
        code, answer = cluster.ask("POST", "/v1/tenants/t/log", append, 20)
    return code != "ok", f"an append of one page in the outage got {code} {answer.get('message', '')}"


judge(case)
