"""While an outage of the store holds a flush up, `trouble` says that nothing is wrong.

After the flush has waited for 15 s, `trouble` is asked 100 times in 20 s. With --control the flush
is held up by a cut between the writer and the servers instead.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop")
        writer = new_client(run).make("tenant", name="shop").make("open_writer")
        writer.write(10, "first")
        with cut(run, *((server.name, "r0" if CONTROL else "store") for server in run.servers)):
            flush = writer.begin("flush")
            assert flush.wait(15).code == "waiting"
            troubles = [time.sleep(0.2) or writer.must("trouble") for _ in range(100)]
            assert flush.wait(0).code == "waiting"
        assert flush.wait(120).code == "ok"
        silent = troubles.count(None)
        return silent > 10, f"`trouble` was `None` in {silent} of 100 answers while the flush was held up"


finish(main)
