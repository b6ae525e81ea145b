"""An owner is suspended together with its monotonic clock.

Its successor writes on and raises the horizon. The old owner then wakes, and is asked for a page
below that horizon. With --control its clock runs on during the pause. Needs libfaketime.
"""

import glob
import signal
import time

from directed_rig import until
from scenario import CONTROL, Cluster, Tenant, cluster, finish


def fake_clock(run: Cluster) -> None:
    run.set_clock(run.servers[0], "+0")
    run.servers[0].env |= {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": f"{run.servers[0].dir}.clock",
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }


def check() -> tuple[bool, str]:
    with cluster(servers=2, prepare=fake_clock) as run:
        old, server = Tenant(run, "shop"), run.servers[0]
        old.fill(2), old.read(0)
        began = time.monotonic()
        server.signal(signal.SIGSTOP)
        run.cuts.append([["c0", "s0"], ["s0", "c0"], ["s0", "store"]]), run.wire()
        assert until(30, lambda: (old.owner() or [0])[0] == 1)
        new = Tenant.open(run, "shop")
        assert new.write([0], 1) == new.flush() == "ok"
        new.must("POST", "/horizon", {"lsn": 20})
        time.sleep(2)
        CONTROL or run.set_clock(server, f"-{time.monotonic() - began - 0.02:.3f}")
        server.signal(signal.SIGCONT)
        page, appended = old.read(0), old.write([0], 2, wait_ms=100)
        read = page if isinstance(page, str) else "a page"
        return read == "a page" or appended == "ok", (
            f"the replaced owner gave {read} below the horizon, and {appended} for another LSN 20"
        )


finish(check)
