"""After an adoption, a token without an id reads the backup's tenant, although it is for a later one of that name.

The control's token names its tenant's id.
"""

from pathlib import Path

from oprig import CONTROL, VAULT, last, main


def test(rig):
    rig.cli("token", "keys", "--dir", "keys")
    Path(rig.dir, "admin").write_text(rig.cli("token", "issue", "admin", "--dir", "keys").stdout)
    rig.start()
    rig.cli("tenant", "create", "shop")
    rig.write("shop", {1: b"first"})
    rig.cli("backup", "--store", rig.store, "--to", VAULT)
    rig.cli("tenant", "delete", "shop")
    rig.cli("tenant", "create", "shop")
    how = ["--tenant-id", rig.json("GET", "tenants/shop")["tenant_id"]] if CONTROL else ["--offline"]
    token = rig.cli("token", "issue", "read", "shop", "--dir", "keys", *how).stdout.strip()
    rig.stop_roles()

    rig.wipe_roles()
    rig.store, rig.id = VAULT, rig.cli("init", "--adopt", "--store", VAULT).stdout.strip()
    rig.controller_args = rig.server_args = ["--token-keys", "keys/token.pub", "--token-file", "admin"]
    assert rig.roles()
    read = rig.cli("get", "shop", 1, "--token", token, check=False)
    assert read.stdout.startswith("first") or "unauthorized" in last(read), last(read)
    return read.returncode == 0, f"the second tenant's token got {last(read)[:60].rstrip(chr(0))}"


main(test, 22080)
