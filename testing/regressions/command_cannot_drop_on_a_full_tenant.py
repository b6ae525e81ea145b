"""A full tenant accepts appends that only drop pages, so `tidewell append --drop-through` makes room.

With --control the command names the entry's LSN.
"""

from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        tenant = Tenant(run, "shop")
        tenant.fill(300)
        run.cli("tenant", "limits", "shop", "--stored-bytes", "1MB")
        assert tenant.write([0]) == "full"
        named = ["--lsn", tenant.mark[0] + 1] if CONTROL else []
        done = run.cli("append", "shop", "--page", 0, "--drop-through", "end", *named, check=False)
        return done.returncode != 0, f"the drop said: {done.stdout} {done.stderr}"


finish(check)
