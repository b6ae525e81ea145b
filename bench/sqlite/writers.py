"""Small commits by one writer and by sixteen, and a reader beside a writer."""

import multiprocessing
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing

from cluster import connect, is_tenant, seconds_for

ROWS, WRITERS, SECONDS = 20_000, 16, 4


def processes(count):
    return ProcessPoolExecutor(count, multiprocessing.get_context("fork"))


def repeat(uri, level, start, step):
    """Returns the milliseconds that each step has taken, in the SECONDS from `start`."""
    times, keys = [], random.Random()
    with closing(connect(uri)) as db:
        db.execute(f"PRAGMA synchronous={level}")
        time.sleep(max(0, start - time.monotonic()))
        while time.monotonic() < start + SECONDS:
            times.append(1000 * seconds_for(step, db, keys.randrange(ROWS)))
    return times


def commit(db, key):
    db.execute("BEGIN IMMEDIATE")
    db.execute("UPDATE t SET n = n + 1 WHERE k = ?", (key,))
    db.execute("COMMIT")


def query(db, key):
    assert db.execute("SELECT k FROM t WHERE k = ?", (key,)).fetchall() == [(key,)]


def together(pool, uri, steps, level="FULL"):
    """Repeats each step on a connection of its own, and checks that every commit has counted once."""
    def total():
        with closing(connect(uri)) as db:
            return db.execute("SELECT sum(n) FROM t").fetchone()[0]

    before, start = total(), time.monotonic() + 0.5
    with pool(len(steps)) as workers:
        times = [it.result() for it in [workers.submit(repeat, uri, level, start, step) for step in steps]]
    assert total() - before == sum(len(own) for own, step in zip(times, steps) if step is commit)
    return times


def run(cluster, uri):
    with closing(connect(uri)) as db:
        db.executescript(f"""PRAGMA page_size=8192; CREATE TABLE t(k INTEGER PRIMARY KEY, n, v);
            WITH RECURSIVE r(k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM r WHERE k + 1 < {ROWS})
            INSERT INTO t SELECT k, 0, hex(randomblob(100)) FROM r; PRAGMA journal_mode=WAL;""")
    puts = cluster.puts()
    [times] = together(processes, uri, [commit])
    yield "One `FULL` writer: median, ms", statistics.median(times)
    if is_tenant(uri):
        yield "One `FULL` writer: PUTs for a commit", (cluster.puts() - puts) / len(times)

    crowds = [("FULL", "threads", ThreadPoolExecutor), ("FULL", "processes", processes), ("NORMAL", "processes", processes)]
    for level, kind, pool in crowds:
        times, title = together(pool, uri, [commit] * WRITERS, level), f"{WRITERS} `{level}` {kind}"
        everyones = [each for own in times for each in own]
        yield f"{title}: commits a second", len(everyones) / SECONDS
        yield f"{title}: p99, ms", statistics.quantiles(everyones, n=100)[-1]
        yield f"{title}: slowest, ms", max(everyones)
        yield f"{title}: fewest commits, as % of the most", 100 * min(map(len, times)) / max(map(len, times))

    for title, steps in [("alone", [query]), ("beside a `FULL` writer", [query, commit])]:
        times = together(processes, uri, steps)[0]
        yield f"A point query {title}: median, ms", statistics.median(times)
        yield f"A point query {title}: mean, ms", statistics.mean(times)
