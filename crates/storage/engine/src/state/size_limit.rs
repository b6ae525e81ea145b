//! Turns a tenant's limit on stored bytes into a limit on its log, which a failover cannot lower.
//!
//! Offsets count the bytes of log since the tenant was created. An append is taken if it begins below
//! the *end*: the durable offset, plus the room that the index leaves under the limit.
//!
//! A commit can lower the end while log above it is acknowledged and not durable, as when compaction
//! adds images. So each index records the end that was in force when it was proposed, and the next
//! owner takes log up to there, whatever the tenant's size is by then.
//!
//! A [cut](crate::write::inline_image) stores a whole page for a little log, so it takes room too, from
//! when it is made until its commit. Cuts change no answer, and are left out when room is short.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use tidewell_index::{Edit, Index};
use tidewell_resources::{Charge, Meter};
use tidewell_types::{Lsn, PAGE_BYTES};

use crate::shared::config::DEFAULT_MAX_UNDURABLE_BYTES;

/// The most that a cut stores: a page, in a block of its own.
const CUT_BYTES: u64 = PAGE_BYTES as u64 + 128;

#[derive(Default)]
pub struct SizeLimit {
    ingested_offset: u64,
    end_offset: Option<u64>,
    /// The end that the tenant's size alone gives. Only log may go beyond it, and no cut.
    room_end_offset: Option<u64>,
    /// Earlier owners may have acknowledged appends that begin below this.
    inherited_offset: u64,
    /// What the cuts that are not committed may take.
    cuts: Meter,
    /// The memtables' part of that, by the position that each starts from.
    memtable_cuts: BTreeMap<Lsn, Charge>,
    durable: Lsn,
    /// This owner acknowledges no more log than this beyond the durable offset.
    max_undurable_bytes: u64,
}

impl SizeLimit {
    /// For the attachment that begins with `index`. Its owner holds at most `max_undurable_bytes`.
    pub fn new(index: &Index, max_undurable_bytes: u64) -> SizeLimit {
        let (header, stored_bytes) = (index.header(), index.settings().limits.stored_bytes);
        let mut limit = SizeLimit { max_undurable_bytes, ..SizeLimit::default() };
        if header.incarnation.0 != header.generation.0 {
            let room = stored_bytes.map_or(0, |limit| room_bytes(index, limit));
            // Earlier versions recorded all the room, however little log they could hold.
            let most_bytes = max_undurable_bytes.max(DEFAULT_MAX_UNDURABLE_BYTES);
            let promised =
                header.promised_log_bytes.min(most_bytes).max(room.min(max_undurable_bytes));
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
        let offset = self.ingested_offset.saturating_add(log_bytes);
        self.end_offset.is_none_or(|end| {
            offset < end.saturating_sub(self.cuts.bytes()).max(self.inherited_offset)
        })
    }

    /// Whether only the room that is reserved for cuts is lacking after so much more log.
    pub fn waits_for_cuts(&self, log_bytes: u64) -> bool {
        !self.has_room_after(log_bytes)
            && Some(self.ingested_offset.saturating_add(log_bytes)) < self.end_offset
    }

    /// Cuts may take half of the room, so that they rarely hold up an append.
    pub fn has_room_for_cut(&self) -> bool {
        let needed_bytes = 2 * (self.cuts.bytes() + CUT_BYTES);
        self.room_end_offset
            .is_none_or(|end| self.ingested_offset.saturating_add(needed_bytes) < end)
    }

    /// Reserves the room for one cut. The charge must be kept until that is committed or given up.
    pub fn reserve_cut(&self) -> Option<Charge> {
        self.has_room_for_cut().then(|| self.cuts.charge(CUT_BYTES))
    }

    /// The same for the memtable that begins at `start`, whose commit ends the reservation.
    pub fn reserve_cut_in_memtable(&mut self, start: Lsn) -> bool {
        let Some(cut) = self.reserve_cut().filter(|_| start >= self.durable) else { return false };
        self.memtable_cuts.entry(start).or_insert_with(|| self.cuts.charge(0)).absorb(cut);
        true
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
        let reach =
            durable_offset.saturating_add(self.max_undurable_bytes).max(self.inherited_offset);
        self.end_offset.unwrap_or(0).min(reach).max(begun).saturating_sub(durable_offset)
    }

    /// Takes note of a committed index.
    pub fn follow(&mut self, index: &Index) {
        self.durable = index.durable().lsn;
        self.memtable_cuts.retain(|&start, _| start >= self.durable);
        self.ingested_offset = self.ingested_offset.max(index.header().usage.log_bytes);
        let limit = index.settings().limits.stored_bytes;
        self.end_offset = limit.map(|it| self.end_under(index, it));
        self.room_end_offset =
            limit.map(|it| index.header().usage.log_bytes.saturating_add(room_bytes(index, it)));
    }

    fn end_under(&self, index: &Index, limit: NonZeroU64) -> u64 {
        let durable_offset = index.header().usage.log_bytes;
        durable_offset.saturating_add(room_bytes(index, limit)).max(self.inherited_offset)
    }
}

fn room_bytes(index: &Index, limit: NonZeroU64) -> u64 {
    limit.get().saturating_sub(index.map().bytes())
}
