"""A server that was cut off for some seconds stays `clientless`, so a later crash is not failed over.

Of two servers, server 0 is cut off from the controller and its clients for 13 s, while a SQLite
program uses one of its tenants. The tenant fails over to server 1, the program ends, and the cut is
mended. 15 s later server 1 crashes. Server 0 is sound, so it must take the tenants over.

The controller has `--failover-ms 8000`.

With --control no program runs during the cut.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from small_cluster import CONTROL, Cluster, now, run, say, until

PROGRAM = """
import os, sqlite3, time
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["TIDEWELL_SQLITE"])
db = sqlite3.connect("file:shop?vfs=tidewell", uri=True, isolation_level=None)
db.execute("CREATE TABLE t(x)")
end = time.monotonic() + 8
while time.monotonic() < end:
    db.execute("INSERT INTO t VALUES (1)")
    time.sleep(0.05)
"""
PATIENCE = 30


def main():
    with Cluster() as cluster:
        cluster.controller("--failover-ms", 8000)
        cluster.server(0, relayed=True), cluster.server(1)
        cluster.wait_until_well(2)
        cluster.create("shop", 0), cluster.create("other", 1, b"hello")
        time.sleep(5)
        cluster.env |= {"TIDEWELL_URL": cluster.url, "TIDEWELL_SQLITE": os.environ["TIDEWELL_SQLITE"]}
        if not CONTROL:
            cluster.start("program", [sys.executable, "-c", PROGRAM])
        time.sleep(2)
        for link in cluster.links[0]:
            link.cut()
        assert until(lambda: cluster.servers()[0]["tenants"] == 0, 30)
        say("server 0 is cut off, and failed over:", cluster.summary())
        time.sleep(5)
        assert CONTROL or cluster.processes["program"].wait(30) == 0
        for link in cluster.links[0]:
            link.mend()
        time.sleep(15)
        say("15 s after the cut was mended:", cluster.summary())
        cluster.kill("s1")
        crashed = now()
        read = lambda: cluster.ask("GET", "/v1/tenants/other/pages/0?lsn=10", timeout=3)[0] == "ok"
        if until(read, PATIENCE, 0.5):
            return 0, f"held: the tenant was served {now() - crashed:.1f} s after the crash"
        say(cluster.summary())
        return 1, f"BUG: {PATIENCE} s after the crash no tenant is served, and sound server 0 is {cluster.servers()[0]['health']}"


run(main)
