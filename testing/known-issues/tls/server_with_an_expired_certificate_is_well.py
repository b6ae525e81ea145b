"""A server that clients cannot reach is failed over, and `tidewell status` shows it.

One of two servers has a certificate that expires. A minute later a new Python client, curl, the
command line and SQLite each try to read its tenant. An earlier client keeps reading from each server.
The control has a certificate that lasts."""

import contextlib
import sqlite3
import threading
import time

from tls_cluster import CONTROL, Cluster, python_client, verdict


def keep_reading(tenants, stop):
    while not stop.wait(0.2):
        for tenant in tenants:
            with contextlib.suppress(OSError, python_client.Refused):
                tenant.read(0, 7)


def failures(cluster):
    failed = {}
    if (text := cluster.read_with_python("shop")) != "hello":
        failed["Python"] = text
    if (answer := cluster.curl("/v1/tenants/shop/pages/7?lsn=1"))[0]:
        failed["curl"] = answer[1]
    if (answer := cluster.cli("get", "shop", 7))[0]:
        failed["get"] = answer[1]
    try:
        cluster.database("base", "admin", timeout=30).execute("SELECT * FROM sqlite_schema")
    except sqlite3.Error as error:
        failed["SQLite"] = str(error)
    return failed


def check():
    with Cluster(22000, servers=2) as cluster:
        expiry = time.monotonic() + 20
        cluster.certify("s0", lifetime="1d" if CONTROL else "20s")
        cluster.launch()
        for name in "shop", "base":
            cluster.must("tenant", "create", name, "--server", 0)
        cluster.must("append", "shop", "--page", 7, "--patch", "hello")
        stop = threading.Event()
        cluster.must("tenant", "create", "other", "--server", 1)
        earlier = [cluster.tenant("shop"), cluster.tenant("other")]
        reader = threading.Thread(target=keep_reading, args=(earlier, stop), daemon=True)
        reader.start()
        time.sleep(max(0, expiry + 60 - time.monotonic()))
        failed, health = failures(cluster), cluster.health()
        made = [cluster.http("PUT", f"/v1/tenants/new-{n}", {})[1].get("server") for n in range(8)]

        stop.set()
        reader.join()
    for client, error in failed.items():
        print(f"{client}: {error}")
    return bool(failed), (
        f"{len(failed)} of 4 clients cannot read {list(failed)}; the servers are {health}; server 0 got "
        f"{made.count(0)} of 8 new tenants"
    )


verdict(check)
