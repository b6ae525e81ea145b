//! What a memtable leaves to the next: the length of each chain that has grown since the last images.
//!
//! A page that gets one record in every few flushes is then cut in time too. The lengths are only a
//! hint. A tenant starts without them, and merges cut the chains that they have missed.

use foldhash::HashMap;
use tidewell_resources::{Charge, Meter};
use tidewell_types::{Lsn, PageNo};

/// Neighbouring pages share an entry, so a tenant whose pages are dense needs about two bytes for each.
const GROUP_PAGES: u64 = 32;
/// With this many groups, it starts afresh at the next flush.
const MOST_GROUPS: usize = 1 << 16;
/// An idle tenant may keep this many, which take 2.6 KB.
const FEW_GROUPS: usize = 56;

type Group = [u8; GROUP_PAGES as usize];

/// For each page, how many records it has had since its last base.
#[derive(Default)]
pub struct ChainLengths {
    groups: HashMap<u64, Group>,
    /// The position of the newest images when it began. Later ones end all chains.
    images: Lsn,
}

impl ChainLengths {
    pub fn of(&self, page: PageNo) -> u8 {
        let group = self.groups.get(&(page.0 / GROUP_PAGES));
        group.map_or(0, |group| group[(page.0 % GROUP_PAGES) as usize])
    }

    /// The table gives no addresses to hint at, but lookups in a tight loop overlap.
    pub fn prefetch(&self, pages: &[PageNo]) {
        std::hint::black_box(pages.iter().fold(0, |all, &page| all | self.of(page)));
    }

    /// With the lengths of `changed` pages. Those are counted on across new images, because they may
    /// have changed since.
    pub fn updated(mut self, changed: impl Iterator<Item = (PageNo, u8)>, images: Lsn) -> Self {
        if images != self.images || self.groups.len() >= MOST_GROUPS {
            self = ChainLengths { groups: HashMap::default(), images };
        }
        for (page, records) in changed {
            let group = self.groups.entry(page.0 / GROUP_PAGES).or_default();
            group[(page.0 % GROUP_PAGES) as usize] = records;
            if self.groups.len() >= MOST_GROUPS {
                break;
            }
        }
        self
    }

    pub fn memory_bytes(&self) -> usize {
        // The table has a byte of its own for each slot, and an eighth of the slots are spare.
        self.groups.capacity() * 8 / 7 * (size_of::<(u64, Group)>() + 1)
    }
}

#[derive(Default)]
pub struct CarryOver {
    /// The end of the memtable that it comes from.
    pub end: Lsn,
    pub(super) chains: ChainLengths,
    /// For how many pages the next memtable makes room.
    pub(super) pages: usize,
    _charge: Option<Charge>,
}

impl CarryOver {
    pub(super) fn new(end: Lsn, chains: ChainLengths, pages: usize) -> CarryOver {
        CarryOver { end, chains, pages, _charge: None }
    }

    #[cfg(all(test, feature = "loom"))]
    pub fn of_chain(page: PageNo, records: u8) -> CarryOver {
        CarryOver::new(
            Lsn(0),
            ChainLengths::default().updated([(page, records)].into_iter(), Lsn(0)),
            0,
        )
    }

    /// Whether it is so small that an idle tenant may keep it.
    pub fn is_small(&self) -> bool {
        self.chains.groups.len() <= FEW_GROUPS
    }

    /// Counts it against `meter`, or gives up the lengths if that would pass `limit_bytes`.
    pub fn charged(self, meter: &Meter, limit_bytes: u64) -> CarryOver {
        let charge = Some(meter.charge(self.chains.memory_bytes() as u64));
        if meter.bytes() > limit_bytes {
            return CarryOver::new(self.end, ChainLengths::default(), self.pages);
        }
        CarryOver { _charge: charge, ..self }
    }
}
