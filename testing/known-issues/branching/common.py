"""Runs one script's trial on the rig of testing/promise-check, and gives its verdict."""

import json
import os
import shutil
import struct
import sys
import traceback

sys.path.insert(0, os.environ["TIDEWELL_SRC"] + "/testing/promise-check")
import directed_rig
import fault_run
import wire
from log_entries import encode

CONTROL = "--control" in sys.argv


def drop(first, last):
    return first, struct.pack("<BQ", 4, last)


class Tenant(directed_rig.Tenant):
    def append(self, changes, dated=None, **options):
        """Sends one entry. Until that is acknowledged, the same changes give the same append."""
        data, digest = encode([(self.mark[0] + 10, changes)], self.mark[1], dated)
        code, _ = self.call(wire.APPEND, struct.pack("<QQQ", *self.mark, digest) + data, **options)
        if code == "ok":
            self.mark = self.mark[0] + 10, digest
        return code

    def ask(self, method, path="", body=None):
        code, data = self.run.ask(method, f"/v1/tenants/{self.name}{path}", 60, body)
        assert code == "ok", data
        return json.loads(data)

    def branch(self, name, **body):
        path = f"/v1/tenants/{name}/branch"
        code, data = self.run.ask("POST", path, 60, {"parent": self.name, **body})
        assert code == "ok", data
        branch, state = Tenant(self.run, name, create=False), json.loads(data)
        branch.mark = state["ingested_lsn"], int(state["digest"], 16)
        return branch


def main(trial, *options):
    """`trial(run)` returns whether it saw the bug, and what it saw."""
    port = os.environ.get("TIDEWELL_TEST_PORT", "21900")
    options = ["--port", port, "--memory-mb", "500", "--disk-mb", "500", *options]
    run = fault_run.Run(fault_run.parse(options), {})
    run.options.own_disks = False
    try:
        run.start()
        is_broken, seen = trial(run)
        status = int(is_broken)
    except Exception as error:
        traceback.print_exc()
        status, seen = 2, repr(error)
    finally:
        run.close()
        shutil.rmtree(run.dir)
    print(f"{('held', 'BROKEN', 'could not tell')[status]}: {seen}")
    sys.exit(status)
