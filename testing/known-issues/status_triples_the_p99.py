"""`tidewell status` prints a P99 of 300 ms when the slowest read took little over 100 ms.

That is the upper end of a histogram's bucket. The script holds if P99 is at most 1.5 times the slowest
wait that the client saw, or is marked as a bound. In the control the store takes 230 ms, which is near
the bucket's end.
"""

import re
import time

from scenario import CONTROL, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        run.cli("tenant", "create", "shop")
        run.cli("append", "shop", "--page", "7", "--patch", "tea", "--lsn", "10")
        run.set_faults("faults", {"latency_ms": 230 if CONTROL else 110})
        waits = []
        for _ in range(12):
            run.cli("tenant", "evict", "shop")
            began = time.monotonic()
            assert run.must("GET", "tenants/shop/pages/7?lsn=10").startswith(b"tea")
            waits.append((time.monotonic() - began) * 1000)
        time.sleep(1.5)
        row = next(line for line in run.cli("status").stdout.splitlines() if " alive  " in line)
        bound, p99 = re.search(r"([<≤]=? ?)?([0-9.]+) ms", row).groups()
        assert CONTROL or 110 < max(waits) < 190, waits
        seen = f"the slowest read took {max(waits):.0f} ms, and P99 is {p99} ms"
        return not bound and float(p99) > 1.5 * max(waits), seen


finish(check)
