"""Each kind of fault, with what it excuses while it lasts."""

import contextlib
import glob
import json
import os
import resource
import shutil
import signal
import socket
import struct
import subprocess
import time

from basics import now
from nodes import EXT4_SHUTDOWN, FIFREEZE, FITHAW, shell
from rig import Rig
from wire import CHANGED_PAGES, GREETING, frame, frame_header

SPELLS = {
    "down": {"down": True},
    "errors": {"get_error": 0.3, "put_error": 0.6},
    "stalls": {"stall": 0.15},
    "garbled replies": {"corrupt": 0.6},
    "garbled uploads": {"corrupt_upload": 0.5},
    "throttled": {"max_rps": 10},
    "full": {"max_mb": 0.001},
    "slow": {"latency_ms": 300, "latency_p99_ms": 4000, "link_mb_s": 3},
    "conflicts": {"conflict": 0.7},
}
COPY_BYTES = 60_000_000  # the most that one stale copy of the bucket holds


class FaultyRig(Rig):
    @contextlib.contextmanager
    def cut(self, rng, pairs):
        pairs = [list(pair) for pair in pairs]
        with self.lock:
            self.cuts.append(pairs)
            self.wire()
        yield
        with self.lock:
            self.cuts.remove(pairs)
            self.wire(reset=rng.random() < 0.4)

    def damage(self, rng, server):
        files = glob.glob(f"{server.dir}/data/layers/*/*")
        for path in rng.sample(
            files, min(len(files), max(3, len(files) // rng.choice((1, 3, 10))))
        ):
            with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                size, how = (
                    os.path.getsize(path),
                    rng.choice(("flip", "flip", "zero", "swap", "truncate", "remove")),
                )
                if how == "remove":
                    os.remove(path)
                elif how == "truncate":
                    file.truncate(rng.randrange(size))
                elif how == "swap":
                    file.write(open(rng.choice(files), "rb").read(size))
                else:
                    for at in [rng.randrange(size) for _ in range(1 + size // 100_000)]:
                        os.pwrite(
                            file.fileno(),
                            bytes(min(4096, size - at))
                            if how == "zero"
                            else bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]),
                            at,
                        )

    def server_fault(self, rng, server, kind):
        time_out, mine = rng.choice((0, 0, 1, 3, 6, 10)), [server.number]
        if kind == "files damaged while it runs":
            with self.fault(f"server: {kind}", server):
                return self.damage(rng, server)
        if kind == "cache erased while it runs":
            with self.fault(f"server: {kind}", server):
                return shutil.rmtree(f"{server.dir}/data/layers", ignore_errors=True)
        if kind in ("disk full", "disk frozen", "disk failing"):
            return self.disk_fault(server, kind, rng.uniform(4, 15))
        if kind == "out of descriptors":  # without any it could not start, and would rightly exit
            server.wait_until_ready()
        with self.fault(f"server: {kind}", server, hinders=mine, silences=mine):
            if kind == "paused":
                server.signal(signal.SIGSTOP), time.sleep(rng.choice((0.5, 2, 5, 8, 14)))
                return server.signal(signal.SIGCONT)
            if kind == "out of descriptors":
                with contextlib.suppress(OSError, AttributeError):
                    limits = resource.prlimit(pid := server.process.pid, resource.RLIMIT_NOFILE)
                    (
                        resource.prlimit(
                            pid, resource.RLIMIT_NOFILE, (rng.choice((3, 60, 120)), limits[1])
                        ),
                        time.sleep(rng.choice((2, 5, 12))),
                    )
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
                return
            hold = None
            if "held" in kind:
                stage, method, prefix = {
                    "commits": ("before", "put", "index/"),
                    "answers": ("after", "put", "index/"),
                    "deletions": ("before", "delete", ""),
                    "uploads": ("before", "put", "objects/"),
                }[kind.split()[3]]
                hold = self.emulator(
                    "POST",
                    "holds",
                    {
                        "stage": stage,
                        "access_key": f"server-{server.number}",
                        "method": method,
                        "key_prefix": prefix,
                    },
                )
                time.sleep(rng.uniform(1, 4))
            if kind == "power cut":
                server.signal(signal.SIGSTOP), server.ioctl(EXT4_SHUTDOWN, 2)
            server.terminate() if kind == "terminated" else server.kill(wait=kind != "killed")
            if kind == "power cut":
                server.unmount(), server.mount()
            elif kind == "wiped":
                server.wipe()
            elif kind == "files damaged while it is down":
                self.damage(rng, server)
            elif kind == "restarted with less disk":
                server.disk_mb = server.full_disk_mb // (
                    3 if server.disk_mb == server.full_disk_mb else 1
                )
                server.command[server.command.index("--disk-mb") + 1] = str(server.disk_mb)
            elif "old" in kind:
                with self.copying:
                    server.wipe(
                        rng.choice(
                            server.copies
                            if "own" in kind and server.copies
                            else [c for s in self.servers for c in s.copies] or [None]
                        )
                    )
            elif kind == "terminated" or not server.copies and kind != "killed":
                server.copy()
            time.sleep(time_out)
            server.start()
            if hold:
                time.sleep(rng.uniform(0, 6))
                self.emulator("DELETE", f"holds/{int(hold)}")

    def disk_fault(self, server, kind, seconds):
        with self.fault(f"server: {kind}", server):
            until = now() + seconds
            if kind == "disk full":
                with open(f"{server.dir}/ballast", "wb") as ballast:
                    while now() < until:  # also takes what the server frees
                        free, size = os.statvfs(server.dir), os.fstat(ballast.fileno()).st_size
                        with contextlib.suppress(OSError):
                            os.posix_fallocate(
                                ballast.fileno(), size, max(4096, free.f_bavail * free.f_frsize)
                            )
                        time.sleep(0.5)
                return os.remove(f"{server.dir}/ballast")
            server.ioctl(FIFREEZE if kind == "disk frozen" else EXT4_SHUTDOWN, 2)
            time.sleep(seconds)
            if kind == "disk frozen":
                return server.ioctl(FITHAW)
        with self.fault(
            "server: failed disk replaced",
            server,
            hinders=[server.number],
            silences=[server.number],
        ):
            server.kill(), server.unmount(), server.mount(), server.start()

    def network_fault(self, rng, kind):
        node = rng.choice(self.servers * 2 + [self.leader()] * 2 + self.etcd[:1] + self.etcd[-1:])
        everybody = [each.name for each in self.nodes if each is not node] + self.clients
        others = {
            "from all": everybody,
            "from all but clients": everybody[: -len(self.clients)],
            "from all but some clients": everybody[:-2],
            "from clients": self.clients,
            "from the store or etcd": ["store", *(e.name for e in self.etcd)],
            "from controllers or servers": [
                each.name for each in (self.controllers if node in self.servers else self.servers)
            ],
        }[kind]
        way = rng.choice(("both ways", "both ways", "inwards", "outwards"))
        pairs = [(node.name, other) for other in others if way != "inwards"] + [
            (other, node.name) for other in others if way != "outwards"
        ]
        mine = [node.number] if node in self.servers else "all"
        role = {"s": "server", "c": "controller", "e": "etcd"}[node.name[0]]
        with (
            self.fault(
                f"network: {role} cut {way}",
                node,
                others=kind,
                hinders=mine,
                silences=mine if node in self.servers and set(others) & set(self.clients) else [],
            ),
            self.cut(rng, pairs),
        ):
            time.sleep(rng.choice((1, 3, 7, 12, 16)))

    def store_fault(self, rng, kind):
        server = rng.choice([None, None, *self.servers])
        if kind in SPELLS:
            path = f"faults/server-{server.number}" if server else "faults"
            with self.fault(f"store: {kind}", server, hinders=[server.number] if server else "all"):
                (
                    self.set_faults(path, self.weather | SPELLS[kind]),
                    time.sleep(rng.choice((2, 5, 9, 14))),
                )
                return self.set_faults(path, None if server else self.weather)
        with self.store.busy, self.fault(f"store: {kind}", self.store, hinders="all"):
            if kind == "heat maps damaged":
                for key in rng.sample(maps := sorted(self.bucket.heat), len(maps) // 2):
                    self.emulator(
                        rng.choice(("PUT", "DELETE")), f"object?key={key}", "not a heat map"
                    )
            elif kind == "answers lost":
                hold = self.emulator(
                    "POST",
                    "holds",
                    {"stage": "after", "method": "put", "key_prefix": "index/", "limit": 30},
                )
                time.sleep(rng.uniform(2, 7))
                self.emulator("DELETE", f"holds/{int(hold)}")
            elif kind == "paused":
                (
                    self.store.signal(signal.SIGSTOP),
                    time.sleep(rng.choice((1, 4, 8))),
                    self.store.signal(signal.SIGCONT),
                )
            else:
                with self.bucket.lock:
                    (
                        self.wire(closed=self.store_ports),
                        self.bucket.poll(),
                        self.store.kill(),
                        time.sleep(rng.choice((0, 2, 6))),
                        self.start_store(),
                    )

    def copy_bucket(self, rng):
        """Copies the bucket key by key while it changes, as a backup tool does. A large one is
        copied for some tenants only."""
        with self.bucket.lock:
            keys, order = (
                list(self.bucket.objects),
                {name: rng.random() for name in sorted(self.bucket.roots)},
            )
        copy, size = {}, 0
        for key in sorted(keys, key=lambda key: (order.get((key + "/").split("/")[1], 0), key)):
            if (
                size < COPY_BYTES
                and len(copy) < 1500
                and not key.startswith("probe")
                and (body := self.emulator("GET", f"object?key={key}"))
            ):
                copy[key], size = body, size + len(body)
        return copy

    def lay_over_bucket(self, rng, copy):
        for key in rng.sample(sorted(copy), len(copy)):
            self.emulator("PUT", f"object?key={key}", copy[key])

    def bucket_fault(self, rng, kind):
        if kind == "listings stretched":
            with self.store.busy, self.fault(f"store: {kind}", self.store, hinders="all"):
                hold = self.emulator(
                    "POST",
                    "holds",
                    {
                        "stage": "before",
                        "method": "list",
                        "key_prefix": rng.choice(("index/", "")),
                        "limit": 30,
                    },
                )
                time.sleep(rng.uniform(0.5, 5))
                return self.emulator("DELETE", f"holds/{int(hold)}")
        copy = rng.choice(self.bucket_copies)
        with self.fault(f"store: {kind}"):  # it is promised to be harmless, so it excuses nothing
            self.lay_over_bucket(rng, copy)
        self.bucket_copies = [
            *rng.sample(self.bucket_copies, min(2, len(self.bucket_copies))),
            self.copy_bucket(rng),
        ]

    def unruly_client(self, rng, kind):
        """Is promised to harm nobody else, so it excuses nothing."""
        with self.fault(f"client: {kind}"), contextlib.ExitStack() as stack:
            code, data = self.cluster.request(
                "GET", rng.choice(self.cluster.urls) + "/v1/tenants", None, 2
            )
            for route in (
                rng.choices(json.loads(data), k=rng.choice((2, 20)))
                if code == "ok" and json.loads(data)
                else ()
            ):
                flags = rng.randrange(2)
                target = (
                    bytes([len(route["tenant"])])
                    + route["tenant"].encode()
                    + struct.pack("<QQI", route["incarnation"], 0, 2**32 - 1)
                )
                read = lambda lsn: frame(
                    2,
                    target + struct.pack("<257Q", lsn, *(rng.randrange(3000) for _ in range(256))),
                    flags=flags,
                )
                durable = self.bucket.roots.get(route["tenant"], {}).get("durable", 0)
                data = {
                    "never reads its answers": lambda: b"".join(read(durable) for _ in range(40)),
                    "waits for ever": lambda: (
                        (read(2**64 - 1) + frame(5, target + b"\xff" * 8)) * 50
                    ),
                    "sends half a frame": lambda: (
                        frame_header(rng.choice((100, 1 << 20)), 3, 0, 1, 0) + target
                    ),
                    "sends noise": lambda: b"".join(
                        frame(
                            rng.choice((0, 1, 2, 3, 4, 5, CHANGED_PAGES)),
                            target * rng.randrange(2) + rng.randbytes(rng.randrange(60)),
                        )
                        for _ in range(200)
                    ),
                }[kind]()
                with contextlib.suppress(OSError):
                    link = stack.enter_context(
                        socket.create_connection(route["address"].split(":"), 1, ("127.0.0.9", 0))
                    )
                    link = (
                        stack.enter_context(
                            self.cluster.tls.wrap_socket(link, server_hostname="127.0.0.1")
                        )
                        if self.cluster.tls
                        else link
                    )
                    link.sendall(GREETING + frame(6, (self.cluster.token or "x").encode()) + data)
            time.sleep(rng.choice((0.05, 2, 12)))

    def clock_fault(self, rng, offset):
        with self.fault(
            "server: its clock jumps",
            server := rng.choice(self.servers),
            offset=offset,
            misleads="all",
            hinders=[server.number],
        ):
            (
                self.set_clock(server, offset),
                time.sleep(rng.uniform(3, 20)),
                self.set_clock(server, "+0"),
                time.sleep(1),
            )

    def controller_fault(self, rng, kind):
        node = self.leader() if rng.random() < 0.8 else rng.choice(self.controllers)
        with (
            node.busy,
            self.fault(
                f"controller: {kind}",
                node,
                hinders="all",
                forgets="all" if "records" in kind else [],
            ),
        ):
            if kind == "paused":
                node.signal(signal.SIGSTOP), time.sleep(rng.choice((1, 4, 9)))
                return node.signal(signal.SIGCONT)
            node.terminate() if kind == "terminated" else node.kill()
            if "records" in kind:
                node.wipe(rng.choice(node.copies) if "old" in kind and node.copies else None)
            elif not self.etcd:
                node.copy()
            time.sleep(rng.choice((0, 1, 4, 8)))
            node.start()

    def etcd_fault(self, rng, kind):
        backup = f"{self.dir}/etcd-{now():.3f}.db"
        with contextlib.suppress(subprocess.TimeoutExpired):
            if (
                shell(
                    "etcdctl",
                    "--endpoints",
                    f"http://127.0.0.1:{rng.choice(self.etcd).ports[0] + 50}",
                    "snapshot",
                    "save",
                    backup,
                    env=self.env,
                    timeout=5,
                ).returncode
                == 0
            ):
                self.snapshots.append(backup)
        members = rng.sample(self.etcd, {"one": 1, "two": 2}.get(kind.split()[0], 3))
        with contextlib.ExitStack() as stack:
            [stack.enter_context(member.busy) for member in members]
            stack.enter_context(
                self.fault(
                    f"etcd: {kind}", hinders="all", forgets="all" if "records" in kind else []
                )
            )
            for member in members:
                member.signal(signal.SIGSTOP) if "paused" in kind else member.kill()
            backup = "old" in kind and self.snapshots and rng.choice(self.snapshots)
            for member in members if "records" in kind else ():
                member.wipe()
                backup and shell(
                    "etcdctl",
                    "snapshot",
                    "restore",
                    backup,
                    "--name",
                    member.name,
                    "--data-dir",
                    f"{member.dir}/data",
                    "--initial-cluster",
                    self.peers,
                    "--initial-advertise-peer-urls",
                    f"http://127.0.0.1:{member.ports[1]}",
                    env=self.env,
                    check=True,
                )
            time.sleep(rng.choice((0, 2, 5, 9)))
            for member in members:
                member.signal(signal.SIGCONT) if "paused" in kind else member.start()

    def planned_work(self, rng, server, kind):
        path, mine, asked = f"/v1/servers/{server.number}", [server.number], now()
        # A process whose first registration comes after its removal counts as started again.
        is_known = "removal" not in kind or "registered" in server.output()
        with self.fault(
            f"operator: {kind}",
            server,
            **({} if kind == "drain" else {"hinders": mine, "silences": mine}),
        ):
            if kind == "removal of a dead server":
                server.kill()
            if kind == "removal of a frozen server":
                server.signal(signal.SIGSTOP)
            done = (
                self.ask("DELETE", path, 5)[0]
                if "removal" in kind
                else self.ask("POST", path + "/drain", 5)[0]
            )
            began = now()
            self.counts[f"operator: {kind}, answered"] += done == "ok"
            server.signal(signal.SIGCONT), time.sleep(rng.uniform(1, 5))
            if kind != "drain":
                server.terminate()
                rng.random() < 0.3 and server.wipe()
            if done == "ok" and is_known and not self.fill_unanswered[server.number]:
                self.record(
                    "drained",
                    kind=kind,
                    server=server.number,
                    asked=asked,
                    began=began,
                    ended=now(),
                )
            if kind != "drain":
                server.start()
        self.fill_unanswered[server.number] = self.ask("POST", path + "/fill", 5)[0] != "ok"
