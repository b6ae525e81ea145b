"""A bulk load meets a slow store. The command should hold up to 256 MiB beside its cache.

The verdict allows half as much again. The control loads 100 MB in place of 800.
"""

import random
import threading
import time

import postgres_scenario as pg
import scenario

ALLOWED_MIB = 256 * 3 // 2


def private_mib(postgres):
    with open(f"/proc/{postgres.process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) >> 10


def check():
    with pg.cluster() as run:
        shop = pg.start(run, "shop", "--cache-mb", 1, "--patience", "5m")
        shop.sql("CREATE UNLOGGED TABLE big (b bytea)", "ALTER TABLE big ALTER b SET STORAGE PLAIN")
        rows, noise = 12_500 if scenario.CONTROL else 100_000, random.Random(1).randbytes(8000)
        insert = f"INSERT INTO big SELECT '\\x{noise.hex()}' FROM generate_series(1, {rows})"
        load = threading.Thread(target=shop.sql, args=(insert, "CHECKPOINT"))
        before = most = private_mib(shop)
        run.set_faults("faults", {"latency_ms": 1000})
        load.start()
        while load.is_alive():
            time.sleep(0.1)
            most = max(most, private_mib(shop))
        assert shop.sql("SELECT count(*) FROM big") == str(rows)
        return (
            most - before > ALLOWED_MIB,
            f"it grew from {before} to {most} MiB, with a cache of 1",
        )


scenario.finish(check)
