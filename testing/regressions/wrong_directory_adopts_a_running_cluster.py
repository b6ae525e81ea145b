"""`init --adopt` with a --dir that is not the controller's adopts the bucket of a running cluster.

That cluster must then report no commit as durable that the new cluster lacks, and its server must exit
and say why. The control gives the controller's own directory, and is refused.
"""

import json
import tempfile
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
        run.servers[0].may_end = lambda: not CONTROL
        Tenant(run, "shop").fill(1)

        command = run.controllers[0].command
        directory = command[command.index("--dir") + 1] if CONTROL else empty
        adoption = run.cli("init", "--adopt", "--store", LIVE, "--dir", directory, check=False)
        append = ["append", "shop", "--page", 2, "--patch", "paid", "--lsn", 20, "--timeout", "10s"]
        reported = 10 if run.cli(*append, check=CONTROL).returncode else 20
        has_stopped = "no longer this cluster's" in Path(f"{run.servers[0].dir}.log").read_text()
        restart(run)
        durable = run.must("GET", "tenants/shop")["durable_lsn"]
        return durable < reported or has_stopped != (adoption.returncode == 0), (
            f"the adoption exited with {adoption.returncode}, LSN {reported} was reported durable, "
            f"the server {'stopped' if has_stopped else 'went on'}, "
            f"and after a restart the WAL ends at {durable}"
        )


finish(check)
