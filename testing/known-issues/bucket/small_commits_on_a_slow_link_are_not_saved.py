"""Commits of under 1 MiB that share a slow link miss their deadlines together, and begin again.

80 tenants flush 800 KB each, which the link carries in 32 s. Such a commit is one PUT of an index,
which does not go on when it is overdue. The control sends the same bytes as 40 flushes of 1.6 MB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from oprig import CONTROL, call, main
from slow_link import SlowLink

TENANTS, PAGES = (40, 200) if CONTROL else (80, 100)
PATIENCE = int(os.environ.get("PATIENCE", "130"))


def test(rig):
    rig.emulator()
    link = SlowLink(rig.port + 9, rig.port, 1e9)
    rig.endpoint = link.url
    rig.id = rig.cli("init", "--store", rig.store).stdout.strip()
    assert rig.roles()
    names = [f"t{n}" for n in range(TENANTS)]
    for name in names:
        rig.cli("tenant", "create", name)
        rig.write(name, {page: os.urandom(8000) for page in range(PAGES)}, flush=False)
    link.rate, link.sent, began = 2e6, 0, time.monotonic()

    def flush(name):
        while time.monotonic() < began + PATIENCE:
            if call("POST", f"{rig.url}/v1/tenants/{name}/flush", timeout=10)[0] == 200:
                return True
            time.sleep(0.5)
        return False

    with ThreadPoolExecutor(TENANTS) as pool:
        saved = sum(pool.map(flush, names))
    took = time.monotonic() - began
    text = f"{saved} of {TENANTS} were durable after {took:.0f} s and {link.sent >> 20} MiB"
    return saved < TENANTS, text


main(test, 22060)
