"""A restart of a restored database whose subscription was locked leaves no gap in its WAL archive.

The archive is away until the restart, so some segments wait for it. --control ends the prepared
transaction before the restore.
"""

import os

import postgres_scenario as pg
import scenario
from directed_rig import until
from locked_subscription import restored


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        archive = pg.folder(run, "archive")
        flags = (
            "-cmax_prepared_transactions=5",
            "-carchive_mode=on",
            f"-carchive_command=test ! -e {archive}/away && cp %p {archive}/%f",
        )
        shop = restored(run, *flags)
        shop.sql("CREATE TABLE orders (id int)")

        def fill_segment() -> str:
            return shop.sql("INSERT INTO orders VALUES (1)", "SELECT pg_walfile_name(pg_switch_wal())")

        def is_archived(name: str) -> bool:
            return os.path.exists(f"{archive}/{name}")

        first = fill_segment()
        assert until(30, lambda: is_archived(first))
        os.mkdir(f"{archive}/away")
        waiting = [fill_segment() for _ in range(3)]
        shop.stop()
        os.rmdir(f"{archive}/away")
        shop = pg.start(run, "shop", *flags)
        last = fill_segment()
        assert until(60, lambda: is_archived(last))
        missing = [name for name in waiting if not is_archived(name)]
        return missing, f"between {first} and {last}, the archive lacks {missing}"


scenario.finish(check)
