//! An open layer: recent log in memory, arranged by page.
//!
//! Records stay in the buffers that they arrived in. A page's versions are only added at the end,
//! or replaced by a base with the same effect, so a range of them never changes its meaning.
//!
//! An append's records become findable a few at a time. That is safe because no read is let in
//! above the ingested position, which rises only when all of them are there.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tidewell_layer::Version;
use tidewell_residency::Charge;
use tidewell_types::{Lsn, Page, PageNo, Redo};

/// A chain of this many records is due to be cut by a base.
pub const LONG_CHAIN: u32 = 112;
/// Shorter chains are forgotten at a flush, because most pages have one.
const REMEMBERED_CHAIN: u32 = 4;
/// Readers wait for the insertion of at most this many records.
const RECORDS_A_LOCK: usize = 64;

/// For pages that are being written, how many records older layers have since their last base.
pub type Chains = HashMap<PageNo, u32>;

/// Where one record is in the buffer of its append.
#[derive(Clone, Copy)]
pub struct Placed {
    pub lsn: Lsn,
    pub offset: u32,
    pub length: u16,
    pub is_base: bool,
}

#[derive(Clone, Copy)]
struct Slot {
    buffer: u32,
    placed: Placed,
}

struct History {
    slots: Vec<Slot>,
    /// Records since the last base, or since the last cut that was asked for.
    chain: u32,
}

struct Contents {
    pages: HashMap<PageNo, History>,
    buffers: Vec<Box<[u8]>>,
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
    pub fn new(start: Lsn, inherited: Chains, memory: Charge) -> OpenLayer {
        let contents = Contents { pages: HashMap::default(), buffers: vec![], inherited, memory };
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

    /// Adds the `records` that lie in `buffer`, and returns where chains have grown long.
    pub fn insert(&self, buffer: Box<[u8]>, records: &[(PageNo, Placed)]) -> Vec<(PageNo, Lsn)> {
        let buffer = self.contents.write().adopt(buffer);
        let mut cuts = Vec::new();
        for records in records.chunks(RECORDS_A_LOCK) {
            let Contents { pages, inherited, memory, .. } = &mut *self.contents.write();
            let (pages_before, mut grown) = (pages.capacity(), 0);
            for &(page, placed) in records {
                let history = pages.entry(page).or_insert_with(|| History {
                    slots: Vec::new(),
                    chain: inherited.get(&page).copied().unwrap_or(0),
                });
                let slots_before = history.slots.capacity();
                history.slots.push(Slot { buffer, placed });
                grown += (history.slots.capacity() - slots_before) * size_of::<Slot>();
                history.chain = if placed.is_base { 0 } else { history.chain + 1 };
                if history.chain >= LONG_CHAIN {
                    history.chain = 0;
                    cuts.push((page, placed.lsn));
                }
            }
            grown += (pages.capacity() - pages_before) * size_of::<(PageNo, History)>();
            memory.add(grown as u64);
        }
        cuts.dedup();
        cuts
    }

    /// What this layer has of `page` above `after` and up to `lsn`, from its last base on.
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<OpenChain> {
        let contents = self.contents.read();
        let slots = &contents.pages.get(&page)?.slots;
        let end = slots.partition_point(|slot| slot.placed.lsn <= lsn);
        let is_first = |slot: &Slot| slot.placed.is_base || slot.placed.lsn <= after;
        let (start, has_base) = match slots[..end].iter().rposition(is_first) {
            Some(base) if slots[base].placed.lsn > after => (base, true),
            Some(known) => (known + 1, false),
            None => (0, false),
        };
        (start < end).then_some(OpenChain { versions: start..end, has_base })
    }

    /// Applies a chain to `out`, and returns the position of its last record.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, chain: &OpenChain, out: &mut Page) -> Lsn {
        let mut last = self.start;
        let applied = self.visit(page, chain.versions.clone(), |version| {
            last = version.lsn;
            redo.apply(version.record, out)
        });
        applied.expect("ingest checked these records");
        last
    }

    /// Shows `visit` some of a page's versions, oldest first.
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: Range<usize>,
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        let contents = self.contents.read();
        let slots = &contents.pages[&page].slots[versions];
        // Records lie all over memory. Touching them first lets their cache misses overlap.
        let ends =
            slots.iter().map(|&slot| contents.record(slot)).map(|it| it.first().zip(it.last()));
        std::hint::black_box(ends.flatten().fold(0, |all, (first, last)| all | first | last));
        slots.iter().try_for_each(|&slot| {
            visit(Version { page, lsn: slot.placed.lsn, record: contents.record(slot) })
        })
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
    pub fn cut(&self, page: PageNo, lsn: Lsn, base: Box<[u8]>) {
        let placed = Placed { lsn, offset: 0, length: base.len() as u16, is_base: true };
        let mut contents = self.contents.write();
        let buffer = contents.adopt(base);
        let slots = &mut contents.pages.get_mut(&page).expect("the cut was asked for").slots;
        let end = slots.partition_point(|slot| slot.placed.lsn <= lsn);
        slots[end - 1] = Slot { buffer, placed };
    }
}

impl Contents {
    fn record(&self, Slot { buffer, placed }: Slot) -> &[u8] {
        &self.buffers[buffer as usize][placed.offset as usize..][..placed.length.into()]
    }

    fn adopt(&mut self, buffer: Box<[u8]>) -> u32 {
        // Allocators round sizes up, by an eighth on average.
        self.memory.add((buffer.len() + buffer.len() / 8 + 2 * size_of_val(&buffer)) as u64);
        self.buffers.push(buffer);
        self.buffers.len() as u32 - 1
    }
}
