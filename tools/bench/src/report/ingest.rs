//! The figures of the log, from when each entry was due and when its marks were reported.

use std::cmp::Reverse;

use hdrhistogram::Histogram;
use rayon::prelude::*;
use tidewell_types::Lsn;

use super::figures::Scope;
use crate::plan::Plan;
use crate::record::{Receipts, micros};
use crate::workload::MB;

/// The log that was due from one group in one phase.
#[derive(Clone)]
struct Cell {
    acknowledged_bytes: u64,
    /// Each acknowledged record's lag in microseconds, to one part in a thousand.
    lags: Histogram<u64>,
    unacknowledged_records: u64,
}

impl Cell {
    fn new() -> Cell {
        let lags = Histogram::new(3).expect("three digits are allowed");
        Cell { acknowledged_bytes: 0, lags, unacknowledged_records: 0 }
    }

    fn merge(&mut self, other: &Cell) {
        self.acknowledged_bytes += other.acknowledged_bytes;
        self.unacknowledged_records += other.unacknowledged_records;
        self.lags.add(&other.lags).expect("the histogram grows as needed");
    }

    fn lag_max_ms(&self) -> f64 {
        if self.unacknowledged_records > 0 {
            f64::INFINITY
        } else {
            self.lags.max() as f64 / 1000.0
        }
    }

    fn lag_p99_ms(&self) -> f64 {
        let rank = ((self.lags.len() + self.unacknowledged_records) * 99).div_ceil(100);
        if rank > self.lags.len() {
            return f64::INFINITY;
        }
        self.lags.value_at_quantile(rank as f64 / self.lags.len().max(1) as f64) as f64 / 1000.0
    }
}

/// Log that was acknowledged and not yet reported durable, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Undurable {
    pub bytes: u64,
    pub age_s: f64,
}

/// What became of every tenant's log.
pub struct Ingest<'a> {
    plan: &'a Plan,
    receipts: &'a [Receipts],
    /// When the first phase started, by the receipts' clock.
    origin: f64,
    /// By group, then by phase.
    cells: Vec<Vec<Cell>>,
}

impl<'a> Ingest<'a> {
    pub fn new(plan: &'a Plan, receipts: &'a [Receipts], origin: f64) -> Self {
        let empty = vec![vec![Cell::new(); plan.phases.len()]; plan.workload.groups.len()];
        let mut ingest = Ingest { plan, receipts, origin, cells: Vec::new() };
        let mut tenants: Vec<usize> = (0..plan.tenants.len()).collect();
        tenants.sort_by_key(|&tenant| Reverse(receipts[tenant].acknowledged.highest()));
        let cells = parking_lot::Mutex::new(empty);
        tenants.into_iter().par_bridge().for_each(|tenant| {
            for phase in 0..plan.phases.len() {
                let cell = ingest.cell(tenant, phase);
                cells.lock()[plan.tenants[tenant].group][phase].merge(&cell);
            }
        });
        ingest.cells = cells.into_inner();
        ingest
    }

    fn cell(&self, tenant: usize, phase: usize) -> Cell {
        let (plan, log) = (self.plan, &self.plan.tenants[tenant].log);
        let first = plan.entries_due(tenant, plan.phases[phase].start);
        let end = plan.entries_due(tenant, plan.phases[phase].end);
        let (mut cell, mut entry) = (Cell::new(), first);
        let earlier = log.end_of(first);
        for (time, lsn) in self.receipts[tenant].acknowledged.iter().filter(|ack| ack.1 > earlier) {
            let through = log.entries_through(lsn).min(end);
            for entry in entry..through {
                let lag_s = time - self.origin - plan.due_s(tenant, log.end_of(entry + 1));
                let records = log.records_of(entry).count() as u64;
                cell.lags.record_n(micros(lag_s).into(), records).expect("it grows as needed");
            }
            entry = through;
            if entry == end {
                break;
            }
        }
        cell.acknowledged_bytes = log.end_of(entry).0 - earlier.0;
        cell.unacknowledged_records = log.records_in(end) - log.records_in(entry);
        cell
    }

    /// For each group, its log that was not durable at `at_s`.
    pub fn undurable(&self, at_s: f64) -> Vec<Undurable> {
        let time = self.origin + at_s;
        let mut groups = vec![Undurable::default(); self.plan.workload.groups.len()];
        for (tenant, receipts) in self.plan.tenants.iter().zip(self.receipts) {
            let (Lsn(acknowledged), durable) =
                (receipts.acknowledged.at(time), receipts.durable.at(time));
            let group = &mut groups[tenant.group];
            group.bytes += acknowledged.saturating_sub(durable.0);
            let oldest = receipts.acknowledged.passed(durable).unwrap_or(time);
            group.age_s = group.age_s.max(time - oldest);
        }
        groups
    }

    /// All the log that had been acknowledged by `at_s`, that of setup included.
    pub fn acknowledged_bytes(&self, at_s: f64) -> u64 {
        self.receipts.iter().map(|each| each.acknowledged.at(self.origin + at_s).0).sum()
    }

    /// The figures of one scope, given [`Ingest::undurable`] at the time of each sample.
    pub fn figures(
        &self,
        scope: &Scope,
        samples: &[(f64, Vec<Undurable>)],
    ) -> [(&'static str, f64); 6] {
        let groups = || (0..self.cells.len()).filter(|&group| scope.has_group(group));
        let mut sum = Cell::new();
        groups().flat_map(|g| &self.cells[g][scope.phases.clone()]).for_each(|c| sum.merge(c));
        let mut peak = Undurable::default();
        for (_, sample) in samples.iter().filter(|(at_s, _)| scope.has_sample(*at_s)) {
            peak.bytes = peak.bytes.max(groups().map(|group| sample[group].bytes).sum());
            peak.age_s = groups().map(|group| sample[group].age_s).fold(peak.age_s, f64::max);
        }
        [
            ("ingest_mb", sum.acknowledged_bytes as f64 / MB),
            ("log_records", sum.lags.len() as f64),
            ("ingest_lag_p99_ms", sum.lag_p99_ms()),
            ("ingest_lag_max_ms", sum.lag_max_ms()),
            ("undurable_peak_mb", peak.bytes as f64 / MB),
            ("durable_lag_max_s", peak.age_s),
        ]
    }
}
