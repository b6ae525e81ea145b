"""What the scripts that load one server add to `scenario.py`: its figures, and a faster client.

The rig's relays are too slow for these loads, so the clients and the server bypass them. Entries are
built as bytes, so that a script can make millions of changes in a moment.
"""

import contextlib
import os
import re
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import directed_rig
from basics import xxh3
from log_entries import PAGE
from scenario import FIRST_PORT, Cluster, cluster
from wire import APPEND, FLUSH, READ

RETRYABLE = "not_yet_ingested", "unavailable", "overloaded", "moved", "rate_limited"
WIRE_PORT, HTTP_PORT = FIRST_PORT + 75, FIRST_PORT + 85


def change(page: int, record: bytes) -> bytes:
    return struct.pack("<QH", page, len(record)) + record


def image(page: int, data: bytes) -> bytes:
    return change(page, b"\0" + data.ljust(PAGE, b"\0"))


def patch(page: int, offset: int, data: bytes) -> bytes:
    return change(page, struct.pack("<BH", 1, offset) + data)


def add(page: int, offset: int, value: int) -> bytes:
    return change(page, struct.pack("<BHQ", 2, offset, value))


def entry(lsn: int, changes: Sequence[bytes]) -> bytes:
    return struct.pack("<QI", lsn, len(changes)) + b"".join(changes)


def pages_of(answer: bytes) -> list[bytes]:
    return [answer[at : at + PAGE] for at in range(9, len(answer), PAGE + 1)]


class Client(directed_rig.Tenant):
    def connect(self) -> "Client":
        super().connect(f"127.0.0.1:{WIRE_PORT}")
        self.socket.settimeout(90)
        return self

    def another(self) -> "Client":
        return Client(self.run, self.name, create=False)

    def try_append(self, entries: Sequence[bytes], seconds: float = 120) -> str:
        """Repeats the append while it is refused as retryable."""
        digest, deadline = self.mark[1], time.monotonic() + seconds
        for each in entries:
            digest = xxh3(each, len(each), digest)
        body = struct.pack("<QQQ", *self.mark, digest) + b"".join(entries)
        while (code := self.call(APPEND, body, wait_ms=20_000)[0]) in RETRYABLE:
            if time.monotonic() >= deadline:
                break
            time.sleep(0.05)
        if code == "ok":
            self.mark = struct.unpack_from("<Q", entries[-1])[0], digest
        return code

    def append(self, *entries: bytes) -> None:
        assert (code := self.try_append(entries)) == "ok", code

    def write(self, changes: Sequence[bytes]) -> None:
        self.append(entry(self.mark[0] + 1, changes))

    def flush(self) -> None:
        code, message = self.call(FLUSH, struct.pack("<QQ", *self.mark), wait_ms=60_000)
        assert code == "ok", message

    def read_frame(self, lsn: int, pages: Sequence[int], wait_ms: int = 1000) -> bytes:
        return self.frame(READ, struct.pack(f"<Q{len(pages)}Q", lsn, *pages), wait_ms=wait_ms)

    def read(self, lsn: int, pages: Sequence[int], wait_ms: int = 1000) -> tuple[str, Any]:
        """Returns "ok" and the pages, or the error's code and its body."""
        self.socket.sendall(self.read_frame(lsn, pages, wait_ms))
        code, body = self.take()
        return code, pages_of(body) if code == "ok" else body


class Server:
    def __init__(self, run: Cluster) -> None:
        self.run, self.node = run, run.servers[0]

    def create(self, name: str, **settings: object) -> Client:
        return Client(self.run, name, **settings)

    def post(self, name: str, verb: str, seconds: float = 120) -> str:
        url = f"{self.run.urls}/v1/tenants/{name}/{verb}"
        return self.run.cluster.request("POST", url, None, seconds)[0]

    def must_post(self, name: str, verb: str) -> None:
        assert directed_rig.until(20, lambda: self.post(name, verb) == "ok"), f"{verb} {name}"

    def set_store(self, **faults: object) -> None:
        self.run.set_faults("faults", faults)

    def metrics(self) -> dict[str, float]:
        code, text = directed_rig.http(self.run, "GET", "/metrics", base=self.node.status_url)
        assert code == "ok", code
        found = re.findall(r"^tidewell_(\S+) (\S+)$", text.decode(), re.MULTILINE)
        return {name: float(value) for name, value in found}

    def crowd_out_a_tail(self, tenant: Client) -> None:
        """Pauses compaction, and patches unread pages until one loses its tail. Till then a tenant keeps them all."""
        paused = {"paused": True}
        assert directed_rig.http(self.run, "PUT", "/v1/compaction", paused, self.node.status_url)[0] == "ok"
        for _ in range(100):
            tenant.write([patch(page, 0, os.urandom(4000)) for page in range(200_000, 202_000)])
            tenant.flush()
            if self.metrics()["shed_tails_total"]:
                return
        raise AssertionError("no tail was shed")

    def peak_mb(self) -> int:
        status = Path(f"/proc/{self.node.process.pid}/status").read_text()
        return round(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024 / 1e6)


@contextlib.contextmanager
def one_server(
    memory_mb: int = 500, disk_mb: int = 300, make_directory: Callable[[], str] | None = None
) -> Iterator[Server]:
    """The rig enters a new mount namespace, so a disk is mounted only afterwards, by `make_directory`."""

    def prepare(run: Cluster) -> None:
        node = run.servers[0]
        del node.env["AWS_ENDPOINT_URL"]
        if make_directory:
            node.command[node.command.index("--dir") + 1] = make_directory()

    flags = "--memory-mb", str(memory_mb), "--disk-mb", str(disk_mb)
    with cluster(*flags, prepare=prepare) as run:
        first = run.servers[0].process
        yield Server(run)
        assert run.servers[0].process is first and first.poll() is None, "a crash is another bug"
