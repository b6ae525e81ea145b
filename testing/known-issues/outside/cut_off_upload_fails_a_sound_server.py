"""A store that refuses an upload before it has read the body gets a sound server failed over.

The store throttles the layers of one tenant, whichever server sends them. It answers SlowDown as
soon as it has the head of a large request, and closes the connection. With `--denied` it answers
AccessDenied. The control gives the same answers after it has read the body.
"""

import sys
import threading
import time

from store_rig import CONTROL, background, main, refusal, until

ANSWER = refusal(403, "AccessDenied") if "--denied" in sys.argv else refusal(503, "SlowDown")


def test(rig):
    rig.start(servers=2)
    for tenant, server in ("bulk", 0), ("quiet", 0), ("other", 1):
        rig.must("PUT", f"tenants/{tenant}", {"server": server})
    refused, flushes, lifted = [], [], threading.Event()

    def rule(request):
        if request.command == "PUT" and request.key.startswith("objects/bulk/") and not lifted.is_set():
            refused.append(request.sender)
            if CONTROL or int(request.headers["content-length"]) <= 256 << 10:
                return ANSWER
            request.reply(ANSWER[0], ANSWER[1] | {"connection": "close"}, ANSWER[2])
            return False

    def write_on_the_other_server():
        while len(flushes) < 80 and not lifted.wait(1):
            rig.write("other", 1100, len(flushes))
            flushes.append(rig.flush("other"))

    health = lambda: next(it["health"] for it in rig.must("GET", "servers") if it["server"] == 0)
    owner = lambda: rig.must("GET", "tenants/quiet/route")["server"]
    rig.rule = rule
    background(write_on_the_other_server)
    rig.write("bulk", 1500)
    background(rig.flush, "bulk", 60)
    states = set()  # A reply that is read by luck lifts the blame for a while.
    has_moved = until(90, lambda: states.add(health()) or owner() != 0)
    is_blamed = "storeless" in states
    lifted.set()
    assert len(refused) > 3 and sum(flushes) > 1, "there were too few writes"
    if not is_blamed:
        assert rig.flush("bulk")
        return False, f"server 0 stayed `{health()}` through {len(refused)} refusals, and the flush ended once they did"
    time.sleep(30)
    return True, (f"after {refused.count('server-0')} refusals of one tenant's layer, server 0 is `storeless` and "
                  f"{'loses' if has_moved else 'keeps'} its idle tenant; 30 s after the last refusal it is `{health()}`")


main(test, 19340)
