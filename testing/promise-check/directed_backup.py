"""A directed check of backups, and of restoring a tenant and a whole cluster from one."""

import re
import time

from directed_lineage import reopened
from directed_load import ModelledTenant, repeating
from directed_rig import check, cluster, http, keys_under, promise, until, wipe_and_restart
from nodes import Node, shell
from rig import BIN

VAULT = "s3://tidewell/vault"


def start_vault(run):
    """Starts a second store, lets the servers read it, and returns its URL."""
    port = run.options.port + 45
    address = f"127.0.0.1:{port + 50}"
    command = [BIN, "emulator", "--dir", f"{run.dir}/vault", "--listen", address]
    run.nodes.append(vault := Node(run, "vault", command, [port]))
    vault.start(listen=False)
    access = run.env | {"AWS_ENDPOINT_URL": f"http://{address}"}
    run.env |= {f"TIDEWELL_BACKUP_{key}": access[key] for key in access if key.startswith("AWS_")}
    wipe_and_restart(run, run.servers), run.fill_all()
    return access["AWS_ENDPOINT_URL"]


def expect_findings(run, rule, count):
    """The check itself has caused exactly so many breaches of one of the bucket's rules."""
    run.bucket.poll()
    found = len(run.violations.pop(rule, ()))
    promise(found == count, f"as arranged, {rule} ({found} of {count})")


@check
def backup_under_load():
    """P125, P126: a backup is taken beside appends and compactions, and restored in both ways."""
    with cluster("--flush-seconds", "1") as run:
        in_vault = {"AWS_ENDPOINT_URL": start_vault(run)}

        def tidewell(*arguments, **env):
            done = shell(BIN, *arguments, env=run.env | env, timeout=300)
            failure = done.returncode and done.stderr[-300:]
            promise(not done.returncode, f"`{arguments[0]}` exits with {failure}")
            return done.stdout

        tenants = [ModelledTenant(run, f"t{n}", 400, n % 2, layer_bytes=1 << 18) for n in range(3)]

        def write():
            [tenant.append(tenant.entries(5, 10, 0.2)) for tenant in tenants], time.sleep(0.05)

        state = lambda tenant: http(run, "GET", f"/v1/tenants/{tenant.name}")[1]
        with repeating(run, write, lambda: (tenants[0].post("compact"), time.sleep(0.5))):
            for _ in range(2):  # the second is incremental
                time.sleep(5)
                before = [state(tenant) for tenant in tenants]
                tidewell("backup", "--store", "s3://tidewell", "--to", VAULT, "--url", run.urls)
            time.sleep(2)
        tidewell("scrub", "--deep", "--store", VAULT, **in_vault)

        def promise_restored(where):
            ends = [reopened(run, tenant.name).mark[0] for tenant in tenants]
            promise(
                all(
                    0 < was["durable_lsn"] <= end < tenant.mark[0]
                    and state(tenant)["settings"] == was["settings"]
                    and tenant.reads_back(tenant.some_lsns(30, end))
                    for tenant, was, end in zip(tenants, before, ends)
                ),
                f"{where}, the settings and the history through {ends} are exact, and "
                f"{[was['durable_lsn'] for was in before]} were durable when the backup began",
            )

        assert http(run, "DELETE", "/v1/tenants/t2?purge=true")[0] == "ok"
        for tenant in tenants:
            tidewell("tenant", "restore", tenant.name, "--from", VAULT, "--url", run.urls)
        wipe_and_restart(run, run.servers)
        promise_restored("in the same cluster")
        # The bucket's judge does not see the vault, so to it this history comes from nowhere.
        expect_findings(
            run, "a restore did not take its history from the head or a retired index", 2
        )
        expect_findings(run, "an undelete did not bring back a retired index", 1)

        nodes = run.controllers + run.servers
        [node.kill() for node in nodes]
        adopted = tidewell("init", "--adopt", "--store", VAULT, **in_vault)
        run.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", adopted)[0]
        run.wire(closed=run.store_ports)
        for server in run.servers:
            server.env |= in_vault
            server.command[server.command.index("--store") + 1] = VAULT
        wipe_and_restart(run, nodes)
        promise_restored("in a new cluster")


@check
def object_put_back():
    """P127: a tenant whose layer is missing recovers by itself once the object is back."""
    with cluster() as run:
        tenant = ModelledTenant(run, "t", 400)
        tenant.append(tenant.entries(1, 4000, 1))
        assert until(60, lambda: tenant.flush() == "ok")
        paths = [f"object?key={key}" for key in keys_under(run, "objects/t/")]
        copies = {path: run.emulator("GET", path) for path in paths}
        assert tenant.post("evict")[0] == "ok"
        [run.emulator("DELETE", path) for path in paths]
        promise(tenant.read(0) == "corrupt", "without its layers, a read is corrupt")
        [run.emulator("PUT", path, copy) for path, copy in copies.items()]
        took = until(90, lambda: tenant.reads_back([tenant.mark[0]]))
        promise(took, f"every page is exact {took} s after they were put back")
        rule = "a head or a retired index, or an object that it names, was deleted"
        expect_findings(run, rule, len(paths))
