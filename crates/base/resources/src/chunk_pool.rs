//! Memory in pieces of a fixed size, which pass between the log and the cache with nothing lost.
//!
//! An allocator cannot do that. What a cache evicts is scattered over many sizes and threads, and
//! frees nothing that the log could use. A chunk that has been used also stays mapped, so taking one
//! costs no page fault.
//!
//! Giving a chunk back to the system splits its huge page. So the lowest free chunk is used first and
//! the highest is given back first, which keeps the holes together. A large pool also moves its holes
//! upwards, and has the system join the pages that they leave: see `journal/what-upkeep-wasted.md`.
//!
//! Every tenant's appends take the pool's lock, so no memory is touched while that lock is held. The
//! pool maps its own addresses, because the allocator would clear a reused slab at once.
//!
//! The arena's slabs are larger chunks, and have mappings of their own. Otherwise a few scattered chunks
//! would each keep a slab from being used. Memory passes between the two sizes through the system.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut, Range};
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::account::PROCESS_MEMORY;

/// The size of a chunk from the pool. It is a whole number of the system's pages.
pub const CHUNK_BYTES: usize = 64 << 10;
/// The size and the alignment of the arena's chunks. It holds 31 incompressible pages, and loses 3% on them.
pub(crate) const SLAB_BYTES: usize = 256 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The pool grows by doubling, up to this much at a time.
const LARGEST_GROWTH_BYTES: usize = 64 << 20;
/// One call of [`ChunkPool::keep_spare`] changes the memory of at most this many chunks, which takes a few milliseconds.
const CHANGES_PER_CALL: usize = 256;
/// Linux mends a huge page that has holes by mapping them again. That memory looks like another part's,
/// for which ever more chunks would be given back. So with each, this many earlier ones go again.
const REPEATS_PER_CHUNK: usize = 8;

/// The addresses of the chunks of one size that nobody has. Each chunk is in one of the sets or has one owner.
#[derive(Default)]
struct Free {
    /// These take memory.
    warm: BTreeSet<usize>,
    /// These are only addresses.
    cold: BTreeSet<usize>,
    /// The last of those to have been given back again.
    repeated: usize,
    /// The huge pages that have had holes since they were last joined.
    split: BTreeSet<usize>,
    mappings: Vec<Range<usize>>,
    /// The part of the mappings that has been cut into chunks.
    mapped_bytes: usize,
}

/// A pool of chunks. It never refuses one: its users keep to their budgets. Clones are one pool.
#[derive(Clone, Default)]
pub struct ChunkPool(Arc<[Mutex<Free>; 2]>);

/// Bytes with no defined contents, which return to their pool when they are dropped.
pub struct Chunk<const BYTES: usize = CHUNK_BYTES> {
    address: usize,
    pool: ChunkPool,
}

impl ChunkPool {
    /// A chunk of [`CHUNK_BYTES`]. One that takes new memory is charged to [`PROCESS_MEMORY`] first.
    pub fn take(&self) -> Chunk {
        self.take_sized()
    }

    /// The same for either size.
    pub(crate) fn take_sized<const BYTES: usize>(&self) -> Chunk<BYTES> {
        let warm = self.free::<BYTES>().warm.pop_first();
        warm.map_or_else(|| self.take_cold(), |address| Chunk { address, pool: self.clone() })
    }

    fn take_cold<const BYTES: usize>(&self) -> Chunk<BYTES> {
        PROCESS_MEMORY.charge(BYTES);
        Chunk { address: self.free::<BYTES>().take_cold(BYTES), pool: self.clone() }
    }

    fn free<const BYTES: usize>(&self) -> MutexGuard<'_, Free> {
        const { assert!(BYTES == CHUNK_BYTES || BYTES == SLAB_BYTES) };
        self.0[usize::from(BYTES == SLAB_BYTES)].lock()
    }

    /// A chunk for a user that can do without, unless that takes new memory while memory is short.
    pub fn try_take(&self) -> Option<Chunk> {
        (!PROCESS_MEMORY.is_short() || self.spare::<CHUNK_BYTES>() > 0).then(|| self.take())
    }

    /// The memory that free chunks take.
    pub fn spare_bytes(&self) -> u64 {
        self.spare::<CHUNK_BYTES>() + self.spare::<SLAB_BYTES>()
    }

    fn spare<const BYTES: usize>(&self) -> u64 {
        (self.free::<BYTES>().warm.len() * BYTES) as u64
    }

    /// Moves the memory of free chunks towards the range from `least_bytes` to `most_bytes`.
    pub fn keep_spare(&self, least_bytes: u64, most_bytes: u64) {
        let spare_bytes = self.spare_bytes();
        let at_once = |bytes: u64| (CHANGES_PER_CALL * CHUNK_BYTES).min(bytes as usize);
        let excess_bytes = at_once(spare_bytes.saturating_sub(most_bytes));
        let lacking_bytes = at_once(least_bytes.min(most_bytes).saturating_sub(spare_bytes));
        // The size that is used more is kept ready.
        let slab_bytes = self.free::<SLAB_BYTES>().mapped_bytes;
        if slab_bytes > self.free::<CHUNK_BYTES>().mapped_bytes {
            self.give_back::<SLAB_BYTES>(self.give_back::<CHUNK_BYTES>(excess_bytes));
            self.warm_up::<SLAB_BYTES>(lacking_bytes);
            if excess_bytes == 0 && !PROCESS_MEMORY.is_short() {
                self.join_huge_page();
            }
        } else {
            self.give_back::<CHUNK_BYTES>(self.give_back::<SLAB_BYTES>(excess_bytes));
            self.warm_up::<CHUNK_BYTES>(lacking_bytes);
        }
    }

    /// The address from which slabs are better emptied than others, since their memory can then fill holes.
    pub(crate) fn lowest_split_page(&self) -> Option<usize> {
        self.free::<SLAB_BYTES>().split.first().copied()
    }

    /// Fills the holes of the lowest split page in exchange for free slabs above it, if there are enough.
    fn join_huge_page(&self) {
        let mut free = self.free::<SLAB_BYTES>();
        let Some(page) = free.split.first().map(|&start| start..start + HUGE_PAGE_BYTES) else {
            return;
        };
        let holes = Vec::from_iter(free.cold.range(page.clone()).copied());
        if free.warm.range(page.end..).take(holes.len()).count() < holes.len() {
            return;
        }
        holes.iter().for_each(|hole| _ = free.cold.remove(hole));
        drop(free);
        self.give_back::<SLAB_BYTES>(holes.len() * SLAB_BYTES);
        let filled =
            holes.into_iter().map(|address| Chunk::<SLAB_BYTES> { address, pool: self.clone() });
        filled.for_each(|mut chunk| chunk.fill(1));
        collapse(page.clone());
        self.free::<SLAB_BYTES>().split.remove(&page.start);
    }

    fn warm_up<const BYTES: usize>(&self, bytes: usize) {
        (0..bytes / BYTES).for_each(|_| self.take_cold::<BYTES>().fill(1));
    }

    /// Gives `bytes` of free chunks back to the system, and returns how much of that it did not have.
    fn give_back<const BYTES: usize>(&self, bytes: usize) -> usize {
        let mut free = self.free::<BYTES>();
        let count = bytes.div_ceil(BYTES).min(free.warm.len());
        let repeats = REPEATS_PER_CHUNK * count.min(CHANGES_PER_CALL / REPEATS_PER_CHUNK);
        let mut addresses = Vec::from_iter((0..repeats).map_while(|_| free.take_next_repeat()));
        addresses.extend((0..count).map_while(|_| free.warm.pop_last()));
        drop(free);
        addresses.sort_unstable();
        // Each call interrupts every core of the process, so neighbours go together.
        for run in addresses.chunk_by(|low, high| low + BYTES == *high) {
            advise(run[0]..run[0] + run.len() * BYTES, Advice::LinuxDontNeed);
        }
        let mut free = self.free::<BYTES>();
        // A small server has no huge pages, and a simulation must not depend on addresses.
        if free.mapped_bytes > 16 * LARGEST_GROWTH_BYTES {
            free.split.extend(addresses.iter().map(|address| address & !(HUGE_PAGE_BYTES - 1)));
        }
        free.cold.extend(addresses);
        bytes.saturating_sub(count * BYTES)
    }
}

impl Free {
    fn take_cold(&mut self, chunk_bytes: usize) -> usize {
        if self.cold.is_empty() {
            let bytes = self.mapped_bytes.clamp(chunk_bytes, LARGEST_GROWTH_BYTES);
            let alignment = bytes.min(HUGE_PAGE_BYTES);
            let mapping = map(bytes + alignment);
            let start = mapping.start.next_multiple_of(alignment);
            advise(start..start + bytes, Advice::LinuxHugepage);
            self.cold.extend((start..start + bytes).step_by(chunk_bytes));
            self.mappings.push(mapping);
            self.mapped_bytes += bytes;
        }
        self.cold.pop_first().expect("it has just grown")
    }

    fn take_next_repeat(&mut self) -> Option<usize> {
        self.repeated = *self.cold.range(self.repeated + 1..).chain(&self.cold).next()?;
        self.cold.take(&self.repeated)
    }
}

#[expect(unsafe_code, reason = "the pool takes its addresses from the system")]
fn map(bytes: usize) -> Range<usize> {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the system chooses addresses that nothing uses.
    let start = unsafe { mmap_anonymous(null_mut(), bytes, access, MapFlags::PRIVATE) };
    let start = start.unwrap_or_else(|_| handle_alloc_error(Layout::new::<[u8; CHUNK_BYTES]>()));
    let start = start.expose_provenance();
    start..start + bytes
}

#[expect(unsafe_code, reason = "only the system can take back or remap part of a mapping")]
fn advise(chunks: Range<usize>, advice: Advice) {
    // SAFETY: they are whole pages that nothing else refers to, and at most they become zeros.
    let _ = unsafe { madvise(with_exposed_provenance_mut(chunks.start), chunks.len(), advice) };
}

/// Linux has been able to since 6.1. Accesses to the page wait while it is copied, and the call can take 20 ms.
#[expect(unsafe_code, reason = "no library wraps this advice")]
fn collapse(page: Range<usize>) {
    #[cfg(target_env = "gnu")]
    // SAFETY: this changes the contents of no memory.
    unsafe {
        libc::madvise(with_exposed_provenance_mut(page.start), page.len(), libc::MADV_COLLAPSE)
    };
}

impl Drop for Free {
    #[expect(unsafe_code, reason = "the pool returns its addresses to the system")]
    fn drop(&mut self) {
        for mapping in &self.mappings {
            // SAFETY: every chunk keeps its pool alive, so none is left.
            let _ = unsafe { munmap(with_exposed_provenance_mut(mapping.start), mapping.len()) };
        }
    }
}

impl<const BYTES: usize> Chunk<BYTES> {
    /// A multiple of `BYTES`. Its provenance has been exposed.
    pub(crate) fn address(&self) -> usize {
        self.address
    }
}

impl<const BYTES: usize> Drop for Chunk<BYTES> {
    fn drop(&mut self) {
        self.pool.free::<BYTES>().warm.insert(self.address);
    }
}

impl<const BYTES: usize> Deref for Chunk<BYTES> {
    type Target = [u8];

    #[inline]
    #[expect(unsafe_code, reason = "a chunk is part of a mapping")]
    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are mapped, initialised, and belong to this chunk alone.
        unsafe { std::slice::from_raw_parts(with_exposed_provenance_mut(self.address), BYTES) }
    }
}

impl<const BYTES: usize> DerefMut for Chunk<BYTES> {
    #[inline]
    #[expect(unsafe_code, reason = "a chunk is part of a mapping")]
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = with_exposed_provenance_mut(self.address);
        // SAFETY: the bytes are mapped, initialised, and belong to this chunk alone.
        unsafe { std::slice::from_raw_parts_mut(start, BYTES) }
    }
}

#[cfg(test)]
mod tests {
    use std::mem::ManuallyDrop;

    use super::*;

    #[test]
    fn giving_back_free_chunks_leaves_their_neighbours_alone() {
        let pool = ChunkPool::default();
        let mut chunks: Vec<_> = (0..40).map(|_| pool.take()).collect();
        (1..).zip(&mut chunks).for_each(|(mark, chunk)| chunk.fill(mark));
        chunks.retain(|chunk| chunk[0] % 2 == 0);
        pool.keep_spare(0, 5 * CHUNK_BYTES as u64);
        assert_eq!(pool.free::<CHUNK_BYTES>().warm.len(), 5);
        for (half, chunk) in (1..).zip(&chunks) {
            assert!(chunk.iter().all(|&byte| byte == 2 * half));
        }
        pool.keep_spare(9 * CHUNK_BYTES as u64, u64::MAX);
        assert_eq!(pool.free::<CHUNK_BYTES>().warm.len(), 9);
    }

    #[test]
    fn the_size_that_is_used_more_is_kept_ready_and_the_other_is_given_back_first() {
        let pool = ChunkPool::default();
        drop(Vec::from_iter((0..8).map(|_| pool.take())));
        let slabs = Vec::from_iter((0..40).map(|_| pool.take_sized::<SLAB_BYTES>()));
        assert!(slabs.iter().all(|slab| slab.address().is_multiple_of(SLAB_BYTES)));
        let spare_bytes = |least_slabs: u64, most_slabs: u64| {
            pool.keep_spare(least_slabs * SLAB_BYTES as u64, most_slabs * SLAB_BYTES as u64);
            (pool.spare::<CHUNK_BYTES>() >> 10, pool.spare::<SLAB_BYTES>() >> 10)
        };
        assert_eq!(spare_bytes(6, 6), (512, 1024));
        assert_eq!(spare_bytes(0, 5), (256, 1024));
        assert_eq!(spare_bytes(0, 1), (0, 256));
    }

    #[test]
    fn a_large_pool_exchanges_scattered_holes_for_free_slabs_above_them() {
        let pool = ChunkPool::default();
        let count = 17 * LARGEST_GROWTH_BYTES / SLAB_BYTES;
        let mut slabs = Vec::from_iter((0..count).map(|_| pool.take_sized::<SLAB_BYTES>()));
        slabs.sort_by_key(Chunk::address);
        // The first mappings are smaller than a huge page, and lie at one end.
        let top = Vec::from_iter(slabs.drain(2048..2048 + 16));
        let mut low = Vec::from_iter(slabs.drain(1024..1024 + 128));
        low.retain(|slab| !slab.address().is_multiple_of(HUGE_PAGE_BYTES));
        low.iter_mut().for_each(|slab| slab[0] = 7);
        pool.keep_spare(0, 0);
        assert_eq!(pool.free::<SLAB_BYTES>().split.len(), 16);
        drop(top);
        (0..100).for_each(|_| pool.keep_spare(0, u64::MAX));
        assert_eq!(pool.free::<SLAB_BYTES>().split.len(), 2);
        assert!(pool.lowest_split_page() > low.last().map(Chunk::address));
        assert_eq!(pool.spare_bytes(), 16 * SLAB_BYTES as u64);
        assert!(low.iter().all(|slab| slab[0] == 7));
    }

    /// Bit 63 of an entry in `pagemap` says whether that page is in memory.
    #[test]
    fn growing_the_pool_touches_none_of_the_new_chunks() {
        use std::os::unix::fs::FileExt;

        // An allocator would hand this out again, and would have to clear it first.
        (0..4).for_each(|_| drop(std::hint::black_box(vec![1_u8; 200 * CHUNK_BYTES])));
        let pool = ChunkPool::default();
        let chunks = Vec::from_iter((0..200).map(|_| pool.take()));
        let pagemap = std::fs::File::open("/proc/self/pagemap").unwrap();
        for chunk in &chunks {
            let (mut entry, page) = ([0; 8], chunk.as_ptr().addr() / rustix::param::page_size());
            pagemap.read_exact_at(&mut entry, 8 * page as u64).unwrap();
            assert_eq!(u64::from_ne_bytes(entry) >> 63, 0);
        }
    }

    #[test]
    fn chunks_that_the_system_has_mapped_again_are_given_back_again() {
        let pool = ChunkPool::default();
        drop(Vec::from_iter((0..32).map(|_| pool.take())));
        pool.keep_spare(0, 8 * CHUNK_BYTES as u64);
        let given_back = Vec::from_iter(pool.free::<CHUNK_BYTES>().cold.iter().copied());
        let peek =
            |&address| ManuallyDrop::new(Chunk::<CHUNK_BYTES> { address, pool: pool.clone() });
        given_back.iter().for_each(|address| peek(address).fill(1));
        pool.keep_spare(0, 4 * CHUNK_BYTES as u64);
        assert!(given_back.iter().all(|address| peek(address)[0] == 0));
    }
}
