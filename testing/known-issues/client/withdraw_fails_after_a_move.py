"""Once a full tenant has been migrated, its writer can never `withdraw` the refused WAL.

Every request is answered, and the new owner refuses the WAL as `full` too. With --control the
tenant stays where it is.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop", limits={"stored_bytes": 100_000})
        writer = new_client(run).make("tenant", name="shop").make("open_writer")
        writer.must("append", lsn=10, images=50), writer.must("flush")
        writer.must("append", lsn=20, images=10)
        assert writer.ask("flush").code == "full" and writer.must("withdraw")

        writer = new_client(run).make("tenant", name="shop").make("open_writer")
        CONTROL or operator(run, "POST", "shop/migrate", {"server": 1})
        for lsn in range(20, 420, 10):  # A new owner may allow for some resent WAL.
            writer.must("append", lsn=lsn, images=1000)
            if (code := writer.ask("flush").code) != "ok":
                break
        assert code == "full", f"the flush gave {code}"
        waited = until(20, lambda: writer.must("withdraw") or writer.ask("flush").code != "full")
        assert operator(run, "GET", "shop")["ingested_lsn"] == lsn - 10
        return waited is None, f"LSN {lsn} was refused as `full`, and `withdraw` " + (
            "succeeded" if waited else "gave `false` for 20 s"
        )


finish(main)
