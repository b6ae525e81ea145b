"""Starts and stops a cluster behind relays, and watches its budgets, its deaths and its bucket."""

import argparse
import collections
import contextlib
import functools
import glob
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
import urllib.parse

from basics import now
from bucket_watch import BucketWatch
from nodes import FITHAW, Node, shell
from wire import CODES, Cluster

HERE = os.path.dirname(os.path.abspath(__file__))
BIN = os.path.abspath(os.environ.get("TIDEWELL_BIN", "target/release/tidewell"))
SECOND_PURGE_SECONDS = 40
# A request to the emulator for an index, a layer or a chunk.
ERA_KEY = re.compile(
    r"object\?key=(index/[^/]+/[0-9a-f]{16}|objects/[^/]+/\d+/\d+-\d+(\.chunk)?)"
)
WEATHER = {
    "latency_ms": 5,
    "latency_p99_ms": 60,
    "get_error": 0.01,
    "put_error": 0.02,
    "corrupt": 0.002,
    "corrupt_upload": 0.005,
    "stall": 0.0005,
    "stall_s": 15,
    "conflict": 0.02,
    "non_atomic_listings": True,
}


def four_cores(first):
    """Of those that this process may use now, which can change while it runs."""
    cores = sorted(os.sched_getaffinity(0))
    return ",".join(str(cores[(first + k) % len(cores)]) for k in range(4))


class Rig:
    def __init__(self, options, weather=WEATHER):
        """`weather` is the faults that the store has at all times."""
        self.weather = weather
        self.options, self.dir, port = (
            options,
            tempfile.mkdtemp(prefix="tidewell-faults-"),
            options.port,
        )
        self.world, self.lock, self.copying = (
            open(f"{self.dir}/world.jsonl", "w", 1),
            threading.RLock(),
            threading.RLock(),
        )
        self.violations, self.counts, self.peaks, self.metrics = (
            collections.defaultdict(list),
            collections.Counter(),
            {},
            {},
        )
        (
            self.open,
            self.cuts,
            self.relays,
            self.recorders,
            self.snapshots,
            self.failed,
            self.over,
        ) = set(), [], [], [], [], False, False
        self.bankers, self.bucket_copies = [], []
        self.env = {
            name: value
            for name, value in os.environ.items()
            if name == "TIDEWELL_SQLITE" or not name.startswith(("TIDEWELL_", "AWS_"))
        }
        self.env = self.env | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port + 50}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "operator",
            "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "AWS_UNSIGNED_PAYLOAD": "true",
            "RUST_BACKTRACE": "1",
            "ETCDCTL_API": "3",
            "NO_PROXY": "*",
        }
        scheme, access, self.credentials = "https" if options.secure else "http", [], []
        if options.secure:
            keys = f"{self.dir}/keys"
            (
                shell(BIN, "token", "keys", "--dir", keys),
                shell(BIN, "token", "certificate", "node", "127.0.0.1", "--dir", keys),
            )
            with open(f"{keys}/admin", "w") as file:
                file.write(
                    shell(BIN, "token", "issue", "admin", "--lifetime", "2d", "--dir", keys).stdout
                )
            self.credentials = ["--token-file", f"{keys}/admin", "--tls-ca", f"{keys}/ca.crt"]
            access = [
                *self.credentials,
                "--token-keys",
                f"{keys}/token.pub",
                "--tls-cert",
                f"{keys}/node.crt",
                "--tls-key",
                f"{keys}/node.key",
            ]
        # A node's port P is a relay's, and the node itself listens on P + 50.
        self.urls = ",".join(
            f"{scheme}://127.0.0.1:{port + 10 + n}" for n in range(options.controllers)
        )
        self.peers = ",".join(f"e{n}=http://127.0.0.1:{port + 18 + n}" for n in range(3))
        self.store = Node(
            self,
            "store",
            [
                BIN,
                "emulator",
                "--dir",
                f"{self.dir}/store",
                "--listen",
                f"127.0.0.1:{port + 50}",
                "--seed",
                str(options.seed),
            ],
            [port],
        )
        self.etcd = [
            Node(
                self,
                f"e{n}",
                [
                    "etcd",
                    "--name",
                    f"e{n}",
                    "--data-dir",
                    f"{self.dir}/e{n}/data",
                    "--initial-cluster",
                    self.peers,
                    "--listen-client-urls",
                    f"http://127.0.0.1:{port + 65 + n}",
                    "--advertise-client-urls",
                    f"http://127.0.0.1:{port + 65 + n}",
                    "--listen-peer-urls",
                    f"http://127.0.0.1:{port + 68 + n}",
                    "--initial-advertise-peer-urls",
                    f"http://127.0.0.1:{port + 18 + n}",
                ],
                [port + 15 + n, port + 18 + n],
                {"GOMAXPROCS": "2"},
            )
            for n in range(3 if options.controllers > 1 else 0)
        ]
        records = (
            ["--etcd", ",".join(f"http://127.0.0.1:{e.ports[0]}" for e in self.etcd)]
            if self.etcd
            else ["--dir", f"{self.dir}/c0/data"]
        )
        self.controllers = [
            Node(
                self,
                f"c{n}",
                [
                    BIN,
                    "controller",
                    *records,
                    "--listen",
                    f"127.0.0.1:{port + 60 + n}",
                    "--advertise-url",
                    url,
                    "--second-purge-ms",
                    str(1000 * SECOND_PURGE_SECONDS),
                    "--grace-seconds",
                    str(options.grace_seconds),
                    *access,
                ],
                [port + 10 + n],
            )
            for n, url in enumerate(self.urls.split(","))
        ]
        self.servers = []
        for n, (memory, disk) in enumerate(zip(options.memory_mb, options.disk_mb)):
            mine = options.tied_cores and functools.partial(four_cores, options.seed * 7 + n * 4)
            server = Node(
                self,
                f"s{n}",
                [
                    BIN,
                    "server",
                    "--id",
                    str(n),
                    "--dir",
                    f"{self.dir}/s{n}/data",
                    "--controller",
                    self.urls,
                    "--store",
                    "s3://tidewell",
                    "--listen",
                    f"127.0.0.1:{port + 75 + n}",
                    "--advertise",
                    f"127.0.0.1:{port + 25 + n}",
                    "--http-listen",
                    f"127.0.0.1:{port + 85 + n}",
                    "--advertise-url",
                    f"{scheme}://127.0.0.1:{port + 35 + n}",
                    "--memory-mb",
                    str(memory),
                    "--disk-mb",
                    str(disk),
                    "--max-undurable-seconds",
                    str(options.flush_seconds),
                    *access,
                    *["--shared-cores"] * (not mine),
                ],
                [port + 25 + n, port + 35 + n],
                {
                    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port + 1 + n}",
                    "AWS_ACCESS_KEY_ID": f"server-{n}",
                },
                mine,
            )
            server.memory_mb, server.disk_mb, server.status_url, server.full_disk_mb = (
                memory,
                disk,
                f"{scheme}://127.0.0.1:{port + 85 + n}",
                disk,
            )
            self.servers.append(server)
            if options.zones:
                server.command += ["--zone", f"zone-{n % options.zones}"]
            if options.index_delay_seconds:
                server.command += [
                    "--index-deletion-delay-ms",
                    str(1000 * options.index_delay_seconds),
                ]
            if options.clock_jumps:
                self.set_clock(server, "+0")
                server.env |= {
                    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                    "FAKETIME_TIMESTAMP_FILE": f"{server.dir}.clock",
                    "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                }
        self.nodes, self.store_ports = (
            [self.store, *self.etcd, *self.controllers, *self.servers],
            [port + 1 + s.number for s in self.servers],
        )
        self.clients = [f"r{n}" for n in range(len(options.mixes))]
        # One relay for each server, and one for the rest.
        self.links = [
            {
                **{p: [s.name, p + 50, None] for p in s.ports},
                port + 1 + s.number: ["store", port + 50, s.name],
            }
            for s in self.servers
        ]
        self.links.append(
            {
                p: [node.name, p + 50, None]
                for node in self.etcd + self.controllers
                for p in node.ports
            }
        )
        self.cluster = Cluster(
            argparse.Namespace(
                url=self.urls,
                source="127.0.0.9",
                patience=4,
                token_file=options.secure and f"{keys}/admin",
                tls_ca=options.secure and f"{keys}/ca.crt",
            ),
            lambda message: self.violate(
                "an answer's CRCs were missing or wrong", {"message": message}
            ),
        )
        self.key_ending = ""
        self.bucket = BucketWatch(
            self.emulator, self.record, self.violate, options.index_delay_seconds or 120
        )

    def record(self, event, **fields):
        with self.lock:
            self.world.write(json.dumps({"event": event, **fields}) + "\n")

    def violate(self, rule, evidence):
        self.violations[rule].append(evidence | {"at": now()})
        if sum(each.get("node") == evidence.get("node") for each in self.violations[rule]) <= 3:
            print(
                f"{now():.1f} {'' if rule.startswith('note') else 'VIOLATION '}{rule}: {json.dumps(evidence)[:700]}",
                flush=True,
            )

    def highest(self, what, value):
        self.peaks[what] = max(self.peaks.get(what, 0), round(value, 2))

    def wire(self, opened=(), closed=(), reset=False):
        with self.lock:
            self.open = (self.open | set(opened)) - set(closed)
            state = {
                "pids": {
                    node.name: process.pid for node in self.nodes[1:] if (process := node.process)
                }
                | {name: banker.pid for name, banker in zip(self.clients, self.bankers)},
                "reset": reset,
                "addresses": {"127.0.0.9": "operator"}
                | {f"127.0.0.{10 + n}": name for n, name in enumerate(self.clients)},
                "blocked": [pair for cut in self.cuts for pair in cut],
            }
            for relay, links in zip(self.relays, self.links):
                print(
                    json.dumps(
                        state | {"listen": {p: link for p, link in links.items() if p in self.open}}
                    ),
                    file=relay.stdin,
                    flush=True,
                )
            for relay in self.relays:
                assert relay.stdout.readline(), "a relay ended"

    def emulator(self, method, path, body=None, timeout=60):
        """Callers deal in plain keys. This adds and removes the id that ends the cluster's own."""
        if ERA_KEY.fullmatch(urllib.parse.unquote(path)):
            path += self.key_ending
        code, data = self.cluster.request(
            method,
            f"{self.env['AWS_ENDPOINT_URL']}/_emulator/{path}",
            body
            if isinstance(body, bytes)
            else json.dumps(body)
            if method in ("PUT", "POST")
            else None,
            timeout,
        )
        if code == "ok" and path.startswith(("objects?", "feed?", "log", "uploads")):
            return data.replace(f'{self.key_ending}"'.encode(), b'"')
        return data if code == "ok" else None

    def set_faults(self, path, faults):
        while self.emulator("PUT", path, faults) is None:
            time.sleep(0.3)

    def ask(self, method, path, seconds=0, body=None):
        """Asks the controllers, and repeats for so many seconds what they refuse as retryable."""
        until = now() + seconds
        while True:
            code, data = self.cluster.request(
                method, random.choice(self.cluster.urls) + path, body and json.dumps(body), 25
            )
            if code in CODES[5:]:
                self.violate(
                    "an operator's request got a final refusal",
                    {"request": f"{method} {path}", "answer": data.decode()},
                )
            if code in ("ok", *CODES[5:]) or now() > until:
                return code, data
            time.sleep(0.3)

    def thread(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception as error:
                if not self.over:
                    self.failed = True
                    print(f"could not tell: {error!r}"), traceback.print_exc()

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def start_store(self):
        self.store.start(listen=False)
        self.set_faults("faults", self.weather)
        self.bucket.begin()
        self.wire(opened=self.store_ports)

    def initialize(self):
        """Labels the bucket, and permits each server's relay as an endpoint."""

        def tidewell(*arguments):
            done = shell(BIN, *arguments, "--store", "s3://tidewell", env=self.env, timeout=120)
            assert done.returncode == 0, f"tidewell {arguments[0]} failed: {done.stderr}"
            return done.stdout

        self.env["TIDEWELL_CLUSTER_ID"] = re.search(r"\b[0-9a-f]{32}\b", tidewell("init"))[0]
        self.key_ending = "." + self.env["TIDEWELL_CLUSTER_ID"]
        for port in self.store_ports:
            tidewell("endpoint", "add", f"http://127.0.0.1:{port}")

    def recorder(self, verb, n, *arguments):
        return subprocess.Popen(
            [
                sys.executable,
                "-B",
                f"{HERE}/history_check.py",
                verb,
                "--url",
                self.urls,
                "--servers",
                str(len(self.servers)),
                "--record",
                f"{self.dir}/r{n}.jsonl",
                "--source",
                f"127.0.0.{10 + n}",
                *self.credentials,
                "--patience",
                "12" if "giant" in self.options.mixes[n] else "4",
                *arguments,
            ]
        )

    def bank(self, verb, *arguments):
        access = dict(zip(("TIDEWELL_TOKEN_FILE", "TIDEWELL_TLS_CA"), self.credentials[1::2]))
        return subprocess.Popen(
            ["/usr/bin/python3", f"{HERE}/sqlite_bank.py", verb, "bank", *arguments],
            env=self.env | access | {"TIDEWELL_URL": self.urls},
        )

    def measure_memory(self, node):
        with contextlib.suppress(OSError, AttributeError, TypeError):
            peak = (
                int(
                    re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{node.process.pid}/status").read())[1]
                )
                * 1024
                / 1e6
            )
            self.highest(f"memory of {node.name}, MB of {node.memory_mb}", peak)
            if 500 <= node.memory_mb < peak and getattr(node, "blamed", None) != node.process.pid:
                node.blamed = node.process.pid
                self.violate(
                    "a server passed --memory-mb",
                    {"node": node.name, "budget": node.memory_mb, "peak": peak},
                )

    def measure_disk(self, server):
        def used():
            files = {}
            for path in glob.glob(f"{server.dir}/data/layers/*/*"):
                with contextlib.suppress(OSError):
                    status = os.stat(path)
                    files[status.st_ino] = min(status.st_size, status.st_blocks * 512)
            return sum(files.values()) / 1e6

        process, budget = server.process, server.disk_mb
        if not process or server.paused or now() < server.started + 5 or server.busy.locked():
            return
        if (
            size := used()
        ) > budget:  # the walk is not atomic, so look again while the server is stopped
            with server.signals:
                if not server.paused:
                    process.send_signal(signal.SIGSTOP), time.sleep(0.05)
                    size = used()
                    process.send_signal(signal.SIGCONT)
        if process is server.process and not server.busy.locked():
            self.highest(f"disk of {server.name}, % of its budget", 100 * size / budget)
            if size > budget:
                self.violate(
                    "a server passed --disk-mb",
                    {"node": server.name, "budget": budget, "used": size},
                )

    def watch(self, server):
        while not self.over:
            time.sleep(1)
            self.measure_memory(server)
            self.measure_disk(server)
            process = server.process
            code, text = self.cluster.request("GET", server.status_url + "/metrics", None, 2)
            if code == "ok" and process and process is server.process:
                values = {
                    name: float(value)
                    for name, value in re.findall(r"^tidewell_(\w+) (\S+)$", text.decode(), re.M)
                }
                self.metrics[process.pid] = {
                    name: value for name, value in values.items() if name.endswith("_total")
                }
                self.highest(
                    "undurable log, % of its limit",
                    100 * values["undurable_bytes"] / values["undurable_limit_bytes"],
                )

    def follow(self):
        while not self.over:
            time.sleep(0.1)
            self.bucket.poll()

    def mourn(self):
        while not self.over:
            time.sleep(0.3)
            for node in self.nodes:
                if (
                    (process := node.process)
                    and process.poll() is not None
                    and node.busy.acquire(False)
                ):
                    if node.process is process and not self.over:
                        with self.fault("death", node, hinders="all", silences="all"):
                            node.kill()
                            self.start_store() if node is self.store else node.start()
                    node.busy.release()

    @contextlib.contextmanager
    def fault(self, kind, node=None, **effects):
        """It `hinders` tenants, `silences` connections, or `forgets` records: of "all", or of a
        list of servers."""
        began = now()
        hinders = effects.get("hinders") or []
        spell = [float("inf")]
        for server in self.servers:
            if (hinders == "all" or server.number in hinders) and kind != "server: terminated":
                server.hindered_until.append(spell)
        yield
        spell[0] = now()
        self.counts[kind] += 1
        self.record(
            "fault", kind=kind, node=node and node.name, began=began, ended=now() + 0.2, **effects
        )

    def set_clock(self, server, offset):
        with open(f"{server.dir}.clock-next", "w") as file:
            print(offset, file=file)
        os.rename(file.name, f"{server.dir}.clock")

    def leader(self):
        code, data = self.cluster.request(
            "GET", random.choice(self.cluster.urls) + "/v1/leader", None, 1
        )
        url = json.loads(data)["url"].rstrip("/") if code == "ok" else None
        return (
            self.controllers[self.cluster.urls.index(url)]
            if url in self.cluster.urls
            else random.choice(self.controllers)
        )

    def fill_all(self):
        for server in self.servers:
            code, data = self.ask("POST", f"/v1/servers/{server.number}/fill", 120)
            self.fill_unanswered[server.number] = code != "ok"
            if code != "ok":
                self.violate(
                    "a server could not be filled within 120 s of the faults' end",
                    {"node": server.name, "answer": data.decode()},
                )

    def start(self):
        options, self.lanes, self.fill_unanswered = self.options, {}, collections.Counter()
        self.record(
            "settings",
            max_undurable_seconds=options.flush_seconds,
            grace_seconds=options.grace_seconds,
        )
        for port in range(
            options.port, options.port + 100
        ):  # so that no request goes to another program
            socket.create_server(("127.0.0.1", port)).close()
        self.relays = [
            subprocess.Popen(
                [sys.executable, f"{HERE}/relay.py"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for _ in self.links
        ]
        self.start_store()
        self.initialize()
        for node in self.nodes[1:]:
            node.mount(
                max(options.disk_mb) * 5 // 4 + 80
            ) if node in self.servers and options.own_disks else os.makedirs(node.dir)
            node.start()
        self.fill_all()
        for work in (
            (self.follow,),
            (self.mourn,),
            *((self.watch, server) for server in self.servers),
        ):
            self.thread(*work)

    def close(self):
        self.over = True
        for server in self.servers:
            with contextlib.suppress(OSError):
                server.mounted and server.ioctl(FITHAW)
        for process in [
            *self.recorders,
            *self.bankers,
            *(node.process for node in self.nodes),
            *self.relays,
        ]:
            if process:
                process.kill(), process.wait()
        for node in self.nodes:
            node.mounted and node.unmount()
        for path in glob.glob(f"{self.dir}/*"):
            if not path.endswith((".log", ".jsonl")) and not (
                self.options.keep and path.endswith("/store")
            ):
                shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
