"""What the directed checks share: a fresh cluster, and a bare client."""

import contextlib
import json
import random
import shutil
import socket
import struct
import time

import fault_run
from basics import crc32c, now
from index_format import split_index
from log_entries import PAGE, encode
from nodes import Node
from wire import APPEND, CODES, FLUSH, GREETING, HEADER_BYTES, READ, TOKEN, frame, parse_header

CHECKS = {}


def check(work):
    CHECKS[work.__name__] = work


def promise(holds, what):
    print(f"  {'held' if holds else 'BROKEN'}: {what}", flush=True)
    if not holds:
        promise.broken = True
        print(f"violated: {promise.check}: {what}")


@contextlib.contextmanager
def cluster(*arguments, weather={}, own_disks=False):
    options = fault_run.parse(
        ["--port", str(cluster.port), "--memory-mb", "500,500", "--disk-mb", "500,500", *arguments]
    )
    assert options.own_disks or not own_disks, "this check needs root"
    options.own_disks = own_disks
    run = fault_run.Run(options, weather)
    try:
        run.start()
        yield run
        promise(not run.violations, f"the driver saw nothing wrong {dict(run.violations) or ''}")
    finally:
        run.close()
        shutil.rmtree(run.dir)


def http(run, method, path, body=None, base=None):
    code, data = run.cluster.request(
        method, (base or run.cluster.urls[0]) + path, None if body is None else json.dumps(body), 30
    )
    return code, json.loads(data) if data[:1] in (b"{", b"[") and "/pages/" not in path else data


def until(seconds, holds):
    """How long it took until `holds()`, or None."""
    began = now()
    while not holds():
        if now() > began + seconds:
            return None
        time.sleep(0.1)
    return round(now() - began, 1) or 0.01


def content(page, version=0):
    return random.Random(page * 1000 + version).randbytes(PAGE)


class Tenant:
    """A bare client with one connection, which keeps its route until it is told to look again."""

    def __init__(self, run, name, server=0, token=None, create=True, **settings):
        self.run, self.name, self.mark, self.token = run, name, (0, 0), token or run.cluster.token
        if create:
            assert (
                run.ask("PUT", f"/v1/tenants/{name}", 30, {"server": server, "settings": settings})[
                    0
                ]
                == "ok"
            )
        self.connect()

    def connect(self, address=None):
        self.route = json.loads(self.run.ask("GET", f"/v1/tenants/{self.name}/route", 30)[1])
        host, port = (address or self.route["address"]).rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), 40, ("127.0.0.10", 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.run.cluster.tls:
            self.socket = self.run.cluster.tls.wrap_socket(self.socket, server_hostname=host)
        self.file = self.socket.makefile("rb")
        self.socket.sendall(GREETING), self.file.read(12)
        if self.token:
            self.socket.sendall(frame(TOKEN, self.token.encode())), self.take()
        return self

    def frame(self, kind, body, number=1, wait_ms=5000, flags=0):
        body = (
            bytes([len(self.name)])
            + self.name.encode()
            + struct.pack("<QQI", self.route["incarnation"], self.route["generation"], wait_ms)
            + body
        )
        return frame(kind, body, number, flags)

    def take(self):
        length, kind, self.number, crc = parse_header(self.file.read(HEADER_BYTES))
        body = self.file.read(length)
        assert crc == crc32c(body), "a frame's body has a wrong CRC"
        return CODES[body[0]] if kind == 0xFF else "ok", body

    def call(self, kind, body, **options):
        self.socket.sendall(self.frame(kind, body, **options))
        return self.take()

    def write(self, pages, version=0, dated=None, **options):
        data, digest = encode(
            [(self.mark[0] + 10, [(page, b"\0" + content(page, version)) for page in pages])],
            self.mark[1],
            dated,
        )
        code, _ = self.call(APPEND, struct.pack("<QQQ", *self.mark, digest) + data, **options)
        if code == "ok":
            self.mark = self.mark[0] + 10, digest
        return code

    def fill(self, count):
        for first in range(0, count, 1000):
            assert until(60, lambda: self.write(range(first, min(count, first + 1000))) == "ok")
        assert until(60, lambda: self.flush() == "ok")

    def flush(self):
        return self.call(FLUSH, struct.pack("<QQ", *self.mark))[0]

    def read(self, page, lsn=None):
        code, body = self.call(READ, struct.pack("<QQ", self.mark[0] if lsn is None else lsn, page))
        return body[9:] if code == "ok" else code

    def post(self, verb, body=None):
        return http(self.run, "POST", f"/v1/tenants/{self.name}/{verb}", body)

    def owner(self):
        code, route = http(self.run, "GET", f"/v1/tenants/{self.name}/route")
        return (
            code == "ok" and not route.get("unconfirmed") and (route["server"], route["generation"])
        )


def keys_under(run, prefix):
    """Under index/, the head is the first."""
    return [each["key"] for each in json.loads(run.emulator("GET", f"objects?prefix={prefix}"))]


def page_data(run, name):
    """The keys of a name that tell of its pages."""
    objects = keys_under(run, f"objects/{name}/") + keys_under(run, f"heat/{name}/")
    return [key for key in objects if "/borrowers/" not in key] + [
        key
        for key in keys_under(run, f"index/{name}/")
        if split_index(run.emulator("GET", f"object?key={key}") or bytes(4))[0]
    ]


def wipe_and_restart(run, nodes):
    with contextlib.ExitStack() as stack:
        [stack.enter_context(node.busy) for node in nodes]
        for act in Node.kill, Node.wipe, Node.start:
            [act(node) for node in nodes]


def downloaded(run):
    stats = json.loads(run.emulator("GET", "stats"))["clients"]["server-0"]
    return stats["gets"], stats["get_bytes"]
