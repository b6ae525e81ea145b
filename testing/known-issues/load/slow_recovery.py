#!/usr/bin/env python3
"""bench/workloads/memory-500.toml must pass: no read may fail 20 to 30 s after its overload has ended.

Needs 4 cores, 6 GB of disk and as much of /dev/shm, and about 2 minutes.
"""
import json, os, subprocess, sys, tempfile
from pathlib import Path
from small_rig import BIN, verdict

WORKLOAD = Path(__file__).resolve().parents[3] / "bench/workloads/memory-500.toml"

with tempfile.TemporaryDirectory() as directory:
    report = f"{directory}/report.json"
    run = subprocess.run([BIN, "bench", WORKLOAD, "--json", report, *sys.argv[1:]], capture_output=True, text=True)
    if not os.path.exists(report):
        verdict(2, "the workload did not run: " + run.stderr[-500:])
    figures = json.load(open(report))

if figures["run.crashes"] > 0:
    verdict(2, "a process crashed, which is another bug: " + run.stderr[-4000:])
if figures["phase.before.reads_failed"] > 0:
    verdict(2, "this machine cannot serve the usual load even before the overload")
failed = figures["phase.after.reads_failed"] / figures["phase.after.reads_due"]
if not figures["passed"]:
    verdict(1, f"it missed {', '.join(figures['failures'])}; {failed:.0%} of the reads failed in the last phase")
verdict(0, "the server recovered")
