"""If the controller dies once a move's attach is ordered, the tenant is down until a controller returns.

The controller is killed while the target's attach PUT is under way. A client that knows both servers then tries
to read and to append for 20 s. With --control the controller is killed in the owner's flush instead.
`disconnected` means that a server redirected to the dead controller.
"""

import time

from small_cluster import CONTROL, Cluster, in_background, judge, within

APPEND = {"prev_lsn": 1, "entries": [{"lsn": 2, "changes": [{"page": 2, "kind": "add", "offset": 0, "value": 1}]}]}


def case():
    with Cluster() as cluster:
        cluster.must("PUT", "/v1/tenants/shop", {"server": 0})
        cluster.write("shop", 1, {1: b"page"}, flush=False)
        urls = [it["url"] + "/v1/tenants/shop" for it in cluster.must("GET", "/v1/servers")]
        hold = cluster.hold("before", "put", "live/index/shop/", "server-0" if CONTROL else "server-1")
        in_background(cluster.once, "POST", "/v1/tenants/shop/migrate", {"server": 1})
        cluster.wait_until_held(hold)
        cluster.kill("c")
        cluster.release(hold)
        time.sleep(3)
        seen = {"read before any append": cluster.once("GET", f"{urls[0]}/pages/1?lsn=1&incarnation=1")[:1]}

        def is_served():
            seen["reads"] = [cluster.once("GET", f"{url}/pages/1?lsn=1&incarnation=1")[0] for url in urls]
            seen["appends"] = [cluster.once("POST", f"{url}/log?incarnation=1", APPEND)[0] for url in urls]
            return all("ok" in it for it in seen.values())

        served = within(20, is_served)
        print("the old owner is running:", cluster.processes["s0"].poll() is None)
        cluster.start("c")
        after = cluster.read("shop", 1, 1)[0]
    return not served, f"the two servers last gave {seen}; with a controller again, a read was {after}"


judge(case)
