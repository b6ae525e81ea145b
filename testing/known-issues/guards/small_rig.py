"""A small cluster with tokens on loopback, and plain clients for HTTP and the binary protocol."""

import base64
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


def change(page, record): return struct.pack("<QH", page, len(record)) + record
def image(page, data): return change(page, b"\0" + data.ljust(8192, b"\0"))
def patch(page, offset, data): return change(page, struct.pack("<BH", 1, offset) + data)
def add(page, offset, value): return change(page, struct.pack("<BHQ", 2, offset, value))
def shift(page, offset, data): return change(page, struct.pack("<BH", 3, offset) + data)
def drop(page, last): return change(page, struct.pack("<BQ", 4, last))


def entry(lsn, changes, unix_ms=None):
    if unix_ms is None:
        return struct.pack("<QI", lsn, len(changes)) + b"".join(changes)
    return struct.pack("<QIQ", lsn, 2**31 + len(changes), unix_ms) + b"".join(changes)


def digest_after(digest, entries):
    for each in entries:
        digest = xxh3(each, len(each), digest)
    return digest


class Cluster:
    def __init__(self, port, servers=1, memory_mb=500, disk_mb=300, server_flags=(), controller_flags=()):
        self.port = port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
        self.dir, self.processes, self.commands = tempfile.mkdtemp(prefix="guards-"), {}, {}
        self.url, self.store = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port}"
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("TIDEWELL_", "AWS_"))} | {
            "AWS_ENDPOINT_URL": self.store, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "operator", "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "NO_PROXY": "*", "TIDEWELL_SHARED_CORES": "true", "RUST_BACKTRACE": "1"}
        self.options = servers, memory_mb, disk_mb, server_flags, controller_flags

    def __enter__(self):
        try:
            self.begin(*self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def begin(self, servers, memory_mb, disk_mb, server_flags, controller_flags):
        port, self.keys = self.port, f"{self.dir}/keys"
        self.run("token", "keys", "--dir", self.keys)
        self.admin = self.token("admin")
        with open(f"{self.keys}/admin", "w") as file:
            file.write(self.admin)
        access = ["--token-file", f"{self.keys}/admin", "--token-keys", f"{self.keys}/token.pub"]
        self.start("store", "emulator", "--dir", f"{self.dir}/store", "--listen", f"127.0.0.1:{port}")
        label = self.run("init", "--store", "s3://tidewell")
        self.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", label)[0]
        self.start("c", "controller", "--dir", f"{self.dir}/c", "--listen", f"127.0.0.1:{port + 1}",
                   *access, *controller_flags)
        for n in range(servers):
            self.start(f"s{n}", "server", "--id", n, "--dir", f"{self.dir}/s{n}", "--controller", self.url,
                       "--store", "s3://tidewell", "--listen", f"127.0.0.1:{port + 2 + 2 * n}",
                       "--http-listen", f"127.0.0.1:{port + 3 + 2 * n}", "--memory-mb", memory_mb,
                       "--disk-mb", disk_mb, *access, *server_flags)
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
                              timeout=60, check=True).stdout

    def token(self, *scope, lifetime="2h"):
        return self.run("token", "issue", *scope, "--lifetime", lifetime, "--dir", self.keys).strip()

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

    def log(self, name): return open(f"{self.dir}/{name}.log", errors="replace").read()
    def dead(self): return [name for name, it in self.processes.items() if it.poll() is not None]

    def memory_mb(self, name="s0", field="VmHWM"):
        status = open(f"/proc/{self.processes[name].pid}/status").read()
        return round(int(re.search(field + r":\s+(\d+)", status)[1]) * 1024 / 1e6)

    def cpu_seconds(self, name="s0"):
        fields = open(f"/proc/{self.processes[name].pid}/stat").read().rsplit(")")[-1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def http(self, method, path, body=None, token=None, timeout=40):
        """Follows redirects. Gives the status, and the JSON or else the bytes."""
        url = path if path.startswith("http") else self.url + path
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        token = self.admin if token is None else token
        for _ in range(8):
            parts = urllib.parse.urlsplit(url)
            assert parts.hostname == "127.0.0.1" and 0 <= parts.port - self.port < 20, url
            connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
            headers = {"Content-Type": "application/json"}
            if token and parts.port != self.port:
                headers["Authorization"] = f"Bearer {token}"
            try:
                connection.request(method, parts.path + "?" * bool(parts.query) + parts.query, data, headers)
                reply = connection.getresponse()
                answer = reply.read()
            finally:
                connection.close()
            if reply.status != 307:
                break
            url = urllib.parse.urljoin(url, reply.headers["location"])
        is_json = "json" in reply.headers.get("content-type", "") and answer
        return reply.status, json.loads(answer) if is_json else answer

    def create(self, name, settings=None, server=0):
        body = {"server": server} | ({"settings": settings} if settings else {})
        for _ in range(50):
            status, answer = self.http("PUT", f"/v1/tenants/{name}", body)
            if status not in (429, 503):
                break
            time.sleep(0.2)
        assert status in (200, 201), answer
        return answer

    def state(self, name): return self.http("GET", f"/v1/tenants/{name}")[1]


class Client:
    """One connection of the binary protocol, for one tenant. `beside` shares another client's connection."""

    def __init__(self, cluster, name, token=None, beside=None):
        self.name, self.route = name, cluster.http("GET", f"/v1/tenants/{name}/route")[1]
        if beside:
            self.socket, self.file = beside.socket, beside.file
        else:
            host, port = self.route["address"].split(":")
            self.socket = socket.create_connection((host, int(port)), timeout=90)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket.sendall(GREETING)
            self.file = self.socket.makefile("rb")
            assert self.file.read(12) == GREETING
        answer = self.call(TOKEN, (token or cluster.token("write", name)).encode())
        assert answer[0] == "ok", answer
        self.mark = (0, 0)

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
        if kind == 0xFF:
            return number, CODES[body[0]], body[50 if body[1] else 2:].decode()
        return number, "ok", body

    def call(self, kind, body):
        self.socket.sendall(frame(kind, body, LAST))
        while (answer := self.receive())[0] not in (0, LAST):
            pass
        return answer[1:]

    def sync(self):
        code, body = self.call(WATCH, self.target(0) + struct.pack("<Q", 0))
        if code == "ok":
            self.mark = struct.unpack_from("<QQ", body, 8)
        return code

    def append(self, entries, wait_ms=20000):
        end = struct.unpack_from("<Q", entries[-1])[0], digest_after(self.mark[1], entries)
        head = self.target(wait_ms) + struct.pack("<QQQ", *self.mark, end[1])
        answer = self.call(APPEND, head + b"".join(entries))
        if answer[0] == "ok":
            self.mark = end
        return answer

    def part(self, encoded, number, after, is_last, wait_ms=20000):
        """Also gives the digest after the part."""
        end = digest_after(after, [encoded])
        head = self.target(wait_ms) + struct.pack("<QQQQHB", *self.mark, end, after, number, is_last)
        answer = self.call(PART, head + encoded)
        if answer[0] == "ok" and is_last:
            self.mark = struct.unpack_from("<Q", encoded)[0], end
        return *answer, end

    def flush(self, wait_ms=20000): return self.call(FLUSH, self.target(wait_ms) + struct.pack("<QQ", *self.mark))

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


def signer(cluster):
    """A function that signs claims with the cluster's key, as any JWT library does."""
    import ctypes as c
    crypto = c.CDLL("libcrypto.so.3")
    crypto.EVP_PKEY_new_raw_private_key.restype = crypto.EVP_MD_CTX_new.restype = c.c_void_p
    seed = base64.b64decode("".join(open(f"{cluster.keys}/token.key").read().split("-----")[2].split()))[-32:]
    key = c.c_void_p(crypto.EVP_PKEY_new_raw_private_key(1087, None, seed, c.c_size_t(32)))  # Ed25519
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")

    def sign(claims):
        message = text(b'{"alg":"EdDSA"}') + b"." + text(json.dumps(claims).encode())
        context, signature = c.c_void_p(crypto.EVP_MD_CTX_new()), c.create_string_buffer(64)
        assert crypto.EVP_DigestSignInit(context, None, None, None, key) == 1
        assert crypto.EVP_DigestSign(context, signature, c.byref(c.c_size_t(64)), message, c.c_size_t(len(message))) == 1
        crypto.EVP_MD_CTX_free(context)
        return (message + b"." + text(signature.raw)).decode()

    return sign
