"""A connection that has attached its own past never recovers from a restore.

The program looks at the past as the README shows, restores the tenant to it, and goes on with its main
database alone. Every `BEGIN IMMEDIATE` fails, and so does every query once SQLite has dropped its schemas,
as it does when a `CREATE` is rolled back. The control attaches nothing.
"""

import sqlite3

from scenario import CONTROL, cluster, finish


def outcome(db: sqlite3.Connection, sql: str) -> str:
    try:
        db.executescript(sql)
    except (sqlite3.Error, MemoryError) as error:
        return str(error) or "out of memory"
    return "ok"


def check() -> tuple[bool, str]:
    with cluster() as run:
        db = run.connect("shop")
        db.executescript("CREATE TABLE orders AS SELECT 'tea'; DELETE FROM orders")
        if not CONTROL:
            db.execute("ATTACH ? AS past", [run.uri("shop") + "&lsn=100"])
            assert db.execute("SELECT * FROM past.orders").fetchall() == [("tea",)]
        run.cli("tenant", "restore", "shop", "--lsn", 100, "--yes")
        query = "SELECT * FROM main.orders"
        assert [outcome(db, query) for _ in range(3)][-1] == "ok"
        writes = [outcome(db, "BEGIN IMMEDIATE; INSERT INTO main.orders VALUES ('jam'); COMMIT") for _ in range(3)]
        outcome(db, "BEGIN; CREATE TABLE draft(x); ROLLBACK")
        reads = [outcome(db, query) for _ in range(3)]
        return {writes[-1], reads[-1]} != {"ok"}, f"the main database's writes gave {writes}, and its queries {reads}"


finish(check)
