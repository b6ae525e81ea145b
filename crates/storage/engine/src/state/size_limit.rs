//! Turns a tenant's limit on stored bytes into a limit on its log. The limit is soft.
//!
//! It [counts](counted_bytes) what the tenant's history needs, and not the images that the server adds, so
//! no compaction fills a tenant. Offsets count the bytes of log since the tenant was created. An append is
//! taken if it begins below the *end*: the durable offset, plus the room that the last index leaves.
//!
//! Each index also records how much log was acknowledged and not durable. The next owner takes that much
//! even if the tenant is full, as it can be after its limit was lowered.
//!
//! A [cut](crate::write::inline_image) stores a whole page for a little log. Cuts change no answer, so
//! those of one commit or one merge take at most half of the room.

use tidewell_index::{Edit, Index};
use tidewell_layer::StratumKind;
use tidewell_types::PAGE_BYTES;

/// The most that a cut stores: a page, in a block of its own.
const CUT_BYTES: u64 = PAGE_BYTES as u64 + 128;

#[derive(Default)]
pub struct SizeLimit {
    ingested_offset: u64,
    end_offset: Option<u64>,
    /// Earlier owners have acknowledged the log below this.
    owed_offset: u64,
    /// How many cuts memtables have made since the last commit.
    cuts: u64,
}

impl SizeLimit {
    /// For the attachment that begins with `index`.
    pub fn new(index: &Index) -> SizeLimit {
        let header = index.header();
        let owed_offset = header.usage.log_bytes.saturating_add(header.promised_log_bytes);
        let mut limit = SizeLimit { owed_offset, ..SizeLimit::default() };
        limit.follow(index);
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
        self.is_below_end(self.ingested_offset.max(self.owed_offset), 2 * (self.cuts + cuts))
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

    /// The acknowledged log that is not durable in the index which `edit` makes of `index`.
    pub fn promise(&mut self, index: &Index, edit: &Edit) -> u64 {
        let limit = edit.settings.unwrap_or(index.settings()).limits.stored_bytes;
        // An earlier version recorded all the room under the limit that it had.
        if limit != index.settings().limits.stored_bytes {
            self.owed_offset = 0;
        }
        let durable_offset = index.header().usage.plus(edit.used).log_bytes;
        limit.map_or(0, |_| {
            self.ingested_offset.max(self.owed_offset).saturating_sub(durable_offset)
        })
    }

    /// Takes note of a committed index.
    pub fn follow(&mut self, index: &Index) {
        let durable_offset = index.header().usage.log_bytes;
        self.ingested_offset = self.ingested_offset.max(durable_offset);
        self.cuts = 0;
        self.end_offset = index.settings().limits.stored_bytes.map(|limit| {
            durable_offset.saturating_add(limit.get().saturating_sub(counted_bytes(index)))
        });
    }
}

/// The size of the tenant's deltas, and of the images that they begin from.
pub fn counted_bytes(index: &Index) -> u64 {
    let strata = index.map().iter().enumerate();
    let needed = strata.filter(|(at, it)| *at == 0 || it.kind() == StratumKind::Delta);
    needed.map(|(_, stratum)| stratum.bytes()).sum()
}
