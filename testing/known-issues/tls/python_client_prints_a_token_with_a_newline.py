"""The Python client obeys TIDEWELL_TOKEN, and no secret reaches a log.

The variable holds all that `tidewell token issue` printed, with the newline, as a secret that was made
from the token's file does. The command line takes that. The control has no newline."""

import os
import subprocess
import sys

from tls_cluster import CONTROL, SOURCE, Cluster, verdict


def check():
    with Cluster(22100) as cluster:
        cluster.launch()
        token = cluster.admin + ("" if CONTROL else "\n")
        assert cluster.cli("tenant", "list", TIDEWELL_TOKEN=token)[0] == 0
        env = os.environ | {"TIDEWELL_TOKEN": token, "TIDEWELL_TLS_CA": str(cluster.ca)}
        command = [
            sys.executable,
            "-B",
            f"{SOURCE}/examples/python/tidewell.py",
            cluster.url,
            "shop",
        ]
        done = subprocess.run(
            command, env=env, capture_output=True, check=False, text=True, timeout=120
        )
    is_shown = cluster.admin in done.stdout + done.stderr
    last = (done.stdout + done.stderr).splitlines()[-1].replace(cluster.admin, "<the whole token>")
    return is_shown or done.returncode != 0, f"the client exited with {done.returncode}: {last}"


verdict(check)
