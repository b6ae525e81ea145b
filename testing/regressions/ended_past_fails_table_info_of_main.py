"""An attached past that has ended leaves the connection's other databases working, `PRAGMA table_info` too.

The program attaches its past, the tenant is restored, and the program asks for the columns of a table in its main
database, without naming the schema. The control detaches the past first.
"""

import sqlite3

from scenario import CONTROL, cluster, finish


def outcome(db: sqlite3.Connection, sql: str) -> str:
    try:
        db.execute(sql).fetchall()
    except (sqlite3.Error, MemoryError) as error:
        return str(error) or "out of memory"
    return "ok"


def check() -> tuple[bool, str]:
    with cluster() as run:
        db = run.connect("shop")
        db.executescript("CREATE TABLE orders AS SELECT 'tea'; DELETE FROM orders")
        db.execute("ATTACH ? AS past", [run.uri("shop") + "&lsn=100"])
        run.cli("tenant", "restore", "shop", "--lsn", 100, "--yes")
        assert [outcome(db, "SELECT * FROM orders") for _ in range(3)][-1] == "ok"
        if CONTROL:
            db.execute("DETACH past")
        statements = (
            "PRAGMA main.table_info(orders)",
            "PRAGMA table_info(orders)",
            "SELECT name FROM pragma_table_xinfo('orders')",
        )
        seen = {sql: [outcome(db, sql) for _ in range(3)][-1] for sql in statements}
        return set(seen.values()) != {"ok"}, str(seen)


finish(check)
