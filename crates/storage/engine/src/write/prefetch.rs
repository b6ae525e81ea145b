//! Brings what an append will need of its tenant into the processor's cache, so that the waits overlap.
//!
//! Most tenants append a few times a second, so none of their state is cached. An append touches about
//! twenty objects, and each takes 300 ns or more if it is waited for alone. Here they are asked for in
//! two rounds, the second of which needs only what the first has brought.

use std::hint::black_box;
use std::sync::Arc;

use tidewell_resources::{prefetch_memory, prefetch_memory_at};

use crate::state::attachment::Attachment;

pub fn prefetch_append(attachment: &Arc<Attachment>) {
    let Attachment { reader, writer, .. } = &**attachment;
    attachment.prefetch();
    writer.prefetch_fields();

    // An atomic operation waits for every earlier hint, so these come before the round's.
    let view = reader.view.load();
    let Some(log) = writer.log.try_lock() else { return };
    attachment.prefetch_liveness();
    prefetch_memory(&*writer.appending);
    prefetch_memory(&view.index_load);
    let memtable = log.open.as_ref().map(|open| &*open.layer);
    memtable.inspect(|&memtable| prefetch_memory(memtable));
    log.marks.back().inspect(|&last| {
        prefetch_memory_at(std::ptr::from_ref(last).addr(), 2 * size_of_val(last))
    });
    // These have no address to hint at.
    black_box((writer.undurable.bytes(), writer.bookkeeping.bytes()));
    black_box(reader.progress());
}
