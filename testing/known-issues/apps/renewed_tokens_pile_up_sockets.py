"""All databases of a process share a few sockets for each server.

One process has 30 tenants open, each with a token file of its own, which is renewed well before its token
expires. Some databases are used in more of their tokens' lives than others. At the end all are queried,
and the sockets to the only server are counted. In the control the tokens last for an hour, and the
rounds are shorter."""
import subprocess
import threading
import time

from small_cluster import Cluster, run

TENANTS, LIFETIME_S, MOST_SOCKETS = [f"shop{n}" for n in range(30)], 5, 20
FILL = """CREATE TABLE orders AS WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 100)
    SELECT zeroblob(5000) AS item FROM c"""


def check(is_control):
    with Cluster(14340, has_keys=True) as cluster:
        def renew():
            for tenant in TENANTS:
                cluster.issue(f"{cluster.dir}/{tenant}.token", "1h" if is_control else f"{LIFETIME_S}s", "write", tenant)

        def keep_renewing():
            while not is_over.wait(0.7):
                renew()

        def sockets_after_reading(some, row):
            for db in some:
                assert db.execute("SELECT length(item) FROM orders WHERE rowid = ?", [1 + 3 * row]).fetchall() == [(5000,)]
            command = ["ss", "-Htn", "state", "established", "dport", "=", f":{cluster.port + 2}"]
            return len(subprocess.check_output(command).splitlines())

        for tenant in TENANTS:
            db = cluster.connect(tenant, f"&token_file={cluster.dir}/node.token")
            db.execute(FILL)
            db.close()
        renew()
        is_over, renewing = threading.Event(), threading.Thread(target=keep_renewing)
        renewing.start()
        try:
            databases = [cluster.connect(tenant, f"&token_file={cluster.dir}/{tenant}.token") for tenant in TENANTS]
            counts = [sockets_after_reading(databases, 0)]
            for idle in range(1, len(TENANTS)):
                time.sleep(0.5 if is_control else LIFETIME_S + 0.2)
                counts.append(sockets_after_reading(databases[idle:], idle))
            sockets_after_reading(databases, len(TENANTS))
            time.sleep(3)
            last = sockets_after_reading([], 0)
        finally:
            is_over.set(), renewing.join()
    print(counts)
    return last > MOST_SOCKETS, f"{len(TENANTS)} databases had {counts[0]} sockets to one server at first, and {last} at the end"


run(check)
