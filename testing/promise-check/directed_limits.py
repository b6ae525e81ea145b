"""Directed checks of a tenant's limits and usage."""

from basics import now
from directed_lineage import reopened
from directed_replicas import drop
from directed_rig import Tenant, check, cluster, content, http, promise, until, wipe_and_restart
from log_entries import PAGE, encode
from wire import LAST


@check
def limits():
    """P117: a limit refuses only its own tenant, changes nothing, and outlives the owner."""
    with cluster() as run:
        slow, free = Tenant(run, "slow", limits={"reads_per_second": 20}), Tenant(run, "free")
        slow.fill(1), free.fill(1)
        began, answers = now(), [(slow.read(0), free.read(0)) for _ in range(500)]
        served = answers.count((content(0), content(0)))
        promise(
            20 <= served <= 20 * (now() - began + 1) + 1
            and served + answers.count(("rate_limited", content(0))) == 500,
            f"at 20 reads a second, {served} were served in {now() - began:.1f} s",
        )
        full = Tenant(run, "full", limits={"stored_bytes": 3_000_000})
        codes = [full.write(range(first, first + 100)) for first in range(0, 1000, 100)]
        promise(codes == ["ok"] * 4 + ["full"] * 6, f"appends of 0.8 MB into 3 MB get {codes}")
        wipe_and_restart(run, run.nodes[1:])
        mark, full = full.mark, reopened(run, "full")
        promise(
            full.mark == mark and full.read(399) == content(399) and full.write([0]) == "full",
            "after a wipe it has all that was acknowledged, and is still full",
        )
        promise(drop(full, 10, LAST) == "ok", "it takes a drop")
        full.post("horizon", {"lsn": full.mark[0]}), full.post("compact")
        promise(until(30, lambda: full.write([0], 1) == "ok"), "it takes log once it has shrunk")


@check
def usage():
    """P118: saved counts are exact, and outlive a move and a wipe."""
    with cluster() as run:
        tenant = Tenant(run, "t")
        tenant.fill(10), [tenant.read(1) for _ in range(30)]
        assert tenant.post("migrate", {"server": 1})[0] == "ok"
        tenant = reopened(run, "t")
        [tenant.read(1) for _ in range(12)]
        assert tenant.post("usage")[0] == "ok"
        wipe_and_restart(run, run.nodes[1:]), reopened(run, "t")
        answer = http(run, "GET", "/v1/tenants/t/usage")[1]
        log = encode([(10, [(page, b"\0" + content(page)) for page in range(10)])], 0)[0]
        promise(
            (answer["saved"]["reads"], answer["saved"]["log_bytes"]) == (42, len(log))
            and answer["logical_bytes"] in (10 * PAGE, None),
            f"42 reads and {len(log)} bytes of log count as {answer}",
        )
