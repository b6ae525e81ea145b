//! Counts the bytes of the uploads that are taking long.
//!
//! On a slow link, all the uploads in flight end at about the same time. If each had only the time for
//! its own bytes, all would be abandoned and sent again, and the link would carry nothing of use. So an
//! upload also gets the time for the others that are slow. One that hangs alone gets none of that.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub(crate) struct SlowUploads(AtomicU64);

/// One attempt, which counts until this is dropped.
pub(crate) struct SlowUpload<'a> {
    all: &'a SlowUploads,
    bytes: u64,
}

impl SlowUploads {
    pub(crate) fn join(&self, bytes: u64) -> SlowUpload<'_> {
        self.0.fetch_add(bytes, Relaxed);
        SlowUpload { all: self, bytes }
    }
}

impl SlowUpload<'_> {
    pub(crate) fn others_bytes(&self) -> u64 {
        self.all.0.load(Relaxed) - self.bytes
    }
}

impl Drop for SlowUpload<'_> {
    fn drop(&mut self) {
        self.all.0.fetch_sub(self.bytes, Relaxed);
    }
}
