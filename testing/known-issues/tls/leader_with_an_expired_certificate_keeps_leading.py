"""A leader that nobody can reach gives way to a controller that can be reached.

Two controllers share an etcd, and the leader's certificate expires. For a minute the command line tries
to read a page, with both URLs. The control lets the other controller's certificate expire."""

import subprocess
import time

from tls_cluster import CONTROL, Cluster, until, verdict


def check():
    with Cluster(22180) as cluster:
        second, etcd, peer = (cluster.port + n for n in (10, 11, 12))
        etcd, peer = f"http://127.0.0.1:{etcd}", f"http://127.0.0.1:{peer}"
        command = [
            "etcd",
            "--data-dir",
            cluster.dir / "etcd",
            "--initial-cluster",
            f"default={peer}",
        ]
        command += ["--listen-client-urls", etcd, "--advertise-client-urls", etcd]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        cluster.processes["etcd"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        cluster.launch()
        cluster.stop("c")
        cluster.stop("s0")

        expiry = time.monotonic() + 20
        cluster.certify("c", lifetime="1d" if CONTROL else "20s")
        cluster.certify("other", lifetime="20s" if CONTROL else "1d")
        cluster.issue("other", "admin")
        words = list(map(str, cluster.commands["c"]))
        at = words.index("--dir")
        words[at : at + 2] = "--etcd", etcd
        cluster.start("c", *words)
        assert until(lambda: cluster.health() is not None, 10), "no controller leads"
        words[words.index("--listen") + 1] = f"127.0.0.1:{second}"
        cluster.start("other", *[it.replace("/c.", "/other.") for it in words])
        both = f"{cluster.url},https://127.0.0.1:{second}"
        cluster.start("s0", *[both if it == cluster.url else it for it in cluster.commands["s0"]])
        cluster.must("tenant", "create", "shop")
        cluster.must("append", "shop", "--page", 7, "--patch", "hello")

        time.sleep(max(0, expiry + 3 - time.monotonic()))
        if until(lambda: cluster.cli("get", "shop", 7, TIDEWELL_URL=both) == (0, "hello"), 60):
            return False, "the page was read after the expiry"
        _, said = cluster.cli("get", "shop", 7, TIDEWELL_URL=both)
    return True, f"a minute after the expiry: {said}"


verdict(check)
