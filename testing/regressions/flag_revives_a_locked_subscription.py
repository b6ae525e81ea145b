"""A branch takes its original's changes from the publisher, although its log says that all is stopped.

A prepared transaction has locked the subscription, so the branch cannot detach it. The branch has the
original's flags, and their max_logical_replication_workers beats the stored 0.
--control commits the transaction before branching.
"""

import time

import postgres_scenario as pg
import scenario
from directed_rig import until

FLAGS = "-cmax_prepared_transactions=5", "-cmax_logical_replication_workers=6"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        source = pg.start(run, "source", "-cwal_level=logical")
        source.sql(
            "CREATE TABLE orders (id int)", "CREATE PUBLICATION feed FOR TABLE orders"
        )
        shop = pg.start(run, "shop", *FLAGS)
        shop.sql("CREATE TABLE orders (id int)")
        shop.sql(f"CREATE SUBSCRIPTION feed CONNECTION '{source.url}' PUBLICATION feed")
        source.sql("INSERT INTO orders VALUES (1)")
        states = "SELECT srsubstate FROM pg_subscription_rel"
        assert until(
            60, lambda: shop.sql(states) == "r" and shop.sql("TABLE orders") == "1"
        )
        shop.sql(
            "BEGIN; ALTER SUBSCRIPTION feed SET (binary); PREPARE TRANSACTION 'change'"
        )
        if scenario.CONTROL:
            shop.sql("COMMIT PREPARED 'change'")
        run.cli("tenant", "branch", "shop", "trial")
        shop.attempt("COMMIT PREPARED 'change'")
        shop.stop()

        trial = pg.start(run, "trial", *FLAGS)
        trial.attempt("ROLLBACK PREPARED 'change'")
        source.sql("INSERT INTO orders VALUES (2)")
        count = "SELECT count(*) FROM orders"
        until(15, lambda: trial.sql(count) == "2")
        time.sleep(12)
        taken = trial.sql(count)
        trial.stop()

        shop = pg.start(run, "shop", *FLAGS)
        source.sql("INSERT INTO orders VALUES (3)")
        assert until(60, lambda: "3" in shop.sql("TABLE orders"))
        rows = shop.sql("TABLE orders").split()
        return rows != [
            "1",
            "2",
            "3",
        ], f"the original has orders {rows}; the branch has {taken}"


scenario.finish(check)
