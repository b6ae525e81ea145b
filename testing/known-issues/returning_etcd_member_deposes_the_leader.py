"""A zone that has neither the leader nor etcd's leader is cut off and comes back, six times. The leader should stay.

etcd is set up as docs/operating/etcd.md says. The control gives it `--pre-vote`.
"""

import re
import time

from three_zones import main, now, options, say, show, until

ROUNDS = 6


def etcd_leader(cluster):
    latest = lambda zone: max(
        map(int, re.findall(r"became leader at term (\d+)", cluster.log(f"e{zone}"))), default=0
    )
    return max(range(3), key=latest)


def test(cluster, settings):
    deposed = 0
    for number in range(ROUNDS):
        leader = until(lambda: (it := cluster.gauges()).get("live_servers") == 10 and it, 30)[
            "zone"
        ]
        zone = max({0, 1, 2} - {leader, etcd_leader(cluster)})
        cluster.cut(zone)
        time.sleep(6)
        # A member that has missed a write cannot win the election that it forces.
        cluster.tidewell("tenant", "create", f"t{number}", *cluster.client_flags())
        time.sleep(2)
        leader = until(cluster.gauges, 10)["zone"]
        healed = now()
        cluster.heal(zone)
        time.sleep(10)
        events = cluster.events(healed, "leading|lease ran out")
        say(f"zone {zone} came back")
        show(events)
        deposed += any(name == f"c{leader}" and "no longer" in text for _, name, text in events)
    return int(
        deposed > 0
    ), f"the return of a zone deposed a sound leader in {deposed} of {ROUNDS} rounds"


settings = options(__doc__)
settings.pre_vote |= settings.control
main(test, settings)
