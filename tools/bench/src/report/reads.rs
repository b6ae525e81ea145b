//! The figures of reads. Every wait is kept to the microsecond, so percentiles are exact.

use std::ops::Range;

use tidewell_protocol::wire::MAX_READ_PAGES;

use super::figures::Scope;
use crate::plan::Plan;
use crate::record::{Outcome, Query, Read, Sheet, micros};
use crate::workload::MB;

/// The fewest reads that a tenant needs to count in `worst_tenant_p99_ms`.
const READS_OF_A_BUSY_TENANT: usize = 500;
/// The tool was late in a second if it sent over 1% of the queries later than this.
const LATE_MS: f64 = 1.0;
const NEVER: u32 = u32::MAX;

/// Waits in microseconds.
#[derive(Clone, Debug, Default)]
pub struct Waits(Vec<u32>);

impl Waits {
    pub fn extend(&mut self, more: Waits) {
        self.0.extend(more.0);
    }

    /// The least wait that this many in a thousand do not exceed.
    pub fn ms(&mut self, per_mille: usize) -> f64 {
        let Some(rank) = (self.0.len() * per_mille).div_ceil(1000).checked_sub(1) else {
            return 0.0;
        };
        match *self.0.select_nth_unstable(rank).1 {
            NEVER => f64::INFINITY,
            wait => f64::from(wait) / 1000.0,
        }
    }

    fn mean_ms(&self) -> f64 {
        if self.0.contains(&NEVER) {
            return f64::INFINITY;
        }
        let total: u64 = self.0.iter().copied().map(u64::from).sum();
        total as f64 / 1000.0 / self.0.len().max(1) as f64
    }
}

/// The sums of some queries.
#[derive(Debug, Default)]
pub struct Tally {
    pub due: usize,
    pub ok: usize,
    pub refused: usize,
    pub failed: usize,
    pub wrong: usize,
    pub retries: u64,
    pub requests: u64,
    pub answer_bytes: u64,
    pub waits: Waits,
    pub remote: Waits,
    pub queries: Waits,
    pub late: Waits,
}

impl Tally {
    /// The share of the answers that waited for the store.
    pub fn remote_frac(&self) -> f64 {
        self.remote.0.len() as f64 / (self.ok + self.wrong).max(1) as f64
    }

    /// Sums the queries that were due in `time`, of one group or of all.
    pub fn of(plan: &Plan, sheets: &[Sheet], time: &Range<f64>, group: Option<usize>) -> Tally {
        let mut tally = Tally::default();
        for (query, reads) in queries(sheets, time, group) {
            tally.add(plan, query, reads);
        }
        tally
    }

    /// Adds a query, and returns the waits that it added.
    fn add(&mut self, plan: &Plan, query: &Query, reads: &[Read]) -> &[u32] {
        let timeout_us = micros(plan.workload.cluster.timeout_ms / 1000.0);
        let first = self.waits.0.len();
        let batch = plan.workload.groups[query.group as usize].batch as usize;
        // A step that has no wait was never made.
        for step in reads.chunks(batch).filter(|step| step[0].wait_us > 0) {
            self.requests +=
                step.len().div_ceil(MAX_READ_PAGES) as u64 + u64::from(step[0].retries);
        }
        for read in reads {
            self.due += 1;
            self.answer_bytes += u64::from(read.wire_bytes);
            self.retries += u64::from(read.retries);
            match read.outcome {
                Outcome::Wrong => self.wrong += 1,
                Outcome::Answered if read.wait_us <= timeout_us => self.ok += 1,
                Outcome::Refused if read.wait_us <= timeout_us => {
                    self.refused += 1;
                    continue;
                }
                _ => {
                    self.failed += 1;
                    self.waits.0.push(NEVER);
                    continue;
                }
            }
            self.waits.0.push(read.wait_us);
            if read.remote {
                self.remote.0.push(read.wait_us);
            }
        }
        let added = &self.waits.0[first..];
        if added.contains(&NEVER) {
            self.queries.0.push(NEVER);
        } else if !added.is_empty() {
            let steps = reads.chunks(batch).flat_map(|step| step.iter().map(|r| r.wait_us).max());
            self.queries.0.push(steps.fold(0, u32::saturating_add));
        }
        self.late.0.push(query.late_us);
        added
    }
}

fn queries<'a>(
    sheets: &'a [Sheet],
    time: &'a Range<f64>,
    group: Option<usize>,
) -> impl Iterator<Item = (&'a Query, &'a [Read])> {
    let wanted = move |query: &&Query| group.is_none_or(|group| query.group as usize == group);
    sheets.iter().flat_map(move |sheet| {
        sheet.during(time).iter().filter(wanted).map(|query| (query, sheet.reads_of(query)))
    })
}

/// The figures of the reads in one scope. `probes` count only as wrong answers.
pub fn figures(
    plan: &Plan,
    sheets: &[Sheet],
    probes: &[Sheet],
    scope: &Scope,
) -> Vec<(&'static str, f64)> {
    let Range { start, end } = scope.time;
    let mut tally = Tally::default();
    let mut seconds = vec![Waits::default(); (end - start) as usize + 1];
    let mut lateness = seconds.clone();
    let mut tenants = vec![Waits::default(); plan.tenants.len()];
    for (query, reads) in queries(sheets, &scope.time, scope.group) {
        let waits = tally.add(plan, query, reads);
        seconds[(query.at_s - start) as usize].0.extend(waits);
        lateness[(query.at_s - start) as usize].0.push(query.late_us);
        tenants[query.tenant as usize].0.extend(waits);
    }
    tenants.retain(|waits| waits.0.len() >= READS_OF_A_BUSY_TENANT);
    let worst_p99 = |all: Vec<Waits>| all.into_iter().map(|mut w| w.ms(990)).fold(0.0, f64::max);
    let probes = queries(probes, &scope.time, scope.group).flat_map(|(_, reads)| reads);
    let wrong_probes = probes.filter(|read| read.outcome == Outcome::Wrong).count();

    let mut figures = vec![
        ("reads_due", tally.due as f64),
        ("reads_ok", tally.ok as f64),
        ("reads_refused", tally.refused as f64),
        ("reads_failed", tally.failed as f64),
        ("retries", tally.retries as f64),
        ("wrong", (tally.wrong + wrong_probes) as f64),
        ("mean_ms", tally.waits.mean_ms()),
        ("p50_ms", tally.waits.ms(500)),
        ("p99_ms", tally.waits.ms(990)),
        ("p999_ms", tally.waits.ms(999)),
        ("max_ms", tally.waits.ms(1000)),
        ("query_p99_ms", tally.queries.ms(990)),
        ("worst_second_p99_ms", worst_p99(seconds)),
        ("worst_tenant_p99_ms", worst_p99(tenants)),
        ("remote_frac", tally.remote_frac()),
        ("remote_p50_ms", tally.remote.ms(500)),
        ("remote_p99_ms", tally.remote.ms(990)),
    ];
    if scope.group.is_none() {
        figures.push(("gen_lag_p99_ms", tally.late.ms(990)));
        let p99s = lateness.iter_mut().map(|second| second.ms(990));
        figures.push(("gen_late_s", p99s.filter(|&p99| p99 > LATE_MS).count() as f64));
        figures.push(("read_requests", tally.requests as f64));
        figures.push(("answer_mb", tally.answer_bytes as f64 / MB));
    }
    figures
}

/// For each of `times`, the reads that were answered since the one before, whenever they were due.
pub fn answers_between(plan: &Plan, sheets: &[Sheet], times: &[f64]) -> Vec<u64> {
    let mut answers = vec![0; times.len() + 1];
    for (query, reads) in queries(sheets, &(0.0..f64::INFINITY), None) {
        let mut end_s = query.at_s;
        for step in reads.chunks(plan.workload.groups[query.group as usize].batch as usize) {
            end_s += f64::from(step[0].wait_us) / 1e6;
            let answered = step.iter().filter(|read| read.outcome == Outcome::Answered).count();
            answers[times.partition_point(|&time| time < end_s)] += answered as u64;
        }
    }
    answers
}

/// From a burst until its last answer, in seconds.
pub fn burst_served_s(plan: &Plan, sheets: &[Sheet], event: usize) -> f64 {
    let at_s = plan.workload.events[event].at_s;
    let mut tally = Tally::default();
    for (query, reads) in queries(sheets, &(at_s..at_s.next_up()), None) {
        if query.burst == Some(event as u16) {
            tally.add(plan, query, reads);
        }
    }
    tally.queries.ms(1000) / 1000.0
}
