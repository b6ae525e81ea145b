"""A query misses a confirmed commit that is then sent again.

One process inserts a row under `NORMAL`, and stays alive. The server is killed and started again.
Another process looks for the row meanwhile, and must find it unless it is lost. The control stops
the server with `SIGTERM`.
"""

import contextlib
import multiprocessing
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from sql_rig import cluster, main

ROUNDS = 20


def writer(uri, pipe):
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


def check(is_control):
    with cluster(servers=1) as run, ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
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
                server.terminate() if is_control else server.kill()
                started = pool.submit(restart, server)
                rows = other.execute(select).fetchall()
                started.result()
            wrong += not rows and bool(ask(select)) and bool(other.execute(select).fetchall())
        return wrong > 0, f"{wrong} of {ROUNDS} confirmed rows were missed by a later query, and nobody got an error"


if __name__ == "__main__":
    main(check)
