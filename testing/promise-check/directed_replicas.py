"""Directed checks of drops, changed pages, the write lock and standbys."""

import json
import signal
import struct
import time

from basics import now
from directed_lineage import branch, reopened
from directed_rig import Tenant, check, cluster, content, http, promise, until, wipe_and_restart
from log_entries import DROP, ZEROS, encode
from nodes import shell
from rig import BIN
from wire import APPEND, CHANGED_PAGES, LAST, LOCK, READ, decode_page_list, marks_of


def drop(tenant, first, last):
    lsn = tenant.mark[0] + 10
    data, digest = encode([(lsn, [(first, struct.pack("<BQ", DROP, last))])], tenant.mark[1])
    code, _ = tenant.call(APPEND, struct.pack("<QQQ", *tenant.mark, digest) + data, wait_ms=30_000)
    if code == "ok":
        tenant.mark = lsn, digest
    return code


def changed(tenant, after, through, generation=0):
    """The list, the reason why there is none, or the refusal."""
    code, body = tenant.call(CHANGED_PAGES, struct.pack("<QQQ", after, generation, through))
    if code != "ok":
        return code
    answer = decode_page_list(body)
    return answer["unlisted"] or answer["listed"]


def lock_request(writer, hold_ms, patience_ms=0):
    return LOCK, struct.pack("<QII", writer, hold_ms, patience_ms)


@check
def drops():
    """P110, P111: a drop spares the past and a branch, and frees its bytes."""
    with cluster() as run:
        parent, alone = Tenant(run, "p"), Tenant(run, "a")
        parent.fill(300), alone.fill(3000), branch(run, "p", "c")
        child = reopened(run, "c")
        codes = [drop(parent, 9, 8), drop(parent, 0, 99), drop(child, 200, LAST)]
        promise(codes == ["invalid", "ok", "ok"], f"a backward drop and two good ones get {codes}")
        assert drop(alone, 100, LAST) == "ok"
        wipe_and_restart(run, run.nodes[1:])
        parent, child, alone = (reopened(run, name) for name in "pca")
        promise(
            all(
                parent.read(page) == (ZEROS if page < 100 else content(page))
                and child.read(page) == (ZEROS if page >= 200 else content(page))
                and parent.read(page, 19) == child.read(page, 19) == content(page)
                for page in range(300)
            ),
            "drops outlive a wipe with no flush, and change neither the past nor a relative",
        )
        assert alone.post("horizon", {"lsn": alone.mark[0]})[0] == "ok"
        stored = lambda: sum(
            each["size"] for each in json.loads(run.emulator("GET", "objects?prefix=objects/a/"))
        )
        took = until(150, lambda: stored() < 2_000_000)
        promise(took, f"{took} s after the horizon passed the drop, {stored()} bytes were left")
        promise(
            (alone.read(99), alone.read(100)) == (content(99), ZEROS), "the rest is still there"
        )


@check
def changed_pages():
    """P112, P113: the limit of a list, its form by HTTP, and a list across a restore."""
    with cluster("--flush-seconds", "60") as run:
        tenant = Tenant(run, "t")
        tenant.fill(9000), tenant.write([7, 3], 1), tenant.write([5], 1)
        promise(changed(tenant, 90, 100) == [3, 7], "recent log is listed exactly")
        answer = http(run, "GET", "/v1/tenants/t/changed-pages?after=90")[1]
        promise((answer["through"], answer["pages"]) == (110, [3, 5, 7]), f"HTTP says {answer}")
        promise(changed(tenant, 0, 110) == "too_many", "9,000 pages are too many")
        drop(tenant, 8998, LAST)
        promise(changed(tenant, 110, 120) == [8998, 8999], "a drop counts for pages with contents")
        assert tenant.post("restore", {"lsn": 100})[0] == "ok"
        restored = reopened(run, "t")
        restored.write([1], 2), restored.write([2], 2)
        why = changed(restored, 110, 120, tenant.route["generation"])
        promise(why == "restored", f"a position from before a restore gets {why}")


@check
def write_lock():
    """P114: writers get the lock in their order, and it binds no append."""
    with cluster() as run:
        first = Tenant(run, "t")
        others = [Tenant(run, "t", create=False) for _ in range(3)]
        codes = [first.call(*lock_request(writer, 60_000))[0] for writer in (100, 101)]
        promise(codes == ["ok", "conflict"], f"two writers without patience get {codes}")
        for writer, other in enumerate(others):
            other.socket.sendall(other.frame(*lock_request(writer, 60_000, 30_000), wait_ms=30_000))
            time.sleep(1)
        promise(first.write([1]) == "ok", "an append ignores the lock")
        first.call(*lock_request(100, 0))
        granted_at = []
        for writer, other in enumerate(others):
            code, body = other.take()
            granted_at.append(struct.unpack("<6Q", body)[1] if code == "ok" else code)
            first.write([1]), other.call(*lock_request(writer, 0))
        promise(granted_at == [10, 20, 30], f"the queue was served at the positions {granted_at}")
        began = now()
        first.call(*lock_request(102, 1000))
        code, took = first.call(*lock_request(103, 1000, 5000))[0], now() - began
        promise(code == "ok" and took >= 1, f"a hold of 1 s ran out after {took:.2f} s")


@check
def write_lock_over_http():
    """P128, P114, P90: HTTP and the wire protocol share one lock, which needs a token to write."""
    with cluster("--secure") as run:
        tenant = Tenant(run, "t")
        tenant.write([1])
        lock = lambda writer, hold_ms, **more: tenant.post(
            "lock", {"writer": writer, "hold_ms": hold_ms, **more}
        )
        code, state = lock(LAST, 60_000)
        promise(
            code == "ok" and tuple(marks_of(state)[1:3]) == tenant.mark,
            "a grant has the marks of its moment",
        )
        lock(2, 0)
        codes = [lock(2, 1000)[0], tenant.call(*lock_request(2, 1000))[0], lock(LAST, 60_000)[0]]
        promise(
            codes == ["conflict", "conflict", "ok"],
            f"after a rival's release, that rival by HTTP and by wire, and the holder, get {codes}",
        )
        tenant.call(*lock_request(LAST, 0))
        codes = [lock(-1, 1)[0], lock(3, 1, wait=1)[0], tenant.post("lock", {"writer": 3})[0]]
        promise(set(codes) == {"invalid"}, f"malformed requests get {codes}")
        admin = run.cluster.token
        for scope, name in ("read", "t"), ("write", "other"), ("write", "t"):
            issued = shell(BIN, "token", "issue", scope, name, "--dir", f"{run.dir}/keys")
            run.cluster.token = issued.stdout.strip()
            code, run.cluster.token = lock(4, 60_000)[0], admin
            wanted = "ok" if (scope, name) == ("write", "t") else "unauthorized"
            promise(code == wanted, f"a token to {scope} {name} gets {code}")
        lock(4, 0)
        turns = []

        def take_turns(writer):
            link = Tenant(run, "t", create=False)
            by_wire = lambda hold_ms: link.call(*lock_request(writer, hold_ms, 30_000))
            ask = by_wire if writer % 2 else lambda ms: lock(writer, ms, patience_ms=30_000)
            for _ in range(25):
                assert until(60, lambda: ask(60_000)[0] == "ok")
                turns.append(writer), time.sleep(0.005), turns.append(writer)
                assert until(60, lambda: ask(0)[0] == "ok")

        [thread.join() for thread in [run.thread(take_turns, writer) for writer in range(10, 16)]]
        promise(
            len(turns) == 300 and turns[::2] == turns[1::2],
            f"six writers, half of them by HTTP, took {len(turns) // 2} turns, one at a time",
        )


@check
def zone_lost():
    """P115: a lost zone's busy tenants go to their standbys, which serve nothing stale."""
    sizes = ",".join(["200"] * 6)
    with cluster("--zones", "3", "--memory-mb", sizes, "--disk-mb", sizes) as run:
        lost = run.servers[::3]
        tenants = [Tenant(run, f"t{server.number}", server.number) for server in lost]
        [tenant.fill(256) for tenant in tenants]

        def standbys():
            servers = http(run, "GET", "/v1/servers")[1]
            return {s["server"] for s in servers if s["standbys"] and s["status"]["disk_bytes"]}

        def read_all():
            for tenant in tenants:
                tenant.call(READ, struct.pack("<257Q", tenant.mark[0], *range(256)))

        took = until(150, lambda: read_all() or len(standbys()) == 2)
        chosen = standbys()
        promise(took and not chosen & {0, 3}, f"servers {chosen} had copies after {took} s")
        for tenant in tenants:
            assert tenant.write(range(100), 1) == drop(tenant, 200, LAST) == "ok"
        [server.signal(signal.SIGSTOP) for server in lost]
        took = until(30, lambda: {(t.owner() or [None])[0] for t in tenants} == chosen)
        promise(took, f"they owned the tenants {took} s after the zone froze")
        promise(
            all(
                tenant.read(page) == (ZEROS if page >= 200 else content(page, int(page < 100)))
                for tenant in [reopened(run, tenant.name) for tenant in tenants]
                for page in range(256)
            ),
            "they have the last commit",
        )
