//! Adds WAL to a table. A batch is made ready with no lock, which is when its bases are packed.
//!
//! Records become findable one at a time. That is safe because no read is let in above the ingested
//! LSN, which rises only when a whole append has been inserted.
//!
//! A record is three loads from cold memory away: its bucket, its entry and the end of its tail. An atomic
//! operation waits for every earlier load and store, so locks would keep those from overlapping. Records
//! are therefore inserted in *groups*, whose buckets are all locked first. Only a group's first lock is
//! waited for, so two groups cannot deadlock.

use smallvec::SmallVec;
use tidewell_resources::PrefetchBatch;
use tidewell_types::{Lsn, PageNo};

use crate::entry::Entry;
use crate::leaf::{Leaf, LeafNo};
use crate::page_set::ChangedPage;
use crate::pool::{Leaves, PagePool, position_in};
use crate::span::{Base, HEADER_BYTES, Span};
use crate::sync::MutexGuard;
use crate::table::PageTable;

/// A group holds its locks for about 2 µs. A larger one gains little, and stops more reads if its
/// thread loses the core.
const GROUP_RECORDS: usize = 16;

/// Versions that are ready to be inserted. Its records stay in the WAL that they were found in.
#[derive(Default)]
pub struct Batch {
    changes: Vec<Change>,
    /// One for each change that is a base.
    bases: Vec<Base>,
    arrived_ms: u64,
}

#[derive(Clone, Copy)]
struct Change {
    page: PageNo,
    lsn: Lsn,
    /// Where its record begins in the WAL.
    start: u32,
    record_bytes: u16,
    is_base: bool,
}

/// What an insertion has added.
#[derive(Debug, Default)]
pub struct Inserted {
    /// About all the memory that it has taken.
    pub memory_bytes: u64,
    /// Its part in [`PageTable::tail_bytes`], once it has been flushed.
    pub tail_bytes: u64,
    /// Where chains have grown long, each page's in order.
    pub long_chains: Vec<(PageNo, Lsn)>,
}

impl Batch {
    /// With room for so many records.
    pub fn with_capacity(records: usize) -> Batch {
        Batch { changes: Vec::with_capacity(records), ..Batch::default() }
    }

    /// Says when its append arrived, from which the table learns whose tails grow fast.
    #[must_use]
    pub fn arrived_at(self, ms: u64) -> Batch {
        Batch { arrived_ms: ms, ..self }
    }

    /// How many versions it has.
    pub fn versions(&self) -> usize {
        self.changes.len()
    }

    /// Adds a record that is part of `wal`. Its length must fit 16 bits, as it does there.
    #[inline]
    pub fn push_record(&mut self, page: PageNo, lsn: Lsn, wal: &[u8], record: &[u8]) {
        let start = (record.as_ptr().addr() - wal.as_ptr().addr()) as u32;
        let record_bytes = record.len() as u16;
        self.changes.push(Change { page, lsn, start, record_bytes, is_base: false });
    }

    /// Packs and adds a base record.
    pub fn push_base(&mut self, page: PageNo, lsn: Lsn, pool: &PagePool, record: &[u8]) {
        self.bases.push(pool.pack_base(record));
        self.changes.push(Change { page, lsn, start: 0, record_bytes: 0, is_base: true });
    }
}

/// The locked buckets of some consecutive changes, all of whose pages have entries.
#[derive(Default)]
struct Group<'a> {
    locked: SmallVec<[MutexGuard<'a, Leaves>; GROUP_RECORDS]>,
    /// For each change, its bucket's place in `locked` and its leaf's place in that bucket.
    leaves: SmallVec<[(usize, usize); GROUP_RECORDS]>,
}

impl Group<'_> {
    /// The leaf of the change at this place in the group.
    #[inline]
    fn leaf(&mut self, at: usize) -> &mut Leaf {
        let (bucket, leaf) = self.leaves[at];
        &mut self.locked[bucket][leaf]
    }
}

impl PageTable {
    /// Inserts a batch whose records are in `wal`. Its LSNs must not be below any that its pages have.
    /// It adds to `changed` the pages that had not changed above `since`.
    pub fn insert(
        &self,
        batch: Batch,
        wal: &[u8],
        (changed, since): (&mut impl Extend<ChangedPage>, Lsn),
    ) -> Inserted {
        let (mut inserted, mut group) = (Inserted::default(), Group::default());
        let (mut rest, mut bases) = (&batch.changes[..], batch.bases.into_iter());
        let hints = &mut PrefetchBatch::default();
        self.note_buckets(rest, hints);
        hints.issue_for_writing();
        while !rest.is_empty() {
            inserted.memory_bytes += self.lock_group(rest, &mut group) as u64;
            let changes;
            (changes, rest) = rest.split_at(group.leaves.len());
            let mut ranks = [0; GROUP_RECORDS];
            for (at, change) in changes.iter().enumerate() {
                let leaf = group.leaf(at);
                ranks[at] = leaf.rank(change.page);
                hints.add(leaf.at(ranks[at]));
            }
            self.note_buckets(rest, hints);
            hints.issue_for_writing();
            for (at, change) in changes.iter().enumerate() {
                note_tail(group.leaf(at).at(ranks[at]), change, hints);
            }
            hints.issue_for_writing();
            for (at, &Change { page, lsn, start, record_bytes, is_base }) in (0..).zip(changes) {
                let entry = group.leaf(at).at(ranks[at]);
                if entry.changed_at <= since {
                    changed.extend([ChangedPage { page, earlier_end: entry.newest.tail_end() }]);
                }
                if is_base {
                    let base = bases.next().expect("each base has one change");
                    inserted.memory_bytes += (base.memory_bytes() + size_of::<Span>()) as u64;
                    entry.push_base(lsn, base);
                    continue;
                }
                let record = &wal[start as usize..][..record_bytes.into()];
                let has_room = entry.newest.has_room_for(lsn, record);
                let capacity = if has_room { entry.newest.tail_capacity() } else { 0 };
                if has_room {
                    entry.make_room(&self.pool.arena, record, batch.arrived_ms);
                }
                if entry.push_record(&self.pool.arena, lsn, record) {
                    inserted.long_chains.push((page, lsn));
                }
                inserted.memory_bytes += (entry.newest.tail_capacity() - capacity) as u64;
                inserted.tail_bytes += (HEADER_BYTES + record.len()) as u64;
            }
            group.locked.clear();
            group.leaves.clear();
        }
        inserted.long_chains.dedup();
        inserted
    }

    fn note_buckets(&self, changes: &[Change], hints: &mut PrefetchBatch) {
        for change in changes.iter().take(GROUP_RECORDS) {
            hints.add(self.bucket(LeafNo::of(change.page)));
        }
    }

    /// Fills an empty group with the first few `changes`, and returns the memory of their new entries.
    fn lock_group<'a>(&'a self, changes: &[Change], group: &mut Group<'a>) -> usize {
        // The places of the buckets that it holds, by a few bits of their addresses. One that was
        // displaced here cannot be locked again, and so ends the group.
        let (mut places, mut memory_bytes) = ([u8::MAX; 16 * GROUP_RECORDS], 0);
        let mut addresses = [0; GROUP_RECORDS];
        for &Change { page, .. } in changes.iter().take(GROUP_RECORDS) {
            let bucket = self.bucket(LeafNo::of(page));
            let address = std::ptr::from_ref(bucket).addr();
            let place = &mut places[address / size_of_val(bucket) % places.len()];
            if addresses.get(usize::from(*place)) != Some(&address) {
                let is_first = group.locked.is_empty();
                let leaves = if is_first { Some(bucket.0.lock()) } else { bucket.0.try_lock() };
                let Some(leaves) = leaves else { break };
                (addresses[group.locked.len()], *place) = (address, group.locked.len() as u8);
                group.locked.push(leaves);
            }
            let leaves = &mut *group.locked[*place as usize];
            let find = |leaves: &Leaves| position_in(leaves, &self.owner, LeafNo::of(page));
            let leaf = find(leaves).filter(|&leaf| leaves[leaf].has(page)).unwrap_or_else(|| {
                let new = Entry::unchanged_above(self.floor());
                memory_bytes += self.pool.add_entry(leaves, &self.owner, page, new);
                find(leaves).expect("it has just been added")
            });
            group.leaves.push((*place as usize, leaf));
        }
        memory_bytes
    }
}

#[inline]
fn note_tail(entry: &Entry, change: &Change, hints: &mut PrefetchBatch) {
    match &entry.newest.tail {
        _ if change.is_base => entry.older_spans().map_or((), |older| hints.add(older)),
        Some(tail) => tail.note_append(HEADER_BYTES + usize::from(change.record_bytes), hints),
        None => {}
    }
}
