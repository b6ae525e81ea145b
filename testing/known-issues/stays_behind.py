"""After an overload, a server must return within 40 s to a load that it had answered with half of its cores.

The arguments are those of scripts/check-recovery, by default disk@1.0 and store-down.

Needs a release build in $TIDEWELL_BIN, 32 quiet cores, 24 GB of disk, 60 GB of /dev/shm, and about 4 minutes for each.
"""

import os
import subprocess
import sys

from rig import BIN
from scenario import finish


def check() -> tuple[bool, str]:
    has_machine = "/debug/" not in BIN and len(os.sched_getaffinity(0)) >= 32
    assert has_machine, "these loads take a release build and 32 cores"
    loads = sys.argv[1:] or ["disk@1.0", "store-down"]
    command = [sys.executable, "scripts/check-recovery", *loads]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    print(run.stdout, run.stderr)
    if "STAYED BEHIND" in run.stdout:
        return True, "reads of the light load still failed 40 s after the overload"
    assert run.returncode == 0, "the run gave no verdict"
    return False, "the server recovered"


finish(check)
