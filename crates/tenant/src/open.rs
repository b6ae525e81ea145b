//! An open layer: recent log in memory, arranged by page.
//!
//! A page's versions are only added at the end, or replaced by a base with the same effect, so a range
//! of them never changes its meaning.
//!
//! A large layer is in several *parts*, each with some of the pages and a lock of its own, or its
//! writer and its readers would keep putting each other to sleep.
//!
//! An append's records become findable a few at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use tidewell_layer::Version;
use tidewell_residency::{Charge, Chunks, Meter};
use tidewell_types::{Lsn, Page, PageNo, Redo};

use crate::records::{Parcel, Parcels, Place, Records};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u32 = 112;
/// Shorter chains are forgotten at a flush, because most pages have one.
const REMEMBERED_CHAIN: u32 = 4;
/// Readers wait for the insertion of at most this many records.
const RECORDS_A_LOCK: usize = 32;
/// A layer has a part for each so many bytes of the one before it, up to the most.
const BYTES_A_PART: u64 = 2 << 20;
const MOST_PARTS: u64 = 16;

/// What an open layer leaves to the next.
#[derive(Default)]
pub struct Legacy {
    /// For pages that are being written, how many records they have had since their last base.
    chains: HashMap<PageNo, u32>,
    memory_bytes: u64,
}

#[derive(Clone, Copy)]
struct Slot {
    lsn: Lsn,
    place: Place,
}

struct History {
    slots: Vec<Slot>,
    /// Records since the last base, or since the last cut that was asked for.
    chain: u32,
}

struct Part {
    pages: HashMap<PageNo, History>,
    records: Records,
    memory: Charge,
}

#[repr(align(128))]
struct Apart(RwLock<Part>);

#[repr(align(128))]
pub struct OpenLayer {
    start: Lsn,
    end: OnceLock<Lsn>,
    parts: Box<[Apart]>,
    inherited: HashMap<PageNo, u32>,
    /// The versions at which long chains have yet to be cut, oldest first.
    cuts: Mutex<VecDeque<(PageNo, Lsn)>>,
}

/// The versions of one page that a read needs from one open layer.
pub struct OpenChain {
    pub versions: Range<usize>,
    pub has_base: bool,
}

impl OpenLayer {
    pub fn new(start: Lsn, legacy: Legacy, chunks: &Chunks, meter: &Meter) -> OpenLayer {
        let Legacy { chains: inherited, memory_bytes } = legacy;
        let parts = (memory_bytes / BYTES_A_PART).clamp(1, MOST_PARTS) as usize;
        let part = |_| {
            // Readers wait while the map grows, so it starts near the size that the last one reached.
            let pages = HashMap::with_capacity_and_hasher(inherited.len() / parts, <_>::default());
            let bytes = pages.capacity() * size_of::<(PageNo, History)>()
                + inherited.capacity() / parts * size_of::<(PageNo, u32)>();
            let (records, memory) = (Records::new(chunks.clone()), meter.charge(bytes as u64));
            Apart(RwLock::new(Part { pages, records, memory }))
        };
        let parts = (0..parts).map(part).collect();
        OpenLayer { start, end: OnceLock::new(), parts, inherited, cuts: Mutex::default() }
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
        self.parts.iter().map(|part| part.0.read().memory.bytes()).sum()
    }

    /// Adds records, and returns where chains have grown long, each page's in order.
    pub fn insert(&self, parcels: &Parcels) -> Vec<(PageNo, Lsn)> {
        let mut by_part = vec![Vec::new(); self.parts.len()];
        by_part.iter_mut().for_each(|list| list.reserve(parcels.len() / self.parts.len()));
        parcels.iter().for_each(|parcel| by_part[self.part_number(parcel.page)].push(parcel));
        let mut cuts = Vec::new();
        for (Apart(part), parcels) in self.parts.iter().zip(&by_part) {
            for parcels in parcels.chunks(RECORDS_A_LOCK) {
                // Waiting for memory is most of the work, and readers need not wait for that too.
                part.read().touch(parcels);
                part.write().insert(parcels, &self.inherited, &mut cuts);
            }
        }
        cuts.dedup();
        cuts
    }

    /// What this layer has of `page` above `after` and up to `lsn`, from its last base on.
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<OpenChain> {
        chain_in(&self.part(page).read().pages.get(&page)?.slots, after, lsn)
    }

    /// Applies a chain to `out`, and returns the position of its last record.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, chain: &OpenChain, out: &mut Page) -> Lsn {
        let part = self.part(page).read();
        part.apply(redo, page, &part.pages[&page].slots[chain.versions.clone()], out)
    }

    /// Finds a [chain](OpenLayer::chain) and [applies](OpenLayer::apply) it in one step.
    pub fn advance(
        &self,
        redo: &dyn Redo,
        page: PageNo,
        Range { start: after, end: lsn }: Range<Lsn>,
        out: &mut Page,
    ) -> Option<(OpenChain, Lsn)> {
        let part = self.part(page).read();
        let slots = &part.pages.get(&page)?.slots;
        let chain = chain_in(slots, after, lsn)?;
        let last = part.apply(redo, page, &slots[chain.versions.clone()], out);
        Some((chain, last))
    }

    /// Shows `visit` some of a page's versions, oldest first.
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: Range<usize>,
        visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        let part = self.part(page).read();
        part.visit(page, &part.pages[&page].slots[versions], visit)
    }

    /// Every page in order, with its number of versions.
    pub fn pages(&self) -> Vec<(PageNo, usize)> {
        let mut pages = Vec::new();
        for Apart(part) in &self.parts {
            pages.extend(part.read().pages.iter().map(|(&page, it)| (page, it.slots.len())));
        }
        pages.sort_unstable();
        pages
    }

    /// Brings the first records of a few pages into the processor's cache. Most pages have one or two,
    /// so visiting them in turn would wait for memory at every step.
    pub fn touch(&self, pages: &[(PageNo, usize)]) {
        let parts: SmallVec<[_; MOST_PARTS as usize]> =
            self.parts.iter().map(|it| it.0.read()).collect();
        let find = |&(page, _): &(PageNo, _)| {
            let part = &*parts[self.part_number(page)];
            (part, &part.pages[&page].slots)
        };
        let found: SmallVec<[_; 32]> = pages.iter().map(find).collect();
        std::hint::black_box(found.iter().fold(0, |all, (_, slots)| all | slots[0].lsn.0));
        for (part, slots) in found {
            part.records.touch(slots.iter().take(8).map(|slot| slot.place));
        }
    }

    /// How many pages it has versions of.
    pub fn page_count(&self) -> u64 {
        self.parts.iter().map(|part| part.0.read().pages.len() as u64).sum()
    }

    pub fn legacy(&self) -> Legacy {
        let mut chains = Vec::new();
        for Apart(part) in &self.parts {
            let part = part.read();
            let all = part.pages.iter().map(|(&page, history)| (page, history.chain));
            chains.extend(all.filter(|&(_, chain)| chain >= REMEMBERED_CHAIN));
        }
        Legacy { chains: chains.into_iter().collect(), memory_bytes: self.memory_bytes() }
    }

    /// Leaves a version to be replaced by a base later.
    pub fn defer_cut(&self, page: PageNo, lsn: Lsn) {
        self.cuts.lock().push_back((page, lsn));
    }

    /// The oldest version that is waiting to be replaced by a base.
    pub fn next_cut(&self) -> Option<(PageNo, Lsn)> {
        self.cuts.lock().pop_front()
    }

    /// Replaces the last version of `page` at `lsn` by `base`, which must be the page as of `lsn`.
    pub fn cut(&self, page: PageNo, lsn: Lsn, base: &[u8]) {
        let mut parcels = Parcels::default();
        parcels.push(page, lsn, base, true);
        let Part { pages, records, memory } = &mut *self.part(page).write();
        let before = records.memory_bytes();
        let place = records.add(parcels.iter().next().expect("one was pushed"));
        memory.add((records.memory_bytes() - before) as u64);
        let slots = &mut pages.get_mut(&page).expect("the cut was asked for").slots;
        let end = slots.partition_point(|slot| slot.lsn <= lsn);
        slots[end - 1] = Slot { lsn, place };
    }

    fn part(&self, page: PageNo) -> &RwLock<Part> {
        &self.parts[self.part_number(page)].0
    }

    fn part_number(&self, page: PageNo) -> usize {
        let mixed = page.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((mixed * self.parts.len() as u64) >> 32) as usize
    }
}

fn chain_in(slots: &[Slot], after: Lsn, lsn: Lsn) -> Option<OpenChain> {
    let end = match slots.last() {
        Some(last) if last.lsn <= lsn => slots.len(),
        _ => slots.partition_point(|slot| slot.lsn <= lsn),
    };
    let is_first = |slot: &Slot| slot.place.is_base() || slot.lsn <= after;
    let (start, has_base) = match slots[..end].iter().rposition(is_first) {
        Some(base) if slots[base].lsn > after => (base, true),
        Some(known) => (known + 1, false),
        None => (0, false),
    };
    (start < end).then_some(OpenChain { versions: start..end, has_base })
}

impl Part {
    fn insert(
        &mut self,
        parcels: &[Parcel],
        inherited: &HashMap<PageNo, u32>,
        cuts: &mut Vec<(PageNo, Lsn)>,
    ) {
        let Part { pages, records, memory } = self;
        let (pages_before, records_before) = (pages.capacity(), records.memory_bytes());
        let mut grown = 0;
        for &parcel @ Parcel { page, lsn, .. } in parcels {
            let history = pages.entry(page).or_insert_with(|| History {
                slots: Vec::new(),
                chain: inherited.get(&page).copied().unwrap_or(0),
            });
            let (slots_before, place) = (history.slots.capacity(), records.add(parcel));
            history.slots.push(Slot { lsn, place });
            grown += (history.slots.capacity() - slots_before) * size_of::<Slot>();
            history.chain = if place.is_base() { 0 } else { history.chain + 1 };
            if history.chain >= LONG_CHAIN {
                history.chain = 0;
                cuts.push((page, lsn));
            }
        }
        grown += (pages.capacity() - pages_before) * size_of::<(PageNo, History)>();
        grown += records.memory_bytes() - records_before;
        if grown > 0 {
            memory.add(grown as u64);
        }
    }

    /// Brings into the processor's cache what adding these will write.
    fn touch(&self, parcels: &[Parcel]) {
        let mut histories = [None; RECORDS_A_LOCK];
        histories.iter_mut().zip(parcels).for_each(|(found, it)| *found = self.pages.get(&it.page));
        let lasts = histories.into_iter().flatten().filter_map(|history| history.slots.last());
        std::hint::black_box(lasts.fold(0, |all, last| all | last.lsn.0));
    }

    fn apply(&self, redo: &dyn Redo, page: PageNo, slots: &[Slot], out: &mut Page) -> Lsn {
        let applied = self.visit(page, slots, |version| redo.apply(version.record, out));
        applied.expect("ingest checked these records");
        slots.last().expect("a chain is not empty").lsn
    }

    fn visit<E>(
        &self,
        page: PageNo,
        slots: &[Slot],
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        self.records.touch(slots.iter().map(|slot| slot.place));
        slots.iter().try_for_each(|&Slot { lsn, place }| {
            self.records.with(place, |record| visit(Version { page, lsn, record }))
        })
    }
}
