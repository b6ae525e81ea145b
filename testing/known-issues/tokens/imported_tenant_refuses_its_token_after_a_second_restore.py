"""A tenant that came from another cluster's backup is deleted, and restored from that backup again.

It refuses its own token, although no other tenant has had the name meanwhile. In the control, the second
restore is from a backup of this cluster.
"""

from token_rig import CONTROL, finish, started, wipe_and_restart

OTHER, OWN = "s3://tidewell/other", "s3://tidewell/own"


def test():
    with started(30300) as site:
        run = site.run
        site.create("shop", 1)
        site.backup(OTHER)
        nodes = run.controllers + run.servers
        for node in nodes:
            node.kill()
        del run.env["TIDEWELL_CLUSTER_ID"]
        output = site.cli("init", "--store", "s3://tidewell/second", env=site.vault)
        run.env["TIDEWELL_CLUSTER_ID"] = output.split()[-1]
        for server in run.servers:
            server.env |= site.vault
            server.command[server.command.index("--store") + 1] = "s3://tidewell/second"
        wipe_and_restart(run, nodes)
        run.fill_all()

        site.cli("tenant", "restore", "shop", "--from", OTHER)
        token = site.issue("shop")
        assert site.read("shop", token, 1) == "ok"
        site.cli("backup", "--store", "s3://tidewell/second", "--to", OWN, env=site.vault)
        site.cli("tenant", "delete", "shop")
        site.cli("tenant", "restore", "shop", "--from", OWN if CONTROL else OTHER)
        read = site.read("shop", token, 1)
    return read != "ok", f"the restored tenant's own token got {read}"


finish(test)
