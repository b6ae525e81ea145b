"""A start with a mistake in its flags stops nobody, also on a busy tenant that keeps no history.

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
        command = [f"{pg.PROGRAMS}/pgbench", "-c4", "-T150", first.url]
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            for attempt in range(1, 6):
                time.sleep(2)
                second = pg.Postgres(run, "shop", "-cshared_preload_libraries=misspelt")
                assert not second.is_ready(seconds=30) and second.has_ended()
                if first.attempt("SELECT txid_current()").returncode:
                    return True, f"start {attempt} left no primary: {second.complaint()}"
        finally:
            load.kill()
        return False, "the primary has outlived five such starts"


scenario.finish(check)
