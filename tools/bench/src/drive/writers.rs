//! Hands each tenant's log to the client library's writer as it becomes due.
//!
//! Log that a server has not accepted queues here as nothing but a count of entries, since it can
//! be generated when there is room for it. The writer keeps and resends what is not durable.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use tidewell_client::{LogWriter, Progress, Tenant, WriterOptions};
use tidewell_resources::prefetch_memory;
use tidewell_types::{Error, Lsn};
use tokio::task::yield_now;

use super::run::Run;
use crate::plan::Record;
use crate::record::micros;

/// The most log that is generated at a time, and how much of it is sent without further delay.
const SLICE_BYTES: u64 = 128 << 10;
/// The most of a tenant's log that is handed over and has never been acknowledged.
const UNACKNOWLEDGED_BYTES: u64 = 8 << 20;
/// How often a tenant that has that much looks for an acknowledgement. It is one tick of Tokio's timer.
const RECHECK_S: f64 = 0.001;
/// The longest that an entry waits for others to go with, and the part of `lag_ms` that it may take.
const LONGEST_DELAY_S: f64 = 0.010;
const DELAY_A_LAG: f64 = 0.1;

pub(super) struct Writer {
    pub tenant: usize,
    pub client: LogWriter,
    run: Arc<Run>,
    /// How many entries have been handed over.
    handed: u64,
    /// How many are to be handed over without further delay.
    released: u64,
    /// How many are due by the end of the phases.
    last: u64,
    delay_s: f64,
}

impl Writer {
    pub async fn open(run: Arc<Run>, tenant: usize, handle: Tenant) -> Result<Writer, Error> {
        let listener = run.clone();
        let note = move |Progress { generation, ingested, durable, .. }| {
            listener.known[tenant].note_marks(generation, ingested.lsn, durable.lsn);
        };
        // A writer that fills up asks for a flush, and when to flush is for the server to decide.
        let (capacity_bytes, budget) = (usize::MAX, None);
        let options = WriterOptions { capacity_bytes, budget, on_progress: Some(Arc::new(note)) };
        let plan = &run.plan;
        let groups = plan.workload.groups.iter().zip(&plan.members);
        let lags = groups.filter(|(_, members)| members.contains(&tenant));
        let delays = lags.map(|(group, _)| group.lag_ms / 1000.0 * DELAY_A_LAG);
        let (delay_s, last) =
            (delays.fold(LONGEST_DELAY_S, f64::min), plan.entries_due(tenant, plan.end_s()));
        let client = handle.open_writer(options).await?;
        let log = &plan.tenants[tenant].log;
        let handed = log.forged.as_ref().map_or(0, |_| log.pages().into());
        if handed > 0 {
            let Progress { generation, ingested, durable, .. } = client.progress();
            run.known[tenant].note_marks(generation, ingested.lsn, durable.lsn);
        }
        Ok(Writer { tenant, client, run, handed, released: handed, last, delay_s })
    }

    /// Hands over the log up to the end of its first `entries` entries.
    pub async fn hand_over(&mut self, entries: u64) -> Result<(), Error> {
        let mut records = Vec::new();
        self.released = entries;
        while self.handed < self.released {
            if let Some(awaited) = self.awaited() {
                self.client.wait_ingested(awaited).await?;
            }
            self.hand_over_slice(&mut records)?;
            yield_now().await;
        }
        Ok(())
    }

    /// The position that must be acknowledged before more is handed over, if it has not been.
    fn awaited(&self) -> Option<Lsn> {
        let start = self.run.plan.tenants[self.tenant].log.end_of(self.handed);
        let awaited = start.0.saturating_sub(UNACKNOWLEDGED_BYTES);
        (awaited > self.run.known[self.tenant].log.acknowledged.get()).then_some(Lsn(awaited))
    }

    fn hand_over_slice(&mut self, records: &mut Vec<Record>) -> Result<(), Error> {
        let log = &self.run.plan.tenants[self.tenant].log;
        let (limit, mut end) = (Lsn(log.end_of(self.handed).0 + SLICE_BYTES), self.released);
        if log.end_of(end) > limit {
            end = log.entries_through(limit);
        }
        if self.client.try_append_all(&log.entries(self.handed..end, records))? {
            self.handed = end;
        }
        Ok(())
    }

    fn prefetch(&self) {
        prefetch_memory(&self.run.plan.tenants[self.tenant]);
        prefetch_memory(&self.run.known[self.tenant]);
    }

    /// When the next slice is to be handed over. `None` once the log of the phases has been.
    fn next_turn_s(&self, now_s: f64) -> Option<f64> {
        if self.handed < self.released {
            return Some(now_s);
        }
        let (plan, tenant) = (&self.run.plan, self.tenant);
        (self.handed < self.last).then(|| {
            let next = plan.tenants[tenant].log.end_of(self.handed + 1);
            let slice_is_full = plan.due_s(tenant, Lsn(next.0 + SLICE_BYTES));
            // A writer that the server has held back is not late by the tool's fault.
            slice_is_full.min(plan.due_s(tenant, next) + self.delay_s).max(now_s)
        })
    }

    /// Hands over a slice of what is due, and says when to call again. A failure ends the turns, and
    /// shows in the writer itself.
    fn take_turn(&mut self, now_s: f64, records: &mut Vec<Record>) -> Option<f64> {
        if self.handed == self.released {
            let due = self.run.plan.entries_due(self.tenant, now_s);
            self.released = due.clamp(self.handed + 1, self.last);
        }
        if self.awaited().is_some() {
            let may_pass = self.client.trouble().is_none_or(|error| error.code.is_retryable());
            return may_pass.then_some(now_s + RECHECK_S);
        }
        self.hand_over_slice(records).ok()?;
        self.next_turn_s(now_s)
    }
}

/// Hands over the log of the phases as it becomes due, and waits until all is acknowledged.
///
/// One task serves all the writers of a thread. A task and a timer for each would be cold whenever
/// they were needed.
pub(super) async fn follow_schedule(run: &Run, writers: &mut [Writer]) {
    // The bits of times that are not negative are in the order of those times.
    let turn = |index, at_s: Option<f64>| Some(Reverse((at_s?.to_bits(), index)));
    let first_turns = writers.iter().map(|writer| writer.next_turn_s(0.0)).enumerate();
    let mut turns = BinaryHeap::from_iter(first_turns.flat_map(|(index, at_s)| turn(index, at_s)));
    let (mut records, mut due) = (Vec::new(), Vec::new());
    while let Some(&Reverse((first, _))) = turns.peek() {
        let first_s = f64::from_bits(first);
        if first_s <= run.elapsed_s() {
            yield_now().await;
        }
        run.sleep_until(first_s).await;
        let now_s = run.elapsed_s().max(first_s);
        run.log_late_us.raise(micros(now_s - first_s).into());
        while let Some(&Reverse((_, index))) = turns.peek().filter(|it| it.0.0 <= now_s.to_bits()) {
            turns.pop();
            due.push(index);
        }
        due.iter().for_each(|&index| writers[index].prefetch());
        for index in due.drain(..) {
            turns.extend(turn(index, writers[index].take_turn(now_s, &mut records)));
        }
    }
    for writer in writers.iter().filter(|writer| writer.handed == writer.last) {
        let end = run.plan.tenants[writer.tenant].log.end_of(writer.last);
        _ = writer.client.wait_ingested(end).await;
    }
}
