"""A branch starts, also if the server's `client_encoding` is not its databases' encoding.

The database that has a subscription is called `büro`. --control leaves `client_encoding` alone.
"""

import postgres_scenario as pg
import scenario

SUBSCRIBE = "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop")
        assert shop.sql("SHOW server_encoding") == "UTF8"
        shop.sql('CREATE DATABASE "büro"', '\\connect "büro"', SUBSCRIBE)
        scenario.CONTROL or shop.sql("ALTER SYSTEM SET client_encoding = 'LATIN1'")
        shop.stop()
        run.cli("tenant", "branch", "shop", "trial")

        for _ in range(2):
            trial = pg.Postgres(run, "trial")
            if trial.is_ready():
                slotless = trial.sql("SELECT subslotname IS NULL FROM pg_subscription")
                return slotless != "t", f"the branch starts, and its slot is released: {slotless}"
        return True, f"two starts of the branch have failed: {trial.complaint()}"


scenario.finish(check)
