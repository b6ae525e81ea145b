"""`node remove` of lost servers never ends if a deletion waits on each of them.

Two of three servers are lost without refusing connections (they are frozen for good). The manual's
remedy is `tidewell node remove N` for each. Before the operator gets to that, users ask to delete
one tenant of each. Both removals must end.

With --control nobody asks for the deletions.
"""

import sys
import time

sys.dont_write_bytecode = True
from small_cluster import CONTROL, Cluster, run, say, thread, until


def main():
    with Cluster() as cluster:
        cluster.controller()
        for n in range(3):
            cluster.server(n)
        cluster.wait_until_well(3)
        for n in range(3):
            for name in "ab":
                cluster.create(f"{name}{n}", n, b"hello")
        time.sleep(5)
        cluster.freeze("s1"), cluster.freeze("s2")
        time.sleep(6)
        say("servers 1 and 2 are lost:", cluster.summary())
        if not CONTROL:
            say("delete a1:", cluster.ask("DELETE", "/v1/tenants/a1", timeout=2))
            say("delete a2:", cluster.ask("DELETE", "/v1/tenants/a2", timeout=2))
        ended = {}

        def remove(n):
            ended[n] = done = cluster.tidewell("node", "remove", n, "--timeout", "30s")
            say(f"node remove {n} exits with {done.returncode}:", (done.stdout + done.stderr).strip()[-200:])

        for removal in [thread(remove, n) for n in (1, 2)]:
            removal.join()
        assert all(ended[n].returncode in (0, 1) for n in (1, 2))
        read = lambda name: cluster.ask("GET", f"/v1/tenants/{name}/pages/0?lsn=10", timeout=6)[0]
        unserved = [it for it in ("b1", "b2") if not until(lambda: read(it) == "ok", 5)]
        say(cluster.summary())
        left = sorted(set(cluster.servers()) - {0})
        if left or unserved:
            return 1, f"BUG: after 30 s servers {left} are not removed (other tenants unserved: {unserved})"
        return 0, "held: both lost servers were removed, and every tenant is served"


run(main)
