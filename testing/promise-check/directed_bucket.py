"""Directed checks of damage, deletions and stale copies in the bucket."""

import random
import signal
import struct
import time

from basics import crc32c
from directed_rig import (
    Tenant,
    check,
    cluster,
    content,
    http,
    keys_under,
    page_data,
    promise,
    until,
    wipe_and_restart,
)
from index_format import index_key, open_envelope, split_index
from log_entries import PAGE
from nodes import shell
from rig import BIN
from wire import CODES, FLUSH, WATCH


@check
def damaged_bucket():
    """P42, P57, P66: damaged and missing layers and indexes."""
    with cluster() as run:
        run.bucket.cursor = None
        tenants = {
            name: Tenant(run, name)
            for name in (
                "damaged",
                "missing",
                "damaged-inline",
                "missing-inline",
                "index",
                "no-index",
                "no-head",
                "sound",
            )
        }
        [
            tenant.fill(200 if name in ("damaged", "missing") else 50)
            for name, tenant in tenants.items()
        ]
        inline = {
            name: keys_under(run, f"index/{name}/")[0]
            for name in ("damaged-inline", "missing-inline")
        }
        assert all(tenants[name].write([99]) == "ok" == tenants[name].flush() for name in inline)
        time.sleep(
            2
        )  # a lost head shows only through a receipt, which must have reached the leader
        scrub = lambda *more: (
            shell(BIN, "scrub", "--deep", "--store", "s3://tidewell", *more, env=run.env).returncode
        )
        run.emulator("PUT", "object?key=objects/sound/1/0-99", "an orphan")
        promise(scrub() == 0, "scrub passes a bucket with an orphan")
        for name, key in (
            ("damaged", "objects/damaged/1/1-0"),
            ("damaged-inline", inline["damaged-inline"]),
            ("index", keys_under(run, "index/index/")[0]),
        ):
            body = bytearray(run.emulator("GET", f"object?key={key}"))
            body[-30 if name == "index" else 130] ^= (
                1  # in the root, or in page 0, which follows the time list
            )
            run.cluster.request(
                "PUT", f"{run.env['AWS_ENDPOINT_URL']}/_emulator/object?key={key}{run.key_ending}", bytes(body), 5
            )
        for key in (
            "objects/missing/1/1-0",
            inline["missing-inline"],
            *keys_under(run, "index/no-index/"),
            keys_under(run, "index/no-head/")[0],
        ):
            run.emulator("DELETE", f"object?key={key}")
        for server in run.servers:
            wipe_and_restart(run, [server])
        for name in tenants:
            read = lambda: http(run, "GET", f"/v1/tenants/{name}/pages/0?lsn=10")
            until(20, lambda: read()[0] in ("ok", *CODES[5:]))
            code, body = read()
            promise(
                (code, body) == ("ok", content(0)) if name == "sound" else code == "corrupt",
                f"a read of {name!r} is {code}",
            )
            if name != "no-head":  # scrub has no receipts
                promise(
                    scrub("--tenant", name) == (name != "sound"),
                    f"scrub of {name!r} exits with {scrub('--tenant', name)}",
                )
        codes = [
            http(run, "DELETE", f"/v1/tenants/index{query}")[0] for query in ("", "?force=true")
        ]
        promise(
            codes == ["corrupt", "ok"],
            f"deletions of an unreadable index without and with force: {codes}",
        )
        restored = tenants["no-head"]
        codes = [
            restored.post("restore", {"from": "index:newest", "force": force})[0]
            for force in (False, True)
        ]
        promise(
            codes[0] in CODES[5:]
            and codes[1] == "ok"
            and restored.connect().read(0, 0) == bytes(PAGE),
            f"restores of the index before a lost head, without and with force: {codes}",
        )


@check
def bad_stores():
    """P51, P56, P79: stores that ignore conditions or checksums, are down at the start, or hang at
    the end."""
    with cluster("--memory-mb", "500", "--disk-mb", "100") as run:
        tenant, server = Tenant(run, "a"), run.servers[0]
        tenant.fill(50)
        with server.busy:
            server.kill(), run.set_faults("faults", {"ignore_conditions": True}), server.start()
            promise(
                until(20, lambda: server.process.poll() == 1),
                "a server refuses a store that ignores conditions",
            )
            (
                run.set_faults("faults", {"down": True}),
                server.start(),
                time.sleep(8),
                run.set_faults("faults", {"ignore_checksums": True}),
            )
        promise(
            took := until(
                30, lambda: http(run, "GET", "/v1/tenants/a/pages/5?lsn=10") == ("ok", content(5))
            ),
            f"it recovers {took} s after the store",
        )
        promise(
            b"ignores_checksums 1" in http(run, "GET", "/metrics", base=server.status_url)[1],
            "it warns of a store that ignores checksums",
        )
        tenant.connect().write([1], 1), run.store.signal(signal.SIGSTOP)
        server.terminate(), run.store.signal(signal.SIGCONT)
        print(
            f"  SIGTERM with a hung store and unsaved log took {run.peaks['seconds from SIGTERM to exit']} s"
        )


@check
def undelete():
    """P55, P62, P97, P98: a deleted tenant comes back whole within the grace period, and its
    objects go after that or with a purge."""
    with cluster(
        "--grace-seconds", "30", "--index-delay-seconds", "8", "--flush-seconds", "60"
    ) as run:
        back, purged, expired = tenants = [
            Tenant(run, name) for name in ("back", "purged", "expired")
        ]
        for tenant in tenants:
            (
                tenant.fill(200),
                tenant.write([0], 1),
                tenant.flush(),
                tenant.write([1], 2),
            )  # a layer, an inline layer and unsaved log
        late = (
            f"/v1/tenants/back?version={http(run, 'GET', '/v1/tenants/back/version')[1]['version']}"
        )
        answers = [
            http(run, "DELETE", path)[1]
            for path in (late, "/v1/tenants/purged?purge=true", "/v1/tenants/expired")
        ]
        promise(
            [answer.get("retired_lsn") for answer in answers] == [30, None, 30],
            f"a deletion first saves the log: {answers}",
        )
        promise(
            (code := purged.post("undelete")[0]) == "no_such_tenant",
            f"an undelete after a purge is {code}",
        )
        wipe_and_restart(run, run.nodes[1:])
        promise(
            until(20, lambda: back.post("undelete")[0] == "ok"),
            "an undelete works after every server and the records were wiped",
        )
        old = back.route["incarnation"]
        promise(
            [back.connect().read(page) for page in (0, 1, 199)]
            == [content(0, 1), content(1, 2), content(199)]
            and back.read(0, 10) == content(0),
            "it brings back the pages and their history",
        )
        promise(
            (code := http(run, "GET", f"/v1/tenants/back/pages/0?lsn=10&incarnation={old}")[0])
            == "no_such_tenant",
            f"an earlier client gets {code}",
        )
        promise(
            (code := http(run, "DELETE", late)[0]) == "conflict"
            and back.write([2], 3) == "ok" == back.flush(),
            f"a late copy of the deletion is a {code}",
        )

        for name in "purged", "expired":
            took = until(120, lambda: time.sleep(0.5) or not page_data(run, name))
            promise(
                took,
                f"the pages of {name!r} had left the bucket {took} s later {page_data(run, name) or ''}",
            )
        promise(
            (code := expired.post("undelete")[0]) == "no_such_tenant",
            f"an undelete after the grace period is {code}",
        )
        back.post("sweep"), back.post("evict")
        promise(
            back.connect().read(199) == content(199),
            "the undeleted tenant outlasts the grace period",
        )


@check
def stale_copy():
    """P99, P53: old copies of the whole bucket are laid over it, and every server and the records
    are then wiped."""
    with cluster("--index-delay-seconds", "8") as run:
        kept, gone, reborn = tenants = [Tenant(run, name) for name in ("kept", "gone", "reborn")]
        copies = []
        for version in range(4):
            assert all(
                tenant.write(range(200 if version % 2 else 5), version) == "ok" == tenant.flush()
                for tenant in tenants
            )
            run.bucket.poll(), copies.append(run.copy_bucket(random))
        assert all(
            http(run, "DELETE", f"/v1/tenants/{name}?purge=true")[0] == "ok"
            for name in ("gone", "reborn")
        )
        reborn = Tenant(run, "reborn")
        assert (
            kept.write([0], 9)
            == "ok"
            == kept.post("horizon", {"lsn": 50})[0]
            == kept.post("compact")[0]
        )
        assert until(
            60,
            lambda: (
                kept.post("sweep") and index_key("kept", 3) not in keys_under(run, "index/kept/")
            ),
        ), "no index was deleted"
        for stage, nodes in ("beside its owners", []), ("after the wipe", run.nodes[1:]):
            [run.lay_over_bucket(random, copy) for copy in reversed(copies)]
            wipe_and_restart(run, nodes)
            promise(
                until(30, lambda: kept.connect().read(0) == content(0, 9))
                and kept.read(0, 40) == "below_horizon"
                and kept.write([7]) == "ok" == kept.flush(),
                f"{stage}, a tenant keeps its log and its horizon, and saves more",
            )
            promise(
                until(30, lambda: http(run, "GET", "/v1/tenants/gone")[0] not in CODES[1:5])
                and http(run, "GET", "/v1/tenants/gone")[0] == "no_such_tenant"
                and reborn.connect().call(WATCH, bytes(8), wait_ms=2000)[1][8:] == bytes(40),
                f"{stage}, no deleted tenant is back",
            )
        run.clean_bucket()
        time.sleep(45)  # the deletion's own second purge must not be what removes the next copy
        run.lay_over_bucket(random, copies[-1])
        Tenant(run, "gone")
        assert http(run, "DELETE", "/v1/tenants/gone?purge=true")[0] == "ok"
        took = until(120, lambda: run.bucket.poll() or not run.bucket.leftovers().deleted)
        promise(took, f"creating and purging the name removes what a copy put back, in {took} s")


@check
def late_writes():
    """P53, P54: a copy of a commit, and then an attach, land on numbers that have been freed."""
    with cluster("--index-delay-seconds", "8", "--flush-seconds", "60") as run:

        def hold(server, **more):
            rule = {
                "stage": "before",
                "method": "put",
                "key_prefix": "index/a/",
                "access_key": f"server-{server}",
            }
            return f"holds/{int(run.emulator('POST', 'holds', rule | more))}"

        def next_key():
            run.bucket.poll()
            return index_key("a", run.bucket.roots["a"]["number"] + 1)

        def free(key):
            def is_gone():
                assert tenant.write([0], tenant.mark[0]) == "ok"
                for verb, body in (
                    ("horizon", {"lsn": tenant.mark[0]}),
                    ("compact", None),
                    ("sweep", None),
                ):
                    tenant.post(verb, body)
                time.sleep(1)
                return key not in keys_under(run, "index/a/")

            assert until(60, is_gone), f"{key} was not deleted"

        def is_unharmed():
            return (
                tenant.read(0) == content(0, tenant.mark[0] - 10)
                and tenant.write([0], tenant.mark[0]) == "ok" == tenant.flush()
            )

        tenant, stalled = Tenant(run, "a"), run.servers[1]
        key, copy = next_key(), hold(0, limit=1)
        tenant.fill(1)  # the commit is sent again, and only its first copy is held
        free(key)
        run.emulator("DELETE", copy)
        assert key in keys_under(run, "index/a/"), "the copy did not land"
        promise(is_unharmed(), "a late copy of a commit changes nothing")

        stale = Tenant(run, "a", create=False).connect(f"127.0.0.1:{stalled.ports[0]}")
        key, commit, attach = next_key(), hold(0), hold(1)
        tenant.write([0], tenant.mark[0])
        tenant.call(FLUSH, struct.pack("<QQ", *tenant.mark), wait_ms=300)
        move = run.thread(tenant.post, "migrate", {"server": 1, "force": True})
        assert run.emulator("GET", f"{attach}?at_least=1"), "no attach was sent"
        stalled.signal(signal.SIGSTOP)
        run.emulator("DELETE", commit)
        move.join()
        assert until(40, lambda: (tenant.owner() or [1])[0] == 0), "the tenant did not come back"
        tenant.connect()
        free(key)
        run.emulator("DELETE", attach)
        assert key in keys_under(run, "index/a/"), "the attach did not land"
        stalled.signal(signal.SIGCONT)
        answers = {time.sleep(0.1) or stale.read(0, 0) for _ in range(30)}
        promise(answers <= {"moved", "unavailable"}, f"the late attach's server answers {answers}")
        promise(is_unharmed(), "a late attach changes nothing")
        wipe_and_restart(run, run.nodes[1:])
        promise(
            until(30, lambda: tenant.connect() and is_unharmed()), "nor does either after a wipe"
        )
        run.clean_bucket()


@check
def the_driver_can_fail():
    """Plants what the driver itself must see: each breach of the bucket's rules, a death and a full
    cache."""
    with cluster("--disk-mb", "10,10") as run:
        tenant, deleted = Tenant(run, "a"), Tenant(run, "b")
        empty = split_index(run.emulator("GET", f"object?key={index_key('a', 2)}"))[1]
        tenant.fill(200), deleted.fill(200), http(run, "DELETE", "/v1/tenants/b"), run.bucket.poll()
        head, [retired] = run.bucket.roots["a"]["number"], run.bucket.roots["b"]["retired"]
        full = split_index(run.emulator("GET", f"object?key={index_key('a', head)}"))[1]

        def forge(root, number):
            (fields := open_envelope(root, 0)).varint()  # the flags, which the number follows
            root = root[: fields.at] + bytes([number]) + root[fields.at + 1 : -4]
            run.emulator(
                "PUT",
                f"object?key={index_key('a', number)}",
                root + struct.pack("<II", crc32c(root), len(root) + 4),
            )

        def overwrite():
            victim = Tenant(run, "c")
            (
                run.emulator("PUT", f"object?key={index_key('c', 3)}", b"in the way"),
                run.set_faults("faults", {"ignore_conditions": True}),
            )
            victim.fill(1), run.set_faults("faults", {})

        delete = lambda key: run.emulator("DELETE", f"object?key={key}")
        for what, plant, rule in [
            (
                "a layer of the head deleted",
                lambda: delete("objects/a/1/1-0"),
                "that it names, was deleted",
            ),
            (
                "a layer of a retired index deleted",
                lambda: delete("objects/b/1/1-0"),
                "that it names, was deleted",
            ),
            (
                "a retired index deleted",
                lambda: delete(index_key("b", retired)),
                "that it names, was deleted",
            ),
            (
                "an attach index deleted",
                lambda: delete(index_key("a", 1)),
                "an attach index was deleted",
            ),
            ("a recent index deleted", lambda: delete(index_key("b", 2)), "deleted too soon"),
            (
                "a name key deleted",
                lambda: delete("indexes/b"),
                "a name key or a label was deleted",
            ),
            (
                "a head that names a missing layer",
                lambda: forge(full, head + 1),
                "names an object that is missing",
            ),
            (
                "an old root as the head",
                lambda: forge(empty, head + 2),
                "durable position or horizon fell",
            ),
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
