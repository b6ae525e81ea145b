"""One read of a branch at its parent's `Position` stops all of that client's use of the branch.

The parent has moved twice, so its generation is above the branch's. The read may be answered or
refused, but the branch's writer and a new handle must go on working. With --control the read names
the bare LSN.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "parent")
        for server in 1, 0:
            operator(run, "POST", "parent/migrate", {"server": server})
        client = new_client(run)
        writer = client.make("tenant", name="parent").make("open_writer")
        writer.write(10, "parent")
        position = writer.must("flush")
        client.must("branch_tenant", parent="parent", child="child", lsn=10)
        writer = client.make("tenant", name="child").make("open_writer")
        writer.write(20, "second"), writer.must("flush")

        read = client.make("tenant", name="child").ask("read_page", at=10 if CONTROL else position, page=0)
        writer.must("append", lsn=30, page=0, text="third!")
        flushed = writer.ask("flush", 40)
        later = client.make("tenant", name="child").ask("read_page", at=20, page=0)
        assert new_client(run).make("tenant", name="child").must("read_page", at=20, page=0) == "second"
        return flushed.code != "ok" or later != ("ok", "second"), (
            f"the read gave {read.code}; the branch's flush is then `{flushed.code}`, a new handle's read gives "
            f"{later.code}, and `trouble` is {writer.must('trouble')}"
        )


finish(main)
