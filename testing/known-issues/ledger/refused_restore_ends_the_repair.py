"""A forced restore that is refused leaves a tenant that its lost index can no longer repair.

The tenant's newest index is lost. The operator restores it by force from a backup in which one layer
has a flipped byte. If that is refused, nothing may have changed, so putting the lost index back
must bring the tenant back. With --control no restore is tried.
"""

import os

from small_cluster import CONTROL, Cluster, judge, within


def case():
    with Cluster(servers=1) as cluster:
        cluster.must("PUT", "/v1/tenants/shop")
        cluster.write("shop", 10, {page: os.urandom(8192) for page in range(200)})
        cluster.cli("backup", "--store", "s3://tidewell/live", "--to", "s3://tidewell/vault").check_returncode()
        layer = cluster.keys("vault/objects/shop/")[0]
        damaged = bytearray(cluster.object("GET", layer))
        damaged[len(damaged) // 2] ^= 1
        cluster.object("PUT", layer, bytes(damaged))
        cluster.write("shop", 20, {0: b"new"})

        cluster.processes["s0"].terminate(), cluster.processes["s0"].wait(30)
        head = cluster.keys("live/index/shop/")[0]
        copy = cluster.object("GET", head)
        cluster.object("DELETE", head)
        cluster.start("s0")
        assert within(30, lambda: cluster.once("GET", "/v1/tenants/shop")[0] == "corrupt"), "not corrupt"

        if not CONTROL:
            restore = cluster.cli("tenant", "restore", "shop", "--from", "s3://tidewell/vault", "--force",
                                  "--timeout", "60s")
            print(f"the restore exited with {restore.returncode}: {restore.stderr.strip()}")
            assert restore.returncode, "a damaged backup was restored"
        cluster.object("PUT", head, copy)
        if not within(45, lambda: cluster.read("shop", 0, 20, 0)[0] == "ok", 1):
            cluster.kill("s0"), cluster.kill("c")
            cluster.start("c"), cluster.start("s0")
            code, answer = cluster.read("shop", 0, 20, 20)
            return True, ("45 s after the lost index was put back the tenant was still unreadable, and after "
                          f"a restart of every role a read got `{code}` {answer if code != 'ok' else ''}")
        is_exact = cluster.read("shop", 0, 20)[1].startswith(b"new")
    return not is_exact, f"the tenant recovered, and its page is {'exact' if is_exact else 'wrong'}"


judge(case)
