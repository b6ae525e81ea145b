"""Moves a cluster of `scenario` between prefixes of its bucket."""

import contextlib
import json
from collections.abc import Iterator

from scenario import LIVE, Cluster


def copy(run: Cluster, source: str, target: str) -> None:
    """Copies every object under one prefix to another, and deletes nothing."""
    for key in run.objects(f"{source}/"):
        body = run.emulator("GET", f"object?key={key}")
        if body is not None:
            run.emulator("PUT", f"object?key={target}{key.removeprefix(source)}", body)


def records(run: Cluster) -> tuple[str, str]:
    return "--dir", f"{run.controllers[0].dir}/data"


@contextlib.contextmanager
def stopped(run: Cluster, restart_on: str) -> Iterator[None]:
    """Stops the cluster, and starts it again on a prefix, with the id that this has by then."""
    server, controller, url = run.servers[0], run.controllers[0], f"{LIVE}/{restart_on}"
    with server.busy, controller.busy:
        server.terminate(), controller.terminate()
        yield
        label = json.loads(run.cli("init", "--store", url, "--json").stdout)
        run.env["TIDEWELL_CLUSTER_ID"] = label["cluster_id"]
        server.command[server.command.index("--store") + 1] = url
        server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]
        controller.start(), server.start()
    run.fill_all()


def start_on(run: Cluster, prefix: str) -> None:
    with stopped(run, prefix):
        pass
