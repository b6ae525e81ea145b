"""A controller restarts while the store is down, and cached reads stay refused although it is back."""

import time

from directed_rig import content, until
from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster(servers=2) as run:
        tenant = Tenant(run, "t")
        tenant.fill(10)
        assert tenant.read(1) == content(1)
        run.set_faults("faults", {"down": True})
        if not CONTROL:
            with run.controllers[0].busy:
                run.controllers[0].kill(), time.sleep(1.5), run.controllers[0].start()
        time.sleep(2)
        if took := until(30, lambda: tenant.read(1) == content(1)):
            return False, f"a cached page was read again after {took} s"
        return True, f"30 s after the controller's return, a cached page gets `{tenant.read(1)}`"


finish(check)
