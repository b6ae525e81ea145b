"""The jobs that have no counterpart on a plain file."""

import os
import signal
import statistics
import time
from contextlib import closing

from cluster import connect, seconds_for
from large import import_script, measure
from writers import processes


def cold_lookups(cluster):
    measure(cluster.tenant("cold"), f"{import_script(cluster.megabytes)} CREATE INDEX i ON t(n);")
    cluster.command("tenant evict cold")

    def look_up():
        with closing(connect(cluster.tenant("cold"))) as db:
            assert len(db.execute("SELECT text FROM t INDEXED BY i WHERE n = 1").fetchall()) == 1000

    yield "1,000 scattered rows by index, on a cold tenant, s", seconds_for(look_up)


def dropped_data(cluster):
    with closing(connect(cluster.tenant("drop"))) as db:
        db.executescript(f"PRAGMA secure_delete=FAST; {import_script(120)} DROP TABLE t; VACUUM;")
        [lsn] = db.execute("PRAGMA tidewell_lsn").fetchone()
    for step in ("compact drop", f"horizon drop {lsn}", "compact drop"):
        state = cluster.command(f"tenant {step}")
    yield "What is kept of 120 MB that were dropped, past the horizon, KB", state["layer_bytes"] / 1000


def create_table(uri):
    with closing(connect(uri)) as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS x")


def many_databases(cluster):
    def mean_query_ms():
        def query(db):
            assert db.execute("SELECT x FROM t").fetchall() == [(1,)]

        return 1000 * statistics.mean(seconds_for(query, db) for db in databases)

    uris = [cluster.tenant(f"db{number}") for number in range(1000)]
    with processes(16) as pool:
        list(pool.map(create_table, uris))
    databases = [connect(uri) for uri in uris]
    yield "1,000 open databases: file descriptors", len(os.listdir("/proc/self/fd"))
    yield "1,000 open databases: threads", len(os.listdir("/proc/self/task"))
    mean_query_ms()
    yield "A query in each: mean, ms", mean_query_ms()
    cluster.controller.send_signal(signal.SIGSTOP)
    # Every route is then due to be checked.
    time.sleep(3)
    yield "The same when the controller has just frozen, ms", mean_query_ms()
    yield "The same from then on, ms", mean_query_ms()
    for db in databases:
        db.close()
