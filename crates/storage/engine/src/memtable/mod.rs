//! A memtable: recent log in memory, arranged by page.
//!
//! **Readers take no lock,** so a writer that the system stops for a few milliseconds stops nobody else.
//! A page's versions are only added at the end, or as a base that changes no answer. Each is
//! written in full before the one word that leads to it.
//!
//! An append's records become findable one at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

mod arena;
mod carry_over;
mod chain;
mod changed;
mod footprint;
mod page_index;
mod records;
mod segment;
mod sorted_pages;
#[cfg(test)]
mod tests;
mod times;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use crossbeam_utils::CachePadded;
use tidewell_resources::{Charge, ChunkPool, Meter, prefetch_memory};
use tidewell_types::{Lsn, PageNo, pack, pack_quickly};

use self::arena::Arena;
pub use self::carry_over::CarryOver;
use self::carry_over::ChainLengths;
pub use self::chain::{ChainPrefetch, ChainTooLong, LongChain, MemtableChain, Runs};
pub use self::footprint::{PageCounter, most_bytes_for_record};
use self::page_index::{ENTRIES_PER_SLICE, PageIndex};
use self::records::Label;
pub use self::records::{ParsedBatch, Slot};
use self::segment::Tip;
pub use self::segment::VersionList;
use self::sorted_pages::SortedPages;
use self::times::Times;
pub use self::times::WriterTimes;
use crate::sync::{ArcSwap, Mutex};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u8 = 112;
/// A layer is frozen and opened under the log's lock, so it leaves the next at most this many pages.
const MAX_INHERITED_PAGES: usize = 1 << 18;
/// Once a page's base has shrunk by less than this share, its further cuts in the same memtable are
/// not compressed. They are soon replaced, and would each take 20 µs to save a fifth of their bytes.
const LEAST_SAVED_SHARE: usize = 4;
/// The memory that this many records will need is prefetched together.
const RECORDS_AT_ONCE: usize = 64;
/// The processor's store buffer hides the cache misses of fewer records than this.
const FEW_RECORDS: usize = 6;

// What readers need comes first, in one pair of cache lines.
#[repr(C, align(128))]
pub struct Memtable {
    start: Lsn,
    end: OnceLock<Lsn>,
    directory: ArcSwap<PageIndex>,
    /// Apart from the rest, since every append writes here.
    writer: CachePadded<Mutex<Writer>>,
}

struct Writer {
    arena: Arena,
    pages: usize,
    inherited: ChainLengths,
    /// The pages whose chains have grown long in the newest entry, which is at `due_lsn`. Each gets
    /// a place for its cut once that entry has ended.
    due: Vec<PageNo>,
    due_lsn: Lsn,
    /// The versions at which long chains have yet to be cut, oldest first.
    cuts: VecDeque<(PageNo, Lsn)>,
    /// The part of `memory` that the bases of cuts take.
    cut_bytes: u64,
    times: Times,
    memory: Charge,
}

impl Memtable {
    pub fn new(start: Lsn, carry_over: CarryOver, chunks: &ChunkPool, meter: &Meter) -> Memtable {
        let (directory, inherited) =
            (PageIndex::with_room_for(carry_over.pages), carry_over.chains);
        let bytes = directory.memory_bytes() + inherited.memory_bytes();
        Memtable {
            start,
            end: OnceLock::new(),
            directory: ArcSwap::from_pointee(directory),
            writer: CachePadded::new(Mutex::new(Writer {
                arena: Arena::new(chunks.clone()),
                pages: 0,
                inherited,
                due: Vec::new(),
                due_lsn: start,
                cuts: VecDeque::new(),
                cut_bytes: 0,
                times: Times::default(),
                memory: meter.charge(bytes as u64),
            })),
        }
    }

    /// It holds changes above this position.
    pub fn start(&self) -> Lsn {
        self.start
    }

    /// Where it ends, once it is frozen.
    pub fn end(&self) -> Option<Lsn> {
        self.end.get().copied()
    }

    pub fn freeze(&self, end: Lsn) {
        self.end.get_or_init(|| end);
    }

    pub fn memory_bytes(&self) -> u64 {
        self.writer.lock().memory.bytes()
    }

    /// The memory that the bases of its cuts take.
    pub fn cut_bytes(&self) -> u64 {
        self.writer.lock().cut_bytes
    }

    /// Counts its memory against `meter` from now on.
    pub fn charge_to(&self, meter: &Meter) {
        let memory = &mut self.writer.lock().memory;
        *memory = meter.charge(memory.bytes());
    }

    /// How many pages it has versions of.
    pub fn page_count(&self) -> u64 {
        self.writer.lock().pages as u64
    }

    /// Hints that a few records will be inserted soon.
    pub fn prefetch_insert(&self) {
        let directory = self.directory.load();
        if let Some(writer) = self.writer.try_lock() {
            prefetch_memory(&**directory);
            writer.arena.prefetch(1);
            writer.times.prefetch();
        }
    }

    /// Adds records, and returns where chains have grown long, each page's in order.
    pub fn insert(&self, batch: &ParsedBatch) -> Vec<(PageNo, Lsn)> {
        let (writer, mut cuts) = (&mut *self.writer.lock(), Vec::new());
        let (labels, arena_bytes) = (batch.labels(), writer.arena.memory_bytes());
        let mut directory = self.directory.load_full();
        for (at, label) in labels.iter().enumerate() {
            if at % RECORDS_AT_ONCE == 0 {
                writer.prefetch(&directory, &labels[at..labels.len().min(at + RECORDS_AT_ONCE)]);
            }
            let slot = batch.slot(label);
            if !writer.due.is_empty() && slot.lsn > writer.due_lsn {
                self.place_cuts(writer, &directory);
            }
            self.make_room(writer, &mut directory);
            if self.add(writer, &directory, label.page, slot) {
                cuts.push((label.page, slot.lsn));
            }
        }
        writer.charge_arena_since(arena_bytes);
        cuts.dedup();
        cuts
    }

    /// Makes room for `more` pages if the directory is too large for [`Memtable::insert`] to copy
    /// it in one step. Only the layer's one writer may call this.
    pub async fn reserve_pages(&self, more: usize) {
        let (pages, directory) = (self.writer.lock().pages, self.directory.load_full());
        if pages.max(more) > ENTRIES_PER_SLICE && !directory.has_room_for(pages + more) {
            let mut copied = self.writer.lock().memory.meter().charge(0);
            let due = self.writer.lock().due.clone();
            let larger = directory.copy_in_slices(pages / 2 * 3 + more, &mut copied).await;
            let mut writer = self.writer.lock();
            // A deferred cut may have placed these meanwhile. With a stale or torn tip, the page's next
            // record would be written over a published segment.
            for page in due {
                let (entry, word) = directory.find(page);
                larger.find(page).0.set(page, [word, entry.state()]);
            }
            self.directory.store(Arc::new(larger));
            copied.release(directory.memory_bytes() as u64);
            // A flush may have moved the memtable to another meter meanwhile.
            writer.memory.add(copied.bytes());
        }
    }

    /// Every page in order, once nothing more is inserted.
    pub async fn pages(&self) -> SortedPages<'_> {
        SortedPages::of(self).await
    }

    /// For the next memtable, once nothing more is inserted. The newest images are at `images`.
    pub fn carry_over(&self, images: Lsn) -> CarryOver {
        let directory = self.directory.load();
        let chains = directory
            .iter()
            .take(MAX_INHERITED_PAGES)
            .map(|(page, [_, state])| (page, Tip::chain_in(state)));
        let mut writer = self.writer.lock();
        let chains = std::mem::take(&mut writer.inherited).updated(chains, images);
        CarryOver::new(
            self.end().unwrap_or_default(),
            chains,
            writer.pages.min(MAX_INHERITED_PAGES),
        )
    }

    /// Counts on from so many `records` for a page that it has, in place of a cut that it has asked for
    /// too early. Only the layer's one writer may call this.
    pub fn correct_chain(&self, page: PageNo, records: u8) {
        self.writer.lock().extend(&self.directory.load(), page, |_, tip| tip.chain = records);
    }

    /// Leaves a cut for later.
    pub fn defer_cut(&self, page: PageNo, lsn: Lsn) {
        self.writer.lock().cuts.push_back((page, lsn));
    }

    /// The oldest cut that is waiting.
    pub fn next_cut(&self) -> Option<(PageNo, Lsn)> {
        self.writer.lock().cuts.pop_front()
    }

    /// Adds `base` after the last version of `page` at `lsn`, where [`Memtable::insert`] has asked for
    /// a cut. It must be the page as of `lsn`, and all of that entry must have been inserted.
    pub fn cut(&self, page: PageNo, lsn: Lsn, base: &[u8]) {
        let mut packed = Vec::new();
        let is_worn = |last: Slot| last.stored.len() > base.len() - base.len() / LEAST_SAVED_SHARE;
        if self.last_base(page, lsn).is_some_and(is_worn) {
            pack_quickly(base, &mut packed);
        } else {
            pack(base, &mut packed);
        }
        let writer = &mut *self.writer.lock();
        let arena_bytes = writer.arena.memory_bytes();
        if lsn == writer.due_lsn {
            self.place_cuts(writer, &self.directory.load());
        }
        self.history(page).complete_cut(&mut writer.arena, self.start, lsn, &packed);
        writer.cut_bytes += writer.charge_arena_since(arena_bytes);
    }

    #[inline]
    fn history(&self, page: PageNo) -> VersionList<'_> {
        self.history_at(self.directory.load().find(page).1)
    }

    /// The list for a word from its directory.
    #[inline]
    #[expect(unsafe_code, reason = "the directory holds addresses in the arena")]
    fn history_at(&self, word: u64) -> VersionList<'_> {
        // SAFETY: `extend` has published the word, and the arena lives as long as the memtable.
        unsafe { VersionList::from_word(word) }
    }

    /// Makes sure that the directory has room for another page.
    #[inline]
    fn make_room(&self, writer: &mut Writer, directory: &mut Arc<PageIndex>) {
        if !directory.has_room_for(writer.pages + 1) {
            let larger = Arc::new(directory.copy_with_room_for(writer.pages / 2 * 3 + 8));
            writer.memory.add((larger.memory_bytes() - directory.memory_bytes()) as u64);
            self.directory.store(larger.clone());
            *directory = larger;
        }
    }

    /// Adds a version, and tells whether it makes its chain long.
    #[inline]
    fn add(&self, writer: &mut Writer, directory: &PageIndex, page: PageNo, slot: Slot) -> bool {
        let is_long = writer.extend(directory, page, |writer, tip| {
            if tip.is_empty() {
                writer.pages += 1;
                tip.chain = writer.inherited.of(page);
            }
            tip.push(&mut writer.arena, self.start, slot);
            tip.chain =
                if slot.is_base() || tip.chain + 1 == LONG_CHAIN { 0 } else { tip.chain + 1 };
            tip.chain == 0 && !slot.is_base()
        });
        if is_long {
            writer.due.push(page);
            writer.due_lsn = slot.lsn;
        }
        is_long
    }

    /// Gives the cuts that are due their places. Their entry must have ended.
    #[cold]
    fn place_cuts(&self, writer: &mut Writer, directory: &PageIndex) {
        for page in std::mem::take(&mut writer.due) {
            writer.extend(directory, page, |writer, tip| {
                tip.push_cut(&mut writer.arena, self.start, writer.due_lsn);
            });
        }
    }
}

impl Writer {
    /// Prefetches the directory entries of some records, and then the memory that they will be written
    /// to. Stores to cold memory wait one after another, but prefetches overlap.
    fn prefetch(&self, directory: &PageIndex, labels: &[Label]) {
        labels.iter().for_each(|label| directory.prefetch(label.page));
        if labels.len() < FEW_RECORDS {
            return;
        }
        let (mut new_pages, mut new_count) = ([PageNo(0); RECORDS_AT_ONCE], 0);
        for label in labels {
            match directory.find(label.page).1 {
                0 => {
                    new_pages[new_count] = label.page;
                    new_count += 1;
                }
                word => segment::prefetch_room(word),
            }
        }
        self.arena.prefetch(labels.len());
        self.inherited.prefetch(&new_pages[..new_count]);
    }

    /// Lets `extend` add to a page's versions, and then publishes them. `directory` must be the
    /// memtable's current one.
    #[inline]
    #[expect(unsafe_code, reason = "the directory holds addresses in the arena")]
    fn extend<T>(
        &mut self,
        directory: &PageIndex,
        page: PageNo,
        extend: impl FnOnce(&mut Writer, &mut Tip) -> T,
    ) -> T {
        let (entry, word) = directory.find(page);
        // SAFETY: only this function changes an entry, under the lock that guards the arena.
        let mut tip = unsafe { Tip::from_words([word, entry.state()]) };
        let result = extend(self, &mut tip);
        entry.set(page, tip.to_words());
        result
    }

    /// Charges and returns what the arena has grown by since it had `earlier_bytes`.
    fn charge_arena_since(&mut self, earlier_bytes: usize) -> u64 {
        let added_bytes = (self.arena.memory_bytes() - earlier_bytes) as u64;
        if added_bytes > 0 {
            self.memory.add(added_bytes);
        }
        added_bytes
    }
}
