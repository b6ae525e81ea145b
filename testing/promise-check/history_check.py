#!/usr/bin/env python3
"""Records what clients of a running cluster send and get back, and judges that against the
promises.

Written from the requirements and the documents alone. fault_run.py starts a cluster, injects faults
and calls this.

    history_check.py run      --url URLS --record FILE --prefix NAME   load, until --seconds or SIGTERM
    history_check.py readback --url URLS --record FILE                 reads every page again, later
    history_check.py check    [--world FILE] FILE...                   judges; exits with 1 on a violation
    history_check.py doctor   [--world FILE] FILE                      proves that `check` can fail

A `run` owns the tenants that begin with its prefix, so start one for each core. All that it sends
to a tenant forms a tree of appends. Each is recorded as a seed, from which `check` rebuilds every
page. The "world" file has what clients cannot see: the faults, and every commit of an index in the
bucket.
"""

import argparse
import asyncio
import concurrent.futures
import gc
import itertools
import json
import os
import random
import sys

from doctor import doctor
from doctor_lineage import doctor_lineage
from histories import NEVER, Verdict, World, brief, load, report
from judge import Judge
from log_entries import MIX, SHAPES
from recorder import Session
from wire import CODES


def judge_file(path, world):
    gc.disable()
    verdict, judges, world, lives = Verdict(), {}, World(world), load(path)
    sources = {}
    stalls = [
        (event["began"], event["ended"] + 0.5)
        for event in lives["", 0]
        if event["event"] == "stall"
    ]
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
                elif event.get("code") in CODES[5:] and not (
                    event["code"] == "conflict" and event["after_unanswered"]
                ):
                    verdict.find("a creation got a final refusal", event)
            continue
        former, is_undeleted = judges.pop(name, None), "undeletes" in events[0]
        source = "descends" in events[0] and sources[tuple(events[0]["descends"])]
        inherited = (
            source.graft(events[0]) if source else former.bequest(events[0]) if is_undeleted else []
        )
        judge = Judge(inherited + events, verdict, world, stalls)
        judge.judge()
        if source:
            judge.judge_descent(source)
        if judge.created["shape"] == "forking":
            sources[name, incarnation] = judge
        again = len(judge.of["created"]) - 1
        for event in judge.spared[:again]:
            verdict.find(
                "a deletion that named the living incarnation was refused as a conflict", event
            )
        if is_undeleted:
            judge.judge_undelete(former)
        if (
            former
            and incarnation <= max(former.tips, default=0)
            or again > len(judge.spared)
            or any(judge.created["marks"][1:])
            and not (is_undeleted or source)
        ):
            verdict.find(
                "a name that was used again is not a new, empty tenant", judge.of["created"][-1]
            )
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
        print(
            f"\n{rule}: {total.counts['finding ' + rule]}",
            *(json.dumps(brief(event))[:900] for event in events[:3]),
            sep="\n  ",
        )
    if options.json:
        with open(options.json, "w") as file:
            json.dump(
                {"counts": +total.counts, "highest": total.highest, "findings": total.findings},
                file,
            )
    violations = [
        rule for rule in total.violations() if not any(text in rule for text in options.known)
    ]
    for rule in violations:
        report(rule, total.counts[f"finding {rule}"], total.findings[rule][0])
    return bool(violations) or not total.counts["reads checked"]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run, readback, checker, doctorer = map(
        commands.add_parser, ["run", "readback", "check", "doctor"]
    )
    for command in run, readback:
        command.add_argument(
            "--url", required=True, help="the controllers' URLs, with commas between them"
        )
        command.add_argument("--token-file", help="holds an admin token")
        command.add_argument("--tls-ca")
        command.add_argument(
            "--servers", type=int, default=3, help="how many there are, numbered from 0"
        )
        command.add_argument(
            "--source", default="0.0.0.0", help="the local address to connect from"
        )
        command.add_argument(
            "--patience",
            type=float,
            default=4,
            help="seconds after which a silent connection is given up",
        )
        command.add_argument("--record", required=True)
        command.add_argument("--recovery-seconds", type=float, default=120)
    run.add_argument("--seconds", type=float, default=60)
    run.add_argument("--prefix", required=True, help="of its tenants' names, which must be new")
    run.add_argument("--mix", default=MIX, help=f"its tenants' shapes, of {', '.join(SHAPES)}")
    run.add_argument("--slowness", type=float, default=1, help="multiplies the readers' pauses")
    run.add_argument("--seed")
    checker.add_argument("records", nargs="+")
    checker.add_argument("--json", help="a file for the counts and the evidence")
    checker.add_argument(
        "--known",
        action="append",
        default=[],
        help="part of a rule whose violations are shown, but do not fail the check",
    )
    doctorer.add_argument("record")
    for command in checker, doctorer:
        command.add_argument("--world", help="the driver's record of faults and commits")
    doctorer.add_argument(
        "--lineage", action="store_true", help="lies about branches, restores and parts"
    )
    options = parser.parse_args()
    if options.command == "doctor" and options.lineage:
        return doctor_lineage(options)
    if options.command in ("check", "doctor"):
        return {"check": check, "doctor": doctor}[options.command](options)
    random.seed(getattr(options, "seed", None))
    session = Session(options)
    asyncio.new_event_loop().run_until_complete(getattr(session, options.command)())
    os._exit(0)  # without waiting for HTTP requests that are still open


if __name__ == "__main__":
    sys.exit(main())
