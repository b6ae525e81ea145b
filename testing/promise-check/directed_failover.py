"""Directed checks of the time between the loss of an owner and the opening of the next."""

import collections
import contextlib
import random
import signal
import struct
import time

from basics import fingerprint, now
from directed_load import RETRYABLE, read_body, repeating
from directed_rig import Tenant, check, cluster, content, keys_under, promise, until
from index_format import parse_root, split_index
from wire import READ, WATCH, decode_pages

PAGES = 600
Answer = collections.namedtuple("Answer", "sent received lsn pages code generation got")


class FixedReader:
    """Stays with one server, and names the old generation."""

    def __init__(self, run, name, server, lsn):
        self.link = Tenant(run, name, create=False).connect(f"127.0.0.1:{server.ports[0]}")
        self.lsn, self.answers = lsn, []

    def __call__(self):
        sent, pages = now(), random.sample(range(PAGES), 40)
        with contextlib.suppress(OSError, struct.error):  # its server may have been killed
            code, body = self.link.call(READ, read_body(self.lsn, pages))
            fields = decode_pages(body, False) if code == "ok" else {}
            self.answers.append(
                Answer(sent, now(), self.lsn, pages, code, *map(fields.get, ("generation", "got")))
            )
        time.sleep(0.02)


def cut_off(run, server, others):
    pairs = [(server.name, other) for other in others]
    return run.cut(random, pairs + [pair[::-1] for pair in pairs])


@contextlib.contextmanager
def crashed(run, server, name):
    server.kill()
    yield
    server.start()


@contextlib.contextmanager
def frozen(run, server, name):
    server.signal(signal.SIGSTOP)
    yield
    server.signal(signal.SIGCONT)


def cut_off_from_the_controller_alone(run, server, name):
    return cut_off(run, server, ["c0"])


@contextlib.contextmanager
def refusing_only_the_leader(run, server, name):
    """The leader's connections break and its new ones are refused, just as after a crash."""
    with run.lock:
        run.cuts.append([["c0", server.name]]), run.wire(closed=server.ports[1:])
        run.cuts.pop(), run.wire(reset=True)
    yield
    run.wire(opened=server.ports)


def head_generation(run, name):
    head = keys_under(run, f"index/{name}/")[0]
    _, root = split_index(run.emulator("GET", f"object?key={head}"))
    return parse_root(root)["generation"]


@contextlib.contextmanager
def back_in_restored_records(run, server, name):
    """As soon as a successor has attached, the records name the old owner again, which is heard."""
    with (controller := run.controllers[0]).busy:
        controller.kill(), controller.copy(), controller.start(), time.sleep(7)
        before, deadline = head_generation(run, name), now() + 60
        with cut_off(run, server, ["c0"]):
            while head_generation(run, name) == before:
                assert now() < deadline, "no successor attached"
                time.sleep(0.01)
            controller.kill(), controller.wipe(controller.copies[-1])
        controller.start()
    yield


def fail_over(run, fault, name):
    """LSN 10 is durable. The old owner has version 1 at LSN 20, and its successor gets version 2."""
    old = Tenant(run, name)
    old.fill(PAGES)
    assert old.write(range(PAGES), 1) == "ok"
    generation, new = old.route["generation"], Tenant(run, name, create=False)
    readers = [
        FixedReader(run, name, server, lsn) for server in run.servers for lsn in (10, 20) * 3
    ]

    def is_rewritten():
        if (new.owner() or (0, 0))[1] <= generation:
            return False
        code, body = new.connect().call(WATCH, bytes(8), wait_ms=0)
        if code != "ok":
            return False
        new.mark = struct.unpack("<6Q", body)[1:3]
        return (new.mark[0] == 20 or new.write(range(PAGES), 2) == "ok") and new.flush() == "ok"

    with repeating(run, *readers):
        time.sleep(0.5)
        with fault(run, run.servers[0], name):
            took = until(60, is_rewritten)
            time.sleep(1)
        time.sleep(2)
    what = f"the owner, {fault.__name__.replace('_', ' ')},"
    promise(took, f"{what} is replaced after {took} s")
    answers = [answer for reader in readers for answer in reader.answers]
    served = [answer for answer in answers if answer.code == "ok"]

    def is_exact(answer):
        is_old = answer.generation == generation or new.mark == old.mark
        version = 0 if answer.lsn == 10 else 1 if is_old else 2
        return answer.got == [fingerprint(content(page, version)) for page in answer.pages]

    later = [answer for answer in served if answer.generation > generation]
    opened = min((answer.received for answer in later), default=0)
    codes = collections.Counter(answer.code for answer in answers)
    promise(
        later and all(map(is_exact, served)) and set(codes) <= {"ok", *RETRYABLE},
        f"every page is of its generation's history: {dict(codes)}, of which "
        f"{sum(answer.sent < opened - 0.1 for answer in later)} waited for the successor",
    )
    stale = [each for each in served if each.generation == generation and each.sent > opened]
    promise(not stale, f"{what} answered {len(stale)} reads after its successor")


@check
def reads_through_a_failover():
    """P122, P123: all servers are read without a pause while an owner is replaced, in five ways."""
    sizes = "--memory-mb", "500,500,500", "--disk-mb", "100,100,100", "--flush-seconds", "60"
    for fault in (
        crashed,
        frozen,
        cut_off_from_the_controller_alone,
        refusing_only_the_leader,
        back_in_restored_records,
    ):
        with cluster(*sizes, weather={"latency_ms": 10}) as run:
            time.sleep(7)  # early failovers need steady heartbeats
            fail_over(run, fault, "t")


@check
def isolated_server():
    """P124: either the store or a controller keeps an owner answering, and with neither it stops."""
    with cluster("--flush-seconds", "60") as run:
        tenant = Tenant(run, "t")
        tenant.fill(5), tenant.write([1], 1)
        reads = lambda: {time.sleep(0.2) or tenant.read(1) for _ in range(15)}
        run.set_faults("faults", {"down": True})
        promise(reads() == {content(1, 1)}, "cached reads go on while the store is down")
        codes = tenant.flush(), tenant.post("migrate", {"server": 1})[0]
        promise(
            set(codes) <= RETRYABLE and reads() == {content(1, 1)},
            f"a flush and a move get {codes}, and the owner serves on",
        )
        with cut_off(run, run.servers[0], ["c0"]):
            time.sleep(1)
            answer = tenant.read(1)
            promise(
                answer in RETRYABLE, f"1 s after losing the controller too, it says {answer[:20]}"
            )
        run.set_faults("faults", {})
        took = until(40, lambda: tenant.connect().read(1, 10) == content(1))
        promise(took, f"the tenant is served {took} s after both are back")
