"""In an outage of the store, the controller's waiting attaches fill a server's HTTP port.

One server of 500 MB has a cached page. The store goes down, and users ask for 150 new tenants, five
at a time, and give each up after 0.2 s. Long after the last has gone, the cached page must still be
readable over HTTP.

With --control they ask for 50.
"""

import sys
import time

sys.dont_write_bytecode = True
from small_cluster import CONTROL, Cluster, request, run, say, thread


def main():
    with Cluster() as cluster:
        cluster.controller()
        cluster.server(0)
        cluster.wait_until_well(1)
        cluster.create("shop", 0, b"hello")
        read = lambda: cluster.ask("GET", "/v1/tenants/shop/pages/0?lsn=10", timeout=5)[0]
        assert read() == "ok"
        cluster.store_faults(down=True)
        assert read() == "ok"
        create = lambda n: cluster.ask("PUT", f"/v1/tenants/new{n}", {}, timeout=0.2)
        for first in range(0, 50 if CONTROL else 150, 5):
            for asker in [thread(create, first + n) for n in range(5)]:
                asker.join()
        time.sleep(2)
        answers = [read() for _ in range(3)]
        healthz = request("GET", cluster.server_url(0) + "/healthz", timeout=2)[0]
        say("cached reads:", answers, "/healthz:", healthz, cluster.summary())
        if "ok" not in answers:
            return 1, "BUG: no cached read was answered for 15 s, with no other client connected"
        return 0, "held: cached reads went on"


run(main)
