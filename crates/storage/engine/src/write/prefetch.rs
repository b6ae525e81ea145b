//! Brings what several appends will need into the processor's cache, so that their waits overlap.
//!
//! Most tenants append a few times a second, so none of their state is cached. An append touches about
//! twenty objects, seven of them one after another, and each takes 300 ns or more if it is waited for
//! alone. Here each step asks for the next objects of all the appends together.

use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_resources::PrefetchBatch;
use tidewell_types::{LogScanner, Mark, PageNo};

use crate::memtable::{INSERT_PREFETCH_STEPS, Memtable};
use crate::state::attachment::Attachment;
use crate::state::log::Log;

/// How many appends [`Host::prefetch_appends`](crate::Host::prefetch_appends) looks at.
pub const APPENDS_AT_ONCE: usize = 12;
/// A longer append asks for its own pages while it is inserted.
const PAGES_PER_APPEND: usize = 8;

/// Each append comes with its encoded entries, which have not been checked.
pub fn prefetch_appends(appends: &[(&Arc<Attachment>, &[u8])]) {
    for (attachment, _) in appends {
        attachment.prefetch();
        attachment.writer.prefetch_fields();
    }
    let pages: SmallVec<[_; APPENDS_AT_ONCE]> =
        appends.iter().map(|(_, entries)| first_pages(entries)).collect();
    let batch = &mut PrefetchBatch::default();
    for (attachment, _) in appends {
        let Attachment { reader, writer, .. } = &***attachment;
        batch.add(&*writer.appending);
        batch.add(&reader.view.load().index_load);
        reader.prefetch_progress(batch);
        writer.undurable.prefetch(batch);
        writer.bookkeeping.prefetch(batch);
        let Some(log) = writer.log.try_lock() else { continue };
        memtable_of(&log).inspect(|&memtable| {
            // The counts of its `Arc` lie one alignment before it.
            batch.add_at(std::ptr::from_ref(memtable).addr() - align_of::<Memtable>(), 1);
            batch.add(memtable);
        });
        (log.marks.back())
            .inspect(|&last| batch.add_at(std::ptr::from_ref(last).addr(), 2 * size_of_val(last)));
    }
    appends.iter().for_each(|(attachment, _)| attachment.prefetch_liveness());
    batch.issue();
    let memtables: SmallVec<[_; APPENDS_AT_ONCE]> = (appends.iter().zip(&pages))
        .filter_map(|((attachment, _), pages)| {
            Some((attachment.writer.log.try_lock()?.open.as_ref()?.layer.clone(), pages))
        })
        .collect();
    for step in 0..INSERT_PREFETCH_STEPS {
        memtables.iter().for_each(|(memtable, pages)| memtable.prefetch_insert(pages, step, batch));
        batch.issue();
    }
}

fn memtable_of(log: &Log) -> Option<&Memtable> {
    log.open.as_ref().map(|open| &*open.layer)
}

fn first_pages(entries: &[u8]) -> SmallVec<[PageNo; PAGES_PER_APPEND]> {
    let mut scanner = LogScanner::new(Mark::default(), entries).without_digest();
    std::iter::from_fn(|| Some(scanner.try_next().ok()??.page)).take(PAGES_PER_APPEND).collect()
}
