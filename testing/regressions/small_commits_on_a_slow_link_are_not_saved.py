"""Commits of under 1 MiB that share a slow link miss their deadlines together, and begin again.

80 tenants flush 800 KB each, which the link carries in 32 s. Such a commit is one PUT of an index,
which does not go on when it is overdue. The control sends the same bytes as 40 flushes of 1.6 MB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from scenario import CONTROL, FIRST_PORT, Cluster, Tenant, cluster, finish
from slow_link import SlowLink

TENANTS, PAGES = (40, 195) if CONTROL else (80, 98)
PATIENCE_S = 130


def check() -> tuple[bool, str]:
    links = []

    def reroute(run: Cluster) -> None:
        links.append(link := SlowLink(FIRST_PORT + 50, 1e9))
        run.servers[0].env["AWS_ENDPOINT_URL"] = link.url
        run.store_ports.append(link.port)

    with cluster("--memory-mb", "700", prepare=reroute) as run:
        [link], tenants = links, [Tenant(run, f"t{n}") for n in range(TENANTS)]
        for tenant in tenants:
            assert tenant.write(range(PAGES)) == "ok"
        link.rate, link.sent, began = 2e6, 0, time.monotonic()

        def flush(tenant: Tenant) -> bool:
            while time.monotonic() < began + PATIENCE_S:
                if tenant.post("flush")[0] == "ok":
                    return True
                time.sleep(0.5)
            return False

        with ThreadPoolExecutor(TENANTS) as pool:
            saved = sum(pool.map(flush, tenants))
        took = time.monotonic() - began
        text = f"{saved} of {TENANTS} were durable after {took:.0f} s and {link.sent >> 20} MiB"
        return saved < TENANTS, text


finish(check)
