//! Memory in pieces of one size, which pass between the log and the cache with nothing lost.
//!
//! An allocator cannot do that. What a cache evicts is scattered over many sizes and threads, and
//! frees nothing that the log could use. A chunk that has been used also stays mapped, so taking one
//! costs no page fault.
//!
//! Giving a chunk back to the system breaks up its huge page. So the lowest free chunk is used first and
//! the highest is given back first, which keeps the holes together.
//!
//! Every tenant's appends take the pool's lock, so no memory is touched while that lock is held. The
//! pool maps its own addresses, because the allocator would clear a reused slab at once.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut, Range};
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::account::PROCESS_MEMORY;

/// The size of a chunk from the pool. It is a whole number of the system's pages.
pub const CHUNK_BYTES: usize = 64 << 10;
/// The pool grows by doubling, up to this many chunks at a time.
const LARGEST_GROWTH: usize = 1024;
/// One call of [`ChunkPool::keep_spare`] changes at most this many, which takes a few milliseconds.
const CHANGES_PER_CALL: usize = 256;
/// Linux mends a huge page that has holes by mapping them again. That memory looks like another part's,
/// for which ever more chunks would be given back. So with each, this many earlier ones go again.
const REPEATS_PER_CHUNK: usize = 8;

/// The addresses of the chunks that nobody has. Each chunk is in one of the sets or has one owner.
#[derive(Default)]
struct Free {
    /// These take memory.
    warm: BTreeSet<usize>,
    /// These are only addresses.
    cold: BTreeSet<usize>,
    /// The last of those to have been given back again.
    repeated: usize,
    mappings: Vec<Range<usize>>,
}

/// A pool of chunks. It never refuses one: its users keep to their budgets. Clones are one pool.
#[derive(Clone, Default)]
pub struct ChunkPool(Arc<Mutex<Free>>);

/// Bytes with no defined contents, which return to their pool when they are dropped.
pub struct Chunk {
    address: usize,
    pool: ChunkPool,
}

impl ChunkPool {
    /// A chunk of [`CHUNK_BYTES`]. One that takes new memory is charged to [`PROCESS_MEMORY`] first.
    pub fn take(&self) -> Chunk {
        let warm = self.0.lock().warm.pop_first();
        let address = warm.unwrap_or_else(|| {
            PROCESS_MEMORY.charge(CHUNK_BYTES);
            self.0.lock().take_cold()
        });
        Chunk { address, pool: self.clone() }
    }

    /// A chunk for a user that can do without, unless that takes new memory while memory is short.
    pub fn try_take(&self) -> Option<Chunk> {
        (!PROCESS_MEMORY.is_short() || self.spare_bytes() > 0).then(|| self.take())
    }

    /// The memory that free chunks take.
    pub fn spare_bytes(&self) -> u64 {
        (self.0.lock().warm.len() * CHUNK_BYTES) as u64
    }

    /// Moves the memory of free chunks towards the range from `least_bytes` to `most_bytes`.
    pub fn keep_spare(&self, least_bytes: u64, most_bytes: u64) {
        let spare_bytes = self.spare_bytes();
        let excess = spare_bytes.saturating_sub(most_bytes).div_ceil(CHUNK_BYTES as u64);
        self.give_back(CHANGES_PER_CALL.min(excess as usize));
        let lacking =
            least_bytes.min(most_bytes).saturating_sub(spare_bytes) as usize / CHUNK_BYTES;
        for _ in 0..CHANGES_PER_CALL.min(lacking) {
            PROCESS_MEMORY.charge(CHUNK_BYTES);
            let address = self.0.lock().take_cold();
            Chunk { address, pool: self.clone() }.fill(1);
        }
    }

    /// Gives the memory of up to `count` free chunks back to the system.
    fn give_back(&self, count: usize) {
        let mut free = self.0.lock();
        let repeats = REPEATS_PER_CHUNK * count.min(CHANGES_PER_CALL / REPEATS_PER_CHUNK);
        let mut addresses = Vec::from_iter((0..repeats).map_while(|_| free.take_next_repeat()));
        addresses.extend((0..count).map_while(|_| free.warm.pop_last()));
        drop(free);
        addresses.sort_unstable();
        // Each call interrupts every core of the process, so neighbours go together.
        for run in addresses.chunk_by(|low, high| low + CHUNK_BYTES == *high) {
            advise(run[0]..run[0] + run.len() * CHUNK_BYTES, Advice::LinuxDontNeed);
        }
        self.0.lock().cold.extend(addresses);
    }
}

impl Free {
    fn take_cold(&mut self) -> usize {
        if self.cold.is_empty() {
            let mapped_bytes: usize = self.mappings.iter().map(Range::len).sum();
            let mapping = map(mapped_bytes.clamp(CHUNK_BYTES, LARGEST_GROWTH * CHUNK_BYTES));
            advise(mapping.clone(), Advice::LinuxHugepage);
            self.cold.extend(mapping.clone().step_by(CHUNK_BYTES));
            self.mappings.push(mapping);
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

impl Drop for Free {
    #[expect(unsafe_code, reason = "the pool returns its addresses to the system")]
    fn drop(&mut self) {
        for mapping in &self.mappings {
            // SAFETY: every chunk keeps its pool alive, so none is left.
            let _ = unsafe { munmap(with_exposed_provenance_mut(mapping.start), mapping.len()) };
        }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.pool.0.lock().warm.insert(self.address);
    }
}

impl Deref for Chunk {
    type Target = [u8];

    #[inline]
    #[expect(unsafe_code, reason = "a chunk is part of a mapping")]
    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are mapped, initialised, and belong to this chunk alone.
        unsafe {
            std::slice::from_raw_parts(with_exposed_provenance_mut(self.address), CHUNK_BYTES)
        }
    }
}

impl DerefMut for Chunk {
    #[inline]
    #[expect(unsafe_code, reason = "a chunk is part of a mapping")]
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = with_exposed_provenance_mut(self.address);
        // SAFETY: the bytes are mapped, initialised, and belong to this chunk alone.
        unsafe { std::slice::from_raw_parts_mut(start, CHUNK_BYTES) }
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
        assert_eq!(pool.0.lock().warm.len(), 5);
        for (half, chunk) in (1..).zip(&chunks) {
            assert!(chunk.iter().all(|&byte| byte == 2 * half));
        }
        pool.keep_spare(9 * CHUNK_BYTES as u64, u64::MAX);
        assert_eq!(pool.0.lock().warm.len(), 9);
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
        let given_back = Vec::from_iter(pool.0.lock().cold.iter().copied());
        let peek = |&address| ManuallyDrop::new(Chunk { address, pool: pool.clone() });
        given_back.iter().for_each(|address| peek(address).fill(1));
        pool.keep_spare(0, 4 * CHUNK_BYTES as u64);
        assert!(given_back.iter().all(|address| peek(address)[0] == 0));
    }
}
