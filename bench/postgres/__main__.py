"""Times PostgreSQL on a tenant. `scripts/time-postgres` runs this."""

import argparse
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from servers import BIN, Server, Site, cluster, run

ASYNCHRONOUS = os.environ | {"PGOPTIONS": "-c synchronous_commit=off"}
Figures = dict[str, float]


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def pgbench(server: Server, *flags: str, clients: int = 32, env: dict[str, str] | None = None) -> float:
    load = ["-n", "-M", "prepared", "-c", clients, "-j", min(clients, 4), "-T", ARGUMENTS.seconds]
    return float(re.search(r"tps = ([\d.]+)", run(BIN / "pgbench", *load, *flags, server.url, env=env))[1])


def in_turns(site: Site, measure: Callable[[Server], float]) -> Figures:
    with site.on_disk("bank") as server:
        local = measure(server)
    with site.on_tenant("bank") as server:
        return {"local": local, "tenant": measure(server)}


def load(site: Site) -> Figures:
    """Seconds for `pgbench -i`."""
    return in_turns(site, lambda it: timed(lambda: run(BIN / "pgbench", "-iqs", ARGUMENTS.scale, it.url)))


def warm(server: Server) -> Server:
    server.sql("CREATE EXTENSION IF NOT EXISTS pg_prewarm")
    server.sql("SELECT pg_prewarm('pgbench_accounts', 'read'), pg_prewarm('pgbench_accounts_pkey', 'read')")
    return server


def selects(site: Site) -> Figures:
    """Selects a second from memory, by 32 clients."""
    return in_turns(site, lambda server: pgbench(warm(server), "-S"))


def misses(site: Site) -> Figures:
    """Selects a second by 32 clients, while the kernel's cache is emptied and the mount has almost none."""
    with site.on_tenant("bank", "--cache-mb", "1") as server:
        pgbench(warm(server), "-S")
        files = [os.open(path, os.O_RDONLY) for path in server.data.glob("base/5/1????*")]
        files = [file for file in files if os.fstat(file).st_size > 1 << 20 or os.close(file)]
        done = threading.Event()

        def evict() -> None:
            for file in files:
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)

        def keep_evicting() -> None:
            while not done.wait(0.05):
                evict()

        def reads() -> int:
            counts = re.findall(r'"reads": (\d+)', site.command("tenant", "usage", "bank", "--json"))
            return sum(map(int, counts))

        evict()
        evictor, before = threading.Thread(target=keep_evicting), reads()
        evictor.start()
        try:
            return {"tenant": pgbench(server, "-S"), "fetches": (reads() - before) / ARGUMENTS.seconds}
        finally:
            done.set()
            evictor.join()
            for file in files:
                os.close(file)


def scan(site: Site) -> Figures:
    """Seconds for the first scan of the accounts."""
    with site.on_tenant("bank") as server:
        return {"tenant": timed(lambda: server.sql("SELECT sum(abalance) FROM pgbench_accounts"))}


def asynchronous(site: Site) -> Figures:
    """TPC-B transactions a second with synchronous_commit=off, by 32 clients."""
    return in_turns(site, lambda server: pgbench(warm(server), env=ASYNCHRONOUS))


def durable(site: Site) -> Figures:
    """Durable updates a second."""
    with site.on_tenant("bank") as server:
        return {"1 client": pgbench(warm(server), "-N", clients=1), "32 clients": pgbench(server, "-N")}


def starts(site: Site) -> Figures:
    """Seconds from the command to the first row, after a clean stop and after crashes under load."""

    def start() -> float:
        began = time.monotonic()
        with site.on_tenant("bank") as server:
            server.sql("SELECT abalance FROM pgbench_accounts WHERE aid = 7")
            return time.monotonic() - began

    def start_after_crash(env: dict[str, str] | None) -> float:
        server = site.on_tenant("bank")
        command = [BIN / "pgbench", "-nN", "-c32", "-j4", "-T600", server.url]
        with subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            time.sleep(ARGUMENTS.seconds)
            server.process.kill()
            server.process.wait()
        return start()

    return {"clean": start(), "durable load": start_after_crash(None), "full load": start_after_crash(ASYNCHRONOUS)}


JOBS = {job.__name__: job for job in [load, scan, selects, misses, asynchronous, durable, starts]}
parser = argparse.ArgumentParser()
parser.add_argument("--tidewell", type=Path, required=True)
parser.add_argument("--scale", type=int, default=40)
parser.add_argument("--seconds", type=int, default=5)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--latency-ms", type=int, default=20)
parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE")
ARGUMENTS = parser.parse_args()

with (
    tempfile.TemporaryDirectory() as directory,
    cluster(ARGUMENTS.tidewell.resolve(), Path(directory), ARGUMENTS.set, ARGUMENTS.latency_ms) as local_site,
):
    if ARGUMENTS.jobs[0] != "load":
        load(local_site)
    for name in ARGUMENTS.jobs:
        print(f"{name}: {JOBS[name].__doc__}")
        runs = [JOBS[name](local_site) for _ in range(ARGUMENTS.runs)]
        for figure in runs[0]:
            print(f"  {figure:14}", *(f"{figures[figure]:10.2f}" for figures in runs), flush=True)
