//! Makes one batch of reads, and decides what became of it short of checking its bytes.

use std::ops::Range;

use smallvec::SmallVec;
use tidewell_client::{Batch, Position, ReadError, Tenant};
use tidewell_types::{ErrorCode, Generation, Lsn, PageNo};

use super::run::{Run, instant_of};
use crate::record::{Outcome, Query, Read, Sheet, fingerprint, micros, now};

/// How long a read of a position that is never sent is left waiting before its refusal is taken.
const FUTURE_WAIT_S: f64 = 1.0;
/// The client library spreads that wait over two attempts, or three if a timer is early. A server
/// that refuses without waiting is asked about fifteen times.
const RETRIES_OF_A_WAIT: u32 = 2;

pub(super) struct Question<'a> {
    pub tenant: usize,
    pub lsn: Lsn,
    pub pages: &'a [PageNo],
    /// Whether the log never reaches `lsn`.
    pub is_future: bool,
    /// From when it is due until its deadline, by the clock of [`now`].
    pub time: Range<f64>,
}

/// A read for each page, and when they ended.
pub(super) async fn ask(
    run: &Run,
    handle: &Tenant,
    question: Question<'_>,
) -> (SmallVec<[Read; 2]>, f64) {
    let Question { tenant, lsn, pages, is_future, ref time } = question;
    let known = &run.known[tenant];
    let must_refuse = is_future || lsn.0 < known.horizon_confirmed.get();
    let (result, retries) = attempts(run, handle, &question).await;
    let ended = now();

    let read = Read { wait_us: micros(ended - time.start), retries, ..Read::default() };
    let mut reads: SmallVec<[_; 2]> =
        pages.iter().map(|page| Read { page: page.0 as u32, ..read }).collect();
    match result {
        Ok(batch) => {
            for (place, (read, page)) in reads.iter_mut().zip(batch.pages).enumerate() {
                // These shares add up to the whole exactly.
                read.wire_bytes = ((batch.wire_bytes + place) / pages.len()) as u16;
                read.outcome = if must_refuse { Outcome::Wrong } else { Outcome::Answered };
                (read.fingerprint, read.remote) = (fingerprint(&page.bytes), page.waited_on_store);
            }
        }
        Err(failed) => {
            let is_expected = match failed.error.code {
                ErrorCode::BelowHorizon => lsn.0 < known.horizon_asked.get(),
                _ => is_future && has_waited(&failed),
            };
            if is_expected {
                reads.iter_mut().for_each(|read| read.outcome = Outcome::Refused);
            } else {
                let example = format_args!("{} at {lsn}: {}", handle.name(), failed.error.message);
                run.progress.note(&format!("a read failed as {}", failed.error.code), example);
            }
        }
    }
    (reads, ended)
}

fn has_waited(failed: &ReadError) -> bool {
    failed.error.code == ErrorCode::NotYetIngested && failed.retries <= RETRIES_OF_A_WAIT
}

async fn attempts(
    run: &Run,
    handle: &Tenant,
    &Question { tenant, lsn, pages, is_future, ref time }: &Question<'_>,
) -> (Result<Batch, ReadError>, u32) {
    let (known, mut retries) = (&run.known[tenant], 0);
    loop {
        let may_differ = run.has_split && lsn.0 > known.log.acknowledged.get();
        let generation = Generation(known.generation.get());
        let until = if is_future { time.end.min(now() + FUTURE_WAIT_S) } else { time.end };
        let result =
            handle.read_until(Position { lsn, generation }, pages, instant_of(until)).await;
        let (again, retried) = match &result {
            // A compute reads only what was acknowledged. This tool reads what is due, so its read
            // may still be waiting at a split's old owner when the tool itself sends that the
            // different records. Asking again in the new generation is what a compute would do.
            Ok(batch) => (may_differ && generation.0 < known.split_generation.get(), batch.retries),
            Err(failed) => {
                let may_pass = failed.error.code.is_retryable() && !has_waited(failed);
                (until < time.end && may_pass, failed.retries)
            }
        };
        retries += retried;
        if !again {
            return (result, retries);
        }
        retries += 1;
    }
}

/// Reads that are no part of the load, made now and recorded as a query due at `at_s`.
pub(super) async fn ask_aside(
    run: &Run,
    handle: &Tenant,
    (tenant, lsn, pages): (usize, Lsn, Vec<u32>),
    at_s: f64,
    deadline: f64,
) -> Sheet {
    let numbers: Vec<_> = pages.iter().map(|&page| PageNo(page.into())).collect();
    let question =
        Question { tenant, lsn, pages: &numbers, is_future: false, time: now()..deadline };
    let group = run.plan.tenants[tenant].group as u32;
    let mut sheet = Sheet::default();
    sheet.push(Query { at_s, lsn, tenant: tenant as u32, group, ..Query::default() }, pages);
    sheet.reads = ask(run, handle, question).await.0.into_vec();
    sheet
}
