//! Bases that have left memory for a place from which one read brings them back.
//!
//! A span keeps the place of its base for as long as that base is unchanged, so a base is spilled once,
//! however often it is evicted. No answer depends on a place, since the layers have the base too.

use std::num::NonZeroU64;
use std::sync::Weak;

use tidewell_types::{Lsn, PageNo};

use crate::pool::entry_in;
use crate::span::{Base, Span};
use crate::table::{Owner, PageTable};
use crate::walk::Cursor;

/// Where a spilled base is. Only its [`Spill`] knows what that means, and it gives no place twice.
pub type Place = NonZeroU64;

/// What takes a table's bases as they are evicted. It is called under a lock, and must not wait.
pub trait Spill: Send + Sync {
    /// Where the `packed` base of a span that starts at `lsn` will be. It has been at `place` before.
    fn keep(&self, lsn: Lsn, packed: &[u8], place: Option<Place>) -> Option<Place>;
}

impl Span {
    /// Frees its base, which the layers must have, and offers it to the spill of `owner` if that is given.
    pub fn evict_base(&mut self, owner: Option<&Owner>) {
        let spill = owner.and_then(|owner| owner.spill.get()?.upgrade());
        if let Some((base, spill)) = self.base.take().zip(spill) {
            self.place = base.packed().ok().and_then(|it| spill.keep(self.start, it, self.place));
        }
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

    /// Gives `page` back the `base` that was read from `place`, unless it has no more use for that.
    pub fn restore(&self, page: PageNo, place: Place, base: Base) {
        self.pool.note_cached(&base);
        self.with_span_at(page, place, |span| _ = span.base.get_or_insert(base));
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
