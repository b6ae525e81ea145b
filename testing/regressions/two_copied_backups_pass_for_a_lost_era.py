"""Backups that are copied over a cluster's bucket change nothing, whichever cluster's they are.

A drill restores the cluster's backup elsewhere, and the restored cluster is backed up before and after a commit.
That backup is copied over the first cluster's bucket, and then the cluster's own. The bucket is then scrubbed,
asked for its id, and adopted. With --control only the cluster's own backup is copied.
"""

from buckets import copy, records, start_on, stopped
from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish


def back_up(run: Cluster, source: str, target: str) -> None:
    run.cli("backup", "--store", f"{LIVE}/{source}", "--to", f"{LIVE}/{target}")


def check() -> tuple[bool, str]:
    with cluster() as run:
        start_on(run, "live")
        Tenant(run, "shop").fill(1)
        back_up(run, "live", "vault")
        with stopped(run, restart_on="drill"):
            copy(run, "vault", "drill")
            run.cli("init", "--adopt", "--store", f"{LIVE}/drill")
            back_up(run, "drill", "drill-vault")
        shop = Tenant.open(run, "shop")
        assert shop.write([0], version=1) == "ok" and shop.flush() == "ok"
        back_up(run, "drill", "drill-vault")
        start_on(run, "live")

        for backup in ["vault"] if CONTROL else ["drill-vault", "vault"]:
            copy(run, backup, "live")
        assert run.must("GET", "tenants/shop")["durable_lsn"] == 10
        server, controller = run.servers[0], run.controllers[0]
        with server.busy, controller.busy:
            server.terminate(), controller.terminate()
            commands = ["scrub"], ["init"], ["init", "--adopt", *records(run)]
            done = [
                run.cli(*each, "--store", f"{LIVE}/live", check=False)
                for each in commands
            ]
        statuses = [each.returncode for each in done]
        return any(
            statuses
        ), f"scrub, init and init --adopt exited with {statuses} {done[-1].stderr}"


finish(check)
