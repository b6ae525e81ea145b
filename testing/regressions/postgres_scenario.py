"""`tidewell postgres` on the cluster of `scenario`. It needs root, PostgreSQL and fuse3.

$TIDEWELL_POSTGRES_BIN names the folder of PostgreSQL's programs. The default is Debian's newest.
"""

import contextlib
import glob
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator

import scenario
from directed_rig import until
from rig import BIN

PROGRAMS = os.environ.get("TIDEWELL_POSTGRES_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
NUMBERS = itertools.count()
STARTED: list["Postgres"] = []


class Postgres:
    """One run of `tidewell postgres`."""

    def __init__(self, run: scenario.Cluster, tenant: str, *flags: object) -> None:
        self.run, self.path = run, f"{run.dir}/postgres-{next(NUMBERS)}"
        command = [BIN, "postgres", tenant, "--json", "--bin-dir", PROGRAMS, "--url", run.urls]
        env = {name: value for name, value in run.env.items() if not name.startswith("AWS_")}
        with open(f"{self.path}.out", "w") as out, open(f"{self.path}.log", "w") as log:
            self.process = subprocess.Popen(
                [*command, *map(str, flags)],
                env=env | {"TMPDIR": run.dir},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=log,
            )
        STARTED.append(self)

    def has_ended(self) -> bool:
        return self.process.poll() is not None

    def is_ready(self, times: int = 1, seconds: float = 100) -> bool:
        """Waits until it has printed `ready` so many times, or has ended."""

        def announcements() -> list[str]:
            with open(f"{self.path}.out") as out:
                return re.findall(r"\{.*?\}", out.read(), re.DOTALL)

        until(seconds, lambda: self.has_ended() or len(announcements()) >= times)
        if self.has_ended() or len(announcements()) < times:
            return False
        told = json.loads(announcements()[-1])
        self.url, self.data, self.pid = told["url"], told["data_directory"], told["pid"]
        return True

    def log(self) -> str:
        with open(f"{self.path}.log", errors="replace") as log:
            return log.read().replace(self.run.dir, "TMPDIR")

    def complaint(self) -> str:
        found = re.findall(r"(?:FATAL|PANIC):.*|^tidewell: .*", self.log(), re.MULTILINE)
        return (found or ["nothing is logged"])[0][:300]

    def attempt(self, *statements: str, seconds: float = 200) -> subprocess.CompletedProcess[str]:
        """Runs each statement by itself, on one connection."""
        command = [f"{PROGRAMS}/psql", "-XAtq", "-v", "ON_ERROR_STOP=1", self.url]
        command += [word for text in statements for word in ("-c", text)]
        return subprocess.run(
            command, input="", capture_output=True, text=True, timeout=seconds, check=False
        )

    def sql(self, *statements: str, seconds: float = 200) -> str:
        done = self.attempt(*statements, seconds=seconds)
        assert done.returncode == 0, (statements, done.stderr)
        return done.stdout.strip()

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(100) == 0, self.log()[-600:]

    def kill(self) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()


def start(run: scenario.Cluster, tenant: str, *flags: object) -> Postgres:
    postgres = Postgres(run, tenant, *flags)
    assert postgres.is_ready(), postgres.log()[-1500:]
    return postgres


def folder(run: scenario.Cluster, name: str) -> str:
    """A new folder that belongs to PostgreSQL's user."""
    os.mkdir(path := f"{run.dir}/{name}", 0o700)
    shutil.chown(path, "postgres", "postgres")
    return path


def as_postgres(program: str, *arguments: object) -> str:
    command = [f"{PROGRAMS}/{program}", *map(str, arguments)]
    who = {"user": "postgres", "group": "postgres", "extra_groups": [], "cwd": "/"}
    done = subprocess.run(
        command, input="", capture_output=True, text=True, timeout=200, check=False, **who
    )
    assert done.returncode == 0, (command, done.stderr[-600:])
    return done.stdout


def durable_lsn(run: scenario.Cluster, tenant: str) -> int:
    return run.must("GET", f"tenants/{tenant}")["durable_lsn"]


@contextlib.contextmanager
def cluster(
    *flags: str, servers: int = 1, latency_ms: int = 0, relays: bool = False
) -> Iterator[scenario.Cluster]:
    """The store has no faults. Without `relays`, pages take the direct way, which is far faster."""

    def prepare(run: scenario.Cluster) -> None:
        os.chmod(run.dir, 0o755)
        run.weather = {"latency_ms": latency_ms}
        for server in [] if relays else run.servers:
            listen = server.command[server.command.index("--listen") + 1]
            server.command[server.command.index("--advertise") + 1] = listen
            server.env["AWS_ENDPOINT_URL"] = run.env["AWS_ENDPOINT_URL"]

    with scenario.cluster(*flags, servers=servers, prepare=prepare) as run:
        try:
            yield run
        finally:
            while STARTED:
                STARTED.pop().kill()
            until(20, lambda: not glob.glob(f"{run.dir}/tidewell-*"))
