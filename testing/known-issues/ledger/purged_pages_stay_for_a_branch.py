"""Pages of a purged tenant that no branch can read stay in the bucket, and are copied onwards.

A parent has entries at 10 and 20 in one layer, and is branched at 10. After the parent's purge, the page
that was written at 20 must leave the bucket. The
two waits of a purge are shortened by their flags. With --control the entries are in separate layers.
"""

import os

from small_cluster import CONTROL, Cluster, judge, within


def case():
    flags = dict(controller_flags=["--second-purge-ms", 2000], server_flags=["--index-deletion-delay-ms", 2000])
    with Cluster(servers=1, **flags) as cluster:
        def holders(prefix):
            found = ((key, cluster.ask("GET", f"{cluster.store}/_emulator/object?key={key}")) for key in cluster.keys(prefix))
            return [key for key, (code, body) in found if code == "ok" and secret[1000:1032] in body]

        shared, secret = os.urandom(8192), os.urandom(8192)
        cluster.must("PUT", "/v1/tenants/shop")
        cluster.write("shop", 10, {0: shared}, flush=CONTROL)
        cluster.write("shop", 20, {1: secret})
        cluster.post("early", "branch", {"parent": "shop", "lsn": 10})
        assert holders("live/"), "the page cannot be recognized in the bucket"
        cluster.must("DELETE", "/v1/tenants/shop?purge=true")
        within(45, lambda: not holders("live/"), 1)
        cluster.post("early", "compact"), cluster.post("early", "sweep")
        within(15, lambda: not holders("live/"), 1)
        cluster.cli("backup", "--store", "s3://tidewell/live", "--to", "s3://tidewell/vault").check_returncode()
        live, copied = holders("live/"), holders("vault/")
        cluster.post("early", "evict")
        if cluster.read("early", 0, 10)[1] != shared:
            return True, "the branch has lost its own page"
    return live or copied, (f"the purged page from above the branch point is in {len(live)} live objects, "
                            f"and in {len(copied)} of a backup that was begun after the purge")


judge(case)
