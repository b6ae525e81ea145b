//! Brings what several appends will need of their tenants into the processor's cache, so that the waits overlap.
//!
//! Most tenants append a few times a second, so none of their state is cached. An append touches about
//! twenty objects, and each takes 300 ns or more if it is waited for alone. Here they are asked for in
//! three rounds, each of which needs only what the one before has brought.

use std::hint::black_box;

use smallvec::SmallVec;
use tidewell_resources::PrefetchBatch;

use crate::read::prefetch::READS_AT_ONCE;
use crate::tenant::Tenant;

pub fn prefetch_appends(tenants: &[&Tenant]) {
    for Tenant(attachment) in tenants {
        attachment.prefetch();
        attachment.writer.prefetch_fields();
    }
    let (batch, mut logs) = (&mut PrefetchBatch::default(), SmallVec::<[_; READS_AT_ONCE]>::new());
    for Tenant(attachment) in tenants {
        let Some(log) = attachment.writer.log.try_lock() else { continue };
        batch.add(&*attachment.writer.appending);
        batch.add(&attachment.reader.view.load().index_load);
        log.open.as_ref().inspect(|open| batch.add(&*open.layer));
        if let Some(last) = log.marks.back() {
            batch.add_at(std::ptr::from_ref(last).addr(), 2 * size_of_val(last));
        }
        logs.push(log);
    }
    batch.issue();
    for Tenant(attachment) in tenants {
        attachment.prefetch_liveness();
        // These have no address to hint at, but plain loads overlap too.
        black_box((attachment.writer.undurable.bytes(), attachment.writer.bookkeeping.bytes()));
        attachment.reader.touch_progress();
    }
    for log in logs {
        log.open.as_ref().inspect(|open| open.layer.note_ends(batch));
    }
    batch.issue();
}
