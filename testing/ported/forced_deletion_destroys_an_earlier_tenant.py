"""The forced deletion of a corrupt tenant destroys a sound, earlier tenant of the same name.

The earlier tenant is within its grace period. Only one chunk of the newcomer's index is damaged, so the
head, with its list of kept states, is intact. Whether the forced deletion is made or refused, the earlier
tenant must be kept. With --control nothing is damaged.
"""

import base64
import os
import signal
import time

from oprig import CONTROL, Rig, main


def write(rig: Rig, lsn: int, pages: dict[int, bytes]) -> None:
    changes = [
        {"page": page, "kind": "image", "data": base64.b64encode(data).decode()}
        for page, data in pages.items()
    ]
    previous = rig.json("GET", "tenants/shop")["ingested_lsn"]
    entries = [{"lsn": lsn, "changes": changes}]
    rig.json("POST", "tenants/shop/log", {"prev_lsn": previous, "entries": entries})
    rig.json("POST", "tenants/shop/flush")


def chunks(rig: Rig) -> list[str]:
    return [key for key in rig.keys("live/objects/shop/") if key.endswith(f".chunk.{rig.id}")]


def test(rig: Rig) -> tuple[bool, str]:
    rig.start()
    rig.json("PUT", "tenants/shop")
    pages = {page: os.urandom(8192) for page in range(200)}
    write(rig, 10, pages)
    layers = set(rig.keys("live/objects/shop/"))
    rig.cli("tenant", "delete", "shop")
    kept = rig.json("GET", "deleted-tenants")[0]["retired"][0]["index"]

    # Small layers give the newcomer an index with chunks.
    rig.json("PUT", "tenants/shop", {"settings": {"layer_bytes": 8192}})
    for lsn in range(1, 20):
        write(rig, lsn, {lsn * 1000 + page: os.urandom(8192) for page in range(600)})
        if chunks(rig):
            break
    rig.stop("server-0", signal.SIGKILL)
    newest = max(chunks(rig), key=lambda key: int(key.split(".")[0].rsplit("-", 1)[1]))
    if not CONTROL:
        damaged = bytearray(rig.object("GET", newest))
        damaged[len(damaged) // 2] ^= 1
        rig.object("PUT", newest, bytes(damaged))
    rig.server(0)
    status, state = rig.api("GET", "tenants/shop", patience=30)
    assert status == 200 if CONTROL else b'"corrupt"' in state, state

    deletion = rig.cli("tenant", "delete", "shop", "--force", "--timeout", "60s", check=False)
    time.sleep(5)
    left = len(layers & set(rig.keys("live/objects/shop/")))
    stored = f"{left} of its {len(layers)} layers are in the bucket"
    if deletion.returncode:
        return left < len(layers), f"the deletion was refused; of the earlier tenant, {stored}"
    status, _ = rig.api("POST", "tenants/shop/undelete", {"index": kept}, patience=60)
    is_back = status == 200 and rig.api("GET", "tenants/shop/pages/7?lsn=10")[1] == pages[7]
    return not is_back, f"the undelete of the earlier tenant got {status}, and {stored}"


main(test, 12100)
