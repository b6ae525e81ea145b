"""A past that a restore has ended answers nothing, also on a connection that has another database.

The past is the main database, and one in memory is attached. The control attaches none.
"""

import contextlib
import sqlite3

from scenario import CONTROL, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        db = run.connect("shop")
        db.execute("CREATE TABLE orders (x)")
        before = run.must("GET", "tenants/shop")["durable_lsn"]
        db.execute("PRAGMA user_version = 7")
        after = run.must("GET", "tenants/shop")["durable_lsn"]
        past = sqlite3.connect(f"{run.uri('shop')}&lsn={after}", uri=True)
        if not CONTROL:
            past.execute("ATTACH ':memory:' AS scratch")
        past.execute("SELECT * FROM orders").fetchall()
        run.cli("tenant", "restore", "shop", "--lsn", before, "--yes")
        seen = {}
        for sql in ["SELECT * FROM orders", "PRAGMA user_version", "PRAGMA page_count"] * 3:
            with contextlib.suppress(sqlite3.Error):
                seen[sql] = past.execute(sql).fetchall()
        return bool(seen), f"the ended past has answered {seen}"


finish(check)
