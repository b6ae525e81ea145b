"""Appends whose LSNs lie 2^48 apart take five times the memory for which they are admitted.

Three tenants each send up to three appends of 55 MB, in which 66 entries patch a byte of 60,000 pages. The control sends
the same entries with LSNs that lie 2^32 apart.
"""

import struct
from concurrent.futures import ThreadPoolExecutor

from loaded_server import one_server, patch
from scenario import CONTROL, finish

BUDGET_MB, TENANTS, PAGES, ENTRIES, GAP = 1000, 3, 60_000, 66, 2**32 if CONTROL else 2**48


def check():
    with one_server(memory_mb=BUDGET_MB, disk_mb=300) as server:
        changes = b"".join(patch(page, 0, b"\1") for page in range(PAGES))

        def write(tenant):
            for taken in range(3):
                lsns = [tenant.mark[0] + GAP * (n + 1) for n in range(ENTRIES)]
                if (
                    tenant.try_append(
                        [struct.pack("<QI", lsn, PAGES) + changes for lsn in lsns], 20
                    )
                    != "ok"
                ):
                    return taken  # A refusal keeps the promise too.
            return 3

        with ThreadPoolExecutor(TENANTS) as pool:
            taken = sum(pool.map(write, [server.create(f"t{n}") for n in range(TENANTS)]))
        peak = server.peak_mb()
        return (
            peak > BUDGET_MB,
            f"after {taken} appends the server has peaked at {peak} MB of {BUDGET_MB}",
        )


finish(check)
