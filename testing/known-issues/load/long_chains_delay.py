"""Writing and reading 256 long chains must not delay a neighbour's request by more than 50 ms.

It repeats one shape of scripts/find-slow-inputs, whose program must have been built beside the server.
Needs two quiet cores, and up to 3 minutes.
"""
import json, os, re, subprocess, time
from pathlib import Path
from small_rig import BIN, verdict

SEARCH = Path(BIN).parent / "examples/slow_inputs"
SHAPE = json.dumps({
    "bytes": 8192, "kind": "Patch", "data_bytes": 8000, "compresses": False, "pages": 256,
    "is_scattered": False, "changes_per_entry": 112, "bases": "InMemory", "earlier_records": 110,
    "transport": "Binary", "layer_bytes": 64 << 20})
LIMIT_MS, CONTROL_LIMIT_MS, SECONDS = 50, 25, 150
UNIT_MS = {"µs": 0.001, "ms": 1, "s": 1000}

if not SEARCH.exists():
    verdict(2, f"{SEARCH} has not been built")
cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
began, runs = time.monotonic(), []
while time.monotonic() - began < SECONDS:
    command = [SEARCH, BIN, "0", "--cores", cores, *["--shape", SHAPE] * 4]
    search = subprocess.run(command, capture_output=True, encoding="utf-8")
    found = re.findall(r"^(?:control:|   ) ([\d.]+)(µs|ms|s) ", search.stdout, re.MULTILINE)
    if len(found) < 2:
        verdict(2, "the search did not run: " + search.stderr[-500:])
    control, *delays = (float(number) * UNIT_MS[unit] for number, unit in found)
    if control > CONTROL_LIMIT_MS:
        verdict(2, f"this machine delays the neighbour by {control:.0f} ms with no attacker")
    runs += delays
    if max(runs) > LIMIT_MS:
        verdict(1, f"the neighbour waited for {max(runs):.0f} ms within {len(runs)} runs")
verdict(0, f"the longest delay in {len(runs)} runs was {max(runs):.0f} ms")
