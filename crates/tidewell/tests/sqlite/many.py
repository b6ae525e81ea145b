"""Keeps many databases open in one process. Each line of its input is a call of a function below."""

import os
import resource
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
names, databases = [], []


def connect(name):
    return sqlite3.connect(name, uri=True, isolation_level=None, check_same_thread=False)


def in_parallel(call, items):
    with ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(call, items))


def open_all(pattern, count):
    names.extend(pattern.replace("#", str(number)) for number in range(count))
    databases.extend(in_parallel(connect, names))
    return len(databases)


def run_in_all(script):
    return len(in_parallel(lambda database: database.executescript(script), databases))


def total():
    return sum(database.execute("SELECT sum(x) FROM t").fetchall()[0][0] for database in databases)


def reopen_all():
    in_parallel(sqlite3.Connection.close, databases)
    databases[:] = map(connect, names)
    return len(databases)


def descriptors():
    return len(os.listdir("/proc/self/fd"))


def threads():
    """Python's own threads may take a moment to leave the list after they were joined."""
    time.sleep(0.5)
    return len(os.listdir("/proc/self/task"))


def insert_in_child():
    if (child := os.fork()) == 0:
        connect(names[0]).execute("INSERT INTO t VALUES (10)")
        os._exit(0)
    return os.waitpid(child, 0)[1]


for line in sys.stdin:
    print(eval(line), flush=True)
