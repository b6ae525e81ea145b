"""A local cluster, and PostgreSQL on one of its tenants or on a plain directory."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DEBIAN = max(Path("/usr/lib/postgresql").glob("*/bin/postgres"), default=Path("postgres")).parent
BIN = Path(os.environ.get("TIDEWELL_POSTGRES_BIN", DEBIAN))
AS_OWNER: dict[str, Any] = {"user": "postgres", "cwd": "/"} if os.geteuid() == 0 else {}


def run(*command: object, **more: Any) -> str:
    done = subprocess.run([str(word) for word in command], text=True, capture_output=True, check=False, **more)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout.strip()


@dataclass
class Server:
    process: subprocess.Popen[str]
    url: str
    data: Path

    def sql(self, statement: str) -> str:
        return run(BIN / "psql", "-XAtc", statement, self.url)

    def __enter__(self) -> "Server":  # noqa: PYI034
        return self

    def __exit__(self, *_: object) -> None:
        self.process.send_signal(signal.SIGINT)
        self.process.wait()


@dataclass
class Site:
    tidewell: Path
    directory: Path
    url: str
    settings: list[str]

    def command(self, *words: object) -> str:
        return run(self.tidewell, *words, "--url", self.url)

    def on_tenant(self, name: str, *flags: str) -> Server:
        settings = [f"--set={setting}" for setting in self.settings]
        command = [self.tidewell, "postgres", name, "--url", self.url, "--json", *settings, *flags]
        with (self.directory / "postgres.log").open("a") as log:
            environment = os.environ | {"TMPDIR": str(self.directory)}
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True, env=environment)
        answer = json.loads("".join(process.stdout.readline() for _ in range(5)))
        return Server(process, answer["url"], Path(answer["data_directory"]))

    def on_disk(self, name: str) -> Server:
        """It has PostgreSQL's own settings."""
        data = self.directory / f"plain-{name}"
        if not data.exists():
            self.on_tenant(data.name).__exit__()
            self.command("postgres", data.name, "--export", data)
            if AS_OWNER:
                run("chown", "-R", "postgres", data)
        command = [BIN / "postgres", "-D", data, "-k", data, "-h", ""]
        command += [f"--{setting}" for setting in self.settings]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL, text=True, **AS_OWNER)
        while subprocess.run([BIN / "pg_isready", "-qh", data], check=False).returncode:
            time.sleep(0.05)
        return Server(process, f"postgresql://postgres@/postgres?host={data}", data)


@contextmanager
def cluster(tidewell: Path, directory: Path, settings: list[str], latency_ms: int) -> Iterator[Site]:
    directory.chmod(0o755)
    command = [tidewell, "up", "--dir", directory / "cluster", "--port", "0", "--servers", "1"]
    command += ["--memory-mb", "4000", "--disk-mb", "8000"]
    environment = os.environ | {"TIDEWELL_SHARED_CORES": "true"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as up:
        try:
            url = next(line for line in up.stdout if line.startswith("ready ")).split()[1]
            store = (directory / "cluster/env").read_text().split("AWS_ENDPOINT_URL=")[1].split()[0]
            faults = json.dumps({"latency_ms": latency_ms, "conn_mb_s": 90}).encode()
            headers = {"content-type": "application/json"}
            request = urllib.request.Request(f"{store}/_emulator/faults", faults, headers, method="PUT")
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
            yield Site(tidewell, directory, url, settings)
        finally:
            up.terminate()
