//! Turns a tenant's limit on stored bytes into a limit on its log, which a failover cannot lower.
//!
//! Offsets count the bytes of log since the tenant was created. An append is taken if it begins below
//! the *end*: the durable offset, plus the room that the index leaves under the limit.
//!
//! A commit can lower the end while log above it is acknowledged and not durable, as when compaction
//! adds images. So each index records the end that was in force when it was proposed, and the next
//! owner takes log up to there, whatever the tenant's size is by then.

use std::num::NonZeroU64;

use tidewell_index::{Edit, Index};

#[derive(Default)]
pub struct SizeLimit {
    ingested_offset: u64,
    end_offset: Option<u64>,
    /// Earlier owners may have acknowledged appends that begin below this.
    inherited_offset: u64,
}

impl SizeLimit {
    /// For the attachment that begins with `index`. No owner holds over `max_undurable_bytes`.
    pub fn new(index: &Index, max_undurable_bytes: u64) -> SizeLimit {
        let (header, stored_bytes) = (index.header(), index.settings().limits.stored_bytes);
        let mut limit = SizeLimit::default();
        if header.incarnation.0 != header.generation.0 {
            let room = stored_bytes.map_or(0, |limit| room_bytes(index, limit));
            let promised = header.promised_log_bytes.max(room).min(max_undurable_bytes);
            limit.inherited_offset = header.usage.log_bytes.saturating_add(promised);
        }
        limit.follow(index);
        limit
    }

    pub fn has_room(&self) -> bool {
        self.has_room_after(0)
    }

    /// Whether there would still be room after so much more log.
    pub fn has_room_after(&self, log_bytes: u64) -> bool {
        self.end_offset.is_none_or(|end| self.ingested_offset.saturating_add(log_bytes) < end)
    }

    pub fn record_append(&mut self, log_bytes: u64) {
        self.ingested_offset = self.ingested_offset.saturating_add(log_bytes);
    }

    /// The promise for the index that `edit` makes of `index`. A lower limit takes effect here, before
    /// its commit, or the next owner would inherit the room of the higher one.
    pub fn promise(&mut self, index: &Index, edit: &Edit, is_inserting: bool) -> u64 {
        let Some(limit) = edit.settings.unwrap_or(index.settings()).limits.stored_bytes else {
            return 0;
        };
        if index.settings().limits.stored_bytes.is_none_or(|before| limit < before) {
            self.inherited_offset = 0;
            self.end_offset = Some(self.end_under(index, limit));
        }
        let begun = self.ingested_offset.saturating_add(is_inserting.into());
        let durable_offset = index.header().usage.plus(edit.used).log_bytes;
        self.end_offset.unwrap_or(0).max(begun).saturating_sub(durable_offset)
    }

    /// Takes note of a committed index.
    pub fn follow(&mut self, index: &Index) {
        self.ingested_offset = self.ingested_offset.max(index.header().usage.log_bytes);
        self.end_offset = index.settings().limits.stored_bytes.map(|it| self.end_under(index, it));
    }

    fn end_under(&self, index: &Index, limit: NonZeroU64) -> u64 {
        let durable_offset = index.header().usage.log_bytes;
        durable_offset.saturating_add(room_bytes(index, limit)).max(self.inherited_offset)
    }
}

fn room_bytes(index: &Index, limit: NonZeroU64) -> u64 {
    limit.get().saturating_sub(index.map().bytes())
}
