"""After a restore of an attached tenant, one statement fails and the connection goes on.

The program repeats `SELECT … FROM pragma_table_info(…)`. With --control the tenant is its main database.
"""

import sqlite3

from scenario import CONTROL, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        db = run.connect("shop")
        db.execute("CREATE TABLE orders (x)")
        if not CONTROL:
            db = sqlite3.connect(":memory:", uri=True)
            db.execute("ATTACH ? AS shop", [run.uri("shop")])

        def columns() -> str:
            try:
                return str(db.execute("SELECT name FROM pragma_table_info('orders')").fetchall())
            except sqlite3.Error as error:
                return str(error)

        before = columns()
        run.cli("tenant", "restore", "shop", "--at", "now", "--yes")
        seen = [columns() for _ in range(5)]
        return seen[-1] != before, f"it gave {before}, and after the restore {seen}"


finish(check)
