//! A memtable: recent log in memory, arranged by page.
//!
//! **Readers take no lock,** so a writer that the system stops for a few milliseconds stops nobody else.
//! A page's versions are only added at the end, or replaced by a base with the same effect. Each is
//! written in full before the one word that leads to it.
//!
//! An append's records become findable one at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

mod arena;
mod footprint;
mod page_index;
mod records;
mod sorted_pages;
#[cfg(test)]
mod tests;
mod times;
mod versions;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use smallvec::SmallVec;
use tidewell_layer::Version;
use tidewell_resources::{Charge, ChunkPool, Meter};
use tidewell_types::{Lsn, Page, PageNo, Redo, TimeRun};

use self::arena::{Arena, Fill};
pub use self::footprint::{PageCounter, most_bytes_for_record};
use self::page_index::{ENTRIES_PER_SLICE, PageIndex};
pub use self::records::ParsedBatch;
use self::records::{ParsedRecord, Place};
use self::sorted_pages::SortedPages;
pub use self::times::WriterTimes;
pub use self::versions::{Slot, VersionList};
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::sync::{ArcSwap, Mutex};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u8 = 112;
/// A longer chain is not collected or applied in one step. There is such a chain only while its
/// cuts are waiting, for the store or for the end of a very large entry.
const MAX_SHORT_CHAIN: usize = RECORDS_PER_SLICE / 4;
/// A layer is frozen and opened under the log's lock, so it leaves the next at most this many pages.
const MAX_INHERITED_PAGES: usize = 1 << 18;
/// Shorter chains are forgotten at a flush, because most pages have one.
const REMEMBERED_CHAIN: u8 = 4;
/// Waiting for memory would be most of the work, so it is asked for this far ahead.
const RECORDS_AHEAD: usize = 8;
const PAGES_AHEAD: usize = 2;

/// What a memtable leaves to the next.
#[derive(Default)]
pub struct CarryOver {
    /// For pages that are being written, how many records they have had since their last base.
    chains: HashMap<PageNo, u8>,
    pages: usize,
    _charge: Option<Charge>,
}

impl CarryOver {
    /// Whether it is so small that an idle tenant may keep it.
    pub fn is_small(&self) -> bool {
        self.pages <= 32
    }

    /// Counts it against `meter`, or gives it up if that would pass `limit_bytes`.
    pub fn charged(self, meter: &Meter, limit_bytes: u64) -> CarryOver {
        // The table has a byte of its own for each slot, and an eighth of the slots are spare.
        let bytes = self.chains.capacity() / 7 * 8 * (size_of::<(PageNo, u8)>() + 1);
        let charge = Some(meter.charge(bytes as u64));
        if meter.bytes() > limit_bytes {
            return CarryOver { pages: self.pages, ..CarryOver::default() };
        }
        CarryOver { _charge: charge, ..self }
    }
}

#[repr(align(128))]
pub struct Memtable {
    start: Lsn,
    end: OnceLock<Lsn>,
    directory: ArcSwap<PageIndex>,
    arena: Arena,
    /// Apart from the rest, since every append writes here.
    writer: Box<Mutex<Writer>>,
}

struct Writer {
    fill: Fill,
    pages: usize,
    inherited: HashMap<PageNo, u8>,
    /// The versions at which long chains have yet to be cut, oldest first.
    cuts: VecDeque<(PageNo, Lsn)>,
    /// The part of `memory` that the bases of cuts take.
    cut_bytes: u64,
    /// The times of its entries, in chunks.
    times: Vec<Vec<TimeRun>>,
    memory: Charge,
}

/// Some versions of one page, oldest first.
pub type Versions = SmallVec<[Slot; 8]>;

/// The versions of one page that a read needs from one memtable.
pub struct MemtableChain {
    pub versions: Versions,
    pub has_base: bool,
}

/// A chain has more than [`MAX_SHORT_CHAIN`] versions in one layer.
pub struct ChainTooLong;

/// A chain of any length, which is applied one run of at most 256 versions at a time.
pub struct LongChain {
    /// Newest first. The oldest may begin before the base, which does no harm.
    pub runs: Vec<VersionList>,
    pub has_base: bool,
}

impl LongChain {
    pub fn records(&self) -> u32 {
        self.runs.iter().map(|run| run.run_length() as u32).sum()
    }
}

/// The steps of [`Memtable::prefetch`], in order.
#[derive(Clone, Copy)]
pub enum PrefetchStep {
    Entry,
    Versions,
    Records,
}

impl Memtable {
    pub fn new(start: Lsn, carry_over: CarryOver, chunks: &ChunkPool, meter: &Meter) -> Memtable {
        let (directory, inherited) =
            (PageIndex::with_room_for(carry_over.pages), carry_over.chains);
        let bytes = directory.memory_bytes() + inherited.capacity() * size_of::<(PageNo, u8)>();
        let (fill, cuts, memory) = (Fill::default(), VecDeque::new(), meter.charge(bytes as u64));
        Memtable {
            start,
            end: OnceLock::new(),
            directory: ArcSwap::from_pointee(directory),
            arena: Arena::new(chunks.clone()),
            writer: Box::new(Mutex::new(Writer {
                fill,
                pages: 0,
                inherited,
                cuts,
                cut_bytes: 0,
                times: Vec::new(),
                memory,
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

    /// Adds records, and returns where chains have grown long, each page's in order.
    pub fn insert(&self, batch: &ParsedBatch) -> Vec<(PageNo, Lsn)> {
        let (writer, mut cuts) = (&mut *self.writer.lock(), Vec::new());
        let (filled_bytes, mut unadded) = (writer.fill.memory_bytes, batch.iter());
        let mut directory = self.directory.load_full();
        for step in 0..batch.len() + 2 * RECORDS_AHEAD {
            batch.page(step).inspect(|&page| directory.prefetch(page));
            if let Some(page) = step.checked_sub(RECORDS_AHEAD).and_then(|at| batch.page(at)) {
                VersionList::from_word(directory.find(page).1).prefetch_push(&self.arena);
            }
            if step >= 2 * RECORDS_AHEAD {
                self.make_room(writer, &mut directory);
                cuts.extend(unadded.next().and_then(|it| self.add(writer, &directory, it)));
            }
        }
        writer.memory.add((writer.fill.memory_bytes - filled_bytes) as u64);
        cuts.dedup();
        cuts
    }

    /// Makes room for `more` pages if the directory is too large for [`Memtable::insert`] to copy
    /// it in one step. Only the layer's one writer may call this.
    pub async fn reserve_pages(&self, more: usize) {
        let (pages, directory) = (self.writer.lock().pages, self.directory.load_full());
        if pages.max(more) > ENTRIES_PER_SLICE && !directory.has_room_for(pages + more) {
            let mut copied = self.writer.lock().memory.meter().charge(0);
            let larger = directory.copy_in_slices(pages / 2 * 3 + more, &mut copied).await;
            self.directory.store(Arc::new(larger));
            copied.release(directory.memory_bytes() as u64);
            self.writer.lock().memory.absorb(copied);
        }
    }

    /// What this layer has of `page` above `after` and up to `lsn`, from its last base on.
    #[cfg(test)]
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<MemtableChain> {
        self.chain_of_at_most(usize::MAX, self.history(page), after, lsn).ok()?
    }

    /// As [`Memtable::chain`], but gives up on a chain that needs [`Memtable::long_chain`].
    #[inline]
    pub fn short_chain(
        &self,
        page: PageNo,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain>, ChainTooLong> {
        self.short_chain_in(self.history(page), after, lsn)
    }

    /// The same for one of its [pages](Memtable::pages).
    #[inline]
    pub fn short_chain_in(
        &self,
        history: VersionList,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain>, ChainTooLong> {
        self.chain_of_at_most(MAX_SHORT_CHAIN, history, after, lsn)
    }

    /// What this layer has of `page` up to `lsn`, from its last base on, however much that is.
    pub async fn long_chain(&self, page: PageNo, lsn: Lsn, slice: &TimeSlice) -> LongChain {
        let mut chain = LongChain { runs: Vec::new(), has_base: false };
        let mut run = self.history(page).up_to(&self.arena, lsn);
        while !chain.has_base && !run.is_empty() {
            chain.has_base = run.newest_run(&self.arena).any(|slot| slot.place.is_base());
            chain.runs.push(run);
            // Looking at a version costs far less than applying it.
            slice.spend(run.run_length() / 16).await;
            run = run.older(&self.arena);
        }
        chain
    }

    #[inline]
    fn chain_of_at_most(
        &self,
        most_versions: usize,
        history: VersionList,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain>, ChainTooLong> {
        let mut chain = MemtableChain { versions: Versions::new(), has_base: false };
        let mut slots = history.down_from(&self.arena, lsn);
        while !chain.has_base
            && let Some(slot) = slots.next().filter(|slot| slot.lsn > after)
        {
            if chain.versions.len() == most_versions {
                return Err(ChainTooLong);
            }
            chain.has_base = slot.place.is_base();
            chain.versions.push(slot);
        }
        chain.versions.reverse();
        Ok((!chain.versions.is_empty()).then_some(chain))
    }

    /// Applies some versions of `page` to `out`, and returns the position of the last.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, versions: &[Slot], out: &mut Page) -> Lsn {
        let applied = self.visit(page, versions, |version| version.record.apply(redo, out));
        applied.expect("ingest checked these records");
        versions.last().expect("a chain is not empty").lsn
    }

    /// Shows `visit` some versions of `page`.
    pub fn for_each(&self, page: PageNo, versions: &[Slot], mut visit: impl FnMut(Version)) {
        let Ok(()) = self.visit::<Infallible>(page, versions, |version| {
            visit(version);
            Ok(())
        });
    }

    /// The same, until `visit` fails.
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: &[Slot],
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut ahead = versions.iter().map(|slot| slot.place.prefetch(&self.arena));
        ahead.by_ref().take(RECORDS_AHEAD).for_each(drop);
        versions.iter().try_for_each(|&Slot { lsn, place }| {
            ahead.next();
            place.with(&self.arena, |record| visit(Version { page, lsn, record }))
        })
    }

    /// Every page in order, once nothing more is inserted.
    pub async fn pages(&self) -> SortedPages {
        let count = self.writer.lock().pages;
        SortedPages::of(self.directory.load_full(), count).await
    }

    /// The runs that hold the versions of one of its [pages](Memtable::pages), newest first.
    pub fn runs(&self, history: VersionList) -> SmallVec<[VersionList; 8]> {
        let runs = std::iter::successors(Some(history), |run| Some(run.older(&self.arena)));
        runs.take_while(|run| !run.is_empty()).collect()
    }

    /// The position of the newest version of one of its [pages](Memtable::pages).
    pub fn last_change(&self, history: VersionList) -> Lsn {
        history.down_from(&self.arena, Lsn(u64::MAX)).next().expect("the page has a version").lsn
    }

    /// The versions of one run.
    pub fn versions(&self, run: VersionList) -> Versions {
        run.newest_run(&self.arena).collect()
    }

    /// Hints at the records of the [pages](Memtable::pages) that follow the one that is about to be
    /// visited, which is the first of these. Each gets a step nearer at each call.
    pub fn prefetch_after(&self, pages: &[(PageNo, VersionList)]) {
        let (arena, ahead) = (&self.arena, |steps: usize| pages.get(steps * PAGES_AHEAD));
        ahead(4).inspect(|(_, history)| history.prefetch(arena));
        for steps in 1..4 {
            let Some(&(_, history)) = ahead(4 - steps) else { continue };
            (1..steps).fold(history, |it, _| it.older(arena)).prefetch_records(arena);
        }
    }

    /// Hints that `page` will be read soon. Each step needs what the one before has asked for.
    pub fn prefetch(&self, page: PageNo, step: PrefetchStep) {
        match step {
            PrefetchStep::Entry => self.directory.load().prefetch(page),
            PrefetchStep::Versions => self.history(page).prefetch(&self.arena),
            PrefetchStep::Records => self.history(page).prefetch_records(&self.arena),
        }
    }

    pub fn carry_over(&self) -> CarryOver {
        let directory = self.directory.load();
        let chains = directory
            .iter()
            .take(MAX_INHERITED_PAGES)
            .map(|(page, word)| (page, VersionList::from_word(word).chain));
        let chains: Vec<_> = chains.filter(|&(_, chain)| chain >= REMEMBERED_CHAIN).collect();
        CarryOver {
            chains: chains.into_iter().collect(),
            pages: self.writer.lock().pages.min(MAX_INHERITED_PAGES),
            _charge: None,
        }
    }

    /// Leaves a version to be replaced by a base later.
    pub fn defer_cut(&self, page: PageNo, lsn: Lsn) {
        self.writer.lock().cuts.push_back((page, lsn));
    }

    /// The oldest version that is waiting to be replaced by a base.
    pub fn next_cut(&self) -> Option<(PageNo, Lsn)> {
        self.writer.lock().cuts.pop_front()
    }

    /// Replaces the last version of `page` at `lsn` by `base`, which must be the page as of `lsn`.
    pub fn cut(&self, page: PageNo, lsn: Lsn, base: &[u8]) {
        let mut batch = ParsedBatch::default();
        batch.push(page, lsn, base, true);
        let Writer { fill, cut_bytes, memory, .. } = &mut *self.writer.lock();
        let filled_bytes = fill.memory_bytes;
        let place = Place::store(&self.arena, fill, batch.iter().next().expect("one was pushed"));
        let added_bytes = (fill.memory_bytes - filled_bytes) as u64;
        memory.add(added_bytes);
        *cut_bytes += added_bytes;
        self.history(page).replace(&self.arena, lsn, place);
    }

    fn history(&self, page: PageNo) -> VersionList {
        VersionList::from_word(self.directory.load().find(page).1)
    }

    /// Makes sure that the directory has room for another page.
    fn make_room(&self, writer: &mut Writer, directory: &mut Arc<PageIndex>) {
        if !directory.has_room_for(writer.pages + 1) {
            let larger = Arc::new(directory.copy_with_room_for(writer.pages / 2 * 3 + 8));
            writer.memory.add((larger.memory_bytes() - directory.memory_bytes()) as u64);
            self.directory.store(larger.clone());
            *directory = larger;
        }
    }

    /// Says where to cut, if this record makes its chain long.
    fn add(
        &self,
        writer: &mut Writer,
        directory: &PageIndex,
        parsed: ParsedRecord,
    ) -> Option<(PageNo, Lsn)> {
        let (ParsedRecord { page, lsn, .. }, (entry, word)) = (parsed, directory.find(parsed.page));
        let mut history = VersionList::from_word(word);
        if history.is_empty() {
            writer.pages += 1;
            history.chain = writer.inherited.get(&page).copied().unwrap_or(0);
        }
        let place = Place::store(&self.arena, &mut writer.fill, parsed);
        history.chain = if place.is_base() { 0 } else { (history.chain + 1) % LONG_CHAIN };
        history.push(&self.arena, &mut writer.fill, Slot { lsn, place });
        entry.set(page, history.to_word());
        (history.chain == 0 && !place.is_base()).then_some((page, lsn))
    }
}
