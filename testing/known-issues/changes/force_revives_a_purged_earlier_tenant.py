"""Force brings back an earlier tenant whose purge was confirmed.

A name has had two tenants, both deleted. The first is purged by its incarnation. Five seconds later the
newest index is damaged, and the name is freed by force. With --control nothing is damaged.
"""

import time

from names import create, damage_head, do, ok, undelete_all
from small_cluster import CONTROL, Cluster, judge


def case():
    with Cluster(servers=1) as cluster:
        first = create(cluster, b"first")
        ok(cluster, "delete t")
        create(cluster, b"second")
        ok(cluster, "delete t")
        cluster.must("DELETE", f"/v1/tenants/t?purge=true&incarnation={first}")
        time.sleep(5)
        if not CONTROL:
            damage_head(cluster)
        do(cluster, "delete t --force")
        left = undelete_all(cluster)
    return "first" in left, f"the first tenant was purged, and {left} can be undeleted"


judge(case)
