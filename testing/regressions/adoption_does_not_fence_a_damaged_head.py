"""After `init --adopt` with a wrong --dir, the former cluster saves nothing, also above a damaged head.

The newest index of an attached tenant is damaged, which its owner does not notice. --control damages nothing.
"""

import tempfile

from scenario import CONTROL, LIVE, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run, tempfile.TemporaryDirectory() as empty:
        run.bucket.poll = lambda: None  # It would object to the damage.
        run.servers[0].may_end = lambda: True
        Tenant(run, "shop").fill(1)
        CONTROL or run.flip_bit(next(iter(run.objects("index/shop/"))), -6)

        adoption = run.cli("init", "--adopt", "--store", LIVE, "--dir", empty, check=False)
        append = ["append", "shop", "--page", 2, "--patch", "paid", "--lsn", 20, "--timeout", "10s"]
        appended = run.cli(*append, check=False)
        return adoption.returncode == appended.returncode == 0, (
            f"the adoption exited with {adoption.returncode}, "
            f"and the former cluster then answered: {appended.stdout + appended.stderr}"
        )


finish(check)
