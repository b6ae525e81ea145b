"""Until a run of a backup completes, a restore uses the previous run.

A second run is killed before its manifest. The backup is copied to a prefix that `init` has labelled and
no server has used, and is adopted there. With --control there is no second run.
"""

import signal
import time

from oprig import CONTROL, LIVE, VAULT, last, main

NEW = "s3://tidewell/new"


def test(r):
    r.start()
    r.cli("tenant", "create", "shop")
    lsn = r.write("shop", {1: b"monday"})
    backup = ["backup", "--store", LIVE, "--to", VAULT]
    r.cli(*backup)
    r.write("shop", {1: b"tuesday"})
    if not CONTROL:
        before = r.keys("vault/index/")
        r.hold("before", "put", "vault/manifests")
        r.spawn("backup", backup)
        for _ in range(300):
            if r.keys("vault/index/") != before:
                break
            time.sleep(0.1)
        r.stop("backup", signal.SIGKILL)
    r.stop_roles(signal.SIGKILL)
    r.cli("init", "--store", NEW)
    r.copy("vault/", "new/")
    adoption = r.cli("init", "--adopt", "--store", NEW, check=False)
    if adoption.returncode:
        print("without --dir:", last(adoption))
        adoption = r.cli("init", "--adopt", "--store", NEW, "--dir", "controller", check=False)
    if adoption.returncode:
        return True, f"the adoption is refused: {last(adoption)}"
    r.store, r.id = NEW, adoption.stdout.strip()
    r.restart_with_empty_disks()
    found = r.json("GET", "tenants/shop")["durable_lsn"], r.read("shop", 1, lsn)
    return found != (lsn, b"monday"), f"the restored cluster has {found}"


main(test, 23020)
