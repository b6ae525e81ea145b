//! Decides what a read that has missed leaves in the page cache.
//!
//! That is the base that it has read, byte for byte, if memory has all the records above it and they
//! are few. Otherwise it is the finished page, which serves only other readers.

use tidewell_cache::{CachedBase, PageCache};
use tidewell_layer::Version;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, Record, Redo, pack};

use crate::state::depth_limits::MAX_CHAIN;
use crate::state::view::View;

/// Watches the versions that a read applies.
#[derive(Clone, Default)]
pub struct Candidate {
    /// Memory has the page's changes above this position.
    known_above: Lsn,
    /// The position of the last packed base.
    base_at: Option<Lsn>,
    /// That base, if it has been [kept](Candidate::note_and_keep).
    base: Vec<u8>,
    /// The position of the first record after that base.
    replaced_at: Option<Lsn>,
    records: usize,
    changed_at: Option<Lsn>,
}

impl Candidate {
    /// `None` if the page as of `lsn` would be of no use at the tip. `anchor` is that of its tail.
    pub fn new(view: &View, anchor: Lsn, lsn: Lsn) -> Option<Candidate> {
        let known_above = anchor.max(view.tails.as_ref()?.start());
        (view.page_cache.is_some() && known_above <= lsn)
            .then(|| Candidate { known_above, ..Candidate::default() })
    }

    pub fn note(&mut self, Version { lsn, record, .. }: Version) {
        self.changed_at = Some(lsn);
        if let Record::PackedBase(_) = record {
            self.base_at = Some(lsn);
            self.replaced_at = None;
            self.records = 0;
        } else {
            self.replaced_at.get_or_insert(lsn);
            self.records += 1;
        }
    }

    /// The same, for a read that has no copy of the base when it ends.
    pub fn note_and_keep(&mut self, version: Version) {
        self.note(version);
        if let Record::PackedBase(packed) = version.record {
            packed.clone_into(&mut self.base);
        }
    }

    /// Offers the `packed` base of a page that was read at `lsn`. `None` if only the finished page will do.
    pub fn offer_base(
        &self,
        to: &PageCache,
        (page, lsn): (PageNo, Lsn),
        packed: &[u8],
    ) -> Option<()> {
        let changed_at = self.base_at?;
        let proven_through = self.replaced_at.map_or(lsn, |next| Lsn(next.0.saturating_sub(1)));
        if proven_through < changed_at.max(self.known_above) || self.records >= MAX_CHAIN {
            return None;
        }
        if to.admit(page, packed.len()) {
            to.offer(page, proven_through, CachedBase { packed, changed_at, proven_through });
        }
        Some(())
    }

    /// The read has built `contents` at `lsn`. A page that no record has made is not cached.
    pub fn offer(
        self,
        redo: &dyn Redo,
        to: &PageCache,
        (page, lsn): (PageNo, Lsn),
        contents: &Page,
    ) {
        if self.offer_base(to, (page, lsn), &self.base).is_none()
            && let Some(changed_at) = self.changed_at.filter(|_| to.admit(page, self.base.len()))
        {
            let mut packed = Vec::with_capacity(PAGE_BYTES);
            pack(&redo.base_of(contents), &mut packed);
            to.offer(page, lsn, CachedBase { packed: &packed, changed_at, proven_through: Lsn(0) });
        }
    }
}
