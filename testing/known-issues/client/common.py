"""What these scripts share: a cluster on the project's rig, the program in driver.rs, and the verdict."""

import collections
import contextlib
import fcntl
import hashlib
import itertools
import json
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
SOURCE = Path(os.environ.get("TIDEWELL_SRC", os.getcwd())).resolve()
sys.path.insert(0, f"{SOURCE}/testing/promise-check")

import fault_run
from directed_rig import http, until, wipe_and_restart  # noqa: F401
from rig import BIN

CONTROL = "--control" in sys.argv
RETRYABLE = ("unavailable", "overloaded", "disconnected", "moved", "not_yet_ingested")
MANIFEST = f"""
[package]
name = "driver"
edition = "2024"
[[bin]]
name = "driver"
path = "driver.rs"
[dependencies]
tidewell-client.path = "{SOURCE}/crates/clients/client"
tidewell-protocol.path = "{SOURCE}/crates/base/protocol"
tidewell-types.path = "{SOURCE}/crates/base/types"
serde_json = "1"
tokio = {{ version = "1", features = ["full"] }}
[profile.dev]
debug = false
incremental = false
[workspace]
"""


def build_driver(copy):
    """Builds driver.rs against the project's sources, in a cache that one script uses at a time."""
    name = hashlib.sha256(bytes(SOURCE)).hexdigest()[:12]
    cache = Path(tempfile.gettempdir(), f"tidewell-client-driver-{name}")
    cache.mkdir(exist_ok=True)
    cargo = shutil.which("cargo") or Path.home() / ".cargo/bin/cargo"
    with open(cache / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        source = Path(__file__).with_name("driver.rs").read_text()
        for path, text in (cache / "Cargo.toml", MANIFEST), (cache / "driver.rs", source):
            if not path.exists() or path.read_text() != text:
                path.write_text(text)
        shutil.copyfile(SOURCE / "Cargo.lock", cache / "Cargo.lock")
        build = [cargo, "build", "--offline", "--quiet", "--target-dir", cache / "target"]
        subprocess.run(build, cwd=cache, check=True)
        shutil.copy(cache / "target/debug/driver", copy)


class Driver:
    """One process of the program in driver.rs."""

    def __init__(self, path):
        self.process = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.ids, self.answers = itertools.count(1), {}
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            answer = json.loads(line)
            self.answers[answer["id"]].put(Answer(answer["code"], answer["value"]))

    def begin(self, **request):
        number = next(self.ids)
        self.answers[number] = queue.Queue()
        print(json.dumps(request | {"id": number}), file=self.process.stdin, flush=True)
        return Call(self.answers[number])


Answer = collections.namedtuple("Answer", "code value")


class Call:
    def __init__(self, answers):
        self.answers, self.answer = answers, None

    def wait(self, seconds):
        """The answer, whose code is `waiting` if the call has not returned in that time."""
        with contextlib.suppress(queue.Empty):
            self.answer = self.answer or self.answers.get(timeout=seconds)
        return self.answer or Answer("waiting", None)


class Object:
    """A client, a handle, a writer or a lock of the library."""

    def __init__(self, driver, number=None):
        self.driver, self.number = driver, number

    def begin(self, call, **arguments):
        return self.driver.begin(call=call, on=self.number, **arguments)

    def ask(self, call, seconds=60, **arguments):
        return self.begin(call, **arguments).wait(seconds)

    def must(self, call, **arguments):
        answer = self.ask(call, **arguments)
        assert answer.code == "ok", f"{call}: {answer}"
        return answer.value

    def make(self, call, **arguments):
        return Object(self.driver, self.must(call, **arguments))

    def write(self, lsn, text, page=0):
        """Has a writer put text at the start of a page, and gives the position once it is readable."""
        self.must("append", lsn=lsn, page=page, text=text)
        return self.must("wait_ingested", lsn=lsn)


@contextlib.contextmanager
def cluster(*arguments, prepare=lambda run: None, needs_driver=True):
    """One controller and two servers, on 100 ports from $FIRST_PORT."""
    options = fault_run.parse(
        ["--port", os.environ.get("FIRST_PORT", "14100"), "--memory-mb", "500,500", "--disk-mb", "500,500"]
        + ["--flush-seconds", "60", "--grace-seconds", "604800", *arguments]
    )
    options.own_disks = False
    run = fault_run.Run(options, {})
    run.drivers = []
    try:
        if needs_driver:
            build_driver(f"{run.dir}/driver")
        prepare(run)
        run.start()
        yield run
    finally:
        for driver in run.drivers:
            driver.process.kill(), driver.process.wait()
        run.close()
        shutil.rmtree(run.dir)


def new_client(run):
    """A client in a process of its own. The relays know the first four as r0 to r3."""
    driver = Driver(f"{run.dir}/driver")
    run.drivers.append(driver), run.bankers.append(driver.process), run.wire()
    return Object(driver).make("client", urls=run.urls)


def operator(run, method, path, body=None):
    """Repeats a request under /v1/tenants/ until it succeeds, and gives the answer."""
    for _ in range(400):
        code, answer = http(run, method, "/v1/tenants/" + path, body)
        if code not in RETRYABLE:
            break
        time.sleep(0.1)
    assert code == "ok", f"{method} {path}: {answer}"
    return answer


def create(run, name, **settings):
    return operator(run, "PUT", name, {"server": 0, "settings": settings})


def wait_for_owner(run, name, server):
    """Waits until that server answers for the tenant."""
    assert until(60, lambda: operator(run, "GET", f"{name}/route")["server"] == server), "it has not moved"
    return operator(run, "GET", name)


def command(run, *arguments):
    env = run.env | {"TIDEWELL_URL": run.urls}
    return subprocess.run([BIN, *arguments], env=env, capture_output=True, text=True, timeout=120)


@contextlib.contextmanager
def cut(run, *pairs):
    """Cuts the network between each pair of nodes, both ways. What was sent meanwhile is lost."""
    blocked = [list(pair) for each in pairs for pair in (each, each[::-1])]
    run.cuts.append(blocked), run.wire()
    yield
    run.cuts.remove(blocked), run.wire(reset=True)


def finish(main):
    """`main` gives whether it saw the bug, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, seen = main()
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT TELL: {error!r}")
        sys.exit(2)
    print(("BROKEN: " if is_broken else "held: ") + seen)
    sys.exit(int(bool(is_broken)))
