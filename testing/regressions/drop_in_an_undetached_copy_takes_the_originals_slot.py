"""`DROP SUBSCRIPTION` in a branch leaves the publisher's slot, also if the subscription had been locked.

It may be refused until PostgreSQL's hint has been followed. The original is stopped meanwhile.
--control ends the prepared transaction before branching.
"""

import postgres_scenario as pg
import scenario

FLAG = "-cmax_prepared_transactions=5"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        source = pg.start(run, "source", "-cwal_level=logical")
        source.sql("CREATE PUBLICATION feed")
        shop = pg.start(run, "shop", FLAG)
        shop.sql(f"CREATE SUBSCRIPTION feed CONNECTION '{source.url}' PUBLICATION feed")
        shop.sql("BEGIN; ALTER SUBSCRIPTION feed SET (binary); PREPARE TRANSACTION 'change'")
        if scenario.CONTROL:
            shop.sql("COMMIT PREPARED 'change'")
        run.cli("tenant", "branch", "shop", "trial")
        shop.stop()
        trial = pg.start(run, "trial", FLAG)
        trial.attempt("ROLLBACK PREPARED 'change'")
        if "tidewell_undetached_subscriptions" in trial.attempt("DROP SUBSCRIPTION feed").stderr:
            trial.sql("ALTER SUBSCRIPTION feed DISABLE")
            trial.sql("ALTER SUBSCRIPTION feed SET (slot_name = NONE)", "DROP SUBSCRIPTION feed")
        assert not trial.sql("TABLE pg_subscription")
        slots = source.sql("SELECT slot_name FROM pg_replication_slots")
        return slots != "feed", f"the publisher has the slots {slots.split()}"


scenario.finish(check)
