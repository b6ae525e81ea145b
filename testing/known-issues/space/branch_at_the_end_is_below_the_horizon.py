"""A branch that names no position is refused as `below_horizon`, although the log's end never is.

The parent's writer raises its horizon at every fifth commit, past the position that the controller
has chosen. With --late that happens exactly between the redirect and the request that follows it.
The control leaves the horizon alone.
"""

import collections
import subprocess
import sys
import time

from common import CONTROL, Tenant, directed_rig, main


def late(run, shop):
    def post(url, *more):
        command = ["curl", "-s", "--noproxy", "*", "-m", "30", "--json", '{"parent": "shop"}']
        return subprocess.check_output([*command, *more, url], text=True)

    url = run.cluster.urls[0] + "/v1/tenants/twig/branch"
    url = post(url, "-o", "/dev/null", "-w", "%{redirect_url}")
    if not url:
        return False, "there was no redirect"
    assert shop.write([1]) == shop.flush() == "ok"
    if not CONTROL:
        shop.ask("POST", "/horizon", {"lsn": shop.mark[0]})
    answer = post(url, "-L")
    assert "below_horizon" in answer or '"source"' in answer, answer
    return "below_horizon" in answer, answer[:200]


def trial(run):
    shop = Tenant(run, "shop")
    shop.fill(10)
    if "--late" in sys.argv:
        return late(run, shop)
    run.set_faults("faults", {"latency_ms": 20})
    codes, last, end = collections.Counter(), "", time.time() + 15

    def write():
        while time.time() < end:
            shop.write([1]), shop.flush()
            if shop.mark[0] % 50 == 0 and not CONTROL:
                shop.ask("POST", "/horizon", {"lsn": shop.mark[0]})

    run.thread(write)
    while time.time() < end + 1:
        path = f"/v1/tenants/twig{codes.total()}/branch"
        code, answer = directed_rig.http(run, "POST", path, {"parent": "shop"})
        codes[code] += 1
        last = last if code == "ok" else answer
    return "below_horizon" in codes, f"{dict(codes)} {last}"


main(trial, "--controllers", "1")
