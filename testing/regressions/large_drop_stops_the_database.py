"""A large DROP DATABASE holds all commits for longer than --patience, so PostgreSQL is stopped.

The time grows with the drop's size. To end in time, this has 64 GB, a cold server, a store of
100 ms and a patience of 3 s, in place of several hundred GB and the defaults. The database is filled through the mount, with files of nearly
empty pages, so the bucket takes under 100 MB. The control drops an empty database beside it.
"""

import os
import time

import postgres_scenario as pg
import scenario

GIGABYTES = 64
MEGABYTE = (b"\1" + bytes(8191)) * 128
FLAGS = "--patience", "3s"


def fill(path):
    with open(path, "wb", buffering=0) as file:
        file.writelines(MEGABYTE for _ in range(1024))
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check():
    with pg.cluster("--memory-mb", "2000") as run:
        shop = pg.start(run, "shop")
        shop.sql("CREATE TABLE orders (id int)", "CREATE DATABASE big", "CREATE DATABASE small")
        oid = shop.sql("SELECT oid FROM pg_database WHERE datname = 'big'")
        for segment in range(GIGABYTES):
            fill(f"{shop.data}/base/{oid}/900000.{segment + 1}")
        shop.stop()
        shop = pg.start(run, "shop", *FLAGS)
        run.cli("tenant", "evict", "shop")
        run.set_faults("faults", {"latency_ms": 100})
        drop, longest = f"DROP DATABASE {'small' if scenario.CONTROL else 'big'}", 0
        for statement in [drop] + ["INSERT INTO orders VALUES (1)"] * 40:
            began = time.monotonic()
            if shop.attempt(statement).returncode:
                break
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.5)
        else:
            return False, f"the primary has gone on, and no commit took over {longest:.1f} s"
        shop.process.wait(30)
        reason = shop.log().strip().splitlines()[-1]
        assert "gave up" in reason, shop.log()
        return True, reason


scenario.finish(check)
