"""After a parent's purge, `tenant compact` on its branch lets the WAL above the branch point leave the bucket.

The branch point lies inside a layer, and the branch has been restored from a backup. With --control it has not.
"""

import time

from directed_rig import content, until
from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish

SECRET = content(7)[:64]


def hurry(run: Cluster) -> None:
    command = run.controllers[0].command
    command[command.index("--second-purge-ms") + 1] = "2000"
    run.bucket.poll = lambda: None  # It does not know restores from a backup.


def check() -> tuple[bool, str]:
    with cluster("--index-delay-seconds", "1", "--grace-seconds", "1", prepare=hurry) as run:

        def holders() -> list[str]:
            keys = run.objects("objects/") | run.objects("index/")
            return [it for it in keys if SECRET in (run.emulator("GET", f"object?key={it}") or b"")]

        parent = Tenant(run, "shop")
        assert parent.write([0]) == parent.write([7]) == parent.flush() == "ok"
        parent.branch("preview", lsn=10)
        if not CONTROL:
            run.cli("backup", "--store", LIVE, "--to", f"{LIVE}/vault")
            run.cli("tenant", "restore", "preview", "--from", f"{LIVE}/vault")
            time.sleep(4)  # The replaced state's grace period ends.
        assert holders()

        run.cli("tenant", "delete", "shop", "--purge")
        run.cli("tenant", "compact", "preview")
        until(30, lambda: run.cli("tenant", "sweep", "preview") and not holders())
        left = holders()
        return bool(left), f"the purged parent's later page is in {left}"


finish(check)
