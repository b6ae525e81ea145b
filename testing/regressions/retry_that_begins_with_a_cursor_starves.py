"""A transaction that updates rows as it loops over a cursor never gets a turn beside other writers.

The manual says that a transaction which began by reading is busy if another has committed since, and
that its retry within a second gets a turn. Python's `sqlite3` sends its `BEGIN` only at the first
write, so here the open cursor begins the transaction. The control sends `BEGIN` before the query.
"""

import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from scenario import CONTROL, cluster, finish, load_extension

SECONDS = 20
ROUNDS = 10


def write_until(stop, connection):
    while not stop.is_set():
        connection.execute("INSERT INTO visits VALUES (1)")


def check() -> tuple[bool, str]:
    with cluster("--flush-seconds", "6") as run, ThreadPoolExecutor() as pool:
        load_extension()
        db = sqlite3.connect(run.uri("shop"), uri=True)
        db.executescript("CREATE TABLE visits(x); CREATE TABLE jobs(runs); INSERT INTO jobs VALUES (0), (0), (0)")
        stop = threading.Event()
        writers = [pool.submit(write_until, stop, run.connect("shop", timeout=60)) for _ in range(2)]
        commits = tries = 0
        try:
            time.sleep(0.5)
            deadline = time.monotonic() + SECONDS
            while commits < ROUNDS and time.monotonic() < deadline:
                tries += 1
                jobs = db.cursor()
                try:
                    if CONTROL:
                        db.execute("BEGIN")
                    for job in jobs.execute("SELECT rowid FROM jobs"):
                        db.execute("UPDATE jobs SET runs = runs + 1 WHERE rowid = ?", job)
                    db.commit()
                    commits += 1
                except sqlite3.OperationalError as error:
                    assert "database is locked" in str(error), error
                    jobs.close()
                    db.rollback()
        finally:
            stop.set()
        for writer in writers:
            writer.result()
        return tries > 10 * max(commits, 1), f"{commits} of {tries} tries committed, each retried at once"


finish(check)
