"""A branch or a restored tenant is writable at once. Here the LSN is 99, just before the first
transaction. The control takes 199, just before the second."""
import sqlite3

from small_cluster import Cluster, run


def check(is_control):
    lsn, failures = "199" if is_control else "99", []
    with Cluster(14000) as cluster:
        db = cluster.connect("shop")
        db.executescript("CREATE TABLE a(x); CREATE TABLE b(x)")
        db.close()
        cluster.cli("tenant", "branch", "shop", "trial", "--lsn", lsn)
        cluster.cli("tenant", "restore", "shop", "--lsn", lsn)
        for tenant in "trial", "shop":
            db = cluster.connect(tenant)
            try:
                db.execute("CREATE TABLE c(x)")
            except sqlite3.DatabaseError as error:
                failures.append(f"{tenant}: {error}")
            db.close()
    return bool(failures), f"at LSN {lsn}: {failures or 'both are writable'}"


run(check)
