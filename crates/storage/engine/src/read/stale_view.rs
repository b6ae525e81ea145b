//! Takes retired memtables from a slow read, when other tenants' appends need their memory.
//!
//! A read keeps the view that it began with, and so all of that view's memtables. It can last for
//! minutes, if the store is slow or it applies millions of records. Such a read begins again, with a view
//! that has only the log which it needs and which is not saved yet. So it loses its work once, and again
//! at most for each memtable of that log.

use std::sync::Arc;

use tidewell_types::Lsn;

use crate::memtable::Memtable;
use crate::state::reader::Reader;
use crate::state::view::View;

/// Whether `view` keeps a retired memtable while those are half way to holding every append.
pub fn is_in_the_way(reader: &Reader, view: &View) -> bool {
    let context = &reader.context;
    let is_short = context.needed_log_memory_bytes() + context.retained_memory.bytes()
        > context.log_limit_bytes() + context.config.compaction_memory_bytes / 2;
    let is_retired =
        |kept| !memtables(&reader.view.load()).any(|current| Arc::ptr_eq(current, kept));
    is_short && memtables(view).any(is_retired)
}

/// What a read at `lsn` goes on with in the place of `stale`. If `lsn` was not saved when the read
/// began, the horizon may have passed it.
pub fn replacement(reader: &Reader, stale: &View, lsn: Lsn) -> Arc<View> {
    if lsn <= stale.index.durable().lsn {
        return Arc::new(View::of_saved(stale.index.clone()));
    }
    let current = reader.view.load();
    let unsaved = current.unsaved.iter().filter(|it| it.start() < lsn).cloned().collect();
    Arc::new(View { unsaved, ..View::of_saved(current.index.clone()) })
}

/// The current view in the place of `view`, if tails that a read at `lsn` can use have been loaded since.
pub fn with_loaded_tails(reader: &Reader, view: Arc<View>, lsn: Lsn) -> Arc<View> {
    let (current, start) = (reader.view.load(), |it: &View| it.tails.as_ref().map(|it| it.start()));
    if start(&current) < start(&view) && current.horizon <= lsn {
        Arc::clone(&current)
    } else {
        view
    }
}

fn memtables(view: &View) -> impl Iterator<Item = &Arc<Memtable>> {
    view.recent.iter().chain(view.open_layers())
}
