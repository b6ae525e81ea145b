"""A branch or a restore never starts if a prepared transaction has changed a subscription.

The UPDATE of pg_subscription waits for that transaction in single-user mode, where nobody can end it.
--restore restores in place of branching. --control commits the transaction first.
"""

import sys

import postgres_scenario as pg
import scenario

FLAGS = "-c", "max_prepared_transactions=5"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop", *FLAGS)
        source = f"CONNECTION 'host={run.dir}' PUBLICATION orders"
        shop.sql(f"CREATE SUBSCRIPTION feed {source} WITH (connect = false)")
        shop.sql(
            "BEGIN; ALTER SUBSCRIPTION feed SET (binary); PREPARE TRANSACTION 'change'"
        )
        shop.sql("COMMIT PREPARED 'change'" if scenario.CONTROL else "SELECT")
        shop.stop()
        if "--restore" in sys.argv:
            run.cli("tenant", "restore", name := "shop", "--at", "now")
        else:
            run.cli("tenant", "branch", "shop", name := "trial")
        copy = pg.Postgres(run, name, *FLAGS)
        if copy.is_ready(seconds=60):
            return False, "the copy has started"
        return True, f"the copy is not ready after 60 s: {copy.log().splitlines()[-1]}"


scenario.finish(check)
