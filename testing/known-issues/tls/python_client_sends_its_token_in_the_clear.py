"""A cluster with certificates speaks only TLS, and the Python client obeys TIDEWELL_TLS_CA.

The client has an authority and a token, but its URL begins with http://. A listener stands in for the
path to the controller, and records what comes. The control gives the same to the command line."""

import contextlib
import os
import socket
import subprocess
import sys

from tls_cluster import BIN, CONTROL, SOURCE, Cluster, verdict


def check():
    with Cluster(22120) as cluster, socket.create_server(("127.0.0.1", cluster.port)) as listener:
        url, received = f"http://127.0.0.1:{cluster.port}", b""
        env = os.environ | {"TIDEWELL_TOKEN": cluster.admin, "TIDEWELL_TLS_CA": str(cluster.ca)}
        command = [sys.executable, "-B", f"{SOURCE}/examples/python/tidewell.py", url, "shop"]
        client = subprocess.Popen([BIN, "status", "--url", url] if CONTROL else command, env=env)
        try:
            listener.settimeout(15)
            with contextlib.suppress(TimeoutError), listener.accept()[0] as stream:
                stream.settimeout(15)
                received = stream.recv(1 << 16)
        finally:
            client.kill()
            client.wait()
    is_sent = cluster.admin.encode() in received
    return is_sent, f"the admin token was {'' if is_sent else 'not '}sent in the clear"


verdict(check)
