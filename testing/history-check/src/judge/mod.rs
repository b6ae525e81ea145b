//! Holds each answer in a record against the promises. Nothing here does I/O.

mod known;
#[cfg(test)]
mod tests;
mod verdict;

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Generation, Incarnation, Lsn, Mark, PageNo, ServerId};

use crate::record::{Asked, Event, Fact, Flags, Record, Setting, TenantRecord};
use known::Known;
pub use verdict::{Promise, Verdict, Violation};

/// A position that was sent less than this before its read counts as just written.
const A_MOMENT: Duration = Duration::from_millis(20);
/// One that was sent more than this before counts as old.
const LONG_AGO: Duration = Duration::from_secs(5);
/// Far more changes than a server lets a read apply.
const LONG_CHAIN: u32 = 500;

/// Finds every answer in a record that breaks a promise.
pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let tenants = record.tenants.par_iter();
    let tenants = tenants.map(|(name, tenant)| judge_tenant(name, tenant, &record.setting));
    tenants.collect::<Vec<_>>().into_iter().for_each(|part| verdict.absorb(part));
    verdict.count_injected(record);
    let breakdowns = record.breakdowns.iter().cloned();
    let promise = Promise::Recovery;
    verdict.violations.extend(breakdowns.map(|evidence| Violation { promise, evidence }));
    verdict
}

/// The same for one tenant, which needs nothing of any other.
pub(crate) fn judge_tenant(name: &str, tenant: &TenantRecord, setting: &Setting) -> Verdict {
    let (known, mut verdict) = (Known::new(tenant), Verdict::default());
    for event in &tenant.events {
        let mut case = Case { name, tenant, known: &known, setting, event, verdict: &mut verdict };
        match &event.fact {
            Fact::Sending(..) => case.verdict.count("sent, entries", 1),
            Fact::RaisingHorizon(_) | Fact::Recovered | Fact::Deleting => {}
            Fact::Deleted => case.verdict.count("checked, deletions", 1),
            Fact::Intrusion(outcome) => case.intrusion(outcome),
            Fact::Dated { moment, lsn } => case.dated(*moment, *lsn),
            Fact::Succeeded(next) => case.succession(*next),
            Fact::Route(incarnation, generation, at) => case.route(*incarnation, *generation, *at),
            Fact::Marks(asked, marks) => case.marks(*asked, *marks),
            Fact::Pages { generation, lsn, pages, flags } => {
                case.pages(*generation, *lsn, pages, *flags);
            }
            Fact::Refused(asked, error) => case.refusal(*asked, error),
        }
    }
    verdict.count("checked, generations", known.generations_from(Generation(0)).count());
    if !has_recovered(tenant, known.dying.start) {
        let evidence = format!("{name} never showed that it had recovered");
        verdict.violations.push(Violation { promise: Promise::Recovery, evidence });
    } else if known.dying.start < Duration::MAX {
        verdict.count("checked, recoveries before a deletion", 1);
    }
    verdict
}

/// Whether a proof of recovery had ended by `time`, with pages read in the course of it.
fn has_recovered(tenant: &TenantRecord, time: Duration) -> bool {
    let mut events = tenant.events.iter().rev();
    let proof = events.find(|it| matches!(it.fact, Fact::Recovered) && it.answered <= time);
    let is_read = |it: &Event| matches!(it.fact, Fact::Pages { .. });
    proof.is_some_and(|proof| events.any(|it| is_read(it) && it.asked >= proof.asked))
}

/// Shows on a real record that the judge was looking: one page is changed, and that must be found.
pub(crate) fn finds_a_doctored_page(mut tenant: TenantRecord, setting: &Setting) -> bool {
    let wrong_reads = |tenant: &TenantRecord| {
        let violations = judge_tenant("", tenant, setting).violations;
        violations.iter().filter(|it| it.promise == Promise::ExactReads).count()
    };
    let before = wrong_reads(&tenant);
    let page = tenant.events.iter_mut().rev().find_map(|event| match &mut event.fact {
        Fact::Pages { pages, .. } => pages.first_mut(),
        _ => None,
    });
    page.into_iter().for_each(|(_, print)| *print ^= 1);
    wrong_reads(&tenant) == before + 1
}

/// One event before the judge.
struct Case<'a> {
    name: &'a str,
    known: &'a Known,
    tenant: &'a TenantRecord,
    setting: &'a Setting,
    event: &'a Event,
    verdict: &'a mut Verdict,
}

impl Case<'_> {
    fn marks(&mut self, asked: Asked, marks: Marks) {
        use Promise::{Deletion, Durability, Fencing, HonestMarks, Horizon};
        let (known, Marks { generation, ingested, durable, horizon }) = (self.known, marks);
        self.verdict.count("checked, reports of marks", 1);
        if !self.demand(known.is_of_sent_log(&marks), HonestMarks, "nobody sent this log") {
            return;
        }
        let continues = |history, prefix| known.model.continues(history, prefix);
        let (floor, log) = (known.floor(generation, self.event.asked), known.log_of(generation));
        self.demand(
            horizon <= durable.lsn && continues(ingested, durable),
            HonestMarks,
            "disorder",
        );
        self.demand(continues(log, ingested), Fencing, "one generation has two histories");
        let kept = self.demand(continues(durable, floor.durable), Durability, "saved log is gone");
        self.demand(!kept || ingested.lsn >= floor.ingested.lsn, HonestMarks, "ingested fell");
        let allowed = self.highest_horizon(durable.lsn);
        self.demand(horizon <= allowed, Horizon, "nobody gave this history up");
        // The library's writer, whose requests have no known start, is not told the horizon.
        let fell = horizon < floor.horizon && !self.event.asked.is_zero();
        self.demand(!fell, Horizon, "the horizon fell");
        let in_life = durable.lsn <= known.sent_by(known.dying.end);
        self.demand(in_life, Deletion, "log was saved after the deletion");
        self.lease(Some(generation));

        match asked {
            Asked::Append(first, last) => {
                let holds = known.model.knows(last) && continues(ingested, last);
                self.demand(holds, HonestMarks, "an acknowledged append is not ingested");
                if let Some(successor) = known.successor(generation, self.event.asked) {
                    self.verdict.count("checked, appends that a replaced owner took", 1);
                    let mut logs = known.generations_from(successor).map(|it| known.log_of(it));
                    let unseen = !logs.any(|log| continues(log, first));
                    self.demand(unseen, Fencing, "a replaced owner's append is in a later log");
                }
            }
            Asked::Flush(through) => {
                self.demand(continues(durable, through), Durability, "a flush saved too little");
            }
            Asked::Horizon(lsn) => _ = self.demand(horizon >= lsn, Horizon, "it was not raised"),
            Asked::Read(..) | Asked::Time | Asked::Rewrite | Asked::Other => {}
        }
    }

    fn pages(&mut self, generation: Generation, lsn: Lsn, pages: &[(PageNo, u64)], flags: Flags) {
        let Case { known, event, .. } = *self;
        let floor = known.floor(generation, event.asked);
        let saved = known.saved_by(event.asked);
        let is_bare = generation == Generation(0) && lsn <= saved.lsn;
        let what = match lsn {
            _ if is_bare => "checked, pages at bare durable positions",
            _ if lsn == floor.horizon => "checked, pages at the horizon",
            _ if lsn <= floor.durable.lsn => "checked, pages at durable positions",
            _ => "checked, pages above durable",
        };
        self.verdict.count(what, pages.len());
        self.demand(lsn >= floor.horizon, Promise::Horizon, "answered below the horizon");
        if !self.setting.ignores_leases {
            let kept = lsn >= known.horizon_by(event.asked);
            self.demand(kept, Promise::Horizon, "answered below another owner's horizon");
        }
        self.lease(flags.names_generation.then_some(generation));
        let sent = lsn <= known.sent_by(event.answered);
        self.demand(sent, Promise::ExactReads, "answered before its position was sent");

        let fits = |history: &Mark| {
            pages.iter().all(|&(page, print)| known.print(*history, page, lsn).fingerprint == print)
        };
        let history = if is_bare {
            Some(saved).filter(fits)
        } else if generation == Generation(0) {
            // The controller has been asked, so no owner that was known to be replaced may answer.
            let newest = known.generation_by(event.asked);
            let allowed = [newest].into_iter().chain(known.generations_from(newest));
            allowed.flat_map(|it| known.histories(it, lsn)).find(fits)
        } else {
            known.histories(generation, lsn).into_iter().find(fits)
        };
        let Some(history) = history else {
            self.demand(false, Promise::ExactReads, "wrong bytes");
            return;
        };
        if flags.durable
            && let Some(heir) = known.successor(generation, Duration::MAX)
        {
            let log = known.log_of(heir);
            let kept = log.lsn >= lsn && fits(&log);
            self.demand(kept, Promise::Durability, "pages that were called durable are gone");
        }
        self.count_paths(history, lsn, pages, flags);
    }

    /// Demands that whoever answered was not known to be replaced or deleted when it was asked.
    fn lease(&mut self, answerer: Option<Generation>) {
        let Case { known, event, setting, .. } = *self;
        if !setting.ignores_leases {
            let is_newest = answerer.is_none_or(|it| it >= known.generation_by(event.asked));
            self.demand(is_newest, Promise::Leases, "a replaced owner answered");
            self.demand(
                event.asked <= known.dying.end,
                Promise::Leases,
                "a deleted tenant answered",
            );
        }
    }

    /// Counts the reads that were hard in some way, to show that a run had them.
    fn count_paths(&mut self, history: Mark, lsn: Lsn, pages: &[(PageNo, u64)], flags: Flags) {
        let Case { known, event, .. } = *self;
        let sent_before = |time| known.sent_by(event.asked.saturating_sub(time));
        let is_long = |&(page, _): &_| known.print(history, page, lsn).chain >= LONG_CHAIN;
        let paths = [
            ("reached, reads of what was just written", lsn > sent_before(A_MOMENT)),
            ("reached, reads of old positions", lsn < sent_before(LONG_AGO)),
            ("reached, reads of long chains", pages.iter().any(is_long)),
            ("reached, reads that waited for the store", flags.waited_on_store),
            ("reached, reads beside a flush or compaction", known.raced_a_rewrite(event)),
            ("reached, reads at a deleted tenant's old owner", event.asked > known.dying.end),
        ];
        paths.into_iter().filter(|(_, was)| *was).for_each(|(it, _)| self.verdict.count(it, 1));
    }

    fn route(&mut self, incarnation: Incarnation, generation: Generation, server: ServerId) {
        let Case { known, event, setting, .. } = *self;
        self.verdict.count("checked, confirmed routes", 1);
        let is_current = generation >= known.generation_by(event.asked);
        self.demand(is_current, Promise::Routes, "a replaced owner was vouched for");
        let revived = incarnation <= self.tenant.incarnation && event.asked > known.dying.end;
        self.demand(!revived, Promise::Deletion, "a deleted tenant has a route");
        for (drained, during) in &setting.drains {
            let forgotten = |it: &Range<_>| it.start <= event.answered && during.start <= it.end;
            if during.contains(&event.asked)
                && during.contains(&event.answered)
                && !setting.amnesia.iter().any(forgotten)
            {
                self.verdict.count("checked, routes during a drain", 1);
                self.demand(server != *drained, Promise::Drains, "its server is drained");
            }
        }
    }

    /// The time until which a wrong clock may have dated this tenant's entries, if one may have.
    fn misdated_until(&self) -> Option<Duration> {
        let last = self.setting.wrong_clocks.iter().rfind(|it| it.start <= self.event.answered);
        last.filter(|_| !self.tenant.is_dated_by_writers).map(|fault| fault.end)
    }

    fn dated(&mut self, moment: Duration, lsn: Lsn) {
        let latest = moment.max(self.misdated_until().unwrap_or_default());
        let is_since = |it: &Range<_>| it.end > moment && it.start <= self.event.answered;
        self.verdict.count("checked, positions found by time", 1);
        if self.tenant.is_dated_by_writers && self.setting.wrong_clocks.iter().any(is_since) {
            self.verdict.count("reached, times from before a wrong clock", 1);
        }
        self.demand(
            lsn <= self.known.sent_by(latest),
            Promise::Times,
            "it was sent after that time",
        );
    }

    fn intrusion(&mut self, outcome: &Result<(), Error>) {
        match outcome.as_ref().map_err(|error| error.code) {
            Err(ErrorCode::Unauthorized) => self.verdict.count("checked, intruders turned away", 1),
            Err(ErrorCode::Unavailable | ErrorCode::Overloaded) => {}
            _ => _ = self.demand(false, Promise::Access, "an intruder was let in"),
        }
    }

    fn succession(&mut self, next: Incarnation) {
        self.verdict.count("checked, names that were used again", 1);
        let last = self.known.generation_by(Duration::MAX).0.max(self.tenant.incarnation.0);
        self.demand(next.0 > last, Promise::Deletion, "the next of its name is no later tenant");
    }

    fn refusal(&mut self, asked: Asked, error: &Error) {
        let Case { known, event, .. } = *self;
        self.verdict.count(&format!("checked, refusals as {}", error.code), 1);
        if let (Asked::Read(named @ Generation(1..), _), ErrorCode::Moved) = (asked, error.code)
            && named < known.generation_by(event.asked)
        {
            self.verdict.count("checked, reads that a replaced owner refused", 1);
        }
        match (asked, error.code) {
            (Asked::Read(_, lsn), ErrorCode::BelowHorizon) => {
                let given_up = lsn < self.highest_horizon(known.sent_by(event.answered));
                self.demand(given_up, Promise::Horizon, "refused above the horizon");
            }
            (Asked::Read(generation, lsn), ErrorCode::NotYetIngested) => {
                let unsaved = lsn > known.floor(generation, event.asked).durable.lsn;
                self.demand(unsaved, Promise::Durability, "a durable position is not ingested");
            }
            // A rival was first, or the log was lost with its generation.
            (Asked::Append(..) | Asked::Flush(_), ErrorCode::Conflict) => {}
            // The position was lost since it was seen, or a replaced owner never had it.
            (Asked::Horizon(_), ErrorCode::Invalid) => {}
            // Its entries are out of order.
            (Asked::Time, ErrorCode::Conflict) if self.misdated_until().is_some() => {}
            (_, ErrorCode::NoSuchTenant) if event.answered > known.dying.start => {}
            (_, code) => {
                self.demand(code.is_retryable(), Promise::RetryableRefusals, "refused for good");
            }
        }
    }

    /// How high requests and retention can have taken the horizon, with the log saved up to `tip`.
    fn highest_horizon(&self, tip: Lsn) -> Lsn {
        let retained = self.tenant.kept_positions.map_or(0, |kept| tip.0.saturating_sub(kept));
        self.known.horizon_asked_by(self.event.answered).max(Lsn(retained))
    }

    fn demand(&mut self, holds: bool, promise: Promise, otherwise: &str) -> bool {
        if !holds {
            let (name, Event { asked, answered, fact }) = (self.name, self.event);
            let evidence = format!("{name}, {asked:.3?} to {answered:.3?}: {otherwise}: {fact:?}");
            self.verdict.violations.push(Violation { promise, evidence });
        }
        holds
    }
}
