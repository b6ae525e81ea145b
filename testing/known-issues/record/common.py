"""What the scripts of this folder share: a small cluster on testing/promise-check's rig."""

import contextlib
import os
import shutil
import signal
import struct
import sys
import traceback

sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing/promise-check")

import fault_run
from directed_rig import Tenant, http, until
from log_entries import encode
from wire import APPEND

CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def cluster(port, *arguments, weather={}, prepare=lambda run: None):
    """It uses 100 ports from $FIRST_PORT, or else from `port`."""
    port = os.environ.get("FIRST_PORT", str(port))
    options = fault_run.parse(
        ["--port", port, "--memory-mb", "500,500", "--disk-mb", "500,500"]
        + ["--flush-seconds", "60", "--grace-seconds", "604800", *arguments]
    )
    options.own_disks = False
    run = fault_run.Run(options, weather)
    try:
        prepare(run)
        run.start()
        yield run
    finally:
        run.close()
        shutil.rmtree(run.dir)


def ask(run, method, path, body=None, seconds=40):
    """The first answer to a request under /v1/tenants/ that is not retryable."""
    answers = []

    def is_final():
        answers.append(http(run, method, "/v1/tenants/" + path, body))
        return answers[-1][0] not in ("unavailable", "overloaded", "disconnected", "moved")

    assert until(seconds, is_final), f"{method} {path}: {answers[-1]}"
    return answers[-1]


def must(run, method, path, body=None):
    code, answer = ask(run, method, path, body)
    assert code == "ok", f"{method} {path}: {answer}"
    return answer


def reopen(run, name):
    state, tenant = must(run, "GET", name), Tenant(run, name, create=False)
    tenant.mark = state["ingested_lsn"], int(state["digest"], 16)
    return tenant


def append_body(mark, changes, dated=None):
    """The body of an append of one entry, and the mark after it."""
    data, digest = encode([(mark[0] + 10, changes)], mark[1], dated)
    return struct.pack("<QQQ", *mark, digest) + data, (mark[0] + 10, digest)


def append(tenant, changes, dated=None, **options):
    body, mark = append_body(tenant.mark, changes, dated)
    code, _ = tenant.call(APPEND, body, **options)
    if code == "ok":
        tenant.mark = mark
    return code


def drop(first, last):
    return first, struct.pack("<BQ", 4, last)


def add(page, value=1, offset=0):
    return page, struct.pack("<BHQ", 2, offset, value)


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
    sys.exit(int(is_broken))
