//! Makes up log entries that show a lost, repeated, reordered or misplaced change.

use std::sync::LazyLock;

use bytes::Bytes;
use fastrand::Rng;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};

/// All data is a slice of this, so a long run remembers its log in little memory. Half of it
/// compresses.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut rng = Rng::with_seed(0);
    (0..1 << 20).map(|at| if at < 1 << 19 { rng.u8(..) } else { rng.u8(1..3) }).collect()
});

/// What kind of changes an author makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Style {
    /// All kinds and sizes.
    Mixed,
    /// Only small ones, so that a page depends on every change that it ever had.
    Chains,
    /// Many whole pages, so that layers and caches fill.
    Bulk,
    /// As `Chains`, but some entries have thousands of changes. A server inserts those in batches,
    /// and cannot cut or read their chains in one step.
    Hostile,
}

/// A seeded source of entries over a fixed set of pages.
#[derive(Clone, Debug)]
pub struct Author {
    rng: Rng,
    pages: Vec<PageNo>,
    style: Style,
}

impl Author {
    /// A page that no author writes.
    pub const UNWRITTEN: PageNo = PageNo(1 << 20);

    /// Writes the first `dense` pages, and a few far apart up to the very last.
    pub fn new(seed: u64, dense: u64) -> Self {
        let sparse = [Self::UNWRITTEN.0 + 1, 1 << 32, 1 << 63, u64::MAX];
        let pages = (0..dense).chain(sparse).map(PageNo).collect();
        Author { rng: Rng::with_seed(seed), pages, style: Style::Mixed }
    }

    pub(crate) fn in_style(self, style: Style) -> Self {
        Author { style, ..self }
    }

    /// Pages to read: neighbours in order, or any, perhaps with repeats.
    pub(crate) fn some_pages(&mut self, count: usize) -> Vec<PageNo> {
        let (start, is_scan) = (self.rng.usize(..self.pages.len()), self.rng.u8(..4) == 0);
        let page = |step| match self.rng.u8(..3) {
            _ if is_scan => self.pages.get(start + step).copied(),
            0 => Some(self.page()),
            _ => self.pages.get(self.rng.usize(..=self.pages.len())).copied(),
        };
        (0..count).map(page).map(|page| page.unwrap_or(Self::UNWRITTEN)).collect()
    }

    /// The pages that it writes, and one that it does not.
    pub fn pages(&self) -> Vec<PageNo> {
        [&self.pages[..], &[Self::UNWRITTEN]].concat()
    }

    /// `count` entries that follow `after`, with gaps, many of them with several changes to a page.
    pub fn entries(&mut self, mut after: Lsn, count: usize) -> Vec<Entry> {
        let entry = |_| {
            after.0 += self.rng.u64(1..=4);
            let is_huge = self.style == Style::Hostile && self.rng.u8(..16) == 0;
            let changes = if is_huge { self.rng.u64(1000..6000) } else { 1 + after.0 % 5 };
            let mut page = self.page();
            let change = |_| {
                page = if self.rng.u8(..3) == 0 { page } else { self.page() };
                (page, self.change())
            };
            Entry { lsn: after, changes: (0..changes).map(change).collect() }
        };
        (0..count).map(entry).collect()
    }

    /// Low pages are much the likelier, so that chains of changes are both long and short.
    fn page(&mut self) -> PageNo {
        let among = if self.rng.bool() { self.pages.len().min(4) } else { self.pages.len() };
        self.pages[self.rng.usize(..among)]
    }

    fn change(&mut self) -> Change {
        let kind = match self.style {
            Style::Mixed => self.rng.u8(..20),
            Style::Chains | Style::Hostile => self.rng.u8(1..20),
            Style::Bulk => self.rng.u8(..40).saturating_sub(20),
        };
        let length = match kind {
            0 => PAGE_BYTES,
            1..=6 => size_of::<u64>(),
            _ if matches!(self.style, Style::Chains | Style::Hostile) => self.rng.usize(..24),
            _ if self.rng.u8(..20) == 0 => self.rng.usize(..=PAGE_BYTES),
            _ => self.rng.usize(..300),
        };
        let last = (PAGE_BYTES - length) as u16;
        let offset = if self.rng.u8(..10) == 0 { last } else { self.rng.u16(..=last) };
        let start = self.rng.usize(..NOISE.len() - length);
        let data = NOISE.slice(start..start + length);
        match kind {
            0 => Change::Image { data },
            1..=6 => Change::Add { offset, value: self.rng.u64(..) },
            7..=13 => Change::Patch { offset, data },
            _ => Change::Shift { offset, data },
        }
    }
}
