"""Judges what a branch or a restored tenant began with, and the answers to entries in parts."""


class LineageRules:
    """A part of `Judge`, whose tables it uses."""

    def last_saved(self):
        """The end of the durable history. The last commit may never have been reported."""
        stored = (self.model.nodes.get((c["durable"], c["digest"])) for c in self.commits[-1:])
        return max([self.saved, *filter(None, stored)], key=lambda node: node.lsn)

    def graft(self, created):
        """The events that a descendant takes over: the durable appends up to its position. The last
        is cut off there, and leads to the descendant's own digest."""
        lsn, events = created["marks"][3], []
        sent = {tuple(event["mark"]): event for event in self.of["sent"]}
        for node in self.last_saved().history():
            if node.parent.lsn < lsn:
                events.append(sent[node.mark])
        if events:
            events[-1] = events[-1] | {"mark": created["marks"][3:5]}
        horizon = {"event": "horizon_asked", "lsn": created["marks"][5], "began": created["began"]}
        return [*events, horizon]

    def judge_descent(self, source):
        """The rules on pages and times then hold this tenant to what `source.graft` gave it."""
        created, end = self.created, source.last_saved().lsn
        how, asked, began, marks = (created[f] for f in ("how", "asked_lsn", "began", "marks"))
        lsn, horizon = marks[3], marks[5]
        self.verdict.counts[f"descents checked, {how}"] += 1
        if how == "branch":
            self.verdict.counts.update(
                {
                    "branches of branches": bool(source.created.get("source")),
                    "branches inside an append": all(
                        node.lsn != lsn for node in source.last_saved().history()
                    ),
                    "branches read after their parent had gone": any(
                        "got" in event and event["began"] > source.deleted
                        for event in self.of["read"]
                    ),
                }
            )
        named = {
            "tenant": created["descends"][0],
            "incarnation": created["descends"][1],
            "lsn": lsn,
        }
        for rule, holds in [
            ("did not end at the position asked for", asked in (None, lsn)),
            ("had log that its source never saved", lsn <= end and marks[1:3] == marks[3:5]),
            ("did not say where its inherited log ends", created["inherited_lsn"] == lsn),
            ("named another source", how != "branch" or created["source"] == named),
            ("lacked durable log", asked or lsn >= source.durable.before(began)),
            ("lacked what the restore had replaced", how != "undo" or lsn == end),
            (
                "did not inherit the horizon",
                source.horizon.before(began) <= horizon <= source.horizon_allowed(created["ended"]),
            ),
        ]:
            if not holds:
                self.find(f"a new {how} {rule}", created, source_end=end)

    def judge_lineage_refusals(self):
        for event in self.of["branch_refused"] + self.of["restore_refused"]:
            code, lsn, ended = event["refusal"], event["lsn"], event["ended"]
            is_branch = event["event"] == "branch_refused"
            self.verdict.counts[f"{event['event']} {code}"] += 1
            if event.get("is_made"):
                self.find("a branch was made, and was refused for good", event)
            if not (
                code == "below_horizon"
                and (lsn or self.durable.before(event["began"])) < self.horizon_allowed(ended)
                or code == "conflict"
                and event.get("pinned")
                and "is drained" in event["message"]
                or code == "invalid"
                and (lsn or 0) > self.durable.before(event["began"])
                or code in ("no_such_tenant", "conflict")
                and is_branch
                and ended > self.doomed
                or not is_branch
                and not lsn
                and ended > self.doomed + self.world.grace_seconds
            ):
                self.find("a branch, a restore or an undo was refused for no cause", event)

    def judge_parts(self):
        """An entry counts as sent only with its last part, so other rules find any earlier trace."""
        for event in self.of["part"]:
            if "marks" not in event:
                continue
            is_next = event["marks"][1:3] == event["previous"]
            if event["code"] == "conflict" and is_next and not event["number"]:
                self.find("a first part that named the ingested mark was a conflict", event)
            elif event["code"] == "ok" and not event["last"] and not is_next:
                self.find("the marks moved before an entry's last part", event)
            elif event["code"] == "ok" and event["last"]:
                self.verdict.counts["entries in parts acknowledged"] += 1
                entry, durable = self.model.nodes.get(tuple(event["mark"])), self.node(event, 3)
                if not entry or not durable or not entry.leads_to(durable):
                    self.find("an entry's last part was answered before it was durable", event)
