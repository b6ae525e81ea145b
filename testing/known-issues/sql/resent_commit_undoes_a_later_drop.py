"""A `DROP TABLE IF EXISTS` that was confirmed under `FULL` is undone by an earlier commit's resend.

One process creates the table under `NORMAL`, and is paused while the server is killed and started.
Another drops the table. Either the table must be gone, or one of the two must hear of a failure.
The control stops the server with `SIGTERM`.
"""

import multiprocessing
import os
import signal
import sqlite3

from sql_rig import cluster, main

TABLES = "SELECT name FROM sqlite_schema WHERE name = 'staging'"


def creator(uri, pipe):
    db = sqlite3.connect(uri, uri=True)
    db.executescript("PRAGMA synchronous=NORMAL; CREATE TABLE staging AS SELECT 1")
    pipe.send("confirmed")
    pipe.recv()
    try:
        pipe.send(db.execute(TABLES).fetchall())
    except sqlite3.OperationalError:
        pipe.send(None)


def check(is_control):
    with cluster(servers=1) as run:
        other, [server] = run.connect("shop"), run.servers
        other.execute("CREATE TABLE t(x)")
        context = multiprocessing.get_context("spawn")
        pipe, theirs = context.Pipe()
        child = context.Process(target=creator, args=(run.uri("shop"), theirs))
        child.start()
        try:
            assert pipe.poll(60) and pipe.recv()
            os.kill(child.pid, signal.SIGSTOP)
            with server.busy:
                server.terminate() if is_control else server.kill()
                server.start()
                server.wait_until_ready()
            other.executescript("BEGIN; DROP TABLE IF EXISTS staging; COMMIT")
            os.kill(child.pid, signal.SIGCONT)
            pipe.send("go on")
            assert pipe.poll(90)
            is_back = bool(pipe.recv()) and bool(other.execute(TABLES).fetchall())
        finally:
            child.kill()
        return is_back, "the dropped table is back, and nobody got an error" if is_back else "the DROP held"


if __name__ == "__main__":
    main(check)
