"""`tenant top` prints STORED "0 B" for a tenant of 900 kB, since it rounds down to whole MB.

The script holds if the figure is within a tenth of `tenant usage`, or is marked as a bound. The control
stores 40 MB.
"""

import re
import time

from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        tenant = Tenant(run, "shop")
        tenant.fill(4900 if CONTROL else 110)
        time.sleep(8)
        stored = tenant.must("GET", "/usage")["stored_bytes"]
        row = run.cli("tenant", "top").stdout.splitlines()[1]
        bound, number, unit = re.search(r"(< ?)?([0-9.]+) (B|kB|MB)$", row).groups()
        shown = float(number) * {"B": 1, "kB": 1e3, "MB": 1e6}[unit]
        is_true = stored < shown if bound else abs(shown - stored) < stored / 10
        return not is_true, f"usage has {stored} bytes, and top shows {bound or ''}{number} {unit}"


finish(check)
