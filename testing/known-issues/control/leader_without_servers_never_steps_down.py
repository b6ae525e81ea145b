"""A leader that reaches etcd but no server keeps its office, although its peer reaches everybody.

Controller 0 leads, and is cut off from all three servers in both directions. Controller 1, etcd and
the clients keep all their links. Server 0 then crashes. Its tenant must be served again, and it
must be possible to create a tenant.

With --control it is the follower that is cut off. The script needs root and `nft`, and makes a
network namespace of its own for its rules.
"""

import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from control_plane import Plane
from small_cluster import CONTROL, now, run, say, until

PATIENCE = 60
GROUPS = {"c0": 4000, "c1": 4001, "s0": 4002, "s1": 4002, "s2": 4002}

if "--inside" not in sys.argv:
    own_network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    os.execvp("unshare", [*own_network, sys.executable, "-B", *sys.argv, "--inside"])


class Marked(Plane):
    """Runs each role in a group by which the firewall knows its sockets."""

    def start(self, name, command=None):
        marking = ["setpriv", "--regid", GROUPS[name], "--keep-groups"] if name in GROUPS else []
        super().start(name, marking + command)

    def cut_off(self, controller):
        rules = f"""table inet cut {{
            chain out {{
                type filter hook output priority 0
                meta skgid {GROUPS[f"c{controller}"]} tcp dport {self.port + 10}-{self.port + 29} drop
                meta skgid {GROUPS["s0"]} tcp dport {self.port + 1 + controller} drop
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def main():
    with Marked() as cluster:
        cluster.etcd(), cluster.two_controllers()
        for number in range(3):
            cluster.server(number)
        cluster.wait_until_well(3)
        cluster.create("shop", 0, b"shop"), cluster.create("other", 1, b"other")
        time.sleep(5)
        assert cluster.leads(0)

        cluster.url = cluster.controller_url(0 if CONTROL else 1)
        cluster.cut_off(1 if CONTROL else 0)
        time.sleep(5)
        cluster.kill("s0")
        crashed = now()
        if until(lambda: cluster.read("shop", 10) == b"shop", PATIENCE, 0.5):
            took = now() - crashed
            cluster.create("fresh")
            return 0, f"held: the tenant was served {took:.1f} s after the crash, and a creation works"
        say(cluster.summary(), "and a living server's tenant gives", cluster.read("other", 10))
        creation, leads = cluster.ask("PUT", "/v1/tenants/fresh", {})[0], cluster.leads(0)
        cluster.kill("c0")
        killed = now()
        assert until(lambda: cluster.read("shop", 10) == b"shop", 30, 0.5), "its peer could not do better"
        say(f"once controller 0 is killed, its peer has the tenant served in {now() - killed:.1f} s")
        assert leads
        return 1, f"BUG: {PATIENCE} s after the crash controller 0 still leads, nothing has failed over, and a creation is `{creation}`"


run(main)
