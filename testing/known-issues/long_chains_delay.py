"""Writing and reading 256 long chains must not delay a neighbour's request by more than 50 ms.

It repeats one shape of scripts/find-slow-inputs, whose program must have been built beside the server.
Needs two quiet cores, and up to 3 minutes.
"""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from rig import BIN
from scenario import finish

SEARCH = Path(BIN).parent / "examples/slow_inputs"
SHAPE = json.dumps({
    "bytes": 8192, "kind": "Patch", "data_bytes": 8000, "compresses": False, "pages": 256,
    "is_scattered": False, "changes_per_entry": 112, "bases": "InMemory", "earlier_records": 110,
    "transport": "Binary", "layer_bytes": 64 << 20})
LIMIT_MS, CONTROL_LIMIT_MS, SECONDS = 50, 25, 150
UNIT_MS = {"µs": 0.001, "ms": 1, "s": 1000}


def check() -> tuple[bool, str]:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    began, runs = time.monotonic(), []
    while time.monotonic() - began < SECONDS and max(runs, default=0) <= LIMIT_MS:
        command = [SEARCH, BIN, "0", "--cores", cores, *["--shape", SHAPE] * 4]
        search = subprocess.run(command, capture_output=True, encoding="utf-8", check=False)
        found = re.findall(r"^(?:control:|   ) ([\d.]+)(µs|ms|s) ", search.stdout, re.MULTILINE)
        assert len(found) > 1, "the search did not run: " + search.stderr[-500:]
        control, *delays = (float(number) * UNIT_MS[unit] for number, unit in found)
        assert control <= CONTROL_LIMIT_MS, f"this machine alone delays it by {control:.0f} ms"
        runs += delays
    return max(runs) > LIMIT_MS, f"the longest delay in {len(runs)} runs was {max(runs):.0f} ms"


finish(check)
