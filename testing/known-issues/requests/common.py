"""What these scripts share: the project's own rig, and the verdict."""

import os
import subprocess
import sys

SOURCE = os.environ.get("TIDEWELL_SRC", os.getcwd())
sys.path.insert(0, SOURCE + "/testing/promise-check")

from directed_rig import cluster
from rig import BIN

CONTROL = "--control" in sys.argv


def started(port, *arguments):
    cluster.port = port
    return cluster(*arguments)


def command(run, *arguments, timeout=90):
    env = run.env | {"TIDEWELL_URL": run.urls}
    return subprocess.run([BIN, *arguments], env=env, capture_output=True, text=True, timeout=timeout)


def verdict(is_broken, text):
    print(("BROKEN: " if is_broken else "held: ") + text)
    sys.exit(int(bool(is_broken)))
