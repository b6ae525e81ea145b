"""Directed checks of large appends, of long chains across images, and of an overload."""

import collections
import contextlib
import struct
import subprocess
import time

from directed_lineage import YEAR_2020_MS, reopened
from directed_load import ModelledTenant, Reader, promise_exact, repeating
from directed_rig import check, cluster, http, promise, until, wipe_and_restart
from log_entries import PAGE, encode
from wire import APPEND


def counted(run, name):
    time.sleep(2)  # the metrics are sampled once a second
    return int(sum(each.get(f"{name}_total", 0) for each in list(run.metrics.values())))


def promise_saved(run, tenants, lsns):
    """What was built in memory has gone to the bucket, so only empty servers can judge it."""
    for tenant in tenants:
        tenant.append(tenant.entries(1, 1, 0))
        assert until(120, lambda: tenant.flush() == "ok")
    wipe_and_restart(run, run.servers)
    promise(
        all(tenant.reads_back(tenant.some_lsns(lsns)) for tenant in tenants),
        f"after a wipe, every page is exact at {lsns + 1} LSNs",
    )
    wrong = counted(run, "wrong_cached_pages") + counted(run, "damaged_cache_items")
    panics = sum("panicked" in open(f"{server.dir}.log").read() for server in run.servers)
    promise(not wrong and not panics, f"{wrong} cached pages were wrong, and {panics} panics")


@check
def large_appends():
    """P119, P23, P25, P48: appends of 0.1 to 12 MB, whose changes depend on their order."""
    with cluster("--memory-mb", "4000", "--disk-mb", "1000", "--flush-seconds", "60") as run:
        tenant = ModelledTenant(run, "t", 300)
        readers, refusals, times = [Reader(tenant), Reader(tenant)], collections.Counter(), []
        shapes = [(1, 40, 0.9), (1, 1500, 0.9), (3, 700, 0.3), (40, 30, 0.5), (2000, 2, 0.1)]
        with repeating(run, *readers):
            for number, shape in enumerate([*shapes, (40, 1, 0.6), (2, 9000, 0.01)] * 2):
                entries, dated = tenant.entries(*shape), YEAR_2020_MS + 100 * number
                past_the_page = entries[-1][0] + 1, [(0, struct.pack("<BH", 1, PAGE - 1) + b"xy")]
                for bad, error in ([*entries, past_the_page], 0), (entries, 1):
                    data, digest = encode(bad, tenant.mark[1], dated)
                    head = struct.pack("<QQQ", *tenant.mark, digest ^ error)
                    refusals[error, tenant.call(APPEND, head + data, wait_ms=30_000)[0]] += 1
                tenant.append(entries := tenant.entries(*shape), dated)
                times += [(dated + n, entries[: 2 * n + 2][-1][0]) for n in (0, 7, 19)]
                times.append((dated + 20, entries[-1][0]))
        promise(
            set(refusals) == {(0, "invalid"), (1, "unavailable")},
            f"a bad last change (0) and a wrong digest (1) get {dict(refusals)}",
        )
        promise_exact(readers, "beside the appends")
        promise(tenant.reads_back(tenant.some_lsns(60)), "the refused appends left no trace")
        promise_saved(run, [tenant], 60), reopened(run, "t")
        lsn_at = lambda ms: http(run, "GET", f"/v1/tenants/t/lsn-at?unix_ms={ms}")[1].get("lsn")
        promise(all(lsn_at(ms) == lsn for ms, lsn in times), "each entry has kept its time")


@check
def chains_across_images():
    """P120, P44: chains with no base grow past 112 records while image layers keep ending them."""
    with cluster("--memory-mb", "500", "--disk-mb", "500", "--flush-seconds", "1") as run:
        tenants = [
            ModelledTenant(run, name, 64, layer_bytes=1 << 18) for name in ("asked", "unasked")
        ]
        readers = [Reader(tenant, width=64) for tenant in tenants]
        with repeating(run, *readers):
            for _ in range(1500):
                for tenant in tenants:
                    tenant.append(tenant.entries(10, 12, 0, tenant.rng.choice((4, 64, 64))))
                chance = tenants[0].rng.random()
                chance < 0.04 and tenants[0].post("compact" if chance < 0.035 else "evict")
                time.sleep(0.01)
        promise_exact(readers, "of growing chains")
        cuts, images = counted(run, "inline_images"), counted(run, "images_from_tails")
        print(f"  {cuts} pages were materialized, and {images} images made from tails")
        assert cuts and images, "the load did not reach what it is meant to check"
        promise_saved(run, tenants, 300)


@contextlib.contextmanager
def busy_loops(cores):
    loop = ["timeout", "120", "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(["taskset", "-c", core, *loop]) for core in cores]
    try:
        yield
    finally:
        [(each.terminate(), each.wait()) for each in loops]


@check
def overload():
    """P121: a small server is short of cores, disk and link, under a flood of reads and log."""
    sizes = "--memory-mb", "500", "--disk-mb", "100", "--flush-seconds", "2"
    with cluster(*sizes, "--tied-cores") as run:
        tenants = [ModelledTenant(run, f"t{n}", 12_000) for n in range(4)]
        for tenant in tenants * 12:
            tenant.append(tenant.entries(1, 1000, 1))

        def writer(tenant):
            def write():
                tenant.append(tenant.entries(4, 200, 0.15))
                tenant.append(tenant.entries(10, 60, 0, 100))  # long chains
                time.sleep(0.2)

            return write

        floods = [Reader(tenant, depth=64, width=256, pause=0) for tenant in tenants]
        with repeating(run, *floods, *map(writer, tenants)):
            time.sleep(5)
            run.set_faults("faults", {"latency_ms": 50, "latency_p99_ms": 500, "link_mb_s": 10})
            with busy_loops(run.servers[0].cores().split(",") * 2):
                time.sleep(30)
            run.set_faults("faults", {})
            time.sleep(5)
        promise_exact(floods, "in the overload")
        readers = [Reader(tenant) for tenant in tenants]
        with repeating(run, *readers):
            time.sleep(20)
        promise_exact(readers, "while it catches up")
        with repeating(run, *readers):
            time.sleep(5)
        promise_exact(readers, "20 s after the flood, when none may be refused", refusals=())
        print(f"  {counted(run, 'inline_images')} pages were materialized")
        promise_saved(run, tenants, 3)
