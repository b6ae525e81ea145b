"""A restored cluster whose damaged label was replaced serves a tenant of its former cluster.

The tenant came with a later backup that was copied over the bucket. The control damages no label.
"""

from oprig import CONTROL, VAULT, main


def test(rig):
    rig.start()
    for name in ("bank", "shop"):
        rig.cli("tenant", "create", name)
        rig.write(name, {1: b"one"})
        rig.cli("backup", "--store", rig.store, "--to", f"{VAULT}-{name}")
    rig.stop_roles()
    rig.adopt(f"{VAULT}-bank")
    assert rig.roles() and rig.write("bank", {1: b"two"})
    rig.stop_roles()
    if not CONTROL:
        (label,) = [key for key in rig.keys("vault-bank/label/") if b"first" in rig.object("GET", key)]
        rig.object("PUT", label, b"damaged")
    rig.id = rig.cli("init", "--adopt", "--store", rig.store, "--dir", "controller").stdout.strip()
    rig.copy("vault-shop/", "vault-bank/")
    assert rig.roles()
    status, _ = rig.api("GET", "tenants/shop")
    assert status in (200, 404), status
    return status == 200, f"a name that this cluster never used answered {status}"


main(test, 22070)
