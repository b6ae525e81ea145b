"""A tenant is restored to each LSN of a start with `wal_level=minimal`, and started up to twice.

The control starts with the default level.
"""

import postgres_scenario as pg
import scenario


def check():
    with pg.cluster() as run:
        shop = pg.start(run, "shop")
        shop.sql("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
        shop.stop()
        first = pg.durable_lsn(run, "shop")
        minimal = ["-c", "wal_level=minimal", "-c", "max_wal_senders=0"]
        pg.start(run, "shop", *([] if scenario.CONTROL else minimal)).stop()
        lsns = range(pg.durable_lsn(run, "shop"), first, -1)
        for lsn in lsns:
            run.cli("tenant", "restore", "shop", "--lsn", lsn)
            shop = pg.Postgres(run, "shop")
            if not shop.is_ready():
                again = pg.Postgres(run, "shop")
                then = "starts" if again.is_ready() else again.complaint()
                return True, f"at LSN {lsn}: {shop.complaint()}; the next time: {then}"
            assert shop.sql("SELECT count(*) FROM orders") == "100"
            shop.kill()
        return False, f"all {len(lsns)} restores start"


scenario.finish(check)
