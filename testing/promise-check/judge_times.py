"""Judges the answers of lsn-at against the times of the entries that were sent."""

from histories import CLOCK_SLACK_MS, NEVER
from log_entries import time_of


class TimeRules:
    """A part of `Judge`, whose tables it uses."""

    def timeline(self, tip, generation):
        """The entries of a history as (lsn, earliest, latest): the bounds of their times, in
        milliseconds."""
        if (tip, generation) not in self.timelines:
            # libfaketime keeps an offset for up to 2 s, and a fault's record includes only one.
            jumps = [(began, ended + 1) for began, ended in self.world.spells("misleads")]
            entries = []
            for node in tip.history():
                if node.dated:
                    entries += [
                        (lsn, at := time_of(node.dated, number), at)
                        for number, lsn in enumerate(node.positions)
                    ]
                    continue
                # The owner dated it after it was first sent, and before it was reported for the
                # last time as new.
                taken = min(
                    self.ingested.reached(generation, node.lsn),
                    self.durable.reached(None, node.lsn) if node.leads_to(self.saved) else NEVER,
                )
                is_misled = any(began < taken and ended > node.begun for began, ended in jumps)
                bounds = (
                    (0, NEVER)
                    if is_misled
                    else (1000 * node.begun - CLOCK_SLACK_MS, 1000 * taken + CLOCK_SLACK_MS)
                )
                entries += [(lsn, *bounds) for lsn in node.positions]
            self.timelines = {(tip, generation): entries}
        return self.timelines[tip, generation]

    def histories(self, event):
        """Each history, with its generation, that the owner which answered may have held."""
        newest = self.answered.before(event["began"])
        for generation in (
            [event["found"]["generation"]]
            if "found" in event
            else [*(g for g in self.tips if g >= newest), 2**64]
        ):
            if generation in self.tips:
                stack = [self.tips[generation]]
            else:  # no other answer came from it, so it holds some extension of what was durable
                durable = self.durable.before(event["began"], generation)
                stack = [
                    next(
                        (node for node in self.saved.history() if node.lsn == durable),
                        self.model.root,
                    )
                ]
            while stack:
                yield (node := stack.pop()), generation
                stack += [child for child in node.children if child.sent <= event["ended"]]

    def lsn_at_fault(self, event, tip, generation):
        """What is wrong with an answer of lsn-at, if the owner held that history."""
        asked, began, entries = event["unix_ms"], event["began"], self.timeline(tip, generation)
        held = max(self.ingested.step(generation, began)[1], self.durable.before(began, generation))
        surely = max(
            (lsn for lsn, _, latest in entries if latest <= asked and lsn <= held), default=0
        )
        lowest_horizon = self.horizon.before(began, generation)
        highest_horizon = (
            self.stored["horizon"].before(event["ended"])
            if self.world.known
            else self.horizon_allowed(event["ended"])
        )
        if event["code"] == "below_horizon":
            is_unborn = not surely and (
                asked <= 1000 * self.created["ended"] + CLOCK_SLACK_MS
                or self.world.spells("misleads")
            )
            return (
                None
                if surely < highest_horizon or is_unborn
                else "refused a time whose entry is above the horizon"
            )
        if event["code"] == "conflict":
            # An owner's clock does not go back unless it is made to jump.
            later = next(
                (
                    lsn
                    for lsn, earliest, latest in entries
                    if lsn > lowest_horizon and latest > asked and earliest in (0, latest)
                ),
                NEVER,
            )
            last = max((lsn for lsn, earliest, _ in entries if earliest <= asked), default=0)
            return (
                None
                if later < last or any(not earliest for _, earliest, _ in entries)
                else "reported a conflict among times that are in order"
            )
        found = event["found"]["lsn"]
        if (
            found
            and not any(lsn == found and earliest <= asked for lsn, earliest, _ in entries)
            or found > self.sent.before(event["ended"])
        ):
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
