"""Times SQLite on a tenant beside SQLite on a plain file. `scripts/time-sqlite` runs it.

Usage: sqlite.py EXTENSION DIRECTORY, with TIDEWELL_URL set. Each figure is the median of five runs,
with their range. The runs of the two alternate, so that both meet the same noise.
"""

import random
import sqlite3
import statistics
import sys
import time

ROWS, ROWS_A_COMMIT, LOOKUPS, UPDATES, RUNS = 500_000, 50_000, 5000, 200, 5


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


def updates(level):
    def run(db):
        db.execute(f"PRAGMA synchronous={level}")
        for key in random.Random(2).sample(range(ROWS), UPDATES):
            db.execute("UPDATE t SET n = n + 1 WHERE k = ?", (key,))

    return run


# Each has a connection of its own, and so starts with empty caches. The number divides the time.
STEPS = [
    (f"load {ROWS:,} rows of 200 bytes, in {ROWS // ROWS_A_COMMIT} commits", load, 1),
    ("make a point query", lookups, LOOKUPS),
    ("make a point query, all in one transaction", lookups_in_one_transaction, LOOKUPS),
    ("scan the table", scan, 1),
    ("commit one row, `NORMAL`", updates("NORMAL"), UPDATES),
    ("commit one row, `FULL`", updates("FULL"), UPDATES),
]


def main(extension, directory):
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(extension)
    times_ms = {title: ([], []) for title, _, _ in STEPS}
    for run in range(RUNS):
        names = [f"file:{directory}/timed-{run}", f"file:timed-{run}?vfs=tidewell"]
        for title, step, count in STEPS:
            for name, times in zip(names, times_ms[title]):
                db = sqlite3.connect(name, uri=True, isolation_level=None)
                start = time.perf_counter()
                step(db)
                times.append((time.perf_counter() - start) * 1000 / count)
                db.close()

    def cell(times):
        low, median, high = (float(f"{f(times):.3g}") for f in (min, statistics.median, max))
        return f"{median:g} ({low:g} to {high:g})"

    print("| Milliseconds to | Plain file | Tidewell |\n|---|---|---|")
    for title, (plain, tidewell) in times_ms.items():
        print(f"| {title} | {cell(plain)} | {cell(tidewell)} |")


main(*sys.argv[1:])
