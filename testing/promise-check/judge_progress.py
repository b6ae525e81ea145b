"""Judges how long requests and commits took while no fault excused a delay."""

import bisect

from histories import NEVER, PATIENCE, SLACK, longest_calm
from log_entries import SHAPES


class ProgressRules:
    """A part of `Judge`, whose tables it uses."""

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
                self.verdict.counts[
                    "appends that were taken after a later generation was in the index"
                ] += 1
            for commit in self.commits[
                (index := bisect.bisect_left(positions, event["mark"][0])) : index + 1
            ]:
                if (
                    commit["generation"] == event["marks"][0]
                    and commit["at"] - event["ended"] > limit
                ):
                    late = (
                        longest_calm(
                            self.world.spells("hinders", [event["server"]]),
                            event["ended"],
                            commit["at"],
                        )
                        - limit
                    )
                    self.verdict.measure(
                        "seconds beyond --max-undurable-seconds",
                        late,
                        f"{event['tenant']} at {event['ended']}",
                    )
                    if late > 2 * SLACK:  # the store always has errors and stalls
                        self.find(
                            "log stayed unsaved for too long although nothing was wrong",
                            event,
                            saved=commit["at"],
                        )

    def judge_delays(self):
        """No request may outlast its documented bound, unless its server or its link was
        stopped."""
        spells = {}
        for event in self.events:
            if (
                "named" not in event
                or "abandoned_after" in event
                or event["code"] == "disconnected"
            ):
                continue
            wait, took = event["wait_ms"] / 1000, event["ended"] - event["began"]
            reads_layers = event["event"] in ("read", "changed_pages")
            bound = wait + (max(wait, 10) + max(wait, 1) + 1 if reads_layers else 0)
            self.verdict.counts["requests timed"] += 1
            if took <= bound + 0.5 and event["code"] != "silent":
                continue
            if event["server"] not in spells:
                spells[event["server"]] = sorted(
                    self.world.spells("silences", [event["server"]]) + self.stalls
                )
            if event["code"] == "silent":
                if (
                    longest_calm(spells[event["server"]], event["ended"] - 5, event["ended"])
                    >= 4.99
                ):
                    self.find("note: a server without a fault answered no ping for 4 s", event)
                continue
            late = longest_calm(spells[event["server"]], event["began"], event["ended"]) - bound
            self.verdict.measure(
                f"seconds beyond the bound of a {event['event']}",
                late,
                f"{event['tenant']} at {event['began']}",
            )
            if late > SLACK:
                self.find("a request outlasted its documented bound", event, bound=bound, took=took)

    def met_a_commit(self, read):
        """A read waits for an entry that is being saved before it is ingested, and is then refused
        as `unavailable`, since the entry may be durable."""
        return (
            "has not confirmed the commit" in read.get("message", "")
            and read["ended"] - read["began"] >= read["wait_ms"] / 1000 * 0.9
            and read["lsn"] > self.ingested.step(read["named"], read["began"])[1]
            and any(
                event["previous"][0] < read["lsn"] <= event["mark"][0]
                and event["began"] < read["ended"]
                and (event["code"] != "ok" or event["ended"] > read["began"])
                for event in self.of["append"] + self.of["part"]
                if event.get("last", True)
            )
        )

    def met_a_fault(self, read):
        """Whether a fault hindered the read's own server for most of the time that it waited."""
        began, ended = read["began"], read["ended"]
        return any(
            min(until, ended) - max(since, began) > (ended - began) / 2
            for since, until in self.world.spells("hinders", [read["server"]])
        )

    def judge_progress(self):
        """While its server, the store and the controller have no fault, a tenant is read, takes log
        and saves it."""
        owners = sorted(
            (e["began"], e.get("server", (e.get("route") or {}).get("server")))
            for e in self.events
            if "named" in e and not e["stale"] or "generation" in (e.get("route") or ())
        )
        start, end = self.created["ended"], self.stopped
        if end == NEVER:
            end = max(event.get("ended", 0) for event in self.events)
        served = {
            kind: [
                e["ended"]
                for e in self.of[kind]
                if e["code"] in ("ok", "below_horizon") and not e["stale"]
            ]
            for kind in ("read", "append")
        }
        served["flush"] = [at for at, _, _ in self.durable.steps[None]]
        for kind, times in served.items():
            times = [start, *sorted(at for at in times if start < at < end), end]
            allowed = (
                PATIENCE
                + self.world.flush_seconds * (kind == "flush")
                + 2 * SHAPES[self.created["shape"]].pause
            )
            for since, until in zip(times, times[1:]):
                if until - since > 2:
                    servers = {
                        server
                        for _, server in owners[
                            max(0, bisect.bisect_left(owners, (since,)) - 1) : bisect.bisect_left(
                                owners, (until,)
                            )
                        ]
                    }
                    calm = longest_calm(
                        sorted(self.world.spells("hinders", servers) + self.stalls), since, until
                    )
                    self.verdict.measure(
                        f"seconds without a fault and without a {kind}",
                        calm,
                        f"{self.created['tenant']} from {since}",
                    )
                    if calm > allowed:
                        self.find(
                            "a tenant made no progress although nothing was wrong",
                            {
                                "tenant": self.created["tenant"],
                                "kind": kind,
                                "since": since,
                                "until": until,
                                "calm": calm,
                                "servers": sorted(servers),
                            },
                        )
        for event in self.of["read"]:  # reads of what only the store has must go on too
            if (
                event["code"] in ("unavailable", "overloaded", "timeout")
                and not event["stale"]
                and event["ended"] < end
                and not self.met_a_commit(event)
                and not self.met_a_fault(event)
            ):
                if (
                    longest_calm(
                        self.world.spells("hinders", range(99)), event["began"] - 25, event["ended"]
                    )
                    >= 25
                ):
                    self.find(
                        "note: a read was refused as overloaded after 25 s without any fault"
                        if event["code"] == "overloaded"
                        else "a read was not served although the store and its server had had no fault for 25 s",
                        event,
                    )
