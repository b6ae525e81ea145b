"""A forced restore does not get a branch deleted whose expiry had been lifted.

The backup has no expiry. One is set and lifted again, and the newest index, which lifted it, is damaged.
With --control no index is damaged.
"""

import time

from scenario import CONTROL, LIVE, Tenant, cluster, finish

VAULT = f"{LIVE}/vault"


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.bucket.poll = lambda: None  # It would object to the damage.
        parent = Tenant(run, "shop")
        parent.fill(1)
        parent.branch("preview")
        run.cli("backup", "--store", LIVE, "--to", VAULT)
        end = time.monotonic() + 40
        run.cli("tenant", "expiry", "preview", "40s")
        run.cli("tenant", "expiry", "preview", "never")

        server = run.servers[0]
        with server.busy:
            server.kill()
            CONTROL or run.flip_bit(next(iter(run.objects("index/preview/"))), -6)
            server.start()
        assert run.answer("GET", "tenants/preview")[0] == ("ok" if CONTROL else "corrupt")
        done = run.cli("tenant", "restore", "preview", "--from", VAULT, "--force")
        branch = Tenant.open(run, "preview")
        assert branch.write([1]) == branch.flush() == "ok"
        assert time.monotonic() < end, "the repair came after the expiry"
        time.sleep(end + 15 - time.monotonic())
        code = run.answer("GET", "tenants/preview")[0]
        said = done.stdout + done.stderr
        return code != "ok", f"the restore said {said!r}; after the lifted expiry the tenant is {code}"


finish(check)
