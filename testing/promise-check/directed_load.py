"""A writer that knows every version of its pages, and readers that are held to that model."""

import bisect
import collections
import contextlib
import random
import struct
import threading
import time

from basics import fingerprint, now
from directed_rig import Tenant, promise
from log_entries import SHAPES, ZEROS, encode, random_record, redo
from wire import ACCEPT_PACKED, APPEND, CODES, READ, decode_pages

RETRYABLE = set(CODES[1:5])


def read_body(lsn, pages):
    return struct.pack(f"<{1 + len(pages)}Q", lsn, *pages)


class ModelledTenant(Tenant):
    """Has one history. It resends whatever an owner lacks, so any generation must agree with it."""

    def __init__(self, run, name, pages, server=0, **settings):
        super().__init__(run, name, server, **settings)
        self.rng, self.pages, self.sent = random.Random(f"{run.options.seed} {name}"), pages, {}
        self.newest = [ZEROS] * pages
        self.versions = [[(0, fingerprint(ZEROS))] for _ in range(pages)]

    def entries(self, count, changes, images, pages=None):
        """The next entries, over the first `pages` pages. `images` is the share of full pages."""
        shape = SHAPES["hot"]._replace(images=images)
        change = lambda: (self.rng.randrange(pages or self.pages), random_record(self.rng, shape))
        return [
            (self.mark[0] + 2 * (n + 1), [change() for _ in range(changes)]) for n in range(count)
        ]

    def append(self, entries, dated=None):
        data, digest = encode(entries, self.mark[1], dated)
        for lsn, changes in entries:
            for page, record in changes:
                self.newest[page] = redo(self.newest[page], record)
            for page in dict(changes):
                self.versions[page].append((lsn, fingerprint(self.newest[page])))
        at, end, deadline = self.mark, (entries[-1][0], digest), now() + 180
        self.sent[at] = struct.pack("<QQQ", *at, digest) + data
        while at != end:
            code, body = self.call(APPEND, self.sent[at])
            if code in ("ok", "conflict"):
                at = struct.unpack_from("<QQ", body, 8 if code == "ok" else 10)
            if code not in {"ok", "conflict", *RETRYABLE} or at != end and at not in self.sent:
                promise(False, f"an append to {self.name} got {code}, with the mark {at}")
                raise ValueError(body)
            assert at == end or now() < deadline, f"an append was {code} for 180 s"
            if code in RETRYABLE:
                time.sleep(0.05), self.connect()
        self.mark = end

    def verdict(self, lsn, pages, code, body):
        """Either `exact` or the refusal. A wrong page breaks a promise at once."""
        if code != "ok":
            return code
        got = decode_pages(body, True)["got"]
        version = lambda of: of[bisect.bisect(of, (lsn + 1,)) - 1][1]
        wrong = [page for page, each in zip(pages, got) if each != version(self.versions[page])]
        if wrong or len(got) != len(pages):
            promise(False, f"pages {wrong[:5]} of {self.name} are wrong at {lsn}")
            return "wrong"
        return "exact"

    def reads_back(self, lsns):
        """Whether a new client gets every page exactly at each of `lsns`."""
        reader, deadline = Tenant(self.run, self.name, create=False), now() + 240
        for lsn in lsns:
            for first in range(0, self.pages, 256):
                pages = range(first, min(first + 256, self.pages))
                while (answer := reader.call(READ, read_body(lsn, pages)))[0] in RETRYABLE:
                    assert now() < deadline, f"reading back was still {answer[0]} after 240 s"
                    time.sleep(0.1), reader.connect()
                if self.verdict(lsn, pages, *answer) != "exact":
                    return False
        return True

    def some_lsns(self, count, end=None):
        end = end or self.mark[0]
        return [end, *(self.rng.randint(0, end) for _ in range(count))]


@contextlib.contextmanager
def repeating(run, *steps):
    """Repeats each step on a thread of its own."""
    over = threading.Event()

    def repeat(step):
        while not over.is_set():
            step()

    threads = [run.thread(repeat, step) for step in steps]
    try:
        yield
    finally:
        over.set()
        [thread.join() for thread in threads]
    assert not run.failed, "a client's thread failed"


class Reader:
    """Each call sends `depth` reads at once, mostly of the newest LSNs and the lowest pages."""

    def __init__(self, tenant, depth=1, width=16, pause=0.002):
        self.tenant, self.depth, self.width, self.pause = tenant, depth, width, pause
        self.link = Tenant(tenant.run, tenant.name, create=False)
        self.verdicts = collections.Counter()

    def __call__(self):
        end, asked = self.tenant.mark[0], {}
        for number in range(1, self.depth + 1):
            lsn = random.choice(
                (end, end, max(0, end - random.randrange(60)), random.randint(0, end))
            )
            count = random.choice((1, self.width))
            pages = [int(self.tenant.pages * random.random() ** 3) for _ in range(count)]
            asked[number], flags = (lsn, pages), random.choice((0, ACCEPT_PACKED))
            self.link.socket.sendall(
                self.link.frame(READ, read_body(lsn, pages), number, flags=flags)
            )
        while asked:
            answer = self.link.take()
            self.verdicts[self.tenant.verdict(*asked.pop(self.link.number), *answer)] += 1
        time.sleep(self.pause)


def promise_exact(readers, when, refusals=RETRYABLE):
    """Judges the reads since the last call."""
    verdicts = sum((reader.verdicts for reader in readers), collections.Counter())
    promise(
        verdicts["exact"] and set(verdicts) <= {"exact", *refusals},
        f"reads {when}: {dict(verdicts)}",
    )
    [reader.verdicts.clear() for reader in readers]
