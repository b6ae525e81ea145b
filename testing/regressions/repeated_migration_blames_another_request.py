"""A migration is repeated while its hand-over waits for the store, and gets a final, untrue `conflict`."""

import concurrent.futures
import json
import time

from directed_rig import http, until
from scenario import CONTROL, Cluster, Tenant, cluster, finish

PAGES = range(200)  # too many for a layer that lies within its index


def hold(run: Cluster, stage: str, prefix: str) -> int:
    request = {"stage": stage, "access_key": "server-0", "method": "put", "key_prefix": prefix}
    return int(run.emulator("POST", "holds", request))


def wait_until_held(run: Cluster, number: int) -> None:
    assert until(20, lambda: int(run.emulator("GET", f"holds/{number}"))), "nothing was held"


def check() -> tuple[bool, str]:
    with (
        cluster(servers=2) as run,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        tenant = Tenant(run, "t", server=0)
        tenant.fill(1)

        def migrate() -> tuple[str, object]:
            return http(run, "POST", "/v1/tenants/t/migrate", {"server": 1})

        # WAL arrives during the commit that tests the store, and its upload then stalls.
        commit = hold(run, "after", "index/t/")
        first = pool.submit(migrate)
        wait_until_held(run, commit)
        assert tenant.write(PAGES) == "ok"
        upload = hold(run, "before", "objects/t/")
        run.emulator("DELETE", f"holds/{commit}")
        wait_until_held(run, upload)
        time.sleep(2)
        answers = [first] if CONTROL else [pool.submit(migrate), first]
        answers = [answer.result() for answer in answers]
        run.emulator("DELETE", f"holds/{upload}")
        assert answers[-1][0] == "unavailable", f"the hand-over was not refused: {answers[-1]}"
        code, answer = answers[0]
        return code not in ("ok", "unavailable"), f"the last request got {json.dumps(answer)}"


finish(check)
