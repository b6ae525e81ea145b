"""A backup copies only what it lacks, so a layer that branches share is copied once.

A tenant has 40 unwritten branches. With --control it has none.
"""

import json

from scenario import CONTROL, LIVE, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        parent = Tenant(run, "shop")
        parent.fill(1000)
        for n in range(0 if CONTROL else 40):
            run.must("POST", f"tenants/preview-{n}/branch", {"parent": "shop"})
        run.set_faults("faults", {"latency_ms": 20})
        done = run.cli("backup", "--store", LIVE, "--to", f"{LIVE}/vault", "--json")
        copied = json.loads(done.stdout)["copied_bytes"]
        stored = sum(run.objects("vault/").values())
        return copied > 2 * stored, f"it copied {copied} bytes to make a backup of {stored}"


finish(check)
