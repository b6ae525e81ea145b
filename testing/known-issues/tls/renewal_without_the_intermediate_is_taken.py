"""A process keeps its old certificate if the new one is invalid.

The cluster trusts the machine's authorities, which is the default, and its certificates come from an
intermediate. A renewal installs the server's certificate without its chain: cert.pem in place of
fullchain.pem. The control makes the same mistake, but names the same authority with --tls-ca."""

import subprocess
import time

from tls_cluster import CONTROL, Cluster, verdict

AUTHORITY = ["basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign"]
LEAF = ["basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1"]


def make(cluster, name, issuer, extensions):
    """Gives a new certificate and its key."""
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}"]
    command += ["-keyout", f"{name}-key.pem", "-out", f"{name}.pem"]
    command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}-key.pem"] if issuer else []
    command += [word for it in extensions for word in ("-addext", it)]
    subprocess.run(command, cwd=cluster.dir, check=True, capture_output=True)
    return [(cluster.dir / it).read_text() for it in (f"{name}.pem", f"{name}-key.pem")]


def install(cluster, node, chain):
    certificate, key = make(cluster, node, "intermediate", LEAF)
    cluster.replace(f"{node}.key", key)
    cluster.replace(f"{node}.crt", certificate + chain)


def check():
    with Cluster(22040) as cluster:
        cluster.replace("ca.crt", make(cluster, "root", None, AUTHORITY)[0])
        chain, _ = make(cluster, "intermediate", "root", AUTHORITY)
        for node in cluster.nodes:
            install(cluster, node, chain)
        cluster.env["SSL_CERT_FILE"] = str(cluster.ca)
        cluster.launch(names_authority=CONTROL)
        cluster.must("tenant", "create", "shop")
        cluster.must("append", "shop", "--page", 7, "--patch", "hello")
        assert cluster.read_with_python("shop") == "hello"
        old = cluster.shown_certificate("s0")
        install(cluster, "s0", "")
        time.sleep(10)
        shown = "old" if cluster.shown_certificate("s0") == old else "new"
        warning = "a" if "certificate" in cluster.log("s0") else "no"
        read, health = cluster.read_with_python("shop"), cluster.health()
    return (
        read != "hello",
        f"the server shows the {shown} certificate with {warning} warning, is {health}, and a client got {read!r}",
    )


verdict(check)
