"""`tenant sweep` deletes the tenant's unreferenced objects, or else says that it has not.

A crash leaves a layer that no index names. The store then refuses every deletion, as under an object
lock or a changed policy. With --control it allows them.
"""
import re

from oprig import *


def test(r):
    r.start()
    r.cli("tenant", "create", "shop")
    hold = r.hold("after", "put", "live/objects/shop/")
    r.write("shop", filling(), flush=False)
    r.spawn("flush", ["tenant", "flush", "shop"])
    r.steer("GET", f"{hold}?at_least=1")
    for name in ("server-0", "flush"):
        r.stop(name, signal.SIGKILL)
    r.steer("DELETE", hold)
    r.server(0)
    assert r.ready(0) and r.json("GET", "tenants/shop")["layers"] == 0
    orphans = r.keys("live/objects/shop/")
    assert orphans
    r.faults(locked_objects=not CONTROL)
    sweep = r.cli("tenant", "sweep", "shop", "--timeout", "20s", check=False)
    print(sweep.stdout + sweep.stderr)
    left = set(orphans) & set(r.keys("live/objects/shop/"))
    says_so = bool(sweep.returncode or re.search("left|refus|remain|not deleted", sweep.stdout + sweep.stderr))
    return bool(left) and not says_so, (
        f"the sweep exited with {sweep.returncode}; {len(left)} of {len(orphans)} orphans are left; it says so: {says_so}")


main(test, 15540)
