"""A forced purge that names an earlier tenant's incarnation destroys the last tenant and keeps the named one.

A name has had two tenants, both deleted. Its newest index is damaged, and the first is purged with
--incarnation and --force. With --live the second tenant has not been deleted, and its server and the
controller restart, the latter on an empty directory.
With --control nothing is damaged. A refusal passes.
"""

import sys

from names import create, damage_head, ok, undelete_all
from small_cluster import CONTROL, Cluster, judge

LIVE = "--live" in sys.argv


def case():
    with Cluster(servers=1) as cluster:
        first = create(cluster, b"first")
        ok(cluster, "delete t")
        create(cluster, b"second")
        if not LIVE:
            ok(cluster, "delete t")
        if not CONTROL:
            damage_head(cluster)
        if LIVE:
            cluster.kill("s0")
            cluster.kill("c", wipe=True)
            cluster.start_roles()
            print(cluster.ask("GET", "/v1/tenants/t")[0])
        code, answer = cluster.ask("DELETE", f"/v1/tenants/t?purge=true&force=true&incarnation={first}")
        print(code, answer)
        if code != "ok":
            return False, "the purge was refused"
        left = undelete_all(cluster)
    return left != ["second"], f"the purge of the first tenant was confirmed, and {left} can be undeleted"


judge(case)
