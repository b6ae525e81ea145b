"""A restored database without subscriptions reaches other servers, also if its recovery was killed once.

The PostgreSQL process of its first start gets SIGKILL, as from the OOM killer. The command is then started
again. --control kills nothing.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import postgres_scenario as pg
import scenario


def recovery_of(command: pg.Postgres) -> int:
    """The id of the command's child that runs in single-user mode."""
    end = time.monotonic() + 100
    while time.monotonic() < end and not command.has_ended():
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{command.process.pid}/task").glob("*/children"):
                for child in children.read_text().split():
                    if b"--single" in Path(f"/proc/{child}/cmdline").read_bytes():
                        return int(child)
        time.sleep(0.002)
    raise TimeoutError("no recovery was seen")


def check() -> tuple[bool, str]:
    with pg.cluster(latency_ms=10) as run:
        other, shop = pg.start(run, "other"), pg.start(run, "shop")
        ask_other = f"SELECT * FROM dblink('{other.url}', 'SELECT 1') AS answer (one int)"
        shop.sql("CREATE EXTENSION dblink", ask_other)
        shop.stop()
        run.cli("tenant", "restore", "shop", "--at", "now", "--yes")

        first = pg.Postgres(run, "shop")
        if not scenario.CONTROL:
            os.kill(recovery_of(first), signal.SIGKILL)
        if first.is_ready():
            first.stop()
        asked = pg.start(run, "shop").attempt(ask_other)
        return asked.returncode != 0, f"after a restart, dblink gives {asked.stdout + asked.stderr}"


scenario.finish(check)
