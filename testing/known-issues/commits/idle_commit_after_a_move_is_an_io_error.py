"""A write transaction that changes nothing gets "disk I/O error" once a move has freed its lock.

The manual says that a writer which loses the lock is busy at `COMMIT` if another has written.
Frameworks that begin every transaction with `BEGIN IMMEDIATE` make many that change nothing.
The control changes a row in that transaction.
"""

import sqlite3

from sql_rig import cluster, main


def check(is_control):
    with cluster() as run:
        first, second = run.connect("shop"), run.connect("shop")
        first.execute("CREATE TABLE stock AS SELECT 3 AS boxes")
        run.cli("tenant", "migrate", "shop", "--server", 0)
        for attempt in range(1, 9):
            first.execute("BEGIN IMMEDIATE")
            first.execute("UPDATE stock SET boxes = boxes + 1 WHERE ?", (is_control,))
            run.cli("tenant", "migrate", "shop", "--server", attempt % 2)
            try:
                second.execute("INSERT INTO stock VALUES (1)")
            except sqlite3.OperationalError as error:
                # The first connection's renewal has taken the lock again.
                assert error.sqlite_errorname == "SQLITE_BUSY"
                first.execute("ROLLBACK")
                continue
            try:
                first.execute("COMMIT")
            except sqlite3.OperationalError as error:
                [(why,)] = first.execute("PRAGMA tidewell_error")
                return error.sqlite_errorname != "SQLITE_BUSY", f"COMMIT said: {error} ({why})"
            return False, "COMMIT succeeded"
        raise RuntimeError("the first connection never lost its lock")


main(check)
