"""The rig of the scripts here and in testing/known-issues: a small cluster of real processes.

A script calls `finish` with a function that returns whether it saw its bug, and what it saw. The exit
status is then 1 for the bug, 0 if the promise held, and 2 if the script could not tell.
`scripts/known-issues` runs them. A cluster uses the 100 ports from $FIRST_PORT.
"""

import contextlib
import json
import os
import shutil
import signal
import sqlite3
import struct
import subprocess
import sys
import traceback
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

import directed_rig
import fault_run
from log_entries import encode
from rig import BIN
from wire import APPEND

CONTROL = "--control" in sys.argv
FIRST_PORT = int(os.environ.get("FIRST_PORT", "21000"))
LIVE = "s3://tidewell"
RETRYABLE = ("unavailable", "overloaded", "disconnected", "moved")


class Cluster(fault_run.Run):
    def cli(
        self, *arguments: object, check: bool = True, env: dict[str, str] | None = None
    ) -> subprocess.CompletedProcess[str]:
        command = [BIN, *map(str, arguments)]
        env = self.env | {"TIDEWELL_URL": self.urls} | (env or {})
        done = subprocess.run(
            command, env=env, input="", capture_output=True, text=True, timeout=120, check=False
        )
        assert not (check and done.returncode), done.stderr
        return done

    def answer(self, method: str, path: str, body: object = None) -> tuple[str, Any]:
        """The first answer to a request under /v1/ that is not retryable."""
        answers = []

        def is_final() -> bool:
            answers.append(directed_rig.http(self, method, f"/v1/{path}", body))
            return answers[-1][0] not in RETRYABLE

        assert directed_rig.until(60, is_final), f"{method} {path}: {answers[-1]}"
        return answers[-1]

    def must(self, method: str, path: str, body: object = None) -> Any:
        code, answer = self.answer(method, path, body)
        assert code == "ok", f"{method} {path}: {answer}"
        return answer

    def objects(self, prefix: str) -> dict[str, int]:
        """The size of each object. Under index/, the head is the first."""
        listed = json.loads(self.emulator("GET", f"objects?prefix={prefix}"))
        return {each["key"]: each["size"] for each in listed}

    def flip_bit(self, key: str, offset: int) -> None:
        damaged = bytearray(self.emulator("GET", f"object?key={key}"))
        damaged[offset] ^= 1
        self.emulator("PUT", f"object?key={key}", bytes(damaged))

    def uri(self, tenant: str) -> str:
        return f"file:{tenant}?vfs=tidewell&url={self.urls}"

    def connect(self, tenant: str, timeout: float = 5) -> sqlite3.Connection:
        load_extension()
        options = {"isolation_level": None, "check_same_thread": False}
        return sqlite3.connect(self.uri(tenant), uri=True, timeout=timeout, **options)


class Tenant(directed_rig.Tenant):
    @classmethod
    def open(cls, run: Cluster, name: str) -> "Tenant":
        state, tenant = run.must("GET", f"tenants/{name}"), cls(run, name, create=False)
        tenant.mark = state["ingested_lsn"], int(state["digest"], 16)
        return tenant

    def append(self, *entries: list[tuple[int, bytes]]) -> str:
        """Sends one append, whose entries are ten LSNs apart."""
        numbered = [(self.mark[0] + 10 * n, changes) for n, changes in enumerate(entries, 1)]
        data, digest = encode(numbered, self.mark[1], None)
        code, _ = self.call(APPEND, struct.pack("<QQQ", *self.mark, digest) + data, wait_ms=30_000)
        if code == "ok":
            self.mark = numbered[-1][0], digest
        return code

    def must(self, method: str, path: str = "", body: object = None) -> Any:
        return self.run.must(method, f"tenants/{self.name}{path}", body)

    def branch(self, name: str, **body: object) -> "Tenant":
        self.run.must("POST", f"tenants/{name}/branch", {"parent": self.name, **body})
        return Tenant.open(self.run, name)


def drop(first: int, last: int) -> tuple[int, bytes]:
    return first, struct.pack("<BQ", 4, last)


def load_extension() -> None:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(os.environ["TIDEWELL_SQLITE"])


@contextlib.contextmanager
def cluster(
    *flags: str, servers: int = 1, prepare: Callable[[Cluster], object] = lambda _: None
) -> Iterator[Cluster]:
    """`flags` are those of fault_run.py. `prepare` may change the nodes' commands before they start."""
    sizes = ",".join(["500"] * servers)
    defaults = f"--port {FIRST_PORT} --memory-mb {sizes} --disk-mb {sizes} --flush-seconds 60"
    options = fault_run.parse([*defaults.split(), "--grace-seconds", "604800", *flags])
    options.own_disks = False
    run = Cluster(options, {})
    try:
        prepare(run)
        run.start()
        yield run
    finally:
        run.close()
        shutil.rmtree(run.dir)


def finish(check: Callable[[], tuple[object, str]]) -> NoReturn:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, seen = check()
        status = int(bool(is_broken))
    except Exception as error:
        traceback.print_exc()
        status, seen = 2, repr(error)
    print(f"{('held', 'BROKEN', 'could not tell')[status]}: {' '.join(seen.split())}", flush=True)
    # A script's own threads may still be waiting for the cluster.
    os._exit(status)
