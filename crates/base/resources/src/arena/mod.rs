//! An allocator for millions of buffers of up to a few kilobytes, which can be moved to give memory back.
//!
//! Each size class cuts slabs from the [`ChunkPool`] into slots. Threads keep a few free slots in
//! caches, so most allocations take no shared lock and get memory that has just been used.
//!
//! - A buffer goes to the heap if it is large, or if its class holds too little to be worth a slab.
//!   So a small arena takes no more than its buffers do.
//! - Allocating and freeing do not wait for a thread that has lost its core. They move on to another
//!   cache, allocate on the heap, or leave a freed slot in the cache.
//! - On one thread, every figure depends only on the order of the calls.
//!
//! A cache's lock is taken before a class's. `journal/arena.md` has the measurements.

mod buffer;
mod size_class;
mod slabs;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};

pub use self::buffer::Buffer;
use self::buffer::{DrainingFilter, total_bytes};
use self::size_class::{SLAB_CLASSES, SLACK_LIMIT_BYTES, SizeClass};
use self::slabs::{Census, Slabs, Slot};
use crate::chunk_pool::{ChunkPool, SLAB_BYTES};

/// More threads than this share caches.
const CACHES: usize = 32;
/// A cache keeps at most this many slots of a class.
const MOST_CACHED_SLOTS: usize = 64;
/// A class gets its first slab when it has this much on the heap. The heap's rounding then loses about
/// as much as a half-empty slab would.
const MOST_LOOSE_BYTES: usize = 4 * SLAB_BYTES;
/// The arena is fragmented when it could give back more than one part in this many.
const FRAGMENTED_PARTS: usize = 32;
/// A class's lock is tried this often, which takes some microseconds. A holder that is running needs less.
const LOCK_ATTEMPTS: usize = 256;

thread_local! {
    /// The cache that this thread used last, in whichever arena.
    static CACHE: Cell<usize> = const { Cell::new(0) };
}

/// See the module's description. Clones are one arena, and buffers may outlive it.
#[derive(Clone)]
pub struct Arena(Arc<Owner>);

/// Slabs keep the arena alive, and cached slots keep slabs. So the last [`Arena`] empties the caches.
struct Owner(Arc<Shared>);

struct Shared {
    chunks: ChunkPool,
    classes: Box<[Class]>,
    caches: Box<[CachePadded<Cache>]>,
    is_closed: AtomicBool,
    /// Whether caches may hold slots of draining slabs, which no pass could then empty.
    has_strays: AtomicBool,
    draining: DrainingFilter,
    totals: CachePadded<Totals>,
}

struct Class {
    slabs: CachePadded<Mutex<Slabs>>,
    /// How many slots the slabs have.
    slot_count: AtomicUsize,
    loose_bytes: AtomicUsize,
}

#[derive(Default)]
struct Cache {
    /// Free slots by class, with the latest last. It is empty until the cache is first used.
    slots: Mutex<Vec<Vec<Slot>>>,
    /// The slots that became buffers here, less those that were freed here. It wraps.
    used_bytes: AtomicUsize,
}

/// The sums of every class's [`Census`], and the capacities of all loose buffers.
#[derive(Default)]
struct Totals {
    slabs: AtomicUsize,
    spare_slabs: AtomicUsize,
    unplanned_slabs: AtomicUsize,
    loose_bytes: AtomicUsize,
}

impl Arena {
    /// An empty arena, which takes nothing from `chunks` yet.
    pub fn new(chunks: ChunkPool) -> Arena {
        let class = |index| Class {
            slabs: Mutex::new(Slabs::new(SizeClass(index as u8))).into(),
            slot_count: 0.into(),
            loose_bytes: 0.into(),
        };
        Arena(Arc::new(Owner(Arc::new(Shared {
            chunks,
            classes: (0..SLAB_CLASSES).map(class).collect(),
            caches: (0..CACHES).map(|_| Default::default()).collect(),
            is_closed: false.into(),
            has_strays: false.into(),
            draining: DrainingFilter::new(),
            totals: Default::default(),
        }))))
    }

    /// The concatenation of `parts`, with little room to spare. Like [`Arena::append`], it may panic
    /// for a buffer of over 1 MiB.
    pub fn copy_of(&self, parts: &[&[u8]]) -> Buffer {
        self.shared().allocate(SizeClass::fitting(total_bytes(parts)), &[], parts)
    }

    /// Makes or extends `buffer`. If `parts` do not fit, it moves to where it has room to grow.
    #[inline]
    pub fn append(&self, buffer: &mut Option<Buffer>, parts: &[&[u8]]) {
        if !buffer.as_mut().is_some_and(|buffer| buffer.try_extend(parts)) {
            self.grow(buffer, parts);
        }
    }

    /// Moves `buffer` to where it has room for `bytes` more, or for 4 KiB if that is less.
    #[inline(never)]
    pub fn reserve(&self, buffer: &mut Buffer, bytes: usize) {
        let class = SizeClass::roomy(buffer.len() + bytes.min(SLACK_LIMIT_BYTES / 2));
        *buffer = self.shared().allocate(class, buffer, &[]);
    }

    #[inline(never)]
    fn grow(&self, buffer: &mut Option<Buffer>, parts: &[&[u8]]) {
        let head = buffer.as_deref().unwrap_or_default();
        let class = SizeClass::roomy(total_bytes(parts).saturating_add(head.len()));
        *buffer = Some(self.shared().allocate(class, head, parts));
    }

    /// The capacities of the live buffers. It is exact while no other thread uses the arena.
    pub fn used_bytes(&self) -> u64 {
        let Shared { caches, totals, .. } = &**self.shared();
        let in_slabs = caches.iter().map(|cache| cache.used_bytes.load(Relaxed));
        // A buffer may be seen freed in one cache, and not yet allocated in another.
        (in_slabs.fold(totals.loose_bytes.load(Relaxed), usize::wrapping_add) as i64).max(0) as u64
    }

    /// All the memory that the arena holds, including free slots.
    pub fn taken_bytes(&self) -> u64 {
        let totals = &self.shared().totals;
        (totals.slabs.load(Relaxed) * SLAB_BYTES + totals.loose_bytes.load(Relaxed)) as u64
    }

    /// Whether there are slabs for a pass of [`Arena::defragment`] over all buffers to empty.
    ///
    /// This chooses them when over 3% of the memory could be given back, which takes about a millisecond
    /// and waits for other threads. Otherwise it only reads a few counters.
    pub fn is_fragmented(&self) -> bool {
        let shared = self.shared();
        let Totals { spare_slabs, unplanned_slabs, .. } = &*shared.totals;
        let tolerated_slabs = || {
            let slabs = self.taken_bytes() as usize / SLAB_BYTES;
            slabs.saturating_sub(spare_slabs.load(Relaxed)) / FRAGMENTED_PARTS
        };
        if unplanned_slabs.load(Relaxed) > tolerated_slabs() {
            shared.plan();
        } else if shared.totals.slabs.load(Relaxed) > 0 && self.used_bytes() == 0 {
            // A cached slot keeps the last slab of its class, which does not count as spare.
            shared.empty_caches();
        }
        // Most slabs become empty only near the end of a pass, so it goes on well below the threshold.
        let is_draining = || {
            spare_slabs.load(Relaxed).saturating_sub(unplanned_slabs.load(Relaxed))
                > tolerated_slabs() / 4
        };
        if is_draining() && shared.has_strays.load(Relaxed) {
            shared.has_strays.store(false, Relaxed);
            shared.empty_caches();
        }
        is_draining()
    }

    /// Moves `buffer` if it lies in a slab that [`Arena::is_fragmented`] has chosen to empty.
    #[inline]
    pub fn defragment(&self, buffer: &mut Buffer) {
        if buffer.must_move(&self.shared().draining) {
            *buffer = self.shared().allocate(buffer.class(), buffer, &[]);
        }
    }

    fn shared(&self) -> &Arc<Shared> {
        &self.0.0
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Relaxed);
        self.0.empty_caches();
    }
}

impl Shared {
    fn allocate(self: &Arc<Self>, class: SizeClass, head: &[u8], parts: &[&[u8]]) -> Buffer {
        if let Some(slot) = self.take_slot(class) {
            return Buffer::in_slot(slot, class, head, parts);
        }
        self.count_loose(class, class.bytes());
        Buffer::loose(self.clone(), class, head, parts)
    }

    fn forget_loose(&self, class: SizeClass) {
        self.count_loose(class, class.bytes().wrapping_neg());
    }

    fn count_loose(&self, class: SizeClass, change: usize) {
        self.totals.loose_bytes.fetch_add(change, Relaxed);
        if let Some(state) = self.classes.get(class.index()) {
            state.loose_bytes.fetch_add(change, Relaxed);
        }
    }

    /// A slot, unless the buffer should be loose.
    fn take_slot(self: &Arc<Self>, class: SizeClass) -> Option<Slot> {
        let state = self.classes.get(class.index())?;
        if state.slot_count.load(Relaxed) == 0 && state.loose_bytes.load(Relaxed) < MOST_LOOSE_BYTES
        {
            return None;
        }
        let (cache, mut slots) = self.lock_cache();
        let slots = &mut slots[class.index()];
        if slots.is_empty() {
            self.change(state, state.try_lock()?, |slabs| {
                slots.push(slabs.take(self));
                slots.extend((0..state.cached_slots() / 2).map_while(|_| slabs.take_open()));
            });
        }
        cache.count(class.bytes());
        slots.pop()
    }

    /// Puts a freed slot in this thread's cache, unless that is full or the slot's slab should get it back.
    /// The slot may be all that keeps the arena alive, so the cache stays locked until this call has returned.
    fn cache(
        &self,
        class: SizeClass,
        slot: Slot,
        is_draining: &AtomicBool,
    ) -> Result<MutexGuard<'_, Vec<Vec<Slot>>>, Slot> {
        let (cache, mut locked) = self.lock_cache();
        let slots = &mut locked[class.index()];
        cache.count(class.bytes().wrapping_neg());
        let is_full = slots.len() >= self.classes[class.index()].cached_slots();
        if is_full || is_draining.load(Relaxed) || self.is_closed.load(Relaxed) {
            return Err(slot);
        }
        slots.push(slot);
        Ok(locked)
    }

    /// Returns a freed slot to its slab, along with the older half of a full cache.
    fn release(&self, class: SizeClass, slot: Slot) {
        let state = &self.classes[class.index()];
        let (_, mut slots) = self.lock_cache();
        let slots = &mut slots[class.index()];
        let is_closed = self.is_closed.load(Relaxed);
        let slabs = if is_closed { Some(state.slabs.lock()) } else { state.try_lock() };
        let Some(slabs) = slabs else {
            self.has_strays.store(true, Relaxed);
            return slots.push(slot);
        };
        let limit = state.cached_slots();
        let excess = if slots.len() >= limit { slots.len() - limit / 2 } else { 0 };
        self.change(state, slabs, |slabs| {
            slots.drain(..excess).chain([slot]).for_each(|slot| slabs.put(slot));
        });
    }

    /// Locks this thread's cache. A thread that finds it locked moves on to the next one for good.
    fn lock_cache(&self) -> (&Cache, MutexGuard<'_, Vec<Vec<Slot>>>) {
        loop {
            let cache = &self.caches[CACHE.get()];
            if let Some(mut slots) = cache.slots.try_lock() {
                slots.resize_with(SLAB_CLASSES, Vec::new);
                return (cache, slots);
            }
            CACHE.set((CACHE.get() + 1) % CACHES);
        }
    }

    /// Changes a class's slabs, and keeps the counters that are read without its lock up to date.
    fn change(&self, state: &Class, mut slabs: MutexGuard<Slabs>, change: impl FnOnce(&mut Slabs)) {
        let before = slabs.census();
        change(&mut slabs);
        let Census { all, spare, unplanned } = slabs.census();
        if all != before.all {
            state.slot_count.store(slabs.slot_count(), Relaxed);
        }
        for (total, change) in [
            (&self.totals.slabs, all.wrapping_sub(before.all)),
            (&self.totals.spare_slabs, spare.wrapping_sub(before.spare)),
            (&self.totals.unplanned_slabs, unplanned.wrapping_sub(before.unplanned)),
        ] {
            if change != 0 {
                total.fetch_add(change, Relaxed);
            }
        }
    }

    fn plan(&self) {
        self.empty_caches();
        let lowest_split_page = self.chunks.lowest_split_page();
        for state in &self.classes {
            self.change(state, state.slabs.lock(), |slabs| slabs.plan(lowest_split_page));
        }
        self.has_strays.store(true, Relaxed);
    }

    fn empty_caches(&self) {
        for cache in &self.caches {
            let cached = std::mem::take(&mut *cache.slots.lock());
            for (state, slots) in self.classes.iter().zip(cached) {
                self.change(state, state.slabs.lock(), |slabs| {
                    slots.into_iter().for_each(|slot| slabs.put(slot));
                });
            }
        }
    }
}

impl Class {
    /// How many slots a cache may keep. All caches together keep no more than fragmentation may waste.
    fn cached_slots(&self) -> usize {
        (self.slot_count.load(Relaxed) / (CACHES * FRAGMENTED_PARTS)).min(MOST_CACHED_SLOTS)
    }

    /// Locks the slabs, unless their holder seems to have lost its core.
    fn try_lock(&self) -> Option<MutexGuard<'_, Slabs>> {
        (0..LOCK_ATTEMPTS).find_map(|attempt| {
            if attempt > 0 {
                std::hint::spin_loop();
            }
            self.slabs.try_lock()
        })
    }
}

impl Cache {
    /// The caller holds the lock.
    fn count(&self, change: usize) {
        self.used_bytes.store(self.used_bytes.load(Relaxed).wrapping_add(change), Relaxed);
    }
}
