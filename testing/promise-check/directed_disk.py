"""Directed checks of a server's cache, disk and budgets."""

import collections
import os
import random
import shutil
import struct
import time

from basics import now
from directed_rig import Tenant, check, cluster, content, downloaded, http, promise, until
from nodes import FIFREEZE, FITHAW, shell
from rig import BIN
from wire import CODES, FLUSH, READ, WATCH


@check
def stampede():
    """P8, P9: 5,000 reads of one evicted layer of 256 MB, and then again while it is being
    evicted."""
    with cluster(
        "--memory-mb",
        "3000",
        "--disk-mb",
        "1500",
        "--flush-seconds",
        "60",
        weather={"latency_ms": 20, "conn_mb_s": 90},
    ) as run:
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
                client.socket.sendall(
                    b"".join(
                        client.frame(READ, struct.pack("<QQ", tenant.mark[0], page), page + 1)
                        for page in pages
                    )
                )
                for _ in pages:
                    code, body = client.take()
                    answers[
                        code if code != "ok" or body[9:] == content(client.number - 1) else "wrong"
                    ] += 1

            threads = [run.thread(rush, client) for client in crowd]
            while any(thread.is_alive() for thread in threads):
                tenant.post("evict") if evicting else time.sleep(0.1)
            time.sleep(2)
            gets, volume = (after - earlier for after, earlier in zip(downloaded(run), before))
            promise(
                set(answers) <= {"ok", "overloaded", "unavailable"}
                and (evicting or volume < 1.1 * size),
                f"{'with evictions' if evicting else 'alone'}: {dict(answers)}, {gets} GETs of {volume / size:.2f} times the layer's {size / 1e6:.0f} MB",
            )


@check
def thrashing():
    """P10, P83: even reads of 120% of the disk, with next to no memory."""
    with cluster(
        "--memory-mb", "32", "--disk-mb", "200", weather={"latency_ms": 10, "link_mb_s": 100}
    ) as run:
        tenant, answers = Tenant(run, "wide"), collections.Counter()
        tenant.fill(29_300), tenant.post("compact")

        def reader(client):
            while not run.over:
                got = client.read(page := random.randrange(29_300), tenant.mark[0])
                answers[
                    "ok" if got == content(page) else got if isinstance(got, str) else "wrong"
                ] += 1

        [run.thread(reader, Tenant(run, "wide", create=False)) for _ in range(12)]
        time.sleep(15)
        before, reads = downloaded(run)[1], answers["ok"]
        time.sleep(20)
        rate, reads = (downloaded(run)[1] - before) / 20e6, (answers["ok"] - reads) / 20
        promise(
            rate < 50 and not answers["wrong"],
            f"{reads:.0f} reads a second took {rate:.1f} MB/s of a link of 100; {dict(answers)}; {run.peaks}",
        )


@check
def restart():
    """P11, P80: 200,000 local files, partial files and an upload in flight; a second process on the
    directory."""
    with cluster("--memory-mb", "1000", "--disk-mb", "2000") as run:
        tenant, server = Tenant(run, "kept"), run.servers[0]
        tenant.fill(2000)
        saved, hold = (
            tenant.mark,
            run.emulator(
                "POST", "holds", {"stage": "before", "method": "put", "key_prefix": "objects/"}
            ),
        )
        (
            tenant.write(range(200), 1),
            tenant.call(FLUSH, struct.pack("<QQ", *tenant.mark), wait_ms=300),
        )  # too much to go inline
        assert run.emulator("GET", f"holds/{int(hold)}?at_least=1"), "no upload is in flight"
        with server.busy:
            server.kill()
            run.emulator("DELETE", f"holds/{int(hold)}")
            for number in range(200_000):
                layer = random.randbytes(16)
                name = (
                    f"{'kept' if number % 2 else f'gone-{number % 4000}'}.{layer.hex()}.0.4096"
                    if number % 100
                    else f"{layer.hex()}.tmp"
                )
                os.mknod(f"{server.dir}/data/layers/{layer[0] % 16:02x}/{name}")
            began = now()
            server.start()
        served = until(
            60,
            lambda: (
                http(run, "GET", f"/v1/tenants/kept/pages/5?lsn={saved[0]}") == ("ok", content(5))
            ),
        )
        promise(
            served and now() - began < 10,
            f"the first exact read came {now() - began:.1f} s after the start",
        )
        second = shell(
            BIN,
            "server",
            "--id",
            "7",
            "--dir",
            f"{server.dir}/data",
            "--store",
            "s3://tidewell",
            "--controller",
            run.urls,
            env=run.env,
            timeout=30,
        )
        promise(second.returncode == 1, f"a second process exits: {second.stderr.strip()[-90:]}")


@check
def budgets_in_an_outage():
    """P82, P85, P26, P78: twelve writers of large appends go through an outage, and all that was
    acknowledged is saved."""
    with cluster(
        "--memory-mb", "500", "--disk-mb", "300", weather={"latency_ms": 10, "link_mb_s": 100}
    ) as run:
        server = run.servers[0]
        server.kill(), server.command.extend(["--max-undurable-mb", "400"]), server.start()
        tenants, answers, end = (
            [Tenant(run, f"w{n}") for n in range(12)],
            collections.Counter(),
            now() + 25,
        )

        def writer(tenant, count):
            while now() < end:
                answers[tenant.write(range(count), tenant.mark[0] // 10, wait_ms=2000)] += 1

        run.set_faults("faults", {"down": True})
        threads = [
            run.thread(writer, tenant, (8100, 2000, 100)[n % 3]) for n, tenant in enumerate(tenants)
        ]
        time.sleep(20), run.set_faults("faults", run.weather), [thread.join() for thread in threads]
        saved = [
            until(60, lambda: t.flush() == "ok")
            and (t.mark[0] == 0 or t.read(7) == content(7, t.mark[0] // 10 - 1))
            for t in tenants
        ]
        promise(
            all(saved) and set(answers) <= {"ok", "overloaded"},
            f"appends {dict(answers)}, and all are saved",
        )
        promise(run.peaks["undurable log, % of its limit"] <= 100, str(run.peaks))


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
                    (
                        shell(
                            "dd",
                            "if=/dev/zero",
                            f"of={server.dir}/ballast",
                            f"bs={size}",
                            "oflag=append",
                            "conv=notrunc",
                        ),
                        shell("sync", "-f", server.dir),
                    )
                server.start()
                served = until(
                    15,
                    lambda: (
                        server.process.poll()
                        or http(run, "GET", "/v1/tenants/a/pages/5?lsn=10") == ("ok", content(5))
                    ),
                )
                promise(
                    served and not server.process.poll(),
                    f"{state}: {open(f'{server.dir}.log').readlines()[-1].strip()[-100:] if server.process.poll() else 'it serves'}",
                )
                server.process = server.process if server.process.poll() is None else None


@check
def hung_disk():
    """P84, P18, P78: a disk takes no writes, while the store is well. Needs root, to freeze a file
    system."""
    with cluster(
        "--memory-mb",
        "2000,2000",
        "--disk-mb",
        "1000,1000",
        weather={"latency_ms": 5},
        own_disks=True,
    ) as run:
        tenants, server = (
            [Tenant(run, f"t{n}", layer_bytes=64_000_000) for n in range(4)],
            run.servers[0],
        )
        for tenant in tenants:
            tenant.fill(7000), tenant.post("evict")
        with server.busy:
            server.ioctl(FIFREEZE)
            for tenant in tenants:  # a few large reads, as a scan of an index makes them
                for _ in range(3):
                    pages = random.sample(range(7000), 256)
                    code, body = tenant.call(READ, struct.pack("<257Q", tenant.mark[0], *pages))
                    if code != "ok":
                        break
                print(
                    f"  reads of 256 pages of {tenant.name}: {code} {body[2:].decode() if code != 'ok' else ''}"
                )
            time.sleep(15)
            lone = [tenants[-1].read(page) for page in (3, 3500)]
            health = http(run, "GET", "/v1/servers")[1][0]["health"]
            promise(
                lone == [content(3), content(3500)] or tenants[-1].owner()[0] != 0,
                f"15 s later, lone reads of one page get {[got if isinstance(got, str) else 'ok' for got in lone]}, and the server is {health!r}",
            )
            server.ioctl(FITHAW)
        promise(
            until(20, lambda: tenants[-1].connect().read(3) == content(3)),
            "they are served once the disk takes writes again",
        )


@check
def hung_disk_ingest():
    """P84, P18, P74: log is taken and saved, and tenants come and go, while a disk takes no writes.
    Needs root."""
    with cluster(
        "--memory-mb",
        "2000,2000",
        "--disk-mb",
        "1000,1000",
        weather={"latency_ms": 5},
        own_disks=True,
    ) as run:
        tenant, server, answers = Tenant(run, "a"), run.servers[0], collections.Counter()
        leaving, doomed, coming = (
            Tenant(run, "leaving"),
            Tenant(run, "doomed"),
            Tenant(run, "coming", 1),
        )
        [each.fill(500) for each in (leaving, doomed, coming)]
        with server.busy:
            server.ioctl(FIFREEZE)
            served = now()
            while answers["ok"] < 80 and now() < served + 30:
                answers[code := tenant.write(range(1100), tenant.mark[0])] += 1
                if code == "ok" == tenant.flush():
                    served = now()
            state, health = (
                http(run, "GET", "/v1/tenants/a")[1],
                http(run, "GET", "/v1/servers")[1][0]["health"],
            )
            promise(
                answers["ok"] == 80 or state["server"] != 0,
                f"appends of 9 MB: {dict(answers)}; the last was taken {now() - served:.0f} s ago; "
                f"throttled by {state.get('throttled_by')}; the server is {health!r}",
            )
            for what, act in {
                "a move away": lambda: leaving.post("migrate", {"server": 1}),
                "a move to it": lambda: coming.post("migrate", {"server": 0}),
                "a creation": lambda: http(run, "PUT", "/v1/tenants/new", {"server": 0}),
                "a deletion": lambda: http(run, "DELETE", "/v1/tenants/doomed"),
            }.items():
                began, code = now(), act()[0]
                promise(code == "ok", f"{what}: {code} after {now() - began:.1f} s")
            server.ioctl(FITHAW)
        promise(
            until(60, lambda: tenant.connect().write([0]) == "ok"),
            "log is taken once the disk takes writes again",
        )


@check
def only_copy_lost():
    """P43, P78, P17, P26: in an outage, the local files are erased or damaged while flushed log is
    in no bucket.

    A server may hold log back and keep what it took in memory, or take it all and spill it to its
    disk. One of 500 MB may do either, and one of 1,500 MB must take it all. One that holds log back
    has no excuse for losing any."""
    for memory in "500", "1500":
        with cluster("--memory-mb", memory, "--disk-mb", "1000", "--flush-seconds", "2") as run:
            server = run.servers[0]
            for harm in "erased", "damaged":
                tenant, codes, taken = Tenant(run, harm), set(), 0
                tenant.fill(10), run.set_faults("faults", {"down": True})
                while taken < 20 and until(
                    20,
                    lambda: codes.add(code := tenant.write(range(1000), taken + 1)) or code == "ok",
                ):
                    taken += 1
                assert taken == 20 or taken >= 5 and memory == "500", (
                    f"only {taken} appends were taken"
                )
                time.sleep(4)
                on_disk = sum(
                    os.path.getsize(f"{path}/{name}")
                    for path, _, names in os.walk(f"{server.dir}/data/layers")
                    for name in names
                    if name.startswith(harm)
                )
                assert on_disk, "nothing was on the disk to harm"
                shutil.rmtree(f"{server.dir}/data/layers") if harm == "erased" else [
                    run.damage(random, server) for _ in range(5)
                ]
                during = {
                    got
                    for version in {*range(1, taken + 1), 9}
                    for page in (0, 5, 999)
                    if (got := tenant.read(page, 10 + 10 * version))
                    != (content(page, version) if version <= taken else "not_yet_ingested")
                }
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
                exact = took and all(
                    tenant.read(page, 10 + 10 * version) == content(page, version)
                    for version in range(1, 21)
                    for page in (0, 999)
                )
                promise(
                    exact and during <= set(CODES[1:5]),
                    f"{memory} MB, {harm}: {taken} of 20 appends were taken in the outage, with {on_disk / 1e6:.1f} MB on the disk; "
                    f"reads meanwhile got {[each[:20] for each in during] or 'exact pages'}; "
                    f"all was saved {took} s after the store's return, in generation {tenant.route['generation']}",
                )
                if taken < 20:
                    promise(
                        codes == {"ok", "overloaded"}
                        and not during
                        and found[:1] == [acknowledged]
                        and tenant.route["generation"] == generation,
                        f"the rest was held back with {codes - {'ok'}}, which changed nothing, and no acknowledged log had to be sent again",
                    )
