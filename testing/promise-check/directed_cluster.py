"""Directed checks of failovers, moves and restarts."""

import collections
import random
import signal
import struct
import time

from basics import now
from directed_rig import Tenant, check, cluster, content, http, promise, until
from wire import CODES, WATCH


@check
def control_plane():
    """P69 to P72, P76: what moves, what does not, and how soon."""
    with cluster(
        "--controllers",
        "3",
        "--memory-mb",
        "500,500,500",
        "--disk-mb",
        "100,100,100",
        "--flush-seconds",
        "3",
    ) as run:
        tenants = [Tenant(run, f"t{n}", n) for n in range(3)]
        [tenant.fill(20) for tenant in tenants]
        owners = lambda: [tenant.owner() for tenant in tenants]
        before = owners()
        for name, nodes in ("controllers", run.controllers), ("etcd", run.etcd):
            [node.kill() for node in nodes]
            went_on = [
                time.sleep(3)
                or tenant.write([3], 1) == "ok" == tenant.flush()
                and tenant.read(3) == content(3, 1)
                for tenant in tenants
            ]
            [node.start() for node in nodes], time.sleep(12)
            promise(
                all(went_on) and owners() == before,
                f"without {name} the data path goes on, and their return moves nothing",
            )
        (
            run.set_faults("faults", {"down": True}),
            [tenant.write([4], 1) for tenant in tenants],
            time.sleep(20),
        )
        run.set_faults("faults", {}), time.sleep(8)
        promise(owners() == before, "an outage of the store for everybody moves nothing")
        began = now()
        run.servers[0].kill(), run.servers[0].start()
        took = round(now() - began, 2)
        time.sleep(7)
        if took <= 0.3:
            promise(tenants[0].owner()[0] == 0, f"a restart in {took} s keeps its tenants")
        else:
            print(f"  the restart took {took} s, for which nothing is promised")
        for kind in "frozen", "storeless", "clientless":
            number = tenants[0].owner()[0]
            server, report = (
                run.servers[number],
                f"/v1/routes?unreachable={number}" if kind == "clientless" else "/v1/routes",
            )
            tenants[0].connect().write([5], 1)
            {
                "frozen": lambda: server.signal(signal.SIGSTOP),
                "clientless": lambda: run.wire(closed=server.ports[:1]),
                "storeless": lambda: run.set_faults(f"faults/server-{number}", {"down": True}),
            }[kind]()
            others = [Tenant(run, f"{kind}{n}", n) for n in range(3) if n != number]
            took = until(
                40,
                lambda: (
                    [each.write([1]) for each in others]
                    and http(run, "POST", report, ["t0"])
                    and (tenants[0].owner() or [number])[0] != number
                ),
            )
            promise(took, f"a {kind} server's tenant went elsewhere after {took} s")
            (
                server.signal(signal.SIGCONT),
                run.set_faults(f"faults/server-{number}", None),
                run.wire(opened=server.ports),
                run.fill_all(),
            )
            tenants[0].mark = (
                struct.unpack("<6Q", tenants[0].connect().call(WATCH, bytes(8), wait_ms=0)[1])[1:3]
                if until(
                    20, lambda: tenants[0].connect().call(WATCH, bytes(8), wait_ms=0)[0] == "ok"
                )
                else None
            )
        for kind in "frozen", "terminated":
            leader = run.leader()
            others = [
                url for node, url in zip(run.controllers, run.cluster.urls) if node is not leader
            ]
            leader.signal(signal.SIGSTOP) if kind == "frozen" else leader.terminate()
            took = until(
                20,
                lambda: any(
                    url.encode() in run.cluster.request("GET", url + "/v1/leader", None, 0.3)[1]
                    for url in others
                ),
            )
            promise(
                took and took < (6 if kind == "frozen" else 2),
                f"a {kind} leader was replaced after {took} s",
            )
            leader.signal(signal.SIGCONT) if kind == "frozen" else leader.start()
            time.sleep(4)


@check
def slow_restart():
    """P70: with `--failover-ms 4500`, a server that is back after 1.5 s keeps its tenants."""
    with cluster("--memory-mb", "500,500,500", "--disk-mb", "100,100,100") as run:
        with (controller := run.controllers[0]).busy:
            controller.command += ["--failover-ms", "4500"]
            controller.terminate(), controller.start()
        tenant = Tenant(run, "a")
        tenant.fill(20), time.sleep(7)
        run.servers[0].kill(), time.sleep(1.5), run.servers[0].start(), time.sleep(7)
        promise(tenant.owner()[0] == 0, "it keeps its tenants")


@check
def move_to_a_failing_server():
    """P41, P74: the target of a move dies. No other request is made."""
    with cluster() as run:
        tenant = Tenant(run, "a")
        tenant.fill(1), time.sleep(7), run.servers[1].kill()
        code, answer = tenant.post("migrate", {"server": 1, "force": True})
        promise(code not in CODES[5:], f"the move is answered with {code}: {answer.get('message')}")


@check
def rolling_restart():
    """P75, P81: a drain, a restart and a fill of each server in turn fail no read."""
    with cluster("--memory-mb", "500,500,500", "--disk-mb", "100,100,100") as run:
        tenants, answers = [Tenant(run, f"t{n}", n % 3) for n in range(9)], collections.Counter()
        [tenant.fill(20) for tenant in tenants]

        def reader():
            while not answers["over"]:
                code, body = http(run, "GET", f"/v1/tenants/t{random.randrange(9)}/pages/3?lsn=10")
                answers[code if code != "ok" or body == content(3) else "wrong"] += 1

        threads = [run.thread(reader) for _ in range(4)]
        for server in run.servers * 2:
            (
                run.ask("POST", f"/v1/servers/{server.number}/drain", 60),
                server.terminate(),
                server.start(),
                run.ask("POST", f"/v1/servers/{server.number}/fill", 60),
            )
        answers["over"] = 1
        [thread.join() for thread in threads], answers.pop("over")
        promise(
            set(answers) == {"ok"}, f"reads through the controller, never repeated: {dict(answers)}"
        )
        promise(
            [tenant.owner()[0] for tenant in tenants] == [n % 3 for n in range(9)],
            "the pinned tenants are back",
        )


@check
def replaced_owner():
    """P2, P6, P7 as the requirements have them: what a client gets that stays with an owner which
    was replaced."""
    with cluster() as run:
        stale = Tenant(run, "a")
        stale.fill(1)
        assert stale.post("migrate", {"server": 1, "force": True})[0] == "ok"
        fresh = Tenant(run, "a", create=False)
        fresh.mark = stale.mark
        fresh.write([0], 1), fresh.flush(), fresh.post("horizon", {"lsn": 20})
        took = until(30, lambda: stale.read(0, 10) != content(0))
        promise(
            took and took < 0.1,
            f"after a forced move, the old owner answered below the confirmed horizon for {took or 'over 30'} s",
        )
        stale.write([0], 2)
        promise(
            stale.read(0, 20) != content(0, 2),
            "the old owner does not serve its own write at a position that is durable with other bytes",
        )
