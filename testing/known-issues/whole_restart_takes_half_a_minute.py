"""All servers, controllers and members of etcd are killed and started again 2 s later, with 40,000 tenants in use.

The manual's figure for a restart is 3 s. This allows 15 s from the start of the processes. The control kills nothing.
"""

import time

from three_zones import main, now, options, say, show

STEPS, ALLOWED_S, DOWN_S = 24, 15, 2


def test(cluster, settings):
    cluster.load([(f"s{second}", 1) for second in range(STEPS)] + [("rest", 35)])
    cluster.withhold_cores()
    time.sleep(3)
    names = [f"{kind}{zone}" for kind in "ec" for zone in range(3)] + [
        f"s{number}" for number in range(10)
    ]
    calm = cluster.watch(2)
    if not settings.control:
        cluster.kill(*names)
        time.sleep(DOWN_S)
        for name in names:
            cluster.start(name)
    started = now()
    samples = cluster.watch(35)
    show(cluster.events(started, "leading|registered|is behind|failing over"))
    leading = [it for it in samples if it.get("live_servers") == 10]
    for share in (0.5, 0.9, 1):
        at = next(
            (
                it["at"] - started
                for it in leading
                if it["unconfirmed_tenants"] <= (1 - share) * settings.tenants
            ),
            None,
        )
        say(
            f"{share:.0%} of the tenants attached:",
            f"{at:.1f} s after the start" if at else "not yet",
        )

    def cores(first, last, prefix):
        meant = [
            it
            for it in first["usage"]
            if it.startswith(prefix) and (prefix != "s" or it != "store")
        ]
        return sum(last["usage"][it][0] - first["usage"][it][0] for it in meant) / (
            last["at"] - first["at"]
        )

    for label, part in [("before", calm)] + [
        (f"from {samples[at]['at'] - started:.0f} s", samples[at : at + 7])
        for at in range(0, len(samples) - 7, 6)
    ]:
        say(
            f"cores {label}:",
            *(
                f"{it} {cores(part[0], part[-1], it):.2f}"
                for it in ("c", "e", "s", "store", "load")
            ),
        )
    reports, longest = cluster.load_reports(), 0
    for host, report in reports.items():
        second = max(0, round(started - cluster.load_began[host]))
        figures = {
            it: report.get(f"phase.s{second}.{it}")
            for it in ("p50_ms", "p99_ms", "max_ms", "gen_lag_p99_ms")
        }
        say(
            f"load {host}, reads due at the start:",
            figures,
            {it: report.get(f"run.{it}") for it in ("reads_failed", "wrong")},
        )
        longest = max(longest, float(report.get(f"phase.s{second}.unanswered_max_s") or 0))
    if not longest:
        return 2, "the load gave no figures"
    return int(longest > ALLOWED_S), f"the last tenant answered {longest:.1f} s after the start"


main(test, options(__doc__, reads=20000))
