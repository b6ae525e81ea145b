"""A zone with 16,000 of 40,000 tenants is cut off for 25 s. Once it is back, leaders starve their own leases.

etcd has pre-vote, so that its returning member forces no election. With `--pre-vote 0`, the end of the term that spans the heal is not counted.
The control kills the leader in place of the cut, so a new leader takes in the same 40,000 tenants.
"""

import itertools
import threading
import time

from three_zones import main, now, options, say, show

CUT_S, WATCH_S = 25, 35


def test(cluster, settings):
    cluster.load([("cut", CUT_S), ("healed", WATCH_S + 4)])
    cluster.withhold_cores()
    time.sleep(2)
    if settings.control:
        time.sleep(CUT_S)
        leader = f"c{cluster.gauges()['zone']}"
        cluster.kill(leader)
        cluster.start(leader)
    else:
        cut = now()
        cluster.cut(0)
        samples, lost = cluster.watch(CUT_S), settings.tenants * 4 // 10

        def attached(sample):
            calls = [
                it["calls_total"]
                for it in samples
                if it.get("failed_over_tenants_total") and it["zone"] == sample.get("zone")
            ]
            return (
                sample["calls_total"] - calls[0]
                if calls and sample.get("failed_over_tenants_total")
                else 0
            )

        if attached(samples[-1]) < 0.95 * lost:
            say(
                "the machine is slow, so the load stops and the cut lasts until the failover has ended"
            )
            cluster.kill(*(f"load{host}" for host in range(4)))
            samples += cluster.watch(20)
        show(cluster.events(cut, "leading|failing over"))
        for share in (0.5, 0.9, 1):
            at = next((it["at"] - cut for it in samples if attached(it) >= share * lost), None)
            say(
                f"{share:.0%} of the zone's tenants attached elsewhere:",
                f"{at:.1f} s after the cut" if at else "not yet",
            )
        cluster.heal(0)
        if max(map(attached, samples)) < 0.9 * lost:
            return 2, "the machine is too slow: the failover had not ended when the zone came back"
    healed, lookups = now(), []
    say("the leader was killed" if settings.control else "the zone is back")

    def keep_looking_up():
        while now() < healed + WATCH_S:
            lookups.append((cluster.finds_route(), now()))
            time.sleep(0.25)

    asking = threading.Thread(target=keep_looking_up, daemon=True)
    asking.start()
    samples = cluster.watch(WATCH_S)
    asking.join()
    events = cluster.events(healed, "leading|lease ran out|is behind|txn")
    show(events)
    began, toppled = {}, []
    for at, name, text in events:
        if text.startswith("leading"):
            began[name] = at
        elif text.startswith("no longer leading") and (
            name in began or settings.pre_vote and at > 1
        ):
            toppled.append(at - began.pop(name, 0))
    answers = [healed, *(at for is_found, at in lookups if is_found), now()]
    without_routes = sum(b - a for a, b in itertools.pairwise(answers) if b - a > 1.5)
    peak = lambda at: max(it["usage"][name][at] for it in samples for name in ("c0", "c1", "c2"))
    settled = next(
        (
            it["at"] - healed
            for it in samples
            if it.get("live_servers") == 10
            and not it["unfinished_tenants"]
            and not it["unconfirmed_tenants"]
        ),
        None,
    )
    say(
        f"a controller had up to {peak(1)} threads and {peak(2)} open files;",
        f"settled after {settled:.1f} s" if settled else "never settled",
    )
    for host, report in cluster.load_reports().items():
        figures = {
            it: report.get(f"phase.healed.{it}")
            for it in ("unanswered_max_s", "unanswered_tenants", "reads_failed")
        }
        say(f"load {host}, after the failover:", figures, "wrong:", report.get("run.wrong"))
    if (
        not settings.control
        and not any(it.get("live_servers") == 10 for it in samples)
        and not toppled
    ):
        return 2, "the zone's servers were not seen again"
    terms = ", ".join(f"{it:.1f}" for it in toppled)
    line = f"{len(toppled)} leaders lost their term with no fault at work{f' (after {terms} s)' if toppled else ''}"
    return int(
        bool(toppled)
    ), f"{line}; no route could be looked up for {without_routes:.0f} of {WATCH_S} s"


main(test, options(__doc__, pre_vote=1))
