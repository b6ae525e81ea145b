"""Parts that were refused, and whose writers have gone, stop every other tenant's drops and parts.

Twelve tenants each send one first part of 24 MB, with a wait of 0. Most are refused as `overloaded`. All
writers then disconnect. The server is idle, and the store is healthy. Yet another tenant's append of
31 bytes, which drops one page, is refused for 10 s for each writer that was refused.
With --control the parts may wait, so that none is refused, and are then abandoned too.
"""

from small_rig import *

MEMORY_MB, PAGES = int(os.environ.get("MEMORY_MB", 500)), int(os.environ.get("PAGES", 3000))
WRITERS, ALLOWED_SECONDS, PATIENCE_SECONDS = int(os.environ.get("WRITERS", 12)), 35, 150


def check():
    with Cluster(16380, memory_mb=MEMORY_MB) as cluster:
        for name in ["shop", *(f"import-{n}" for n in range(WRITERS))]:
            cluster.create(name)
        shop, codes = Client(cluster, "shop"), []
        writers = [Client(cluster, f"import-{n}") for n in range(WRITERS)]
        part = entry(1, [image(page, os.urandom(8192)) for page in range(PAGES)])
        assert cluster.http("PUT", cluster.store + "/_emulator/faults", {"latency_ms": 20})[0] == 200
        for writer in writers:
            codes.append(writer.part(part, 0, 0, False, 20000 if CONTROL else 0)[0])
            writer.close()
        began, cpu, refusal = time.time(), cluster.cpu_seconds(), None
        while time.time() < began + PATIENCE_SECONDS:
            code, text = shop.append([entry(1, [drop(7, 7)])], 5000)
            if code == "ok":
                break
            refusal = f"{code}: {text}"
        seconds = time.time() - began
        return seconds > ALLOWED_SECONDS, (
            f"after {codes.count('overloaded')} refused writers had gone, shop's drop took {seconds:.1f} s, while the "
            f"server used {cluster.cpu_seconds() - cpu:.1f} s of processor (last refusal: {refusal})")


verdict(check)
