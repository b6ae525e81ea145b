"""Once a full tenant has moved, every `BEGIN IMMEDIATE; SELECT; COMMIT` fails as full.

The manual says that a full tenant can still be read, and its settings for Django begin each
transaction that way. The control leaves out the move.
"""

import sqlite3

from sql_rig import cluster, main

ROUNDS = 5


def check(is_control):
    with cluster() as run:
        run.connect("shop").execute("CREATE TABLE t AS SELECT randomblob(900000)")
        run.cli("tenant", "limits", "shop", "--stored-bytes", "100KB")
        for server in () if is_control else (0, 1):
            run.cli("tenant", "migrate", "shop", "--server", server)
        errors = []
        for _ in range(ROUNDS):
            db = run.connect("shop")
            try:
                db.executescript("BEGIN IMMEDIATE; SELECT count(*) FROM t; COMMIT")
            except sqlite3.OperationalError as error:
                errors.append(str(error))
            db.close()
        return bool(errors), f"{len(errors)} of {ROUNDS} transactions that only read failed: {sorted(set(errors))}"


main(check)
