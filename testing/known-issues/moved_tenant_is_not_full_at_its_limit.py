"""A tenant that was once moved goes on taking new appends while it is beyond `stored_bytes`.

The move was planned and lost no WAL, so nothing is sent again. The control leaves the move out.
"""

from scenario import CONTROL, Tenant, cluster, finish

LIMIT = 30_000_000


def check() -> tuple[bool, str]:
    with cluster(servers=2) as run:
        shop = Tenant(run, "shop", limits={"stored_bytes": LIMIT})
        shop.fill(1)
        if not CONTROL:
            shop.must("POST", "/migrate", {"server": 1})
        shop.connect().fill(1900)
        shop.must("POST", "/compact")
        before = shop.must("GET", "/usage")["stored_bytes"]
        assert before > LIMIT
        taken = [shop.write(range(50), version) for version in range(1, 61)].count("ok")
        shop.must("POST", "/flush")
        after = shop.must("GET", "/usage")["stored_bytes"]
        return taken > 1, f"with {before} bytes of {LIMIT} it took {taken} new appends, and has {after}"


finish(check)
