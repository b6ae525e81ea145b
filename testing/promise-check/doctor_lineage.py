"""Proves that the judge can fail on branches, restores and entries in parts."""

import copy
import gc

from histories import Verdict, World, load
from judge import Judge


def doctor_lineage(options):
    """Tells each lie about the first tenant that it suits, and demands that it is found."""
    gc.disable()
    world, judges, found = World(options.world), {}, {}
    for (name, incarnation), events in load(options.record).items():
        source = incarnation and judges.get(tuple(events[0].get("descends", ())))
        if not incarnation or "undeletes" in events[0] or "descends" in events[0] and not source:
            continue
        honest = judges[name, incarnation] = judged(events, source, world)
        for lie, (suits, falsify) in lies_about(honest, source).items():
            index = found.setdefault(lie) is None and next(
                (index for index, event in enumerate(events) if suits(event)), None
            )
            if type(index) is int:
                falsify(event := copy.deepcopy(events[index]))
                verdict = judged(
                    [*events[:index], event, *events[index + 1 :]], source, world
                ).verdict
                found[lie] = [
                    rule
                    for rule in verdict.violations()
                    if verdict.counts[f"finding {rule}"] > honest.verdict.counts[f"finding {rule}"]
                ]
    for lie, rules in found.items():
        print(f"{lie}: {'the record has no such answer' if rules is None else rules or 'MISSED'}")
    return [] in found.values()


def judged(events, source, world):
    judge = Judge((source.graft(events[0]) if source else []) + events, Verdict(), world)
    judge.judge()
    if source:
        judge.judge_descent(source)
    return judge


def lies_about(honest, source):
    """Each lie by its name, as a test of whether it suits an answer and a function that falsifies
    that answer."""
    start, how = honest.created["marks"][3], honest.created.get("how")

    def created(event, wanted):
        return event["event"] == "created" and how == wanted

    def move_start(event, lsn):
        event["marks"][1] = event["marks"][3] = event["inherited_lsn"] = lsn

    def later_pages(event):
        """What the source has at a position that this tenant reached by its own log."""
        return [source.model.page(source.last_saved(), event["lsn"], p) for p in event["pages"]]

    def leaks(event, wanted):
        return (
            how == wanted
            and event["event"] == "read"
            and "got" in event
            and event["lsn"] > start
            and event["got"] != later_pages(event)
        )

    def part(event, last):
        return event["event"] == "part" and event["code"] == "ok" and event["last"] == last

    def torn_pages(event):
        """The pages of a read, of which only the first is from before the last entry in parts."""
        ends = [e["mark"][0] for e in honest.of["part"] if part(e, True)]
        if event["event"] != "read" or len(event.get("got", ())) < 2 or event["lsn"] not in ends:
            return None
        old = honest.model.page(honest.saved, event["lsn"] - 1, event["pages"][0])
        return old != event["got"][0] and [old, *event["got"][1:]]

    return {
        "a branch that began one position early": (
            lambda e: created(e, "branch") and e["asked_lsn"],
            lambda e: move_start(e, start - 1),
        ),
        "a branch that lost its parent's horizon": (
            lambda e: created(e, "branch") and source.horizon.before(e["began"]),
            lambda e: e["marks"].__setitem__(5, 0),
        ),
        "a branch with its parent's later log": (
            lambda e: leaks(e, "branch"),
            lambda e: e.update(got=later_pages(e)),
        ),
        "a restored tenant with the log that it had dropped": (
            lambda e: leaks(e, "restore"),
            lambda e: e.update(got=later_pages(e)),
        ),
        "an undo without the last entry": (
            lambda e: created(e, "undo"),
            lambda e: move_start(e, start - 1),
        ),
        "a part that moved the marks": (
            lambda e: part(e, False),
            lambda e: e.update(marks=[e["marks"][0], *e["mark"], *e["marks"][3:]]),
        ),
        "an entry in parts that was not durable": (
            lambda e: part(e, True),
            lambda e: e.update(marks=[*e["marks"][:3], *e["previous"], e["marks"][5]]),
        ),
        "an entry in parts that lacks a page": (torn_pages, lambda e: e.update(got=torn_pages(e))),
    }
