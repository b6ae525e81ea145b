"""In a cluster that was made from a backup, a deleted tenant's token reads another cluster's tenant.

That tenant has the same name, and is restored from the other cluster's backup. The control has no adoption.
"""

from token_rig import CONTROL, finish, started, wipe_and_restart

OTHER, OWN, SECOND = "s3://tidewell/other", "s3://tidewell/own", "s3://tidewell/second"


def test():
    with started(30300) as site:
        run = site.run
        site.create("shop", 2)
        site.backup(OTHER)
        nodes = run.controllers + run.servers
        for node in nodes:
            node.kill()
        del run.env["TIDEWELL_CLUSTER_ID"]
        run.env["TIDEWELL_CLUSTER_ID"] = site.cli("init", "--store", SECOND, env=site.vault).split()[-1]
        for server in run.servers:
            server.env |= site.vault
            server.command[server.command.index("--store") + 1] = SECOND
        wipe_and_restart(run, nodes)
        run.fill_all()

        site.create("shop", 1)
        token = site.issue("shop")
        site.cli("backup", "--store", SECOND, "--to", OWN, env=site.vault)
        if not CONTROL:
            site.adopt(OWN)
        assert site.read("shop", token, 1) == "ok"
        site.cli("tenant", "delete", "shop")
        site.cli("tenant", "restore", "shop", "--from", OTHER)
        read = site.read("shop", token, 2)
    return read == "ok", f"the deleted tenant's token asked for the other cluster's page, and got {read}"


finish(test)
