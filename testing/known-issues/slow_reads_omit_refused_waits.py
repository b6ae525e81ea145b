"""Reads that wait 2 s for a lapsed lease and are then refused never enter the slow-read log.

The controller is paused while the store is down, so the owner's lease lapses. In the control the faults
end while a read waits, so that it is answered.
"""

import signal
import struct
import threading
import time

from directed_rig import content
from scenario import CONTROL, Tenant, cluster, finish
from wire import READ


def check() -> tuple[bool, str]:
    with cluster() as run:
        tenant = Tenant(run, "shop")
        tenant.fill(8)
        assert tenant.read(7) == content(7)

        def mend() -> None:
            run.set_faults("faults", {})
            run.controllers[0].signal(signal.SIGCONT)

        run.set_faults("faults", {"down": True})
        run.controllers[0].signal(signal.SIGSTOP)
        time.sleep(1.2)
        if CONTROL:
            threading.Timer(0.5, mend).start()
        waits = {}
        for page in range(100, 101 if CONTROL else 103):
            began, body = time.monotonic(), struct.pack("<QQ", tenant.mark[0], page)
            code, _ = tenant.call(READ, body, wait_ms=10_000 if CONTROL else 0)
            waits[page] = code, round(time.monotonic() - began, 1)
        mend()
        assert all(seconds >= 0.3 for _, seconds in waits.values()), waits
        assert tenant.must("GET")["generation"] == tenant.route["generation"], (
            "it was attached again"
        )
        listed = {each["first_page"] for each in tenant.must("GET", "/slow-reads")}
        missing = [wait for page, wait in waits.items() if page not in listed]
        return bool(missing), f"of {len(waits)} reads that waited, these are not listed: {missing}"


finish(check)
