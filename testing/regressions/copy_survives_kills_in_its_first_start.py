"""A copy's first start is killed again and again, later each time. It must end up whole and detached.

Branches and restores alternate. The original has a subscription, a logical slot and a prepared
transaction. --control kills nothing.
"""

import random
import time

import postgres_scenario as pg
import scenario

FLAGS = "-cmax_prepared_transactions=5", "-cwal_level=logical"
STATE = (
    "SELECT count(*) FROM orders",
    "SELECT subenabled, subslotname FROM pg_subscription",
    "SELECT count(*) FROM pg_replication_slots",
    "SELECT gid FROM pg_prepared_xacts",
    "SELECT timeline_id > 65535 FROM pg_control_checkpoint()",
    "CREATE TABLE fresh AS TABLE orders",
)


def check() -> tuple[bool, str]:
    with pg.cluster(latency_ms=10) as run:
        shop = pg.start(run, "shop", *FLAGS)
        source = f"CONNECTION 'host={run.dir}' PUBLICATION orders"
        shop.sql(
            f"CREATE SUBSCRIPTION feed {source} WITH (connect = false)",
            "ALTER SUBSCRIPTION feed ENABLE",
            "SELECT pg_create_logical_replication_slot('out', 'pgoutput')",
            "CREATE TABLE orders AS SELECT generate_series(1, 50000) id",
            "BEGIN; INSERT INTO orders VALUES (0); PREPARE TRANSACTION 'order'",
        )
        shop.kill()
        lsn, end, copies, kills = (
            pg.durable_lsn(run, "shop"),
            time.monotonic() + 130,
            0,
            0,
        )
        while time.monotonic() < end:
            if (copies := copies + 1) % 2:
                run.cli(
                    "tenant", "branch", "shop", name := f"copy{copies}", "--lsn", lsn
                )
            else:
                run.cli("tenant", "restore", name := "shop", "--lsn", lsn, "--yes")
            for step in [
                "redo starts",
                "checkpoint complete",
                "is disabled",
                "begins timeline",
            ]:
                if scenario.CONTROL or random.random() < 0.4:
                    continue
                copy = pg.Postgres(run, name, *FLAGS)
                for _ in range(15_000):
                    if (
                        step in (log := copy.log())
                        or "ready to accept" in log
                        or copy.has_ended()
                    ):
                        break
                    time.sleep(0.002)
                if copy.has_ended():
                    return (
                        True,
                        f"a start has failed after {kills} kills: {copy.complaint()}",
                    )
                time.sleep(random.random() ** 2 * 0.5)
                copy.kill()
                kills += 1
            if not (copy := pg.Postgres(run, name, *FLAGS)).is_ready():
                return (
                    True,
                    f"{name} does not start after {kills} kills: {copy.complaint()}",
                )
            if (state := copy.sql(*STATE).split()) != [
                "50000",
                "f|",
                "0",
                "order",
                "t",
            ]:
                return True, f"{name} has {state}"
            copy.stop()
        return False, f"{copies} copies came through {kills} kills"


scenario.finish(check)
