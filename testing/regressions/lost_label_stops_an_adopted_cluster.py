"""The loss of its newest label does not stop a running cluster, also if an adoption made that cluster.

The cluster is stopped, adopted as the manual says, and started. Later its newest label is deleted, and a
tenant is created. --control leaves the adoption out, and deletes the newest label all the same.
"""

import json

from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish


def adopt(run: Cluster) -> None:
    command = run.controllers[0].command
    server, controller = run.servers[0], run.controllers[0]
    with server.busy, controller.busy:
        server.terminate(), controller.terminate()
        run.cli("init", "--adopt", "--store", LIVE, "--dir", command[command.index("--dir") + 1])
        label = json.loads(run.cli("init", "--store", LIVE, "--json").stdout)
        run.env["TIDEWELL_CLUSTER_ID"] = label["cluster_id"]
        server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]
        controller.start(), server.start()
    run.fill_all()


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.bucket.poll = lambda: None  # It would object to the adoption's indexes.
        Tenant(run, "shop").fill(1)
        CONTROL or adopt(run)
        run.must("GET", "tenants/shop")

        server = run.servers[0]
        server.may_end = lambda: True
        with server.busy:
            run.emulator("DELETE", f"object?key={next(iter(run.objects('label/')))}")
            created = run.cli("tenant", "create", "blog", "--timeout", "30s", check=False)
            status, said = server.process.poll(), server.output().splitlines()[-1]
        if status is not None:
            return True, f"the server has exited with {status}: {said}"
        return created.returncode != 0, f"the server runs, and the creation gave {created.returncode}"


finish(check)
