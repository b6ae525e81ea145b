//! Turns a tenant's limit on stored bytes into a limit on its log. The limit is soft.
//!
//! It [counts](counted_bytes) what the tenant's history needs, and not the images that the server adds, so
//! no compaction fills a tenant. Offsets count the bytes of log since the tenant was created. An append is
//! taken if it begins below the *end*: the durable offset, plus the room that the last index leaves.
//!
//! A commit can lower the end, since a layer is larger than its log. So each index records how far its
//! owner may have acknowledged log, and the next owner takes that much even if the tenant is full by then.
//!
//! A [cut](crate::write::inline_image) stores a whole page for a little log. Cuts change no answer, so
//! those of one commit or one merge take at most half of the room.

use std::num::NonZeroU64;

use tidewell_index::{Edit, Index};
use tidewell_layer::StratumKind;
use tidewell_types::PAGE_BYTES;

use crate::shared::config::DEFAULT_MAX_UNDURABLE_BYTES;

/// The most that a cut stores: a page, in a block of its own.
const CUT_BYTES: u64 = PAGE_BYTES as u64 + 128;

#[derive(Default)]
pub struct SizeLimit {
    ingested_offset: u64,
    end_offset: Option<u64>,
    /// Earlier owners may have acknowledged appends that begin below this.
    owed_offset: u64,
    /// This owner acknowledges no more log than this beyond the durable offset.
    max_undurable_bytes: u64,
    /// How many cuts memtables have made since the last commit.
    cuts: u64,
}

impl SizeLimit {
    /// For the attachment that begins with `index`. Its owner holds at most `max_undurable_bytes`.
    pub fn new(index: &Index, max_undurable_bytes: u64) -> SizeLimit {
        let header = index.header();
        let mut limit = SizeLimit { max_undurable_bytes, ..SizeLimit::default() };
        limit.follow(index);
        if header.incarnation.0 != header.generation.0 {
            let room = limit.end_offset.map_or(0, |end| end - header.usage.log_bytes);
            // Earlier versions recorded all the room, however little log they could hold.
            let most_bytes = max_undurable_bytes.max(DEFAULT_MAX_UNDURABLE_BYTES);
            let promised =
                header.promised_log_bytes.min(most_bytes).max(room.min(max_undurable_bytes));
            limit.owed_offset = header.usage.log_bytes.saturating_add(promised);
        }
        limit
    }

    pub fn has_room(&self) -> bool {
        self.has_room_after(0)
    }

    /// Whether there would still be room after so much more log.
    pub fn has_room_after(&self, log_bytes: u64) -> bool {
        let offset = self.ingested_offset.saturating_add(log_bytes);
        self.is_below_end(offset, self.cuts) || offset < self.owed_offset
    }

    /// Whether so many more cuts may be made.
    pub fn has_room_for_cuts(&self, cuts: u64) -> bool {
        self.is_below_end(self.ingested_offset, 2 * (self.cuts + cuts))
    }

    fn is_below_end(&self, offset: u64, cuts: u64) -> bool {
        self.end_offset.is_none_or(|end| offset.saturating_add(cuts * CUT_BYTES) < end)
    }

    pub fn record_cut(&mut self) {
        self.cuts += 1;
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
            (self.owed_offset, self.end_offset) = (0, Some(end_under(index, limit)));
        }
        let begun = self.ingested_offset.saturating_add(is_inserting.into());
        let durable_offset = index.header().usage.plus(edit.used).log_bytes;
        let reach = durable_offset.saturating_add(self.max_undurable_bytes);
        let end = self.end_offset.unwrap_or(0).min(reach);
        end.max(self.owed_offset).max(begun).saturating_sub(durable_offset)
    }

    /// Takes note of a committed index.
    pub fn follow(&mut self, index: &Index) {
        self.ingested_offset = self.ingested_offset.max(index.header().usage.log_bytes);
        self.cuts = 0;
        self.end_offset = index.settings().limits.stored_bytes.map(|it| end_under(index, it));
    }
}

fn end_under(index: &Index, limit: NonZeroU64) -> u64 {
    let room = limit.get().saturating_sub(counted_bytes(index));
    index.header().usage.log_bytes.saturating_add(room)
}

/// The size of the tenant's deltas, and of the images that they begin from.
pub fn counted_bytes(index: &Index) -> u64 {
    let strata = index.map().iter().enumerate();
    let needed = strata.filter(|(at, it)| *at == 0 || it.kind() == StratumKind::Delta);
    needed.map(|(_, stratum)| stratum.bytes()).sum()
}
