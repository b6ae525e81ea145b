"""Directed checks of tokens, times, checksums and the limits of requests."""

import collections
import contextlib
import struct
import threading
import time
from http.client import HTTPConnection

from basics import now
from directed_rig import Tenant, check, cluster, content, http, promise, until
from log_entries import encode
from nodes import shell
from rig import BIN
from wire import APPEND, CHANGED_PAGES, FLUSH, LOCK, READ, WATCH, crc_headers


@check
def access():
    """P88, P90, P91: what a tenant's tokens cannot do."""
    with cluster("--secure") as run:
        issue = lambda *what: shell(
            BIN, "token", "issue", *what, "--dir", f"{run.dir}/keys"
        ).stdout.strip()
        mine, admin = Tenant(run, "mine"), run.cluster.token
        mine.fill(5)
        brief = Tenant(run, "mine", token=issue("read", "mine", "--lifetime", "3s"), create=False)
        promise(brief.read(1, 10) == content(1), "a good token reads")
        reader = Tenant(run, "mine", token=issue("read", "mine"), create=False)
        promise(reader.call(LOCK, bytes(16))[0] == "unauthorized", "a token to read cannot lock")
        good = issue("write", "mine")
        for name, token in {
            "another tenant's": issue("write", "other"),
            "a forged": good[:-8] + "A" * 8,
            "a metrics": issue("metrics"),
        }.items():
            stranger = Tenant(run, "mine", token=token, create=False)
            run.cluster.token = token
            codes = {
                stranger.read(1, 10),
                stranger.write([1]),
                stranger.flush(),
                stranger.call(WATCH, bytes(8))[0],
                stranger.call(CHANGED_PAGES, bytes(16))[0],
                stranger.call(LOCK, bytes(16))[0],
            } | {
                http(run, "GET", f"/v1/tenants/{tenant}{path}", base=base)[0]
                for tenant in ("mine", "absent")
                for path in (
                    "",
                    "/pages/1?lsn=10",
                    "/layers",
                    "/lsn-at?unix_seconds=1",
                    "/changed-pages?after=0",
                )
                for base in (None, mine.route["url"])
            }
            run.cluster.token = admin
            promise(codes == {"unauthorized"}, f"{name} token gets {codes}")
        run.cluster.token = good
        codes = {
            http(run, "DELETE", "/v1/tenants/mine")[0],
            *(
                mine.post(verb, body)[0]
                for verb, body in (
                    ("horizon", {"lsn": 10}),
                    ("settings", {"retention": {"seconds": 1}}),
                    ("migrate", {"server": 1}),
                    ("evict", None),
                )
            ),
        }
        run.cluster.token = admin
        promise(
            codes == {"unauthorized"},
            f"a token to write that deletes, moves or shortens gets {codes}",
        )
        time.sleep(4)
        promise(brief.read(1, 10) == "unauthorized", "a token expires on an open connection")
        promise(
            http(run, "GET", "/healthz", base=run.cluster.urls[0].replace("https", "http"))[0]
            == "disconnected",
            "the controller does not speak in the clear",
        )
        promise(
            not any(
                token[-40:] in open(f"{node.dir}.log").read()
                for node in run.nodes
                for token in (admin, good)
            ),
            "no token is in a log",
        )
        exposed = shell(
            BIN,
            "controller",
            "--dir",
            f"{run.dir}/x",
            "--listen",
            f"0.0.0.0:{run.options.port + 49}",
            env=run.env,
            timeout=10,
        )
        promise(
            exposed.returncode != 0 and "--insecure" in exposed.stderr,
            "nothing listens beyond loopback without keys",
        )


@check
def lsn_at():
    """P48: `lsn-at` gives the last entry that is dated by then, whenever it is committed, and
    wherever its time is kept."""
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
        wanted |= {
            ("writers", start + offset): answer
            for offset, answer in {
                99: 0,
                100: 10,
                101: 30,
                199: 30,
                200: "conflict",
                299: "conflict",
                300: 50,
                399: 50,
                400: 60,
                10**9: 60,
            }.items()
        }
        hold = run.emulator(
            "POST", "holds", {"stage": "before", "method": "put", "key_prefix": "index/"}
        )
        owners.write([0], 1)
        wanted["owners", moment()] = 20

        def release():
            time.sleep(5), run.emulator("DELETE", f"holds/{int(hold)}")
            assert until(30, lambda: owners.flush() == "ok" == writers.flush())

        def each(verb, body=None):
            assert all(tenant.post(verb, body)[0] == "ok" for tenant in (owners, writers)), verb

        for stage, act in {
            "while a commit is held": lambda: owners.call(
                FLUSH, struct.pack("<QQ", *owners.mark), wait_ms=3000
            ),
            "once it has landed": release,
            "after a compaction": lambda: each("compact"),
            "after a move": lambda: each("migrate", {"server": 1}),
            "after an undelete": lambda: (
                [http(run, "DELETE", f"/v1/tenants/{name}") for name in ("owners", "writers")]
                and each("undelete")
            ),
        }.items():
            act()
            wrong = {
                (name, at - start): (got, answer)
                for (name, at), answer in wanted.items()
                if (got := ask(name, at)) != answer
            }
            promise(not wrong, f"{len(wanted)} times are resolved exactly {stage} {wrong or ''}")


@check
def garbled_requests():
    """P100: one bit is wrong in each byte of an append's frame in turn, and in each part of an HTTP
    request."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, neighbour, answers = Tenant(run, "b"), Tenant(run, "c"), collections.Counter()
        data, digest = encode([(10, [(0, b"\1\0\0hello")])], 0)
        sound = tenant.frame(APPEND, struct.pack("<QQQ", 0, 0, digest) + data)
        for at in range(len(sound)):
            tenant.connect().socket.sendall(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
            answers[tenant.take()[0], tenant.number, tenant.file.read(1)] += 1
        promise(
            set(answers) == {("unavailable", 0, b"")},
            f"each frame is refused with id 0, and its connection is closed: {dict(answers)}",
        )

        def post(target, body, headers):
            with contextlib.closing(
                HTTPConnection(tenant.route["url"].split("/")[2], timeout=30)
            ) as link:
                link.request("POST", target, body, headers | {"Content-Type": "application/json"})
                return link.getresponse().status

        target = "/v1/tenants/b/log?generation=1"
        body = b'{"prev_lsn": 0, "entries": [{"lsn": 10, "changes": [{"page": 2, "kind": "add", "offset": 0, "value": 1}]}]}'
        headers = crc_headers("POST", target, body)
        statuses = [
            post(target.replace("/b/", "/c/"), body, headers),
            post(target.replace("=1", "=0"), body, headers),
            post(target, body.replace(b"2", b"3"), headers),
            *(post(target, body, headers | {name: "0" * 8}) for name in headers),
            *(post(target, body, {name: headers[name]}) for name in headers),
        ]
        promise(
            set(statuses) == {503},
            f"a wrong path, query, body or CRC, or a lost CRC, gets {statuses}",
        )
        promise(
            all(
                each.connect().call(WATCH, bytes(8), wait_ms=0)[1][8:] == bytes(40)
                for each in (tenant, neighbour)
            ),
            "nothing was ingested",
        )
        promise(post(target, body, headers) == 200, "the sound request is taken")


@check
def wait_ms():
    """P40: `wait_ms` bounds the whole of a request's wait, also when part of it is for the
    attach."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, server = Tenant(run, "a"), run.servers[0]
        tenant.fill(1), server.kill()
        hold = run.emulator(
            "POST", "holds", {"stage": "before", "method": "put", "key_prefix": "index/a/"}
        )
        server.start(), run.emulator("GET", f"holds/{int(hold)}?at_least=1"), tenant.connect()
        threading.Timer(7, run.emulator, ["DELETE", f"holds/{int(hold)}"]).start()
        began = now()
        tenant.socket.sendall(
            tenant.frame(WATCH, struct.pack("<Q", 10), 1, 8000)
            + tenant.frame(READ, struct.pack("<QQ", 99, 0), 2, 8000)
        )
        for _ in range(2):
            code = tenant.take()[0]
            promise(
                now() - began < 10,
                f"a {'watch' if tenant.number == 1 else 'read ahead of the log'} with a wait of 8 s got {code} after {now() - began:.1f} s",
            )


@check
def wait_ms_during_a_stop():
    """P40: `wait_ms` also bounds an append while a deletion or a move waits for the last flush."""
    with cluster() as run:
        for name, method, path, body in [
            ("deleted", "DELETE", "", None),
            ("moved", "POST", "/migrate", {"server": 1}),
        ]:
            tenant, longest = Tenant(run, name), 0
            tenant.write([0])
            hold = run.emulator(
                "POST",
                "holds",
                {"stage": "before", "method": "put", "key_prefix": f"index/{name}/"},
            )
            request = run.thread(http, run, method, f"/v1/tenants/{name}{path}", body)
            for _ in range(20):
                time.sleep(0.2)
                began = now()
                tenant.write([1], wait_ms=100)
                longest = max(longest, now() - began)
            promise(
                longest < 2.1, f"while it was being {name}, a wait of 0.1 s took {longest:.1f} s"
            )
            run.emulator("DELETE", f"holds/{int(hold)}")
            request.join()


@check
def reads_that_wait_for_log():
    """P86: a client's large reads wait for the log of eight tenants, and a ninth is still read."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        bystander, waiters = Tenant(run, "bystander"), [Tenant(run, f"t{n}") for n in range(8)]
        bystander.fill(50)
        bystander.post("evict")
        for tenant in waiters:
            read = tenant.frame(READ, struct.pack("<257Q", 99, *range(256)), wait_ms=60_000)
            tenant.socket.sendall(read * 50)
        time.sleep(1)
        got = bystander.read(3)
        promise(got == content(3), f"a cold read gets {got if isinstance(got, str) else 'a page'}")


@check
def extremes():
    """P32, P45, P47, P79: the last position and page, and the ends of every setting's range."""
    last = 2**64 - 1
    with cluster("--flush-seconds", "1") as run:
        for number, settings in enumerate(
            [
                {},
                *({"layer_bytes": size} for size in (0, 1, 4096, 2**63, last)),
                *(
                    {"retention": retention}
                    for retention in (
                        {"seconds": 0},
                        {"seconds": last},
                        {"positions": 0, "min_seconds": 0},
                        {"positions": last, "min_seconds": 0},
                        {"positions": 0, "min_seconds": last},
                    )
                ),
            ]
        ):
            code, _ = http(
                run, "PUT", f"/v1/tenants/t{number}", {"server": 0, "settings": settings}
            )
            if code != "ok":
                promise(code == "invalid", f"{settings} is refused as {code}")
                continue
            tenant, codes, pages = (
                Tenant(run, f"t{number}", create=False),
                collections.Counter(),
                (0, 1, 2**63, last - 1, last),
            )
            for version, lsn in enumerate((1, 2, 2**63, *range(last - 12, last + 1))):
                data, digest = encode(
                    [
                        (
                            lsn,
                            [
                                (page, record)
                                for page in pages
                                for record in (
                                    b"\0" + content(page, version),
                                    b"\1\0\x20",
                                    b"\3\0\0",
                                )
                            ],
                        )
                    ],
                    tenant.mark[1],
                )
                codes[
                    tenant.call(
                        APPEND, struct.pack("<QQQ", *tenant.mark, digest) + data, wait_ms=2**32 - 1
                    )[0]
                ] += 1
                tenant.mark = lsn, digest
                codes[tenant.call(APPEND, struct.pack("<QQQ", *tenant.mark, digest))[0]] += 1
                codes[tenant.flush()] += 1
            exact = []
            for verb, body in (
                ("evict", None),
                ("compact", None),
                ("horizon", {"lsn": last}),
                ("compact", None),
                ("migrate", {"server": 1}),
                ("sweep", None),
            ):
                codes[tenant.post(verb, body)[0]] += 1
                exact += [tenant.connect().read(page) == content(page, version) for page in pages]
            for path in (
                f"lsn-at?unix_seconds={last}",
                f"pages/{last}/explain?lsn={last}",
                f"layers?newest={last}",
                f"pages/0?lsn={last}&wait_ms={2**32 - 1}",
            ):
                codes[http(run, "GET", f"/v1/tenants/t{number}/{path}")[0]] += 1
            promise(
                all(exact) and set(codes) == {"ok"} and tenant.read(0, last - 1) == "below_horizon",
                f"{settings}: {dict(codes)}",
            )
