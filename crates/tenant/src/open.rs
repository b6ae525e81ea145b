//! An open layer: recent log in memory, arranged by page.
//!
//! **Readers take no lock,** so a writer that the system stops for a few milliseconds stops nobody else.
//! A page's versions are only added at the end, or replaced by a base with the same effect. Each is
//! written in full before the one word that leads to it.
//!
//! An append's records become findable one at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

mod arena;
mod directory;
mod history;
mod records;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewell_layer::Version;
use tidewell_residency::{Charge, Chunks, Meter};
use tidewell_types::{Lsn, Page, PageNo, Redo};

use self::arena::{Arena, Fill};
use self::directory::Directory;
use self::history::{History, Slot};
pub use self::records::Parcels;
use self::records::{Parcel, Place};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u8 = 112;
/// Shorter chains are forgotten at a flush, because most pages have one.
const REMEMBERED_CHAIN: u8 = 4;
/// Waiting for memory is most of the work, so it is done for this many records at once.
const RECORDS_A_TOUCH: usize = 32;
const END: Lsn = Lsn(u64::MAX);

/// What an open layer leaves to the next.
#[derive(Default)]
pub struct Legacy {
    /// For pages that are being written, how many records they have had since their last base.
    chains: HashMap<PageNo, u8>,
    pages: usize,
}

#[repr(align(128))]
pub struct OpenLayer {
    start: Lsn,
    end: OnceLock<Lsn>,
    directory: ArcSwap<Directory>,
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
    memory: Charge,
}

/// Some versions of one page, oldest first.
pub type Versions = SmallVec<[Slot; 8]>;

/// The versions of one page that a read needs from one open layer.
pub struct OpenChain {
    pub versions: Versions,
    pub has_base: bool,
}

impl OpenLayer {
    pub fn new(start: Lsn, legacy: Legacy, chunks: &Chunks, meter: &Meter) -> OpenLayer {
        let (directory, inherited) = (Directory::with_room_for(legacy.pages), legacy.chains);
        let bytes = directory.memory_bytes() + inherited.capacity() * size_of::<(PageNo, u8)>();
        let (fill, cuts, memory) = (Fill::default(), VecDeque::new(), meter.charge(bytes as u64));
        OpenLayer {
            start,
            end: OnceLock::new(),
            directory: ArcSwap::from_pointee(directory),
            arena: Arena::new(chunks.clone()),
            writer: Box::new(Mutex::new(Writer { fill, pages: 0, inherited, cuts, memory })),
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

    /// How many pages it has versions of.
    pub fn page_count(&self) -> u64 {
        self.writer.lock().pages as u64
    }

    /// Adds records, and returns where chains have grown long, each page's in order.
    pub fn insert(&self, parcels: &Parcels) -> Vec<(PageNo, Lsn)> {
        let (writer, mut cuts) = (&mut *self.writer.lock(), Vec::new());
        let (mut parcels, filled_bytes) = (parcels.iter(), writer.fill.memory_bytes);
        loop {
            let some: SmallVec<[_; RECORDS_A_TOUCH]> =
                parcels.by_ref().take(RECORDS_A_TOUCH).collect();
            if some.is_empty() {
                break;
            }
            let directory = self.directory_for(writer, some.len());
            directory.touch(some.iter().map(|parcel| parcel.page));
            let histories = some.iter().map(|it| History::from_word(directory.find(it.page).1));
            black_box(histories.fold(0, |all, history| all | history.touch(&self.arena)));
            cuts.extend(some.into_iter().filter_map(|it| self.add(writer, &directory, it)));
        }
        writer.memory.add((writer.fill.memory_bytes - filled_bytes) as u64);
        cuts.dedup();
        cuts
    }

    /// What this layer has of `page` above `after` and up to `lsn`, from its last base on.
    #[inline]
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<OpenChain> {
        let mut chain = OpenChain { versions: Versions::new(), has_base: false };
        let mut slots = self.history(page).down_from(&self.arena, lsn);
        while !chain.has_base
            && let Some(slot) = slots.next().filter(|slot| slot.lsn > after)
        {
            chain.has_base = slot.place.is_base();
            chain.versions.push(slot);
        }
        chain.versions.reverse();
        (!chain.versions.is_empty()).then_some(chain)
    }

    /// Applies a chain to `out`, and returns the position of its last record.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, chain: &OpenChain, out: &mut Page) -> Lsn {
        let applied = self.visit(page, &chain.versions, |version| redo.apply(version.record, out));
        applied.expect("ingest checked these records");
        chain.versions.last().expect("a chain is not empty").lsn
    }

    /// Shows `visit` some versions of `page`.
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: &[Slot],
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        black_box(versions.iter().fold(0, |all, slot| all | slot.place.touch(&self.arena)));
        versions.iter().try_for_each(|&Slot { lsn, place }| {
            place.with(&self.arena, |record| visit(Version { page, lsn, record }))
        })
    }

    /// Every page in order.
    pub fn pages(&self) -> Vec<(PageNo, History)> {
        let directory = self.directory.load();
        let mut pages: Vec<_> =
            directory.iter().map(|(page, word)| (page, History::from_word(word))).collect();
        pages.sort_unstable_by_key(|&(page, _)| page);
        pages
    }

    /// All the versions of one of its [pages](OpenLayer::pages).
    pub fn versions(&self, history: History) -> Versions {
        let mut versions: Versions = history.down_from(&self.arena, END).collect();
        versions.reverse();
        versions
    }

    /// Brings the last records of a few pages into the processor's cache. Most pages have one or two,
    /// so visiting them in turn would wait for memory at every step.
    pub fn touch(&self, pages: &[(PageNo, History)]) {
        black_box(pages.iter().fold(0, |all, (_, history)| all | history.touch(&self.arena)));
        let last = |(_, it): &(_, History)| it.down_from(&self.arena, END).take(8);
        let places: SmallVec<[_; 128]> = pages.iter().flat_map(last).map(|it| it.place).collect();
        black_box(places.iter().fold(0, |all, place| all | place.touch(&self.arena)));
    }

    pub fn legacy(&self) -> Legacy {
        let directory = self.directory.load();
        let chains = directory.iter().map(|(page, word)| (page, History::from_word(word).chain));
        let chains: Vec<_> = chains.filter(|&(_, chain)| chain >= REMEMBERED_CHAIN).collect();
        Legacy { chains: chains.into_iter().collect(), pages: self.writer.lock().pages }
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
        let mut parcels = Parcels::default();
        parcels.push(page, lsn, base, true);
        let Writer { fill, memory, .. } = &mut *self.writer.lock();
        let filled_bytes = fill.memory_bytes;
        let place = Place::store(&self.arena, fill, parcels.iter().next().expect("one was pushed"));
        memory.add((fill.memory_bytes - filled_bytes) as u64);
        self.history(page).replace(&self.arena, lsn, place);
    }

    fn history(&self, page: PageNo) -> History {
        History::from_word(self.directory.load().find(page).1)
    }

    /// The directory, with room for `more` pages.
    fn directory_for(&self, writer: &mut Writer, more: usize) -> Arc<Directory> {
        let (directory, pages) = (self.directory.load_full(), writer.pages + more);
        if directory.has_room_for(pages) {
            return directory;
        }
        let larger = Arc::new(directory.copy_with_room_for(pages + pages / 2));
        writer.memory.add((larger.memory_bytes() - directory.memory_bytes()) as u64);
        self.directory.store(larger.clone());
        larger
    }

    /// Says where to cut, if this record makes its chain long.
    fn add(
        &self,
        writer: &mut Writer,
        directory: &Directory,
        parcel: Parcel,
    ) -> Option<(PageNo, Lsn)> {
        let (Parcel { page, lsn, .. }, (entry, word)) = (parcel, directory.find(parcel.page));
        let mut history = History::from_word(word);
        if history.is_empty() {
            writer.pages += 1;
            history.chain = writer.inherited.get(&page).copied().unwrap_or(0);
        }
        let place = Place::store(&self.arena, &mut writer.fill, parcel);
        history.chain = if place.is_base() { 0 } else { (history.chain + 1) % LONG_CHAIN };
        history.push(&self.arena, &mut writer.fill, Slot { lsn, place });
        entry.set(page, history.to_word());
        (history.chain == 0 && !place.is_base()).then_some((page, lsn))
    }
}
