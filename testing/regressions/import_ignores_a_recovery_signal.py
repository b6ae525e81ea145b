"""An export that is given recovery.signal and an archive is imported without the archive's commits.

Its first start removes the signal without a word, and takes writes. --control also removes
tidewell_origin.json, which earlier versions did not write.
"""

import contextlib
import os

import postgres_scenario as pg
import scenario
from directed_rig import until


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        archive, copy = pg.folder(run, "archive"), f"{run.dir}/copy"
        shop = pg.start(
            run, "shop", "-carchive_mode=on", f"-carchive_command=cp %p {archive}/%f"
        )
        shop.sql("CREATE TABLE orders AS SELECT 1 id")
        run.cli("postgres", "shop", "--export", copy)
        shop.sql("INSERT INTO orders VALUES (2)")
        shop.stop()

        with open(f"{copy}/postgresql.auto.conf", "a") as settings:
            print(f"restore_command = 'cp {archive}/%f %p'", file=settings)
        open(f"{copy}/recovery.signal", "x").close()
        if scenario.CONTROL:
            with contextlib.suppress(FileNotFoundError):
                os.remove(f"{copy}/tidewell_origin.json")
        if run.cli("postgres", "recovered", "--import", copy, check=False).returncode:
            return False, "the import was refused"
        recovered = pg.start(run, "recovered")
        assert until(60, lambda: recovered.sql("SELECT pg_is_in_recovery()") == "f")
        count = recovered.sql("SELECT count(*) FROM orders")
        return count != "2", f"the recovery has ended with {count} of 2 orders"


scenario.finish(check)
