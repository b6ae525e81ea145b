"""An `append` that returns `full` has not kept its entry, although the manual says so.

The tenant is full, and the writer's buffer fills up behind the refused WAL. The program does what
docs/client-library.md says: it removes the cause and repeats the wait, not the append. With
--control the writer's buffer has room for all the entries.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop", limits={"stored_bytes": 100_000})
        tenant = new_client(run).make("tenant", name="shop")
        writer = tenant.make("open_writer", capacity_bytes=(256 if CONTROL else 1) << 20)
        writer.must("append", lsn=10, images=50), writer.must("flush")
        writer.must("append", lsn=20, images=150)
        assert writer.ask("flush").code == "full"
        call = writer.begin("append", lsn=30, page=500, text="third")
        call.wait(10)
        operator(run, "POST", "shop/settings", {"limits": {}})
        appended = call.wait(30)
        if appended.code not in ("ok", "full"):
            return appended.code == "waiting", f"the append gave {appended.code}, which promises nothing"
        assert until(30, lambda: writer.ask("flush").code == "ok")
        writer.must("append", lsn=40, page=501, text="fourth"), writer.must("flush")
        waited, page = writer.ask("wait_durable", lsn=30), tenant.must("read_page", at=40, page=500)
        return page != "third", (
            f"the append of LSN 30 gave {appended.code}, a later `wait_durable(30)` gave {waited.code}, "
            f"and its page holds `{page}`"
        )


finish(main)
