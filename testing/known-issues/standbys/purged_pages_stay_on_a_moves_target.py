"""A migration warms its target and is called off. The tenant's purge leaves its pages on that disk.

The owner cannot flush during the migration. With --control it can.
"""

import glob
import os
import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    cached_mb,
    filled,
    finish,
    http,
    rig,
    say,
    until,
)


def check(stack):
    os.environ["TIDEWELL_SECOND_PURGE_MS"] = "5000"
    cluster = Cluster(stack)
    for n in 0, 1:
        cluster.server(n, None, *SMALL)
    shop = filled(cluster, "shop", 0, 20)
    assert shop.read([*range(20)] * 10) == {"exact": 200}
    time.sleep(7)
    shop.write([1])
    if not CONTROL:
        puts = {"stage": "before", "method": "put", "key_prefix": "index/shop/"}
        hold = int(http("POST", cluster.store + "/_emulator/holds", puts)[1])
    status, body = http("POST", cluster.url + "/v1/tenants/shop/migrate", {"server": 1}, 60)
    say("the migration:", status, body[:200])
    assert (status == 200) == CONTROL
    if not CONTROL:
        http("DELETE", f"{cluster.store}/_emulator/holds/{hold}")
    say(f"the target has {cached_mb(cluster.dir + '/server-1')} MB")
    purge = f"{cluster.url}/v1/tenants/shop?purge=true"
    until(lambda: http("DELETE", purge)[0] == 200, 30, "the purge failed")
    purged, page = time.time(), rig.page_bytes(5, shop.written[5])[:200]

    def holders():
        found = []
        for path in glob.glob(f"{cluster.dir}/server-*/layers/*/*"):
            try:
                with open(path, "rb") as file:
                    found += [path.split("/")[-4]] * (page[16:] in file.read())
            except FileNotFoundError:
                pass
        return found

    until(lambda: time.sleep(1) or not holders(), 150)
    return bool(holders()), (
        f"{time.time() - purged:.0f} s after the purge its pages are in files of {holders()}"
    )


finish(check)
