"""Proves that the judge can fail, by planting lies in a true record."""

import copy
import gc
import itertools

from basics import fingerprint
from histories import NEVER, PATIENCE, Verdict, World, load, longest_calm
from judge import Judge
from log_entries import ZEROS


def is_first_life(events):
    return "undeletes" not in events[0] and "descends" not in events[0]


def doctor(options):
    """Falsifies one answer at a time, and demands that each lie is found."""
    gc.disable()
    world, lives = World(options.world), load(options.record)
    ranked = sorted(
        (
            events
            for (_, incarnation), events in lives.items()
            if incarnation and is_first_life(events)
        ),
        reverse=True,
        key=lambda events: (
            any(e.get("code") == "below_horizon" for e in events),
            any("bases" in e for e in events),
            any(e["event"] == "read_back" for e in events),
            any(e["stale"] for e in events if e.get("code") == "ok" and e["event"] == "append"),
            -abs(len(events) - 20_000),
        ),
    )
    found = {}
    for events in ranked:  # a lie that suits no answer of one tenant is told about the next
        tell_lies(events, world, found)
        if None not in found.values():
            break
    if world.known:
        found["no read served at the end of the last lull"] = hide_reads(
            next(events for events in ranked if any(e["event"] == "read_back" for e in events)),
            world,
        )
    found["an undelete without the last saved append"] = shorten_undelete(lives, world)
    for name, rules in found.items():
        print(f"{name}: {'the record has no such answer' if rules is None else rules or 'MISSED'}")
    return [] in found.values()


def tell_lies(events, world, found):
    """Tells each lie that has not been told yet, and enters in `found` the rules that caught it."""
    honest = Judge(events, Verdict(), world)
    honest.judge()
    for name, (suits, falsify) in lies_about(honest, world).items():
        if found.setdefault(name) is not None:
            continue
        index = next(
            (index for index in range(len(events) - 1, -1, -1) if suits(events[index])), None
        )
        if index is not None:
            lie, verdict = copy.deepcopy(events[index]), Verdict()
            falsify(lie)
            Judge(
                [*events[:index], lie, *events[index + 1 :]], verdict, world, (), honest.model
            ).judge()
            found[name] = [
                rule
                for rule in verdict.violations()
                if verdict.counts[f"finding {rule}"] > honest.verdict.counts[f"finding {rule}"]
            ]


def hide_reads(events, world):
    honest, verdict = Judge(events, Verdict(), world), Verdict()
    Judge(
        [
            e
            for e in events
            if not (
                e["event"] == "read" and honest.stopped - PATIENCE - 5 < e["ended"] < honest.stopped
            )
        ],
        verdict,
        world,
        (),
        honest.model,
    ).judge()
    return [rule for rule in verdict.violations() if "progress" in rule]


def lies_about(honest, world):
    """Each lie by its name, as a test of whether it suits an answer and a function that falsifies
    that answer."""
    model, saved = honest.model, honest.saved

    def read(event):
        return event["event"] == "read" and event["code"] == "ok" and not event["stale"]

    def pages_at(event, lsn, tip=saved):
        return [model.page(tip, lsn, page) for page in event["pages"]]

    def marked(event):
        return event["event"] == "watch" and "marks" in event and event["marks"][3] > 0

    def zombie(event):
        return (
            event["event"] == "append"
            and event["code"] == "ok"
            and "marks" in event
            and (
                event["marks"][0] < max(honest.tips)
                and event["mark"][0] <= saved.lsn
                and not model.nodes[tuple(event["mark"])].leads_to(saved)
            )
        )

    def old_base(event):
        horizon = honest.horizon.before(event["began"], event["generation"])
        readable = {
            version
            for _, version in itertools.takewhile(
                lambda v: v[0] > horizon, model.past(saved, event["lsn"], event["pages"][0])
            )
        }
        older = [
            version
            for _, version in itertools.islice(model.past(saved, horizon, event["pages"][0]), 2)
        ]
        return len(older) == 2 and older[1] != older[0] and older[1] not in readable and older[1]

    def entry_near(event, side):
        """The nearest entry that is surely dated after the time asked for (1), or that precedes one
        surely dated by then (-1)."""
        if (
            "found" not in event
            or event["ended"] > honest.doomed
            or (generation := event["found"]["generation"]) not in honest.tips
        ):
            return None
        entries, held = (
            honest.timeline(honest.tips[generation], generation),
            honest.ingested.step(generation, event["began"])[1],
        )
        if side > 0:
            return next(
                (
                    lsn
                    for lsn, earliest, _ in entries
                    if earliest > event["unix_ms"] and event["found"]["lsn"] < lsn <= held
                ),
                None,
            )
        earlier = [lsn for lsn, _, latest in entries if latest <= event["unix_ms"] and lsn <= held]
        return (
            len(earlier) > 1
            and earlier[-2] > honest.stored["horizon"].before(event["ended"])
            and earlier[-2]
        )

    def calm(event):
        return (
            longest_calm(world.spells("hinders", range(99)), event["began"] - 20, event["ended"])
            >= 20
        )

    def next_fault(event):
        """When the first fault began after a read that had 25 s without any behind it."""
        spells = world.spells("hinders", range(99))
        return (
            read(event)
            and longest_calm(spells, event["began"] - 26, event["began"] + 2) > 27
            and next((since for since, _ in spells if since > event["began"] + 1), None)
        )

    def changed(event):
        """The pages that a list must have, if it is of the saved history."""
        return (
            event.get("listed")
            and event["through"] <= event["durable"]
            and model.changed(saved, event["after"], event["through"])
        )

    def before_drop(event):
        """What the first page of a read held before it became zeros."""
        if not (read(event) and model.changes["drop"] and event["got"][0] == fingerprint(ZEROS)):
            return None
        past = model.past(saved, event["lsn"], event["pages"][0])
        return next((version for _, version in past if version != event["got"][0]), None)

    def rival_grant(event):
        """The grant to another writer, during whose turn this request was refused."""
        if not event.get("hold_ms") or event["code"] != "conflict" or not calm(event):
            return None
        releases = {e["writer"]: e for e in honest.of["lock"] if not e["hold_ms"]}
        return next(
            (
                e
                for e in honest.of["lock"]
                if e["code"] == "ok"
                and event["ended"] < min(e["began"], event["began"]) + e["hold_ms"] / 1000
                and e["ended"] < event["ended"] < releases.get(e["writer"], e)["began"]
            ),
            None,
        )

    return {
        "a dropped page with its former contents": (
            before_drop,
            lambda e: e.update(got=[before_drop(e), *e["got"][1:]]),
        ),
        "a changed page left out": (changed, lambda e: e["listed"].remove(max(changed(e)))),
        "a list across a failover": (
            lambda e: e.get("unlisted") == "new_owner",
            lambda e: e.update(unlisted=None),
        ),
        "a list withheld": (changed, lambda e: e.update(unlisted="new_owner", listed=[])),
        "the write lock granted twice": (
            rival_grant,
            lambda e: e.update(marks=rival_grant(e)["marks"], code="ok"),
        ),
        "pages in another order": (
            lambda e: read(e) and e["got"] != e["got"][::-1],
            lambda e: e.update(got=e["got"][::-1]),
        ),
        "a page too few": (
            lambda e: read(e) and len(e["got"]) > 1,
            lambda e: e.update(got=e["got"][:-1]),
        ),
        "a base from below the horizon": (
            lambda e: read(e) and e["aim"] == "horizon" and old_base(e),
            lambda e: e.update(bases=[[old_base(e), 1]]),
        ),
        "a base of another page": (read, lambda e: e.update(bases=[[12345, 1]])),
        "a garbled append acknowledged": (
            lambda e: e["event"] == "bad_append",
            lambda e: e.update(code="ok"),
        ),
        "an applied append refused": (
            lambda e: (
                e["event"] == "append"
                and e["code"] == "ok"
                and not e.get("http")
                and model.nodes[tuple(e["mark"])].leads_to(saved)
            ),
            lambda e: e.update(code="overloaded"),
        ),
        "durable before its commit": (
            lambda e: marked(e) and e["marks"][1] > honest.stored["durable"].before(e["ended"]),
            lambda e: e.update(marks=[*e["marks"][:3], *e["marks"][1:3], e["marks"][5]]),
        ),
        "lsn-at too late": (
            lambda e: entry_near(e, 1),
            lambda e: e["found"].update(lsn=entry_near(e, 1)),
        ),
        "lsn-at too early": (
            lambda e: entry_near(e, -1),
            lambda e: e["found"].update(lsn=entry_near(e, -1)),
        ),
        "lsn-at refused as too old": (
            lambda e: entry_near(e, -1),
            lambda e: e.update(code="below_horizon"),
        ),
        "settings that kept their version": (
            lambda e: "named_version" in e and "version" in e,
            lambda e: e.update(version=e["named_version"]),
        ),
        "a watch that hung": (
            lambda e: marked(e) and calm(e),
            lambda e: e.update(began=e["began"] - 15),
        ),
        "log saved late": (
            lambda e: (
                e["event"] == "append"
                and e["code"] == "ok"
                and calm(e)
                and e["mark"][0] <= saved.lsn
            ),
            lambda e: e.update(ended=e["ended"] - 12 - world.flush_seconds),
        ),
        "a read that hung before a fault began": (
            lambda e: (next_fault(e) or NEVER) + 0.1 < honest.stopped,
            lambda e: e.update(ended=next_fault(e) + 0.1, code="unavailable"),
        ),
        "a living tenant denied": (read, lambda e: e.update(code="no_such_tenant")),
        "a sound layer called corrupt": (read, lambda e: e.update(code="corrupt")),
        "one bit of a page": (read, lambda e: e.update(got=[e["got"][0] ^ 1, *e["got"][1:]])),
        "a page without its last change": (
            lambda e: read(e) and e["got"] == pages_at(e, e["lsn"]) != pages_at(e, e["lsn"] - 1),
            lambda e: e.update(got=pages_at(e, e["lsn"] - 1)),
        ),
        "a page with the next change": (
            lambda e: read(e) and e["got"] == pages_at(e, e["lsn"]) != pages_at(e, e["lsn"] + 1),
            lambda e: e.update(got=pages_at(e, e["lsn"] + 1)),
        ),
        "exact pages below the horizon": (
            lambda e: (
                e["event"] == "read"
                and e["code"] == "below_horizon"
                and e["aim"] == "below"
                and not e["stale"]
            ),
            lambda e: e.update(
                code="ok", generation=e["named"], flags=[0], got=pages_at(e, e["lsn"])
            ),
        ),
        "a durable position refused": (
            lambda e: read(e) and e["aim"] == "durable",
            lambda e: e.update(code="not_yet_ingested", ended=e["ended"] + 1),
        ),
        "the tip refused as too old": (
            lambda e: read(e) and e["lsn"] > honest.horizon_allowed(e["ended"]),
            lambda e: e.update(code="below_horizon"),
        ),
        "durable set back": (marked, lambda e: e.update(marks=[*e["marks"][:3], 0, 0, 0])),
        "a replaced owner's append saved": (
            zombie,
            lambda e: e.update(marks=[*e["marks"][:3], *e["marks"][1:3], e["marks"][5]]),
        ),
        "a stale route": (
            lambda e: "generation" in (e.get("route") or ()) and "unconfirmed" not in e["route"],
            lambda e: e["route"].update(generation=0),
        ),
    }


def shorten_undelete(lives, world):
    for (name, _), events in lives.items():
        earlier = events and lives.get((name, events[0].get("undeletes")))
        if (
            earlier
            and is_first_life(earlier)
            and (former := Judge(earlier, Verdict(), world)).saved.parent
        ):
            lie, verdict = copy.deepcopy(events[0]), Verdict()
            lie["marks"][1:5] = former.saved.parent.mark * 2
            Judge([*former.bequest(lie), lie], verdict, world).judge_undelete(former)
            return verdict.violations()
    return None
