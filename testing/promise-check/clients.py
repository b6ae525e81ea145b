"""The writers, readers and operators of one tenant. They record all that they send and get."""

import asyncio
import bisect
import collections
import itertools
import json
import random
import struct

from basics import fingerprint, now, pause
from log_entries import (
    BULK_READ,
    LAYER_BYTES,
    PAGE,
    SHAPES,
    as_json,
    cut_into_parts,
    encode,
    encode_parts,
    entries_of,
    page_number,
    skewed_page,
)
from replicas import Replicas
from wire import (
    ACCEPT_PACKED,
    APPEND,
    CHANGED_PAGES,
    CODES,
    FLUSH,
    LAST,
    PART,
    READ,
    WATCH,
    Connection,
    decode_page_list,
    decode_pages,
    marks_of,
    named_version,
)

MOST_APPEND_BYTES = 64 << 20


class Life(Replicas):
    """The clients of one incarnation of a tenant."""

    def __init__(self, session, name, incarnation, shape):
        self.session, self.cluster = session, session.cluster
        self.name, self.incarnation, self.shape = name, incarnation, SHAPES[shape]
        self.route, self.answered, self.lost, self.over = None, 0, True, False
        self.ingested, self.durable, self.horizon = (0, 0), (0, 0), 0
        self.tips, self.acknowledged, self.born = (
            collections.deque(maxlen=2000),
            collections.deque(maxlen=40),
            now(),
        )
        self.lag, self.packs = random.choice((0.1, 1, 3, 8)), random.choice((0, 0.5, 0.5, 1))
        self.positions, self.last_child, self.resends = [0], {}, random.random() < 0.4
        self.forks, self.replaced, self.may_abandon = shape == "forking", None, False
        self.clock, self.dates = (
            random.choice(("owner's", "owner's", "writer's", "writer's", "erratic")),
            [],
        )

    def note(self, event, **fields):
        self.session.note(event, tenant=self.name, incarnation=self.incarnation, **fields)

    def learn(self, marks):
        if marks[0] >= self.answered:
            fresh, ingested = marks[0] > self.answered, (marks[1], marks[2])
            self.answered, self.ingested = (
                marks[0],
                ingested if fresh else max(ingested, self.ingested),
            )
            if not self.tips or self.tips[-1][1] != self.ingested[0]:
                self.tips.append((now(), self.ingested[0]))
        self.durable, self.horizon = (
            max(self.durable, (marks[3], marks[4])),
            max(self.horizon, marks[5]),
        )
        if self.durable[0] > self.positions[-1]:
            self.positions.append(self.durable[0])

    def take_route(self, route):
        if route["incarnation"] != self.incarnation or route["generation"] < self.answered:
            return
        if self.route and self.route["server"] != route["server"] and self.session.writing:
            self.session.spawn(self.haunt(self.route, self.ingested))
        self.route = route

    async def call(self, event, kind, wait_ms, body, stale=None, /, **fields):
        """Sends one frame and records it. A `stale` route stands for a client that missed a
        move."""
        while not self.route and not self.over:
            await pause(0.05)
        route = stale or self.route
        if not route:
            return {"code": "no_route"}
        named = route["generation"] if stale else max(route["generation"], self.answered)
        target = (
            bytes([len(self.name)])
            + self.name.encode()
            + struct.pack("<QQI", self.incarnation, named, wait_ms)
        )
        packed = kind == READ and random.random() < self.packs
        lane = (
            "stale"
            if stale
            else "read"
            if kind in (READ, CHANGED_PAGES)
            else "bulk"
            if len(body) > 1 << 18
            else "log"
        )
        if "abandoned_after" in fields:  # the client goes away while the server works on it
            connection = Connection(self.cluster, route["address"], 60)
            asyncio.get_running_loop().call_later(fields["abandoned_after"], connection.task.cancel)
        else:
            connection = self.cluster.connection(route["address"], lane)
        fields.update(
            named=named,
            server=route["server"],
            stale=bool(stale),
            began=now(),
            code="ok",
            wait_ms=wait_ms,
        )
        answer, data = await connection.call(
            kind, target + body, 60 if stale else 25 + 2 * wait_ms / 1000, ACCEPT_PACKED * packed
        )
        fields["ended"] = now()
        if answer in (0x82, 0x84):
            try:
                fields.update(
                    decode_pages(data, packed) if answer == 0x82 else decode_page_list(data)
                )
            except (ValueError, IndexError, struct.error) as error:
                fields.update(code="malformed", message=str(error), body=data[:20000].hex())
        elif answer == 0x83:
            fields["marks"] = struct.unpack("<6Q", data)
        elif answer == 0xFF:
            fields["code"] = CODES[data[0]]
            if data[1]:
                fields["marks"] = struct.unpack("<6Q", data[2:50])
            if fields["code"] not in ("not_yet_ingested", "below_horizon"):
                fields["message"] = data[2 + 48 * data[1] :].decode()[:160]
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
        error_ms = random.choices(
            (0, -5000, 5000, -400 * 86_400_000, 400 * 86_400_000), (1000, 10, 10, 0.3, 0.3)
        )[0]
        self.dates.append(int(now() * 1000) + error_ms * (self.clock == "erratic"))
        return self.dates[-1]

    async def append(self, previous, stale=None, rival=False, **fields):
        seed, dated = (
            self.resends
            and not stale
            and not rival
            and self.last_child.get(previous)
            or (random.getrandbits(62) + 1, self.date())
        )
        entries = entries_of(seed, self.shape, previous[0])
        data, digest = encode(entries, previous[1], dated)
        # A longer frame ends its connection, and a writer that resends would never get past it.
        while len(data) > MOST_APPEND_BYTES:
            entries = entries[: len(entries) * 9 // 10]
            data, digest = encode(entries, previous[1], dated)
        mark = entries[-1][0], digest
        if self.last_child.get(previous) != (seed, dated):
            self.note("sent", previous=previous, mark=mark, seed=seed, dated=dated, began=now())
        if not stale and not rival:
            self.last_child[previous] = seed, dated
        fields.update(mark=mark, previous=previous, bytes=len(data))
        if (
            random.random() < 0.02
            and self.route
            and not stale
            and not rival
            and len(data) < 1 << 20
        ):
            body = {
                "prev_lsn": previous[0],
                "prev_digest": f"{previous[1]:016x}",
                "entries": as_json(entries, dated),
            }
            answer = await self.post("append", "log", body, stale=False, form="http", **fields)
        else:
            answer = await self.call(
                "append",
                APPEND,
                2000,
                struct.pack("<QQQ", *previous, digest) + data,
                stale,
                form="binary",
                **fields,
            )
        if answer["code"] == "ok" and not stale:
            self.acknowledged.append(mark)
        return answer

    async def append_in_parts(self, previous):
        """Sends one entry in parts, with copies of earlier ones, and now and then abandons it."""
        seed, dated = random.getrandbits(62) + 1, self.date()
        entry = entries_of(seed, self.shape, previous[0])[0]
        cuts = [random.choice(entry[1])[0] for _ in range(random.randrange(6))]
        bodies, mark = encode_parts(cut_into_parts(entry, cuts), previous, dated)
        number, is_sent, begun = 0, False, now()
        while self.busy():
            last = number + 1 == len(bodies)
            if last and number and self.may_abandon and random.random() < 0.05:
                self.may_abandon = False  # the tenant now takes no log for 10 s
                return {"code": "abandoned"}
            if last and not is_sent:
                self.note(
                    "sent",
                    previous=previous,
                    mark=mark,
                    seed=seed,
                    dated=dated,
                    began=now(),
                    begun=begun,
                )
                is_sent = True
            fields = {"previous": previous, "mark": mark, "number": number, "last": last}
            answer = await self.call("part", PART, 2000, bodies[number], **fields)
            if answer["code"] == "ok" and last:
                self.may_abandon = True
                self.acknowledged.append(mark)
                return answer
            if answer["code"] == "ok":
                number = random.randint(0, number) if random.random() < 0.1 else number + 1
            elif answer["code"] == "conflict" and answer["marks"][1:3] == previous and number:
                number = 0
            elif answer["code"] in CODES[5:]:
                return answer
        return {"code": "abandoned"}

    def bad_append(self, previous):
        """Log that must never be ingested. It is not in the model, so any trace of it is a
        violation."""
        entries = entries_of(random.getrandbits(62), self.shape, previous[0])
        flaw = random.choice(
            ("garbled", "garbled", "wrong digest", "bad change", "bad order", "wrong history")
        )
        if flaw == "bad change":
            entries[-1][1].append(
                (0, struct.pack("<BH", random.randint(1, 3), PAGE - 7) + bytes(8))
            )
        if flaw == "bad order":
            entries.append((entries[-1][0], entries[-1][1][:1]))
        if flaw == "wrong history":
            previous = previous[0], previous[1] ^ 1
        data, digest = encode(entries, previous[1])
        if flaw == "garbled":
            at = random.randrange(len(data))
            data = data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1 :]
        body = struct.pack("<QQQ", *previous, digest ^ (flaw == "wrong digest")) + data
        return self.call("bad_append", APPEND, 2000, body, flaw=flaw, bytes=len(data))

    def query(self):
        return f"incarnation={self.incarnation}&generation={max(self.answered, self.route['generation'])}"

    async def post(self, event, path, request, /, direct=True, **fields):
        """Sends one HTTP request that is answered with the tenant's state, and records it."""
        base, query, began = (
            self.route["url"] if direct else None,
            "?" + self.query() if direct else "",
            now(),
        )
        urls = []
        code, data = await self.cluster.http(
            "POST",
            f"/v1/tenants/{self.name}/{path}{query}",
            request,
            8 if event == "append" else 25,
            base,
            urls,
        )
        state = json.loads(data) if data.startswith(b"{") else {}
        fields.update(
            began=began,
            ended=now(),
            code=code,
            http=True,
            routed_to=self.route["server"],
            **named_version(urls),
        )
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
        count = (
            random.choice((256, 255, 100))
            if random.random() < (0.3 if self.shape in BULK_READ else 0.004)
            else random.choice((1, 1, 1, 2, 4, 12))
        )
        if random.random() < 0.3:  # in a row, and partly never written
            first = random.randrange(self.shape.pages + 2)
            return [page_number(first + step) for step in range(count)]
        pages = [skewed_page(random, self.shape) for _ in range(count)]
        return random.choices(pages[: 1 + count // 4], k=count) if random.random() < 0.2 else pages

    def some_position(self, aims=None):
        aim = (
            random.choice(aims)
            if aims
            else random.choices(
                ["tip", "recent", "late", "past", "durable", "ahead", "horizon", "below"],
                [25, 10, 15, 25, 8, 3, 9, 5],
            )[0]
        )
        tip, first = self.ingested[0], bisect.bisect_left(self.positions, self.horizon)
        if aim == "late":
            index = bisect.bisect_left(self.tips, (now() - self.lag * random.uniform(0.9, 1),))
            return aim, min(tip, self.tips[max(index - 1, 0)][1]) if self.tips else 0
        past = (
            self.positions[random.randrange(first, len(self.positions))]
            if first < len(self.positions)
            else 0
        )
        return aim, min(
            LAST,
            max(
                0,
                {
                    "tip": tip,
                    "recent": tip - random.randrange(1500),
                    "durable": self.durable[0],
                    "past": max(self.horizon, past - random.randrange(3000)),
                    "ahead": tip + random.choice((1, 1, 50, 2**50)),
                    "horizon": self.horizon + random.choice((0, 0, 1)),
                    "below": self.horizon - random.choice((1, 1, 1000, self.horizon)),
                }[aim],
            ),
        )

    def linger(self):
        """The clients of a tenant that has gone stay for a while."""
        asyncio.get_running_loop().call_later(3, setattr, self, "over", True)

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
                await self.append(
                    self.ingested,
                    rival=True,
                    abandoned_after=random.choice((0.003, 0.01, 0.05, 0.3)),
                )
            if mischief < 1:
                await asyncio.sleep(random.choice((0, 0.001, 0.02)))
            in_parts = self.forks and random.random() < 0.08
            answer = await (self.append_in_parts if in_parts else self.append)(self.ingested)
            if answer["code"] != "ok":
                await self.look()
            elif random.random() < 0.01:
                self.session.spawn(
                    self.flush(random.choice((answer["mark"], random.choice(self.acknowledged))))
                )
            await pause(self.shape.pause)

    async def watcher(self):
        while self.busy():
            await self.call(
                "watch", WATCH, 3000, struct.pack("<Q", self.durable[0]), above=self.durable[0]
            )

    async def reader(self, number):
        """Most readers of a hot tenant stay near the tip, as computes and replicas do."""
        aims = (
            self.shape in (SHAPES["hot"], SHAPES["steady"], SHAPES["dropping"])
            and number
            and (["tip"], ["tip", "tip", "late"], ["late"])[number % 3]
        )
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
                    unix_ms = random.choice(
                        self.dates[-random.choice((3, 100, 10**6)) :]
                    ) + random.randint(-1, 2)
                query, began = f"unix_ms={unix_ms}", now()
                if random.random() < 0.3:
                    query, unix_ms = f"unix_seconds={unix_ms // 1000}", unix_ms // 1000 * 1000 + 999
                code, data = await self.cluster.http(
                    "GET", f"/v1/tenants/{self.name}/lsn-at?{query}&incarnation={self.incarnation}"
                )
                self.note(
                    "lsn_at",
                    unix_ms=unix_ms,
                    began=began,
                    ended=now(),
                    code=code,
                    **(
                        {"found": json.loads(data)}
                        if code == "ok"
                        else {"message": data.decode()[:300]}
                    ),
                )

    async def http_reader(self):
        """Knows a bare position, and goes through any controller."""
        while self.busy():
            (aim, lsn), page, began = self.some_position(), skewed_page(random, self.shape), now()
            code, data = await self.cluster.http(
                "GET",
                f"/v1/tenants/{self.name}/pages/{page}?lsn={lsn}&wait_ms=200",
                base=random.choice(self.cluster.urls),
            )
            self.note(
                "http_read",
                aim=aim,
                lsn=lsn,
                pages=[page],
                wait_ms=200,
                began=began,
                ended=now(),
                code=code,
                **(
                    {"got": [fingerprint(data)]}
                    if code == "ok"
                    else {"message": data.decode()[:200]}
                ),
            )
            await pause(max(0.7, 2 * self.shape.read_pause))

    async def inspector(self):
        """Asks what an operator's tools ask. Only the kind of answer is judged."""
        while self.busy():
            await pause(max(6, 10 * self.shape.read_pause))
            path, began = (
                random.choice(
                    (
                        "/layers?",
                        "/layers/deleting?",
                        "?",
                        *[
                            f"/pages/{skewed_page(random, self.shape)}/explain?wait_ms=200&lsn={self.some_position()[1]}&"
                        ]
                        * 3,
                    )
                ),
                now(),
            )
            code, data = await self.cluster.http(
                "GET", f"/v1/tenants/{self.name}{path}incarnation={self.incarnation}"
            )
            self.note(
                "inspect",
                path=path,
                began=began,
                ended=now(),
                code=code,
                **({} if code == "ok" else {"message": data.decode()[:200]}),
            )

    async def haunt(self, route, mark):
        """Stays with a replaced owner: writes other log there, tries to save it, and reads."""
        until = now() + 45
        while now() < until and self.busy():
            answers = await asyncio.gather(
                *[
                    self.read(aim, lsn, self.some_pages(), 50, route)
                    for aim, lsn in (self.some_position(), ("tip", mark[0]))
                ],
                self.append(mark, route),
            )
            marks = answers[-1].get("marks")
            if (
                answers[-1]["code"] in ("moved", "no_such_tenant")
                or marks
                and marks[0] > route["generation"]
            ):
                return
            mark = tuple(marks[1:3]) if marks else mark
            if marks and random.random() < 0.05:
                await self.flush(mark, route)
            await pause(0.1)

    async def operator(self, raises_horizon):
        while self.busy():
            await pause(60 if self.shape.pause > 5 else 20 if self.shape is SHAPES["hot"] else 8)
            verb = random.choices(
                ["flush", "compact", "evict", "sweep", "horizon", "migrate", "settings"],
                [2, 2, 3, 1, 3, 1.5, 0.5],
            )[0]
            if (
                not self.busy()
                or not self.route
                or verb == "horizon"
                and not raises_horizon
                or (
                    self.shape in (SHAPES["steady"], SHAPES["flood"])
                    and verb in ("evict", "migrate")
                    and random.random() < 0.9
                )
            ):
                continue
            body = None
            if verb == "migrate":
                body = {
                    "server": random.randrange(self.session.servers),
                    "force": random.random() < 0.5,
                }
            if verb == "settings":
                body = {"layer_bytes": random.choice(LAYER_BYTES), "retention": self.retention}
            if verb == "horizon":
                kept = [lsn for lsn in self.positions if lsn >= self.horizon]
                lsn = (
                    self.ingested[0]
                    if random.random() < 0.15
                    else random.choice(kept[: len(kept) // 2 + 1] or [0])
                )
                body = {"lsn": max(0, lsn - random.choice((0, 1, 33)))}
                self.note("horizon_asked", lsn=body["lsn"], began=now())
            await self.post(
                "operate", verb, body, direct=verb in ("horizon", "settings"), verb=verb, body=body
            )
            self.lost |= verb == "migrate"

    async def settle(self, seconds):
        """Saves all that the owner holds."""
        until = now() + seconds
        while now() < until:
            if (await self.look())["code"] == "ok" and (await self.flush(self.ingested))[
                "code"
            ] == "ok":
                return
            await pause(0.1)
        self.note("stuck", why="its log could not be saved", began=now())

    async def read_back(self, seconds):
        until, pages = (
            now() + seconds,
            [page_number(index) for index in range(self.shape.pages + 2)],
        )
        while (await self.look())["code"] != "ok" and now() < until:
            pass
        middle = [random.randint(self.horizon, self.durable[0]) for _ in range(2)]
        for lsn, first in itertools.product(
            [self.horizon, *middle, self.durable[0]], range(0, len(pages), 64)
        ):
            while (await self.read("final", lsn, pages[first : first + 64]))["code"] not in (
                "ok",
                "below_horizon",
            ):
                if now() > until:
                    return self.note("stuck", why="it could not be read back", began=now())
        self.note("read_back", began=now())
