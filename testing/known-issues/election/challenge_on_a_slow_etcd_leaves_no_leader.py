"""A leader must stay in office on an etcd with a slow disk, even if a follower once misses its answer.

Every sync of etcd is delayed by $DELAY_MS (600), by strace. The leader is then paused for 0.5 s, a
quarter of its lease. With --cut it is not paused, but its peer cannot reach it. --control does neither.
"""

import os
import sys
import time

from control_plane import Plane
from small_cluster import CONTROL, Link, now, run, say

DELAY_MS = int(os.environ.get("DELAY_MS", "600"))


def main():
    with Plane() as cluster:
        cluster.etcd()
        link = Link(cluster.port + 9, cluster.port + 1)
        cluster.candidate(0, "--advertise-url", f"http://127.0.0.1:{cluster.port + 9}")
        cluster.candidate(1)
        time.sleep(2)
        inject = f"inject=fdatasync:delay_enter={DELAY_MS * 1000}"
        pid = cluster.processes["e0"].pid
        cluster.start("strace", ["strace", "-f", "-p", pid, "-e", "trace=fdatasync", "-e", inject])
        time.sleep(3)
        assert cluster.processes["strace"].poll() is None, cluster.log("strace")
        assert cluster.leads(0)
        if "--cut" in sys.argv and not CONTROL:
            link.cut()
        elif not CONTROL:
            cluster.freeze("c0")
            time.sleep(0.5)
            cluster.thaw("c0")
        last, longest, end = now(), 0, now() + 30
        while now() < end:
            if cluster.leads(0) or cluster.leads(1):
                last = now()
            longest = max(longest, now() - last)
            time.sleep(0.1)
        assert cluster.etcdctl("put", "unrelated", "key").returncode == 0, "etcd takes no writes"
        say(cluster.log("c0")[-700:])
        terms = sum(cluster.log(it).count("leading tenants=") for it in ("c0", "c1"))
        said = f"nobody led for {longest:.1f} s on end, of 30 s; {terms} terms were begun"
        return (1, f"BUG: {said}") if longest > 12 else (0, f"held: {said}")


run(main)
