"""One process of clients, which creates, deletes and undeletes its tenants and keeps the record."""

import asyncio
import json
import random
import signal

from basics import now, pause
from clients import Life
from lineage import Lineage
from log_entries import LAYER_BYTES
from wire import CODES, Cluster, marks_of, named_version


class Session(Lineage):
    def __init__(self, options):
        self.options, self.cluster, self.servers = (
            options,
            Cluster(options, self.complain),
            options.servers,
        )
        self.record, self.lives, self.tasks, self.writing = (
            open(options.record, "a"),
            {},
            set(),
            False,
        )
        self.branches = set()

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
            lives = {
                name: life
                for name, life in self.lives.items()
                if (life.lost and not life.over) or random.random() < 0.02
            }
            if not lives:
                continue
            down, self.cluster.unreachable, began = (
                ",".join(map(str, self.cluster.unreachable)),
                set(),
                now(),
            )
            code, data = await self.cluster.http(
                "POST", "/v1/routes" + (down and f"?unreachable={down}"), list(lives), 1.5
            )
            routes = (
                {route.get("tenant") or route["undecided"]: route for route in json.loads(data)}
                if code == "ok"
                else None
            )
            for name, life in lives.items() if routes is not None else ():
                life.note("route", route=routes.get(name), began=began, ended=now())
                if "generation" in routes.get(name, ()):
                    life.lost = False
                    life.take_route(routes[name])

    async def delete(self, life, purge):
        """Repeats a deletion until it is answered. A change of settings may overtake the version
        that it was given."""
        life.note("delete_asked", began=now(), purge=purge)
        path, refused = (
            f"/v1/tenants/{life.name}?incarnation={life.incarnation}" + "&purge=true" * purge,
            [{}],
        )
        while True:
            urls, began = [], now()
            code, data = await self.cluster.http("DELETE", path, urls=urls)
            if code == "conflict" and named_version(urls) not in refused:
                refused.append(named_version(urls))
                life.note(
                    "delete_overtaken",
                    began=began,
                    ended=now(),
                    code=code,
                    message=data.decode()[:200],
                    **refused[-1],
                )
            elif code in ("ok", "no_such_tenant", "conflict"):
                break
            elif code in CODES[5:]:
                self.note(
                    "delete_refused",
                    tenant=life.name,
                    incarnation=0,
                    code=code,
                    message=data.decode()[:200],
                    began=began,
                )
            await pause(0.5)
        life.note("deleted", code=code, began=now(), answer=json.loads(data))
        life.linger()

    async def undelete(self, life):
        """The next life of a deleted tenant, or None if it was refused for good."""
        await pause(random.choice((0, 1, 6)))
        path, began, is_in_doubt = f"/v1/tenants/{life.name}", now(), False
        while True:
            code, data = await self.cluster.http("POST", path + "/undelete")
            if code == "conflict" and is_in_doubt:  # an earlier copy has succeeded
                code, data = await self.cluster.http("GET", path)
            if code in CODES[5:]:
                return life.note(
                    "undelete_refused",
                    began=began,
                    ended=now(),
                    code=code,
                    message=data.decode()[:200],
                )
            if code == "ok":
                return self.begin(
                    json.loads(data),
                    life.shape_name,
                    life.retention,
                    began=began,
                    undeletes=life.incarnation,
                    as_asked=json.loads(data)["settings"]["retention"] == life.retention,
                )
            is_in_doubt = True
            await pause(0.5)

    def begin(self, state, shape, retention, ancestor=None, **fields):
        former, life = (
            self.lives.get(state["tenant"]),
            Life(self, state["tenant"], state["incarnation"], shape),
        )
        life.retention, life.shape_name, self.lives[life.name] = retention, shape, life
        life.note(
            "created",
            shape=shape,
            retention=retention,
            marks=marks_of(state),
            server=state["server"],
            version=state["version"],
            code="ok",
            ended=now(),
            **fields,
        )
        if "undeletes" in fields or "descends" in fields:
            former = ancestor or former
            life.born, life.clock, life.dates = former.born, former.clock, list(former.dates)
            life.learn(marks_of(state))
        return life

    async def live(self, life):
        """Runs a tenant's clients until it is due to be deleted, which gives True, or until the
        load ends."""
        writer = self.spawn(life.writer())
        for work in [
            life.watcher(),
            life.http_reader(),
            life.historian(),
            life.inspector(),
            life.follower(),
            life.differ(),
            *(life.locker() for _ in range(3 * (life.shape_name == "dropping"))),
            life.operator(life.shape_name in ("heavy", "wide", "giant") or random.random() < 0.7),
            *(life.reader(number) for number in range(life.shape.readers)),
        ]:
            self.spawn(work)
        if life.forks:
            self.spawn(self.brancher(life))
        until = now() + (life.shape.lifetime or 1e9) * random.uniform(0.05, 2)
        while self.writing and now() < until:
            await asyncio.sleep(0.2)
        if not self.writing:
            life.note("stopped", began=now())
            await asyncio.wait([writer], timeout=20)
            await life.settle(self.options.recovery_seconds)
        return self.writing

    async def run_lives(self, life, is_in_doubt):
        """Runs a tenant through its restores and undeletes. Gives its last life, or None if the
        load has ended."""
        while True:
            purge = random.random() < 0.3
            if not await self.live(life):
                return None
            following = life.forks and random.random() < 0.55 and await self.restore(life)
            if not following:
                await self.delete(life, purge)
                following = (
                    not purge
                    and not is_in_doubt
                    and random.random() < 0.4
                    and await self.undelete(life)
                )
            if not following:
                return life
            life = following

    async def tenant(self, name, shape):
        stem, settings, unanswered = name, None, False
        while self.writing or settings:
            retention = (
                settings["retention"]
                if settings
                else {"seconds": 10}
                if shape == "flood"
                else random.choice(
                    [{"seconds": 2592000}] * 3
                    + [{"seconds": random.choice((5, 40, 120))}] * 2
                    + [
                        {
                            "positions": random.choice((3000, 50_000)),
                            "min_seconds": random.choice((0, 20)),
                        }
                    ]
                )
            )
            settings, began = (
                settings or {"layer_bytes": random.choice(LAYER_BYTES), "retention": retention},
                now(),
            )
            code, data = await self.cluster.http(
                "PUT", f"/v1/tenants/{name}", {"settings": settings}
            )
            if code != "ok":
                self.note(
                    "create_refused",
                    tenant=name,
                    incarnation=0,
                    code=code,
                    message=data.decode()[:200],
                    began=began,
                    ended=now(),
                    after_unanswered=unanswered,
                )
                unanswered |= code == "disconnected"
                if (
                    code == "conflict"
                ):  # an earlier creation that was delayed on its way may have taken the name
                    name = f"{stem}-{random.getrandbits(32):x}"
                await pause(0.5)
                continue
            state, wanted, settings = json.loads(data), settings, None
            life = self.begin(
                state, shape, retention, began=began, as_asked=state["settings"] == wanted
            )
            if not (life := await self.run_lives(life, unanswered)):
                return
            if random.random() < 0.15 and not unanswered:  # this name stays deleted
                life.note("retired", began=now())
                name = f"{stem}-{random.getrandbits(32):x}"

    async def run(self):
        self.writing, loop = True, asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, setattr, self, "writing", False)
        loop.call_later(self.options.seconds, setattr, self, "writing", False)
        self.spawn(self.router())
        self.spawn(self.stall_watch())
        await asyncio.gather(
            *(
                self.tenant(f"{self.options.prefix}-{shape}{number}", shape)
                for number, shape in enumerate(self.options.mix.split(","))
            )
        )
        await asyncio.gather(*self.branches)
        self.record.flush()

    async def readback(self):
        for line in open(self.options.record):
            if line.startswith(('{"event":"created"', '{"event":"delete_asked"')):
                event = json.loads(line)
                self.lives.pop(event["tenant"], None)
                if event["event"] == "created":
                    self.lives[event["tenant"]] = Life(
                        self, event["tenant"], event["incarnation"], event["shape"]
                    )
        self.spawn(self.router())
        self.spawn(self.stall_watch())
        work = [
            self.spawn(life.read_back(self.options.recovery_seconds))
            for life in self.lives.values()
        ]
        await asyncio.wait(work, timeout=self.options.recovery_seconds + 20)
        for life, task in zip(self.lives.values(), work):
            if not task.done():
                life.note("stuck", why="it has no route", began=now())
        self.record.flush()
