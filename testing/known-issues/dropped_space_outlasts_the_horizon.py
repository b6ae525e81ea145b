"""The bucket keeps dropped pages after the horizon has passed the drop.

A tenant drops all its 41 MB and goes on with 24 small commits. The server merges the drop's delta with
theirs. The horizon is then raised to 8 commits above the drop. The control raises it to the same LSN
before that merge. With `--one-append`, the drop and the commits are entries of one append instead.
"""

import sys
import time

from directed_rig import content
from scenario import CONTROL, Tenant, cluster, drop, finish


def check() -> tuple[bool, str]:
    with cluster() as run:

        def stored_mb() -> float:
            return sum((run.objects("objects/t/") | run.objects("index/t/")).values()) / 1e6

        tenant = Tenant(run, "t")
        tenant.fill(5000)
        tenant.must("POST", "/compact")
        horizon = tenant.mark[0] + 90
        entries = [[drop(0, 2**64 - 1)]]
        entries += [[(page, b"\0" + content(page, n)) for page in range(8)] for n in range(1, 25)]

        if "--one-append" in sys.argv and not CONTROL:
            assert tenant.append(*entries) == "ok"
        else:
            for each in entries:
                assert tenant.append(each) == tenant.flush() == "ok"
                if CONTROL and tenant.mark[0] == horizon:
                    tenant.must("POST", "/horizon", {"lsn": horizon})
                    time.sleep(12)
        time.sleep(12)  # The server merges the deltas by itself.
        assert tenant.must("POST", "/horizon", {"lsn": horizon})["horizon_lsn"] == horizon

        for _ in range(12):
            tenant.must("POST", "/compact"), tenant.must("POST", "/sweep")
            if stored_mb() < 15:
                break
            time.sleep(3)
        stored = stored_mb()
        return stored >= 15, f"41 MB were dropped, 1.6 MB were written, and {stored:.1f} MB stay"


finish(check)
