"""Directed checks that a refusal is true. Each kind of change is sent once under each fault, and its
only answer is compared with what became of the tenant."""

import collections
import copy
import json
import random
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from basics import now
from directed_load import RETRYABLE
from directed_rig import Tenant, check, cluster, keys_under, promise, until
from fault_run import Run
from log_entries import DROP, as_json, encode
from nodes import shell
from rig import BIN
from wire import APPEND, WATCH

UNKNOWN = {"unavailable", "not_yet_ingested", "disconnected"}
ADDS = [(n % 2, struct.pack("<BHQ", 2, 0, 1)) for n in range(1000)]
DROPS = [(0, struct.pack("<BQ", DROP, 5))]
Changes = list[tuple[int, bytes]]


def append(tenant: Tenant, changes: Changes) -> str:
    data, digest = encode([(tenant.mark[0] + 10, changes)], tenant.mark[1])
    body = struct.pack("<QQQ", *tenant.mark, digest) + data
    code = tenant.call(APPEND, body, number=3, wait_ms=20_000)[0]
    assert tenant.number == 3, "the answer is another request's"
    if code == "ok":
        tenant.mark = tenant.mark[0] + 10, digest
    return code


class Subject(Tenant):
    """A tenant that gets one kind of change, from nobody else."""

    def __init__(self, run: Run, kind: str) -> None:
        super().__init__(run, kind)
        self.fill(8)
        self.before = self.state()

    def state(self) -> dict[str, Any]:
        state = json.loads(self.run.ask("GET", f"/v1/tenants/{self.name}", 30)[1])
        return {field: state[field] for field in ("ingested_lsn", "horizon_lsn", "settings")}

    def over_http(self, verb: str, body: dict[str, Any]) -> str:
        """Follows redirects as curl does, and repeats nothing."""
        client = copy.copy(self.run.cluster)
        client.token = self.token
        url = f"{client.urls[0]}/v1/tenants/{self.name}/{verb}"
        return client.request("POST", url, json.dumps(body), 60)[0]

    def log(self, changes: Changes) -> str:
        entries = as_json([(self.mark[0] + 10, changes)], None)
        return self.over_http("log", {"prev_lsn": self.mark[0], "entries": entries})

    def change(self) -> str:
        return KINDS[self.name](self)

    def judge(self, code: str, fault: str) -> None:
        changed = {key: value for key, value in self.state().items() if value != self.before[key]}
        promise(
            code in UNKNOWN or bool(changed) == (code == "ok"),
            f"{fault}, {self.name} got {code} and changed {changed or 'nothing'}",
        )


COMMITS: dict[str, Callable[[Subject], str]] = {
    "wire-drop": lambda it: append(it, DROPS),
    "http-drop": lambda it: it.log(DROPS),
    "settings": lambda it: it.over_http("settings", {"retention": {"seconds": 3600}}),
    "horizon": lambda it: it.over_http("horizon", {"lsn": 10}),
}
KINDS = COMMITS | {
    "wire-append": lambda it: append(it, ADDS),
    "http-append": lambda it: it.log(ADDS),
}


def interrupt(run: Run, subjects: list[Subject], stage: str, fault: Callable[[], None]) -> None:
    """Strikes while the store holds each commit, before or after carrying it out."""
    hold = {"method": "put", "stage": stage, "access_key": "server-0"}
    holds = [
        int(run.emulator("POST", "holds", hold | {"key_prefix": f"index/{name}/"}))
        for name in COMMITS
    ]
    with ThreadPoolExecutor(len(subjects)) as threads:
        codes = threads.map(Subject.change, subjects)
        assert until(
            20, lambda: all(json.loads(run.emulator("GET", f"holds/{each}")) for each in holds)
        ), "a commit did not reach the store"
        fault()
        time.sleep(1)
        for each in holds:
            run.emulator("DELETE", f"holds/{each}")
    time.sleep(2)  # for work that goes on after its refusal
    for subject, code in zip(subjects, codes, strict=True):
        subject.judge(code, f"struck {stage} the PUT")


def spend_budget(subject: Subject) -> None:
    """Leaves watches waiting on its connection until the server has room for no more."""
    watches = subject.frame(WATCH, b"\xff" * 8, wait_ms=60_000) * 100
    for _ in range(1000):
        subject.socket.sendall(watches)
        code = subject.call(WATCH, bytes(8), wait_ms=0, number=2)[0]
        while subject.number != 2:
            subject.take()
        if code == "overloaded":
            return
    raise AssertionError("no watch was refused")


@check
def refusals_under_a_spent_budget() -> None:
    """P26, P131: a change is sent while the writer has no room for another waiting request."""
    with cluster(weather={"latency_ms": 20}) as run:
        for kind in KINDS:
            subject = Subject(run, kind)
            spend_budget(subject)
            code = subject.change()
            # An append needs room only if it happens not to finish at once.
            while kind == "wire-append" and code == "ok" and subject.mark[0] < 400:
                subject.before = subject.state()
                code = subject.change()
            time.sleep(1)
            subject.judge(code, "with the budget spent")
            subject.file.close()
            subject.socket.close()


@check
def refusals_as_a_token_expires() -> None:
    """P131: the token of a change expires while its commit is under way."""

    def expire_at(stage: str) -> None:
        with cluster("--secure") as run:
            subjects = [Subject(run, kind) for kind in KINDS]
            issue = BIN, "token", "issue", "admin", "--lifetime", "5s", "--dir", f"{run.dir}/keys"
            token, expired = shell(*issue, check=True).stdout.strip(), now() + 5.5
            for subject in subjects:
                subject.token = token
                subject.connect()
            interrupt(run, subjects, stage, lambda: time.sleep(max(0, expired - now())))
            codes = {subject.change() for subject in subjects}
            promise(codes == {"unauthorized"}, f"after the expiry, each change gets {codes}")

    expire_at("before")
    expire_at("after")


@check
def refusals_in_a_forced_move() -> None:
    """P131: a tenant is moved by force while the commit of a change is under way."""

    def move_at(stage: str) -> None:
        with cluster() as run:
            # A forced move may lose a plain append that was acknowledged, so none is sent.
            subjects = [Subject(run, kind) for kind in COMMITS]

            def move(subject: Subject) -> None:
                answer = subject.post("migrate", {"server": 1, "force": True})
                assert answer[0] == "ok", answer

            def move_all() -> None:
                with ThreadPoolExecutor(len(subjects)) as threads:
                    list(threads.map(move, subjects))

            interrupt(run, subjects, stage, move_all)

    move_at("before")
    move_at("after")


@check
def corrupt_only_for_damage() -> None:
    """P41, P42: garbled replies make no object corrupt, even one without a checksum. Damage does."""

    def read_cold(tenant: Tenant) -> list[str]:
        codes, end = [], now() + 15
        while now() < end:
            tenant.post("evict")
            answer = tenant.read(0)
            codes.append("exact" if answer == page else str(answer[:20]))
        return codes

    with cluster() as run:
        tenants = [Tenant(run, f"t{n}") for n in range(16)]
        for tenant in tenants:  # The smaller a layer is, the more often two replies are alike.
            assert append(tenant, ADDS[:1]) == tenant.flush() == "ok"
        page = tenants[0].read(0)
        time.sleep(1)
        run.lay_over_bucket(random, run.copy_bucket(random))  # which drops the store's checksums
        run.set_faults("faults", {"corrupt": 1.0})
        with ThreadPoolExecutor(len(tenants)) as threads:
            codes = collections.Counter(c for each in threads.map(read_cold, tenants) for c in each)
        run.set_faults("faults", {})
        promise(set(codes) <= {"exact", *RETRYABLE}, f"reads of sound objects got {dict(codes)}")
        took = until(30, lambda: all(tenant.read(0) == page for tenant in tenants))
        promise(took, f"all are exact {took} s after the garbling ends")

        damaged = Tenant(run, "damaged")
        damaged.fill(300)
        for key in keys_under(run, "objects/damaged/"):
            body = run.emulator("GET", f"object?key={key}")
            run.emulator("PUT", f"object?key={key}", bytes(byte ^ 1 for byte in body))
        damaged.post("evict")
        took = until(30, lambda: damaged.read(0) == "corrupt")
        promise(took, f"a damaged object is corrupt after {took} s")
