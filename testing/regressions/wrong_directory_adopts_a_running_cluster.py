"""`init --adopt` with a --dir that is not the controller's adopts the bucket of a running cluster.

That cluster must then report no commit as durable that the new cluster lacks, and its server must exit
and say why. The control gives the controller's own directory, and is refused.
"""

import json
import tempfile
import time
from pathlib import Path

from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish


def restart(run: Cluster) -> None:
    server, controller = run.servers[0], run.controllers[0]
    with server.busy, controller.busy:
        server.terminate(), controller.terminate()
        label = json.loads(run.cli("init", "--store", LIVE, "--json").stdout)
        run.env["TIDEWELL_CLUSTER_ID"] = label["cluster_id"]
        server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]
        controller.start(), server.start()
    run.fill_all()


def check() -> tuple[bool, str]:
    with cluster() as run, tempfile.TemporaryDirectory() as empty:
        run.bucket.poll = lambda: None  # It would object to the adoption's indexes.
        server, process = run.servers[0], run.servers[0].process
        server.may_end = lambda: not CONTROL
        Tenant(run, "shop").fill(1)

        command = run.controllers[0].command
        directory = command[command.index("--dir") + 1] if CONTROL else empty
        adoption = run.cli("init", "--adopt", "--store", LIVE, "--dir", directory, check=False)
        append = ["append", "shop", "--page", 2, "--patch", "paid", "--lsn", 20, "--timeout", "10s"]
        # On a busy machine, an append may time out before it reaches the server.
        reported, end = 10, time.monotonic() + 120
        while reported == 10 and process.poll() is None and time.monotonic() < end:
            reported = 10 if run.cli(*append, check=False).returncode else 20
        status = process.poll()
        has_said_why = "no longer this cluster's" in Path(f"{server.dir}.log").read_text()
        expected = (1, True, 10) if adoption.returncode == 0 else (None, False, 20)
        restart(run)
        durable = run.must("GET", "tenants/shop")["durable_lsn"]
        return durable < reported or (status, has_said_why, reported) != expected, (
            f"the adoption exited with {adoption.returncode}, LSN {reported} was reported durable, "
            f"the server's exit status is {status}, {'with' if has_said_why else 'without'} the reason, "
            f"and after a restart the WAL ends at {durable}"
        )


finish(check)
