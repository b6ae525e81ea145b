"""What the scripts of this folder share, on top of diskrig.py.

A script takes some 20 ports from FIRST_PORT, or else any that are free. Its mounts are private.
"""

import contextlib
import functools
import importlib
import os
import signal
import subprocess
import sys
import time
import traceback

sys.dont_write_bytecode = True
TESTING = os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing"
sys.path += [f"{TESTING}/promise-check"]
os.environ["TIDEWELL_TEST_PORT"] = os.environ.get("FIRST_PORT", "0")
rig = importlib.import_module("diskrig")
# The rig's own hashes are pure Python, and too slow for tens of megabytes.
basics = importlib.import_module("basics")
rig.xxh3_64 = lambda data, seed: basics.xxh3(data, len(data), seed)
importlib.import_module("checksums").crc32c = basics.crc32c
Cluster, http, say, until = rig.Cluster, rig.http, rig.say, rig.until

CONTROL = "--control" in sys.argv
SMALL = ("--memory-mb", "500", "--disk-mb", "500")


def run(*command):
    return subprocess.check_output(command, text=True).strip()


@functools.cache
def private_mounts():
    if rig.libc.unshare(0x20000):
        raise rig.CannotTell("this needs root, to mount a file system")
    run("mount", "--make-rprivate", "/")


def faulty_disk(stack, megabytes):
    """A diskrig.Disk that can also be slow: see `slow_down`."""
    private_mounts()
    serve = rig.serve_device

    def serve_slowly(fuse, image, size, control):
        pread, pwrite = os.pread, os.pwrite

        def read(*arguments):
            time.sleep(control[3] / 100)
            return pread(*arguments)

        def write(file, data, offset):
            time.sleep(control[4] and len(data) / (control[4] * 100_000))
            return pwrite(file, data, offset)

        os.pread, os.pwrite = read, write
        serve(fuse, image, size, control)

    rig.serve_device = serve_slowly
    try:
        return rig.Disk(stack, megabytes)
    finally:
        rig.serve_device = serve


def slow_down(disk, read_ms=0, write_mb_s=0):
    """The device serves one request at a time. 0 is for full speed."""
    disk.control[3], disk.control[4] = read_ms // 10, int(write_mb_s * 10)


def filled(cluster, name, server, pages, **settings):
    tenant = cluster.create(name, server, **settings)
    tenant.write(range(pages), 30000)
    tenant.flush()
    return tenant


def servers(cluster):
    return {it["server"]: it for it in cluster.call("GET", "/v1/servers")}


def finish(check):
    """`check` takes an ExitStack, and gives whether it saw the bug, and what it saw."""

    def stop(*_):
        raise rig.CannotTell("it was told to stop, or ran out of time")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(270)
    try:
        with contextlib.ExitStack() as stack:
            is_broken, seen = check(stack)
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT TELL: {error!r}", flush=True)
        os._exit(2)
    print(("BROKEN: " if is_broken else "held: ") + seen, flush=True)
    os._exit(int(is_broken))
