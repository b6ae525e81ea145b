"""A small cluster of real processes, with a gateway before the store that a script can steer."""

import base64
import hashlib
import hmac
import http.client
import http.server
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from urllib.parse import parse_qsl, quote, unquote, urljoin, urlsplit

BIN = os.environ["TIDEWELL_BIN"]
CONTROL = "--control" in sys.argv
SECRET = "tidewell-emulator"


def exchange(method, url, body=None, headers={}, timeout=30):
    parts = urlsplit(url)
    link = http.client.HTTPConnection(parts.hostname, parts.port, timeout=timeout)
    try:
        link.request(method, parts.path + "?" * bool(parts.query) + parts.query, body, headers)
        reply = link.getresponse()
        return reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read()
    except (OSError, http.client.HTTPException) as why:
        return 0, {}, repr(why).encode()
    finally:
        link.close()


def call(method, url, body=None, timeout=30):
    """Sends JSON and follows redirects. The status is 0 if no answer came."""
    body = None if body is None else json.dumps(body).encode()
    for _ in range(8):
        status, headers, data = exchange(method, url, body, {"content-type": "application/json"} if body else {}, timeout)
        if status != 307:
            break
        url = urljoin(url, headers["location"])
    return status, data


def until(seconds, holds, pause=0.2):
    end = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def content(page, version=0):
    return random.Random(page * 1000 + version).randbytes(8192)


def xml(status, text):
    return status, {"content-type": "application/xml", "x-amz-request-id": "1"}, text.encode()


def refusal(status, code):
    return xml(status, f"<Error><Code>{code}</Code><Message>The request was not carried out.</Message></Error>")


class Request(http.server.BaseHTTPRequestHandler):
    """One request at the gateway. `Rig.rule` returns a reply, None to pass it on, or False to hang up."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle_expect_100(self):
        return True  # The body is asked for only when it is wanted.

    def body(self):
        if self.taken is None:
            if "expect" in self.headers:
                self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            length = int(self.headers.get("content-length", 0))
            self.taken = self.rfile.read(length)
            if len(self.taken) < length:
                raise ConnectionError
        return self.taken

    def forward(self):
        return exchange(self.command, self.server.rig.direct + self.path, self.body(), dict(self.headers), 120)

    def reply(self, status, headers, data):
        if self.command != "HEAD":
            headers = headers | {"content-length": len(data)}
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items() if name != "transfer-encoding")
        self.wfile.write(f"HTTP/1.1 {status} Reply\r\n{lines}\r\n".encode() + data)

    def serve(self):
        parts, self.taken = urlsplit(self.path), None
        self.key = "".join(unquote(parts.path).split("/", 2)[2:])
        self.query = dict(parse_qsl(parts.query, keep_blank_values=True))
        signer = re.search(r"Credential=([^/]+)/", self.headers.get("authorization", "") + unquote(parts.query))
        self.sender = signer and signer[1]
        answer = self.server.rig.rule(self)
        answer = self.forward() if answer is None else answer
        if answer and answer[0]:
            self.body()
            self.reply(*answer)
        else:
            self.close_connection = True

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_):
        pass


class Gateway(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            traceback.print_exc()


class Rig:
    def __init__(self, port):
        self.port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
        for number in range(self.port, self.port + 40):  # No request may reach another program.
            socket.create_server(("127.0.0.1", number)).close()
        self.dir, self.processes = tempfile.mkdtemp(prefix="tidewell-store-"), {}
        self.direct, self.endpoint, self.url = (f"http://127.0.0.1:{self.port + n}" for n in range(3))
        self.store, self.rule = "s3://tidewell", lambda request: None
        self.records, self.controller_flags, self.server_flags = ["--dir", "controller"], [], []
        self.env = {name: value for name, value in os.environ.items()
                    if not name.startswith(("AWS_", "TIDEWELL_", "MINIO_", "ETCD")) and "proxy" not in name.lower()}
        self.env |= dict(AWS_ENDPOINT_URL=self.endpoint, AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1",
                         AWS_ACCESS_KEY_ID="operator", AWS_SECRET_ACCESS_KEY=SECRET,
                         TIDEWELL_URL=self.url, TIDEWELL_SHARED_CORES="true")
        gateway = Gateway(("127.0.0.1", self.port + 1), Request)
        gateway.rig = self
        threading.Thread(target=gateway.serve_forever, daemon=True).start()

    def spawn(self, name, command, health, env={}):
        """Returns whether the process became ready. A variable that is None is left out."""
        env = {key: value for key, value in (self.env | env).items() if value is not None}
        with open(f"{self.dir}/{name}.log", "ab") as log:
            process = self.processes[name] = subprocess.Popen(
                list(map(str, command)), env=env, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        is_settled = until(60, lambda: process.poll() is not None or call("GET", health, timeout=2)[0] == 200, 0.1)
        return is_settled and process.poll() is None

    def log(self, name):
        return open(f"{self.dir}/{name}.log", errors="replace").read()

    def cli(self, *arguments, env={}, timeout=120):
        return subprocess.run([BIN, *map(str, arguments)], env=self.env | env, cwd=self.dir, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout)

    def emulator(self):
        assert self.spawn("store", [BIN, "emulator", "--dir", "store", "--listen", self.direct[7:]], self.direct + "/readyz")

    def minio(self, program):
        env = dict(MINIO_ROOT_USER="operator", MINIO_ROOT_PASSWORD=SECRET, MINIO_BROWSER="off", MINIO_UPDATE="off", HOME=self.dir)
        command = [program, "server", "--quiet", "--address", self.direct[7:], f"{self.dir}/minio"]
        assert self.spawn("minio", command, self.direct + "/minio/health/ready", env), self.log("minio")
        assert until(30, lambda: self.s3("PUT", "/tidewell")[0] in (200, 409))

    def controller(self):
        command = [BIN, "controller", *self.records, "--listen", self.url[7:], *self.controller_flags]
        assert self.spawn("controller", command, self.url + "/healthz"), self.log("controller")

    def server_url(self, n):
        return f"http://127.0.0.1:{self.port + 4 + 2 * n}"

    def server(self, n, env={}):
        command = [BIN, "server", "--id", n, "--dir", f"server-{n}", "--controller", self.url, "--store", self.store,
                   "--listen", f"127.0.0.1:{self.port + 3 + 2 * n}", "--http-listen", self.server_url(n)[7:],
                   "--memory-mb", 2000, "--disk-mb", 1000, *self.server_flags]
        keys = {} if "minio" in self.processes else {"AWS_ACCESS_KEY_ID": f"server-{n}"}
        return self.spawn(f"server-{n}", command, self.server_url(n) + "/readyz", keys | env)

    def start(self, servers=1):
        if "minio" not in self.processes:
            self.emulator()
        done = self.cli("init", "--store", self.store)
        assert done.returncode == 0, done.stderr
        self.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", done.stdout)[0]
        self.controller()
        for n in range(servers):
            assert self.server(n), self.log(f"server-{n}")[-800:]

    def kill(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def close(self):
        for name in list(self.processes)[::-1]:
            self.kill(name)
            if "--logs" in sys.argv:
                print(f"--- {name}\n{self.log(name)[-3000:]}")
        shutil.rmtree(self.dir, ignore_errors=True)

    def s3(self, method, path, query={}, body=b""):
        """A signed request straight to the store, as its own tools would send."""
        now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": self.direct[7:], "x-amz-content-sha256": digest, "x-amz-date": now}
        text = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items()))
        request = [method, quote(path), text, *(f"{k}:{v}" for k, v in headers.items()), "", ";".join(headers), digest]
        scope, key = f"{now[:8]}/us-east-1/s3/aws4_request", b"AWS4" + SECRET.encode()
        summary = hashlib.sha256("\n".join(request).encode()).hexdigest()
        for step in *scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{summary}":
            key = hmac.digest(key, step.encode(), "sha256")
        signed = f"AWS4-HMAC-SHA256 Credential=operator/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
        status, _, data = exchange(method, f"{self.direct}{quote(path)}?{text}", body, headers | {"authorization": signed})
        return status, data.decode(errors="replace")

    def keys(self, prefix):
        """The first thousand keys under a prefix."""
        status, text = self.s3("GET", "/tidewell", {"list-type": "2", "prefix": prefix})
        assert status == 200, text
        return re.findall("<Key>(.*?)</Key>", text)

    def uploads(self, prefix):
        """The ids of unfinished multipart uploads."""
        status, text = self.s3("GET", "/tidewell", {"uploads": "", "prefix": prefix})
        assert status == 200, text
        return re.findall("<UploadId>(.+?)</UploadId>", text)

    def api(self, method, path, body=None, patience=30):
        end = time.monotonic() + patience
        while True:
            status, data = call(method, f"{self.url}/v1/{path}", body, max(patience, 3))
            if status not in (0, 429, 503) or time.monotonic() > end:
                return status, data
            time.sleep(0.2)

    def must(self, method, path, body=None):
        status, data = self.api(method, path, body)
        assert 200 <= status < 300, (method, path, status, data[:300])
        return json.loads(data)

    def append_body(self, after, pages, version):
        changes = [{"page": page, "kind": "patch", "offset": 0, "data": base64.b64encode(content(page, version)).decode()}
                   for page in pages]
        return {"prev_lsn": after, "entries": [{"lsn": after + 10, "changes": changes}]}

    def write(self, tenant, count, version=0):
        """Overwrites the first pages without a flush, and returns the last LSN."""
        lsn = self.must("GET", f"tenants/{tenant}")["ingested_lsn"]
        for first in range(0, count, 100):
            self.must("POST", f"tenants/{tenant}/log", self.append_body(lsn, range(first, min(count, first + 100)), version))
            lsn += 10
        return lsn

    def flush(self, tenant, patience=30):
        return self.api("POST", f"tenants/{tenant}/flush", patience=patience)[0] == 200

    def read(self, tenant, page, lsn, patience=30):
        return self.api("GET", f"tenants/{tenant}/pages/{page}?lsn={lsn}&wait_ms=100", patience=patience)


def background(work, *arguments):
    def quietly():
        try:
            work(*arguments)
        except AssertionError:
            pass
    threading.Thread(target=quietly, daemon=True).start()


def last_line(text):
    return (text.strip().splitlines() or [""])[-1][:300]


def main(test, port):
    """`test` returns whether the promise was broken, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = None
    try:
        rig = Rig(port)
        is_broken, text = test(rig)
        code = int(bool(is_broken))
    except Exception as why:
        traceback.print_exc()
        code, text = 2, repr(why)[:300]
    finally:
        if rig:
            rig.close()
    print(["held: ", "BUG: ", "could not tell: "][code] + text, flush=True)
    os._exit(code)
