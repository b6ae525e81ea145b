"""Parses indexes and chunks, by docs/formats.md."""

from basics import crc32c, demand

STATES = "live", "pending", "failed", "tombstone", "damaged"


def index_key(tenant, number):
    return f"index/{tenant}/{2**64 - 1 - number:016x}"


def index_number(key):
    return 2**64 - 1 - int(key.split("/")[2], 16)


class Reader:
    def __init__(self, data, at):
        self.data, self.at = data, at

    def varint(self):
        value = shift = 0
        while True:
            byte = self.data[self.at]
            self.at, value, shift = self.at + 1, value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def name(self):
        return self.take(self.varint()).decode()

    def namespace(self):
        return self.name(), self.varint()

    def run(self):
        """Its strata, as (start, end, layers). Each layer is {its name: (the key that holds it, its
        size, its checksum)}."""
        spaces = [self.namespace() for _ in range(self.varint())]
        start, strata = self.varint(), []
        for _ in range(self.varint()):
            end, flags, layers = start + self.varint(), self.take(1)[0], {}
            demand(not flags & ~11, "a stratum has a reserved flag")
            if flags & 1:
                self.varint(), self.varint()
            if flags & 2:
                self.varint()  # dropped_pages
            for _ in range(self.varint()):
                self.varint()
                tenant, created = spaces[self.varint()]
                name = f"objects/{tenant}/{created}/{self.varint()}-{self.varint()}"
                _, size, _, checksum, _ = (
                    self.take(16),
                    self.varint(),
                    self.varint(),
                    self.take(4),
                    self.take(8),
                )
                place = flags & 8 and self.varint()
                layers[name] = (
                    index_key(tenant, place) if place else name,
                    size,
                    int.from_bytes(checksum, "little"),
                )
            strata.append((start, end, layers))
            start = end
        demand(self.at == len(self.data) - 4, "a run does not end with its envelope")
        return strata


def open_envelope(data, kind):
    demand(
        data[:6] == b"TWIX\4" + bytes([kind])
        and crc32c(data[:-4]) == int.from_bytes(data[-4:], "little"),
        "a bad envelope",
    )
    return Reader(data, 6)


def split_index(data):
    """An index object's inline layer, which may be empty, and its root."""
    start = len(data) - 4 - int.from_bytes(data[-4:], "little")
    return data[:start], data[start:-4]


def parse_root(data):
    r = open_envelope(data, 0)
    flags = r.varint()
    root = {
        "released": bool(flags & 1),
        "number": r.varint(),
        "state": STATES[r.take(1)[0]],
        "tenant": r.name(),
        "created": r.varint(),
        "incarnation": r.varint(),
        "generation": r.varint(),
        "version": r.varint(),
        "void_below": r.varint(),
        "ancestry": [],
        "retired": {},
        "attached": 0,
        "durable": 0,
        "chunks": {},
    }
    for _ in range(r.varint()):
        root["attached"] += r.varint()
        root["ancestry"].append((root["attached"], r.take(16).hex()))
    for _ in range(r.varint()):
        _, number, _, expires, created, _, _ = r.take(1), *(r.varint() for _ in range(6))
        root["retired"][number] = expires, created
    root["borrowers"] = [(r.namespace(), r.namespace()) for _ in range(r.varint())]
    root["source"] = (r.namespace(), r.varint(), r.varint(), r.varint()) if flags & 4 else None
    root["restored"] = (r.varint(), r.varint(), r.varint(), r.take(16))[1] if flags & 8 else None
    root["horizon"] = r.varint()
    root["settings"] = [
        r.varint() and r.varint(),
        kind := r.varint(),
        r.varint(),
        kind == 2 and r.varint(),
    ]
    for _ in range(r.varint()):
        root["durable"] += r.varint()
        root["digest"] = int.from_bytes(r.take(8), "little")
    # The timeline: its measured time, stamps, early times and branch points.
    r.varint(), [r.varint() for _ in range(3 * r.varint())]
    has_branch_points = r.take(1)[0] & 2
    [r.varint() for _ in range(2 * r.varint())]
    [r.varint() for _ in range(has_branch_points and r.varint())]
    # Usage, limits, succession and origin.
    for _ in range(sum(n for flag, n in {16: 3, 32: 4, 64: 2, 128: 1}.items() if flags & flag)):
        r.varint()
    root["id"] = r.take(8).hex() if flags & 256 else None
    [r.varint() for _ in range(flags & 512 and 2 * r.varint())]  # the gaps in its history
    r.take(4 if flags & 1024 else 0)  # the successor
    flags & 2048 and r.varint()  # when the tenant got its name
    flags & 4096 and r.varint()  # its expiry
    [r.varint() for _ in range(flags & 8192 and 3)]  # commits and other requests
    for _ in range(r.varint()):
        key = f"objects/{root['tenant']}/{root['created']}/{r.varint()}-{r.varint()}.chunk"
        root["chunks"][key] = key, r.varint(), int.from_bytes(r.take(4), "little")
    return root | {"strata": r.run()}
