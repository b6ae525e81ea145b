"""A chain that ingest had no room to cut stays uncut, although the owner has not changed.

A tenant adds to a counter in one page, 600,000 times in 20 MB of WAL, and flushes. The server is then left alone for
a minute, with a read each second. The control flushes after every 100,000 additions.
"""

import json
import os
import struct
import time

from loaded_server import add, entry, image, one_server
from scenario import CONTROL, finish

ADDITIONS, PER_APPEND, USUAL_LIMIT = 600_000, 10_000, 256


def check():
    with one_server() as server:
        tenant, data = server.create("t"), bytes(8) + os.urandom(8184)
        tenant.write([image(7, data)])
        for done in range(0, ADDITIONS, PER_APPEND):
            tenant.append(*(entry(2 + done + n, [add(7, 0, 1)]) for n in range(PER_APPEND)))
            if CONTROL and done % 100_000 == 0:
                tenant.flush()
        tenant.flush()
        generation, lsn = server.run.must("GET", "tenants/t")["generation"], tenant.mark[0] - 1000
        for _ in range(60):
            server.must_post("t", "evict")
            assert tenant.read(lsn, [7]) == ("ok", [struct.pack("<Q", lsn - 1) + data[8:]])
            server.must_post("t", "evict")
            explained = json.loads(server.run.must("GET", f"tenants/t/pages/7/explain?lsn={lsn}"))
            if explained["records"] <= USUAL_LIMIT:
                break
            time.sleep(1)
        assert server.run.must("GET", "tenants/t")["generation"] == generation
        return explained["records"] > USUAL_LIMIT, f"a read applies {explained['records']} records"


finish(check)
