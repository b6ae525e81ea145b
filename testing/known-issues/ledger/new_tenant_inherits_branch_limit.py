"""A new tenant cannot be branched, because a purged tenant of its name had 1,000 branches.

The limit is for one tenant's layers, and a reused name is a new tenant. With --control the
new tenant has another name.
"""

from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, Cluster, judge


def case():
    name = "other" if CONTROL else "base"
    with Cluster() as cluster:
        cluster.must("PUT", "/v1/tenants/base")
        cluster.write("base", 10, {0: b"former"})
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: cluster.post(f"b{n}", "branch", {"parent": "base", "lsn": 10}), range(1000)))
        cluster.must("DELETE", "/v1/tenants/base?purge=true")
        cluster.must("PUT", f"/v1/tenants/{name}")
        cluster.write(name, 10, {0: b"new"})
        cluster.post(name, "sweep")
        code, answer = cluster.ask("POST", "/v1/tenants/first/branch", {"parent": name, "lsn": 10})
        assert code in ("ok", "conflict"), answer
        # Forgetting the former tenant's branches would be no fix.
        cluster.post(name, "sweep")
        cluster.post("b0", "evict")
        read, page = cluster.read("b0", 0, 10)
    if read != "ok" or not page.startswith(b"former"):
        return True, f"a branch of the purged tenant has lost its page: `{read}`"
    return code != "ok", f"the new tenant's first branch got `{code}` {answer.get('message', '')}"


judge(case)
