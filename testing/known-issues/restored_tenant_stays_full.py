"""A tenant that is restored to before the WAL that filled it stays `full`, and so is a branch from there.

Its WAL is then one page, and its limit 2 MB. The control flushes between the two entries, so that they
share no layer.
"""

from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        tenant = Tenant(run, "shop", limits={"stored_bytes": 2_000_000})
        assert tenant.write([0]) == "ok"
        if CONTROL:
            assert tenant.flush() == "ok"
        assert tenant.write(range(1, 300)) == tenant.flush() == "ok"
        assert tenant.write([0], 1) == "full"

        run.cli("tenant", "branch", "shop", "before", "--lsn", 10)
        run.cli("tenant", "restore", "shop", "--lsn", 10, "--yes")
        branch = Tenant.open(run, "before").write([0], 1)
        run.cli("tenant", "compact", "shop")
        usage, restored = tenant.must("GET", "/usage"), Tenant.open(run, "shop").write([0], 1)
        assert {branch, restored} <= {"ok", "full"}, (branch, restored)
        return "full" in (branch, restored), (
            f"an append to the branch gave {branch}, and to the restored tenant {restored}; "
            f"it has logical_bytes {usage['logical_bytes']} and counted_bytes {usage['counted_bytes']}"
        )


finish(check)
