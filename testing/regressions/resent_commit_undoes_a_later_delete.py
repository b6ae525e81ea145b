"""A `DELETE` that was confirmed under `FULL` is undone by an earlier commit that is sent again.

One process inserts a row under `NORMAL`, and stays alive. The server is killed and started again.
Another process deletes the row meanwhile. Either the row must be gone, or one of the two must hear
of a failure. The `DELETE` is repeated if it is busy because the resend came first.
The control stops the server with `SIGTERM`.
"""

import contextlib
import multiprocessing
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from scenario import CONTROL, cluster, finish, load_extension

ROUNDS = 20


def writer(uri, pipe):
    load_extension()
    connection = None
    while sql := pipe.recv():
        try:
            if not connection:
                connection = sqlite3.connect(uri, uri=True, isolation_level=None)
                connection.execute("PRAGMA synchronous=NORMAL")
            pipe.send(connection.execute(sql).fetchall())
        except sqlite3.OperationalError:
            connection = None
            pipe.send(None)


def restart(server):
    time.sleep(0.5)
    server.start()
    server.wait_until_ready()


def check() -> tuple[bool, str]:
    with cluster("--flush-seconds", "6") as run, ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        other, [server] = run.connect("shop"), run.servers
        other.execute("CREATE TABLE sessions(id)")
        context = multiprocessing.get_context("spawn")
        pipe, theirs = context.Pipe()
        child = context.Process(target=writer, args=(run.uri("shop"), theirs))
        child.start()
        stack.callback(child.kill)

        def ask(sql):
            pipe.send(sql)
            assert pipe.poll(90)
            return pipe.recv()

        wrong = 0
        for n in range(ROUNDS):
            select = f"SELECT * FROM sessions WHERE id = {n}"
            assert ask(f"INSERT INTO sessions VALUES ({n})") == []
            with server.busy:
                server.terminate() if CONTROL else server.kill()
                started = pool.submit(restart, server)
                delete = f"DELETE FROM sessions WHERE id = {n}"
                try:
                    other.execute(delete)
                except sqlite3.OperationalError as error:
                    assert "database is locked" in str(error), error
                    other.execute(delete)
                started.result()
            wrong += bool(ask(select)) and bool(other.execute(select).fetchall())
        return wrong > 0, f"{wrong} of {ROUNDS} confirmed rows outlived a later, confirmed DELETE, and nobody got an error"


if __name__ == "__main__":
    finish(check)
