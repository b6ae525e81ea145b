//! The run from each sample to the next, for plots and for finding out what happened when.

use indexmap::IndexMap;
use rayon::prelude::*;

use super::figures::INFINITY;
use super::ingest::{Ingest, Undurable};
use super::outages::Outages;
use super::reads::{Tally, answers_between};
use super::resources;
use crate::plan::Plan;
use crate::record::{Sample, Sheet};
use crate::workload::MB;

/// Named columns with a row for each second. Counts and sizes that add up are per second.
#[derive(Debug, Default)]
pub struct Series {
    columns: IndexMap<String, Vec<f64>>,
}

impl Series {
    pub(super) fn new(
        plan: &Plan,
        sheets: &[Sheet],
        ingest: &Ingest,
        outages: &Outages,
        samples: &[Sample],
        undurable: &[(f64, Vec<Undurable>)],
    ) -> Series {
        let answers = answers_between(plan, sheets, &plan.sample_times());
        let row = |index: usize| {
            let time = undurable[index - 1].0..undurable[index].0;
            let seconds = time.end - time.start;
            let mut all = Tally::of(plan, sheets, &time, None);
            let log = ingest.acknowledged_bytes(time.end) - ingest.acknowledged_bytes(time.start);
            let undurable: u64 = undurable[index].1.iter().map(|group| group.bytes).sum();
            let reads = [
                ("end_s", time.end),
                ("reads_ok", all.ok as f64 / seconds),
                ("answers", answers[index] as f64 / seconds),
                ("reads_failed", all.failed as f64 / seconds),
                ("retries", all.retries as f64 / seconds),
                ("p50_ms", all.waits.ms(500)),
                ("p99_ms", all.waits.ms(990)),
                ("p999_ms", all.waits.ms(999)),
                ("max_ms", all.waits.ms(1000)),
                ("remote_frac", all.remote_frac()),
                ("remote_p99_ms", all.remote.ms(990)),
                ("gen_lag_p99_ms", all.late.ms(990)),
                ("ingest_mb", log as f64 / MB / seconds),
                ("undurable_mb", undurable as f64 / MB),
            ];
            let reads = reads.into_iter().chain(outages.figures(plan, &time, None));
            let ends = samples.get(index - 1..=index);
            let used = ends.into_iter().flat_map(|ends| resources::figures(&ends[0], &ends[1..]));
            let used = used.map(|(key, value)| match adds_up(&key) {
                true => (key, value / seconds),
                false => (key, value),
            });
            let groups = plan.workload.groups.iter().enumerate().map(|(index, group)| {
                let p99 = Tally::of(plan, sheets, &time, Some(index)).waits.ms(990);
                (format!("group.{}.p99_ms", group.name), p99)
            });
            let reads = reads.map(|(key, value)| (key.to_owned(), value));
            reads.chain(used).chain(groups).collect::<Vec<_>>()
        };
        let rows: Vec<_> = (1..undurable.len()).into_par_iter().map(row).collect();
        let mut series = Series::default();
        // A pool has no figure for a second in which it had no thread.
        let count = rows.len();
        for (index, row) in rows.into_iter().enumerate() {
            for (key, value) in row {
                let column = series.columns.entry(key).or_insert_with(|| vec![0.0; count]);
                column[index] = value.min(INFINITY);
            }
        }
        series
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &str> {
        self.columns.keys().map(String::as_str)
    }

    pub(super) fn column(&self, key: &str) -> &[f64] {
        self.columns.get(key).map_or(&[], Vec::as_slice)
    }

    /// Comma-separated values, under a line of names.
    pub fn to_csv(&self) -> String {
        let mut lines = vec![self.columns.keys().cloned().collect::<Vec<_>>().join(",")];
        lines.extend((0..self.column("end_s").len()).map(|row| {
            let cells = self.columns.values().map(|column| (column[row] * 1e3).round() / 1e3);
            cells.map(|cell| cell.to_string()).collect::<Vec<_>>().join(",")
        }));
        lines.join("\n") + "\n"
    }
}

/// Whether a figure of resources is a count or a size that grows with the length of its time.
fn adds_up(key: &str) -> bool {
    let ends = ["gets", "puts", "lists", "deletes", "reads", "writes", "discards"];
    let sizes = ["get_mb", "put_mb", "read_mb", "write_mb"];
    ends.into_iter().chain(sizes).any(|end| key.ends_with(end))
}
