#!/usr/bin/env python3
"""Sets up one situation for each promise that random faults do not reach, on a fresh cluster of
real processes.

    directed.py [--port P] [NAME or GROUP...]

It runs all checks by default. It exits with 1 if a promise broke, and with 2 if it could not tell.
"""

import importlib
import signal
import sys
import traceback

from directed_rig import CHECKS, cluster, promise

GROUPS = """disk bucket cluster requests repeats lineage replicas limits engine failover backup
    refusals leader"""
for group in GROUPS.split():
    importlib.import_module(f"directed_{group}")  # which enters its checks in CHECKS


def main():
    cluster.port = 21000
    arguments, status = sys.argv[1:], 0
    if arguments[:1] == ["--port"]:
        cluster.port, arguments = int(arguments[1]), arguments[2:]
    promise.broken = False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    chosen = [
        name
        for argument in arguments
        for name in [n for n in CHECKS if CHECKS[n].__module__ == f"directed_{argument}"]
        or [argument]
    ]
    for name in chosen or CHECKS:
        print(f"{name}: {CHECKS[name].__doc__}", flush=True)
        promise.check = name
        try:
            CHECKS[name]()
        except Exception as error:
            status = 2
            print(f"could not tell: {name}: {error!r}")
            traceback.print_exc()
    print("BROKEN" if promise.broken else "COULD NOT TELL" if status else "HELD")
    return 1 if promise.broken else status


if __name__ == "__main__":
    sys.exit(main())
