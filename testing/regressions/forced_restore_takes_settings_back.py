"""A restore keeps the tenant's present limits and longer retention.

They are set after the backup, and several sound indexes have them. Only the newest index is damaged.
With --control none is.
"""

from scenario import CONTROL, LIVE, Tenant, cluster, finish

VAULT = f"{LIVE}/vault"


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.bucket.poll = lambda: None  # It would object to the damage.
        parent = Tenant(run, "shop")
        parent.fill(1)
        branch = parent.branch("preview")
        run.cli("backup", "--store", LIVE, "--to", VAULT)
        run.cli("tenant", "retention", "preview", "--keep", "90d")
        run.cli("tenant", "limits", "preview", "--stored-bytes", "5MB")
        for page in range(3):
            assert branch.write([page]) == branch.flush() == "ok"
        before = branch.must("GET")["settings"]

        server = run.servers[0]
        with server.busy:
            server.kill()
            CONTROL or run.flip_bit(next(iter(run.objects("index/preview/"))), -6)
            server.start()
        assert run.answer("GET", "tenants/preview")[0] == ("ok" if CONTROL else "corrupt")
        run.cli("tenant", "restore", "preview", "--from", VAULT, "--force")
        after = branch.must("GET")["settings"]
        return after != before, f"the settings were {before}, and are {after}"


finish(check)
