//! Hands each tenant's log to the client library's writer as it becomes due.
//!
//! Log that a server has not accepted queues here as nothing but a count of entries, since it can
//! be generated when there is room for it. The writer keeps and resends what is not durable.

use std::ops::Range;
use std::sync::Arc;

use tidewell_client::{LogWriter, Progress, Tenant, WriterOptions};
use tidewell_types::{Change, Entry, Error, Lsn, PageNo};

use super::run::Run;
use crate::plan::{Kind, Log};
use crate::record::micros;

/// The most log that is generated at a time, and how much of it is sent without further delay.
const SLICE_BYTES: u64 = 128 << 10;
/// The most of a tenant's log that is handed over and has never been acknowledged.
const UNACKNOWLEDGED_BYTES: u64 = 8 << 20;
/// The longest that an entry waits for others to go with, and the part of `lag_ms` that it may take.
const LONGEST_DELAY_S: f64 = 0.010;
const DELAY_A_LAG: f64 = 0.1;

pub(super) struct Writer {
    pub tenant: usize,
    pub client: LogWriter,
    run: Arc<Run>,
    /// How many entries have been handed over.
    handed: u64,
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
        Ok(Writer { tenant, client: handle.open_writer(options).await?, run, handed: 0 })
    }

    /// Hands over the log up to the end of its first `entries` entries.
    pub async fn hand_over(&mut self, entries: u64) -> Result<(), Error> {
        let (log, known) = (&self.run.plan.tenants[self.tenant].log, &self.run.known[self.tenant]);
        while self.handed < entries {
            let Lsn(start) = log.end_of(self.handed);
            if start > known.acknowledged.get() + UNACKNOWLEDGED_BYTES {
                self.client.wait_ingested(Lsn(start - UNACKNOWLEDGED_BYTES)).await?;
            }
            let mut end = entries;
            if log.end_of(end).0 > start + SLICE_BYTES {
                end = log.entries_through(Lsn(start + SLICE_BYTES));
            }
            self.client.append_all(&generate(log, self.handed..end, &mut Vec::new())).await?;
            self.handed = end;
            if end < entries {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Hands over the log of the phases as it becomes due, and waits until all is acknowledged.
    pub async fn follow_schedule(&mut self) -> Result<(), Error> {
        let (run, tenant) = (self.run.clone(), self.tenant);
        let (plan, log) = (&run.plan, &run.plan.tenants[tenant].log);
        let groups = plan.workload.groups.iter().zip(&plan.members);
        let lags = groups.filter(|(_, members)| members.contains(&tenant));
        let delays = lags.map(|(group, _)| group.lag_ms / 1000.0 * DELAY_A_LAG);
        let delay_s = delays.fold(LONGEST_DELAY_S, f64::min);

        let last = plan.entries_due(tenant, plan.end_s());
        while self.handed < last {
            let next = log.end_of(self.handed + 1);
            let slice_is_full = plan.due_s(tenant, Lsn(next.0 + SLICE_BYTES));
            // A writer that the server has held back is not late by the tool's fault.
            let wake_s = slice_is_full.min(plan.due_s(tenant, next) + delay_s).max(run.elapsed_s());
            run.sleep_until(wake_s).await;
            let woken_s = run.elapsed_s();
            run.log_late_us.raise(micros(woken_s - wake_s).into());
            let due = plan.entries_due(tenant, woken_s);
            self.hand_over(due.clamp(self.handed + 1, last)).await?;
        }
        self.client.wait_ingested(log.end_of(last)).await.map(drop)
    }
}

/// Some entries of a log, whose data is kept in `payloads`.
pub(super) fn generate<'a>(
    log: &Log,
    entries: Range<u64>,
    payloads: &'a mut Vec<u8>,
) -> Vec<Entry<&'a [u8]>> {
    payloads.reserve((log.end_of(entries.end).0 - log.end_of(entries.start).0) as usize);
    let numbers = log.records_in(entries.start)..log.records_in(entries.end);
    let records: Vec<_> = (numbers.map(|number| log.record(number)))
        .map(|record| {
            let (page, kind, start) = (record.page, record.kind, payloads.len());
            (page, kind, log.payload(record, payloads), start..payloads.len())
        })
        .collect();
    let payloads = &*payloads;
    let mut changes = records.into_iter().map(|(page, kind, offset, payload)| {
        let data = &payloads[payload];
        let change = match kind {
            Kind::Image => Change::Image { data },
            Kind::Patch => Change::Patch { offset, data },
            Kind::Shift => Change::Shift { offset, data },
            Kind::Add => {
                let value = data.try_into().map(u64::from_le_bytes).expect("it has eight bytes");
                Change::Add { offset, value }
            }
        };
        (PageNo(page.into()), change)
    });
    let entry = |entry| Entry {
        lsn: log.end_of(entry + 1),
        changes: changes.by_ref().take(log.records_of(entry).count()).collect(),
    };
    entries.map(entry).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::pinned::{digest, plans};

    /// Covers two first images of every third tenant, and all of its later entries, as they are sent.
    #[test]
    fn a_seed_gives_the_same_records_as_ever() {
        let digests = plans().map(|plan| {
            let (mut digest, mut encoded) = (digest(), Vec::new());
            for (tenant, each) in plan.tenants.iter().enumerate().step_by(3) {
                let first = u64::from(each.log.pages()).saturating_sub(2);
                let entries = first..plan.entries_due(tenant, plan.end_s());
                for entry in generate(&each.log, entries, &mut Vec::new()) {
                    encoded.clear();
                    entry.encode(&mut encoded).unwrap();
                    digest.update(&encoded);
                }
            }
            digest.finalize()
        });
        assert_eq!(digests, [9733474866781300090, 5700672819015541110, 9035488854668102747]);
    }
}
