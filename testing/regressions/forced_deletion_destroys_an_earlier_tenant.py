"""The forced deletion of a corrupt tenant destroys a sound, earlier tenant of the same name.

The earlier tenant is within its grace period. Only one chunk of the newcomer's index is damaged, so the
head, with its list of kept states, is intact. Whether the forced deletion is made or refused, the earlier
tenant must be kept. With --control nothing is damaged.
"""

import time

from directed_rig import content
from scenario import CONTROL, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:

        def chunks() -> list[str]:
            return [key for key in run.objects("objects/shop/") if key.endswith(".chunk")]

        Tenant(run, "shop").fill(200)
        layers = set(run.objects("objects/shop/"))
        assert layers
        run.cli("tenant", "delete", "shop")
        kept = run.must("GET", "deleted-tenants")[0]["retired"][0]["index"]

        # Small layers give the newcomer an index with chunks.
        newcomer = Tenant(run, "shop", layer_bytes=8192)
        for first in range(1000, 20_000, 1000):
            assert newcomer.write(range(first, first + 600)) == "ok"
            newcomer.must("POST", "/flush")
            if chunks():
                break
        with (server := run.servers[0]).busy:
            server.kill()
            newest = max(chunks(), key=lambda key: int(key.split(".")[0].rsplit("-", 1)[1]))
            if not CONTROL:
                run.flip_bit(newest, run.objects(newest)[newest] // 2)
            server.start()
        code, state = run.answer("GET", "tenants/shop")
        assert code == ("ok" if CONTROL else "corrupt"), state

        deletion = run.cli("tenant", "delete", "shop", "--force", "--timeout", "60s", check=False)
        time.sleep(5)
        left = len(layers & set(run.objects("objects/shop/")))
        stored = f"{left} of its {len(layers)} layers are in the bucket"
        if deletion.returncode:
            return left < len(layers), f"the deletion was refused; of the earlier tenant, {stored}"
        code, _ = run.answer("POST", "tenants/shop/undelete", {"index": kept})
        is_back = code == "ok" and Tenant.open(run, "shop").read(7, 10) == content(7)
        return not is_back, f"the undelete of the earlier tenant got {code}, and {stored}"


finish(check)
