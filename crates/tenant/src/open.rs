//! An open layer: recent log in memory, arranged by page.
//!
//! A page's versions are only added at the end, or replaced by a base with the same effect, so a range
//! of them never changes its meaning.
//!
//! An append's records become findable a few at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tidewell_layer::Version;
use tidewell_residency::{Charge, Chunks};
use tidewell_types::{Lsn, Page, PageNo, Redo};

use crate::records::{Parcel, Parcels, Place, Records};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u32 = 112;
/// Shorter chains are forgotten at a flush, because most pages have one.
const REMEMBERED_CHAIN: u32 = 4;
/// Readers wait for the insertion of at most this many records.
const RECORDS_A_LOCK: usize = 32;

/// For pages that are being written, how many records older layers have since their last base.
pub type Chains = HashMap<PageNo, u32>;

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

struct Contents {
    pages: HashMap<PageNo, History>,
    records: Records,
    inherited: Chains,
    memory: Charge,
}

pub struct OpenLayer {
    start: Lsn,
    end: OnceLock<Lsn>,
    contents: RwLock<Contents>,
    /// The versions at which long chains have yet to be cut, oldest first.
    cuts: Mutex<VecDeque<(PageNo, Lsn)>>,
}

/// The versions of one page that a read needs from one open layer.
pub struct OpenChain {
    pub versions: Range<usize>,
    pub has_base: bool,
}

impl OpenLayer {
    pub fn new(start: Lsn, inherited: Chains, chunks: Chunks, mut memory: Charge) -> OpenLayer {
        // Readers wait while the map grows, so it starts near the size that the last one reached.
        let pages = HashMap::with_capacity_and_hasher(inherited.len(), Default::default());
        let inherited_bytes = inherited.capacity() * size_of::<(PageNo, u32)>();
        memory.add((pages.capacity() * size_of::<(PageNo, History)>() + inherited_bytes) as u64);
        let contents = Contents { pages, records: Records::new(chunks), inherited, memory };
        OpenLayer {
            start,
            end: OnceLock::new(),
            contents: RwLock::new(contents),
            cuts: Mutex::default(),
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
        self.contents.read().memory.bytes()
    }

    /// Adds records, and returns where chains have grown long.
    pub fn insert(&self, parcels: &Parcels) -> Vec<(PageNo, Lsn)> {
        let mut cuts = Vec::new();
        let mut parcels = parcels.iter().peekable();
        while parcels.peek().is_some() {
            // Waiting for memory is most of the work, and readers need not wait for that too.
            self.contents.read().touch(parcels.clone().take(RECORDS_A_LOCK).map(|it| it.page));
            let Contents { pages, records, inherited, memory } = &mut *self.contents.write();
            let (pages_before, records_before) = (pages.capacity(), records.memory_bytes());
            let mut grown = 0;
            for parcel @ Parcel { page, lsn, .. } in parcels.by_ref().take(RECORDS_A_LOCK) {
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
            memory.add((grown + records.memory_bytes() - records_before) as u64);
        }
        cuts.dedup();
        cuts
    }

    /// What this layer has of `page` above `after` and up to `lsn`, from its last base on.
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<OpenChain> {
        chain_in(&self.contents.read().pages.get(&page)?.slots, after, lsn)
    }

    /// Applies a chain to `out`, and returns the position of its last record.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, chain: &OpenChain, out: &mut Page) -> Lsn {
        let contents = self.contents.read();
        contents.apply(redo, page, &contents.pages[&page].slots[chain.versions.clone()], out)
    }

    /// Finds a [chain](OpenLayer::chain) and [applies](OpenLayer::apply) it in one step.
    pub fn advance(
        &self,
        redo: &dyn Redo,
        page: PageNo,
        Range { start: after, end: lsn }: Range<Lsn>,
        out: &mut Page,
    ) -> Option<(OpenChain, Lsn)> {
        let contents = self.contents.read();
        let slots = &contents.pages.get(&page)?.slots;
        let chain = chain_in(slots, after, lsn)?;
        let last = contents.apply(redo, page, &slots[chain.versions.clone()], out);
        Some((chain, last))
    }

    /// Shows `visit` some of a page's versions, oldest first.
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: Range<usize>,
        visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        let contents = self.contents.read();
        contents.visit(page, &contents.pages[&page].slots[versions], visit)
    }

    /// Every page in order, with its number of versions.
    pub fn pages(&self) -> Vec<(PageNo, usize)> {
        let count = |(&page, history): (_, &History)| (page, history.slots.len());
        let mut pages: Vec<_> = self.contents.read().pages.iter().map(count).collect();
        pages.sort_unstable();
        pages
    }

    /// What the next layer should know of the chains in this one.
    pub fn chains(&self) -> Chains {
        let contents = self.contents.read();
        let chains = contents.pages.iter().map(|(&page, history)| (page, history.chain));
        chains.filter(|&(_, chain)| chain >= REMEMBERED_CHAIN).collect()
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
        let Contents { pages, records, memory, .. } = &mut *self.contents.write();
        let before = records.memory_bytes();
        let place = records.add(parcels.iter().next().expect("one was pushed"));
        memory.add((records.memory_bytes() - before) as u64);
        let slots = &mut pages.get_mut(&page).expect("the cut was asked for").slots;
        let end = slots.partition_point(|slot| slot.lsn <= lsn);
        slots[end - 1] = Slot { lsn, place };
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

impl Contents {
    /// Brings into the processor's cache what adding a version to these pages will write.
    fn touch(&self, pages: impl Iterator<Item = PageNo>) {
        let mut histories = [None; RECORDS_A_LOCK];
        histories.iter_mut().zip(pages).for_each(|(found, page)| *found = self.pages.get(&page));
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
