//! What a tenant's background jobs do to its table. Each call handles one leaf or one page, so that
//! its caller can yield in between.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::{Acquire, Release};

use tidewell_types::{Lsn, PageNo};

use crate::entry::{Entry, LONG_CHAIN};
use crate::leaf::LeafNo;
use crate::pool::{PagePool, entry_in, position_in};
use crate::span::{Damaged, HEADER_BYTES};
use crate::table::PageTable;

/// The records above a page's last base, as a scan of the layers has found them.
#[derive(Default)]
pub struct LoadedTail {
    entry: Entry,
    bytes: usize,
}

impl LoadedTail {
    /// Starts a tail above the page as of `lsn`.
    pub fn above(lsn: Lsn) -> LoadedTail {
        LoadedTail { entry: Entry::unchanged_above(lsn), bytes: 0 }
    }

    /// Adds the page's next record, unless it is part of the page that lies beneath the tail.
    pub fn push(&mut self, pool: &PagePool, lsn: Lsn, record: &[u8]) {
        if lsn > self.entry.span(0).start {
            self.entry.push_record(&pool.arena, lsn, record);
            self.bytes += HEADER_BYTES + record.len();
        }
    }

    /// The size of its records.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl PageTable {
    /// Counts the [records](crate::Inserted::tail_bytes) that are about to be noted as flushed.
    pub fn count_tails(&self, bytes: u64) {
        self.owner.tails.lock().add(bytes);
    }

    /// Notes that the layers now have everything up to `lsn`, so that it may be evicted.
    pub fn note_flushed(&self, lsn: Lsn) {
        self.owner.flushed.fetch_max(lsn.0, Release);
    }

    /// The LSN up to which the layers have everything.
    pub fn flushed(&self) -> Lsn {
        Lsn(self.owner.flushed.load(Acquire))
    }

    /// Notes that no more reads are expected below `lsn`, which must have been flushed.
    pub fn note_passed(&self, lsn: Lsn) {
        assert!(lsn <= self.flushed(), "only flushed versions may be trimmed");
        self.owner.trimmed.fetch_max(lsn.0, Release);
    }

    /// Notes the lowest LSN that reads are asking for, so that the bases beneath it are evicted first.
    pub fn note_read_from(&self, lsn: Lsn) {
        self.owner.read_from.store(lsn.0, Release);
    }

    /// Notes the LSN of the newest committed `images`, and the `durable` one, at which the next may be made.
    pub fn note_commit(&self, images: Lsn, durable: Lsn) {
        self.owner.images.store(images.0, Release);
        self.owner.durable.store(durable.0, Release);
    }

    /// Notes the LSN of the images that are being made, if any, whose bases are then worth as much as current ones.
    pub fn note_imaging(&self, lsn: Option<Lsn>) {
        self.owner.imaging.store(lsn.map_or(u64::MAX, |lsn| lsn.0), Release);
    }

    /// That LSN, or else the highest.
    pub fn imaging(&self) -> Lsn {
        Lsn(self.owner.imaging.load(Acquire))
    }

    /// Stops vouching for the changes up to `lsn`, which the layers have or are about to get.
    pub fn raise_floor(&self, lsn: Lsn) {
        self.owner.raise_floor(lsn);
    }

    /// Its leaves that may have any of `pages`, in order. It holds no lock between two of them.
    pub fn leaves(&self, pages: RangeInclusive<PageNo>) -> impl Iterator<Item = LeafNo> {
        let (mut first, last) = (Included(LeafNo::of(*pages.start())), LeafNo::of(*pages.end()));
        std::iter::from_fn(move || {
            let leaf = *self.owner.leaves.lock().range((first, Unbounded)).next()?;
            first = Excluded(leaf);
            (leaf <= last).then_some(leaf)
        })
    }

    /// Adds to `changed` the pages of `leaf` that may have changed above `lsn`, in order.
    pub fn find_changed(&self, leaf: LeafNo, lsn: Lsn, changed: &mut Vec<PageNo>) {
        let leaves = self.bucket(leaf).0.lock();
        let Some(position) = position_in(&leaves, &self.owner, leaf) else { return };
        let entries = leaf.pages(leaves[position].present).zip(leaves[position].entries());
        changed.extend(entries.filter(|(_, entry)| entry.changed_at > lsn).map(|(page, _)| page));
    }

    /// About how many bytes the newest bases in memory have, by a sample of its leaves.
    pub fn estimate_base_bytes(&self) -> u64 {
        let sample = {
            let leaves = self.owner.leaves.lock();
            // An odd stride seldom falls in step with a tenant's writes.
            let stride = (leaves.len() / 64) | 1;
            Vec::from_iter(leaves.iter().step_by(stride).map(|&leaf| (leaf, stride)))
        };
        let bytes_of = |(leaf, stride)| {
            let leaves = self.bucket(leaf).0.lock();
            let entries = leaves[position_in(&leaves, &self.owner, leaf)?].entries().iter();
            let bases =
                entries.filter_map(|it| it.span(it.base_beneath(it.len() - 1)).base.as_ref());
            Some((stride * bases.map(|base| base.0.len()).sum::<usize>()) as u64)
        };
        sample.into_iter().filter_map(bytes_of).sum()
    }

    /// Frees the spans of `pages`, which share a leaf, that [reads have passed](Self::note_passed).
    pub fn trim(&self, leaf: LeafNo, pages: impl Iterator<Item = PageNo>) {
        let lsn = Lsn(self.owner.trimmed.load(Acquire));
        let mut leaves = self.bucket(leaf).0.lock();
        let Some(position) = position_in(&leaves, &self.owner, leaf) else { return };
        let leaf = &mut leaves[position];
        self.owner
            .release_tails(pages.map(|page| leaf.get(page).map_or(0, |it| it.trim(lsn))).sum());
    }

    /// Frees the records of `leaf` that images at `lsn` have covered.
    pub fn fold(&self, leaf: LeafNo, lsn: Lsn) -> Result<(), Damaged> {
        self.shed_where(leaf, lsn, |entry| {
            entry.recount_chain();
            entry.holds_anything()
                || entry.newest.place.is_some()
                || entry.heat > 0.0
                || entry.changed_at > lsn
        })
    }

    /// Frees the records and the bases of `leaf` up to `lsn`. A page keeps the length of its chain,
    /// unless that is so short that a merge will come before it grows long.
    pub fn shed(&self, leaf: LeafNo, lsn: Lsn) -> Result<(), Damaged> {
        self.shed_where(leaf, lsn, |entry| evict_base(entry, lsn) || entry.chain >= LONG_CHAIN / 16)
    }

    /// The same, but nothing is left of a page that has not changed above `lsn`.
    pub fn forget(&self, leaf: LeafNo, lsn: Lsn) -> Result<(), Damaged> {
        self.shed_where(leaf, lsn, |entry| evict_base(entry, lsn))
    }

    /// Frees the records up to `lsn`, and then removes the entries that `keep` refuses.
    fn shed_where(
        &self,
        leaf: LeafNo,
        lsn: Lsn,
        mut keep: impl FnMut(&mut Entry) -> bool,
    ) -> Result<(), Damaged> {
        assert!(lsn <= self.flushed(), "only flushed versions may be freed");
        let mut leaves = self.bucket(leaf).0.lock();
        let Some(position) = position_in(&leaves, &self.owner, leaf) else { return Ok(()) };
        self.owner.raise_floor(lsn);
        let mut freed_bytes = Ok(0);
        self.pool.retain(&mut leaves, position, |_, entry| {
            freed_bytes =
                freed_bytes.and_then(|bytes| Ok(bytes + entry.shed(&self.pool.arena, lsn)?));
            freed_bytes.is_err() || keep(entry)
        });
        freed_bytes.map(|bytes| self.owner.release_tails(bytes))
    }

    /// Begins to load the tails below the floor, and returns that floor. One load may run at a time.
    pub fn begin_load(&self) -> Lsn {
        let mut raised_to = self.owner.raised_to.lock();
        *raised_to = Lsn(0);
        self.floor()
    }

    /// Takes all the records that the layers have of a page, up to the `floor` at which the load
    /// began. A page that a reader has cached, or that is spilled, stays as it is.
    pub fn load(&self, page: PageNo, floor: Lsn, loaded: LoadedTail) -> Result<(), Damaged> {
        let mut leaves = self.lock(page);
        let is_taken = match entry_in(&mut leaves, &self.owner, page) {
            None => self.add_from_layers(&mut leaves, page, floor, loaded.entry),
            Some(entry)
                if entry.span(0).base.is_none()
                    && entry.span(0).place.is_none()
                    && entry.span(0).start > loaded.entry.span(0).start
                    && (loaded.entry.changed_at..=floor).contains(&entry.span(0).start) =>
            {
                entry.prepend(&self.pool.arena, loaded.entry)?
            }
            _ => false,
        };
        if is_taken {
            self.count_tails(loaded.bytes as u64);
        }
        Ok(())
    }

    /// Ends a load that has offered every page which changed between `lsn` and the floor. The floor
    /// falls to `lsn`, unless some of those changes have been evicted meanwhile.
    pub fn finish_load(&self, lsn: Lsn) {
        let raised_to = self.owner.raised_to.lock();
        self.owner.floor.fetch_min(lsn.max(*raised_to).0, Release);
    }
}

/// Evicts the oldest base if the layers have it, and tells whether the entry has anything else.
fn evict_base(entry: &mut Entry, flushed: Lsn) -> bool {
    if let Some(oldest) = entry.spans_mut().next().filter(|span| span.start <= flushed) {
        (oldest.base, oldest.place) = (None, None);
    }
    entry.holds_anything() || entry.changed_at > flushed
}
