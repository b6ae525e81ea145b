"""A load, point queries, a scan and small commits, each by one connection."""

import random
from contextlib import closing

from cluster import connect, seconds_for

ROWS, ROWS_A_COMMIT, LOOKUPS, UPDATES = 500_000, 50_000, 5000, 200


def load(db):
    db.execute("PRAGMA page_size=8192")
    db.execute("CREATE TABLE t(k INTEGER PRIMARY KEY, n, v)")
    for first in range(0, ROWS, ROWS_A_COMMIT):
        db.execute(
            "WITH RECURSIVE r(k) AS (SELECT ?1 UNION ALL SELECT k + 1 FROM r WHERE k + 1 < ?1 + ?2) "
            "INSERT INTO t SELECT k, 1, hex(randomblob(100)) FROM r",
            (first, ROWS_A_COMMIT),
        )


def lookups(db):
    for key in random.Random(1).sample(range(ROWS), LOOKUPS):
        assert db.execute("SELECT k, v FROM t WHERE k = ?", (key,)).fetchall()[0][0] == key


def lookups_in_one_transaction(db):
    db.execute("BEGIN")
    lookups(db)
    db.execute("COMMIT")


def scan(db):
    assert db.execute("SELECT sum(n) FROM t").fetchall() == [(ROWS,)]


def updates(db):
    db.execute("PRAGMA synchronous=NORMAL")
    for key in random.Random(2).sample(range(ROWS), UPDATES):
        db.execute("UPDATE t SET n = n + 1 WHERE k = ?", (key,))


# Each has a connection of its own, and so starts with empty caches. The number divides the time.
STEPS = [
    (f"A load of {ROWS:,} rows of 200 bytes, in {ROWS // ROWS_A_COMMIT} commits", load, 1),
    ("A point query", lookups, LOOKUPS),
    ("A point query, all in one transaction", lookups_in_one_transaction, LOOKUPS),
    ("A scan of the table", scan, 1),
    ("A commit of one row under `NORMAL`", updates, UPDATES),
]


def run(_, uri):
    for title, step, count in STEPS:
        with closing(connect(uri)) as db:
            yield f"{title}, ms", 1000 * seconds_for(step, db) / count
