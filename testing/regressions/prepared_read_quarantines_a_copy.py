"""A restored database that has never had a subscription reaches other servers.

A prepared transaction has read `pg_stat_subscription`. It is committed after the restore, and the server
is started again. --control leaves that read out.
"""

import postgres_scenario as pg
import scenario

FLAG = "-cmax_prepared_transactions=5"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        other, shop = pg.start(run, "other"), pg.start(run, "shop", FLAG)
        ask_other = f"SELECT * FROM dblink('{other.url}', 'SELECT 1') AS answer (one int)"
        shop.sql("CREATE EXTENSION dblink", ask_other)
        read = "SELECT" if scenario.CONTROL else "TABLE pg_stat_subscription"
        shop.sql(f"BEGIN; {read}; CREATE TABLE orders (); PREPARE TRANSACTION 'order'")
        shop.stop()
        run.cli("tenant", "restore", "shop", "--at", "now", "--yes")

        shop = pg.start(run, "shop", FLAG)
        shop.sql("COMMIT PREPARED 'order'")
        shop.stop()
        asked = pg.start(run, "shop", FLAG).attempt(ask_other)
        return asked.returncode != 0, f"after a restart, dblink gives {asked.stdout + asked.stderr}"


scenario.finish(check)
