"""Pages of a purged tenant that no branch can read stay in the bucket, and are copied onwards.

A parent has entries at 10 and 20 in one layer, and is branched at 10. After the parent's purge, the page
that was written at 20 must leave the bucket. The
two waits of a purge are shortened by their flags. With --control the entries are in separate layers.
"""

from directed_rig import content, until
from scenario import CONTROL, Cluster, Tenant, cluster, finish


def hurry(run: Cluster) -> None:
    command = run.controllers[0].command
    command[command.index("--second-purge-ms") + 1] = "2000"


def check() -> tuple[bool, str]:
    with cluster("--index-delay-seconds", "2", prepare=hurry) as run:

        def holders() -> list[str]:
            bodies = {key: run.emulator("GET", f"object?key={key}") for key in run.objects("")}
            return [key for key, body in bodies.items() if content(1)[1000:1032] in (body or b"")]

        shop = Tenant(run, "shop")
        assert shop.write([0]) == "ok"
        CONTROL and shop.flush()
        assert shop.write([1]) == shop.flush() == "ok"
        early = shop.branch("early", lsn=10)
        assert holders(), "the page cannot be recognized in the bucket"
        shop.must("DELETE", "?purge=true")
        until(45, lambda: not holders())
        early.must("POST", "/compact"), early.must("POST", "/sweep")
        until(15, lambda: not holders())
        early.must("POST", "/evict")
        if early.connect().read(0) != content(0):
            return True, "the branch has lost its own page"
        left = len(holders())
        return left > 0, f"the purged page from above the branch point is in {left} objects"


finish(check)
