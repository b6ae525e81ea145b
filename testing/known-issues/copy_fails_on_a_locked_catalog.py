"""A branch never starts if a prepared transaction has locked the catalog of subscriptions.

--control commits the transaction first.
"""

import postgres_scenario as pg
import scenario

FLAG = "-cmax_prepared_transactions=5"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop", FLAG)
        shop.sql("BEGIN; LOCK pg_subscription; PREPARE TRANSACTION 'change'")
        shop.sql("COMMIT PREPARED 'change'" if scenario.CONTROL else "SELECT")
        run.cli("tenant", "branch", "shop", "trial")
        copy = pg.Postgres(run, "trial", FLAG)
        return not copy.is_ready(), f"the copy's complaint: {copy.complaint()}"


scenario.finish(check)
