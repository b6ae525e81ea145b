#!/usr/bin/env python3
"""After an overload, a server must return within 40 s to a load that it had answered with half of its cores.

The arguments are those of scripts/check-recovery, by default disk@1.0 and store-down.

Needs a release build in $TIDEWELL_BIN, 32 quiet cores, 24 GB of disk, 60 GB of /dev/shm, and about 4 minutes for each.
"""
import os, subprocess, sys
from pathlib import Path
from small_rig import BIN, verdict

if "/debug/" in BIN or len(os.sched_getaffinity(0)) < 32:
    verdict(2, "these loads take a release build and 32 cores")
script = Path(__file__).resolve().parents[3] / "scripts/check-recovery"
run = subprocess.run([sys.executable, script, *(sys.argv[1:] or ["disk@1.0", "store-down"])], capture_output=True, text=True)
print(run.stdout, run.stderr)
if "STAYED BEHIND" in run.stdout:
    verdict(1, "reads of the light load still failed 40 s after the overload")
verdict(*((0, "the server recovered") if run.returncode == 0 else (2, "the run gave no verdict")))
