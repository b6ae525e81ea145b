"""A process keeps its old certificate if the new one is invalid.

A server advertises one host for HTTP and another for the binary protocol. A renewed certificate lacks
the host of --advertise. The control's lacks the host of --advertise-url."""

import time

from tls_cluster import CONTROL, Cluster, verdict


def check():
    with Cluster(22060) as cluster:
        port = cluster.port_of("s0")
        flags = [
            "--advertise",
            f"127.0.0.1:{port}",
            "--advertise-url",
            f"https://localhost:{port + 1}",
        ]
        cluster.certify("s0", ["localhost", "127.0.0.1"])
        cluster.launch(lambda node: flags if node == "s0" else [])
        cluster.must("tenant", "create", "shop")
        cluster.must("append", "shop", "--page", 7, "--patch", "hello")
        assert cluster.read_with_python("shop") == "hello"
        old = cluster.shown_certificate("s0")
        cluster.certify("s0", ["127.0.0.1" if CONTROL else "localhost"])
        time.sleep(10)
        shown = "old" if cluster.shown_certificate("s0") == old else "new"
        warning = "a" if "certificate" in cluster.log("s0") else "no"
        read = cluster.read_with_python("shop")
    return (
        read != "hello",
        f"the server shows the {shown} certificate with {warning} warning, and a client got {read!r}",
    )


verdict(check)
