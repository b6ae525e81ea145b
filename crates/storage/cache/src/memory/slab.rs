//! A cache of byte strings that owns its memory.
//!
//! An item lies in *cells* of one size, anywhere in its shard's chunks. So any item's room suits any
//! other, and the cache can hand whole chunks back by moving a few cells.
//! A short remainder would waste most of a cell, and lies on the heap instead.
//! Items are copied in and out under their shard's lock, and nothing else ever points to them.
//!
//! An item can stay for days, and a cached block can go into a durable layer. So each item has a
//! checksum, which is verified whenever the item is copied out. A damaged item is dropped.

mod hash_table;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crc_fast::crc32_iscsi;
use foldhash::quality::FixedState;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use smallvec::SmallVec;

use self::hash_table::{HashTable, Hashed};
use crate::memory::eviction::{CacheGroup, Epoch, HITS_PER_SAMPLE, Hits};
use tidewell_resources::{CHUNK_BYTES, Chunk, ChunkPool, prefetch_for_writing, prefetch_memory};

pub const CELL_BYTES: usize = 512;
/// Enough for a page that does not compress, and a few records.
const MAX_CELLS: usize = 18;
pub const MAX_ITEM_BYTES: usize = MAX_CELLS * CELL_BYTES;
const CELLS_PER_CHUNK: usize = CHUNK_BYTES / CELL_BYTES;
/// The entries and the remainders for a chunk of half-sized pages take about this much.
const ENTRY_BYTES_PER_CHUNK: usize = 3 << 10;
const SHARD_BYTES: u64 = 8 << 20;
/// Cells are numbered in 16 bits.
const MAX_SHARD_CHUNKS: usize = (1 << 16) / CELLS_PER_CHUNK;
/// How many items are drawn for each choice of what to evict.
const SAMPLE: usize = 12;
/// A shard tells the clock of this many uses at a time.
const USES_PER_REPORT: u32 = HITS_PER_SAMPLE;
/// Shedding scans all of a shard's entries, so a shard gives up this share of its chunks at once.
/// That holds its lock for about 0.1 ms.
const SHED_SHARE: usize = 16;

/// Lends the thread's buffer for copies of items.
pub fn with_item_buffer<T>(work: impl FnOnce(&mut [u8; MAX_ITEM_BYTES]) -> T) -> T {
    thread_local!(static BUFFER: RefCell<Box<[u8; MAX_ITEM_BYTES]>> = RefCell::new(Box::new([0; _])));
    BUFFER.with(|buffer| work(&mut buffer.borrow_mut()))
}

struct Entry {
    group: Arc<CacheGroup>,
    /// Its own number in the group.
    number: u64,
    hash: u32,
    hits: Hits,
    bytes: u16,
    /// The CRC-32C of its bytes, XORed with `hash`.
    checksum: u32,
    cells: [u16; MAX_CELLS],
    /// What follows its cells.
    remainder: Box<[u8]>,
}

impl Entry {
    fn cell_count(&self) -> usize {
        cells_for(self.bytes.into())
    }
}

impl Hashed for Entry {
    fn hash(&self) -> u32 {
        self.hash
    }
}

struct Shard {
    entries: HashTable<Entry>,
    chunks: Vec<Chunk>,
    free: Vec<u16>,
    remainder_bytes: usize,
    uses: u32,
    random: fastrand::Rng,
}

#[repr(align(128))]
struct Guarded(Mutex<Shard>);

pub struct SlabCache {
    shards: Box<[Guarded]>,
    taken_chunks: AtomicUsize,
    pool: ChunkPool,
    limit_chunks: AtomicUsize,
    /// The shards shed chunks in turn.
    next_to_shed: AtomicUsize,
    /// An epoch is about half as many uses as there is room for pages.
    uses_per_epoch: u64,
    clock: Clock,
    /// Counts the items that failed their checksum.
    pub damaged_items: Counter,
}

#[repr(align(128))]
#[derive(Default)]
struct Clock {
    uses: AtomicU64,
}

impl SlabCache {
    /// It suits limits of up to `most_bytes`, and starts with that one.
    pub fn new(pool: ChunkPool, most_bytes: u64) -> SlabCache {
        let shard = |number| Shard {
            entries: HashTable::new(),
            chunks: Vec::new(),
            free: Vec::new(),
            remainder_bytes: 0,
            uses: 0,
            random: fastrand::Rng::with_seed(number),
        };
        let numbers = 0..most_bytes.div_ceil(SHARD_BYTES).max(1);
        let cells = SlabCache {
            shards: numbers.map(|number| Guarded(Mutex::new(shard(number)))).collect(),
            taken_chunks: AtomicUsize::new(0),
            pool,
            limit_chunks: AtomicUsize::new(0),
            next_to_shed: AtomicUsize::new(0),
            uses_per_epoch: (most_bytes >> 13).max(64),
            clock: Clock::default(),
            damaged_items: Counter::default(),
        };
        cells.set_limit(most_bytes);
        cells
    }

    /// Evicts what no longer fits, and gives its chunks back to the pool.
    pub fn set_limit(&self, bytes: u64) {
        let chunks = (bytes / (CHUNK_BYTES + ENTRY_BYTES_PER_CHUNK) as u64) as usize;
        self.limit_chunks.store(chunks, Relaxed);
        // Another caller may raise the limit meanwhile.
        while let limit = self.limit_chunks.load(Relaxed)
            && let excess @ 1.. = self.taken_chunks.load(Relaxed).saturating_sub(limit)
        {
            let shard = &self.shards[self.next_to_shed.fetch_add(1, Relaxed) % self.shards.len()].0;
            let held = shard.lock().chunks.len();
            if held * self.shards.len() <= limit {
                continue;
            }
            let count = held.div_ceil(SHED_SHARE).min(excess);
            // Evicting takes longest, so readers get the lock after each chunk's worth of it.
            (1..count).for_each(|chunks| shard.lock().evict_for(chunks, self.now()));
            let mut shard = shard.lock();
            let shed = shard.shed(count, self.now());
            self.taken_chunks.fetch_sub(shed.len(), Relaxed);
            drop(shard);
        }
    }

    /// The memory that holds items.
    pub fn used_bytes(&self) -> u64 {
        let used = |Guarded(shard): &Guarded| {
            let shard = shard.lock();
            let cells = shard.chunks.len() * CELLS_PER_CHUNK - shard.free.len();
            (cells * CELL_BYTES + shard.remainder_bytes) as u64
        };
        self.shards.iter().map(used).sum()
    }

    /// All the memory that it has taken.
    pub fn taken_bytes(&self) -> u64 {
        (self.taken_chunks.load(Relaxed) * (CHUNK_BYTES + ENTRY_BYTES_PER_CHUNK)) as u64
    }

    /// Takes the item's place, whether or not there is one. Other threads wait until it is dropped.
    pub fn place<'a>(&'a self, group: &'a Arc<CacheGroup>, number: u64) -> Place<'a> {
        let (shard_number, hash) = self.address(group, number);
        let shard = self.shards[shard_number].0.lock();
        let index = shard.find(group, number, hash);
        Place { cache: self, shard, group, number, hash, index }
    }

    /// Whether a shard that has `held` chunks is below its share, and the cache below its limit.
    fn may_grow(&self, held: usize) -> bool {
        let limit = self.limit_chunks.load(Relaxed);
        held < MAX_SHARD_CHUNKS
            && held * self.shards.len() < limit
            && self.taken_chunks.load(Relaxed) < limit
    }

    /// Another chunk for that shard, if it may grow.
    fn take_chunk(&self, held: usize) -> Option<Chunk> {
        let limit = self.may_grow(held).then(|| self.limit_chunks.load(Relaxed))?;
        let one_more = |taken| (taken < limit).then_some(taken + 1);
        self.taken_chunks.fetch_update(Relaxed, Relaxed, one_more).ok()?;
        let chunk = self.pool.try_take();
        self.taken_chunks.fetch_sub(chunk.is_none().into(), Relaxed);
        chunk
    }

    /// The item's shard, and its hash there.
    fn address(&self, group: &CacheGroup, number: u64) -> (usize, u32) {
        let hash = FixedState::with_seed(1).hash_one((group.serial, number));
        ((((hash >> 32) * self.shards.len() as u64) >> 32) as usize, hash as u32)
    }

    fn now(&self) -> Epoch {
        Epoch((self.clock.uses.load(Relaxed) / self.uses_per_epoch) as u32)
    }
}

/// The place of one item, locked.
pub struct Place<'a> {
    cache: &'a SlabCache,
    shard: MutexGuard<'a, Shard>,
    group: &'a Arc<CacheGroup>,
    number: u64,
    hash: u32,
    index: Option<usize>,
}

impl Place<'_> {
    /// Whether the item is there.
    pub fn is_taken(&self) -> bool {
        self.index.is_some()
    }

    /// Copies the item, which must be there, to the start of `out`, unless that is too short. If the
    /// copy fails its checksum, the item is removed and there is none.
    pub fn copy_to<'out>(&mut self, out: &'out mut [u8]) -> Option<&'out [u8]> {
        let entry = &self.shard.entries[self.index.expect("the item is there")];
        let copy = out.get_mut(..entry.bytes.into())?;
        self.shard.prefetch_cells(entry);
        let (in_cells, remainder) = copy.split_at_mut(copy.len() - entry.remainder.len());
        for (piece, &cell) in in_cells.chunks_mut(CELL_BYTES).zip(&entry.cells) {
            piece.copy_from_slice(&self.shard.cell(cell)[..piece.len()]);
        }
        remainder.copy_from_slice(&entry.remainder);
        if crc32_iscsi(copy) ^ entry.hash == entry.checksum {
            return Some(copy);
        }
        tracing::error!("dropping a block that was damaged in memory");
        self.cache.damaged_items.inc();
        self.index.take().map(|index| self.shard.remove(index));
        None
    }

    /// Counts a read of the item, which must be there.
    pub fn record_hit(&mut self) {
        let now = self.tick();
        let entry = &mut self.shard.entries[self.index.expect("the item is there")];
        entry.hits = entry.hits.and_one(now);
        self.group.record_hit(now, self.shard.uses == 0);
    }

    /// Makes the item `bytes`, or leaves none if there is no room. The old one never stays.
    pub fn put(mut self, bytes: &[u8]) {
        self.tick();
        let hits = self.index.map(|index| self.shard.remove(index)).unwrap_or_default();
        let cell_count = cells_for(bytes.len());
        if bytes.len() <= MAX_ITEM_BYTES && self.make_room(cell_count) {
            self.group.record_arrival();
            let (in_cells, remainder) = bytes.split_at(bytes.len().min(cell_count * CELL_BYTES));
            let entry = Entry {
                group: self.group.clone(),
                number: self.number,
                hash: self.hash,
                hits,
                bytes: bytes.len() as u16,
                checksum: crc32_iscsi(bytes) ^ self.hash,
                cells: self.shard.fill_cells(in_cells),
                remainder: remainder.into(),
            };
            self.shard.remainder_bytes += remainder.len();
            self.shard.entries.insert(entry);
        }
    }

    pub fn remove(mut self) {
        self.index.map(|index| self.shard.remove(index));
    }

    fn make_room(&mut self, cells: usize) -> bool {
        while self.shard.free.len() < cells {
            if let Some(chunk) = self.cache.take_chunk(self.shard.chunks.len()) {
                self.shard.add_chunk(chunk);
            } else if !self.shard.evict_one(self.cache.now()) {
                return false;
            }
        }
        true
    }

    fn tick(&mut self) -> Epoch {
        self.shard.uses = (self.shard.uses + 1) % USES_PER_REPORT;
        if self.shard.uses == 0 {
            self.cache.clock.uses.fetch_add(USES_PER_REPORT.into(), Relaxed);
        }
        self.cache.now()
    }
}

impl Shard {
    fn find(&self, group: &Arc<CacheGroup>, number: u64, hash: u32) -> Option<usize> {
        self.entries.find(hash, |it| it.number == number && Arc::ptr_eq(&it.group, group))
    }

    /// The processor fetches the rest of a cell by itself.
    fn prefetch_cells(&self, entry: &Entry) {
        for &cell in &entry.cells[..entry.cell_count()] {
            prefetch_memory(&self.cell(cell)[0]);
            prefetch_memory(&self.cell(cell)[CELL_BYTES / 2]);
        }
    }

    fn cell(&self, cell: u16) -> &[u8; CELL_BYTES] {
        let cell = usize::from(cell);
        &self.chunks[cell / CELLS_PER_CHUNK].as_chunks().0[cell % CELLS_PER_CHUNK]
    }

    fn add_chunk(&mut self, chunk: Chunk) {
        let first = self.chunks.len() * CELLS_PER_CHUNK;
        self.free.extend((first..first + CELLS_PER_CHUNK).rev().map(|cell| cell as u16));
        self.chunks.push(chunk);
    }

    /// Copies `bytes` to free cells, of which there must be enough.
    fn fill_cells(&mut self, bytes: &[u8]) -> [u16; MAX_CELLS] {
        // Stores wait for cold memory one after another, and hints do not.
        for &cell in self.free.iter().rev().take(bytes.len().div_ceil(CELL_BYTES)) {
            prefetch_all_for_writing(self.cell(cell));
        }
        let mut cells = [0; MAX_CELLS];
        for (cell, piece) in cells.iter_mut().zip(bytes.chunks(CELL_BYTES)) {
            *cell = self.free.pop().expect("room was made");
            cell_mut(&mut self.chunks, *cell)[..piece.len()].copy_from_slice(piece);
        }
        cells
    }

    fn remove(&mut self, index: usize) -> Hits {
        let entry = self.entries.remove(index);
        // Reversed, so that cells that lay in a row are used in a row again.
        self.free.extend(entry.cells[..entry.cell_count()].iter().rev());
        self.remainder_bytes -= entry.remainder.len();
        entry.group.record_departure();
        entry.hits
    }

    /// False if there is nothing left to evict.
    fn evict_one(&mut self, now: Epoch) -> bool {
        self.choose_victim(now).map(|victim| self.remove(victim.index)).is_some()
    }

    fn choose_victim(&mut self, now: Epoch) -> Option<Victim> {
        let sample = self.entries.draw(self.random.u32(..)).take(SAMPLE);
        let sample: SmallVec<[_; SAMPLE]> =
            sample.inspect(|(_, it)| prefetch_memory(&*it.group)).collect();
        let candidates = sample.into_iter().map(|(index, entry)| {
            let worth = entry.group.worth(entry.hits, now);
            Victim { index, worth_per_cell: worth_per_cell(worth, entry.cell_count()) }
        });
        candidates.min_by(|a, b| a.worth_per_cell.total_cmp(&b.worth_per_cell))
    }

    /// Evicts items until as many cells are free as `chunks` have.
    fn evict_for(&mut self, chunks: usize, now: Epoch) {
        while self.free.len() < chunks * CELLS_PER_CHUNK && self.evict_one(now) {}
    }

    /// Gives up its last `count` chunks, and moves the cells in them that are still in use.
    fn shed(&mut self, count: usize, now: Epoch) -> Vec<Chunk> {
        self.evict_for(count, now);
        let shed = self.chunks.split_off(self.chunks.len().saturating_sub(count));
        let end = self.chunks.len() * CELLS_PER_CHUNK;
        self.free.retain(|&cell| usize::from(cell) < end);
        for entry in self.entries.iter_mut() {
            let count = entry.cell_count();
            for cell in entry.cells[..count].iter_mut().filter(|cell| usize::from(**cell) >= end) {
                let at = usize::from(*cell) - end;
                *cell = self.free.pop().expect("as many cells were free as the chunks have");
                *cell_mut(&mut self.chunks, *cell) =
                    shed[at / CELLS_PER_CHUNK].as_chunks().0[at % CELLS_PER_CHUNK];
            }
        }
        shed
    }
}

struct Victim {
    index: usize,
    worth_per_cell: f32,
}

/// How many cells an item takes. Its remainder is at most an eighth as large as those, which bounds
/// the memory that eviction frees only piecemeal.
fn cells_for(bytes: usize) -> usize {
    let (whole, remainder) = (bytes / CELL_BYTES, bytes % CELL_BYTES);
    whole + usize::from(remainder > (CELL_BYTES / 2).min(whole * CELL_BYTES / 8))
}

/// An item's entry and its remainder take about two fifths of a cell.
fn worth_per_cell(worth: f32, cells: usize) -> f32 {
    worth / (cells as f32 + 0.4)
}

fn prefetch_all_for_writing<T>(value: &T) {
    let address = std::ptr::from_ref(value).addr();
    (address..address + size_of::<T>()).step_by(64).for_each(prefetch_for_writing);
}

fn cell_mut(chunks: &mut [Chunk], cell: u16) -> &mut [u8; CELL_BYTES] {
    let cell = usize::from(cell);
    &mut chunks[cell / CELLS_PER_CHUNK].as_chunks_mut().0[cell % CELLS_PER_CHUNK]
}
