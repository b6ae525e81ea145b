"""With a sound store that takes 3 s for each request, a tenant that is being read can never be migrated.

All of its WAL is durable. The migration, or with --delete a deletion, is repeated for 150 s.
With --control the store is fast.
"""

import sys
import time

from small_cluster import CONTROL, Cluster, in_background, judge


def keep_reading(cluster, owner):
    for _ in range(2000):
        cluster.once("GET", f"{owner}/v1/tenants/t/pages/1?lsn=1")
        time.sleep(0.1)


def case():
    with Cluster() as cluster:
        cluster.must("PUT", "/v1/tenants/t", {"server": 0})
        cluster.write("t", 1, {1: b"page"})
        version = cluster.state("t")["version"]
        in_background(keep_reading, cluster, cluster.must("GET", "/v1/tenants/t/route")["url"])
        if not CONTROL:
            cluster.emulator("PUT", "faults", {"latency_ms": 3000, "latency_p99_ms": 3000})
        began = time.monotonic()
        if "--delete" in sys.argv:
            code, answer = cluster.ask("DELETE", f"/v1/tenants/t?version={version}", None, 150)
        else:
            code, answer = cluster.ask("POST", "/v1/tenants/t/migrate", {"server": 1}, 150)
        took = time.monotonic() - began
    return code not in ("ok", "no_such_tenant"), f"{code} after {took:.0f} s {answer.get('message', '')}"


judge(case)
