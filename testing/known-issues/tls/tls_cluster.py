"""A small cluster on loopback with TLS and tokens, set up as docs/operating/security.md says."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import sqlite3
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

sys.dont_write_bytecode = True
SOURCE = Path(os.environ.get("TIDEWELL_SRC", os.getcwd())).resolve()
sys.path.insert(0, f"{SOURCE}/examples/python")

import tidewell as python_client

BIN = os.environ["TIDEWELL_BIN"]
CONTROL = "--control" in sys.argv


class Cluster:
    """Entering makes the files of `c`, `s0` and so on. `launch` then starts the processes."""

    def __init__(self, port, servers=1):
        self.port = port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
        self.url, self.store = f"https://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port}"
        self.nodes = ["c"] + [f"s{n}" for n in range(servers)]
        self.processes, self.commands = {}, {}
        self.env = {
            k: v for k, v in os.environ.items() if not k.startswith(("TIDEWELL_", "AWS_"))
        } | {
            "AWS_ENDPOINT_URL": self.store,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "operator",
            "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "NO_PROXY": "*",
            "TIDEWELL_SHARED_CORES": "true",
        }

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="tls-"))
        self.keys, self.ca = self.dir / "keys", self.dir / "ca.crt"
        self.run("token", "keys", "--dir", self.keys)
        shutil.copy(self.keys / "ca.crt", self.ca)
        shutil.copy(self.keys / "token.pub", self.dir)
        self.admin = self.issue("admin", "admin")
        for node in self.nodes:
            self.issue(node, "admin")
            self.certify(node)
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments):
        command = [BIN, *map(str, arguments)]
        return subprocess.run(
            command, env=self.env, capture_output=True, text=True, timeout=60, check=True
        ).stdout

    def replace(self, name, text):
        (self.dir / f"{name}.new").write_text(text)
        (self.dir / f"{name}.new").rename(self.dir / name)

    def issue(self, name, *scope, lifetime="2h"):
        """Puts a new token in NAME.token, and returns it."""
        token = self.run("token", "issue", *scope, "--lifetime", lifetime, "--dir", self.keys)
        self.replace(f"{name}.token", token)
        return token.strip()

    def certify(self, node, hosts=("127.0.0.1",), lifetime="1d", name=None):
        """Gives a node a new certificate and key."""
        name = name or node
        self.run("token", "certificate", name, *hosts, "--lifetime", lifetime, "--dir", self.keys)
        for kind in "key", "crt":
            (self.keys / f"{name}.{kind}").rename(self.dir / f"{node}.{kind}")

    def port_of(self, node):
        """A server's port for the binary protocol, above which is that for HTTP, or the controller's."""
        return self.port + 1 if node == "c" else self.port + 2 + 2 * int(node[1:])

    def launch(self, flags=lambda node: (), names_authority=True):
        self.start(
            "store", "emulator", "--dir", self.dir / "store", "--listen", f"127.0.0.1:{self.port}"
        )
        label = self.run("init", "--store", "s3://tidewell")
        self.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", label)[0]
        for node in self.nodes:
            own, port = self.dir / node, self.port_of(node)
            role = ["controller"]
            if node != "c":
                role = ["server", "--id", node[1:], "--controller", self.url, "--memory-mb", 1000]
                role += ["--disk-mb", 500, "--http-listen", f"127.0.0.1:{port + 1}"]
            role += ["--dir", own, "--listen", f"127.0.0.1:{port}", "--store", "s3://tidewell"]
            role += ["--token-keys", self.dir / "token.pub", "--token-file", f"{own}.token"]
            role += ["--tls-cert", f"{own}.crt", "--tls-key", f"{own}.key"]
            self.start(node, *role, *["--tls-ca", self.ca] * names_authority, *flags(node))
        assert until(lambda: self.health() == ["well"] * (len(self.nodes) - 1), 30), (
            "the cluster did not start"
        )

    def start(self, name, *arguments):
        arguments = self.commands[name] = arguments or self.commands[name]
        with open(self.dir / f"{name}.out", "w") as out, open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [BIN, *map(str, arguments)], env=self.env, stdout=out, stderr=log
            )
        self.processes[name] = process
        said = (self.dir / f"{name}.out").read_text
        until(lambda: "ready" in said() or process.poll() is not None, 60)
        assert "ready" in said(), f"{name} did not start: {self.log(name)[-500:]}"

    def stop(self, name, how=signal.SIGKILL):
        self.processes[name].send_signal(how)
        self.processes[name].wait(60)

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def health(self):
        status, listed = self.http("GET", "/v1/servers")
        return [it["health"] for it in listed] if status == 200 else None

    def shown_certificate(self, node):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with context.wrap_socket(
            socket.create_connection(("127.0.0.1", self.port_of(node)), 20)
        ) as stream:
            return stream.getpeercert(binary_form=True)

    def http(self, method, path, body=None):
        """Follows redirects. Gives the status, and the JSON or else the bytes."""
        url = path if path.startswith("http") else self.url + path
        for _ in range(8):
            parts, headers = urllib.parse.urlsplit(url), {"Content-Type": "application/json"}
            if parts.scheme == "https":
                context = ssl.create_default_context(cafile=self.ca)
                connection = http.client.HTTPSConnection(parts.netloc, timeout=40, context=context)
                headers["Authorization"] = f"Bearer {self.admin}"
            else:
                connection = http.client.HTTPConnection(parts.netloc, timeout=40)
            try:
                target = parts.path + "?" * bool(parts.query) + parts.query
                connection.request(
                    method, target, None if body is None else json.dumps(body), headers
                )
                reply = connection.getresponse()
                answer = reply.read()
            finally:
                connection.close()
            if reply.status != 307:
                break
            url = urllib.parse.urljoin(url, reply.headers["location"])
        is_json = "json" in reply.headers.get("content-type", "") and answer
        return reply.status, json.loads(answer) if is_json else answer

    def set_store_down(self, is_down):
        status, answer = self.http(
            "PUT", f"{self.store}/_emulator/faults/operator", {"down": is_down}
        )
        assert status < 300, answer

    def cli(self, *arguments, **variables):
        """Runs a command as the administrator. Gives its status and all that it printed."""
        env = self.env | {"TIDEWELL_URL": self.url, "TIDEWELL_TLS_CA": str(self.ca)}
        env |= {"TIDEWELL_TOKEN_FILE": f"{self.dir}/admin.token"} | variables
        done = subprocess.run(
            [BIN, *map(str, arguments)], env=env, capture_output=True, timeout=120, check=False
        )
        return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip("\0\n")

    def must(self, *arguments):
        status, said = self.cli(*arguments)
        assert status == 0, said
        return said

    def curl(self, path):
        command = [
            "curl",
            "-sS",
            "--fail-with-body",
            "--noproxy",
            "*",
            "-m",
            "20",
            "--location-trusted",
        ]
        command += [
            "--cacert",
            self.ca,
            "-H",
            f"Authorization: Bearer {self.admin}",
            self.url + path,
        ]
        done = subprocess.run(command, capture_output=True, check=False)
        return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip(
            "\0\n"
        ).split("\n")[0]

    def tenant(self, name, token=None, patience=10):
        token = token or self.admin
        return python_client.Tenant(
            self.url, name, token=token, authorities=str(self.ca), patience=patience
        )

    def read_with_python(self, name, patience=5):
        """The text of page 7 at LSN 1 as a new Python client reads it, or else its error."""
        try:
            tenant = self.tenant(name, patience=patience)
            (page,) = tenant.read(1, 7)
            tenant.close()
            return page.rstrip(b"\0").decode()
        except (OSError, python_client.Refused) as error:
            return str(error)

    def database(self, name, token, timeout=20):
        os.environ["TIDEWELL_URL"] = self.url
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(os.environ["TIDEWELL_SQLITE"])
        uri = f"file:{name}?vfs=tidewell&tls_ca={self.ca}&token_file={self.dir}/{token}.token&timeout={timeout}"
        return sqlite3.connect(uri, uri=True, isolation_level=None)


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return outcome


def verdict(check):
    """`check` gives whether it saw the bug, and a line that says what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, line = check()
    except Exception as error:
        traceback.print_exc()
        print(f"could not tell: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_bug else "held: ") + line)
    sys.exit(int(is_bug))
