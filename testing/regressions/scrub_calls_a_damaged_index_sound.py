"""`scrub` fails if an index is damaged.

One bit is flipped in the root of an earlier index, whose inline layer the head still names. Every
backup then fails on that object. With --control the bit is flipped in the object's layer instead.
"""

import json

from directed_backup import VAULT, start_vault
from scenario import CONTROL, LIVE, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        start_vault(run)
        shop = Tenant(run, "shop")
        for version in range(3):
            assert shop.write([1], version) == shop.flush() == "ok"
        key = shop.must("GET", "/layers")[0]["object"]
        assert key in list(run.objects("index/shop/"))[1:], key
        for node in run.servers + run.controllers:
            node.busy.acquire(), node.terminate()
        run.flip_bit(key, 5 if CONTROL else -20)
        scrub = run.cli("scrub", "--deep", "--store", LIVE, check=False)
        backup = run.cli("backup", "--store", LIVE, "--to", VAULT, "--json", check=False)
        return scrub.returncode == 0, (
            f"scrub --deep exited with {scrub.returncode}; "
            f"the backup exited with {backup.returncode}: {json.loads(backup.stdout)['failed']}"
        )


finish(check)
