#!/usr/bin/env python3
"""Sets up one situation for each promise that random faults do not reach, on a fresh cluster of real processes.

    directed.py [--port P] [NAME...]      all of them by default; exits with 1 if a promise broke, 2 if it could not tell
"""
import collections, contextlib, json, os, random, shutil, signal, socket, struct, subprocess, sys, threading, time, traceback

sys.dont_write_bytecode = True
import fault_run
from fault_run import BIN, shell
from bucket_watch import index_key, split_index
from history_check import APPEND, CODES, FLUSH, GREETING, HEADER_BYTES, PAGE, READ, TOKEN, WATCH, crc32c, crc_headers, encode, frame, now, parse_header
from http.client import HTTPConnection

CHECKS, PORT = {}, 21000


def check(work):
    CHECKS[work.__name__] = work


def promise(holds, what):
    print(f"  {'held' if holds else 'BROKEN'}: {what}", flush=True)
    if not holds:
        promise.broken = True
        print(f"violated: {promise.check}: {what}")


@contextlib.contextmanager
def cluster(*arguments, weather={}, own_disks=False):
    options = fault_run.parse(["--port", str(PORT), "--memory-mb", "500,500", "--disk-mb", "500,500", *arguments])
    assert options.own_disks or not own_disks, "this check needs root"
    options.own_disks, fault_run.WEATHER = own_disks, weather
    run = fault_run.Run(options)
    try:
        run.start()
        yield run
        promise(not run.violations, f"the driver saw nothing wrong {dict(run.violations) or ''}")
    finally:
        run.close()
        shutil.rmtree(run.dir)


def http(run, method, path, body=None, base=None):
    code, data = run.cluster.request(method, (base or run.cluster.urls[0]) + path, None if body is None else json.dumps(body), 30)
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
            assert run.ask("PUT", f"/v1/tenants/{name}", 30, {"server": server, "settings": settings})[0] == "ok"
        self.connect()

    def connect(self):
        self.route = json.loads(self.run.ask("GET", f"/v1/tenants/{self.name}/route", 30)[1])
        host, port = self.route["address"].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), 40, ("127.0.0.10", 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.run.cluster.tls:
            self.socket = self.run.cluster.tls.wrap_socket(self.socket, server_hostname=host)
        self.file = self.socket.makefile("rb")
        self.socket.sendall(GREETING), self.file.read(12)
        if self.token:
            self.socket.sendall(frame(TOKEN, self.token.encode())), self.take()
        return self

    def frame(self, kind, body, number=1, wait_ms=5000):
        body = bytes([len(self.name)]) + self.name.encode() + struct.pack("<QQI", self.route["incarnation"], self.route["generation"], wait_ms) + body
        return frame(kind, body, number)

    def take(self):
        length, kind, self.number, crc = parse_header(self.file.read(HEADER_BYTES))
        body = self.file.read(length)
        assert crc == crc32c(body), "a frame's body has a wrong CRC"
        return CODES[body[0]] if kind == 0xff else "ok", body

    def call(self, kind, body, **options):
        self.socket.sendall(self.frame(kind, body, **options))
        return self.take()

    def write(self, pages, version=0, dated=None, **options):
        data, digest = encode([(self.mark[0] + 10, [(page, b"\0" + content(page, version)) for page in pages])], self.mark[1], dated)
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
        return code == "ok" and not route.get("unconfirmed") and (route["server"], route["generation"])


def keys_under(run, prefix):
    """Under index/, the head is the first."""
    return [each["key"] for each in json.loads(run.emulator("GET", f"objects?prefix={prefix}"))]


def wipe_and_restart(run, nodes):
    with contextlib.ExitStack() as stack:
        [stack.enter_context(node.busy) for node in nodes]
        for act in fault_run.Node.kill, fault_run.Node.wipe, fault_run.Node.start:
            [act(node) for node in nodes]


def downloaded(run):
    stats = json.loads(run.emulator("GET", "stats"))["clients"]["server-0"]
    return stats["gets"], stats["get_bytes"]


@check
def stampede():
    """P8, P9: 5,000 reads of one evicted layer of 256 MB, and then again while it is being evicted."""
    with cluster("--memory-mb", "3000", "--disk-mb", "1500", "--flush-seconds", "60", weather={"latency_ms": 20, "conn_mb_s": 90}) as run:
        tenant = Tenant(run, "big", layer_bytes=300_000_000)
        tenant.fill(31_000), tenant.post("compact")
        size = max(layer["bytes"] for layer in http(run, "GET", "/v1/tenants/big/layers")[1])
        assert size > 250e6, size
        crowd = [Tenant(run, "big", create=False) for _ in range(50)]
        for evicting in False, True:
            tenant.post("evict")
            before, answers = downloaded(run), collections.Counter()

            def rush(client):
                pages = random.sample(range(31_000), 100)
                client.socket.sendall(b"".join(client.frame(READ, struct.pack("<QQ", tenant.mark[0], page), page + 1) for page in pages))
                for _ in pages:
                    code, body = client.take()
                    answers[code if code != "ok" or body[9:] == content(client.number - 1) else "wrong"] += 1
            threads = [run.thread(rush, client) for client in crowd]
            while any(thread.is_alive() for thread in threads):
                tenant.post("evict") if evicting else time.sleep(0.1)
            time.sleep(2)
            gets, volume = (after - earlier for after, earlier in zip(downloaded(run), before))
            promise(set(answers) <= {"ok", "overloaded", "unavailable"} and (evicting or volume < 1.1 * size),
                    f"{'with evictions' if evicting else 'alone'}: {dict(answers)}, {gets} GETs of {volume / size:.2f} times the layer's {size / 1e6:.0f} MB")


@check
def thrashing():
    """P10, P83: even reads of 120% of the disk, with next to no memory."""
    with cluster("--memory-mb", "32", "--disk-mb", "200", weather={"latency_ms": 10, "link_mb_s": 100}) as run:
        tenant, answers = Tenant(run, "wide"), collections.Counter()
        tenant.fill(29_300), tenant.post("compact")

        def reader(client):
            while not run.over:
                got = client.read(page := random.randrange(29_300), tenant.mark[0])
                answers["ok" if got == content(page) else got if isinstance(got, str) else "wrong"] += 1
        [run.thread(reader, Tenant(run, "wide", create=False)) for _ in range(12)]
        time.sleep(15)
        before, reads = downloaded(run)[1], answers["ok"]
        time.sleep(20)
        rate, reads = (downloaded(run)[1] - before) / 20e6, (answers["ok"] - reads) / 20
        promise(rate < 50 and not answers["wrong"], f"{reads:.0f} reads a second took {rate:.1f} MB/s of a link of 100; {dict(answers)}; {run.peaks}")


@check
def restart():
    """P11, P80: 200,000 local files, partial files and an upload in flight; a second process on the directory."""
    with cluster("--memory-mb", "1000", "--disk-mb", "2000") as run:
        tenant, server = Tenant(run, "kept"), run.servers[0]
        tenant.fill(2000)
        saved, hold = tenant.mark, run.emulator("POST", "holds", {"stage": "before", "method": "put", "key_prefix": "objects/"})
        tenant.write(range(200), 1), tenant.call(FLUSH, struct.pack("<QQ", *tenant.mark), wait_ms=300)  # too much to go inline
        assert run.emulator("GET", f"holds/{int(hold)}?at_least=1"), "no upload is in flight"
        with server.busy:
            server.kill()
            run.emulator("DELETE", f"holds/{int(hold)}")
            for number in range(200_000):
                layer = random.randbytes(16)
                name = f"{'kept' if number % 2 else f'gone-{number % 4000}'}.{layer.hex()}.0.4096" if number % 100 else f"{layer.hex()}.tmp"
                os.mknod(f"{server.dir}/data/layers/{layer[0] % 16:02x}/{name}")
            began = now()
            server.start()
        served = until(60, lambda: http(run, "GET", f"/v1/tenants/kept/pages/5?lsn={saved[0]}") == ("ok", content(5)))
        promise(served and now() - began < 10, f"the first exact read came {now() - began:.1f} s after the start")
        second = shell(BIN, "server", "--id", "7", "--dir", f"{server.dir}/data", "--store", "s3://tidewell", "--controller", run.urls, env=run.env, timeout=30)
        promise(second.returncode == 1, f"a second process exits: {second.stderr.strip()[-90:]}")


@check
def damaged_bucket():
    """P42, P57, P66: damaged and missing layers and indexes."""
    with cluster() as run:
        run.bucket.cursor = None
        tenants = {name: Tenant(run, name) for name in ("damaged", "missing", "damaged-inline", "missing-inline", "index", "no-index", "no-head", "sound")}
        [tenant.fill(200 if name in ("damaged", "missing") else 50) for name, tenant in tenants.items()]
        inline = {name: keys_under(run, f"index/{name}/")[0] for name in ("damaged-inline", "missing-inline")}
        assert all(tenants[name].write([99]) == "ok" == tenants[name].flush() for name in inline)
        time.sleep(2)  # a lost head shows only through a receipt, which must have reached the leader
        scrub = lambda *more: shell(BIN, "scrub", "--deep", "--store", "s3://tidewell", *more, env=run.env).returncode
        run.emulator("PUT", "object?key=objects/sound/1/0-99", "an orphan")
        promise(scrub() == 0, "scrub passes a bucket with an orphan")
        for name, key in ("damaged", "objects/damaged/1/1-0"), ("damaged-inline", inline["damaged-inline"]), ("index", keys_under(run, "index/index/")[0]):
            body = bytearray(run.emulator("GET", f"object?key={key}"))
            body[-30 if name == "index" else 130] ^= 1  # in the root, or in page 0, which follows the time list
            run.cluster.request("PUT", f"{run.env['AWS_ENDPOINT_URL']}/_emulator/object?key={key}", bytes(body), 5)
        for key in "objects/missing/1/1-0", inline["missing-inline"], *keys_under(run, "index/no-index/"), keys_under(run, "index/no-head/")[0]:
            run.emulator("DELETE", f"object?key={key}")
        for server in run.servers:
            wipe_and_restart(run, [server])
        for name in tenants:
            read = lambda: http(run, "GET", f"/v1/tenants/{name}/pages/0?lsn=10")
            until(20, lambda: read()[0] in ("ok", *CODES[5:]))
            code, body = read()
            promise((code, body) == ("ok", content(0)) if name == "sound" else code == "corrupt", f"a read of {name!r} is {code}")
            if name != "no-head":  # scrub has no receipts
                promise(scrub("--tenant", name) == (name != "sound"), f"scrub of {name!r} exits with {scrub('--tenant', name)}")
        codes = [http(run, "DELETE", f"/v1/tenants/index{query}")[0] for query in ("", "?force=true")]
        promise(codes == ["corrupt", "ok"], f"deletions of an unreadable index without and with force: {codes}")


@check
def bad_stores():
    """P51, P56, P79: stores that ignore conditions or checksums, are down at the start, or hang at the end."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, server = Tenant(run, "a"), run.servers[0]
        tenant.fill(50)
        with server.busy:
            server.kill(), run.set_faults("faults", {"ignore_conditions": True}), server.start()
            promise(until(20, lambda: server.process.poll() == 1), "a server refuses a store that ignores conditions")
            run.set_faults("faults", {"down": True}), server.start(), time.sleep(8), run.set_faults("faults", {"ignore_checksums": True})
        promise(took := until(30, lambda: http(run, "GET", "/v1/tenants/a/pages/5?lsn=10") == ("ok", content(5))), f"it recovers {took} s after the store")
        promise(b"ignores_checksums 1" in http(run, "GET", "/metrics", base=server.status_url)[1], "it warns of a store that ignores checksums")
        tenant.connect().write([1], 1), run.store.signal(signal.SIGSTOP)
        server.terminate(), run.store.signal(signal.SIGCONT)
        print(f"  SIGTERM with a hung store and unsaved log took {run.peaks['seconds from SIGTERM to exit']} s")


@check
def control_plane():
    """P69 to P72, P76: what moves, what does not, and how soon."""
    with cluster("--controllers", "3", "--memory-mb", "500,500,500", "--disk-mb", "100,100,100", "--flush-seconds", "3") as run:
        tenants = [Tenant(run, f"t{n}", n) for n in range(3)]
        [tenant.fill(20) for tenant in tenants]
        owners = lambda: [tenant.owner() for tenant in tenants]
        before = owners()
        for name, nodes in ("controllers", run.controllers), ("etcd", run.etcd):
            [node.kill() for node in nodes]
            went_on = [time.sleep(3) or tenant.write([3], 1) == "ok" == tenant.flush() and tenant.read(3) == content(3, 1) for tenant in tenants]
            [node.start() for node in nodes], time.sleep(12)
            promise(all(went_on) and owners() == before, f"without {name} the data path goes on, and their return moves nothing")
        run.set_faults("faults", {"down": True}), [tenant.write([4], 1) for tenant in tenants], time.sleep(20)
        run.set_faults("faults", {}), time.sleep(8)
        promise(owners() == before, "an outage of the store for everybody moves nothing")
        run.servers[0].kill(), time.sleep(1.5), run.servers[0].start(), time.sleep(7)
        promise(tenants[0].owner()[0] == 0, "a quick restart keeps its tenants")
        for kind in "frozen", "storeless", "clientless":
            number = tenants[0].owner()[0]
            server, report = run.servers[number], f"/v1/routes?unreachable={number}" if kind == "clientless" else "/v1/routes"
            tenants[0].connect().write([5], 1)
            {"frozen": lambda: server.signal(signal.SIGSTOP), "clientless": lambda: run.wire(closed=server.ports[:1]),
             "storeless": lambda: run.set_faults(f"faults/server-{number}", {"down": True})}[kind]()
            others = [Tenant(run, f"{kind}{n}", n) for n in range(3) if n != number]
            took = until(40, lambda: [each.write([1]) for each in others] and http(run, "POST", report, ["t0"])
                         and (tenants[0].owner() or [number])[0] != number)
            promise(took, f"a {kind} server's tenant went elsewhere after {took} s")
            server.signal(signal.SIGCONT), run.set_faults(f"faults/server-{number}", None), run.wire(opened=server.ports), run.fill_all()
            tenants[0].mark = struct.unpack("<6Q", tenants[0].connect().call(WATCH, bytes(8), wait_ms=0)[1])[1:3] if until(
                20, lambda: tenants[0].connect().call(WATCH, bytes(8), wait_ms=0)[0] == "ok") else None
        for kind in "frozen", "terminated":
            leader = run.leader()
            others = [url for node, url in zip(run.controllers, run.cluster.urls) if node is not leader]
            leader.signal(signal.SIGSTOP) if kind == "frozen" else leader.terminate()
            took = until(20, lambda: any(url.encode() in run.cluster.request("GET", url + "/v1/leader", None, 0.3)[1] for url in others))
            promise(took and took < (6 if kind == "frozen" else 2), f"a {kind} leader was replaced after {took} s")
            leader.signal(signal.SIGCONT) if kind == "frozen" else leader.start()
            time.sleep(4)


@check
def budgets_in_an_outage():
    """P82, P85, P26, P78: twelve writers of large appends go through an outage, and all that was acknowledged is saved."""
    with cluster("--memory-mb", "500", "--disk-mb", "300", weather={"latency_ms": 10, "link_mb_s": 100}) as run:
        server = run.servers[0]
        server.kill(), server.command.extend(["--max-undurable-mb", "400"]), server.start()
        tenants, answers, end = [Tenant(run, f"w{n}") for n in range(12)], collections.Counter(), now() + 25

        def writer(tenant, count):
            while now() < end:
                answers[tenant.write(range(count), tenant.mark[0] // 10, wait_ms=2000)] += 1
        run.set_faults("faults", {"down": True})
        threads = [run.thread(writer, tenant, (8100, 2000, 100)[n % 3]) for n, tenant in enumerate(tenants)]
        time.sleep(20), run.set_faults("faults", fault_run.WEATHER), [thread.join() for thread in threads]
        saved = [until(60, lambda: t.flush() == "ok") and (t.mark[0] == 0 or t.read(7) == content(7, t.mark[0] // 10 - 1)) for t in tenants]
        promise(all(saved) and set(answers) <= {"ok", "overloaded"}, f"appends {dict(answers)}, and all are saved")
        promise(run.peaks["undurable log, % of its limit"] <= 100, str(run.peaks))


@check
def access():
    """P88, P90, P91: what a tenant's tokens cannot do."""
    with cluster("--secure") as run:
        issue = lambda *what: shell(BIN, "token", "issue", *what, "--dir", f"{run.dir}/keys").stdout.strip()
        mine, admin = Tenant(run, "mine"), run.cluster.token
        mine.fill(5)
        brief = Tenant(run, "mine", token=issue("read", "mine", "--lifetime", "3s"), create=False)
        promise(brief.read(1, 10) == content(1), "a good token reads")
        good = issue("write", "mine")
        for name, token in {"another tenant's": issue("write", "other"), "a forged": good[:-8] + "A" * 8, "a metrics": issue("metrics")}.items():
            stranger = Tenant(run, "mine", token=token, create=False)
            run.cluster.token = token
            codes = {stranger.read(1, 10), stranger.write([1]), stranger.flush(), stranger.call(WATCH, bytes(8))[0]} | {
                http(run, "GET", f"/v1/tenants/{tenant}{path}", base=base)[0] for tenant in ("mine", "absent")
                for path in ("", "/pages/1?lsn=10", "/layers", "/lsn-at?unix_seconds=1") for base in (None, mine.route["url"])}
            run.cluster.token = admin
            promise(codes == {"unauthorized"}, f"{name} token gets {codes}")
        run.cluster.token = good
        codes = {http(run, "DELETE", "/v1/tenants/mine")[0], *(mine.post(verb, body)[0] for verb, body in (
            ("horizon", {"lsn": 10}), ("settings", {"retention": {"seconds": 1}}), ("migrate", {"server": 1}), ("evict", None)))}
        run.cluster.token = admin
        promise(codes == {"unauthorized"}, f"a token to write that deletes, moves or shortens gets {codes}")
        time.sleep(4)
        promise(brief.read(1, 10) == "unauthorized", "a token expires on an open connection")
        promise(http(run, "GET", "/healthz", base=run.cluster.urls[0].replace("https", "http"))[0] == "disconnected", "the controller does not speak in the clear")
        promise(not any(token[-40:] in open(f"{node.dir}.log").read() for node in run.nodes for token in (admin, good)), "no token is in a log")
        exposed = shell(BIN, "controller", "--dir", f"{run.dir}/x", "--listen", f"0.0.0.0:{PORT + 49}", env=run.env, timeout=10)
        promise(exposed.returncode != 0 and "--insecure" in exposed.stderr, "nothing listens beyond loopback without keys")


@check
def lsn_at():
    """P48: `lsn-at` gives the last entry that is dated by then, whenever it is committed, and wherever its time is kept."""
    with cluster() as run:
        def ask(name, unix_ms):
            code, answer = http(run, "GET", f"/v1/tenants/{name}/lsn-at?unix_ms={unix_ms}")
            return answer["lsn"] if code == "ok" and answer["exact"] else code

        def moment():
            return time.sleep(0.005) or (int(time.time() * 1000), time.sleep(0.005))[0]
        owners, writers = Tenant(run, "owners"), Tenant(run, "writers")
        wanted = {("owners", moment() - 60_000): "below_horizon", ("owners", moment()): 0}
        owners.fill(1)
        wanted["owners", start := moment()] = 10
        for offset in 100, 101, 101, 300, 200, 400:
            assert writers.write([0], offset, dated=start + offset) == "ok"
        wanted |= {("writers", start + offset): answer for offset, answer in {
            99: 0, 100: 10, 101: 30, 199: 30, 200: "conflict", 299: "conflict", 300: 50, 399: 50, 400: 60, 10**9: 60}.items()}
        hold = run.emulator("POST", "holds", {"stage": "before", "method": "put", "key_prefix": "index/"})
        owners.write([0], 1)
        wanted["owners", moment()] = 20

        def release():
            time.sleep(5), run.emulator("DELETE", f"holds/{int(hold)}")
            assert until(30, lambda: owners.flush() == "ok" == writers.flush())

        def each(verb, body=None):
            assert all(tenant.post(verb, body)[0] == "ok" for tenant in (owners, writers)), verb
        for stage, act in {
            "while a commit is held": lambda: owners.call(FLUSH, struct.pack("<QQ", *owners.mark), wait_ms=3000),
            "once it has landed": release, "after a compaction": lambda: each("compact"), "after a move": lambda: each("migrate", {"server": 1}),
            "after an undelete": lambda: [http(run, "DELETE", f"/v1/tenants/{name}") for name in ("owners", "writers")] and each("undelete"),
        }.items():
            act()
            wrong = {(name, at - start): (got, answer) for (name, at), answer in wanted.items() if (got := ask(name, at)) != answer}
            promise(not wrong, f"{len(wanted)} times are resolved exactly {stage} {wrong or ''}")


@check
def undelete():
    """P55, P62, P97, P98: a deleted tenant comes back whole within the grace period, and its objects go after that or with a purge."""
    with cluster("--grace-seconds", "30", "--index-delay-seconds", "8", "--flush-seconds", "60") as run:
        back, purged, expired = tenants = [Tenant(run, name) for name in ("back", "purged", "expired")]
        for tenant in tenants:
            tenant.fill(200), tenant.write([0], 1), tenant.flush(), tenant.write([1], 2)  # a layer, an inline layer and unsaved log
        late = f"/v1/tenants/back?version={http(run, 'GET', '/v1/tenants/back/version')[1]['version']}"
        answers = [http(run, "DELETE", path)[1] for path in (late, "/v1/tenants/purged?purge=true", "/v1/tenants/expired")]
        promise([answer.get("retired_lsn") for answer in answers] == [30, None, 30], f"a deletion first saves the log: {answers}")
        promise((code := purged.post("undelete")[0]) == "no_such_tenant", f"an undelete after a purge is {code}")
        wipe_and_restart(run, run.nodes[1:])
        promise(until(20, lambda: back.post("undelete")[0] == "ok"), "an undelete works after every server and the records were wiped")
        old = back.route["incarnation"]
        promise([back.connect().read(page) for page in (0, 1, 199)] == [content(0, 1), content(1, 2), content(199)] and back.read(0, 10) == content(0),
                "it brings back the pages and their history")
        promise((code := http(run, "GET", f"/v1/tenants/back/pages/0?lsn=10&incarnation={old}")[0]) == "no_such_tenant", f"an earlier client gets {code}")
        promise((code := http(run, "DELETE", late)[0]) == "conflict" and back.write([2], 3) == "ok" == back.flush(), f"a late copy of the deletion is a {code}")

        def page_data(name):
            return keys_under(run, f"objects/{name}/") + keys_under(run, f"heat/{name}/") + [
                key for key in keys_under(run, f"index/{name}/") if split_index(run.emulator("GET", f"object?key={key}") or bytes(4))[0]]
        for name in "purged", "expired":
            took = until(120, lambda: time.sleep(0.5) or not page_data(name))
            promise(took, f"the pages of {name!r} had left the bucket {took} s later {page_data(name) or ''}")
        promise((code := expired.post("undelete")[0]) == "no_such_tenant", f"an undelete after the grace period is {code}")
        back.post("sweep"), back.post("evict")
        promise(back.connect().read(199) == content(199), "the undeleted tenant outlasts the grace period")


@check
def stale_copy():
    """P99, P53: old copies of the whole bucket are laid over it, and every server and the records are then wiped."""
    with cluster("--index-delay-seconds", "8") as run:
        kept, gone, reborn = tenants = [Tenant(run, name) for name in ("kept", "gone", "reborn")]
        copies = []
        for version in range(4):
            assert all(tenant.write(range(200 if version % 2 else 5), version) == "ok" == tenant.flush() for tenant in tenants)
            run.bucket.poll(), copies.append(run.copy_bucket(random))
        assert all(http(run, "DELETE", f"/v1/tenants/{name}?purge=true")[0] == "ok" for name in ("gone", "reborn"))
        reborn = Tenant(run, "reborn")
        assert kept.write([0], 9) == "ok" == kept.post("horizon", {"lsn": 50})[0] == kept.post("compact")[0]
        assert until(60, lambda: kept.post("sweep") and index_key("kept", 3) not in keys_under(run, "index/kept/")), "no index was deleted"
        for stage, nodes in ("beside its owners", []), ("after the wipe", run.nodes[1:]):
            [run.lay_over_bucket(random, copy) for copy in reversed(copies)]
            wipe_and_restart(run, nodes)
            promise(until(30, lambda: kept.connect().read(0) == content(0, 9)) and kept.read(0, 40) == "below_horizon" and kept.write([7]) == "ok" == kept.flush(),
                    f"{stage}, a tenant keeps its log and its horizon, and saves more")
            promise(until(30, lambda: http(run, "GET", "/v1/tenants/gone")[0] not in CODES[1:5]) and http(run, "GET", "/v1/tenants/gone")[0] == "no_such_tenant"
                    and reborn.connect().call(WATCH, bytes(8), wait_ms=2000)[1][8:] == bytes(40), f"{stage}, no deleted tenant is back")
        run.sweep(0, now() + 90, "sweeps left objects that no index names"), run.sweep(1, now() + 90, "sweeps left superseded indexes")


@check
def garbled_requests():
    """P100: one bit is wrong in each byte of an append's frame in turn, and in each part of an HTTP request."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, neighbour, answers = Tenant(run, "b"), Tenant(run, "c"), collections.Counter()
        data, digest = encode([(10, [(0, b"\1\0\0hello")])], 0)
        sound = tenant.frame(APPEND, struct.pack("<QQQ", 0, 0, digest) + data)
        for at in range(len(sound)):
            tenant.connect().socket.sendall(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1:])
            answers[tenant.take()[0], tenant.number, tenant.file.read(1)] += 1
        promise(set(answers) == {("unavailable", 0, b"")}, f"each frame is refused with id 0, and its connection is closed: {dict(answers)}")

        def post(target, body, headers):
            with contextlib.closing(HTTPConnection(tenant.route["url"].split("/")[2], timeout=30)) as link:
                link.request("POST", target, body, headers | {"Content-Type": "application/json"})
                return link.getresponse().status
        target = "/v1/tenants/b/log?generation=1"
        body = b'{"prev_lsn": 0, "entries": [{"lsn": 10, "changes": [{"page": 2, "kind": "add", "offset": 0, "value": 1}]}]}'
        headers = crc_headers("POST", target, body)
        statuses = [post(target.replace("/b/", "/c/"), body, headers), post(target.replace("=1", "=0"), body, headers), post(target, body.replace(b"2", b"3"), headers),
                    *(post(target, body, headers | {name: "0" * 8}) for name in headers), *(post(target, body, {name: headers[name]}) for name in headers)]
        promise(set(statuses) == {503}, f"a wrong path, query, body or CRC, or a lost CRC, gets {statuses}")
        promise(all(each.connect().call(WATCH, bytes(8), wait_ms=0)[1][8:] == bytes(40) for each in (tenant, neighbour)), "nothing was ingested")
        promise(post(target, body, headers) == 200, "the sound request is taken")


@check
def move_to_a_failing_server():
    """P41, P74: the target of a move dies. No other request is made."""
    with cluster() as run:
        tenant = Tenant(run, "a")
        tenant.fill(1), time.sleep(7), run.servers[1].kill()
        code, answer = tenant.post("migrate", {"server": 1, "force": True})
        promise(code not in CODES[5:], f"the move is answered with {code}: {answer.get('message')}")


@check
def wait_ms():
    """P40: `wait_ms` bounds the whole of a request's wait, also when part of it is for the attach."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, server = Tenant(run, "a"), run.servers[0]
        tenant.fill(1), server.kill()
        hold = run.emulator("POST", "holds", {"stage": "before", "method": "put", "key_prefix": "index/"})
        server.start(), run.emulator("GET", f"holds/{int(hold)}?at_least=1"), tenant.connect()
        threading.Timer(7, run.emulator, ["DELETE", f"holds/{int(hold)}"]).start()
        began = now()
        tenant.socket.sendall(tenant.frame(WATCH, struct.pack("<Q", 10), 1, 8000) + tenant.frame(READ, struct.pack("<QQ", 99, 0), 2, 8000))
        for _ in range(2):
            code = tenant.take()[0]
            promise(now() - began < 10, f"a {'watch' if tenant.number == 1 else 'read ahead of the log'} with a wait of 8 s got {code} after {now() - began:.1f} s")


@check
def start_on_a_full_disk():
    """P84, P18: a server starts on a disk that is full, with its cache and without. Needs root."""
    with cluster("--memory-mb", "500", "--disk-mb", "20", own_disks=True) as run:
        tenant, server = Tenant(run, "a"), run.servers[0]
        tenant.fill(50)
        for state in "with its cache", "with its cache erased":
            with server.busy:
                server.kill()
                "erased" in state and shutil.rmtree(f"{server.dir}/data/layers")
                for size in "1M", "1k", "1k":
                    shell("dd", "if=/dev/zero", f"of={server.dir}/ballast", f"bs={size}", "oflag=append", "conv=notrunc"), shell("sync", "-f", server.dir)
                server.start()
                served = until(15, lambda: server.process.poll() or http(run, "GET", "/v1/tenants/a/pages/5?lsn=10") == ("ok", content(5)))
                promise(served and not server.process.poll(), f"{state}: {open(f'{server.dir}.log').readlines()[-1].strip()[-100:] if server.process.poll() else 'it serves'}")
                server.process = server.process if server.process.poll() is None else None


@check
def hung_disk():
    """P84, P18, P78: a disk takes no writes, while the store is well. Needs root, to freeze a file system."""
    with cluster("--memory-mb", "2000,2000", "--disk-mb", "1000,1000", weather={"latency_ms": 5}, own_disks=True) as run:
        tenants, server = [Tenant(run, f"t{n}", layer_bytes=64_000_000) for n in range(4)], run.servers[0]
        for tenant in tenants:
            tenant.fill(7000), tenant.post("evict")
        with server.busy:
            server.ioctl(fault_run.FIFREEZE)
            for tenant in tenants:  # a few large reads, as a scan of an index makes them
                for _ in range(3):
                    pages = random.sample(range(7000), 256)
                    code, body = tenant.call(READ, struct.pack("<257Q", tenant.mark[0], *pages))
                    if code != "ok":
                        break
                print(f"  reads of 256 pages of {tenant.name}: {code} {body[2:].decode() if code != 'ok' else ''}")
            time.sleep(15)
            lone = [tenants[-1].read(page) for page in (3, 3500)]
            health = http(run, "GET", "/v1/servers")[1][0]["health"]
            promise(lone == [content(3), content(3500)] or tenants[-1].owner()[0] != 0,
                    f"15 s later, lone reads of one page get {[got if isinstance(got, str) else 'ok' for got in lone]}, and the server is {health!r}")
            server.ioctl(fault_run.FITHAW)
        promise(until(20, lambda: tenants[-1].connect().read(3) == content(3)), "they are served once the disk takes writes again")


@check
def hung_disk_ingest():
    """P84, P18, P74: log is taken and saved, and tenants come and go, while a disk takes no writes. Needs root."""
    with cluster("--memory-mb", "2000,2000", "--disk-mb", "1000,1000", weather={"latency_ms": 5}, own_disks=True) as run:
        tenant, server, answers = Tenant(run, "a"), run.servers[0], collections.Counter()
        leaving, doomed, coming = Tenant(run, "leaving"), Tenant(run, "doomed"), Tenant(run, "coming", 1)
        [each.fill(500) for each in (leaving, doomed, coming)]
        with server.busy:
            server.ioctl(fault_run.FIFREEZE)
            served = now()
            while answers["ok"] < 80 and now() < served + 30:
                answers[code := tenant.write(range(1100), tenant.mark[0])] += 1
                if code == "ok" == tenant.flush():
                    served = now()
            state, health = http(run, "GET", "/v1/tenants/a")[1], http(run, "GET", "/v1/servers")[1][0]["health"]
            promise(answers["ok"] == 80 or state["server"] != 0, f"appends of 9 MB: {dict(answers)}; the last was taken {now() - served:.0f} s ago; "
                    f"throttled by {state.get('throttled_by')}; the server is {health!r}")
            for what, act in {"a move away": lambda: leaving.post("migrate", {"server": 1}), "a move to it": lambda: coming.post("migrate", {"server": 0}),
                              "a creation": lambda: http(run, "PUT", "/v1/tenants/new", {"server": 0}),
                              "a deletion": lambda: http(run, "DELETE", "/v1/tenants/doomed")}.items():
                began, code = now(), act()[0]
                promise(code == "ok", f"{what}: {code} after {now() - began:.1f} s")
            server.ioctl(fault_run.FITHAW)
        promise(until(60, lambda: tenant.connect().write([0]) == "ok"), "log is taken once the disk takes writes again")


@check
def only_copy_lost():
    """P43, P78, P17, P26: in an outage, the local files are erased or damaged while flushed log is in no bucket.

    A server may hold log back and keep what it took in memory, or take it all and spill it to its disk. One of 500 MB
    may do either, and one of 1,500 MB must take it all. One that holds log back has no excuse for losing any."""
    for memory in "500", "1500":
        with cluster("--memory-mb", memory, "--disk-mb", "1000", "--flush-seconds", "2") as run:
            server = run.servers[0]
            for harm in "erased", "damaged":
                tenant, codes, taken = Tenant(run, harm), set(), 0
                tenant.fill(10), run.set_faults("faults", {"down": True})
                while taken < 20 and until(20, lambda: codes.add(code := tenant.write(range(1000), taken + 1)) or code == "ok"):
                    taken += 1
                assert taken == 20 or taken >= 5 and memory == "500", f"only {taken} appends were taken"
                time.sleep(4)
                on_disk = sum(os.path.getsize(f"{path}/{name}") for path, _, names in os.walk(f"{server.dir}/data/layers") for name in names if name.startswith(harm))
                assert on_disk, "nothing was on the disk to harm"
                shutil.rmtree(f"{server.dir}/data/layers") if harm == "erased" else [run.damage(random, server) for _ in range(5)]
                during = {got for version in {*range(1, taken + 1), 9} for page in (0, 5, 999)
                          if (got := tenant.read(page, 10 + 10 * version)) != (content(page, version) if version <= taken else "not_yet_ingested")}
                generation, acknowledged, found = tenant.route["generation"], tenant.mark, []
                run.set_faults("faults", {})

                def resend():
                    code, body = tenant.connect().call(WATCH, bytes(8), wait_ms=0)
                    tenant.mark = struct.unpack("<6Q", body)[1:3] if code == "ok" else tenant.mark
                    found.extend([tenant.mark] * (code == "ok"))
                    while code == "ok" and tenant.mark[0] < 210:
                        code = tenant.write(range(1000), tenant.mark[0] // 10)
                    return code == "ok" == tenant.flush()
                took = until(60, resend)
                exact = took and all(tenant.read(page, 10 + 10 * version) == content(page, version) for version in range(1, 21) for page in (0, 999))
                promise(exact and during <= set(CODES[1:5]), f"{memory} MB, {harm}: {taken} of 20 appends were taken in the outage, with {on_disk / 1e6:.1f} MB on the disk; "
                        f"reads meanwhile got {[each[:20] for each in during] or 'exact pages'}; "
                        f"all was saved {took} s after the store's return, in generation {tenant.route['generation']}")
                if taken < 20:
                    promise(codes == {"ok", "overloaded"} and not during and found[:1] == [acknowledged] and tenant.route["generation"] == generation,
                            f"the rest was held back with {codes - {'ok'}}, which changed nothing, and no acknowledged log had to be sent again")


@check
def extremes():
    """P32, P45, P47, P79: the last position and page, and the ends of every setting's range."""
    last = 2**64 - 1
    with cluster("--flush-seconds", "1") as run:
        for number, settings in enumerate([{}, *({"layer_bytes": size} for size in (0, 1, 4096, 2**63, last)), *({"retention": retention} for retention in (
                {"seconds": 0}, {"seconds": last}, {"positions": 0, "min_seconds": 0}, {"positions": last, "min_seconds": 0}, {"positions": 0, "min_seconds": last}))]):
            code, _ = http(run, "PUT", f"/v1/tenants/t{number}", {"server": 0, "settings": settings})
            if code != "ok":
                promise(code == "invalid", f"{settings} is refused as {code}")
                continue
            tenant, codes, pages = Tenant(run, f"t{number}", create=False), collections.Counter(), (0, 1, 2**63, last - 1, last)
            for version, lsn in enumerate((1, 2, 2**63, *range(last - 12, last + 1))):
                data, digest = encode([(lsn, [(page, record) for page in pages for record in (b"\0" + content(page, version), b"\1\0\x20", b"\3\0\0")])], tenant.mark[1])
                codes[tenant.call(APPEND, struct.pack("<QQQ", *tenant.mark, digest) + data, wait_ms=2**32 - 1)[0]] += 1
                tenant.mark = lsn, digest
                codes[tenant.call(APPEND, struct.pack("<QQQ", *tenant.mark, digest))[0]] += 1
                codes[tenant.flush()] += 1
            exact = []
            for verb, body in ("evict", None), ("compact", None), ("horizon", {"lsn": last}), ("compact", None), ("migrate", {"server": 1}), ("sweep", None):
                codes[tenant.post(verb, body)[0]] += 1
                exact += [tenant.connect().read(page) == content(page, version) for page in pages]
            for path in f"lsn-at?unix_seconds={last}", f"pages/{last}/explain?lsn={last}", f"layers?newest={last}", f"pages/0?lsn={last}&wait_ms={2**32 - 1}":
                codes[http(run, "GET", f"/v1/tenants/t{number}/{path}")[0]] += 1
            promise(all(exact) and set(codes) == {"ok"} and tenant.read(0, last - 1) == "below_horizon", f"{settings}: {dict(codes)}")


@check
def rolling_restart():
    """P75, P81: a drain, a restart and a fill of each server in turn fail no read."""
    with cluster("--memory-mb", "500,500,500", "--disk-mb", "100,100,100") as run:
        tenants, answers = [Tenant(run, f"t{n}", n % 3) for n in range(9)], collections.Counter()
        [tenant.fill(20) for tenant in tenants]

        def reader():
            while not answers["over"]:
                code, body = http(run, "GET", f"/v1/tenants/t{random.randrange(9)}/pages/3?lsn=10")
                answers[code if code != "ok" or body == content(3) else "wrong"] += 1
        threads = [run.thread(reader) for _ in range(4)]
        for server in run.servers * 2:
            run.ask("POST", f"/v1/servers/{server.number}/drain", 60), server.terminate(), server.start(), run.ask("POST", f"/v1/servers/{server.number}/fill", 60)
        answers["over"] = 1
        [thread.join() for thread in threads], answers.pop("over")
        promise(set(answers) == {"ok"}, f"reads through the controller, never repeated: {dict(answers)}")
        promise([tenant.owner()[0] for tenant in tenants] == [n % 3 for n in range(9)], "the pinned tenants are back")


@check
def the_driver_can_fail():
    """Plants what the driver itself must see: each breach of the bucket's rules, a death and a full cache."""
    with cluster("--disk-mb", "10,10") as run:
        tenant, deleted = Tenant(run, "a"), Tenant(run, "b")
        empty = split_index(run.emulator("GET", f"object?key={index_key('a', 2)}"))[1]
        tenant.fill(200), deleted.fill(200), http(run, "DELETE", "/v1/tenants/b"), run.bucket.poll()
        head, [retired] = run.bucket.roots["a"]["number"], run.bucket.roots["b"]["retired"]
        full = split_index(run.emulator("GET", f"object?key={index_key('a', head)}"))[1]

        def forge(root, number):
            root = root[:7] + bytes([number]) + root[8:-4]
            run.emulator("PUT", f"object?key={index_key('a', number)}", root + struct.pack("<II", crc32c(root), len(root) + 4))

        def overwrite():
            victim = Tenant(run, "c")
            run.emulator("PUT", f"object?key={index_key('c', 3)}", b"in the way"), run.set_faults("faults", {"ignore_conditions": True})
            victim.fill(1), run.set_faults("faults", {})
        delete = lambda key: run.emulator("DELETE", f"object?key={key}")
        for what, plant, rule in [
            ("a layer of the head deleted", lambda: delete("objects/a/1/1-0"), "that it names, was deleted"),
            ("a layer of a retired index deleted", lambda: delete("objects/b/1/1-0"), "that it names, was deleted"),
            ("a retired index deleted", lambda: delete(index_key("b", retired)), "that it names, was deleted"),
            ("an attach index deleted", lambda: delete(index_key("a", 1)), "an attach index was deleted"),
            ("a recent index deleted", lambda: delete(index_key("b", 2)), "deleted too soon"),
            ("a name key deleted", lambda: delete("indexes/b"), "a name key or a label was deleted"),
            ("a head that names a missing layer", lambda: forge(full, head + 1), "names an object that is missing"),
            ("an old root as the head", lambda: forge(empty, head + 2), "durable position or horizon fell"),
            ("a number skipped", lambda: forge(empty, head + 4), "did not follow"),
            ("an index with other bytes", lambda: forge(empty, head), "used for another commit"),
            ("a server's write over an index", overwrite, "was overwritten"),
        ]:
            run.violations.clear(), plant(), run.bucket.poll()
            promise(any(rule in found for found in run.violations), f"it saw {what}")
        with open(f"{run.servers[0].dir}/data/layers/00/stray", "wb") as file:
            file.write(bytes(11_000_000))
        run.servers[1].process.send_signal(signal.SIGABRT), time.sleep(8)
        run.over = time.sleep(1.5) or True
        for rule in "ended by itself", "passed --disk-mb":
            promise(any(rule in found for found in run.violations), f"it saw: {rule}")
        run.violations.clear()


@check
def replaced_owner():
    """P2, P6, P7 as the requirements have them: what a client gets that stays with an owner which was replaced."""
    with cluster() as run:
        stale = Tenant(run, "a")
        stale.fill(1)
        assert stale.post("migrate", {"server": 1, "force": True})[0] == "ok"
        fresh = Tenant(run, "a", create=False)
        fresh.mark = stale.mark
        fresh.write([0], 1), fresh.flush(), fresh.post("horizon", {"lsn": 20})
        took = until(30, lambda: stale.read(0, 10) != content(0))
        promise(took and took < 0.1, f"after a forced move, the old owner answered below the confirmed horizon for {took or 'over 30'} s")
        stale.write([0], 2)
        promise(stale.read(0, 20) != content(0, 2), "the old owner does not serve its own write at a position that is durable with other bytes")


def main():
    global PORT
    arguments, status = sys.argv[1:], 0
    if arguments[:1] == ["--port"]:
        PORT, arguments = int(arguments[1]), arguments[2:]
    promise.broken = False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for name in arguments or CHECKS:
        print(f"{name}: {CHECKS[name].__doc__}", flush=True)
        promise.check = name
        try:
            CHECKS[name]()
        except Exception as error:
            status = 2
            print(f"could not tell: {name}: {error!r}")
            traceback.print_exc()
    print("BROKEN" if promise.broken else "COULD NOT TELL" if status else "HELD")
    return 1 if promise.broken else status


if __name__ == "__main__":
    sys.exit(main())
