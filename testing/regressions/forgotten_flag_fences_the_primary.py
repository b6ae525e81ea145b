"""A start whose flags cannot run the database stops the primary that can, and then fails itself.

The primary has a logical slot, and the second start lacks its `-c wal_level=logical`. With --prepared,
it has a prepared transaction instead, and the second start lacks `-c max_prepared_transactions`.
--control gives both the same flags.
"""

import sys
import time

import postgres_scenario as pg
import scenario


def check() -> tuple[bool, str]:
    if "--prepared" in sys.argv:
        flag, state = (
            "max_prepared_transactions=5",
            "BEGIN; PREPARE TRANSACTION 'order'",
        )
    else:
        flag = "wal_level=logical"
        state = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
    with pg.cluster() as run:
        first = pg.start(run, "shop", "-c", flag)
        first.sql(state)
        second = pg.Postgres(run, "shop", *["-c", flag] * scenario.CONTROL)
        if second.is_ready():
            return False, "the second start has taken over"
        time.sleep(3)
        if first.has_ended():
            return True, f"the tenant has no primary: {second.complaint()}"
        first.sql("CREATE TABLE orders ()")
        return False, "the second start was refused, and the primary goes on"


scenario.finish(check)
