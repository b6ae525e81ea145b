"""If a tenant is damaged, a backup keeps its earlier copy, and an adoption then serves that.

A branch is backed up, reset and written. Its new layer is lost, and the next run fails for it.
With --control it is restored to its first LSN in place of the reset.
"""

import json

from scenario import CONTROL, LIVE, Tenant, cluster, finish

VAULT = f"{LIVE}/vault"


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.bucket.poll = lambda: None  # It knows neither resets nor adoptions.
        parent = Tenant(run, "shop")
        parent.fill(1)
        first_id = parent.branch("staging").must("GET")["tenant_id"]
        run.cli("backup", "--store", LIVE, "--to", VAULT)

        run.cli(
            "tenant", *(["restore", "staging", "--lsn", 10] if CONTROL else ["reset", "staging"])
        )
        branch = Tenant.open(run, "staging")
        branch.fill(300)
        assert branch.must("GET")["tenant_id"] == first_id
        for key in run.objects("objects/staging/"):
            run.emulator("DELETE", f"object?key={key}")
        second = run.cli("backup", "--store", LIVE, "--to", VAULT, "--json", check=False)
        report = json.loads(second.stdout)
        assert list(report["failed"]) == ["staging"] and not report["deleted"], report

        server, controller = run.servers[0], run.controllers[0]
        with server.busy, controller.busy:
            server.kill(), controller.kill()
            adopted = json.loads(run.cli("init", "--adopt", "--store", VAULT, "--json").stdout)
            run.env["TIDEWELL_CLUSTER_ID"] = adopted["cluster_id"]
            server.command[server.command.index("--store") + 1] = VAULT
            server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]
            controller.start(), server.start()
        run.must("GET", "tenants/shop")
        code, _ = run.answer("GET", "tenants/staging")
        return code != "ok", f"the adopted cluster answers {code} for the branch"


finish(check)
