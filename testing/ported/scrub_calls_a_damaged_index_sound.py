"""`scrub` fails if an index is damaged.

One bit is flipped in the root of an earlier index, whose inline layer the head still names. Every
backup then fails on that object. With --control the bit is flipped in the object's layer instead.
"""

import json

from oprig import CONTROL, LIVE, VAULT, Rig, main


def test(rig: Rig) -> tuple[bool, str]:
    rig.start()
    rig.cli("tenant", "create", "shop")
    for day in (b"monday", b"tuesday", b"wednesday"):
        rig.write("shop", {1: day})
    key = f"live/{rig.json('GET', 'tenants/shop/layers')[0]['object']}.{rig.id}"
    assert key in rig.keys("live/index/shop/")[1:], key
    rig.stop_roles()
    damaged = bytearray(rig.object("GET", key))
    damaged[5 if CONTROL else -20] ^= 1
    rig.object("PUT", key, bytes(damaged))
    scrub = rig.cli("scrub", "--deep", "--store", LIVE, check=False)
    backup = rig.cli("backup", "--store", LIVE, "--to", VAULT, "--json", check=False)
    return scrub.returncode == 0, (
        f"scrub --deep exited with {scrub.returncode}; "
        f"the backup exited with {backup.returncode}: {json.loads(backup.stdout)['failed']}"
    )


main(test, 15380)
