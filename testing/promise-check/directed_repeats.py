"""Administrative commands that overlap, lose their requests or answers, and arrive late."""

import contextlib
import itertools
import random
import select
import socket
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from bucket_watch import PURGES_ASKED
from directed_rig import Tenant, check, cluster, http, promise, until
from fault_run import Run
from rig import BIN

COMMANDS = {
    "create": "create NAME",
    "branch": "branch parent NAME",
    "delete": "delete NAME",
    "purge": "delete NAME --purge",
    "undelete": "undelete NAME",
    "restore": "restore NAME --lsn 10",
    "rewind": "restore NAME --lsn 0",
    "undo": "restore NAME --undo",
    "move": "migrate NAME --server 1 --force",
    "return": "migrate NAME --server 0",
}
# Each command, after a past in which it has something to do.
CASES = [
    *itertools.product(["", "create delete"], ["create", "branch"]),
    *itertools.product(["create delete branch return"], ["delete", "purge", "restore", "move"]),
    *itertools.product(["create delete branch delete"], ["purge", "undelete"]),
    ("branch rewind", "undo"),
]
FAULTS = "late request", "lost request", "lost answer"
# What other operators do while the fault lasts. Some of it is refused, which is judged too.
RIVALS = "", "purge", "rewind", "create", "delete create return", "delete undelete delete"
RULES = {
    "once": "P98a: a command acts at most once, and only on what it found",
    "late": "P98a: a late copy of a request undoes no later change",
    "refusal": "P98b: a command that is refused for good has changed nothing",
    "purge": "P98b: a confirmed purge leaves nothing of its tenant",
    "made": "P98b: a creation whose requests were all answered gets a name that is free",
    "kept": "P98c: a kept state goes only if it is brought back, or its own tenant is purged",
}


class Snapshot(NamedTuple):
    version: int
    incarnation: int | None
    server: int | None
    kept: frozenset[int]


class Interceptor:
    """A relay to the controller that notes each request for a change, and applies `fault` to one."""

    def __init__(self, run: Run, fault: str) -> None:
        self.target = "127.0.0.1", int(run.cluster.urls[0].rsplit(":", 1)[1])
        self.door = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.door.getsockname()[1]}"
        self.fault = fault
        self.requests: list[bytearray] = []
        self.sprung, self.released = threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with contextlib.suppress(OSError), self.door:
            while True:
                caller = self.door.accept()[0]
                threading.Thread(target=self.relay, args=[caller], daemon=True).start()

    def relay(self, caller: socket.socket) -> None:
        request = None
        with contextlib.suppress(OSError), caller, socket.create_connection(self.target) as target:
            while True:
                source = select.select([caller, target], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if source is caller and b" HTTP/1.1\r\n" in data:
                    is_change = not data.startswith((b"GET ", b"POST /v1/routes"))
                    request = bytearray() if is_change else None
                    self.requests += [request] * is_change
                if source is caller and request is not None:
                    request += data
                is_final = data.startswith(b"HTTP/1.1") and not data.startswith(b"HTTP/1.1 307")
                is_due = is_final if self.fault == "lost answer" else source is caller
                if request and is_due and not self.sprung.is_set():
                    self.sprung.set()
                    self.released.wait()
                    if self.fault != "late request":
                        return
                (target if source is caller else caller).sendall(data)

    def deliver_copies(self) -> None:
        """Their sender has gone, so nobody follows a redirect."""
        self.door.shutdown(socket.SHUT_RDWR)
        for request in self.requests:
            with socket.create_connection(self.target, 60) as target:
                target.sendall(request)
                target.recv(1 << 16)


class Name:
    """One name, and the rules that its commands have broken."""

    def __init__(self, run: Run, name: str) -> None:
        self.run, self.name = run, name
        self.broken: set[str] = set()
        # A tenant is known by the generation that created it, which its incarnations share.
        self.tenant_of: dict[int, int] = {}
        self.last_tenant: int | None = None
        self.now = self.look()

    def get(self, path: str) -> dict | list | None:
        answers = []

        def is_answered() -> bool:
            answers.append(http(self.run, "GET", path))
            return answers[-1][0] in ("ok", "no_such_tenant")

        assert until(60, is_answered), answers[-1]
        return answers[-1][1] if answers[-1][0] == "ok" else None

    def look(self) -> Snapshot:
        path = f"/v1/tenants/{self.name}"
        if state := self.get(path) or {}:
            self.last_tenant = self.get(f"{path}/usage")["created"]
            self.tenant_of[state["incarnation"]] = self.last_tenant
        deleted = [it for it in self.get("/v1/deleted-tenants") if it["tenant"] == self.name]
        kept = frozenset(each["incarnation"] for it in deleted for each in it["retired"])
        version = self.get(f"{path}/version")["version"]
        return Snapshot(version, state.get("incarnation"), state.get("server"), kept)

    def start(self, command: str, url: str) -> subprocess.Popen:
        if command == "purge":
            PURGES_ASKED.add(self.name)
        words = COMMANDS.get(command, command).replace("NAME", self.name).split()
        return subprocess.Popen(
            [BIN, "tenant", *words, "--url", url, "--timeout", "120s"],
            env=self.run.env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )

    def note_effect(self, command: str) -> bool:
        """Looks at the name, which only `command` can have changed, and says whether it has."""
        before, meant = self.now, self.last_tenant
        self.now = self.look()
        # Only a name without a tenant shows its kept states.
        lost = () if self.now.incarnation else before.kept - self.now.kept
        if any(command != "purge" or self.tenant_of[it] != meant for it in lost):
            self.broken.add("kept")
        return self.now != before

    def finish(self, command: str, process: subprocess.Popen, has_acted: bool = False) -> bool:
        said = process.communicate()[1]
        acts = self.note_effect(command)
        if (acts or has_acted) and process.returncode and "unavailable:" not in said:
            self.broken.add("refusal")
        return acts

    def do(self, commands: str) -> None:
        for command in commands.split():
            self.finish(command, self.start(command, self.run.cluster.urls[0]))

    def interrupt(self, command: str, fault: str, rivals: str) -> None:
        found, meant, relay = self.now, self.last_tenant, Interceptor(self.run, fault)
        process = self.start(command, relay.url)
        try:
            assert relay.sprung.wait(60), f"{command} of {self.name} sent no request"
            has_acted = self.note_effect(command)
            self.do(rivals)
        finally:
            relay.released.set()
        # A move is meant for an incarnation, and any other change for a version.
        is_current = (
            self.now.incarnation == found.incarnation
            if command == "move"
            else self.now.version == found.version
        )
        is_due = command in ("create", "branch") and fault == "late request"
        is_due = is_due and not self.now.incarnation
        if self.finish(command, process, has_acted) and not (is_current or is_due):
            self.broken.add("once")
        if is_due and process.returncode:
            self.broken.add("made")
        left = {self.tenant_of.get(it) for it in (*self.now.kept, self.now.incarnation)}
        if command == "purge" and not process.returncode and meant in left:
            self.broken.add("purge")

        self.do("return" if command == "move" else "purge" if self.now.incarnation else "create")
        relay.deliver_copies()
        if self.note_effect(command):
            self.broken.add("late")


def trials(seed: int) -> Iterator[tuple[str, str, str, str]]:
    dice = random.Random(seed)
    for (past, command), fault in itertools.product(CASES, FAULTS):
        for rivals in (*RIVALS, " ".join(dice.choices(list(COMMANDS), k=4))):
            yield past, command, fault, rivals


@check
def one_meaning() -> None:
    """P98a to P98c: each command meets each fault, while other operators change its name."""
    with cluster("--grace-seconds", "3600") as run:
        Tenant(run, "parent").fill(2)

        def attempt(number: int, trial: tuple[str, str, str, str]) -> set[str]:
            name = Name(run, f"t{number}")
            name.do(trial[0])
            name.interrupt(*trial[1:])
            return name.broken

        planned = list(trials(run.options.seed))
        with ThreadPoolExecutor(12) as pool:
            verdicts = list(pool.map(attempt, itertools.count(), planned))
        for rule, text in RULES.items():
            failed = [trial for trial, broken in zip(planned, verdicts) if rule in broken]
            promise(not failed, f"{text} ({len(failed)} of {len(planned)} failed) {failed[:3]}")


@check
def overlapping_settings() -> None:
    """P98a: commands for different settings that run together both hold."""
    with cluster(weather={"latency_ms": 50}) as run:
        name = Name(run, "t")
        name.do("create")
        for days in range(40, 45):
            commands = f"limits NAME --reads-per-second {days}", f"retention NAME --keep {days}d"
            processes = [name.start(command, run.cluster.urls[0]) for command in commands]
            said = [process.communicate()[1] for process in processes]
            settings = name.get("/v1/tenants/t")["settings"]
            found = settings.get("limits", {}).get("reads_per_second"), settings["retention"]
            promise(found == (days, {"seconds": days * 86400}), f"both hold: {found} {said}")
