"""A full tenant can still be read, also by transactions that begin with the write lock.

The tenant has moved. Three threads each open a connection for every transaction, which only reads.
A `COMMIT` must not fail once its `BEGIN` has the lock. In the control the tenant has no limit.
"""

import collections
import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor

from sql_rig import cluster, main


def check(is_control):
    with cluster() as run:
        run.connect("shop").execute("CREATE TABLE t AS SELECT randomblob(900000)")
        if not is_control:
            run.cli("tenant", "limits", "shop", "--stored-bytes", "100KB")
        for server in 0, 1:
            run.cli("tenant", "migrate", "shop", "--server", server)

        def read(mode):
            with contextlib.closing(run.connect("shop", timeout=3)) as db:
                try:
                    for sql in f"BEGIN {mode}", "SELECT count(*) FROM t", "COMMIT":
                        db.execute(sql).fetchall()
                except sqlite3.OperationalError as error:
                    return f"{mode}: {error}" if sql == "COMMIT" else None

        with ThreadPoolExecutor(3) as pool:
            modes = ["IMMEDIATE"] * 200 + ["EXCLUSIVE"] * 200
            errors = collections.Counter(filter(None, pool.map(read, modes)))
        return bool(errors), f"failed commits among 200 of each kind: {dict(errors)}"


main(check)
