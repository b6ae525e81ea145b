"""`up --store` takes a running cluster's id, since an old DIR's own emulator had the same bucket name.

The control uses a new DIR.
"""

import os
import subprocess
import time

from oprig import CONTROL, main


def test(rig):
    rig.store = "s3://tidewell"
    rig.start()
    rig.cli("tenant", "create", "shop")
    rig.write("shop", {1: b"live"})
    if not CONTROL:
        archive = f"{os.environ['TIDEWELL_SRC']}/testing/fixtures/floor-markers.tar.gz"
        subprocess.run(["tar", "-xzf", archive, "-C", rig.dir], check=True)
    port = rig.port + 10
    rig.spawn("up", ["up", "--store", rig.store, "--port", port, "--servers", 2, "--memory-mb", 600])
    try:
        for _ in range(600):
            if rig.procs["up"].poll() is not None:
                assert "--cluster-id" in rig.log("up"), rig.log("up")
                return False, rig.log("up").strip().splitlines()[-1]
            if "\nready " in rig.log("up"):
                break
            time.sleep(0.1)
        with open(f"{rig.dir}/tidewell-data/cluster-id") as file:
            assert file.read().strip() == rig.id
        live, rig.url = rig.url, f"http://127.0.0.1:{port}"
        lsn = rig.write("shop", {1: b"second"})
        rig.url = live
        time.sleep(3)
        durable = rig.json("GET", "tenants/shop")["durable_lsn"]
        return True, (
            f"`up` runs with the live cluster's id and has made {lsn} durable; "
            f"3 s later the live cluster says that {durable} is"
        )
    finally:
        rig.stop("up")


main(test, 23620)
