"""A tenant that is started with `-c restore_command` replays its archive past the restore's LSN.

With --branch it is a branch that does so. The control stores the same settings by ALTER SYSTEM.
A start that refuses the flag also keeps the promise.
"""

import sys

import postgres_scenario as pg
import scenario
from directed_rig import until


def check():
    with pg.cluster() as run:
        archive = pg.folder(run, "archive")
        settings = {
            "archive_mode": "on",
            "archive_command": f"test ! -f {archive}/%f && cp %p {archive}/%f",
            "restore_command": f"cp {archive}/%f %p",
        }
        flags = [word for pair in settings.items() for word in ("-c", "=".join(pair))]
        if scenario.CONTROL:
            first, flags = pg.start(run, "shop"), []
            first.sql(*(f"ALTER SYSTEM SET {name} = '{it}'" for name, it in settings.items()))
            first.stop()
        shop = pg.start(run, "shop", *flags)
        shop.sql("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
        lsn = pg.durable_lsn(run, "shop")
        segment = shop.sql("DELETE FROM orders", "SELECT pg_walfile_name(pg_switch_wal())")
        last = "SELECT last_archived_wal FROM pg_stat_archiver"
        assert until(60, lambda: shop.sql(last) == segment), "nothing is archived"
        shop.stop()
        if "--branch" in sys.argv:
            run.cli("tenant", "branch", "shop", name := "copy", "--lsn", lsn)
        else:
            run.cli("tenant", "restore", name := "shop", "--lsn", lsn)
        copy = pg.Postgres(run, name, *flags)
        if not copy.is_ready():
            assert "restore_command" in copy.complaint(), copy.log()
            return False, f"the start is refused: {copy.complaint()}"
        count = copy.sql("SELECT count(*) FROM orders")
        return count != "100", f"{name} has {count} of the 100 orders that LSN {lsn} had"


scenario.finish(check)
