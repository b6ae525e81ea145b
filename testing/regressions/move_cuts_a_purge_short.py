"""A purge has removed all of a tenant's pages by its second pass, whatever becomes of the name.

The name is created again at once, as a SQLite program does, and the new tenant is moved. The two minutes
for which indexes are kept are 8 s here, and the purge's five minutes are 40 s. With --control nothing moves.
"""

from directed_rig import content, keys_under, until
from rig import SECOND_PURGE_SECONDS
from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster("--index-delay-seconds", "8", servers=2) as run:
        purged = Tenant(run, "shop")
        for page in range(3):
            assert purged.write([page]) == "ok" and purged.flush() == "ok"

        def holders() -> list[str]:
            keys = keys_under(run, "index/shop/") + keys_under(run, "objects/shop/")
            bodies = {key: run.emulator("GET", f"object?key={key}") or b"" for key in keys}
            return [key for key in keys if any(content(n)[:64] in bodies[key] for n in range(3))]

        assert holders()
        run.cli("tenant", "delete", "shop", "--purge")
        run.cli("tenant", "create", "shop", "--server", 0)
        CONTROL or run.cli("tenant", "migrate", "shop", "--server", 1)
        until(2 * SECOND_PURGE_SECONDS, lambda: not holders())
        left = holders()
        return bool(left), f"{len(left)} objects still hold the purged tenant's pages"


finish(check)
