"""A forced purge of an undeleted tenant keeps that tenant, and drops another of the same name.

A name has had two tenants, both deleted. The first is undeleted, the newest index is damaged, and the
living tenant is purged by force. With --control nothing is damaged.
"""

from names import create, damage_head, do, kept, ok, text, undelete_all
from small_cluster import CONTROL, Cluster, judge


def case():
    with Cluster(servers=1) as cluster:
        for page in b"first", b"second":
            create(cluster, page)
            ok(cluster, "delete t")
        ok(cluster, f"undelete t --index {min(it['index'] for it in kept(cluster))}")
        assert text(cluster) == "first"
        if not CONTROL:
            damage_head(cluster)
        ok(cluster, "delete t --purge --force")
        do(cluster, "delete t --purge")
        left = undelete_all(cluster)
    return "first" in left, f"the first tenant was alive and was purged, and {left} can be undeleted"


judge(case)
