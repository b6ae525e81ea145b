"""Judges the marks, versions, refusals and routes that the clients of one incarnation saw."""

import collections

from histories import NEVER, Highest, Model, longest_calm
from judge_lineage import LineageRules
from judge_pages import PageRules
from judge_progress import ProgressRules
from judge_replicas import ReplicaRules
from judge_times import TimeRules
from log_entries import SHAPES


class Judge(LineageRules, PageRules, ReplicaRules, TimeRules, ProgressRules):
    """Judges the events of one incarnation."""

    def __init__(self, events, verdict, world, stalls=(), model=None):
        self.events, self.verdict, self.find, self.world, self.stalls = (
            events,
            verdict,
            verdict.find,
            world,
            list(stalls),
        )
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["event"]].append(event)
        self.created = self.of["created"][0]
        self.model = model or Model(SHAPES[self.created["shape"]], self.of["sent"])
        self.spared = [event for event in self.of["deleted"] if event["code"] == "conflict"]
        self.doomed = min(
            (event["began"] for event in self.of["delete_asked"] + self.of["restore_asked"]),
            default=NEVER,
        )
        self.deleted = min(
            (
                event["began"]
                for event in self.of["deleted"] + self.of["replaced"]
                if event not in self.spared
            ),
            default=NEVER,
        )
        self.reports = [event for event in events if "marks" in event and self.knows(event)]
        self.answers = [
            (e["marks"][0] if "marks" in e else e["generation"], e)
            for e in events
            if "marks" in e or "generation" in e
        ]
        self.answered = Highest(
            (event["ended"], 0, generation) for generation, event in self.answers
        )
        self.ingested, self.durable, self.horizon = (
            Highest((e["ended"], e["marks"][0], e["marks"][field]) for e in self.reports)
            for field in (1, 3, 5)
        )
        self.sent = Highest((e["began"], 0, e["mark"][0]) for e in self.of["sent"])
        self.asked = Highest((e["began"], 0, e["lsn"]) for e in self.of["horizon_asked"])
        self.stopped = min([self.doomed, *(event["began"] for event in self.of["stopped"])])
        self.commits = world.commits[self.created["tenant"], self.created["incarnation"]]
        self.stored = {
            field: Highest((commit["at"], 0, commit[field]) for commit in self.commits)
            for field in ("generation", "durable", "horizon")
        }
        # Of each generation: its longest history, and the durable mark that it must have inherited.
        self.tips, saved, self.timelines = {}, {}, {}
        for event in self.reports:
            for table, field in (self.tips, 1), (saved, 3):
                node = self.node(event, field)
                table[event["marks"][0]] = max(
                    table.get(event["marks"][0], node), node, key=lambda n: n.lsn
                )
        self.inherited, self.saved = {}, self.model.root
        for generation in sorted({generation for generation, _ in self.answers}):
            self.inherited[generation] = self.saved
            self.saved = max(self.saved, saved.get(generation, self.saved), key=lambda n: n.lsn)
            self.tips.setdefault(generation, self.inherited[generation])

    def node(self, event, field):
        return self.model.nodes.get(tuple(event["marks"][field : field + 2]))

    def knows(self, event):
        known = all(
            node and node.sent <= event["ended"]
            for node in (self.node(event, 1), self.node(event, 3))
        )
        if not known:
            self.find("marks of log that was never sent to this tenant", event)
        return known

    def horizon_allowed(self, at):
        retention = self.created["retention"]
        trailing = min(
            self.sent.before(at) - retention.get("positions", 0),
            self.sent.before(at - retention.get("seconds", retention.get("min_seconds")) + 1),
        )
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
        self.judge_parts()
        self.judge_locks()
        self.judge_lineage_refusals()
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
        for event in self.of["changed_pages"]:
            self.judge_changed_pages(event)
        for event in self.of["stuck"]:
            self.find("a tenant did not recover", event)
        for event in self.of["lsn_at"]:
            self.judge_lsn_at(event)
        for event in self.of["undelete_refused"]:
            if (
                event["ended"] < self.doomed + self.world.grace_seconds
                or event["code"] != "no_such_tenant"
            ):
                self.find("an undelete was refused for good within the grace period", event)
        if not self.created["as_asked"]:
            self.find("a creation succeeded with other settings than it asked for", self.created)
        if self.world.known:
            self.judge_commits()
            self.judge_delays()
            self.judge_progress()
        self.verdict.counts.update(
            {f"changes {kind}": count for kind, count in self.model.changes.items()}
        )
        self.verdict.counts.update(
            {
                "incarnations": 1,
                "generations": len(self.tips),
                "tenants read back": len(self.of["read_back"]),
            }
        )

    def judge_marks(self, event):
        generation, began, horizon = event["marks"][0], event["began"], event["marks"][5]
        ingested, durable, named = (
            self.node(event, 1),
            self.node(event, 3),
            self.model.nodes.get(tuple(event.get("mark", ()))),
        )
        done = event["code"] == "ok"
        self.verdict.counts["marks checked"] += 1
        for rule, holds in [
            ("marks are out of order", durable.leads_to(ingested) and horizon <= durable.lsn),
            ("one generation had two histories", ingested.leads_to(self.tips[generation])),
            (
                "ingested fell within a generation",
                ingested.lsn >= self.ingested.step(generation, began)[1],
            ),
            ("durable fell", durable.lsn >= self.durable.before(began, generation)),
            ("two different logs were called durable", durable.leads_to(self.saved)),
            (
                "a generation lacks log that an earlier one called durable",
                self.inherited[generation].leads_to(ingested),
            ),
            ("the horizon fell", horizon >= self.horizon.before(began, generation)),
            (
                "the horizon rose further than was asked or retained",
                horizon <= self.horizon_allowed(event["ended"]),
            ),
            (
                "an acknowledgement lacks its append",
                not (done and event["event"] == "append" and named) or named.leads_to(ingested),
            ),
            (
                "a flush did not save what it named",
                not (done and event["event"] == "flush" and named) or named.leads_to(durable),
            ),
            ("a deleted tenant saved new log", durable.sent < self.deleted),
            (
                "durable or the horizon was reported before its commit",
                not self.world.known
                or (
                    durable.lsn <= self.stored["durable"].before(event["ended"])
                    and horizon <= self.stored["horizon"].before(event["ended"])
                ),
            ),
            (
                "an append that named the ingested mark was a conflict",
                not (event["code"] == "conflict" and event["event"] == "append")
                or tuple(event["previous"]) != ingested.mark,
            ),
            (
                "a flush of a recent mark of this history was a conflict",
                not (event["code"] == "conflict" and event["event"] == "flush" and named)
                or not named.leads_to(ingested)
                or durable.depth - named.depth >= 32
                or named.lsn > self.ingested.step(generation, began)[1],
            ),
            (
                "a watch was answered early with no news",
                not (done and event["event"] == "watch")
                or durable.lsn > event["above"]
                or generation > event["named"]
                or event["ended"] - began >= event["wait_ms"] / 1000 * 0.9,
            ),
            (
                "a horizon was confirmed but not raised",
                not (done and event.get("verb") == "horizon") or horizon >= event["body"]["lsn"],
            ),
        ]:
            if not holds:
                self.find(rule, event)

    def judge_fence(self):
        copies = collections.Counter(tuple(event["mark"]) for event in self.of["append"])
        for event in self.of["append"]:
            node = self.model.nodes.get(tuple(event["mark"]))
            if (
                event["code"] in ("overloaded", "conflict")
                and node
                and copies[node.mark] == 1
                and not event.get("http")
            ):
                if any(node.leads_to(tip) for tip in self.tips.values()):
                    self.find("a refused append was applied", event)
            if event["code"] != "ok" or not node or "marks" not in event:
                continue
            self.verdict.counts[f"appends acknowledged, {event['form']}"] += 1
            self.verdict.measure(
                "largest acknowledged append, MB", event["bytes"] / 1e6, event["tenant"]
            )
            generation = event["marks"][0]
            self.verdict.counts["acknowledged appends that were lost"] += (
                not node.leads_to(self.saved) and self.doomed == NEVER
            )
            if generation < self.answered.before(event["began"]) and copies[node.mark] == 1:
                self.verdict.counts["appends that a replaced owner took"] += 1
                if node.leads_to(self.saved) or any(
                    node.leads_to(tip) for later, tip in self.tips.items() if later > generation
                ):
                    self.find("a replaced owner's write became visible", event)

    def judge_version(self, event):
        """A change is given the present version, is refused only if that has passed, and raises
        it."""
        named, stored = event["named_version"], self.world.versions[event["tenant"]]
        self.verdict.counts["versions checked"] += 1
        if any(
            e.get("version", 0) > named and e["ended"] < event["began"]
            for e in [self.created, *self.of["operate"]]
        ):
            self.find(
                "a change was redirected to a version that had been reported as passed", event
            )
        if (
            event["code"] == "conflict"
            and self.world.known
            and not any(version > named and at < event["ended"] for version, at in stored.items())
        ):
            if not any(commit["version"] == named for commit in self.commits):
                return  # it is the version of a later tenant of the name
            self.find("a change that named the present version was a conflict", event)
        if event["code"] == "ok" and event.get("version", NEVER) <= named:
            self.find("a change did not raise the version", event)

    def judge_undelete(self, former):
        """This incarnation must begin with just what `former` had when it was deleted."""
        marks, node = self.created["marks"], former.node(self.created, 3)
        retired = [
            event["answer"].get("retired_lsn")
            for event in former.of["deleted"]
            if event["code"] == "ok"
        ]
        self.verdict.counts["undeletes checked"] += 1
        if (
            not node
            or not former.saved.leads_to(node)
            or node.sent > former.deleted
            or marks[1:3] != marks[3:5]
        ):
            self.find(
                "an undelete did not bring back the saved log",
                self.created,
                saved=former.saved.mark,
            )
        if retired and retired != [marks[3]]:
            self.find(
                "an undelete did not end at the deletion's retired_lsn",
                self.created,
                retired=retired,
            )
        if marks[5] < former.horizon.before(NEVER):
            self.find("the horizon fell", self.created)

    def bequest(self, created):
        """The events that an undeleted tenant takes over: the appends up to its first mark, and the
        horizons asked for."""
        marks = {node.mark for node in (self.node(created, 3) or self.saved).history()}
        return [event for event in self.of["sent"] if tuple(event["mark"]) in marks] + self.of[
            "horizon_asked"
        ]

    def judge_refusal(self, event):
        code, reading = event["code"], "pages" in event
        if event.get("ended", self.doomed) >= self.doomed and event["event"] not in (
            "read",
            "append",
            "part",
            "flush",
            "watch",
            "changed_pages",
            "lock",
        ):
            return
        if event["event"] == "bad_append" and code == "ok":
            self.find("a garbled or invalid append was acknowledged", event)
        elif event["event"] == "bad_append" and code == "invalid":
            if event["flaw"] in ("wrong digest", "wrong history"):
                self.find("a well-formed append was called invalid", event)
        elif code == "malformed":
            self.find("a response broke the protocol", event)
        elif (
            code == "conflict"
            and event.get("verb") == "migrate"
            and "another request" in event["message"]
        ):
            self.find(
                "a move whose target failed was refused for good, as overtaken by another request",
                event,
            )
        elif code == "conflict" and (event["event"] == "lsn_at" or "named_version" in event):
            pass  # judge_lsn_at and judge_version tell whether it is true
        elif (
            code == "below_horizon"
            and not reading
            or code == "conflict"
            and "is drained" in event.get("message", "")
        ):
            pass
        elif code == "below_horizon" and event["lsn"] >= self.horizon_allowed(event["ended"]):
            self.find(
                "a read above the horizon was refused as below it",
                event,
                allowed=self.horizon_allowed(event["ended"]),
            )
        elif (
            code == "below_horizon"
            and self.world.known
            and event["lsn"] >= self.stored["horizon"].before(event["ended"])
        ):
            self.find("a read was refused by a horizon that was not committed", event)
        elif code == "not_yet_ingested" and reading:
            if (
                self.world.known
                and event["ended"] < self.doomed
                and "named" in event
                and (
                    event["named"] >= self.stored["generation"].before(event["ended"])
                    and event["lsn"] <= self.ingested.step(event["named"], event["began"])[1]
                )
            ):
                self.find(
                    "an acknowledged position was called not yet ingested in its own generation",
                    event,
                )
            if event["lsn"] <= self.durable.before(event["began"], event.get("named", 2**64)):
                self.find("a durable position was called not yet ingested", event)
            if event["ended"] - event["began"] < event["wait_ms"] / 1000 * 0.9:
                self.find("a read ahead of the log did not wait", event)
        elif code == "no_such_tenant" and event["ended"] < self.doomed:
            self.find("a living tenant was denied", event)
        elif (
            code in ("corrupt", "unauthorized", "rate_limited", "full", "redirect_loop")
            or code.startswith("http_")
            or (
                code == "invalid"
                and event.get("verb") != "horizon"
                or code == "conflict"
                and event["event"]
                not in ("append", "bad_append", "part", "flush", "deleted", "lock")
            )
        ):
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
                self.find(
                    "a confirmed route named a replaced owner",
                    event,
                    answered=self.answered.before(event["began"]),
                )
            if event["began"] > self.deleted and route["incarnation"] == event["incarnation"]:
                self.find("a deleted tenant had a confirmed route", event)
            for drain in self.world.drains:
                if (
                    drain["server"] == route["server"]
                    and drain["began"] < event["began"]
                    and event["ended"] < drain["ended"]
                ):
                    if (
                        longest_calm(self.world.spells("forgets"), drain["asked"], event["ended"])
                        >= event["ended"] - drain["asked"]
                    ):
                        self.find(
                            "a confirmed route named a drained or removed server",
                            event,
                            drain=drain,
                        )
