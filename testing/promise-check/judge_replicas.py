"""Judges the lists of changed pages, and the grants of the write lock."""

import itertools

from histories import NEVER

MOST_LISTED_PAGES = 8192
MOST_LISTED_LAYERS = 256


class ReplicaRules:
    """A part of `Judge`, whose tables it uses."""

    def judge_changed_pages(self, event):
        if event["code"] == "ok":
            self.judge_stretch(event)
            self.judge_unlisted(event) if event["unlisted"] else self.judge_list(event)
        elif event["code"] == "not_yet_ingested" and (
            event["asked_through"] or event["after"]
        ) <= self.durable.before(event["began"], event["named"]):
            self.find("a durable position was called not yet ingested", event)

    def histories_of(self, event):
        tip = self.tips[event["generation"]]
        return list(self.model.reaching(tip, event["through"], event["ended"]))

    def judge_stretch(self, event):
        generation, began, ended = event["generation"], event["began"], event["ended"]
        if event["durable"] < self.durable.before(began, generation):
            self.find("durable fell", event)
        if self.world.known and event["durable"] > self.stored["durable"].before(ended):
            self.find("durable or the horizon was reported before its commit", event)
        if event["unlisted"]:
            return
        if event["asked_through"] is not None:
            if event["through"] != event["asked_through"]:
                self.find("a list of changed pages ended elsewhere than was asked", event)
        elif event["through"] < self.ingested.step(generation, began)[1]:
            self.find("a list of changed pages stopped short of acknowledged log", event)
        elif event["through"] <= event["after"] and ended - began < event["wait_ms"] / 1000 * 0.9:
            self.find("a wait for changed pages was answered early with no news", event)

    def judge_list(self, event):
        after, listed, generation = event["after"], event["listed"], event["generation"]
        if listed != sorted(set(listed)) or len(listed) > MOST_LISTED_PAGES:
            self.find("a list of changed pages was out of order or too long", event)
        if event["after_generation"] not in (0, generation):
            self.find("changed pages were listed from another generation's position", event)
        if after < min(event["through"], self.horizon.before(event["began"], generation)):
            self.find("changed pages were listed from below the horizon", event)
        if listed and event["through"] <= after:
            self.find("pages were listed for an empty stretch of log", event)
        # A branch's layers may also have pages that its parent wrote later.
        if self.created["shape"] != "forking" and set(listed) - self.model.versions.keys():
            self.find("a page that was never written was listed as changed", event)
        wanted = [
            self.model.changed(history, after, event["through"])
            for history in self.histories_of(event)
        ]
        if not wanted:
            return self.find("a position was answered before it was sent", event)
        if missing := min((pages.difference(listed) for pages in wanted), key=len):
            self.find("a changed page was left out of a list", event, missing=sorted(missing))
        self.verdict.counts["lists of changed pages checked"] += 1
        self.verdict.counts["lists of changed pages that were exact"] += set(listed) in wanted

    def judge_unlisted(self, event):
        why, named = event["unlisted"], event["after_generation"]
        self.verdict.counts[f"changed pages unlisted as {why}"] += 1
        if why == "below_horizon":
            is_true = event["after"] < self.horizon_allowed(event["ended"])
        elif why == "restored":
            is_true = 0 < named < event["incarnation"]
        elif why == "new_owner":
            is_true = named not in (0, event["generation"])
        elif why == "too_many":  # each of the stretch's own layers has a page of some append
            is_true = any(
                sum(len(node.pages) for node in history.stretch(event["after"], event["through"]))
                > MOST_LISTED_LAYERS
                for history in self.histories_of(event)
            )
        else:  # what has been merged cannot be seen from outside
            is_true = True
        if not is_true:
            self.find("changed pages were not listed, for an untrue reason", event)

    def judge_locks(self):
        """A writer surely has the lock from the answer until it lets go or its time can be up."""
        released = {e["writer"]: e["began"] for e in self.of["lock"] if not e["hold_ms"]}
        holds = []
        for event in self.of["lock"]:
            until = min(
                event["began"] + event["hold_ms"] / 1000, released.get(event["writer"], NEVER)
            )
            if event["code"] == "ok" and event["ended"] < until:
                holds.append((event["marks"][0], event["ended"], until, event))
        self.verdict.counts["holds of the write lock checked"] += len(holds)
        holds.sort(key=lambda hold: hold[:2])
        for (generation, _, until, first), (later, since, _, second) in itertools.pairwise(holds):
            if generation == later and since < until:
                self.find("two writers held the write lock at once", second, other=first["writer"])
