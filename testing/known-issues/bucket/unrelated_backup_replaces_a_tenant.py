"""A backup of an unrelated cluster is copied over the bucket, and a durable LSN reads as that cluster's page.

Both clusters were made by `init`, so they have the same keys. The control copies the cluster's own backup.
"""

from oprig import CONTROL, LIVE, VAULT, main


def start_afresh(rig):
    rig.stop_roles()
    rig.wipe_roles()
    assert rig.roles()


def test(rig):
    rig.emulator()
    for store, text, commits in (("s3://tidewell/other", b"theirs", 5), (LIVE, b"ours", 2)):
        rig.store, rig.id = store, rig.cli("init", "--store", store).stdout.strip()
        start_afresh(rig)
        rig.cli("tenant", "create", "shop")
        for _ in range(commits):
            rig.write("shop", {1: text})
        rig.cli("backup", "--store", store, "--to", f"{VAULT}-{text.decode()}")
    rig.copy("vault-ours/" if CONTROL else "vault-theirs/", "live/")
    start_afresh(rig)
    status, page = rig.api("GET", "tenants/shop/pages/1?lsn=10")
    return not page.startswith(b"ours"), f"the read gave {status}, {page[:6]}"


main(test, 22070)
