"""Readers wait neither for a writer's lock nor for its PUT.

A writer's commit waits for the store, which is down. Another connection reads, tries to write, is told
`database is locked`, and rolls back. Its next statement is a plain SELECT. The control waits for 1.5 s
before that SELECT. With --slow the store is up, but takes 3 s."""
import sqlite3
import sys
import threading
import time

from small_cluster import Cluster, Program, run


def check(is_control):
    with Cluster(14320) as cluster:
        db = cluster.connect("shop", "&timeout=5", timeout=0)
        db.execute("CREATE TABLE stock AS SELECT 3 AS boxes")
        writer = Program(cluster, "shop")
        writer("UPDATE stock SET boxes = 4")
        db.execute("BEGIN")
        db.execute("SELECT boxes FROM stock").fetchall()
        cluster.faults(**dict(latency_ms=3000) if "--slow" in sys.argv else dict(down=True))
        writing = threading.Thread(target=writer, args=["UPDATE stock SET boxes = 5"])
        writing.start()
        time.sleep(0.3)
        try:
            db.execute("UPDATE stock SET boxes = boxes - 1")
            raise AssertionError("the second writer was not refused")
        except sqlite3.OperationalError as error:
            assert "locked" in str(error), error
        db.execute("ROLLBACK")
        time.sleep(1.5 * is_control)
        assert writing.is_alive(), "the commit no longer waits"
        began = time.monotonic()
        try:
            answer = db.execute("SELECT boxes FROM stock").fetchall()
        except sqlite3.OperationalError as error:
            answer = str(error)
        took = time.monotonic() - began
        cluster.faults()
        writing.join()
    return took > 1.5 or isinstance(answer, str), f"beside a commit that waits for the store, a SELECT took {took:.3f} s and gave {answer!r}"


run(check)
