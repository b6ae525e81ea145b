"""A small cluster on loopback, and plain clients for HTTP and the binary protocol."""

import http.client
import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing/promise-check")
from basics import xxh3
from wire import CODES, GREETING, frame

BIN = os.environ["TIDEWELL_BIN"]
CONTROL = "--control" in sys.argv
LAST = 2**64 - 1
PING, READ, APPEND, FLUSH, WATCH, TOKEN, PART, CHANGED, LOCK = range(1, 10)
RETRYABLE = "not_yet_ingested", "unavailable", "overloaded", "moved", "rate_limited"


def change(page, record): return struct.pack("<QH", page, len(record)) + record
def image(page, data): return change(page, b"\0" + data.ljust(8192, b"\0"))
def patch(page, offset, data): return change(page, struct.pack("<BH", 1, offset) + data)
def add(page, offset, value): return change(page, struct.pack("<BHQ", 2, offset, value))
def shift(page, offset, data): return change(page, struct.pack("<BH", 3, offset) + data)
def drop(page, last): return change(page, struct.pack("<BQ", 4, last))
def entry(lsn, changes): return struct.pack("<QI", lsn, len(changes)) + b"".join(changes)


def digest_after(digest, entries):
    for each in entries:
        digest = xxh3(each, len(each), digest)
    return digest


class Cluster:
    def __init__(self, port, servers=1, memory_mb=500, disk_mb=300, server_flags=()):
        self.port = port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
        self.dir, self.processes, self.commands = tempfile.mkdtemp(prefix="rates-"), {}, {}
        self.url, self.store = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port}"
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("TIDEWELL_", "AWS_"))} | {
            "AWS_ENDPOINT_URL": self.store, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "operator", "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "NO_PROXY": "*", "TIDEWELL_SHARED_CORES": "true", "RUST_BACKTRACE": "1"}
        self.options = servers, memory_mb, disk_mb, server_flags

    def __enter__(self):
        try:
            self.begin(*self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def begin(self, servers, memory_mb, disk_mb, server_flags):
        port = self.port
        self.start("store", "emulator", "--dir", f"{self.dir}/store", "--listen", f"127.0.0.1:{port}")
        label = self.run("init", "--store", "s3://tidewell")
        self.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", label)[0]
        self.start("c", "controller", "--dir", f"{self.dir}/c", "--listen", f"127.0.0.1:{port + 1}")
        for n in range(servers):
            self.start(f"s{n}", "server", "--id", n, "--dir", f"{self.dir}/s{n}", "--controller", self.url,
                       "--store", "s3://tidewell", "--listen", f"127.0.0.1:{port + 2 + 2 * n}",
                       "--http-listen", f"127.0.0.1:{port + 3 + 2 * n}", "--memory-mb", memory_mb,
                       "--disk-mb", disk_mb, *server_flags)
        for _ in range(200):
            status, listed = self.http("GET", "/v1/servers")
            if status == 200 and sum(it["health"] == "well" for it in listed) == servers:
                return
            time.sleep(0.1)
        raise RuntimeError("the cluster did not start")

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill(), process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments):
        return subprocess.run([BIN, *arguments], env=self.env, capture_output=True, text=True,
                              timeout=120, check=True).stdout

    def start(self, name, *arguments):
        arguments = self.commands[name] = arguments or self.commands[name]
        with open(f"{self.dir}/{name}.out", "w") as out, open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([BIN, *map(str, arguments)], env=self.env, stdout=out, stderr=log)
        for _ in range(600):
            if "ready" in open(f"{self.dir}/{name}.out").read():
                return
            if self.processes[name].poll() is not None:
                break
            time.sleep(0.05)
        raise RuntimeError(f"{name} did not start: {self.log(name)[-500:]}")

    def kill(self, name): self.processes[name].kill(), self.processes[name].wait()
    def log(self, name): return open(f"{self.dir}/{name}.log", errors="replace").read()
    def dead(self): return [name for name, it in self.processes.items() if it.poll() is not None]

    def memory_mb(self, name="s0", field="VmHWM"):
        status = open(f"/proc/{self.processes[name].pid}/status").read()
        return round(int(re.search(field + r":\s+(\d+)", status)[1]) * 1024 / 1e6)

    def metrics(self, server=0):
        text = self.http("GET", f"http://127.0.0.1:{self.port + 3 + 2 * server}/metrics")[1].decode()
        return {name: float(value) for name, value in re.findall(r"^tidewell_(\S+) (\S+)$", text, re.MULTILINE)}

    def http(self, method, path, body=None, timeout=120):
        """Follows redirects. Gives the status, and the JSON or else the bytes."""
        url = path if path.startswith("http") else self.url + path
        data = None if body is None else json.dumps(body).encode()
        for _ in range(8):
            parts = urllib.parse.urlsplit(url)
            assert parts.hostname == "127.0.0.1" and 0 <= parts.port - self.port < 20, url
            connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
            try:
                target = parts.path + "?" * bool(parts.query) + parts.query
                connection.request(method, target, data, {"Content-Type": "application/json"})
                reply = connection.getresponse()
                answer = reply.read()
            finally:
                connection.close()
            if reply.status != 307:
                break
            url = urllib.parse.urljoin(url, reply.headers["location"])
        is_json = "json" in reply.headers.get("content-type", "") and answer
        return reply.status, json.loads(answer) if is_json else answer

    def ask(self, method, path, body=None):
        """Repeats a request that is refused as retryable, and demands that it succeeds."""
        for _ in range(100):
            status, answer = self.http(method, path, body)
            if status not in (429, 503):
                break
            time.sleep(0.2)
        assert status < 300, (path, answer)
        return answer

    def create(self, name, settings=None, server=0):
        self.ask("PUT", f"/v1/tenants/{name}", {"server": server} | ({"settings": settings} if settings else {}))
        return Client(self, name)

    def post(self, name, verb, body=None): return self.ask("POST", f"/v1/tenants/{name}/{verb}", body)
    def state(self, name): return self.ask("GET", f"/v1/tenants/{name}")
    def objects(self, prefix): return self.ask("GET", f"{self.store}/_emulator/objects?prefix={prefix}")


class Client:
    """One connection of the binary protocol, for one tenant."""

    def __init__(self, cluster, name):
        self.name, self.route, self.mark = name, cluster.ask("GET", f"/v1/tenants/{name}/route"), (0, 0)
        host, port = self.route["address"].split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=90)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(GREETING)
        self.file = self.socket.makefile("rb")
        if self.file.read(12) != GREETING:
            raise ConnectionError("the server sent no greeting")

    def target(self, wait_ms):
        numbers = struct.pack("<QQI", self.route["incarnation"], self.route["generation"], wait_ms)
        return bytes([len(self.name)]) + self.name.encode() + numbers

    def receive(self):
        """The id, `ok` or the error's name, and the body or the message."""
        header = self.file.read(22)
        if len(header) < 22:
            raise ConnectionError("the server closed the connection")
        length, kind, _, number = struct.unpack_from("<IBBQ", header)
        body = self.file.read(length)
        if len(body) < length:
            raise ConnectionError("the server closed the connection")
        if kind == 0xFF:
            return number, CODES[body[0]], body[50 if body[1] else 2:].decode()
        return number, "ok", body

    def call(self, kind, body, flags=0):
        self.socket.sendall(frame(kind, body, LAST, flags))
        while (answer := self.receive())[0] not in (0, LAST):
            pass
        return answer[1:]

    def try_append(self, entries, seconds=120):
        """Repeats the append while it is refused as retryable."""
        end = struct.unpack_from("<Q", entries[-1])[0], digest_after(self.mark[1], entries)
        body = self.target(20000) + struct.pack("<QQQ", *self.mark, end[1]) + b"".join(entries)
        deadline = time.monotonic() + seconds
        while (answer := self.call(APPEND, body))[0] in RETRYABLE and time.monotonic() < deadline:
            time.sleep(0.05)
        if answer[0] == "ok":
            self.mark = end
        return answer

    def append(self, *entries):
        answer = self.try_append(entries)
        assert answer[0] == "ok", answer

    def write(self, changes): self.append(entry(self.mark[0] + 1, changes))

    def flush(self):
        answer = self.call(FLUSH, self.target(60000) + struct.pack("<QQ", *self.mark))
        assert answer[0] == "ok", answer

    def read(self, lsn, pages, wait_ms=1000):
        code, body = self.call(READ, self.target(wait_ms) + struct.pack(f"<Q{len(pages)}Q", lsn, *pages))
        return code, [body[9 + 8193 * n:8201 + 8193 * n] for n in range(len(pages))] if code == "ok" else body

    def close(self): self.file.close(), self.socket.close()


def verdict(check):
    """`check` gives whether it saw the bug, and a line that says what it saw."""
    try:
        is_bug, line = check()
    except Exception as error:
        traceback.print_exc()
        print(f"could not tell: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_bug else "held: ") + line)
    sys.exit(int(is_bug))
