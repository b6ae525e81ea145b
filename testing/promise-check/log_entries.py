"""The log that a seed stands for, its encoding, and its effect on pages, by docs/protocol.md."""

import base64
import collections
import random
import struct

from basics import xxh3

PAGE = 8192
ZEROS = bytes(PAGE)
DROP = 4

Shape = collections.namedtuple(
    "Shape", "pages entries changes images pause readers read_pause lifetime drops", defaults=[0]
)
SHAPES = {
    "heavy": Shape(3000, 12, 4, 0.20, 0.06, 4, 0.01, None),
    "wide": Shape(5000, 10, 8, 0.75, 0.25, 3, 0.02, None),  # overflows the caches
    "hot": Shape(200, 8, 4, 0.03, 0.03, 10, 0.012, None),  # all of it stays in the page cache
    "flood": Shape(30000, 20, 40, 0.9, 0.1, 3, 0.02, None),  # fills the memory of a server
    "steady": Shape(
        4000, 10, 16, 0.02, 0.02, 6, 0.03, None
    ),  # read in bulk near the tip, and seldom disturbed
    "idle": Shape(20, 2, 3, 0.05, 8, 1, 4, 200),  # for crowds of tenants
    "chain": Shape(8, 10, 4, 0.001, 0.06, 2, 0.02, None),
    "batch": Shape(
        300, 2, 6000, 0.0005, 2.5, 2, 0.03, None
    ),  # entries that are inserted in batches
    "giant": Shape(7000, 1, 1, 0.2, 1.5, 2, 0.05, None),  # now and then, up to the largest frame
    "medium": Shape(400, 6, 4, 0.08, 0.15, 2, 0.05, None),
    "light": Shape(40, 3, 4, 0.05, 1.0, 1, 0.2, None),
    "far": Shape(40, 3, 4, 0.05, 0.3, 1, 0.1, 100),  # positions around 2^63 and near 2^64
    "mortal": Shape(60, 5, 4, 0.10, 0.15, 1, 0.05, 25),
    "forking": Shape(300, 5, 16, 0.10, 0.2, 2, 0.06, 20, 0.04),  # is branched, restored, sent parts
    "dropping": Shape(500, 8, 8, 0.10, 0.06, 4, 0.02, None, 0.02),  # also takes the write lock
}
LAYER_BYTES = [None, None, 1 << 16, 1 << 18, 1 << 20, 1 << 22]
BULK_READ = (SHAPES["steady"],)
MIX = "heavy,hot,chain,medium,light,light,far,mortal,mortal"


def page_number(index):
    """Mostly dense, with the extremes of 64 bits among the hottest."""
    return {1: 2**64 - 1, 3: 2**32, 5: 2**63}.get(index, index if index % 16 else index << 20)


def skewed_page(rng, shape):
    return page_number(int(shape.pages * rng.random() ** 2.5))


def entries_of(seed, shape, lsn):
    """The entries that a seed stands for after `lsn`, as (lsn, [(page, record)])."""
    rng, entries = random.Random(seed), []
    if shape is SHAPES["giant"] and rng.random() < 0.12:
        return giant_entries(rng, shape, lsn)
    if shape is SHAPES["far"] and lsn == 0:
        lsn = rng.choice((2**63 - 3000, 2**64 - 10**7, 2**32 - 3000))
    for _ in range(
        rng.randint(1, shape.entries * (30 if rng.random() < 0.002 and shape.changes < 100 else 1))
    ):
        lsn += 2**40 if rng.random() < 0.00002 and lsn < 2**62 else rng.choice((1, 1, 2, 7, 100))
        changes = []
        for _ in range(rng.randint(1, shape.changes)):
            again = changes and rng.random() < 0.2
            changes.append(
                (changes[-1][0] if again else skewed_page(rng, shape), random_record(rng, shape))
            )
        entries.append((lsn, changes))
    if rng.random() < shape.drops:
        for _ in range(rng.choice((1, 1, 3))):
            changes = rng.choice(entries)[1]
            changes.insert(rng.randint(0, len(changes)), random_drop(rng, shape))
    return entries


def random_drop(rng, shape):
    first = skewed_page(rng, shape)
    length = rng.choice((0, 1, 10, shape.pages // 4, shape.pages, 2**32, 2**64))
    return first, struct.pack("<BQ", DROP, min(first + length, 2**64 - 1))


def last_page(page, record):
    """The end of the range that a change covers."""
    return int.from_bytes(record[1:], "little") if record[0] == DROP else page


def giant_entries(rng, shape, lsn):
    form = rng.choice(("images", "images", "one page", "many pages", "many entries"))
    if form == "images":
        count = rng.choice((500, 2000, 8100))
        return [
            (
                lsn + 5,
                [
                    (
                        page_number((index * 7 + lsn) % shape.pages),
                        b"\0" + (rng.randbytes(64) * 128),
                    )
                    for index in range(count)
                ],
            )
        ]
    count, page = rng.choice((10_000, 60_000)), skewed_page(rng, shape)
    changes = [
        (
            page if form == "one page" else page_number(rng.randrange(shape.pages)),
            struct.pack("<BHQ", 2 + index % 2, rng.randrange(PAGE - 8), rng.getrandbits(64)),
        )
        for index in range(count)
    ]
    return (
        [(lsn + 1 + index, [change]) for index, change in enumerate(changes)]
        if form == "many entries"
        else [(lsn + 9, changes)]
    )


def random_image(rng):
    form = rng.randrange(6)
    if form == 0:
        return rng.randbytes(rng.choice((0, 1, 100, 1023, PAGE - 1))).ljust(PAGE, b"\0")
    if form == 1:  # like rows, which compress
        row = rng.randbytes(rng.randint(8, 120))
        return b"".join(row + rng.randbytes(6) for _ in range(40)).ljust(PAGE - 50, b"\0")[
            : PAGE - 50
        ] + rng.randbytes(50)
    if form == 2:  # many runs of zeros
        step = rng.choice((8, 16, 24, 64, 500))
        return ((rng.randbytes(rng.randint(1, step)) + bytes(step + 8)) * (PAGE // 16))[:PAGE]
    if form == 3:
        return (
            (rng.randbytes(rng.randint(1, 300)) * PAGE)[:PAGE]
            if rng.random() < 0.1
            else rng.randbytes(512) * 16
        )
    return rng.randbytes(PAGE)


def random_record(rng, shape):
    if rng.random() < shape.images:
        return b"\0" + random_image(rng)
    kind = rng.randint(1, 3)
    size = 8 if kind == 2 else rng.randint(1, PAGE if rng.random() < 0.01 else 120)
    offset = rng.choice((0, PAGE - size)) if rng.random() < 0.2 else rng.randint(0, PAGE - size)
    return struct.pack("<BH", kind, offset) + (
        bytes(size) if rng.random() < 0.03 else rng.randbytes(size)
    )


def redo(page, record):
    if record[0] == 0:
        return record[1:]
    at, data = record[1] | record[2] << 8, record[3:]
    if record[0] == 3:
        return (page[:at] + data + page[at:])[:PAGE]
    if record[0] == 2:
        total = int.from_bytes(page[at : at + 8], "little") + int.from_bytes(data, "little")
        data = (total % 2**64).to_bytes(8, "little")
    return page[:at] + data + page[at + len(data) :]


def time_of(dated, number):
    """The time that a writer gives to an append's entry. Pairs of entries share a millisecond."""
    return dated + min(number // 2, 20)


def encode(entries, digest, dated=None):
    """The entries' bytes, and the digest after them. `dated` is the writer's time for the first."""
    parts = []
    for number, (lsn, changes) in enumerate(entries):
        head = (
            struct.pack("<QIQ", lsn, 2**31 + len(changes), time_of(dated, number))
            if dated
            else struct.pack("<QI", lsn, len(changes))
        )
        parts.append(
            head
            + b"".join(struct.pack("<QH", page, len(record)) + record for page, record in changes)
        )
        digest = xxh3(parts[-1], len(parts[-1]), digest)
    return b"".join(parts), digest


def cut_into_parts(entry, cuts):
    """The parts of an entry, which ascend by page. Each of `cuts` is the first page of one,
    unless it would split a drop."""
    lsn, changes = entry
    parts = collections.defaultdict(list)
    cuts = [cut for cut in cuts if not any(c[0] < cut <= last_page(*c) for c in changes)]
    for page, record in changes:
        parts[sum(page >= cut for cut in cuts)].append((page, record))
    return [(lsn, parts[number]) for number in sorted(parts)]


def encode_parts(parts, previous, dated=None):
    """The body of each part's frame, less its target, and the entry's mark."""
    bodies, after = [], previous[1]
    for number, part in enumerate(parts):
        data, digest = encode([part], after, dated)
        head = struct.pack("<QQQQHB", *previous, digest, after, number, number + 1 == len(parts))
        bodies.append(head + data)
        after = digest
    return bodies, (parts[0][0], after)


def as_json(entries, dated):
    def change(page, record):
        if record[0] == 0:
            return {"page": page, "kind": "image", "data": base64.b64encode(record[1:]).decode()}
        if record[0] == DROP:
            return {"page": page, "kind": "drop", "last_page": last_page(page, record)}
        head = {
            "page": page,
            "kind": (None, "patch", "add", "shift")[record[0]],
            "offset": record[1] | record[2] << 8,
        }
        return head | (
            {"value": int.from_bytes(record[3:], "little")}
            if record[0] == 2
            else {"data": base64.b64encode(record[3:]).decode()}
        )

    return [
        {"lsn": lsn, "changes": [change(*each) for each in changes]}
        | ({"unix_ms": time_of(dated, number)} if dated else {})
        for number, (lsn, changes) in enumerate(entries)
    ]
