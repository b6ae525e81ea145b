"""A list must be true, or name the tenants whose indexes cannot be read.

After the controller's records were copied, `back` is undeleted and `gone` is deleted. The copy is
put back, and the newest index of `gone` is damaged. With --control it stays sound.
"""

import shutil
import time
import urllib.request

from small_cluster import CONTROL, Cluster, request, run, say, until


def damage_head(cluster, name):
    found = request("GET", f"{cluster.store_url}/_emulator/objects?prefix=index/{name}/")[1]
    found = found["objects"] if isinstance(found, dict) else found
    url = f"{cluster.store_url}/_emulator/object?key={min(it['key'] for it in found)}"
    data = bytearray(request("GET", url)[1])
    data[30] ^= 1
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    direct.open(urllib.request.Request(url, bytes(data), method="PUT")).close()


def main():
    with Cluster() as cluster:
        cluster.controller()
        cluster.server(0)
        cluster.wait_until_well(1)
        for name in "back", "gone":
            cluster.create(name, text=b"monday")
        cluster.must("DELETE", "/v1/tenants/back")
        time.sleep(3)
        cluster.kill("c")
        shutil.copytree(f"{cluster.dir}/c", f"{cluster.dir}/copy")
        cluster.controller()
        cluster.must("POST", "/v1/tenants/back/undelete", {})
        cluster.must("DELETE", "/v1/tenants/gone")
        time.sleep(2)
        for name in "c", "s0":
            cluster.kill(name)
            shutil.rmtree(f"{cluster.dir}/{name}")
        shutil.move(f"{cluster.dir}/copy", f"{cluster.dir}/c")
        if not CONTROL:
            damage_head(cluster, "gone")
        cluster.controller()
        cluster.start("s0")
        cluster.wait_until_well(1)
        until(lambda: cluster.ask("GET", "/v1/tenants")[0] == "ok", 8)
        time.sleep(5)
        wrong = []
        for path, truth in ("/v1/tenants", ["back"]), ("/v1/deleted-tenants", ["gone"]):
            code, answer = cluster.ask("GET", path)
            say(path, code, answer)
            if code == "ok" and (names := [it["tenant"] for it in answer]) != truth:
                wrong.append(f"{path} gave {names} for {truth}")
        if wrong:
            return 1, "BUG: as complete lists, " + ", and ".join(wrong)
        return 0, "held: each list was true or refused"


run(main)
