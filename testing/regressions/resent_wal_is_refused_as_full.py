"""Acknowledged WAL that is resent after a crash is refused as full, although the limit has not changed.

The owner acknowledges appends until the tenant is nearly full, and crashes. The writer resends them with a commit
after each, and every commit uses some room. With --control there are no such commits.
"""

from directed_rig import content
from scenario import CONTROL, Tenant, cluster, finish

LIMIT = 10_500


def check() -> tuple[bool, str]:
    with cluster() as run:
        shop = Tenant(run, "shop", limits={"stored_bytes": LIMIT})
        shop.fill(1)
        saved = shop.mark
        count = (LIMIT - shop.must("GET", "/usage")["stored_bytes"]) // 225
        appends = [[(page, b"\1\0\0" + content(page)[:200])] for page in range(1, count + 1)]
        assert all(shop.append(changes) == "ok" for changes in appends)
        assert shop.must("GET")["durable_lsn"] == saved[0]

        server = run.servers[0]
        with server.busy:
            server.kill()
            server.start()
        shop.must("GET")
        shop.connect()
        shop.mark = saved
        for number, changes in enumerate(appends, 1):
            if (code := shop.append(changes)) != "ok":
                return code == "full", f"append {number} of {count} acknowledged ones is {code}"
            CONTROL or shop.flush()
        return False, f"all {count} were taken again"


finish(check)
