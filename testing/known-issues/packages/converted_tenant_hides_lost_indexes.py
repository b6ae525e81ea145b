"""A converted tenant that has lost its indexes is not `corrupt`, and cannot be restored by force.

The records and the servers' directories are lost too. The script then follows the error's advice.
The control does the same to a tenant that was created after the conversion.
"""

import os
import shutil

from oprig import CONTROL, last, main


def test(rig):
    rig.unpack("floor-markers")
    shutil.rmtree(f"{rig.dir}/controller")
    os.mkdir(f"{rig.dir}/controller")
    rig.emulator()
    for prefix in ["indexes/dated", "objects/dated/", "floors/dated/"]:
        rig.copy(prefix, f"live/{prefix}")
    rig.store = "s3://tidewell/live"
    assert rig.upgrade().returncode == 0
    assert rig.roles()
    rig.cli("tenant", "create", "young")
    name = "young" if CONTROL else "dated"
    lsn = rig.write(name, {50: b"after the conversion"})
    rig.cli("backup", "--store", rig.store, "--to", "s3://tidewell/vault")
    rig.stop_roles()
    for key in rig.keys(f"live/index/{name}/"):
        rig.object("DELETE", key)
    for folder in ["controller", "server-0", "server-1"]:
        shutil.rmtree(f"{rig.dir}/{folder}")
    assert rig.roles()

    print("a read:", rig.read(name, 50, lsn, patience=10))
    restore = ["tenant", "restore", name, "--from", "s3://tidewell/vault", "--force", "--timeout", "30s"]
    result = rig.cli(*restore, check=False)
    if result.returncode == 0:
        assert rig.read(name, 50, lsn) == b"after the conversion"
        return False, "the forced restore brought the tenant back"
    print("the restore:", last(result))
    assert "init --upgrade" in result.stderr, result.stderr
    rig.stop_roles()
    rig.upgrade()
    assert rig.roles()
    status, _ = rig.api("GET", f"tenants/{name}")
    durable = rig.json("GET", f"tenants/{name}")["durable_lsn"] if status == 200 else None
    return True, (
        "the forced restore is refused with the advice to run `init --upgrade`; "
        f"after that the durable LSN is {durable}, where it was {lsn}"
    )


main(test, 23640, servers=2)
