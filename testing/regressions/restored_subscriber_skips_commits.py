"""A subscriber that is restored streams on without the commits between the restore's LSN and now.

It should get them, or else stop. The control kills and starts it in place of the restore.
"""

import postgres_scenario as pg
import scenario
from directed_rig import until


def check():
    with pg.cluster() as run:
        shop, mirror = pg.start(run, "shop", "-c", "wal_level=logical"), pg.start(run, "mirror")
        table = "CREATE TABLE orders (id int PRIMARY KEY)"
        shop.sql(table, "CREATE PUBLICATION orders FOR TABLE orders")
        mirror.sql(table, f"CREATE SUBSCRIPTION orders CONNECTION '{shop.url}' PUBLICATION orders")

        def order(first, last):
            """Whether the last has reached the subscriber."""
            shop.sql(f"INSERT INTO orders SELECT generate_series({first}, {last})")
            return until(30, lambda: mirror.sql("SELECT max(id) FROM orders") == str(last))

        assert until(60, lambda: mirror.sql("SELECT srsubstate FROM pg_subscription_rel") == "r")
        assert order(1, 10)
        mirror.sql("CHECKPOINT")
        lsn = pg.durable_lsn(run, "mirror")
        assert order(11, 30)
        end = shop.sql("SELECT pg_current_wal_lsn()")
        confirmed = f"SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots"
        assert until(60, lambda: shop.sql(confirmed) == "t")
        mirror.kill()
        if not scenario.CONTROL:
            run.cli("tenant", "restore", "mirror", "--lsn", lsn)
        mirror = pg.start(run, "mirror")
        if not order(31, 40):
            assert not scenario.CONTROL
            return False, "the restored subscriber does not stream on"
        count = mirror.sql("SELECT count(*) FROM orders")
        errors = mirror.log().count("ERROR")
        return count != "40", f"it has the newest order, {count} of all 40, and {errors} errors"


scenario.finish(check)
