"""Of two writers that share a flush through `open_writer_at`, the first is told `conflict`.

Each takes the lock, opens a writer at the lock's marks, appends and releases. Then both flush.
With --control the first flushes before it releases, so nothing is shared.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop")
        writers = []
        for number in 1, 2:
            tenant = new_client(run).make("tenant", name="shop")
            lock = tenant.make("lock", writer=number)
            writer = tenant.make("open_writer_at", marks=lock.must("acquire", ms=5000)["id"])
            writer.write(10 * number, f"writer {number}", page=number)
            CONTROL and writer.must("flush")
            lock.must("release"), writers.append(writer)
        answers = [call.wait(30) for call in [writer.begin("flush") for writer in writers]]
        assert operator(run, "GET", "shop")["durable_lsn"] == 20
        assert [tenant.must("read_page", at=20, page=page) for page in (1, 2)] == ["writer 1", "writer 2"]
        codes = [answer.code for answer in answers]
        return codes != ["ok", "ok"], f"both entries are durable, and the flushes gave {codes}"


finish(main)
