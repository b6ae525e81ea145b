//! The memory of all tenants' page tables, and the hash table that finds their leaves.
//!
//! The hash table is sized once, from the memory budget. So it never moves, and a leaf's address
//! follows from its number with no load in between. Each bucket is one cache line, which holds a
//! lock and nearly always the whole leaf but its entries.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use foldhash::quality::FixedState;
use smallvec::SmallVec;
use tidewell_resources::{Arena, ChunkPool, Meter, PROCESS_MEMORY};
use tidewell_types::{PageNo, pack};

use crate::clock::Hand;
use crate::entry::Entry;
use crate::leaf::{Leaf, LeafNo};
use crate::span::Base;
use crate::sync::Mutex;
use crate::table::Owner;

/// The hash table takes 0.4% of the memory. A leaf that shares its bucket is one load further away.
const MEMORY_BYTES_PER_BUCKET: u64 = 16 << 10;
/// What a leaf takes beside its entries: its place in a crowded bucket, and in its owner's B-tree.
pub const LEAF_BYTES: usize = size_of::<Leaf>() + 5 * size_of::<LeafNo>();
/// Reads may cache this share more than the limit, which the next eviction then frees.
const OVERSHOOT_SHARE: u64 = 16;

#[repr(align(64))]
pub struct Bucket(pub Mutex<Leaves>);

pub type Leaves = SmallVec<[Leaf; 1]>;

/// See the module's description.
pub struct PagePool {
    pub(crate) buckets: Box<[Bucket]>,
    /// A bit for each bucket that has a leaf, which changes under that bucket's lock.
    occupied: Box<[AtomicU64]>,
    hasher: FixedState,
    pub(crate) arena: Arena,
    /// The memory of all leaves and entries.
    pub(crate) leaf_bytes: AtomicU64,
    pub(crate) tails: Meter,
    /// The limit of the last eviction.
    limit_bytes: AtomicU64,
    /// What that eviction left below its limit, less the bases that reads have added since.
    pub(crate) room_bytes: AtomicI64,
    pub(crate) shed_tails: AtomicU64,
    pub(crate) lost_pages: AtomicU64,
    pub(crate) next_owner: AtomicU64,
    /// The owners of dropped tables, whose leaves have yet to be freed.
    pub(crate) abandoned: parking_lot::Mutex<Vec<Arc<Owner>>>,
    pub(crate) hand: parking_lot::Mutex<Hand>,
}

impl PagePool {
    /// A pool for a server with so much memory. Clients must not know `seed`.
    pub fn new(chunks: ChunkPool, memory_bytes: u64, seed: u64) -> Arc<PagePool> {
        let buckets = (memory_bytes / MEMORY_BYTES_PER_BUCKET).max(1);
        Arc::new(PagePool {
            buckets: (0..buckets).map(|_| Bucket(Mutex::new(Leaves::new()))).collect(),
            occupied: (0..buckets.div_ceil(64)).map(|_| 0.into()).collect(),
            hasher: FixedState::with_seed(seed),
            arena: Arena::new(chunks),
            leaf_bytes: 0.into(),
            tails: Meter::default(),
            limit_bytes: memory_bytes.into(),
            room_bytes: memory_bytes.cast_signed().into(),
            shed_tails: 0.into(),
            lost_pages: 0.into(),
            next_owner: 0.into(),
            abandoned: Default::default(),
            hand: Default::default(),
        })
    }

    /// The memory that holds something.
    pub fn used_bytes(&self) -> u64 {
        self.arena.used_bytes() + self.leaf_bytes.load(Relaxed)
    }

    /// That memory, and the holes in it.
    pub fn taken_bytes(&self) -> u64 {
        self.arena.taken_bytes() + self.leaf_bytes.load(Relaxed)
    }

    /// The memory that holds nothing.
    pub fn hole_bytes(&self) -> u64 {
        self.arena.taken_bytes().saturating_sub(self.arena.used_bytes())
    }

    /// Whether [eviction](PagePool::evict) will close some of the holes.
    pub fn is_fragmented(&self) -> bool {
        self.arena.is_fragmented()
    }

    /// The size of the records that it keeps although they have been flushed.
    pub fn tail_bytes(&self) -> u64 {
        self.tails.bytes()
    }

    /// How many pages have lost their tails to eviction since the last call.
    pub fn take_shed_tails(&self) -> u64 {
        self.shed_tails.swap(0, Relaxed)
    }

    /// How many bases it has evicted although they, or the pages beside them, were being read.
    pub fn lost_pages(&self) -> u64 {
        self.lost_pages.load(Relaxed)
    }

    /// Whether reads have taken it past the limit of the last [eviction](PagePool::evict).
    pub fn is_over_limit(&self) -> bool {
        self.room_bytes.load(Relaxed) < 0
    }

    /// Whether a read may add a base.
    pub fn has_room(&self) -> bool {
        let overshoot_bytes = self.limit_bytes.load(Relaxed) / OVERSHOOT_SHARE;
        self.room_bytes.load(Relaxed) + overshoot_bytes.cast_signed() > 0
            && !PROCESS_MEMORY.is_short()
    }

    /// Measures the room below `limit_bytes`, which is negative if the pool uses more.
    pub(crate) fn measure_room(&self, limit_bytes: u64) -> i64 {
        let room_bytes = limit_bytes.cast_signed() - self.used_bytes().cast_signed();
        self.limit_bytes.store(limit_bytes, Relaxed);
        self.room_bytes.store(room_bytes, Relaxed);
        room_bytes
    }

    /// Counts a base that is cached against the room that the last eviction left.
    pub(crate) fn note_cached(&self, base: &Base) {
        self.room_bytes.fetch_sub(base.memory_bytes() as i64, Relaxed);
    }

    /// A copy of a packed base.
    pub fn copy_base(&self, packed: &[u8]) -> Base {
        Base::of_packed(&self.arena, packed)
    }

    /// Packs a base record.
    pub fn pack_base(&self, record: &[u8]) -> Base {
        Base::of_record(&self.arena, record, pack)
    }

    #[inline]
    pub(crate) fn bucket(&self, owner: u64, leaf: LeafNo) -> &Bucket {
        &self.buckets[self.bucket_number(owner, leaf)]
    }

    #[inline]
    fn bucket_number(&self, owner: u64, leaf: LeafNo) -> usize {
        let hash = self.hasher.hash_one((owner, leaf.0));
        ((u128::from(hash) * self.buckets.len() as u128) >> u64::BITS) as usize
    }

    /// Notes that the bucket of `leaf` has got its first leaf, or has lost its last.
    fn flip_occupied(&self, leaf: &Leaf) {
        let bucket = self.bucket_number(leaf.owner.id, leaf.number);
        self.occupied[bucket / 64].fetch_xor(1 << (bucket % 64), Relaxed);
    }

    /// The first bucket from `first` on that has a leaf.
    pub(crate) fn next_occupied(&self, first: usize) -> Option<usize> {
        (first / 64..self.occupied.len()).find_map(|word| {
            let bits =
                self.occupied[word].load(Relaxed) & u64::MAX << first.saturating_sub(64 * word);
            (bits != 0).then(|| 64 * word + bits.trailing_zeros() as usize)
        })
    }

    /// Gives an entry to a page that has none, in the `leaves` of its bucket.
    #[cold]
    pub(crate) fn add_entry(
        &self,
        leaves: &mut Leaves,
        owner: &Arc<Owner>,
        page: PageNo,
        entry: Entry,
    ) -> usize {
        let (number, mut added_bytes) = (LeafNo::of(page), 0);
        let position = position_in(leaves, owner, number).unwrap_or_else(|| {
            owner.leaves.lock().insert(number);
            leaves.push(Leaf::new(owner.clone(), number));
            if let [only] = &leaves[..] {
                self.flip_occupied(only);
            }
            added_bytes = LEAF_BYTES;
            leaves.len() - 1
        });
        let leaf = &mut leaves[position];
        let bytes_before = leaf.memory_bytes();
        leaf.insert(page, entry);
        added_bytes += leaf.memory_bytes() - bytes_before;
        self.leaf_bytes.fetch_add(added_bytes as u64, Relaxed);
        added_bytes
    }

    /// Removes those entries of one leaf that `keep` refuses, and the leaf if none is left. A page
    /// that has changed above its table's floor raises that floor as it goes.
    pub(crate) fn retain(
        &self,
        leaves: &mut Leaves,
        position: usize,
        mut keep: impl FnMut(PageNo, &mut Entry) -> bool,
    ) {
        let leaf = &mut leaves[position];
        let (bytes_before, mut last_change) = (leaf.memory_bytes(), None);
        leaf.retain(|page, entry| {
            let is_kept = keep(page, entry);
            last_change = last_change.max((!is_kept).then_some(entry.changed_at));
            is_kept
        });
        let Some(last_change) = last_change else { return };
        leaf.owner.raise_floor(last_change);
        let mut freed_bytes = bytes_before - leaf.memory_bytes();
        if leaf.present == 0 {
            leaf.owner.leaves.lock().remove(&leaf.number);
            if let [only] = &leaves[..] {
                self.flip_occupied(only);
            }
            leaves.remove(position);
            if leaves.len() <= leaves.capacity() / 2 {
                leaves.shrink_to_fit();
            }
            freed_bytes += LEAF_BYTES;
        }
        self.leaf_bytes.fetch_sub(freed_bytes as u64, Relaxed);
    }
}

#[inline]
pub fn position_in(leaves: &Leaves, owner: &Arc<Owner>, number: LeafNo) -> Option<usize> {
    leaves.iter().position(|leaf| leaf.number == number && Arc::ptr_eq(&leaf.owner, owner))
}

#[inline]
pub fn entry_in<'a>(
    leaves: &'a mut Leaves,
    owner: &Arc<Owner>,
    page: PageNo,
) -> Option<&'a mut Entry> {
    let position = position_in(leaves, owner, LeafNo::of(page))?;
    leaves[position].get(page)
}
