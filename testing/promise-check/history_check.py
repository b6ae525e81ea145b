#!/usr/bin/env python3
"""Records what clients of a running cluster send and get back, and judges that against the promises.

Written from the requirements and the documents alone. fault_run.py starts a cluster, injects faults and calls this.

    history_check.py run      --url URLS --record FILE --prefix NAME   load, until --seconds or SIGTERM
    history_check.py readback --url URLS --record FILE                 reads every page again, later
    history_check.py check    [--world FILE] FILE...                   judges; exits with 1 on a violation
    history_check.py doctor   [--world FILE] FILE                      proves that `check` can fail

A `run` owns the tenants that begin with its prefix, so start one for each core. All that it sends to a
tenant forms a tree of appends. Each is recorded as a seed, from which `check` rebuilds every page.
The "world" file has what clients cannot see: the faults, and every commit of an index in the bucket.
XXH3, LZ4 and CRC-32C come from the system's libxxhash, liblz4 and libisal, through ctypes.
"""
import argparse, asyncio, base64, bisect, collections, concurrent.futures, copy, ctypes, gc, http.client
import itertools, json, os, random, signal, ssl, struct, sys, time, urllib.parse

PAGE = 8192
ZEROS = bytes(PAGE)
GREETING = b"TIDEWELL\2\0\0\0"
PING, READ, APPEND, FLUSH, WATCH, TOKEN = range(1, 7)
HEADER_BYTES, ACCEPT_PACKED = 22, 1
CODES = [None, "not_yet_ingested", "unavailable", "overloaded", "moved", "below_horizon",
         "no_such_tenant", "conflict", "invalid", "unauthorized", "corrupt"]
FROM_STORE, ABOVE_DURABLE, PACKED = 1, 2, 4
LAST = 2**64 - 1
SLACK = 5  # seconds that are added to each documented bound on a request
PATIENCE = 30  # seconds without a fault in which every tenant must make progress
CLOCK_SLACK_MS = 10  # by which the record's monotonic clock may have drifted from the wall clock
TIME_BOUNDS = "outlasted", "although", "did not recover", " s of "  # words of the rules that bound a time
NEVER = float("inf")

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
lz4 = ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe
lz4.argtypes, lz4.restype = [ctypes.c_char_p, ctypes.c_char_p, ctypes.c_int, ctypes.c_int], ctypes.c_int
iscsi = ctypes.CDLL("libisal.so.2").crc32_iscsi
iscsi.argtypes, iscsi.restype = [ctypes.c_char_p, ctypes.c_int, ctypes.c_uint32], ctypes.c_uint32
LZ4_OUTPUT = ctypes.create_string_buffer(1 << 16)
# Child processes inherit it, so that all records have one clock.
EPOCH = float(os.environ.setdefault("HISTORY_CHECK_EPOCH", repr(time.time() - time.monotonic())))


def now():
    return round(EPOCH + time.monotonic(), 6)


def crc32c(data):
    return iscsi(data, len(data), 0xffffffff) ^ 0xffffffff


def fingerprint(page):
    return xxh3(page, len(page), 0)


# ---------------------------------------------------------------- the log and its meaning

Shape = collections.namedtuple("Shape", "pages entries changes images pause readers read_pause lifetime")
SHAPES = {
    "heavy": Shape(3000, 12, 4, 0.20, 0.06, 4, 0.01, None),
    "wide": Shape(5000, 10, 8, 0.75, 0.25, 3, 0.02, None),  # overflows the caches
    "hot": Shape(200, 8, 4, 0.03, 0.03, 10, 0.012, None),  # all of it stays in the page cache
    "flood": Shape(30000, 20, 40, 0.9, 0.1, 3, 0.02, None),  # fills the memory of a server
    "steady": Shape(4000, 10, 16, 0.02, 0.02, 6, 0.03, None),  # read in bulk near the tip, and seldom disturbed
    "idle": Shape(20, 2, 3, 0.05, 8, 1, 4, 200),  # for crowds of tenants
    "chain": Shape(8, 10, 4, 0.001, 0.06, 2, 0.02, None),
    "batch": Shape(300, 2, 6000, 0.0005, 2.5, 2, 0.03, None),  # entries that are inserted in batches
    "giant": Shape(7000, 1, 1, 0.2, 1.5, 2, 0.05, None),  # now and then, up to the largest frame
    "medium": Shape(400, 6, 4, 0.08, 0.15, 2, 0.05, None),
    "light": Shape(40, 3, 4, 0.05, 1.0, 1, 0.2, None),
    "far": Shape(40, 3, 4, 0.05, 0.3, 1, 0.1, 100),  # positions around 2^63 and near 2^64
    "mortal": Shape(60, 5, 4, 0.10, 0.15, 1, 0.05, 25),
}
LAYER_BYTES = [None, None, 1 << 16, 1 << 18, 1 << 20, 1 << 22]
BULK_READ = SHAPES["steady"],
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
    for _ in range(rng.randint(1, shape.entries * (30 if rng.random() < 0.002 and shape.changes < 100 else 1))):
        lsn += 2**40 if rng.random() < 0.00002 and lsn < 2**62 else rng.choice((1, 1, 2, 7, 100))
        changes = []
        for _ in range(rng.randint(1, shape.changes)):
            again = changes and rng.random() < 0.2
            changes.append((changes[-1][0] if again else skewed_page(rng, shape), random_record(rng, shape)))
        entries.append((lsn, changes))
    return entries


def giant_entries(rng, shape, lsn):
    form = rng.choice(("images", "images", "one page", "many pages", "many entries"))
    if form == "images":
        count = rng.choice((500, 2000, 8100))
        return [(lsn + 5, [(page_number((index * 7 + lsn) % shape.pages), b"\0" + (rng.randbytes(64) * 128))
                           for index in range(count)])]
    count, page = rng.choice((10_000, 60_000)), skewed_page(rng, shape)
    changes = [(page if form == "one page" else page_number(rng.randrange(shape.pages)),
                struct.pack("<BHQ", 2 + index % 2, rng.randrange(PAGE - 8), rng.getrandbits(64))) for index in range(count)]
    return [(lsn + 1 + index, [change]) for index, change in enumerate(changes)] if form == "many entries" else [(lsn + 9, changes)]


def random_image(rng):
    form = rng.randrange(6)
    if form == 0:
        return rng.randbytes(rng.choice((0, 1, 100, 1023, PAGE - 1))).ljust(PAGE, b"\0")
    if form == 1:  # like rows, which compress
        row = rng.randbytes(rng.randint(8, 120))
        return b"".join(row + rng.randbytes(6) for _ in range(40)).ljust(PAGE - 50, b"\0")[:PAGE - 50] + rng.randbytes(50)
    if form == 2:  # many runs of zeros
        step = rng.choice((8, 16, 24, 64, 500))
        return ((rng.randbytes(rng.randint(1, step)) + bytes(step + 8)) * (PAGE // 16))[:PAGE]
    if form == 3:
        return (rng.randbytes(rng.randint(1, 300)) * PAGE)[:PAGE] if rng.random() < 0.1 else rng.randbytes(512) * 16
    return rng.randbytes(PAGE)


def random_record(rng, shape):
    if rng.random() < shape.images:
        return b"\0" + random_image(rng)
    kind = rng.randint(1, 3)
    size = 8 if kind == 2 else rng.randint(1, PAGE if rng.random() < 0.01 else 120)
    offset = rng.choice((0, PAGE - size)) if rng.random() < 0.2 else rng.randint(0, PAGE - size)
    return struct.pack("<BH", kind, offset) + (bytes(size) if rng.random() < 0.03 else rng.randbytes(size))


def redo(page, record):
    if record[0] == 0:
        return record[1:]
    at, data = record[1] | record[2] << 8, record[3:]
    if record[0] == 3:
        return (page[:at] + data + page[at:])[:PAGE]
    if record[0] == 2:
        total = int.from_bytes(page[at:at + 8], "little") + int.from_bytes(data, "little")
        data = (total % 2**64).to_bytes(8, "little")
    return page[:at] + data + page[at + len(data):]


def time_of(dated, number):
    """The time that a writer gives to an append's entry. Pairs of entries share a millisecond."""
    return dated + min(number // 2, 20)


def encode(entries, digest, dated=None):
    """The entries' bytes, and the digest after them. `dated` is the writer's time for the first."""
    parts = []
    for number, (lsn, changes) in enumerate(entries):
        head = struct.pack("<QIQ", lsn, 2**31 + len(changes), time_of(dated, number)) if dated else struct.pack("<QI", lsn, len(changes))
        parts.append(head + b"".join(
            struct.pack("<QH", page, len(record)) + record for page, record in changes))
        digest = xxh3(parts[-1], len(parts[-1]), digest)
    return b"".join(parts), digest


def as_json(entries, dated):
    def change(page, record):
        if record[0] == 0:
            return {"page": page, "kind": "image", "data": base64.b64encode(record[1:]).decode()}
        head = {"page": page, "kind": (None, "patch", "add", "shift")[record[0]], "offset": record[1] | record[2] << 8}
        return head | ({"value": int.from_bytes(record[3:], "little")} if record[0] == 2 else {"data": base64.b64encode(record[3:]).decode()})
    return [{"lsn": lsn, "changes": [change(*each) for each in changes]} | ({"unix_ms": time_of(dated, number)} if dated else {})
            for number, (lsn, changes) in enumerate(entries)]


def demand(holds, why):
    if not holds:
        raise ValueError(why)


def unpack_base(packed):
    runs, length, codec = struct.unpack("<HHB", packed[-5:])
    end = len(packed) - 5 - 4 * runs
    demand(end >= 0 and codec in (0, 1) and length == PAGE + 1, "a base has a bad trailer")
    rest, record, taken, reached = packed[:end], bytearray(length), 0, 0
    if codec:
        size = lz4(rest, LZ4_OUTPUT, len(rest), len(LZ4_OUTPUT))
        demand(size >= 0, "a base is not LZ4")
        rest = ctypes.string_at(LZ4_OUTPUT, size)
    for first, words in struct.iter_unpack("<HH", packed[end:-5]):
        demand(reached <= first and first + words <= length // 8 and taken + 8 * words <= len(rest), "a base has a bad run")
        record[8 * first:8 * (first + words)] = rest[taken:taken + 8 * words]
        taken, reached = taken + 8 * words, first + words
    demand(len(rest) - taken == length % 8, "a base has bytes left over")
    record[length - length % 8:] = rest[taken:]
    demand(record[0] == 0, "a base is not an image")
    return bytes(record[1:])


def decode_pages(data, asked_for_packed):
    """The fields to record of a `pages` response. Each base is [its fingerprint, the changes above it]."""
    at, flags, got, bases = 8, [], [], []
    while at < len(data):
        flags.append(data[at])
        if not data[at] & PACKED:
            page, base, at = data[at + 1:at + 1 + PAGE], None, at + 1 + PAGE
        else:
            demand(asked_for_packed, "a packed page went to a read that had not asked")
            length, size = struct.unpack_from("<HH", data, at + 1)
            demand(length + 2 <= PAGE, "a packed page is longer than a plain one")
            end, page, at = at + 3 + length, unpack_base(data[at + 5:at + 5 + size]), at + 5 + size
            base = [fingerprint(page), 0]
            while at < end:
                size = data[at] | data[at + 1] << 8
                page, at = redo(page, data[at + 2:at + 2 + size]), at + 2 + size
                base[1] += 1
            demand(at == end and len(page) == PAGE, "a packed page has a bad change")
        got.append(fingerprint(page))
        bases.append(base)
    demand(at == len(data), "a response ends within a page")
    return {"generation": int.from_bytes(data[:8], "little"), "flags": flags, "got": got} | ({"bases": bases} if any(bases) else {})


# ---------------------------------------------------------------- talking to the cluster

def frame_header(length, kind, flags, number, body_crc):
    header = struct.pack("<IBBQI", length, kind, flags, number, body_crc)
    return header + struct.pack("<I", crc32c(header))


def frame(kind, body, number=1, flags=0):
    return frame_header(len(body), kind, flags, number, crc32c(body)) + body


def parse_header(header):
    """The length, kind, id and body CRC of a response."""
    length, kind, flags, number, body_crc, header_crc = struct.unpack("<IBBQII", header)
    demand(header_crc == crc32c(header[:18]) and not flags, "a frame has a bad header")
    return length, kind, number, body_crc


def head_crc(first_line, headers):
    headers = {name.lower(): value for name, value in headers.items()}
    covered = sorted(name for name in headers if name == "location" or name.startswith("tidewell-") and name != "tidewell-head-crc32c")
    text = "".join(f"{line}\n" for line in [first_line, *(f"{name}:{headers[name]}" for name in covered)])
    return f"{crc32c(text.encode()):08x}"


def crc_headers(method, target, body):
    headers = {"tidewell-body-crc32c": f"{crc32c(body):08x}"}
    return headers | {"tidewell-head-crc32c": head_crc(f"{method} {target}", headers)}


def checked_body(reply, data, request_crc):
    """The content of an answer to a request that carried CRCs."""
    demand(reply.headers["tidewell-head-crc32c"] == head_crc(f"{reply.status} {request_crc}", reply.headers), "an answer's head has no right CRC")
    crc = reply.headers["tidewell-body-crc32c"]
    if crc == "trailing":
        data, crc = data[:-8], data[-8:].decode()
    demand(crc == f"{crc32c(data):08x}", "an answer's body has no right CRC")
    return data


def named_version(urls):
    """The fields to record of the version that the last of a request's redirects named."""
    query = urllib.parse.parse_qs(urllib.parse.urlsplit(urls[-1]).query)
    return {"named_version": int(query["version"][0])} if "version" in query else {}


class Connection:
    """The binary protocol. A connection that is silent for `patience` seconds is given up."""

    def __init__(self, cluster, address, patience):
        self.cluster, self.address, self.patience, self.end = cluster, address, patience, "disconnected"
        self.waiting, self.ids, self.writer = {}, itertools.count(1), None
        self.unsent, self.heard = [GREETING], now()
        if cluster.token:
            self.send(TOKEN, cluster.token.encode())
        self.task = asyncio.create_task(self.receive())
        self.watchdog = asyncio.create_task(self.watch())

    def send(self, kind, body, flags=0):
        number = next(self.ids)
        data = frame(kind, body, number, flags)
        if not self.writer:
            self.unsent.append(data)
        elif not self.writer.is_closing():
            self.writer.write(data)
        return number

    async def call(self, kind, body, timeout, flags):
        number = self.send(kind, body, flags)
        answer = self.waiting[number] = asyncio.get_running_loop().create_future()
        timer = answer.get_loop().call_later(timeout, lambda: answer.done() or answer.set_result(("timeout", b"")))
        try:
            return await answer
        finally:
            timer.cancel()
            del self.waiting[number]

    async def receive(self):
        try:
            host, port = self.address.rsplit(":", 1)
            reader, self.writer = await asyncio.open_connection(host, port, ssl=self.cluster.tls, limit=1 << 22,
                                                                local_addr=self.cluster.source)
            self.writer.write(b"".join(self.unsent))
            demand(await reader.readexactly(len(GREETING)) == GREETING, "the greeting differs")
            while True:
                length, kind, number, crc = parse_header(await reader.readexactly(HEADER_BYTES))
                body, self.heard = await reader.readexactly(length), now()
                demand(crc == crc32c(body), "a frame's body has a wrong CRC")
                if number in self.waiting and not self.waiting[number].done():
                    self.waiting[number].set_result((kind, body))
        except (OSError, EOFError, asyncio.CancelledError):
            pass
        except ValueError as error:
            self.cluster.complain(f"{self.address}: {error}")
        if self.writer:
            self.writer.transport.abort()
        for answer in self.waiting.values():
            if not answer.done():
                answer.set_result((self.end, b""))

    async def watch(self):
        while not self.task.done():
            await asyncio.sleep(0.25)
            if now() - self.heard > self.patience:
                self.end = "silent"
                self.task.cancel()
            elif now() - self.heard > 0.5:
                self.send(PING, b"")


class Cluster:
    def __init__(self, options, complain):
        """`complain(message)` is told of each answer whose CRCs are missing or wrong. No link garbles any."""
        self.complain = complain
        self.urls, self.connections, self.unreachable = options.url.split(","), {}, set()
        self.token = options.token_file and open(options.token_file).read().strip()
        self.tls = options.tls_ca and ssl.create_default_context(cafile=options.tls_ca)
        if self.tls:
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.source, self.patience = (options.source, 0), options.patience
        self.threads = concurrent.futures.ThreadPoolExecutor(64)
        self.preferred = random.choice(self.urls)

    def connection(self, address, lane):
        key = address, lane
        if key not in self.connections or self.connections[key].task.done():
            self.connections[key] = Connection(self, address, 60 if lane.startswith("stale") else self.patience)
        return self.connections[key]

    def request(self, method, url, body, timeout, urls=None):
        """Half of the requests carry CRCs, which are optional on loopback. Each URL that is tried is added to `urls`."""
        headers, has_crcs = {"Content-Type": "application/json"}, "/_emulator/" not in url and random.random() < 0.5
        body = body.encode() if isinstance(body, str) else body
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        for _ in range(50):  # as many as curl follows
            parts = urllib.parse.urlsplit(url)
            target = parts._replace(scheme="", netloc="").geturl()
            if urls is not None:
                urls.append(url)
            if has_crcs:
                headers |= crc_headers(method, target, body or b"")
            link = (http.client.HTTPSConnection(parts.netloc, timeout=2, context=self.tls, source_address=self.source)
                    if parts.scheme == "https" else http.client.HTTPConnection(parts.netloc, timeout=2, source_address=self.source))
            try:
                link.connect()
                link.sock.settimeout(timeout)
                link.request(method, target, body, headers)
                reply = link.getresponse()
                data = reply.read()
            except (OSError, http.client.HTTPException):
                return "disconnected", b""
            finally:
                link.close()
            try:
                data = checked_body(reply, data, headers["tidewell-head-crc32c"]) if has_crcs else data
            except ValueError as error:
                self.complain(f"{method} {url}: {error}: {reply.status} {data[:200]}")
                return "disconnected", b""
            if reply.status < 300:
                return "ok", data
            if reply.status != 307:
                return json.loads(data)["code"] if data.startswith(b'{"') else f"http_{reply.status}", data
            url = urllib.parse.urljoin(url, reply.headers["Location"])
        return "redirect_loop", b""

    async def http(self, method, path, body=None, timeout=25, base=None, urls=None):
        url = base or self.preferred
        code, data = await asyncio.get_running_loop().run_in_executor(
            self.threads, self.request, method, url + path, None if body is None else json.dumps(body), timeout, urls)
        if code in ("disconnected", "unavailable") and url == self.preferred:
            self.preferred = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
        return code, data


def marks_of(state):
    return [state["generation"], state["ingested_lsn"], int(state["digest"], 16),
            state["durable_lsn"], int(state["durable_digest"], 16), state["horizon_lsn"]]


async def pause(seconds):
    await asyncio.sleep(seconds * random.uniform(0.3, 1.7))


# ---------------------------------------------------------------- the clients

class Life:
    """The clients of one incarnation of a tenant."""

    def __init__(self, session, name, incarnation, shape):
        self.session, self.cluster = session, session.cluster
        self.name, self.incarnation, self.shape = name, incarnation, SHAPES[shape]
        self.route, self.answered, self.lost, self.over = None, 0, True, False
        self.ingested, self.durable, self.horizon = (0, 0), (0, 0), 0
        self.tips, self.acknowledged, self.born = collections.deque(maxlen=2000), collections.deque(maxlen=40), now()
        self.lag, self.packs = random.choice((0.1, 1, 3, 8)), random.choice((0, 0.5, 0.5, 1))
        self.positions, self.last_child, self.resends = [0], {}, random.random() < 0.4
        self.clock, self.dates = random.choice(("owner's", "owner's", "writer's", "writer's", "erratic")), []

    def note(self, event, **fields):
        self.session.note(event, tenant=self.name, incarnation=self.incarnation, **fields)

    def learn(self, marks):
        if marks[0] >= self.answered:
            fresh, ingested = marks[0] > self.answered, (marks[1], marks[2])
            self.answered, self.ingested = marks[0], ingested if fresh else max(ingested, self.ingested)
            if not self.tips or self.tips[-1][1] != self.ingested[0]:
                self.tips.append((now(), self.ingested[0]))
        self.durable, self.horizon = max(self.durable, (marks[3], marks[4])), max(self.horizon, marks[5])
        if self.durable[0] > self.positions[-1]:
            self.positions.append(self.durable[0])

    def take_route(self, route):
        if route["incarnation"] != self.incarnation or route["generation"] < self.answered:
            return
        if self.route and self.route["server"] != route["server"] and self.session.writing:
            self.session.spawn(self.haunt(self.route, self.ingested))
        self.route = route

    async def call(self, event, kind, wait_ms, body, stale=None, /, **fields):
        """Sends one frame and records it. A `stale` route stands for a client that missed a move."""
        while not self.route and not self.over:
            await pause(0.05)
        route = stale or self.route
        if not route:
            return {"code": "no_route"}
        named = route["generation"] if stale else max(route["generation"], self.answered)
        target = bytes([len(self.name)]) + self.name.encode() + struct.pack("<QQI", self.incarnation, named, wait_ms)
        packed = kind == READ and random.random() < self.packs
        lane = ("stale" if stale else "read" if kind == READ else "bulk" if len(body) > 1 << 18 else "log")
        if "abandoned_after" in fields:  # the client goes away while the server works on it
            connection = Connection(self.cluster, route["address"], 60)
            asyncio.get_running_loop().call_later(fields["abandoned_after"], connection.task.cancel)
        else:
            connection = self.cluster.connection(route["address"], lane)
        fields.update(named=named, server=route["server"], stale=bool(stale), began=now(), code="ok", wait_ms=wait_ms)
        answer, data = await connection.call(kind, target + body, 60 if stale else 25 + 2 * wait_ms / 1000, ACCEPT_PACKED * packed)
        fields["ended"] = now()
        if answer == 0x82:
            try:
                fields.update(decode_pages(data, packed))
            except (ValueError, IndexError, struct.error) as error:
                fields.update(code="malformed", message=str(error), body=data[:20000].hex())
        elif answer == 0x83:
            fields["marks"] = struct.unpack("<6Q", data)
        elif answer == 0xff:
            fields["code"] = CODES[data[0]]
            if data[1]:
                fields["marks"] = struct.unpack("<6Q", data[2:50])
            if fields["code"] not in ("not_yet_ingested", "below_horizon"):
                fields["message"] = data[2 + 48 * data[1]:].decode()[:160]
        else:
            fields["code"] = answer
        self.note(event, **fields)
        if not stale:
            if "marks" in fields:
                self.learn(fields["marks"])
            if fields["code"] in ("disconnected", "silent") and "abandoned_after" not in fields:
                self.cluster.unreachable.add(route["server"])
            if fields["code"] not in ("ok", "below_horizon", "conflict"):
                self.lost = True
                await pause(0.1)
        return fields

    def date(self):
        """The time for a new append, or None to leave it to the owner."""
        if self.clock == "owner's":
            return None
        error_ms = random.choices((0, -5000, 5000, -400 * 86_400_000, 400 * 86_400_000), (1000, 10, 10, 0.3, 0.3))[0]
        self.dates.append(int(now() * 1000) + error_ms * (self.clock == "erratic"))
        return self.dates[-1]

    async def append(self, previous, stale=None, rival=False, **fields):
        seed, dated = self.resends and not stale and not rival and self.last_child.get(previous) or (random.getrandbits(62) + 1, self.date())
        entries = entries_of(seed, self.shape, previous[0])
        data, digest = encode(entries, previous[1], dated)
        mark = entries[-1][0], digest
        if self.last_child.get(previous) != (seed, dated):
            self.note("sent", previous=previous, mark=mark, seed=seed, dated=dated, began=now())
        if not stale and not rival:
            self.last_child[previous] = seed, dated
        fields.update(mark=mark, previous=previous, bytes=len(data))
        if random.random() < 0.02 and self.route and not stale and not rival and len(data) < 1 << 20:
            body = {"prev_lsn": previous[0], "prev_digest": f"{previous[1]:016x}", "entries": as_json(entries, dated)}
            answer = await self.post("append", "log", body, stale=False, form="http", **fields)
        else:
            answer = await self.call("append", APPEND, 2000, struct.pack("<QQQ", *previous, digest) + data, stale, form="binary", **fields)
        if answer["code"] == "ok" and not stale:
            self.acknowledged.append(mark)
        return answer

    def bad_append(self, previous):
        """Log that must never be ingested. It is not in the model, so any trace of it is a violation."""
        entries = entries_of(random.getrandbits(62), self.shape, previous[0])
        flaw = random.choice(("garbled", "garbled", "wrong digest", "bad change", "bad order", "wrong history"))
        if flaw == "bad change":
            entries[-1][1].append((0, struct.pack("<BH", random.randint(1, 3), PAGE - 7) + bytes(8)))
        if flaw == "bad order":
            entries.append((entries[-1][0], entries[-1][1][:1]))
        if flaw == "wrong history":
            previous = previous[0], previous[1] ^ 1
        data, digest = encode(entries, previous[1])
        if flaw == "garbled":
            at = random.randrange(len(data))
            data = data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1:]
        body = struct.pack("<QQQ", *previous, digest ^ (flaw == "wrong digest")) + data
        return self.call("bad_append", APPEND, 2000, body, flaw=flaw, bytes=len(data))

    def query(self):
        return f"incarnation={self.incarnation}&generation={max(self.answered, self.route['generation'])}"

    async def post(self, event, path, request, /, direct=True, **fields):
        """Sends one HTTP request that is answered with the tenant's state, and records it."""
        base, query, began = self.route["url"] if direct else None, "?" + self.query() if direct else "", now()
        urls = []
        code, data = await self.cluster.http("POST", f"/v1/tenants/{self.name}/{path}{query}", request,
                                             8 if event == "append" else 25, base, urls)
        state = json.loads(data) if data.startswith(b"{") else {}
        fields.update(began=began, ended=now(), code=code, http=True, routed_to=self.route["server"], **named_version(urls))
        if state.get("incarnation") == self.incarnation and "digest" in state:
            fields.update(marks=marks_of(state), server=state["server"], version=state["version"])
            self.learn(fields["marks"])
        else:
            fields["message"] = data.decode()[:200]
        self.note(event, **fields)
        return fields

    def flush(self, mark, stale=None):
        return self.call("flush", FLUSH, 5000, struct.pack("<QQ", *mark), stale, mark=mark)

    def look(self):
        return self.call("watch", WATCH, 0, bytes(8), above=0)

    def read(self, aim, lsn, pages, wait_ms=1000, stale=None):
        body = struct.pack(f"<{1 + len(pages)}Q", lsn, *pages)
        return self.call("read", READ, wait_ms, body, stale, aim=aim, lsn=lsn, pages=pages)

    def some_pages(self):
        count = random.choice((256, 255, 100)) if random.random() < (0.3 if self.shape in BULK_READ else 0.004) else random.choice((1, 1, 1, 2, 4, 12))
        if random.random() < 0.3:  # in a row, and partly never written
            first = random.randrange(self.shape.pages + 2)
            return [page_number(first + step) for step in range(count)]
        pages = [skewed_page(random, self.shape) for _ in range(count)]
        return random.choices(pages[:1 + count // 4], k=count) if random.random() < 0.2 else pages

    def some_position(self, aims=None):
        aim = random.choice(aims) if aims else random.choices(
            ["tip", "recent", "late", "past", "durable", "ahead", "horizon", "below"], [25, 10, 15, 25, 8, 3, 9, 5])[0]
        tip, first = self.ingested[0], bisect.bisect_left(self.positions, self.horizon)
        if aim == "late":
            index = bisect.bisect_left(self.tips, (now() - self.lag * random.uniform(0.9, 1),))
            return aim, min(tip, self.tips[max(index - 1, 0)][1]) if self.tips else 0
        past = self.positions[random.randrange(first, len(self.positions))] if first < len(self.positions) else 0
        return aim, min(LAST, max(0, {
            "tip": tip, "recent": tip - random.randrange(1500), "durable": self.durable[0],
            "past": max(self.horizon, past - random.randrange(3000)),
            "ahead": tip + random.choice((1, 1, 50, 2**50)), "horizon": self.horizon + random.choice((0, 0, 1)),
            "below": self.horizon - random.choice((1, 1, 1000, self.horizon))}[aim]))

    def busy(self):
        return self.session.writing and not self.over

    async def writer(self):
        while self.busy():
            mischief = random.random() / (0.2 if self.shape.pause > 1 else 0.02)
            if mischief < 0.4:
                self.session.spawn(self.bad_append(self.ingested))
            elif mischief < 0.7:
                self.session.spawn(self.append(self.ingested, rival=True))
            elif mischief < 1:
                await self.append(self.ingested, rival=True, abandoned_after=random.choice((0.003, 0.01, 0.05, 0.3)))
            if mischief < 1:
                await asyncio.sleep(random.choice((0, 0.001, 0.02)))
            answer = await self.append(self.ingested)
            if answer["code"] != "ok":
                await self.look()
            elif random.random() < 0.01:
                self.session.spawn(self.flush(random.choice((answer["mark"], random.choice(self.acknowledged)))))
            await pause(self.shape.pause)

    async def watcher(self):
        while self.busy():
            await self.call("watch", WATCH, 3000, struct.pack("<Q", self.durable[0]), above=self.durable[0])

    async def reader(self, number):
        """Most readers of a hot tenant stay near the tip, as computes and replicas do."""
        aims = self.shape in (SHAPES["hot"], SHAPES["steady"]) and number and (["tip"], ["tip", "tip", "late"], ["late"])[number % 3]
        while self.busy():
            aim, lsn = self.some_position(aims)
            await self.read(aim, lsn, self.some_pages(), 200 if aim == "ahead" else 1000)
            await pause(self.shape.read_pause * self.session.options.slowness)

    async def historian(self):
        while self.busy():
            await pause(max(3, 5 * self.shape.read_pause))
            if self.route:
                unix_ms = int(1000 * (now() - (now() - self.born) * random.random() ** 2))
                if self.dates and random.random() < 0.5:
                    unix_ms = random.choice(self.dates[-random.choice((3, 100, 10**6)):]) + random.randint(-1, 2)
                query, began = f"unix_ms={unix_ms}", now()
                if random.random() < 0.3:
                    query, unix_ms = f"unix_seconds={unix_ms // 1000}", unix_ms // 1000 * 1000 + 999
                code, data = await self.cluster.http("GET", f"/v1/tenants/{self.name}/lsn-at?{query}&incarnation={self.incarnation}")
                self.note("lsn_at", unix_ms=unix_ms, began=began, ended=now(), code=code,
                          **({"found": json.loads(data)} if code == "ok" else {"message": data.decode()[:300]}))

    async def http_reader(self):
        """Knows a bare position, and goes through any controller."""
        while self.busy():
            (aim, lsn), page, began = self.some_position(), skewed_page(random, self.shape), now()
            code, data = await self.cluster.http("GET", f"/v1/tenants/{self.name}/pages/{page}?lsn={lsn}&wait_ms=200",
                                                 base=random.choice(self.cluster.urls))
            self.note("http_read", aim=aim, lsn=lsn, pages=[page], wait_ms=200, began=began, ended=now(), code=code,
                      **({"got": [fingerprint(data)]} if code == "ok" else {"message": data.decode()[:200]}))
            await pause(max(0.7, 2 * self.shape.read_pause))

    async def inspector(self):
        """Asks what an operator's tools ask. Only the kind of answer is judged."""
        while self.busy():
            await pause(max(6, 10 * self.shape.read_pause))
            path, began = random.choice(("/layers?", "/layers/deleting?", "?", *[
                f"/pages/{skewed_page(random, self.shape)}/explain?wait_ms=200&lsn={self.some_position()[1]}&"] * 3)), now()
            code, data = await self.cluster.http("GET", f"/v1/tenants/{self.name}{path}incarnation={self.incarnation}")
            self.note("inspect", path=path, began=began, ended=now(), code=code, **({} if code == "ok" else {"message": data.decode()[:200]}))

    async def haunt(self, route, mark):
        """Stays with a replaced owner: writes other log there, tries to save it, and reads."""
        until = now() + 45
        while now() < until and self.busy():
            answers = await asyncio.gather(*[
                self.read(aim, lsn, self.some_pages(), 50, route) for aim, lsn in (self.some_position(), ("tip", mark[0]))
            ], self.append(mark, route))
            marks = answers[-1].get("marks")
            if answers[-1]["code"] in ("moved", "no_such_tenant") or marks and marks[0] > route["generation"]:
                return
            mark = tuple(marks[1:3]) if marks else mark
            if marks and random.random() < 0.05:
                await self.flush(mark, route)
            await pause(0.1)

    async def operator(self, raises_horizon):
        while self.busy():
            await pause(60 if self.shape.pause > 5 else 20 if self.shape is SHAPES["hot"] else 8)
            verb = random.choices(["flush", "compact", "evict", "sweep", "horizon", "migrate", "settings"], [2, 2, 3, 1, 3, 1.5, 0.5])[0]
            if not self.busy() or not self.route or verb == "horizon" and not raises_horizon or (
                    self.shape in (SHAPES["steady"], SHAPES["flood"]) and verb in ("evict", "migrate") and random.random() < 0.9):
                continue
            body = None
            if verb == "migrate":
                body = {"server": random.randrange(self.session.servers), "force": random.random() < 0.5}
            if verb == "settings":
                body = {"layer_bytes": random.choice(LAYER_BYTES), "retention": self.retention}
            if verb == "horizon":
                kept = [lsn for lsn in self.positions if lsn >= self.horizon]
                lsn = self.ingested[0] if random.random() < 0.15 else random.choice(kept[:len(kept) // 2 + 1] or [0])
                body = {"lsn": max(0, lsn - random.choice((0, 1, 33)))}
                self.note("horizon_asked", lsn=body["lsn"], began=now())
            await self.post("operate", verb, body, direct=verb in ("horizon", "settings"), verb=verb, body=body)
            self.lost |= verb == "migrate"

    async def settle(self, seconds):
        """Saves all that the owner holds."""
        until = now() + seconds
        while now() < until:
            if (await self.look())["code"] == "ok" and (await self.flush(self.ingested))["code"] == "ok":
                return
            await pause(0.1)
        self.note("stuck", why="its log could not be saved", began=now())

    async def read_back(self, seconds):
        until, pages = now() + seconds, [page_number(index) for index in range(self.shape.pages + 2)]
        while (await self.look())["code"] != "ok" and now() < until:
            pass
        middle = [random.randint(self.horizon, self.durable[0]) for _ in range(2)]
        for lsn, first in itertools.product([self.horizon, *middle, self.durable[0]], range(0, len(pages), 64)):
            while (await self.read("final", lsn, pages[first:first + 64]))["code"] not in ("ok", "below_horizon"):
                if now() > until:
                    return self.note("stuck", why="it could not be read back", began=now())
        self.note("read_back", began=now())


class Session:
    def __init__(self, options):
        self.options, self.cluster, self.servers = options, Cluster(options, self.complain), options.servers
        self.record, self.lives, self.tasks, self.writing = open(options.record, "a"), {}, set(), False

    def note(self, event, **fields):
        self.record.write(json.dumps({"event": event, **fields}, separators=(",", ":")) + "\n")

    def complain(self, message):
        self.note("bad_crc", tenant="", incarnation=0, message=message, began=now())

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.finished)
        return task

    def finished(self, task):
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.note("recorder_failed", tenant="", incarnation=0, message=repr(task.exception()))
            task.print_stack()

    async def stall_watch(self):
        """Records when this process itself was too busy to time anything."""
        while True:
            began = now()
            await asyncio.sleep(0.1)
            if now() - began > 0.7:
                self.note("stall", tenant="", incarnation=0, began=began, ended=now())

    async def router(self):
        while True:
            await pause(0.1)
            lives = {name: life for name, life in self.lives.items() if (life.lost and not life.over) or random.random() < 0.02}
            if not lives:
                continue
            down, self.cluster.unreachable, began = ",".join(map(str, self.cluster.unreachable)), set(), now()
            code, data = await self.cluster.http("POST", "/v1/routes" + (down and f"?unreachable={down}"), list(lives), 1.5)
            routes = {route.get("tenant") or route["undecided"]: route for route in json.loads(data)} if code == "ok" else None
            for name, life in lives.items() if routes is not None else ():
                life.note("route", route=routes.get(name), began=began, ended=now())
                if "generation" in routes.get(name, ()):
                    life.lost = False
                    life.take_route(routes[name])

    async def delete(self, life, purge):
        """Repeats a deletion until it is answered. A change of settings may overtake the version that it was given."""
        life.note("delete_asked", began=now(), purge=purge)
        path, refused = f"/v1/tenants/{life.name}?incarnation={life.incarnation}" + "&purge=true" * purge, [{}]
        while True:
            urls, began = [], now()
            code, data = await self.cluster.http("DELETE", path, urls=urls)
            if code == "conflict" and named_version(urls) not in refused:
                refused.append(named_version(urls))
                life.note("delete_overtaken", began=began, ended=now(), code=code, message=data.decode()[:200], **refused[-1])
            elif code in ("ok", "no_such_tenant", "conflict"):
                break
            elif code in CODES[5:]:
                self.note("delete_refused", tenant=life.name, incarnation=0, code=code, message=data.decode()[:200], began=began)
            await pause(0.5)
        life.note("deleted", code=code, began=now(), answer=json.loads(data))
        asyncio.get_running_loop().call_later(3, setattr, life, "over", True)  # its clients linger

    async def undelete(self, life):
        """The next life of a deleted tenant, or None if it was refused for good."""
        await pause(random.choice((0, 1, 6)))
        path, began, is_in_doubt = f"/v1/tenants/{life.name}", now(), False
        while True:
            code, data = await self.cluster.http("POST", path + "/undelete")
            if code == "conflict" and is_in_doubt:  # an earlier copy has succeeded
                code, data = await self.cluster.http("GET", path)
            if code in CODES[5:]:
                return life.note("undelete_refused", began=began, ended=now(), code=code, message=data.decode()[:200])
            if code == "ok":
                return self.begin(json.loads(data), life.shape_name, life.retention, began=began, undeletes=life.incarnation,
                                  as_asked=json.loads(data)["settings"]["retention"] == life.retention)
            is_in_doubt = True
            await pause(0.5)

    def begin(self, state, shape, retention, **fields):
        former, life = self.lives.get(state["tenant"]), Life(self, state["tenant"], state["incarnation"], shape)
        life.retention, life.shape_name, self.lives[life.name] = retention, shape, life
        life.note("created", shape=shape, retention=retention, marks=marks_of(state), server=state["server"], version=state["version"],
                  code="ok", ended=now(), **fields)
        if "undeletes" in fields:
            life.born, life.clock, life.dates = former.born, former.clock, list(former.dates)
            life.learn(marks_of(state))
        return life

    async def live(self, life):
        """Runs a tenant's clients until it is due to be deleted, which gives True, or until the load ends."""
        writer = self.spawn(life.writer())
        for work in [life.watcher(), life.http_reader(), life.historian(), life.inspector(),
                     life.operator(life.shape_name in ("heavy", "wide", "giant") or random.random() < 0.7),
                     *(life.reader(number) for number in range(life.shape.readers))]:
            self.spawn(work)
        until = now() + (life.shape.lifetime or 1e9) * random.uniform(0.05, 2)
        while self.writing and now() < until:
            await asyncio.sleep(0.2)
        if not self.writing:
            life.note("stopped", began=now())
            await asyncio.wait([writer], timeout=20)
            await life.settle(self.options.recovery_seconds)
        return self.writing

    async def tenant(self, name, shape):
        stem, settings, unanswered = name, None, False
        while self.writing or settings:
            retention = settings["retention"] if settings else {"seconds": 10} if shape == "flood" else random.choice(
                [{"seconds": 2592000}] * 3 + [{"seconds": random.choice((5, 40, 120))}] * 2
                + [{"positions": random.choice((3000, 50_000)), "min_seconds": random.choice((0, 20))}])
            settings, began = settings or {"layer_bytes": random.choice(LAYER_BYTES), "retention": retention}, now()
            code, data = await self.cluster.http("PUT", f"/v1/tenants/{name}", {"settings": settings})
            if code != "ok":
                self.note("create_refused", tenant=name, incarnation=0, code=code, message=data.decode()[:200], began=began,
                          ended=now(), after_unanswered=unanswered)
                unanswered |= code == "disconnected"
                if code == "conflict":  # an earlier creation that was delayed on its way may have taken the name
                    name = f"{stem}-{random.getrandbits(32):x}"
                await pause(0.5)
                continue
            state, wanted, settings = json.loads(data), settings, None
            following = self.begin(state, shape, retention, began=began, as_asked=state["settings"] == wanted)
            while following:
                life, purge = following, random.random() < 0.3
                if not await self.live(life):
                    return
                await self.delete(life, purge)
                following = not purge and not unanswered and random.random() < 0.4 and await self.undelete(life)
            if random.random() < 0.15 and not unanswered:  # this name stays deleted
                life.note("retired", began=now())
                name = f"{stem}-{random.getrandbits(32):x}"

    async def run(self):
        self.writing, loop = True, asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, setattr, self, "writing", False)
        loop.call_later(self.options.seconds, setattr, self, "writing", False)
        self.spawn(self.router())
        self.spawn(self.stall_watch())
        await asyncio.gather(*(self.tenant(f"{self.options.prefix}-{shape}{number}", shape)
                               for number, shape in enumerate(self.options.mix.split(","))))
        self.record.flush()

    async def readback(self):
        for line in open(self.options.record):
            if line.startswith(('{"event":"created"', '{"event":"delete_asked"')):
                event = json.loads(line)
                self.lives.pop(event["tenant"], None)
                if event["event"] == "created":
                    self.lives[event["tenant"]] = Life(self, event["tenant"], event["incarnation"], event["shape"])
        self.spawn(self.router())
        self.spawn(self.stall_watch())
        work = [self.spawn(life.read_back(self.options.recovery_seconds)) for life in self.lives.values()]
        await asyncio.wait(work, timeout=self.options.recovery_seconds + 20)
        for life, task in zip(self.lives.values(), work):
            if not task.done():
                life.note("stuck", why="it has no route", began=now())
        self.record.flush()


# ---------------------------------------------------------------- the judge

class Node:
    """One append in a tenant's tree. `first` and `last` number its subtree."""

    def __init__(self, mark, parent=None, seed=None, sent=0, dated=None):
        self.mark, self.lsn, self.parent, self.seed, self.sent, self.children = mark, mark[0], parent, seed, sent, []
        self.dated, self.positions = dated, []
        self.depth = parent.depth + 1 if parent else 0

    def history(self):
        """The appends that lead to this one, oldest first."""
        nodes, node = [], self
        while node.parent:
            nodes.append(node)
            node = node.parent
        return nodes[::-1]

    def leads_to(self, other):
        return self.first <= other.first <= self.last


class Model:
    """Every version of every page, in every history that was sent."""

    def __init__(self, shape, sent):
        self.root = Node((0, 0))
        self.nodes, self.versions = {(0, 0): self.root}, collections.defaultdict(list)
        for event in sent:
            parent = self.nodes.get(tuple(event["previous"]))  # an unknown one is judged where it was reported
            if parent:
                parent.children.append(Node(tuple(event["mark"]), parent, event["seed"], event["began"], event["dated"]))
                self.nodes[parent.children[-1].mark] = parent.children[-1]
        self.changes, order, stack = collections.Counter(), [], [(self.root, {})]
        while stack:
            node, pages = stack.pop()
            node.first = node.last = len(order)
            order.append(node)
            for lsn, changes in entries_of(node.seed, shape, node.parent.lsn) if node.parent else ():
                node.positions.append(lsn)
                for page, record in changes:  # also the versions within an entry, which only a base may show
                    pages[page] = redo(pages.get(page, ZEROS), record)
                    self.changes[("image", "patch", "add", "shift")[record[0]]] += 1
                    self.versions[page].append((lsn, fingerprint(pages[page]), node))
            stack += [(child, dict(pages) if number else pages) for number, child in enumerate(node.children)]
        for node in reversed(order[1:]):
            node.parent.last = max(node.parent.last, node.last)
        for versions in self.versions.values():
            versions.sort(key=lambda version: version[0])

    def past(self, tip, lsn, page):
        """The versions of a page at or below `lsn` in the history `tip`, newest first, as (lsn, fingerprint)."""
        versions = self.versions.get(page, ())
        for index in range(bisect.bisect_left(versions, (lsn + 1,)) - 1, -1, -1):
            if versions[index][2].leads_to(tip):
                yield versions[index][:2]
        yield 0, fingerprint(ZEROS)

    def page(self, tip, lsn, page):
        return next(self.past(tip, lsn, page))[1]

    def fits(self, tip, read):
        """The history that a read's pages are of, if that is `tip` or one that was sent on top of it."""
        stack = [tip]
        while stack:
            node = stack.pop()
            if node.lsn < read["lsn"]:
                stack += [child for child in node.children if child.sent <= read["ended"]]
            elif [self.page(node, read["lsn"], page) for page in read["pages"]] == read["got"]:
                return node
        return None


class World:
    """What the driver saw: the faults, the drains, and each index that was committed."""

    def __init__(self, path):
        self.known, self.faults, self.drains, self.commits, self.flush_seconds = bool(path), [], [], collections.defaultdict(list), 60
        self.versions, self.grace_seconds = collections.defaultdict(dict), 604800
        for event in map(json.loads, open(path) if path else ()):
            if event["event"] == "commit":
                self.versions[event["tenant"]].setdefault(event["version"], event["at"])
                if event["state"] == "live":
                    self.commits[event["tenant"], event["incarnation"]].append(event)
            elif event["event"] == "fault":
                self.faults.append(event)
            elif event["event"] == "drained":
                self.drains.append(event)
            elif event["event"] == "settings":
                self.flush_seconds, self.grace_seconds = event["max_undurable_seconds"], event["grace_seconds"]

    def spells(self, effect, servers=()):
        """When a fault had that effect on everybody, or on one of these servers."""
        return sorted((fault["began"], fault["ended"]) for fault in self.faults
                      if fault.get(effect) == "all" or set(fault.get(effect) or ()) & set(servers))


def longest_calm(spells, since, until):
    longest = 0
    for began, ended in spells:
        if began < until and ended > since:
            longest, since = max(longest, began - since), ended
    return max(longest, until - since)


class Highest:
    """The highest value that had been reported by some time, by generations up to some number."""

    def __init__(self, reports):
        self.steps = collections.defaultdict(list)
        for at, generation, value in sorted(reports):
            for steps in self.steps[generation], self.steps[None]:
                if not steps or value > steps[-1][1]:
                    steps.append((at, value, generation))

    def step(self, generation, at):
        steps = self.steps.get(generation, ())
        index = bisect.bisect_left(steps, (at,))
        return steps[index - 1] if index else (0, 0, 0)

    def reached(self, generation, value):
        """When that generation first reported at least this value."""
        steps = self.steps.get(generation, ())
        index = bisect.bisect_left(steps, value, key=lambda step: step[1])
        return steps[index][0] if index < len(steps) else NEVER

    def before(self, at, up_to=2**64):
        _, value, generation = self.step(None, at)
        if generation <= up_to:
            return value
        return max((self.step(each, at)[1] for each in self.steps if each is not None and each <= up_to), default=0)


class Verdict:
    def __init__(self):
        self.counts, self.findings, self.outages = collections.Counter(), collections.defaultdict(list), []
        self.highest = {}

    def measure(self, what, value, where):
        self.highest[what] = max(self.highest.get(what, (0, "")), (round(value, 2), where))

    def find(self, rule, event, **evidence):
        """A rule that begins with "note" is behaviour that the documents allow."""
        self.counts[f"finding {rule}"] += 1
        if len(self.findings[rule]) < 20:
            self.findings[rule].append(evidence | event)

    def violations(self):
        return sorted(rule for rule in self.findings if not rule.startswith("note"))


class Judge:
    """Judges the events of one incarnation."""

    def __init__(self, events, verdict, world, stalls=(), model=None):
        self.events, self.verdict, self.find, self.world, self.stalls = events, verdict, verdict.find, world, list(stalls)
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["event"]].append(event)
        self.created = self.of["created"][0]
        self.model = model or Model(SHAPES[self.created["shape"]], self.of["sent"])
        self.spared = [event for event in self.of["deleted"] if event["code"] == "conflict"]
        self.doomed = min((event["began"] for event in self.of["delete_asked"]), default=NEVER)
        self.deleted = min((event["began"] for event in self.of["deleted"] if event not in self.spared), default=NEVER)
        self.reports = [event for event in events if "marks" in event and self.knows(event)]
        self.answers = [(e["marks"][0] if "marks" in e else e["generation"], e) for e in events if "marks" in e or "generation" in e]
        self.answered = Highest((event["ended"], 0, generation) for generation, event in self.answers)
        self.ingested, self.durable, self.horizon = (
            Highest((e["ended"], e["marks"][0], e["marks"][field]) for e in self.reports) for field in (1, 3, 5))
        self.sent = Highest((e["began"], 0, e["mark"][0]) for e in self.of["sent"])
        self.asked = Highest((e["began"], 0, e["lsn"]) for e in self.of["horizon_asked"])
        self.stopped = min([self.doomed, *(event["began"] for event in self.of["stopped"])])
        self.commits = world.commits[self.created["tenant"], self.created["incarnation"]]
        self.stored = {field: Highest((commit["at"], 0, commit[field]) for commit in self.commits)
                       for field in ("generation", "durable", "horizon")}
        # Of each generation: its longest history, and the durable mark that it must have inherited.
        self.tips, saved, self.timelines = {}, {}, {}
        for event in self.reports:
            for table, field in (self.tips, 1), (saved, 3):
                node = self.node(event, field)
                table[event["marks"][0]] = max(table.get(event["marks"][0], node), node, key=lambda n: n.lsn)
        self.inherited, self.saved = {}, self.model.root
        for generation in sorted({generation for generation, _ in self.answers}):
            self.inherited[generation] = self.saved
            self.saved = max(self.saved, saved.get(generation, self.saved), key=lambda n: n.lsn)
            self.tips.setdefault(generation, self.inherited[generation])

    def node(self, event, field):
        return self.model.nodes.get(tuple(event["marks"][field:field + 2]))

    def knows(self, event):
        known = all(node and node.sent <= event["ended"] for node in (self.node(event, 1), self.node(event, 3)))
        if not known:
            self.find("marks of log that was never sent to this tenant", event)
        return known

    def horizon_allowed(self, at):
        retention = self.created["retention"]
        trailing = min(self.sent.before(at) - retention.get("positions", 0),
                       self.sent.before(at - retention.get("seconds", retention.get("min_seconds")) + 1))
        return max(self.asked.before(at), trailing, 0)

    def judge(self):
        owners = {}
        for generation, event in self.answers:
            if generation < event.get("named", 0):
                self.find("a generation answered a request that named a higher one", event)
            if owners.setdefault(generation, event["server"]) != event["server"]:
                self.find("two servers answered in one generation", event)
            if self.world.known and generation > self.stored["generation"].before(event["ended"]):
                self.find("a generation answered before it was in the index", event)
        for event in self.reports:
            self.judge_marks(event)
        self.judge_fence()
        for event in self.events:
            if "code" in event:
                self.verdict.counts[f"{event.get('verb', event['event'])} {event['code']}"] += 1
                self.judge_refusal(event)
            if "named_version" in event:
                self.judge_version(event)
            if "got" in event:
                self.judge_pages(event)
        for event in self.of["route"]:
            self.judge_route(event)
        for event in self.of["stuck"]:
            self.find("a tenant did not recover", event)
        for event in self.of["lsn_at"]:
            self.judge_lsn_at(event)
        for event in self.of["undelete_refused"]:
            if event["ended"] < self.doomed + self.world.grace_seconds or event["code"] != "no_such_tenant":
                self.find("an undelete was refused for good within the grace period", event)
        if not self.created["as_asked"]:
            self.find("a creation succeeded with other settings than it asked for", self.created)
        if self.world.known:
            self.judge_commits()
            self.judge_delays()
            self.judge_progress()
        self.verdict.counts.update({f"changes {kind}": count for kind, count in self.model.changes.items()})
        self.verdict.counts.update({"incarnations": 1, "generations": len(self.tips), "tenants read back": len(self.of["read_back"])})

    def judge_marks(self, event):
        generation, began, horizon = event["marks"][0], event["began"], event["marks"][5]
        ingested, durable, named = self.node(event, 1), self.node(event, 3), self.model.nodes.get(tuple(event.get("mark", ())))
        done = event["code"] == "ok"
        self.verdict.counts["marks checked"] += 1
        for rule, holds in [
            ("marks are out of order", durable.leads_to(ingested) and horizon <= durable.lsn),
            ("one generation had two histories", ingested.leads_to(self.tips[generation])),
            ("ingested fell within a generation", ingested.lsn >= self.ingested.step(generation, began)[1]),
            ("durable fell", durable.lsn >= self.durable.before(began, generation)),
            ("two different logs were called durable", durable.leads_to(self.saved)),
            ("a generation lacks log that an earlier one called durable", self.inherited[generation].leads_to(ingested)),
            ("the horizon fell", horizon >= self.horizon.before(began, generation)),
            ("the horizon rose further than was asked or retained", horizon <= self.horizon_allowed(event["ended"])),
            ("an acknowledgement lacks its append", not (done and event["event"] == "append" and named) or named.leads_to(ingested)),
            ("a flush did not save what it named", not (done and event["event"] == "flush" and named) or named.leads_to(durable)),
            ("a deleted tenant saved new log", durable.sent < self.deleted),
            ("durable or the horizon was reported before its commit", not self.world.known or (
                durable.lsn <= self.stored["durable"].before(event["ended"]) and horizon <= self.stored["horizon"].before(event["ended"]))),
            ("an append that named the ingested mark was a conflict", not (event["code"] == "conflict" and event["event"] == "append")
             or tuple(event["previous"]) != ingested.mark),
            ("a flush of a recent mark of this history was a conflict", not (event["code"] == "conflict" and event["event"] == "flush" and named)
             or not named.leads_to(ingested) or durable.depth - named.depth >= 32 or named.lsn > self.ingested.step(generation, began)[1]),
            ("a watch was answered early with no news", not (done and event["event"] == "watch") or durable.lsn > event["above"] or generation > event["named"]
             or event["ended"] - began >= event["wait_ms"] / 1000 * 0.9),
            ("a horizon was confirmed but not raised", not (done and event.get("verb") == "horizon") or horizon >= event["body"]["lsn"]),
        ]:
            if not holds:
                self.find(rule, event)

    def judge_fence(self):
        copies = collections.Counter(tuple(event["mark"]) for event in self.of["append"])
        for event in self.of["append"]:
            node = self.model.nodes.get(tuple(event["mark"]))
            if event["code"] in ("overloaded", "conflict") and node and copies[node.mark] == 1 and not event.get("http"):
                if any(node.leads_to(tip) for tip in self.tips.values()):
                    self.find("a refused append was applied", event)
            if event["code"] != "ok" or not node or "marks" not in event:
                continue
            self.verdict.counts[f"appends acknowledged, {event['form']}"] += 1
            self.verdict.measure("largest acknowledged append, MB", event["bytes"] / 1e6, event["tenant"])
            generation = event["marks"][0]
            self.verdict.counts["acknowledged appends that were lost"] += not node.leads_to(self.saved) and self.doomed == NEVER
            if generation < self.answered.before(event["began"]) and copies[node.mark] == 1:
                self.verdict.counts["appends that a replaced owner took"] += 1
                if node.leads_to(self.saved) or any(node.leads_to(tip) for later, tip in self.tips.items() if later > generation):
                    self.find("a replaced owner's write became visible", event)

    def judge_pages(self, read):
        lsn, began, counts = read["lsn"], read["began"], self.verdict.counts
        generation, flags, newest = read.get("generation"), read.get("flags", ()), self.answered.before(began)
        if generation is None and read["ended"] > self.doomed:
            return  # a bare name may mean the next tenant by now
        counts.update({"reads checked": 1, f"reads checked, aimed at {read['aim']}": 1, "pages checked": len(read["pages"]),
                       "pages that waited for the store": sum(flag & FROM_STORE for flag in flags)})
        tips = [self.tips[generation]] if generation else [self.saved, *(tip for g, tip in self.tips.items() if g >= newest)]
        if lsn > self.sent.before(read["ended"]):
            return self.find("a position was answered before it was sent", read)
        history = next(filter(None, (self.model.fits(tip, read) for tip in tips)), None)
        if not history:
            return self.find("wrong bytes", read, wanted=[self.model.page(tips[0], lsn, page) for page in read["pages"]])
        replaced, up_to = bool(generation) and generation < newest, generation or 2**64
        counts["reads that a replaced owner answered"] += replaced
        called_durable = flags and not all(flag & ABOVE_DURABLE for flag in flags)
        counts["reads of 100 pages or more"] += len(read["pages"]) >= 100
        counts["reads with a page twice"] += len(set(read["pages"])) < len(read["pages"])
        counts["reads by HTTP"] += generation is None
        if called_durable and self.world.known and lsn > self.stored["durable"].before(read["ended"]):
            self.find("pages were called durable before their commit", read)
        for page, base in zip(read["pages"], read.get("bases", ())):
            if base:
                self.judge_base(read, history, page, *base, self.horizon.before(began, up_to))
        if tips[0] is not self.saved or not generation:
            if (called_durable or lsn <= self.durable.before(began)) and not self.model.fits(self.saved, read):
                if called_durable or lsn <= self.durable.before(began, up_to):
                    self.find("a durable position was read with other bytes than were saved", read)
                else:
                    self.find("a replaced owner gave other bytes for a position that is durable at its successor",
                              read, durable=self.durable.before(began), newest=newest)
        if lsn < self.horizon.before(began, up_to):
            self.find("a read below the horizon was answered", read, horizon=self.horizon.before(began, up_to))
        elif lsn < self.horizon.before(began):
            self.find("a replaced owner answered below its successor's horizon", read, horizon=self.horizon.before(began))
        if began > self.deleted:
            self.find("a replaced owner served a deleted tenant", read, deleted=self.deleted)

    def judge_base(self, read, history, page, base, changes, horizon):
        self.verdict.counts.update({"packed pages checked": 1, "packed pages with changes above the base": changes > 0,
                                    "packed pages with changes, above a horizon": changes > 0 and horizon > 0})
        replaced_at, seen = NEVER, None
        for lsn, version in itertools.islice(self.model.past(history, read["lsn"], page), changes + 300):
            if version == base:
                if replaced_at > horizon and replaced_at != lsn:
                    return
                seen = seen or (lsn, replaced_at)
            replaced_at = lsn
        if not seen:
            self.find("a packed page's base was never a version of the page", read, page=page)
        elif seen[1] <= horizon:
            self.find("a packed page's base was replaced at or below the horizon", read, page=page, base_lsn=seen[0],
                      replaced_at=seen[1], horizon=horizon)
        else:
            self.find("a packed page's base was a state in the middle of an entry", read, page=page, base_lsn=seen[0])

    def timeline(self, tip, generation):
        """The entries of a history as (lsn, earliest, latest): the bounds of their times, in milliseconds."""
        if (tip, generation) not in self.timelines:
            entries, jumps = [], self.world.spells("misleads")
            for node in tip.history():
                if node.dated:
                    entries += [(lsn, at := time_of(node.dated, number), at) for number, lsn in enumerate(node.positions)]
                    continue
                # The owner dated it after it was first sent, and before it was reported for the last time as new.
                taken = min(self.ingested.reached(generation, node.lsn), self.durable.reached(None, node.lsn) if node.leads_to(self.saved) else NEVER)
                is_misled = any(began < taken and ended > node.sent for began, ended in jumps)
                bounds = (0, NEVER) if is_misled else (1000 * node.sent - CLOCK_SLACK_MS, 1000 * taken + CLOCK_SLACK_MS)
                entries += [(lsn, *bounds) for lsn in node.positions]
            self.timelines = {(tip, generation): entries}
        return self.timelines[tip, generation]

    def histories(self, event):
        """Each history, with its generation, that the owner which answered may have held."""
        newest = self.answered.before(event["began"])
        for generation in [event["found"]["generation"]] if "found" in event else [*(g for g in self.tips if g >= newest), 2**64]:
            if generation in self.tips:
                stack = [self.tips[generation]]
            else:  # no other answer came from it, so it holds some extension of what was durable
                durable = self.durable.before(event["began"], generation)
                stack = [next((node for node in self.saved.history() if node.lsn == durable), self.model.root)]
            while stack:
                yield (node := stack.pop()), generation
                stack += [child for child in node.children if child.sent <= event["ended"]]

    def lsn_at_fault(self, event, tip, generation):
        """What is wrong with an answer of lsn-at, if the owner held that history."""
        asked, began, entries = event["unix_ms"], event["began"], self.timeline(tip, generation)
        held = max(self.ingested.step(generation, began)[1], self.durable.before(began, generation))
        surely = max((lsn for lsn, _, latest in entries if latest <= asked and lsn <= held), default=0)
        lowest_horizon = self.horizon.before(began, generation)
        highest_horizon = self.stored["horizon"].before(event["ended"]) if self.world.known else self.horizon_allowed(event["ended"])
        if event["code"] == "below_horizon":
            is_unborn = not surely and (asked <= 1000 * self.created["ended"] + CLOCK_SLACK_MS or self.world.spells("misleads"))
            return None if surely < highest_horizon or is_unborn else "refused a time whose entry is above the horizon"
        if event["code"] == "conflict":
            # An owner's clock does not go back unless it is made to jump.
            later = next((lsn for lsn, earliest, latest in entries if lsn > lowest_horizon and latest > asked and earliest in (0, latest)), NEVER)
            last = max((lsn for lsn, earliest, _ in entries if earliest <= asked), default=0)
            return None if later < last or any(not earliest for _, earliest, _ in entries) else "reported a conflict among times that are in order"
        found = event["found"]["lsn"]
        if found and not any(lsn == found and earliest <= asked for lsn, earliest, _ in entries) or found > self.sent.before(event["ended"]):
            return "gave a position that is no entry dated by then"
        if found < surely:
            return "passed over a later entry that is dated by then"
        if any(highest_horizon < lsn < found and earliest > asked for lsn, earliest, _ in entries):
            return "hid that an earlier entry is dated later"
        if found < lowest_horizon:
            return "gave a position below the horizon"
        if generation < self.answered.before(began):
            return "was answered by a replaced owner"
        return None if event["found"]["exact"] else "called its answer inexact"

    def judge_lsn_at(self, event):
        if event["code"] not in ("ok", "conflict", "below_horizon") or event["ended"] > self.doomed:
            return
        self.verdict.counts["lsn-at checked"] += 1
        first = None
        for tip, generation in self.histories(event):
            if not (fault := self.lsn_at_fault(event, tip, generation)):
                return
            first = first or fault
        self.find(f"lsn-at {first}", event)

    def judge_version(self, event):
        """A change is given the present version, is refused only if that has passed, and raises it."""
        named, stored = event["named_version"], self.world.versions[event["tenant"]]
        self.verdict.counts["versions checked"] += 1
        if any(e.get("version", 0) > named and e["ended"] < event["began"] for e in [self.created, *self.of["operate"]]):
            self.find("a change was redirected to a version that had been reported as passed", event)
        if event["code"] == "conflict" and self.world.known and not any(version > named and at < event["ended"] for version, at in stored.items()):
            if not any(commit["version"] == named for commit in self.commits):
                return  # it is the version of a later tenant of the name
            self.find("a change that named the present version was a conflict", event)
        if event["code"] == "ok" and event.get("version", NEVER) <= named:
            self.find("a change did not raise the version", event)

    def judge_undelete(self, former):
        """This incarnation must begin with just what `former` had when it was deleted."""
        marks, node = self.created["marks"], former.node(self.created, 3)
        retired = [event["answer"].get("retired_lsn") for event in former.of["deleted"] if event["code"] == "ok"]
        self.verdict.counts["undeletes checked"] += 1
        if not node or not former.saved.leads_to(node) or node.sent > former.deleted or marks[1:3] != marks[3:5]:
            self.find("an undelete did not bring back the saved log", self.created, saved=former.saved.mark)
        if retired and retired != [marks[3]]:
            self.find("an undelete did not end at the deletion's retired_lsn", self.created, retired=retired)
        if marks[5] < former.horizon.before(NEVER):
            self.find("the horizon fell", self.created)

    def bequest(self, created):
        """The events that an undeleted tenant takes over: the appends up to its first mark, and the horizons asked for."""
        marks = {node.mark for node in (self.node(created, 3) or self.saved).history()}
        return [event for event in self.of["sent"] if tuple(event["mark"]) in marks] + self.of["horizon_asked"]

    def judge_commits(self):
        for commit in self.commits:
            node = self.model.nodes.get((commit["durable"], commit["digest"]))
            self.verdict.counts["commits checked"] += 1
            if not node or not (node.leads_to(self.saved) or self.saved.leads_to(node)):
                self.find("an index held log that is not the saved history", commit)
        positions, limit = [commit["durable"] for commit in self.commits], self.world.flush_seconds
        for event in self.of["append"]:
            if event["code"] != "ok" or "marks" not in event:
                continue
            if event["marks"][0] < self.stored["generation"].before(event["began"]):
                self.verdict.counts["appends that were taken after a later generation was in the index"] += 1
            for commit in self.commits[(index := bisect.bisect_left(positions, event["mark"][0])):index + 1]:
                if commit["generation"] == event["marks"][0] and commit["at"] - event["ended"] > limit:
                    late = longest_calm(self.world.spells("hinders", [event["server"]]), event["ended"], commit["at"]) - limit
                    self.verdict.measure("seconds beyond --max-undurable-seconds", late, f"{event['tenant']} at {event['ended']}")
                    if late > 2 * SLACK:  # the store always has errors and stalls
                        self.find("log stayed unsaved for too long although nothing was wrong", event, saved=commit["at"])

    def judge_delays(self):
        """No request may outlast its documented bound, unless its server or its link was stopped."""
        spells = {}
        for event in self.events:
            if "named" not in event or "abandoned_after" in event or event["code"] == "disconnected":
                continue
            wait, took = event["wait_ms"] / 1000, event["ended"] - event["began"]
            bound = wait + (max(wait, 10) + max(wait, 1) + 1 if event["event"] == "read" else 0)
            self.verdict.counts["requests timed"] += 1
            if took <= bound + 0.5 and event["code"] != "silent":
                continue
            if event["server"] not in spells:
                spells[event["server"]] = sorted(self.world.spells("silences", [event["server"]]) + self.stalls)
            if event["code"] == "silent":
                if longest_calm(spells[event["server"]], event["ended"] - 5, event["ended"]) >= 4.99:
                    self.find("note: a server without a fault answered no ping for 4 s", event)
                continue
            late = longest_calm(spells[event["server"]], event["began"], event["ended"]) - bound
            self.verdict.measure(f"seconds beyond the bound of a {event['event']}", late, f"{event['tenant']} at {event['began']}")
            if late > SLACK:
                self.find("a request outlasted its documented bound", event, bound=bound, took=took)

    def judge_progress(self):
        """While its server, the store and the controller have no fault, a tenant is read, takes log and saves it."""
        owners = sorted((e["began"], e.get("server", (e.get("route") or {}).get("server"))) for e in self.events
                        if "named" in e and not e["stale"] or "generation" in (e.get("route") or ()))
        start, end = self.created["ended"], self.stopped
        if end == NEVER:
            end = max(event.get("ended", 0) for event in self.events)
        served = {kind: [e["ended"] for e in self.of[kind] if e["code"] in ("ok", "below_horizon") and not e["stale"]] for kind in ("read", "append")}
        served["flush"] = [at for at, _, _ in self.durable.steps[None]]
        for kind, times in served.items():
            times = [start, *sorted(at for at in times if start < at < end), end]
            allowed = PATIENCE + self.world.flush_seconds * (kind == "flush") + 2 * SHAPES[self.created["shape"]].pause
            for since, until in zip(times, times[1:]):
                if until - since > 2:
                    servers = {server for _, server in owners[max(0, bisect.bisect_left(owners, (since,)) - 1):bisect.bisect_left(owners, (until,))]}
                    calm = longest_calm(sorted(self.world.spells("hinders", servers) + self.stalls), since, until)
                    self.verdict.measure(f"seconds without a fault and without a {kind}", calm, f"{self.created['tenant']} from {since}")
                    if calm > allowed:
                        self.find("a tenant made no progress although nothing was wrong", {"tenant": self.created["tenant"],
                                  "kind": kind, "since": since, "until": until, "calm": calm, "servers": sorted(servers)})
        for event in self.of["read"]:  # reads of what only the store has must go on too
            if event["code"] in ("unavailable", "overloaded", "timeout") and not event["stale"] and event["ended"] < end:
                if longest_calm(self.world.spells("hinders", range(99)), event["began"] - 25, event["ended"]) >= 25:
                    self.find("note: a read was refused as overloaded after 25 s without any fault" if event["code"] == "overloaded"
                              else "a read was not served although the store and its server had had no fault for 25 s", event)

    def judge_refusal(self, event):
        code, reading = event["code"], "pages" in event
        if event.get("ended", self.doomed) >= self.doomed and event["event"] not in ("read", "append", "flush", "watch"):
            return
        if event["event"] == "bad_append" and code == "ok":
            self.find("a garbled or invalid append was acknowledged", event)
        elif event["event"] == "bad_append" and code == "invalid":
            if event["flaw"] in ("wrong digest", "wrong history"):
                self.find("a well-formed append was called invalid", event)
        elif code == "malformed":
            self.find("a response broke the protocol", event)
        elif code == "conflict" and event.get("verb") == "migrate" and "another request" in event["message"]:
            self.find("a move whose target failed was refused for good, as overtaken by another request", event)
        elif code == "conflict" and (event["event"] == "lsn_at" or "named_version" in event):
            pass  # judge_lsn_at and judge_version tell whether it is true
        elif code == "below_horizon" and not reading or code == "conflict" and "is drained" in event.get("message", ""):
            pass
        elif code == "below_horizon" and event["lsn"] >= self.horizon_allowed(event["ended"]):
            self.find("a read above the horizon was refused as below it", event, allowed=self.horizon_allowed(event["ended"]))
        elif code == "below_horizon" and self.world.known and event["lsn"] >= self.stored["horizon"].before(event["ended"]):
            self.find("a read was refused by a horizon that was not committed", event)
        elif code == "not_yet_ingested" and reading:
            if self.world.known and event["ended"] < self.doomed and "named" in event and (
                    event["named"] >= self.stored["generation"].before(event["ended"])
                    and event["lsn"] <= self.ingested.step(event["named"], event["began"])[1]):
                self.find("an acknowledged position was called not yet ingested in its own generation", event)
            if event["lsn"] <= self.durable.before(event["began"], event.get("named", 2**64)):
                self.find("a durable position was called not yet ingested", event)
            if event["ended"] - event["began"] < event["wait_ms"] / 1000 * 0.9:
                self.find("a read ahead of the log did not wait", event)
        elif code == "no_such_tenant" and event["ended"] < self.doomed:
            self.find("a living tenant was denied", event)
        elif code in ("corrupt", "unauthorized", "redirect_loop") or code.startswith("http_") or (
                code == "invalid" and event.get("verb") != "horizon" or code == "conflict" and event["event"] not in ("append", "bad_append", "flush", "deleted")):
            self.find(f"a fault caused the final refusal {code}", event)

    def judge_route(self, event):
        route = event["route"]
        self.verdict.counts["routes checked"] += 1
        if route is None:
            if event["ended"] < self.doomed:
                self.find("a living tenant had no route", event)
        elif "corrupt" in route:
            self.find("a fault caused the final refusal corrupt", event)
        elif "generation" in route and not route.get("unconfirmed"):
            if route["generation"] < self.answered.before(event["began"]):
                self.find("a confirmed route named a replaced owner", event, answered=self.answered.before(event["began"]))
            if event["began"] > self.deleted and route["incarnation"] == event["incarnation"]:
                self.find("a deleted tenant had a confirmed route", event)
            for drain in self.world.drains:
                if drain["server"] == route["server"] and drain["began"] < event["began"] and event["ended"] < drain["ended"]:
                    if longest_calm(self.world.spells("forgets"), drain["asked"], event["ended"]) >= event["ended"] - drain["asked"]:
                        self.find("a confirmed route named a drained or removed server", event, drain=drain)


def load(path):
    lives = collections.defaultdict(list)
    for line in open(path):
        event = json.loads(line)
        lives[event["tenant"], event["incarnation"]].append(event)
    return lives


def judge_file(path, world):
    gc.disable()
    verdict, judges, world, lives = Verdict(), {}, World(world), load(path)
    stalls = [(event["began"], event["ended"] + 0.5) for event in lives["", 0] if event["event"] == "stall"]
    for name, incarnation in list(lives):
        events = lives.pop((name, incarnation))
        if not incarnation:
            for event in events:
                verdict.counts[f"{event['event']} {event.get('code', '')}".strip()] += 1
                if event["event"] == "recorder_failed":
                    verdict.find("the recorder failed", event)
                elif event["event"] == "bad_crc":
                    verdict.find("an answer's CRCs were missing or wrong", event)
                elif event["event"] == "delete_refused":
                    verdict.find("a deletion got a final refusal", event)
                elif event.get("code") in CODES[5:] and not (event["code"] == "conflict" and event["after_unanswered"]):
                    verdict.find("a creation got a final refusal", event)
            continue
        former, is_undeleted = judges.pop(name, None), "undeletes" in events[0]
        judge = Judge((former.bequest(events[0]) if is_undeleted else []) + events, verdict, world, stalls)
        judge.judge()
        again = len(judge.of["created"]) - 1
        for event in judge.spared[:again]:
            verdict.find("a deletion that named the living incarnation was refused as a conflict", event)
        if is_undeleted:
            judge.judge_undelete(former)
        if former and incarnation <= max(former.tips, default=0) or again > len(judge.spared) or any(judge.created["marks"][1:]) and not is_undeleted:
            verdict.find("a name that was used again is not a new, empty tenant", judge.of["created"][-1])
        if judge.doomed != NEVER:
            judges[name] = judge
    return verdict


def check(options):
    total = Verdict()
    with concurrent.futures.ProcessPoolExecutor(4) as pool:
        for verdict in pool.map(judge_file, options.records, itertools.repeat(options.world)):
            total.counts.update(verdict.counts)
            for what, (value, where) in verdict.highest.items():
                total.measure(what, value, where)
            for rule, events in verdict.findings.items():
                total.findings[rule] += events
    print(json.dumps(dict(sorted((+total.counts).items()))))
    for what, (value, where) in sorted(total.highest.items()):
        print(f"highest: {what}: {value} ({where})")
    for rule, events in total.findings.items():
        print(f"\n{rule}: {total.counts['finding ' + rule]}", *(json.dumps(brief(event))[:900] for event in events[:3]), sep="\n  ")
    if options.json:
        with open(options.json, "w") as file:
            json.dump({"counts": +total.counts, "highest": total.highest, "findings": total.findings}, file)
    violations = [rule for rule in total.violations() if not any(text in rule for text in options.known)]
    for rule in violations:
        report(rule, total.counts[f"finding {rule}"], total.findings[rule][0])
    return bool(violations) or not total.counts["reads checked"]


def report(rule, count, first):
    """Prints the lines that scripts/check-independently gathers. A bound on time fails the check too, but a busy machine can miss one."""
    print(f"first of {rule!r}: {json.dumps(brief(first))[:700]}")
    print(f"{'missed in time' if any(words in rule for words in TIME_BOUNDS) else 'violated'}: {rule} ({count})")


def brief(event):
    return {key: value[:6] if isinstance(value, list) else value for key, value in event.items()}


def doctor(options):
    """Falsifies one answer at a time, and demands that each lie is found."""
    gc.disable()
    world, lives = World(options.world), load(options.record)
    events = max((events for (_, incarnation), events in lives.items() if incarnation and "undeletes" not in events[0]), key=lambda events: (
        any(e.get("code") == "below_horizon" for e in events), any("bases" in e for e in events), any(e["event"] == "read_back" for e in events),
        any(e["stale"] for e in events if e.get("code") == "ok" and e["event"] == "append"), -abs(len(events) - 20_000)))
    honest = Judge(events, Verdict(), world)
    honest.judge()
    model, saved = honest.model, honest.saved

    def read(event):
        return event["event"] == "read" and event["code"] == "ok" and not event["stale"]

    def pages_at(event, lsn, tip=saved):
        return [model.page(tip, lsn, page) for page in event["pages"]]

    def marked(event):
        return event["event"] == "watch" and "marks" in event and event["marks"][3] > 0

    def zombie(event):
        return event["event"] == "append" and event["code"] == "ok" and event["marks"][0] < honest.answered.before(event["began"])

    def old_base(event):
        horizon = honest.horizon.before(event["began"], event["generation"])
        readable = {version for _, version in itertools.takewhile(lambda v: v[0] > horizon, model.past(saved, event["lsn"], event["pages"][0]))}
        older = [version for _, version in itertools.islice(model.past(saved, horizon, event["pages"][0]), 2)]
        return len(older) == 2 and older[1] != older[0] and older[1] not in readable and older[1]

    def entry_near(event, side):
        """The nearest entry that is surely dated after the time asked for (1), or that precedes one surely dated by then (-1)."""
        if "found" not in event or event["ended"] > honest.doomed or (generation := event["found"]["generation"]) not in honest.tips:
            return None
        entries, held = honest.timeline(honest.tips[generation], generation), honest.ingested.step(generation, event["began"])[1]
        if side > 0:
            return next((lsn for lsn, earliest, _ in entries if earliest > event["unix_ms"] and event["found"]["lsn"] < lsn <= held), None)
        earlier = [lsn for lsn, _, latest in entries if latest <= event["unix_ms"] and lsn <= held]
        return len(earlier) > 1 and earlier[-2] > honest.stored["horizon"].before(event["ended"]) and earlier[-2]

    def calm(event):
        return longest_calm(world.spells("hinders", range(99)), event["began"] - 20, event["ended"]) >= 20

    lies = {
        "pages in another order": (lambda e: read(e) and e["got"] != e["got"][::-1], lambda e: e.update(got=e["got"][::-1])),
        "a page too few": (lambda e: read(e) and len(e["got"]) > 1, lambda e: e.update(got=e["got"][:-1])),
        "a base from below the horizon": (lambda e: read(e) and e["aim"] == "horizon" and old_base(e),
                                          lambda e: e.update(bases=[[old_base(e), 1]])),
        "a base of another page": (read, lambda e: e.update(bases=[[12345, 1]])),
        "a garbled append acknowledged": (lambda e: e["event"] == "bad_append", lambda e: e.update(code="ok")),
        "an applied append refused": (lambda e: e["event"] == "append" and e["code"] == "ok" and not e.get("http")
                                      and model.nodes[tuple(e["mark"])].leads_to(saved), lambda e: e.update(code="overloaded")),
        "durable before its commit": (lambda e: marked(e) and e["marks"][1] > honest.stored["durable"].before(e["ended"]),
                                      lambda e: e.update(marks=[*e["marks"][:3], *e["marks"][1:3], e["marks"][5]])),
        "lsn-at too late": (lambda e: entry_near(e, 1), lambda e: e["found"].update(lsn=entry_near(e, 1))),
        "lsn-at too early": (lambda e: entry_near(e, -1), lambda e: e["found"].update(lsn=entry_near(e, -1))),
        "lsn-at refused as too old": (lambda e: entry_near(e, -1), lambda e: e.update(code="below_horizon")),
        "settings that kept their version": (lambda e: "named_version" in e and "version" in e, lambda e: e.update(version=e["named_version"])),
        "a watch that hung": (lambda e: marked(e) and calm(e), lambda e: e.update(began=e["began"] - 15)),
        "log saved late": (lambda e: e["event"] == "append" and e["code"] == "ok" and calm(e) and e["mark"][0] <= saved.lsn,
                           lambda e: e.update(ended=e["ended"] - 12 - world.flush_seconds)),
        "a living tenant denied": (read, lambda e: e.update(code="no_such_tenant")),
        "a sound layer called corrupt": (read, lambda e: e.update(code="corrupt")),
        "one bit of a page": (read, lambda e: e.update(got=[e["got"][0] ^ 1, *e["got"][1:]])),
        "a page without its last change": (lambda e: read(e) and e["got"] == pages_at(e, e["lsn"]) != pages_at(e, e["lsn"] - 1),
                                           lambda e: e.update(got=pages_at(e, e["lsn"] - 1))),
        "a page with the next change": (lambda e: read(e) and e["got"] == pages_at(e, e["lsn"]) != pages_at(e, e["lsn"] + 1),
                                        lambda e: e.update(got=pages_at(e, e["lsn"] + 1))),
        "exact pages below the horizon": (
            lambda e: e["event"] == "read" and e["code"] == "below_horizon" and e["aim"] == "below" and not e["stale"],
            lambda e: e.update(code="ok", generation=e["named"], flags=[0], got=pages_at(e, e["lsn"]))),
        "a durable position refused": (lambda e: read(e) and e["aim"] == "durable",
                                       lambda e: e.update(code="not_yet_ingested", ended=e["ended"] + 1)),
        "the tip refused as too old": (lambda e: read(e) and e["lsn"] > honest.horizon_allowed(e["ended"]),
                                       lambda e: e.update(code="below_horizon")),
        "durable set back": (marked, lambda e: e.update(marks=[*e["marks"][:3], 0, 0, 0])),
        "a replaced owner's append saved": (zombie, lambda e: e.update(marks=[*e["marks"][:3], *e["marks"][1:3], e["marks"][5]])),
        "a stale route": (lambda e: "generation" in (e.get("route") or ()) and "unconfirmed" not in e["route"],
                          lambda e: e["route"].update(generation=0)),
    }
    missed = False
    for name, (suits, falsify) in lies.items():
        index = next((index for index in range(len(events) - 1, -1, -1) if suits(events[index])), None)
        if index is None:
            print(f"{name}: the record has no such answer")
            continue
        lie, verdict = copy.deepcopy(events[index]), Verdict()
        falsify(lie)
        Judge([*events[:index], lie, *events[index + 1:]], verdict, world, (), model).judge()
        found = [rule for rule in verdict.violations() if verdict.counts[f"finding {rule}"] > honest.verdict.counts[f"finding {rule}"]]
        missed |= not found
        print(f"{name}: {found or 'MISSED'}", flush=True)
    verdict = Verdict()
    Judge([e for e in events if not (e["event"] == "read" and honest.stopped - PATIENCE - 5 < e["ended"] < honest.stopped)],
          verdict, world, (), model).judge()
    found = [rule for rule in verdict.violations() if "progress" in rule]
    print(f"no read served at the end of the last lull: {found or 'MISSED'}")
    missed |= world.known and not found
    return missed | doctor_undelete(lives, world)


def doctor_undelete(lives, world):
    """Has an undelete lose the last saved append. Gives True if that is missed."""
    for (name, _), events in lives.items():
        earlier = events and lives.get((name, events[0].get("undeletes")))
        if earlier and "undeletes" not in earlier[0] and (former := Judge(earlier, Verdict(), world)).saved.parent:
            lie, verdict = copy.deepcopy(events[0]), Verdict()
            lie["marks"][1:5] = former.saved.parent.mark * 2
            Judge([*former.bequest(lie), lie], verdict, world).judge_undelete(former)
            print(f"an undelete without the last saved append: {verdict.violations() or 'MISSED'}")
            return not verdict.violations()
    print("an undelete without the last saved append: the record has no such answer")
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run, readback, checker, doctorer = map(commands.add_parser, ["run", "readback", "check", "doctor"])
    for command in run, readback:
        command.add_argument("--url", required=True, help="the controllers' URLs, with commas between them")
        command.add_argument("--token-file", help="holds an admin token")
        command.add_argument("--tls-ca")
        command.add_argument("--servers", type=int, default=3, help="how many there are, numbered from 0")
        command.add_argument("--source", default="0.0.0.0", help="the local address to connect from")
        command.add_argument("--patience", type=float, default=4, help="seconds after which a silent connection is given up")
        command.add_argument("--record", required=True)
        command.add_argument("--recovery-seconds", type=float, default=120)
    run.add_argument("--seconds", type=float, default=60)
    run.add_argument("--prefix", required=True, help="of its tenants' names, which must be new")
    run.add_argument("--mix", default=MIX, help=f"its tenants' shapes, of {', '.join(SHAPES)}")
    run.add_argument("--slowness", type=float, default=1, help="multiplies the readers' pauses")
    run.add_argument("--seed")
    checker.add_argument("records", nargs="+")
    checker.add_argument("--json", help="a file for the counts and the evidence")
    checker.add_argument("--known", action="append", default=[], help="part of a rule whose violations are shown, but do not fail the check")
    doctorer.add_argument("record")
    for command in checker, doctorer:
        command.add_argument("--world", help="the driver's record of faults and commits")
    options = parser.parse_args()
    if options.command in ("check", "doctor"):
        return {"check": check, "doctor": doctor}[options.command](options)
    random.seed(getattr(options, "seed", None))
    session = Session(options)
    asyncio.new_event_loop().run_until_complete(getattr(session, options.command)())
    os._exit(0)  # without waiting for HTTP requests that are still open


if __name__ == "__main__":
    sys.exit(main())
