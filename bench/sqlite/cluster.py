"""An emulated store, a controller and one server on loopback, with their files under TMPDIR."""

import contextlib
import json
import sqlite3
import subprocess
import tempfile
import time
import urllib.request

from slow_link import slow_link

ANY_PORT = "127.0.0.1:0"


def connect(uri):
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=60)


def seconds_for(call, *arguments):
    began = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - began


def is_tenant(uri):
    return "vfs=tidewell" in uri


@contextlib.contextmanager
def start_cluster(options):
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(f"{options.built}/libtidewell_sqlite")
    with contextlib.ExitStack() as cleanup:
        yield Cluster(options, cleanup)


class Cluster:
    def __init__(self, options, cleanup):
        self.binary, self.megabytes, self.cleanup = f"{options.built}/tidewell", options.megabytes, cleanup
        self.extension = f"{options.built}/libtidewell_sqlite"
        self.directory = cleanup.enter_context(tempfile.TemporaryDirectory())
        self.environment = {
            "AWS_ACCESS_KEY_ID": "server",
            "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_UNSIGNED_PAYLOAD": "true",
        }
        _, self.store_url = self.start("emulator", f"--latency-ms {options.latency_ms}")
        self.environment["AWS_ENDPOINT_URL"] = self.store_url
        self.environment["TIDEWELL_CLUSTER_ID"] = self.command("init --store s3://tidewell")["cluster_id"]
        self.controller, self.url = self.start("controller", "")
        self.environment["TIDEWELL_URL"] = self.url
        flags = f"--id 0 --controller {self.url} --store s3://tidewell --http-listen {ANY_PORT}"
        listen = ANY_PORT
        if options.round_trip_ms:
            listen, advertised = slow_link(cleanup, options.round_trip_ms)
            flags += f" --advertise {advertised}"
        self.start("server", f"{flags} --memory-mb 4000 --shared-cores", listen)
        while not self.command("node list"):
            time.sleep(0.1)

    def start(self, role, flags, listen=ANY_PORT):
        line = [self.binary, role, "--dir", f"{self.directory}/{role}", "--listen", listen, *flags.split()]
        with open(f"{self.directory}/{role}.log", "w+") as log:
            process = subprocess.Popen(line, env=self.environment, stdout=subprocess.PIPE, stderr=log, text=True)
            self.cleanup.enter_context(process)
            self.cleanup.callback(process.kill)
            if not (ready := process.stdout.readline().split()):
                log.seek(0)
                raise SystemExit(f"the {role} did not start:\n{log.read()}")
        return process, ready[1]

    def command(self, line):
        line = [self.binary, *line.split(), "--json"]
        return json.loads(subprocess.check_output(line, env=self.environment, stdin=subprocess.DEVNULL))

    def plain(self, name):
        return f"file:{self.directory}/{name}.db"

    def tenant(self, name):
        return f"file:{name}?vfs=tidewell&url={self.url}"

    def ask_store(self, path: str, **request) -> bytes:
        without_proxy = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        headers = {"content-type": "application/json"}
        asked = urllib.request.Request(f"{self.store_url}/_emulator/{path}", headers=headers, **request)
        with without_proxy.open(asked) as answer:
            return answer.read()

    def puts(self):
        return json.loads(self.ask_store("stats"))["clients"]["server"]["puts"]

    def set_store_down(self, is_down: bool) -> None:
        faults = json.loads(self.ask_store("faults")) | {"down": is_down}
        self.ask_store("faults", method="PUT", data=json.dumps(faults).encode())
