"""Judges the pages of each read against the histories that were sent."""

import itertools

from histories import NEVER
from wire import ABOVE_DURABLE, FROM_STORE


class PageRules:
    """A part of `Judge`, whose tables it uses."""

    def judge_pages(self, read):
        lsn, began, counts = read["lsn"], read["began"], self.verdict.counts
        generation, flags, newest = (
            read.get("generation"),
            read.get("flags", ()),
            self.answered.before(began),
        )
        if generation is None and read["ended"] > self.doomed:
            return  # a bare name may mean the next tenant by now
        counts.update(
            {
                "reads checked": 1,
                f"reads checked, aimed at {read['aim']}": 1,
                "pages checked": len(read["pages"]),
                "pages that waited for the store": sum(flag & FROM_STORE for flag in flags),
            }
        )
        tips = (
            [self.tips[generation]]
            if generation
            else [self.saved, *(tip for g, tip in self.tips.items() if g >= newest)]
        )
        if lsn > self.sent.before(read["ended"]):
            return self.find("a position was answered before it was sent", read)
        history = next(filter(None, (self.model.fits(tip, read) for tip in tips)), None)
        if not history:
            return self.find(
                "wrong bytes",
                read,
                wanted=[self.model.page(tips[0], lsn, page) for page in read["pages"]],
            )
        replaced, up_to = bool(generation) and generation < newest, generation or 2**64
        counts["reads that a replaced owner answered"] += replaced
        called_durable = flags and not all(flag & ABOVE_DURABLE for flag in flags)
        counts["reads of 100 pages or more"] += len(read["pages"]) >= 100
        counts["reads with a page twice"] += len(set(read["pages"])) < len(read["pages"])
        counts["reads by HTTP"] += generation is None
        if (
            called_durable
            and self.world.known
            and lsn > self.stored["durable"].before(read["ended"])
        ):
            self.find("pages were called durable before their commit", read)
        for page, base in zip(read["pages"], read.get("bases", ())):
            if base:
                self.judge_base(read, history, page, *base, self.horizon.before(began, up_to))
        if tips[0] is not self.saved or not generation:
            if (called_durable or lsn <= self.durable.before(began)) and not self.model.fits(
                self.saved, read
            ):
                if called_durable or lsn <= self.durable.before(began, up_to):
                    self.find("a durable position was read with other bytes than were saved", read)
                else:
                    self.find(
                        "a replaced owner gave other bytes for a position that is durable at its successor",
                        read,
                        durable=self.durable.before(began),
                        newest=newest,
                    )
        if lsn < self.horizon.before(began, up_to):
            self.find(
                "a read below the horizon was answered",
                read,
                horizon=self.horizon.before(began, up_to),
            )
        elif lsn < self.horizon.before(began):
            self.find(
                "a replaced owner answered below its successor's horizon",
                read,
                horizon=self.horizon.before(began),
            )
        if began > self.deleted:
            self.find("a replaced owner served a deleted tenant", read, deleted=self.deleted)

    def judge_base(self, read, history, page, base, changes, horizon):
        self.verdict.counts.update(
            {
                "packed pages checked": 1,
                "packed pages with changes above the base": changes > 0,
                "packed pages with changes, above a horizon": changes > 0 and horizon > 0,
            }
        )
        replaced_at, seen = NEVER, None
        for lsn, version in itertools.islice(
            self.model.past(history, read["lsn"], page), changes + 300
        ):
            if version == base:
                if replaced_at > horizon and replaced_at != lsn:
                    return
                seen = seen or (lsn, replaced_at)
            replaced_at = lsn
        if not seen:
            self.find("a packed page's base was never a version of the page", read, page=page)
        elif seen[1] <= horizon:
            self.find(
                "a packed page's base was replaced at or below the horizon",
                read,
                page=page,
                base_lsn=seen[0],
                replaced_at=seen[1],
                horizon=horizon,
            )
        else:
            self.find(
                "a packed page's base was a state in the middle of an entry",
                read,
                page=page,
                base_lsn=seen[0],
            )
