"""A `COMMIT` that can never succeed repeats for its whole `busy_timeout`, and locks another tenant.

A transaction writes two tenants. The second is migrated, and another connection then writes to it.
The `COMMIT` is now overtaken for good, but keeps the first tenant's write lock while it retries.
The control moves and writes the first tenant, for which `COMMIT` is busy at once.
"""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from sql_rig import cluster, main


def attempt(connection, sql):
    began = time.monotonic()
    try:
        connection.execute(sql)
        outcome = "ok"
    except sqlite3.OperationalError as error:
        outcome = str(error)
        connection.rollback()
    return outcome, round(time.monotonic() - began, 1)


def check(is_control):
    moved, other = ("shop", "audit") if is_control else ("audit", "shop")
    with cluster() as run, ThreadPoolExecutor() as pool:
        rival, bystander = run.connect(moved, timeout=1), run.connect(other, timeout=10)
        for connection in rival, bystander:
            connection.execute("CREATE TABLE t(x)")
        run.cli("tenant", "migrate", moved, "--server", 0)
        both = run.connect("shop", timeout=20)
        both.execute("ATTACH ? AS audit", (run.uri("audit"),))
        for count in range(1, 9):
            both.execute("BEGIN IMMEDIATE")
            both.execute("INSERT INTO main.t VALUES (1)")
            both.execute("INSERT INTO audit.t VALUES (1)")
            run.cli("tenant", "migrate", moved, "--server", count % 2)
            if attempt(rival, "INSERT INTO t VALUES (2)")[0] != "ok":
                both.rollback()
                continue
            commit = pool.submit(attempt, both, "COMMIT")
            write = attempt(bystander, "INSERT INTO t VALUES (3)")
            return write[0] != "ok", f"COMMIT: {commit.result()}; a write to {other}: {write}"
        raise RuntimeError("the transaction never lost its lock")


main(check)
