"""Replays seeds whose last reads ask more of a simulated link or server than it can do in time.

A seed's course changes with the code, so a pass may only mean that it no longer goes that way.
"""

import subprocess
import sys
from pathlib import Path

SIMULATION = Path("target/debug/tidewell-sim")
SEEDS = [567, 593683355002487]
FAILURES = ("waited in vain for every page",)

if not SIMULATION.exists():
    print("the simulation has not been built")
    sys.exit(2)
shown = 0
for seed in SEEDS:
    run = subprocess.run([SIMULATION, "seed", str(seed)], capture_output=True, text=True)
    if run.returncode != 0:
        last_line = (run.stdout + run.stderr).strip().rpartition("\n")[2]
        print(f"seed {seed}: {last_line}")
        if not any(failure in last_line for failure in FAILURES):
            sys.exit(2)
        shown += 1
print(f"{shown} of {len(SEEDS)} seeds failed")
sys.exit(1 if shown else 0)
