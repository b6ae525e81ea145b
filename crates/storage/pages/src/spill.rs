//! Bases that have left memory for a place from which one read brings them back.
//!
//! A span keeps the place of its base for as long as that base is unchanged, so a base is spilled once,
//! however often it is evicted. No answer depends on a place, since the layers have the base too.
//!
//! A tail that is shed above a spilled base is spilled too. Its place then stands for the page that results,
//! which counts as computed by a reader.

use std::num::NonZeroU64;
use std::sync::Weak;

use tidewell_types::{Lsn, PageNo};

use crate::entry::Entry;
use crate::pool::entry_in;
use crate::span::{Base, Origin, Span};
use crate::table::{Owner, PageTable};
use crate::walk::Cursor;

/// Where a spilled base is. Only its [`Spill`] knows what that means, and it gives no place twice.
pub type Place = NonZeroU64;

/// Stands for the place of a base in memory that has none yet, and that is to get one at its eviction.
pub const PLACE_WANTED: Place = Place::MAX;

/// What takes a table's bases as they are evicted. It is called under a lock, and must not wait.
pub trait Spill: Send + Sync {
    /// Where the `packed` base of a span that starts at `lsn` will be. It has been at `place` before.
    fn keep(&self, lsn: Lsn, packed: &[u8], place: Option<Place>) -> Option<Place>;

    /// Where `page` will be once `records` have changed the one at `beneath`. The last of them is at `lsn`.
    fn keep_tail(&self, page: PageNo, lsn: Lsn, records: &[&[u8]], beneath: Place)
    -> Option<Place>;
}

impl Span {
    /// Frees its base, which the layers must have, and offers it to the spill of `owner` if that is given.
    pub fn evict_base(&mut self, owner: Option<&Owner>) {
        let spill = owner.and_then(|owner| owner.spill.get()?.upgrade());
        if let Some((base, spill)) = self.base.take().zip(spill) {
            self.place = base.packed().ok().and_then(|it| spill.keep(self.start, it, self.place));
        }
        self.place.take_if(|place| *place == PLACE_WANTED);
    }
}

/// The page as of `lsn`, whose tail has been spilled.
pub struct SpilledTail {
    lsn: Lsn,
    place: Place,
}

impl Entry {
    /// Spills the records up to `through`, which are about to be shed, if the base beneath them is spilled.
    pub fn spill_tail(&self, owner: &Owner, page: PageNo, through: Lsn) -> Option<SpilledTail> {
        let last = self.index_at(through)?;
        let first = self.base_beneath(last);
        let beneath = self.span(first).place.filter(|&place| place != PLACE_WANTED)?;
        let (mut records, mut newest) = (Vec::new(), None);
        for span in (first..=last).map(|index| self.span(index)) {
            for (lsn, record) in span.records().ok()?.take_while(|&(lsn, _)| lsn <= through) {
                records.push(record);
                newest = Some(lsn);
            }
        }
        let (lsn, spill) = (newest?, owner.spill.get()?.upgrade()?);
        Some(SpilledTail { lsn, place: spill.keep_tail(page, lsn, &records, beneath)? })
    }

    /// Gives that place to the span which shedding has left at the bottom, and tells whether there is one.
    pub fn note_spilled(&mut self, SpilledTail { lsn, place }: SpilledTail) -> bool {
        let is_left = |span: &&mut Span| {
            span.start == lsn && span.origin == Origin::Cached && span.base.is_none()
        };
        let span = self.spans_mut().next().filter(is_left);
        span.map(|span| (span.place, span.is_computed) = (Some(place), true)).is_some()
    }
}

impl PageTable {
    /// Offers `spill` every base that is evicted from now on. Only the first call has any effect.
    pub fn spill_to(&self, spill: Weak<dyn Spill>) {
        self.owner.spill.get_or_init(|| spill);
    }

    /// The place of the base at which a walk of `page` would begin, if that base is not in memory.
    pub fn spilled(&self, page: PageNo, from: Cursor, through: Lsn) -> Option<Place> {
        let mut leaves = self.lock(page);
        let span = entry_in(&mut leaves, &self.owner, page)?.first_span(from, through)?;
        span.place.filter(|_| span.base.is_none() && span.will_do_for(from))
    }

    /// The LSN and the place of the newest base of `page`, if that base is not in memory.
    pub fn spilled_at_tip(&self, page: PageNo) -> Option<(Lsn, Place)> {
        let mut leaves = self.lock(page);
        let entry = entry_in(&mut leaves, &self.owner, page)?;
        let span = entry.first_span(Cursor::Base, Lsn(u64::MAX))?;
        Some((span.start, span.place.filter(|_| span.base.is_none())?))
    }

    /// Notes that the base at `old` is at `new` too, unless `page` has no more use for it.
    pub fn replace_place(&self, page: PageNo, old: Place, new: Place) {
        self.with_span_at(page, old, |span| span.place = Some(new));
    }

    /// Gives `page` back the `base` that was read from `place`, unless it has no more use for that.
    pub fn restore(&self, page: PageNo, place: Place, base: Base) {
        self.pool.note_cached(&base);
        self.with_span_at(page, place, |span| _ = span.base.get_or_insert(base));
    }

    /// Has the base that `page` has in memory as of `lsn` spilled at its eviction, whatever its place so far.
    pub fn want_spilled(&self, page: PageNo, lsn: Lsn) {
        let mut leaves = self.lock(page);
        let Some(entry) = entry_in(&mut leaves, &self.owner, page) else { return };
        let index = entry.index_at(lsn).map(|last| entry.base_beneath(last));
        let span = index.and_then(|index| entry.spans_mut().nth(index));
        if let Some(span) = span.filter(|span| span.base.is_some()) {
            span.place = Some(PLACE_WANTED);
        }
    }

    /// Whether it remembers a read of `page` before the one that is under way.
    pub fn was_read_before(&self, page: PageNo) -> bool {
        entry_in(&mut self.lock(page), &self.owner, page).is_some_and(|entry| entry.heat > 1.5)
    }

    /// Has a base that has been [restored](Self::restore) spilled again at its eviction.
    pub fn respill(&self, page: PageNo, place: Place) {
        self.with_span_at(page, place, |span| {
            span.place = span.base.is_some().then_some(PLACE_WANTED).or(span.place);
        });
    }

    /// Frees a base that has been [restored](Self::restore), for a reader that had no room for it.
    pub fn evict_restored(&self, page: PageNo, place: Place) {
        self.with_span_at(page, place, |span| span.base = None);
    }

    fn with_span_at(&self, page: PageNo, place: Place, change: impl FnOnce(&mut Span)) {
        let mut leaves = self.lock(page);
        let entry = entry_in(&mut leaves, &self.owner, page);
        entry.and_then(|it| it.spans_mut().find(|span| span.place == Some(place))).map(change);
    }
}
