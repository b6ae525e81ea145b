"""bench/workloads/memory-500.toml must pass: no read may fail 20 to 30 s after its overload has ended.

Needs 4 cores, 6 GB of disk and as much of /dev/shm, and about 2 minutes.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from rig import BIN
from scenario import finish


def check() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        report = Path(directory, "report.json")
        command = [BIN, "bench", "bench/workloads/memory-500.toml", "--json", report]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        assert report.exists(), "the workload did not run: " + run.stderr[-500:]
        figures = json.loads(report.read_text())
    assert not figures["run.crashes"], "a crash is another bug: " + run.stderr[-4000:]
    assert not figures["phase.before.reads_failed"], "this machine cannot serve the usual load"
    failed = figures["phase.after.reads_failed"] / figures["phase.after.reads_due"]
    missed = ", ".join(figures["failures"]) or "nothing"
    return not figures["passed"], f"it missed {missed}; {failed:.0%} of the last reads failed"


finish(check)
