"""A branch is exported at each LSN of its first run. Each export should start on an ordinary disk.

The control exports it as it was before that run.
"""

import subprocess

import postgres_scenario as pg
import scenario


def check():
    with pg.cluster(latency_ms=5) as run:
        shop = pg.start(run, "shop")
        shop.sql("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
        run.cli("tenant", "branch", "shop", "copy")
        first = pg.durable_lsn(run, "copy")
        pg.start(run, "copy").stop()
        lsns = [first] if scenario.CONTROL else range(first + 1, pg.durable_lsn(run, "copy") + 1)
        for lsn in lsns:
            data = f"{pg.folder(run, f'export-{lsn}')}/data"
            run.cli("postgres", "copy", "--export", data, "--lsn", lsn)
            subprocess.run(["chown", "-R", "postgres:", data], check=True)
            log, options = f"{data}.log", f"-c listen_addresses= -k {data}"
            try:
                pg.as_postgres("pg_ctl", "start", "-D", data, "-l", log, "-o", options)
            except AssertionError:
                with open(log) as lines:
                    reason = next(line for line in lines if "FATAL" in line)
                return True, f"the export at LSN {lsn} does not start: {reason}"
            pg.as_postgres("pg_ctl", "stop", "-D", data, "-m", "immediate")
        return False, f"all {len(lsns)} exports start"


scenario.finish(check)
