"""Directed checks of branches, restores in place and entries in parts."""

import struct
import time

from directed_rig import (
    Tenant,
    check,
    cluster,
    content,
    http,
    page_data,
    promise,
    until,
    wipe_and_restart,
)
from log_entries import PAGE, as_json, encode_parts
from wire import PART, WATCH

YEAR_2020_MS = 1_577_836_800_000


def reopened(run, name):
    """A new client of a tenant, at the end of its log."""
    tenant = Tenant(run, name, create=False)
    assert until(40, lambda: tenant.connect().call(WATCH, bytes(8), wait_ms=0)[0] == "ok")
    tenant.mark = struct.unpack("<6Q", tenant.call(WATCH, bytes(8), wait_ms=0)[1])[1:3]
    return tenant


def branch(run, parent, name, **fields):
    return http(run, "POST", f"/v1/tenants/{name}/branch", {"parent": parent, **fields})


def rewrite(tenant, pages, version):
    """Leaves the tenant no need of any earlier layer, and has it delete what it can."""
    assert tenant.write(pages, version) == "ok"
    for verb, body in ("horizon", {"lsn": tenant.mark[0]}), ("compact", None), ("sweep", None):
        assert tenant.post(verb, body)[0] == "ok", verb


@check
def branches():
    """P101 to P104, P108: a branch of a branch outlives both its ancestors, and leaves nothing."""
    with cluster("--index-delay-seconds", "8", "--flush-seconds", "60") as run:
        parent = Tenant(run, "p")
        for version in range(4):  # at 10 to 40, and none of it durable
            parent.write(range(0, 200, 1 + version), version, YEAR_2020_MS + version)
        commits = http(run, "GET", "/v1/tenants/p/commits?before=40&limit=2")[1]
        wanted = [{"lsn": 10 + 10 * n, "unix_ms": YEAR_2020_MS + n} for n in (1, 2)]
        promise(sorted(commits, key=lambda c: c["lsn"]) == wanted, f"commits lists {commits}")
        state = branch(run, "p", "c", lsn=35, server=1)[1]
        promise(
            (state.get("server"), state.get("durable_lsn")) == (1, 35) and not page_data(run, "c"),
            f"a branch inside log that was not durable is on its server, and copies nothing: {state}",
        )
        codes = [
            branch(run, "p", "c", lsn=35)[0],
            branch(run, "p", "c", lsn=20)[0],
            branch(run, "p", "x", lsn=41)[0],
            branch(run, "nobody", "x")[0],
        ]
        promise(
            codes == ["ok", "conflict", "invalid", "no_such_tenant"],
            f"a repeat, another position, one beyond the log and no parent get {codes}",
        )
        child = reopened(run, "c")
        child.write([1], 7), branch(run, "c", "g", server=0)
        branch(run, "c", "t", unix_ms=YEAR_2020_MS + 1)
        tree = sorted(
            (each["tenant"], each["source"]["tenant"], each["source"]["lsn"])
            for each in http(run, "GET", "/v1/branches")[1]
        )
        promise(tree == [("c", "p", 35), ("g", "c", 45), ("t", "c", 20)], f"the tree is {tree}")
        rewrite(parent, range(200), 8), rewrite(child, range(200), 9)
        promise(
            (code := branch(run, "p", "x", lsn=35)[0]) == "below_horizon",
            f"a branch below the horizon is {code}",
        )
        for name in "pct":
            assert http(run, "DELETE", f"/v1/tenants/{name}?purge=true")[0] == "ok"
        rewrite(Tenant(run, "p"), range(200), 6), time.sleep(10)
        http(run, "POST", "/v1/tenants/p/sweep"), wipe_and_restart(run, run.nodes[1:])
        grandchild = reopened(run, "g")
        version = lambda page: 7 if page == 1 else 2 if page % 3 == 0 else 1 - page % 2
        promise(
            all(grandchild.read(page) == content(page, version(page)) for page in range(200))
            and grandchild.read(6, 10) == content(6),
            "it is exact after its ancestors were purged, a name was used again and all was wiped",
        )
        for name in "pg":
            assert run.ask("DELETE", f"/v1/tenants/{name}?purge=true", 30)[0] == "ok"
        left = lambda: [key for name in "pctg" for key in page_data(run, name)]
        took = until(150, lambda: time.sleep(0.5) or not left())
        promise(took, f"no page was left {took} s after the last purge {left() or ''}")


@check
def restores():
    """P105, P106: a restore drops log, and an undo brings back all that was acknowledged."""
    with cluster("--flush-seconds", "60") as run:
        first = Tenant(run, "a")
        first.fill(200), first.write(range(100), 1), branch(run, "a", "b"), first.write([0], 2)
        codes = [first.post("restore", body)[0] for body in ({"lsn": 31}, {"undo": True})]
        promise(
            codes == ["invalid", "conflict"] and first.read(0) == content(0, 2),
            f"a restore beyond the log and an undo of nothing get {codes}, and change nothing",
        )
        first.post("restore", {"lsn": 15})
        path = f"/v1/tenants/a/pages/0?lsn=10&incarnation={first.route['incarnation']}"
        promise(
            (code := http(run, "GET", path)[0]) == "no_such_tenant", f"an old client gets {code}"
        )
        second = reopened(run, "a")
        second.write([5], 3), second.write([6], 3)
        promise(
            second.mark[0] == 35
            and [second.read(p) for p in (0, 5)] == [content(0), content(5, 3)],
            "new log at the dropped positions shows nothing of the old",
        )
        rewrite(second, range(200), 4), second.write([7], 5), second.post("restore", {"undo": True})
        third = reopened(run, "a")
        promise(
            third.mark[0] == 30
            and [third.read(0, lsn) for lsn in (10, 20, 30)] == [content(0, v) for v in range(3)],
            "after a compaction and a sweep, an undo has the log that was only acknowledged",
        )
        third.post("sweep"), third.post("restore", {"undo": True})
        wipe_and_restart(run, run.nodes[1:])
        fourth = reopened(run, "a")
        promise(
            [fourth.read(7), fourth.read(8), fourth.read(8, 20)]
            == [content(7, 5), content(8, 4), "below_horizon"],
            "a second undo returns to what the first replaced, with its horizon",
        )
        promise(reopened(run, "b").read(0) == content(0, 1), "the tenant's branch is untouched")


@check
def entries_in_parts():
    """P107: an entry of 98 MB is whole or absent, through a crash, bad parts and a rival."""

    def parts(tenant, version, *ranges):
        lsn = tenant.mark[0] + 10
        return [(lsn, [(p, b"\0" + content(p, version)) for p in pages]) for pages in ranges]

    def send(tenant, body):
        for _ in range(30):
            if (code := tenant.call(PART, body)[0]) not in ("overloaded", "unavailable"):
                break
        return code

    with cluster() as run:
        tenant = Tenant(run, "a")
        tenant.write(range(10))
        large = parts(tenant, 1, range(4000), range(4000, 11990), range(11990, 12000))
        bodies, mark = encode_parts(large, tenant.mark)
        falling = encode_parts([large[0], *parts(tenant, 1, [3999])], tenant.mark)[0][1]
        codes = [send(tenant, body) for body in (bodies[0], falling, bodies[1], bodies[0])]
        promise(
            codes == ["ok", "invalid", "ok", "ok"],
            f"a part, one that does not ascend, the next and a copy get {codes}",
        )
        promise(
            (codes := [tenant.write([0], 2, wait_ms=0), tenant.read(0, 20)])
            == ["overloaded", "not_yet_ingested"],
            f"meanwhile another append and a read get {[code[:20] for code in codes]}",
        )
        wipe_and_restart(run, run.servers)
        tenant = reopened(run, "a")
        promise(
            tenant.mark[0] == 10 and send(tenant, bodies[2]) == "conflict",
            "after a crash there is no trace of the entry, and its last part is a conflict",
        )
        codes = [send(tenant, body) for body in bodies]
        wipe_and_restart(run, run.servers)
        tenant, sample = reopened(run, "a"), [*range(0, 12000, 97), 3999, 4000, 11989, 11999]
        promise(
            codes == ["ok"] * 3
            and tenant.mark == mark
            and all(tenant.read(page) == content(page, 1) for page in sample)
            and [tenant.read(0, 19), tenant.read(4000, 19)] == [content(0), bytes(PAGE)],
            f"sent again ({codes}), it survives a crash with no flush",
        )
        send(tenant, encode_parts(parts(tenant, 3, [1], [2]), tenant.mark)[0][0])
        took = until(30, lambda: tenant.write([2], 4, wait_ms=0) == "ok")
        promise(
            took
            and took > 9
            and [tenant.read(1), tenant.read(2)] == [content(1, 1), content(2, 4)],
            f"an append took the place of an abandoned entry after {took} s",
        )
        small, state = parts(tenant, 5, [1], [2]), {}
        for number, part in enumerate(small):
            place = {"after": state.get("part_digest"), "last": True} if number else {}
            state = tenant.post(
                "log",
                {
                    "prev_lsn": tenant.mark[0],
                    "prev_digest": f"{tenant.mark[1]:016x}",
                    "part": {"number": number, **place},
                    "entries": as_json([part], None),
                },
            )[1]
        mark = encode_parts(small, tenant.mark)[1]
        promise(
            state.get("durable_digest") == f"{mark[1]:016x}"
            and tenant.read(1, mark[0]) == content(1, 5),
            "parts mean the same by HTTP",
        )


@check
def a_lost_loan_is_seen():
    """Plants the deletion of a layer that only a branch names, which the driver must see."""
    with cluster() as run:
        Tenant(run, "p").fill(200), branch(run, "p", "c")
        http(run, "DELETE", "/v1/tenants/p?purge=true"), run.bucket.poll()
        assert not run.violations, dict(run.violations)
        run.emulator("DELETE", "object?key=objects/p/1/1-0"), run.bucket.poll()
        promise(any("was deleted" in rule for rule in run.violations), "it saw the deletion")
        run.violations.clear()
