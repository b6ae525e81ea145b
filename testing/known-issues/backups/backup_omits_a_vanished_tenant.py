"""A backup with a cluster's URL exits with 1 if the bucket lacks what an owner has confirmed.

The bucket loses a served tenant's indexes and name key, as in a rollback to before its creation. The
destination has no copy of it yet. With --control the name key stays.
"""

from oprig import CONTROL, LIVE, VAULT, main


def test(r):
    r.start()
    r.cli("tenant", "create", "shop")
    r.write("shop", {1: b"monday"})
    for key in r.keys("live/index/shop/") + ([] if CONTROL else ["live/indexes/shop"]):
        r.object("DELETE", key)
    backup = r.cli("backup", "--store", LIVE, "--to", VAULT, "--url", r.url, check=False)
    print(backup.stdout, backup.stderr)
    durable, copies = r.json("GET", "tenants/shop")["durable_lsn"], r.keys("vault/index/")
    said = f"{durable} is durable; the backup exited with {backup.returncode}, and has {copies}"
    return backup.returncode == 0 and not copies, said


main(test, 23000)
