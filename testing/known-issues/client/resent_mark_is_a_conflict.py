"""After a failover, `Tenant::save` says `conflict` for an acknowledged append that is durable.

Three appends are acknowledged, the owner is killed, and the writer resends and saves them. Then
the mark of each is flushed. With --control the owner lives.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop")
        tenant = new_client(run).make("tenant", name="shop")
        writer, marks = tenant.make("open_writer"), []
        for lsn in 10, 20, 30:
            writer.write(lsn, f"entry {lsn}"), marks.append(tenant.must("marks"))
        with run.servers[0].busy:
            CONTROL or run.servers[0].kill()
            writer.must("flush")
            assert all(tenant.must("read_page", at=lsn, page=0) == f"entry {lsn}" for lsn in (10, 20, 30))
            codes = [tenant.ask("save", marks=each["id"]).code for each in marks]
        return codes != ["ok"] * 3, f"LSNs 10, 20 and 30 are durable, and `save` of their marks gave {codes}"


finish(main)
