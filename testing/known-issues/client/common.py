"""What these scripts share: a cluster on the project's rig, and the verdict."""

import contextlib
import os
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
SOURCE = Path(os.environ.get("TIDEWELL_SRC", os.getcwd())).resolve()
sys.path.insert(0, f"{SOURCE}/testing/promise-check")

import fault_run
from directed_rig import http

CONTROL = "--control" in sys.argv
RETRYABLE = ("unavailable", "overloaded", "disconnected", "moved", "not_yet_ingested")


@contextlib.contextmanager
def cluster(*arguments):
    """One controller and two servers, on 100 ports from $FIRST_PORT."""
    options = fault_run.parse(
        ["--port", os.environ.get("FIRST_PORT", "14100"), "--memory-mb", "500,500", "--disk-mb", "500,500"]
        + ["--flush-seconds", "60", "--grace-seconds", "604800", *arguments]
    )
    options.own_disks = False
    run = fault_run.Run(options, {})
    try:
        run.start()
        yield run
    finally:
        run.close()
        shutil.rmtree(run.dir)


def operator(run, method, path, body=None):
    """Repeats a request under /v1/tenants/ until it succeeds, and gives the answer."""
    for _ in range(400):
        code, answer = http(run, method, "/v1/tenants/" + path, body)
        if code not in RETRYABLE:
            break
        time.sleep(0.1)
    assert code == "ok", f"{method} {path}: {answer}"
    return answer


def create(run, name, **settings):
    return operator(run, "PUT", name, {"server": 0, "settings": settings})


def finish(main):
    """`main` gives whether it saw the bug, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, seen = main()
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT TELL: {error!r}")
        sys.exit(2)
    print(("BROKEN: " if is_broken else "held: ") + seen)
    sys.exit(int(bool(is_broken)))
