"""A start never takes over from a busy primary, and says nothing, if the tenant keeps no history.

The bucket answers in 10 ms, and pgbench runs on the primary. --control keeps the default history.
"""

import subprocess
import time

import postgres_scenario as pg
import scenario


def check() -> tuple[bool, str]:
    with pg.cluster(latency_ms=10) as run:
        keep = [] if scenario.CONTROL else ["--keep", "0s", "--keep-positions", "0"]
        run.cli("tenant", "create", "shop", *keep)
        first = pg.start(run, "shop")
        pg.as_postgres("pgbench", "-i", first.url)
        first.sql("CHECKPOINT")
        command = [f"{pg.PROGRAMS}/pgbench", "-c4", "-T150", first.url]
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(5)
            began, second = time.monotonic(), pg.Postgres(run, "shop")
            if second.is_ready(seconds=70) or first.has_ended():
                return False, f"the second has taken over within {time.monotonic() - began:.0f} s"
        finally:
            load.kill()
        log, began = second.log()[-300:], time.monotonic()
        after = f"ready: {second.is_ready(seconds=40)}, {time.monotonic() - began:.0f} s after the load"
        return True, f"no takeover in 70 s, with the log {log!r}; {after}"


scenario.finish(check)
