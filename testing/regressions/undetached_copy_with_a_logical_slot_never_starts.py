"""A restored database whose subscription was locked starts again after its subscribers are set up anew.

It ends the prepared transaction, gets a logical slot, and is restarted, all as the manual says.
--control ends the transaction before the restore.
"""

import postgres_scenario as pg
import scenario
from locked_subscription import restored

FLAGS = "-cmax_prepared_transactions=5", "-cwal_level=logical"


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = restored(run, *FLAGS)
        shop.sql("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
        shop.stop()
        for _ in range(3):
            shop = pg.Postgres(run, "shop", *FLAGS)
            if shop.is_ready():
                slots = shop.sql("SELECT slot_name FROM pg_replication_slots")
                return slots != "reader", f"it has started, with the slots {slots!r}"
        return True, f"three starts have failed: {shop.complaint()}"


scenario.finish(check)
