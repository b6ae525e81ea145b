"""A standby never starts again once it has replayed the drop of a database with a BRIN index.

It needs PostgreSQL 16 or later, and a source with full_page_writes=off, as every earlier version's
primary has. The standby is killed and started. --control keeps the database.
"""

import postgres_scenario as pg
import scenario
from directed_rig import until


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        source = pg.start(
            run, "shop", "-c", "full_page_writes=off", "-c", "checkpoint_timeout=1h"
        )
        assert int(source.sql("SHOW server_version_num")) >= 160000, (
            "it needs PostgreSQL 16"
        )
        source.sql(
            "CREATE DATABASE trial",
            r"\c trial",
            "CREATE TABLE events AS SELECT generate_series(1, 1000) id",
            "CREATE INDEX ON events USING brin (id)",
        )
        backup = pg.folder(run, "backup")
        pg.as_postgres("pg_basebackup", "-NRc", "fast", "-d", source.url, "-D", backup)
        run.cli("postgres", "standby", "--import", backup)
        flags = "-c", "checkpoint_timeout=1h"
        standby = pg.start(run, "standby", *flags)
        source.sql(r"\c trial", "INSERT INTO events VALUES (5000)")
        source.sql("SELECT" if scenario.CONTROL else "DROP DATABASE trial")
        source.sql("CREATE TABLE done ()")
        assert until(60, lambda: standby.attempt("TABLE done").returncode == 0)
        standby.kill()

        for _ in range(2):
            standby = pg.Postgres(run, "standby", *flags)
            if standby.is_ready():
                standby.sql("TABLE done")
                return False, "the standby has started again"
        return True, f"two starts have failed: {standby.complaint()}"


scenario.finish(check)
