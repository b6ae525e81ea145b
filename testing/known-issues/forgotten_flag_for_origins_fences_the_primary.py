"""A start with too little room for the replication origins stops the primary, and then fails itself.

The primary has 11 origins, as a subscriber of 11 publications has, and a flag that allows them. The
second start lacks that flag. --control gives both the same flags.
"""

import time

import postgres_scenario as pg
import scenario


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        is_new = "max_active_replication_origins" in pg.as_postgres("postgres", "--describe-config")
        flag = f"-c{'max_active_replication_origins' if is_new else 'max_replication_slots'}=20"
        first = pg.start(run, "shop", flag)
        for n in range(11):
            first.sql(
                f"SELECT pg_replication_origin_create('feed{n}')",
                f"SELECT pg_replication_origin_advance('feed{n}', '0/1')",
            )
        first.sql("CHECKPOINT")
        second = pg.Postgres(run, "shop", *[flag] * scenario.CONTROL)
        if second.is_ready():
            return False, "the second start has taken over"
        time.sleep(3)
        if first.has_ended():
            return True, f"the tenant has no primary: {second.complaint()}"
        first.sql("CREATE TABLE orders ()")
        return False, "the second start was refused, and the primary goes on"


scenario.finish(check)
