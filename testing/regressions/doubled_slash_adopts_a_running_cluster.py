"""`init --adopt` without --dir or --etcd refuses a bucket that a cluster may still be using.

The URL has a doubled slash, as from "s3://$BUCKET/$PREFIX" with a prefix of "/live". It names the same
objects. The running cluster then commits once more, and is restarted with the id that the bucket has.
With --control the URL is spelt as the servers have it.
"""

import json

from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish

BUCKET = f"{LIVE}/live"


def restart_on(run: Cluster, url: str) -> None:
    server, controller = run.servers[0], run.controllers[0]
    with server.busy, controller.busy:
        server.terminate(), controller.terminate()
        label = json.loads(run.cli("init", "--store", url, "--json").stdout)
        run.env["TIDEWELL_CLUSTER_ID"] = label["cluster_id"]
        server.command[server.command.index("--store") + 1] = url
        server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]
        controller.start(), server.start()
    run.fill_all()


def check() -> tuple[bool, str]:
    with cluster() as run:
        restart_on(run, BUCKET)  # The rig's own bucket has no prefix.
        Tenant(run, "shop").fill(1)

        url = BUCKET if CONTROL else f"{LIVE}//live"
        adoption = run.cli("init", "--adopt", "--store", url, check=False)
        run.cli("append", "shop", "--page", 2, "--patch", "paid", "--lsn", 20)
        restart_on(run, BUCKET if adoption.returncode else url)
        durable = run.must("GET", "tenants/shop")["durable_lsn"]
        return durable < 20, (
            f"the adoption exited with {adoption.returncode}, LSN 20 was then reported durable, "
            f"and after a restart the WAL ends at {durable}"
        )


finish(check)
