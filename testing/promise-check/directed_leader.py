"""Directed checks that one controller leads and one owner answers, whatever etcd does to the key of
a leader that is alive."""

import contextlib
import json
import random
import signal
import time
from collections.abc import Callable, Iterator

from basics import now
from directed_failover import fail_over
from directed_load import repeating
from directed_rig import check, cluster, http, promise, until
from fault_run import Run
from nodes import Node, shell

KEY = "/tidewell/leader"
STALL_SECONDS = 4  # twice the default lease


def etcdctl(run: Run, members: list[Node], *arguments: str) -> str:
    endpoints = ",".join(f"http://127.0.0.1:{member.ports[0] + 50}" for member in members)
    options = "--endpoints", endpoints, "--command-timeout", "20s", "--write-out", "json"
    return shell("etcdctl", *options, *arguments, env=run.env).stdout


class Lookups:
    """Asks one controller for a route, and notes when it answered without a redirect."""

    def __init__(self, run: Run, controller: Node, name: str) -> None:
        self.run, self.controller, self.name = run, controller, name
        self.url = run.cluster.urls[controller.number]
        self.answered: list[tuple[float, float]] = []

    def __call__(self) -> None:
        sent, urls = now(), []
        url = f"{self.url}/v1/tenants/{self.name}/route"
        if self.run.cluster.request("GET", url, None, 1, urls)[0] == "ok" and urls == [url]:
            self.answered.append((sent, now()))
        time.sleep(0.02)


@contextlib.contextmanager
def key_is_deleted(run: Run) -> Iterator[None]:
    yield
    assert etcdctl(run, run.etcd, "del", KEY), "etcd did not answer"


@contextlib.contextmanager
def lease_is_revoked(run: Run) -> Iterator[None]:
    lease = json.loads(etcdctl(run, run.etcd, "get", KEY))["kvs"][0]["lease"]
    yield
    etcdctl(run, run.etcd, "lease", "revoke", f"{lease:x}")


@contextlib.contextmanager
def member_stalls(run: Run) -> Iterator[None]:
    """As etcd's leading member wakes, it may revoke the leases that it takes for overdue. That is a
    race which it seldom wins, so the key is also deleted at that moment."""

    def leads(member: Node) -> bool:
        status = json.loads(etcdctl(run, [member], "endpoint", "status"))[0]["Status"]
        return status["leader"] == status["header"]["member_id"]

    stalled = next(filter(leads, run.etcd))
    others = [member for member in run.etcd if member is not stalled]
    stalled.signal(signal.SIGSTOP)
    time.sleep(STALL_SECONDS)
    yield
    stalled.signal(signal.SIGCONT)
    assert etcdctl(run, others, "del", KEY), "etcd did not answer"


def lose_the_key(fault: Callable[[Run], contextlib.AbstractContextManager[None]]) -> None:
    """The leader and the owner are cut off together, and the end of `fault` removes the key. As soon
    as another controller leads, it moves the tenant by force."""

    @contextlib.contextmanager
    def cut_off_with_its_leader(run: Run, owner: Node, name: str) -> Iterator[None]:
        lookups = [Lookups(run, controller, name) for controller in run.controllers]

        def next_to_answer(among: list[Lookups]) -> Lookups:
            began = now()
            while now() < began + 60:
                for each in among:
                    if each.answered and each.answered[-1][0] > began:
                        return each
                time.sleep(0.01)
            raise AssertionError("no controller leads")

        with repeating(run, *lookups), contextlib.ExitStack() as cut:
            with fault(run):
                old = next_to_answer(lookups)
                side = old.controller, owner
                pairs = [(a.name, b.name) for a in side for b in run.nodes if b not in side]
                cut.enter_context(run.cut(random, pairs + [pair[::-1] for pair in pairs]))
                cut_at = now()
            new = next_to_answer([each for each in lookups if each is not old])
            move = f"/v1/tenants/{name}/migrate", {"server": 1, "force": True}, new.url
            took = until(60, lambda: http(run, "POST", *move)[0] == "ok")
            time.sleep(3)
        promise(took, f"the new leader moves the tenant after {took} s")
        opened = min(received for sent, received in new.answered if sent > cut_at)
        stale = sum(opened < sent for sent, _ in old.answered)
        promise(not stale, f"the old leader answered {stale} lookups after its successor")
        yield

    with cluster("--controllers", "3", "--flush-seconds", "60") as run:
        time.sleep(4)  # so that the followers have watched the leader without a break
        fail_over(run, cut_off_with_its_leader, "t")


@check
def deleted_leader_key() -> None:
    """P123, P132: the key of a living leader is deleted."""
    lose_the_key(key_is_deleted)


@check
def revoked_leader_lease() -> None:
    """P123, P132: the etcd lease of a living leader is revoked."""
    lose_the_key(lease_is_revoked)


@check
def stalled_etcd_member() -> None:
    """P123, P132: etcd's leading member stalls, and the leader's key vanishes as it wakes."""
    lose_the_key(member_stalls)
