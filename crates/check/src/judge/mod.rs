//! Holds each answer in a record against the promises. Nothing here does I/O.

mod known;
#[cfg(test)]
mod tests;
mod verdict;

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Generation, Lsn, PageNo};

use crate::record::{Asked, Event, Fact, Record, TenantRecord, fingerprint};
use known::Known;
pub use verdict::{Promise, Verdict, Violation};

/// Finds every answer in a record that breaks a promise.
pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let tenants = record.tenants.par_iter();
    let tenants = tenants.map(|(name, tenant)| judge_tenant(name, tenant, &record.amnesia));
    tenants.collect::<Vec<_>>().into_iter().for_each(|part| verdict.absorb(part));
    record.injected.iter().for_each(|(_, what, _)| verdict.count(&format!("done, {what}"), 1));
    let breakdowns = record.breakdowns.iter().cloned();
    let promise = Promise::Recovery;
    verdict.violations.extend(breakdowns.map(|evidence| Violation { promise, evidence }));
    verdict
}

fn judge_tenant(name: &str, tenant: &TenantRecord, amnesia: &[Range<Duration>]) -> Verdict {
    let (known, mut verdict) = (Known::new(tenant), Verdict::default());
    for event in &tenant.events {
        let (known, verdict, kept) = (&known, &mut verdict, tenant.kept_positions);
        let mut case = Case { name, known, kept, amnesia, event, verdict };
        match &event.fact {
            Fact::Sending(..) => case.verdict.count("sent, entries", 1),
            Fact::RaisingHorizon(_) => {}
            Fact::Marks(asked, marks) => case.marks(*asked, *marks),
            Fact::Pages { generation, lsn, pages } => case.pages(*generation, *lsn, pages),
            Fact::Refused(asked, error) => case.refusal(*asked, error),
        }
    }
    verdict.count("checked, generations", known.generations_from(Generation(0)).count());
    verdict
}

/// One event before the judge.
struct Case<'a> {
    name: &'a str,
    known: &'a Known,
    kept: Option<u64>,
    amnesia: &'a [Range<Duration>],
    event: &'a Event,
    verdict: &'a mut Verdict,
}

impl Case<'_> {
    fn marks(&mut self, asked: Asked, marks: Marks) {
        use Promise::{Durability, Fencing, HonestMarks, Horizon};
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
            Asked::Read(..) | Asked::Other => {}
        }
    }

    fn pages(&mut self, generation: Generation, lsn: Lsn, pages: &[(PageNo, u64)]) {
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
        let sent = lsn <= known.sent_by(event.answered);
        self.demand(sent, Promise::ExactReads, "answered before its position was sent");
        let histories = if is_bare { vec![saved] } else { known.histories(generation, lsn) };
        let exact = histories.into_iter().any(|history| {
            let page = |number| fingerprint(&known.model.page(history, number, lsn));
            pages.iter().all(|&(number, print)| page(number) == print)
        });
        self.demand(exact, Promise::ExactReads, "wrong bytes");
    }

    fn refusal(&mut self, asked: Asked, error: &Error) {
        let Case { known, event, .. } = *self;
        self.verdict.count(&format!("checked, refusals as {}", error.code), 1);
        let forgotten =
            self.amnesia.iter().any(|it| event.asked <= it.end && it.start <= event.answered);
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
            (_, ErrorCode::NoSuchTenant) if forgotten => {}
            (_, code) => {
                self.demand(code.is_retryable(), Promise::RetryableRefusals, "refused for good");
            }
        }
    }

    /// How high requests and retention can have taken the horizon, with the log saved up to `tip`.
    fn highest_horizon(&self, tip: Lsn) -> Lsn {
        let retained = self.kept.map_or(0, |kept| tip.0.saturating_sub(kept));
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
