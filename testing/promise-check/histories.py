"""What the judge knows: every history that was sent, the faults, and what was reported when."""

import bisect
import collections
import json

from basics import fingerprint
from log_entries import DROP, ZEROS, entries_of, last_page, redo

SLACK = 5  # seconds that are added to each documented bound on a request
PATIENCE = 30  # seconds without a fault in which every tenant must make progress
CLOCK_SLACK_MS = 10  # by which the record's monotonic clock may have drifted from the wall clock
TIME_BOUNDS = (
    "outlasted",
    "although",
    "did not recover",
    " s of ",
)  # words of the rules that bound a time
NEVER = float("inf")


class Node:
    """One append in a tenant's tree. `first` and `last` number its subtree."""

    def __init__(self, mark, parent=None, seed=None, sent=0, dated=None):
        self.mark, self.lsn, self.parent, self.seed, self.sent, self.children = (
            mark,
            mark[0],
            parent,
            seed,
            sent,
            [],
        )
        self.dated, self.positions, self.pages = dated, [], set()
        self.depth = parent.depth + 1 if parent else 0

    def history(self):
        """The appends that lead to this one, oldest first."""
        nodes, node = [], self
        while node.parent:
            nodes.append(node)
            node = node.parent
        return nodes[::-1]

    def stretch(self, after, through):
        """The appends of this history that may have an entry above `after` and up to `through`."""
        node = self
        while node.lsn > after:
            if node.parent.lsn < through:
                yield node
            node = node.parent

    def leads_to(self, other):
        return self.first <= other.first <= self.last


class Model:
    """Every version of every page, in every history that was sent."""

    def __init__(self, shape, sent):
        self.root = Node((0, 0))
        self.nodes, self.versions = {(0, 0): self.root}, collections.defaultdict(list)
        for event in sent:
            parent = self.nodes.get(
                tuple(event["previous"])
            )  # an unknown one is judged where it was reported
            if parent:
                parent.children.append(
                    Node(
                        tuple(event["mark"]), parent, event["seed"], event["began"], event["dated"]
                    )
                )
                node = self.nodes[parent.children[-1].mark] = parent.children[-1]
                node.begun = event.get("begun", node.sent)  # when its first part was sent
        self.changes, order, stack = collections.Counter(), [], [(self.root, {})]
        while stack:
            node, pages = stack.pop()
            node.first = node.last = len(order)
            order.append(node)
            for lsn, changes in (
                entries_of(node.seed, shape, node.parent.lsn) if node.parent else ()
            ):
                if lsn > node.lsn:  # it was cut off: by a branch, into parts, or to fit a frame
                    if node.lsn not in node.positions:  # it is dated like the entry after it
                        node.positions.append(node.lsn)
                    break
                node.positions.append(lsn)
                for page, record in changes:
                    self.apply(node, lsn, pages, page, record)
            stack += [
                (child, dict(pages) if number else pages)
                for number, child in enumerate(node.children)
            ]
        for node in reversed(order[1:]):
            node.parent.last = max(node.parent.last, node.last)
        for versions in self.versions.values():
            versions.sort(key=lambda version: version[0])

    def apply(self, node, lsn, pages, first, record):
        """Also keeps the versions within an entry, which only a base may show."""
        self.changes[("image", "patch", "add", "shift", "drop")[record[0]]] += 1
        if record[0] == DROP:
            last = last_page(first, record)
            new = {page: ZEROS for page in pages if first <= page <= last and pages[page] != ZEROS}
        else:
            new = {first: redo(pages.get(first, ZEROS), record)}
        pages.update(new)
        node.pages.update(new)
        for page, content in new.items():
            self.versions[page].append((lsn, fingerprint(content), node))

    def changed(self, tip, after, through):
        """The pages that the entries above `after` and up to `through` change."""
        pages = set()
        for node in tip.stretch(after, through):
            if after <= node.parent.lsn and node.lsn <= through:
                pages |= node.pages
            else:
                pages |= {p for p in node.pages if next(self.past(tip, through, p))[0] > after}
        return pages

    def past(self, tip, lsn, page):
        """The versions of a page at or below `lsn` in the history `tip`, newest first, as (lsn,
        fingerprint)."""
        versions = self.versions.get(page, ())
        for index in range(bisect.bisect_left(versions, (lsn + 1,)) - 1, -1, -1):
            if versions[index][2].leads_to(tip):
                yield versions[index][:2]
        yield 0, fingerprint(ZEROS)

    def page(self, tip, lsn, page):
        return next(self.past(tip, lsn, page))[1]

    def reaching(self, tip, lsn, at):
        """The histories that have `lsn`: `tip`, or those that were sent on top of it by then."""
        stack = [tip]
        while stack:
            node = stack.pop()
            if node.lsn < lsn:
                stack += [child for child in node.children if child.sent <= at]
            else:
                yield node

    def fits(self, tip, read):
        """The history that a read's pages are of, if that is `tip` or one that was sent on top of
        it."""
        for node in self.reaching(tip, read["lsn"], read["ended"]):
            if [self.page(node, read["lsn"], page) for page in read["pages"]] == read["got"]:
                return node
        return None


class World:
    """What the driver saw: the faults, the drains, and each index that was committed."""

    def __init__(self, path):
        self.known, self.faults, self.drains, self.commits, self.flush_seconds = (
            bool(path),
            [],
            [],
            collections.defaultdict(list),
            60,
        )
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
                self.flush_seconds, self.grace_seconds = (
                    event["max_undurable_seconds"],
                    event["grace_seconds"],
                )

    def spells(self, effect, servers=()):
        """When a fault had that effect on everybody, or on one of these servers."""
        return sorted(
            (fault["began"], fault["ended"])
            for fault in self.faults
            if fault.get(effect) == "all" or set(fault.get(effect) or ()) & set(servers)
        )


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
        return max(
            (self.step(each, at)[1] for each in self.steps if each is not None and each <= up_to),
            default=0,
        )


class Verdict:
    def __init__(self):
        self.counts, self.findings, self.outages = (
            collections.Counter(),
            collections.defaultdict(list),
            [],
        )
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


def load(path):
    lives = collections.defaultdict(list)
    for line in open(path):
        event = json.loads(line)
        lives[event["tenant"], event["incarnation"]].append(event)
    return lives


def report(rule, count, first):
    """Prints the lines that scripts/check-independently gathers. A bound on time fails the check
    too, but a busy machine can miss one."""
    print(f"first of {rule!r}: {json.dumps(brief(first))[:700]}")
    print(
        f"{'missed in time' if any(words in rule for words in TIME_BOUNDS) else 'violated'}: {rule} ({count})"
    )


def brief(event):
    return {key: value[:6] if isinstance(value, list) else value for key, value in event.items()}
