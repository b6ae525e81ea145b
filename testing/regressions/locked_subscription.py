"""A restored PostgreSQL database whose subscription a prepared transaction had locked."""

import postgres_scenario as pg
import scenario


def restored(run: scenario.Cluster, *flags: str) -> pg.Postgres:
    """Its first server, with that transaction ended. The control ends it before the restore."""
    shop = pg.start(run, "shop", *flags)
    shop.sql("CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)")
    shop.sql("BEGIN; ALTER SUBSCRIPTION feed SET (binary); PREPARE TRANSACTION 'change'")
    if scenario.CONTROL:
        shop.sql("COMMIT PREPARED 'change'")
    shop.stop()
    run.cli("tenant", "restore", "shop", "--at", "now", "--yes")
    shop = pg.start(run, "shop", *flags)
    if not scenario.CONTROL:
        shop.sql("COMMIT PREPARED 'change'")
    return shop
