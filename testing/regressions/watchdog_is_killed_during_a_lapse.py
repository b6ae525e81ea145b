"""No PostgreSQL process may stay suspended after its watchdog has been killed during a lapse.

The page server is down, and the watchdog is killed. --both kills the command too. A new start must then
get the same port. --control kills only the command.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import postgres_scenario as pg
import scenario
from directed_rig import until

FLAGS = "--listen", f"127.0.0.1:{scenario.FIRST_PORT + 99}"


def children(pid: int) -> list[int]:
    return [
        int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    ]


def is_suspended(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return "State:\tT" in Path(f"/proc/{pid}/status").read_text()
    return False


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop", *FLAGS)
        shop.sql("CREATE TABLE orders AS SELECT 1 id")
        (watchdog,) = [
            pid
            for pid in children(shop.process.pid)
            if b"watchdog" in Path(f"/proc/{pid}/cmdline").read_bytes()
        ]
        with (server := run.servers[0]).busy:
            server.kill()
            assert until(30, lambda: is_suspended(shop.pid))
            time.sleep(1)
            family = [shop.pid, *children(shop.pid)]
            if not scenario.CONTROL:
                os.kill(watchdog, signal.SIGKILL)
            if "--both" in sys.argv or scenario.CONTROL:
                shop.process.kill()
            server.start()
        until(20, lambda: shop.has_ended() and not any(map(is_suspended, family)))
        left = list(filter(is_suspended, family))
        try:
            again = pg.Postgres(run, "shop", *FLAGS)
            if not again.is_ready() or left:
                return (
                    True,
                    f"{len(left)} stay suspended; the next start: {again.complaint()}",
                )
            return again.sql(
                "TABLE orders"
            ) != "1", f"the first has ended: {shop.complaint()}"
        finally:
            for pid in filter(is_suspended, left):
                os.kill(pid, signal.SIGKILL)


scenario.finish(check)
