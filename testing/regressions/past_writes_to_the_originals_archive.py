"""The past, started with its primary's `-c archive_mode=on`, puts its own WAL in the archive.

It only reads, and is stopped. The control stores the same settings by ALTER SYSTEM.
A start that refuses the flag also keeps the promise.
"""

import os

import postgres_scenario as pg
import scenario
from directed_rig import until


def check():
    with pg.cluster() as run:
        archive = pg.folder(run, "archive")
        settings = {
            "archive_mode": "on",
            "archive_command": f"test ! -f {archive}/%f && cp %p {archive}/%f",
        }
        flags = [word for pair in settings.items() for word in ("-c", "=".join(pair))]
        if scenario.CONTROL:
            first, flags = pg.start(run, "shop"), []
            first.sql(*(f"ALTER SYSTEM SET {name} = '{it}'" for name, it in settings.items()))
            first.stop()
        shop = pg.start(run, "shop", *flags)
        shop.sql("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
        past = pg.Postgres(run, "shop", "--lsn", pg.durable_lsn(run, "shop"), *flags)
        if past.is_ready():
            assert past.sql("SELECT count(*) FROM orders") == "100"
            past.stop()
        else:
            assert "archive_mode" in past.complaint(), past.log()
        strangers = os.listdir(archive)
        segment = shop.sql(
            "INSERT INTO orders VALUES (101)", "SELECT pg_walfile_name(pg_switch_wal())"
        )
        ended = "SELECT archived_count + failed_count FROM pg_stat_archiver"
        assert until(60, lambda: shop.sql(ended) != "0"), "the archiver does nothing"
        failed = shop.sql("SELECT failed_count FROM pg_stat_archiver")
        return strangers, (
            f"the past has archived {strangers}; the primary's archiver has failed {failed} "
            f"times on {segment}"
        )


scenario.finish(check)
