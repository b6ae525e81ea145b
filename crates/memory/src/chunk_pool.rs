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
//! pool maps its own addresses, because the allocator would clear a reused slab of 32 MiB at once.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::sync::AtomicU64;

/// The size of a chunk from the pool. It is a whole number of the system's pages.
pub const CHUNK_BYTES: usize = 64 << 10;
/// The pool grows by doubling, up to this many chunks at a time.
const LARGEST_GROWTH: usize = 512;
/// One call of [`ChunkPool::keep_spare`] changes this many, in a few milliseconds, or half of a large excess.
const CHANGES_PER_CALL: usize = 128;
/// Linux mends a huge page that has holes by mapping them again. That memory looks like another part's,
/// for which ever more chunks would be given back. So with each, this many earlier ones go again.
const REPEATS_PER_CHUNK: usize = 8;

/// The bytes of a chunk. They live as long as the pool, which every [`Chunk`] keeps alive.
type ChunkBytes = &'static mut [u8];
type ByAddress = BTreeMap<usize, ChunkBytes>;

#[derive(Default)]
struct Free {
    /// These take memory.
    warm: ByAddress,
    /// These are only addresses.
    cold: ByAddress,
    /// The last of those to have been given back again.
    repeated: usize,
    made: usize,
    /// This comes last, so that it is dropped after the chunks that lie in it.
    slabs: Vec<Slab>,
}

/// Addresses that have been mapped for chunks. They take no memory until they are touched.
struct Slab {
    start: AtomicPtr<u8>,
    bytes: usize,
}

/// A pool of chunks. It never refuses one: its users keep to their budgets. Clones are one pool.
#[derive(Clone, Default)]
pub struct ChunkPool(Arc<Mutex<Free>>);

/// Bytes with no defined contents, which return to their pool when they are dropped.
pub struct Chunk {
    bytes: ChunkBytes,
    pool: ChunkPool,
}

/// Memory that several threads may use at once.
pub struct Words(Backing);

enum Backing {
    Pooled { start: AtomicPtr<AtomicU64>, _chunk: Chunk },
    Small(Box<[AtomicU64]>),
}

impl ChunkPool {
    /// A chunk of [`CHUNK_BYTES`].
    pub fn take(&self) -> Chunk {
        let mut free = self.0.lock();
        let bytes = free.warm.pop_first().map_or_else(|| free.take_cold(), |(_, chunk)| chunk);
        Chunk { bytes, pool: self.clone() }
    }

    /// The memory that free chunks take.
    pub fn spare_bytes(&self) -> u64 {
        (self.0.lock().warm.len() * CHUNK_BYTES) as u64
    }

    /// Moves the memory of free chunks towards the range from `least_bytes` to `most_bytes`.
    pub fn keep_spare(&self, least_bytes: u64, most_bytes: u64) {
        let excess = self.spare_bytes().saturating_sub(most_bytes) as usize / CHUNK_BYTES;
        for change in 0..CHANGES_PER_CALL.max(excess / 2) {
            let mut free = self.0.lock();
            let spare = (free.warm.len() * CHUNK_BYTES) as u64;
            if spare > most_bytes
                && let Some((_, chunk)) = free.warm.pop_last()
            {
                let repeats = (0..if change < CHANGES_PER_CALL { REPEATS_PER_CHUNK } else { 0 })
                    .map_while(|_| free.take_next_repeat());
                let mut chunks = Vec::from_iter(repeats.chain([chunk]));
                drop(free);
                chunks.iter_mut().for_each(|chunk| advise(chunk, Advice::LinuxDontNeed));
                self.0.lock().cold.extend(chunks.into_iter().map(with_address));
            } else if spare + CHUNK_BYTES as u64 <= least_bytes.min(most_bytes) {
                let chunk = free.take_cold();
                drop(free);
                chunk.fill(1);
                self.0.lock().warm.extend([with_address(chunk)]);
            } else {
                break;
            }
        }
    }
}

impl Free {
    fn take_cold(&mut self) -> ChunkBytes {
        if self.cold.is_empty() {
            let count = self.made.clamp(1, LARGEST_GROWTH);
            let (slab, chunks) = Slab::map(count);
            advise(chunks, Advice::LinuxHugepage);
            self.cold.extend(chunks.chunks_mut(CHUNK_BYTES).map(with_address));
            self.slabs.push(slab);
            self.made += count;
        }
        self.cold.pop_first().expect("it has just grown").1
    }

    fn take_next_repeat(&mut self) -> Option<ChunkBytes> {
        self.repeated = *self.cold.range(self.repeated + 1..).chain(&self.cold).next()?.0;
        self.cold.remove(&self.repeated)
    }
}

#[expect(unsafe_code, reason = "the allocator cannot promise memory that has not been touched")]
impl Slab {
    /// Maps room for `count` chunks. Their bytes must not be used after the slab is dropped.
    fn map(count: usize) -> (Slab, ChunkBytes) {
        let bytes = (count + 1) * CHUNK_BYTES;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the system chooses the address, so the mapping replaces nothing.
        let mapped =
            unsafe { mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE) };
        let Ok(start) = mapped.map(|start| start.cast::<u8>()) else {
            handle_alloc_error(Layout::array::<u8>(bytes).expect("a slab is small"));
        };
        // SAFETY: the mapping reads as zeros, and nothing else refers to it.
        let whole = unsafe { std::slice::from_raw_parts_mut(start, bytes) };
        let aligned = &mut whole[start.addr().wrapping_neg() % CHUNK_BYTES..];
        (Slab { start: AtomicPtr::new(start), bytes }, &mut aligned[..count * CHUNK_BYTES])
    }
}

#[expect(unsafe_code, reason = "a mapping can only be removed through the system")]
impl Drop for Slab {
    fn drop(&mut self) {
        // SAFETY: only the pool's own drop gets here, and by then no chunk is left.
        let _ = unsafe { munmap(self.start.get_mut().cast(), self.bytes) };
    }
}

fn with_address(chunk: ChunkBytes) -> (usize, ChunkBytes) {
    (chunk.as_ptr().addr(), chunk)
}

#[expect(unsafe_code, reason = "only the system can take back or remap part of an allocation")]
fn advise(chunks: &mut [u8], advice: Advice) {
    // SAFETY: they are whole pages that nothing else refers to, and at most they become zeros.
    let _ = unsafe { madvise(chunks.as_mut_ptr().cast(), chunks.len(), advice) };
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.pool.0.lock().warm.extend([with_address(std::mem::take(&mut self.bytes))]);
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes
    }
}

impl DerefMut for Chunk {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.bytes
    }
}

impl Words {
    /// So many from the allocator, for a user that would waste most of a chunk.
    pub fn small(count: usize) -> Words {
        Words(Backing::Small((0..count).map(|_| AtomicU64::new(0)).collect()))
    }
}

impl From<Chunk> for Words {
    fn from(mut chunk: Chunk) -> Words {
        // The model checker's atomics are not plain words, so they cannot lie in a chunk.
        if cfg!(feature = "loom") {
            return Words::small(CHUNK_BYTES / size_of::<u64>());
        }
        Words(Backing::Pooled { start: AtomicPtr::new(chunk.as_mut_ptr().cast()), _chunk: chunk })
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    #[inline]
    #[expect(
        unsafe_code,
        reason = "the pool's memory is bytes for the cache and words for the log"
    )]
    fn deref(&self) -> &[AtomicU64] {
        match &self.0 {
            // SAFETY: a chunk is initialised, aligned to its size, and does not move with its handle.
            // The pointer came from the only reference to it, and nothing else uses it until the drop.
            Backing::Pooled { start, .. } => unsafe {
                std::slice::from_raw_parts(
                    start.load(Relaxed),
                    CHUNK_BYTES / size_of::<AtomicU64>(),
                )
            },
            Backing::Small(words) => words,
        }
    }
}

#[cfg(test)]
mod tests {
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
        pool.0.lock().cold.values_mut().for_each(|chunk| chunk.fill(1));
        pool.keep_spare(0, 4 * CHUNK_BYTES as u64);
        assert!(pool.0.lock().cold.values().all(|chunk| chunk[0] == 0));
    }
}
