"""Ten servers, three controllers and three members of etcd in three zones, with TLS and tokens, on one machine.

Each zone is a network namespace behind a bridge in a fourth, which has the store and the clients.
It needs root, etcd, nftables, a release build, 14 cores and about 12 GB of memory.
$KEEP_LOGS names a folder for the logs. $TMPDIR should be in memory.
"""

import argparse
import ctypes
import glob
import http.client
import itertools
import json
import os
import re
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from rig import BIN
from scenario import FIRST_PORT

STORE_PORT, CONTROLLER_PORT, ETCD_PORT, PEER_PORT = range(FIRST_PORT, FIRST_PORT + 4)
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
ZONE_OF_SERVER = [0, 0, 0, 0, 1, 1, 1, 2, 2, 2]
NET, STORE = "10.77.0", "s3://tidewell"
now = time.time
BEGAN = now()


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def until(condition, seconds, pause=0.2):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(pause)
    return result


def manual_has_pre_vote():
    """etcd is set up as the manual says."""
    with open("docs/operating/etcd.md") as file:
        return "ETCD_PRE_VOTE=true" in file.read()


def options(doc, **defaults):
    parser = argparse.ArgumentParser(description=doc)
    parser.add_argument("--control", action="store_true")
    common = {
        "tenants": 40000,
        "cores": 1,
        "busy": 0,
        "reads": 4000,
        "names": 1,
        "pre_vote": int(manual_has_pre_vote()),
    }
    for name, value in (common | defaults).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(value), default=value)
    return parser.parse_args()


def main(test, settings):
    """`test` returns the exit status and the last line."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(450)
    cluster = Cluster(settings)
    try:
        cluster.set_up()
        status, line = test(cluster, settings)
    except Exception:
        traceback.print_exc()
        status, line = 2, "the script could not tell"
    finally:
        signal.alarm(0)
        cluster.tear_down()
    print(line)
    sys.exit(status)


class Cluster:
    def __init__(self, settings):
        self.settings = settings
        parent = os.environ.get("TMPDIR", "/dev/shm")
        self.dir = tempfile.mkdtemp(prefix="tidewell-zones-", dir=parent)
        self.processes, self.commands = {}, {}
        cores, each = sorted(os.sched_getaffinity(0))[:14], settings.cores
        self.controller_cores = [cores[each * zone : each * (zone + 1)] for zone in range(3)]
        self.other_cores = cores[3 * each :]
        self.hosts = [
            f"zone-{it}" if settings.names else f"{NET}.{10 + n}" for n, it in enumerate("abc")
        ]
        self.urls = ",".join(f"https://{host}:{CONTROLLER_PORT}" for host in self.hosts)
        self.keys = f"{self.dir}/keys"
        self.env = {
            k: v for k, v in os.environ.items() if not k.startswith(("TIDEWELL_", "AWS_"))
        } | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{STORE_PORT}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_UNSIGNED_PAYLOAD": "true",
            "AWS_ACCESS_KEY_ID": "operator",
            "AWS_SECRET_ACCESS_KEY": "tidewell-emulator",
            "NO_PROXY": "*",
            "no_proxy": "*",
            "TIDEWELL_SHARED_CORES": "true",
        }

    def set_up(self):
        assert len(self.other_cores) >= 4, "it needs more cores"
        is_apart = ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0
        assert is_apart, "it needs a network and mounts of its own"
        shell("ip link set lo up")
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        os.sched_setaffinity(0, self.other_cores)
        self.make_zones()
        self.tidewell("token", "--dir", self.keys, "keys")
        addresses = [f"{NET}.{10 + zone}" for zone in range(3)]
        self.tidewell(
            "token",
            "--dir",
            self.keys,
            "certificate",
            "all",
            "zone-a",
            "zone-b",
            "zone-c",
            *addresses,
        )
        self.token = self.tidewell("token", "--dir", self.keys, "issue", "admin").strip()
        with open(f"{self.keys}/node.token", "w") as file:
            file.write(self.token)
        self.tls = ssl.create_default_context(cafile=f"{self.keys}/ca.crt")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        latency = ["--latency-ms", 20, "--latency-p99-ms", 100]
        self.start(
            "store",
            [
                BIN,
                "emulator",
                "--dir",
                f"{self.dir}/store",
                "--listen",
                f"127.0.0.1:{STORE_PORT}",
                *latency,
            ],
        )
        time.sleep(0.5)
        cluster_id = re.search(r"\b[0-9a-f]{32}\b", self.tidewell("init", "--store", STORE))[0]
        role = [
            "--store",
            STORE,
            "--cluster-id",
            cluster_id,
            "--token-keys",
            f"{self.keys}/token.pub",
        ]
        role += ["--token-file", f"{self.keys}/node.token", "--tls-ca", f"{self.keys}/ca.crt"]
        role += ["--tls-cert", f"{self.keys}/all.crt", "--tls-key", f"{self.keys}/all.key"]
        peers = ",".join(
            f"e{zone}=http://{host}:{PEER_PORT}" for zone, host in enumerate(self.hosts)
        )
        members = ",".join(f"http://{host}:{ETCD_PORT}" for host in self.hosts)
        for zone, host in enumerate(self.hosts):
            cores, address = self.controller_cores[zone], addresses[zone]
            etcd = [
                "etcd",
                "--name",
                f"e{zone}",
                "--data-dir",
                f"{self.dir}/e{zone}",
                "--initial-cluster",
                peers,
            ]
            etcd += [
                "--listen-client-urls",
                f"http://{address}:{ETCD_PORT}",
                "--advertise-client-urls",
                f"http://{host}:{ETCD_PORT}",
            ]
            etcd += [
                "--listen-peer-urls",
                f"http://{address}:{PEER_PORT}",
                "--initial-advertise-peer-urls",
                f"http://{host}:{PEER_PORT}",
            ]
            self.start(f"e{zone}", etcd + ["--pre-vote"] * self.settings.pre_vote, zone, cores)
            own = [
                "--etcd",
                members,
                "--listen",
                f"{address}:{CONTROLLER_PORT}",
                "--advertise-url",
                f"https://{host}:{CONTROLLER_PORT}",
            ]
            self.start(f"c{zone}", [BIN, "controller", *own, *role], zone, cores)
        for number, zone in enumerate(ZONE_OF_SERVER):
            host, address, port = self.hosts[zone], addresses[zone], FIRST_PORT + 10 + 2 * number
            own = [
                "--id",
                number,
                "--zone",
                "abc"[zone],
                "--dir",
                f"{self.dir}/s{number}",
                "--controller",
                self.urls,
            ]
            own += ["--listen", f"{address}:{port}", "--advertise", f"{host}:{port}"]
            own += [
                "--http-listen",
                f"{address}:{port + 1}",
                "--advertise-url",
                f"https://{host}:{port + 1}",
            ]
            cores = [self.other_cores[(4 * number + it) % len(self.other_cores)] for it in range(4)]
            self.start(
                f"s{number}",
                [BIN, "server", *own, "--memory-mb", 2000, "--disk-mb", 1000, *role],
                zone,
                cores,
            )
        assert until(lambda: self.gauges().get("live_servers") == 10, 40), (
            "the cluster did not start"
        )
        say("the cluster has started")

    def make_zones(self):
        """Each zone reaches the store at its own loopback, and the kernel passes that on to the store's."""
        with open(f"{self.dir}/hosts", "w") as file:
            file.write(
                "127.0.0.1 localhost\n"
                + "".join(f"{NET}.{10 + n} zone-{it}\n" for n, it in enumerate("abc"))
            )
        shell(f"mount --make-rprivate / && mount --bind {self.dir}/hosts /etc/hosts")
        shell(
            f"ip link add name hub type bridge && ip addr add {NET}.1/24 dev hub && ip link set hub up"
        )
        nat = "nft 'add table ip t; add chain ip t {0} {{ type nat hook {0} priority 0; }}; add rule ip t {0} {1}'"
        shell("echo 1 > /proc/sys/net/ipv4/conf/hub/route_localnet")
        shell(
            nat.format("prerouting", f"ip daddr {NET}.1 tcp dport {STORE_PORT} dnat to 127.0.0.1")
        )
        for zone in range(3):
            self.start(f"zone{zone}", ["unshare", "--net", "sleep", 600])
            pid, own = self.processes[f"zone{zone}"].pid, os.readlink("/proc/self/ns/net")
            assert until(lambda: os.readlink(f"/proc/{pid}/ns/net") != own, 5, 0.02)
            shell(
                f"ip link add name v{zone} type veth peer name wire netns {pid} && ip link set v{zone} master hub up"
            )
            inside = self.inside(zone)
            shell(
                f"ip link set lo up && ip addr add {NET}.{10 + zone}/24 dev wire && ip link set wire up",
                inside,
            )
            shell("echo 1 > /proc/sys/net/ipv4/conf/wire/route_localnet", inside)
            shell(
                nat.format("output", f"ip daddr 127.0.0.1 tcp dport {STORE_PORT} dnat to {NET}.1"),
                inside,
            )
            shell(nat.format("postrouting", "ip saddr 127.0.0.1 oifname wire masquerade"), inside)

    def inside(self, zone):
        return ["nsenter", f"--net=/proc/{self.processes[f'zone{zone}'].pid}/ns/net"]

    def cut(self, zone):
        chain = "add chain ip cut {0} {{ type filter hook {0} priority 0; }}; add rule ip cut {0} {1} wire drop"
        rules = f"add table ip cut; {chain.format('input', 'iifname')}; {chain.format('postrouting', 'oifname')}"
        shell(f"nft '{rules}'", self.inside(zone))

    def heal(self, zone):
        shell("nft delete table ip cut", self.inside(zone))

    def start(self, name, command=None, zone=None, cores=None):
        if command:
            pinned = ["taskset", "-c", ",".join(map(str, cores or self.other_cores))]
            self.commands[name] = [
                *([] if zone is None else self.inside(zone)),
                *pinned,
                *map(str, command),
            ]
        with open(f"{self.dir}/{name}.log", "a") as log:
            env = self.env | {"AWS_ACCESS_KEY_ID": name}
            self.processes[name] = subprocess.Popen(
                self.commands[name], env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )

    def kill(self, *names):
        killed = [self.processes.pop(name) for name in names]
        for process in killed:
            process.kill()
        for process in killed:
            process.wait()

    def withhold_cores(self):
        """Gives each core of the controllers `--busy` spinning neighbours."""
        for core in itertools.chain(*self.controller_cores):
            for number in range(self.settings.busy):
                spin = "import time\nend = time.time() + 450\nwhile time.time() < end: pass"
                self.start(f"busy{core}-{number}", [sys.executable, "-c", spin], cores=[core])

    def tear_down(self):
        self.kill(*self.processes)
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for path in glob.glob(f"{self.dir}/*.log") + glob.glob(f"{self.dir}/*.json"):
                shutil.copy(path, keep)
        shutil.rmtree(self.dir, ignore_errors=True)

    def tidewell(self, *arguments):
        done = subprocess.run(
            [BIN, *map(str, arguments)], env=self.env, capture_output=True, text=True, timeout=60
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def client_flags(self):
        return [
            "--url",
            self.urls,
            "--tls-ca",
            f"{self.keys}/ca.crt",
            "--token-file",
            f"{self.keys}/node.token",
        ]

    def ask(self, zone, method, path, body=None, port=CONTROLLER_PORT, timeout=2):
        """Returns the answer, or None."""
        link = http.client.HTTPSConnection(
            self.hosts[zone], port, timeout=timeout, context=self.tls
        )
        try:
            headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
            link.request(method, path, None if body is None else json.dumps(body), headers)
            reply = link.getresponse()
            text = reply.read().decode()
            is_json = "json" in reply.headers.get("Content-Type", "")
            return None if reply.status >= 300 else json.loads(text) if is_json else text
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def gauges(self):
        """The leader's metrics, and its `zone`."""
        with ThreadPoolExecutor(3) as pool:
            texts = list(
                pool.map(lambda zone: self.ask(zone, "GET", "/metrics", timeout=1), range(3))
            )
        for zone, text in enumerate(texts):
            found = {
                k: int(v)
                for k, v in re.findall(
                    r"^tidewell_controller_(\w+) (\d+)$", text or "", re.MULTILINE
                )
            }
            if found.get("leader"):
                return found | {"zone": zone}
        return {}

    def load(self, phases):
        """Has four `tidewell bench` make the tenants and read them, in (name, seconds) phases. Returns when all read."""
        with open(f"{self.dir}/load.toml", "w") as file:
            file.write(
                "[cluster]\nservers = 10\ndisk_mb = 1000\nmemory_mb = 2000\ntimeout_ms = 30000\n"
            )
            file.write(
                f'[[group]]\nname = "all"\ntenants = {self.settings.tenants // 4}\npages = 1\nhistory_mb = 0.001\n'
            )
            file.write("tenant_skew = 0.8\nwrite_skew = 0.9\n")
            for name, seconds in phases:
                file.write(f'[[phase]]\nname = "{name}"\nseconds = {seconds}\n')
                file.write(
                    f"reads = {{ all = {self.settings.reads // 4} }}\ningest = {{ all = 0.25 }}\n"
                )
        for host in range(4):
            flags = [
                "--prefix",
                f"h{host}",
                "--seed",
                7300 + host,
                "--json",
                f"{self.dir}/load{host}.json",
                "--keep-tenants",
            ]
            self.start(
                f"load{host}", [BIN, "bench", f"{self.dir}/load.toml", *self.client_flags(), *flags]
            )
        self.load_began = {}

        def all_read():
            for host in range(4):
                assert self.processes[f"load{host}"].poll() is None, self.log(f"load{host}")
                if f"phase {phases[0][0]}" in self.log(f"load{host}"):
                    self.load_began.setdefault(host, now())
            return len(self.load_began) == 4

        assert until(all_read, 240, 0.1), "the tenants were not made in time"
        say(f"{self.settings.tenants} tenants are being read")

    def load_reports(self):
        """Those that come in time. The audit that ends a bench gives up at once if a server is drained."""
        if "load0" not in self.processes:
            return {}
        self.start("drain", [BIN, "node", "drain", 9, *self.client_flags()])
        paths = [f"{self.dir}/load{host}.json" for host in range(4)]
        until(
            lambda: all(self.processes[f"load{host}"].poll() is not None for host in range(4)), 60
        )
        return {
            host: json.load(open(path)) for host, path in enumerate(paths) if os.path.exists(path)
        }

    def finds_route(self):
        """Whether some controller gives a route within the client library's 2 s."""
        look_up = lambda zone: self.ask(zone, "POST", "/v1/routes", ["h0-g0-all-0"])
        with ThreadPoolExecutor(3) as pool:
            return any(pool.map(look_up, range(3)))

    def watch(self, seconds, is_done=lambda: False):
        """Samples the leader and the controllers' processes, twice a second at best."""
        samples, end = [], now() + seconds
        while now() < end and not is_done():
            began = now()
            samples.append(
                self.gauges()
                | {"at": now(), "usage": {it: self.usage(it) for it in self.processes}}
            )
            time.sleep(max(0, began + 0.5 - now()))
        return samples

    def log(self, name):
        with open(f"{self.dir}/{name}.log", errors="replace") as file:
            return file.read()

    def events(self, since, pattern, names=("c0", "c1", "c2")):
        """The matching lines of logs, as (seconds after `since`, process, text)."""
        found = []
        for name in names:
            for stamp, text in re.findall(
                rf"^(\d\S+)Z +\w+ \S+ (.*(?:{pattern}).*)$", self.log(name), re.MULTILINE
            ):
                found.append(
                    (datetime.fromisoformat(stamp + "+00:00").timestamp() - since, name, text)
                )
        return sorted(it for it in found if it[0] >= 0)

    def usage(self, name):
        """Seconds of CPU, threads and open files."""
        pid = self.processes[name].pid
        try:
            with open(f"/proc/{pid}/stat") as file:
                fields = file.read().rsplit(")", 1)[1].split()
            files = len(os.listdir(f"/proc/{pid}/fd")) if name in ("c0", "c1", "c2") else 0
        except OSError:
            return 0, 0, 0
        return (int(fields[11]) + int(fields[12])) / 100, int(fields[17]), files


def show(events):
    for at, name, text in events:
        print(f"    {at:5.1f} s  {name}: {text[:130]}", flush=True)


def shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-c", command], check=True, timeout=20)
