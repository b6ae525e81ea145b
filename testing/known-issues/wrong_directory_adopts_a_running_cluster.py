"""`init --adopt` with a --dir that is not the controller's adopts the bucket of a running cluster.

That cluster then reports one more commit as durable, which the new cluster lacks. The control gives
the controller's own directory, and is refused.
"""

import json
import tempfile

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
        Tenant(run, "shop").fill(1)

        command = run.controllers[0].command
        directory = command[command.index("--dir") + 1] if CONTROL else empty
        adoption = run.cli("init", "--adopt", "--store", LIVE, "--dir", directory, check=False)
        run.cli("append", "shop", "--page", 2, "--patch", "paid", "--lsn", 20)
        restart(run)
        durable = run.must("GET", "tenants/shop")["durable_lsn"]
        return durable < 20, (
            f"the adoption exited with {adoption.returncode}, LSN 20 was then reported durable, "
            f"and after a restart the WAL ends at {durable}"
        )


finish(check)
