//! Brings what several appends will need of their tenants into the processor's cache, so that the waits overlap.
//!
//! Most tenants append a few times a second, so none of their state is cached. An append touches about
//! twenty objects, and each takes 300 ns or more if it is waited for alone. Here they are asked for in
//! three rounds, each of which needs only what the one before has brought.

use std::hint::black_box;

use smallvec::SmallVec;
use tidewell_pages::prefetch_tails;
use tidewell_resources::PrefetchBatch;
use tidewell_types::{LogRecord, LogScanner};

use crate::tenant::Tenant;

/// How many appends are prefetched together.
pub const APPENDS_AT_ONCE: usize = 16;
/// A longer append has enough records of its own for their waits to overlap.
const SHORT_APPEND_BYTES: usize = 512;

/// Hints at the tenants of these appends, and at the pages of the short ones. No entry has been checked.
pub fn prefetch_appends(appends: &[(&Tenant, &[u8])]) {
    for (Tenant(attachment), _) in appends {
        attachment.prefetch();
        attachment.writer.prefetch_fields();
    }
    let (batch, mut logs) =
        (&mut PrefetchBatch::default(), SmallVec::<[_; APPENDS_AT_ONCE]>::new());
    for (Tenant(attachment), _) in appends {
        let Some(log) = attachment.writer.log.try_lock() else { continue };
        batch.add(&*attachment.writer.appending);
        attachment.reader.note_progress(batch);
        batch.add(&attachment.reader.view.load().index_load);
        log.open.as_ref().inspect(|open| batch.add(&*open.layer));
        if let Some(last) = log.marks.back() {
            batch.add_at(std::ptr::from_ref(last).addr(), 2 * size_of_val(last));
        }
        logs.push(log);
    }
    batch.issue();
    for (Tenant(attachment), _) in appends {
        attachment.prefetch_liveness();
        // These have no address to hint at, but plain loads overlap too.
        black_box((attachment.writer.undurable.bytes(), attachment.writer.bookkeeping.bytes()));
    }
    for log in logs {
        log.open.as_ref().inspect(|open| open.layer.note_ends(batch));
    }
    batch.issue();
    let mut records = SmallVec::<[_; 4 * APPENDS_AT_ONCE]>::new();
    for (Tenant(attachment), entries) in
        appends.iter().filter(|it| it.1.len() <= SHORT_APPEND_BYTES)
    {
        let mut scanner = LogScanner::without_digest(entries);
        while let Ok(Some(LogRecord { page, record, .. })) = scanner.try_next() {
            records.push((&attachment.reader.pages, page, record.len()));
        }
    }
    prefetch_tails(records.iter().copied());
}
