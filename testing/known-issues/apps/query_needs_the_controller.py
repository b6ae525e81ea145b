"""Queries and commits need no controller, and only the first failed check waits, for a second.

One process commits under synchronous=NORMAL, and three others query. All have opened the database, with
timeout=8, when the controller is killed. The readers are paused in turn for 0.3 s, as by a limit on CPU
time. The server and the store stay healthy. The control has the same pauses, but keeps the controller."""
import itertools
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import Cluster, Program, run

JOBS = ["UPDATE counter SET n = n + 1"] + ["SELECT n FROM counter"] * 3


def check(is_control):
    with Cluster(14300) as cluster:
        cluster.connect("shop").execute("CREATE TABLE counter AS SELECT 0 AS n")
        programs = [Program(cluster, "shop", "&timeout=8") for _ in JOBS]
        for program in programs:
            program("PRAGMA synchronous=NORMAL"), program("SELECT n FROM counter")
        if not is_control:
            cluster.kill("controller")
        end, failures = time.monotonic() + 60, []

        def repeat(program, sql):
            count = 0
            while time.monotonic() < end and not failures:
                began, error = time.monotonic(), None
                try:
                    program(sql)
                except sqlite3.OperationalError as failure:
                    error = failure
                if (took := time.monotonic() - began) > 6 or error:
                    failures.append(f"{sql} took {took:.1f} s, and gave {error or 'its answer'}")
                else:
                    count += 1
            return count

        with ThreadPoolExecutor(len(JOBS)) as pool:
            counts, readers = pool.map(repeat, programs, JOBS), itertools.cycle(programs[1:])
            while time.monotonic() < end and not failures:
                reader = next(readers).process
                for pause, which in (0.05, signal.SIGSTOP), (0.3, signal.SIGCONT):
                    time.sleep(pause)
                    reader.send_signal(which)
            count = sum(counts)
    return bool(failures), f"{count} statements succeeded, and {len(failures)} did not" + "".join(f": {it}" for it in failures[:1])


run(check)
