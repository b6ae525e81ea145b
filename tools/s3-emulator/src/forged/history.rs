//! What a forged tenant holds: its sorted runs, and each page at each LSN.
//!
//! A page begins with [`SLOTS`] slots of noise, and the rest of it is zeros. Its nth change is a patch of
//! slot `n % SLOTS`, with noise that depends on the page and on n. So a page is a function of its number
//! of changes, and the images agree with the deltas beneath them without any replay.

use std::ops::Range;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

pub const SLOTS: u64 = 45;
pub const SLOT_BYTES: usize = 100;
/// Page numbers and LSNs begin so high that all their varints have one length, and so do the blocks.
pub const FIRST_PAGE: u64 = 1 << 28;
const FIRST_LSN: u64 = 1 << 42;
pub const FIRST_COUNTER: u64 = 1 << 20;

/// The size of a forged tenant. A page takes 4.5 KB in each run of images.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryShape {
    /// How many pages it has.
    pub pages: u32,
    /// How often its oldest images are followed by deltas of a little more than their size, and new images.
    pub intervals: u32,
    /// How many runs of deltas lie above its newest images. As after tiered merges, the oldest two each
    /// have a sixth of the images' size, and every further two a sixth of the size before.
    pub deltas: u32,
}

/// A shape whose page numbers or LSNs would not all have one length.
#[derive(Debug, thiserror::Error)]
#[error("a forged tenant has 1 to 2,000,000,000 pages, at most 32 intervals and at most 20 deltas")]
pub struct InvalidShape;

/// See the module's description.
#[derive(Debug)]
pub struct History {
    seed: u64,
    pages: u64,
    /// Oldest first.
    pub(super) runs: Vec<Run>,
}

/// A sorted run. It has an *entry* for every `stride`th page from `first_page` on.
#[derive(Debug)]
pub(super) struct Run {
    pub start: u64,
    pub end: u64,
    /// The changes in each entry, which are 0 in a run of images.
    pub changes: u64,
    pub first_page: u64,
    pub stride: u64,
    pub entries: u64,
    /// That of its first layer.
    pub counter: u64,
}

impl History {
    /// The history of the tenant with this name.
    pub fn new(name: &str, shape: HistoryShape) -> Result<History, InvalidShape> {
        let HistoryShape { pages, intervals, deltas } = shape;
        if !(1..=2_000_000_000).contains(&pages) || intervals > 32 || deltas > 20 {
            return Err(InvalidShape);
        }
        let (images, interval) = ((0, 1), (SLOTS + 1, 1));
        let top =
            (0..deltas).map(|it| (it / 2).checked_sub(1).map_or((7, 1), |n| (1, 6u64.pow(n))));
        let past = (0..intervals).flat_map(|_| [interval, images]);
        let (pages, mut runs) = (u64::from(pages), Vec::<Run>::new());
        for (changes, stride) in [images].into_iter().chain(past).chain(top) {
            let (start, counter) =
                runs.last().map_or((FIRST_LSN, FIRST_COUNTER), |it| (it.end, it.counters().end));
            let skipped = runs.len() as u64 % pages.min(stride);
            let (first_page, entries) = (FIRST_PAGE + skipped, (pages - skipped).div_ceil(stride));
            let end = start + entries * changes * SLOT_BYTES as u64;
            runs.push(Run { start, end, changes, first_page, stride, entries, counter });
        }
        Ok(History { seed: xxh3_64(name.as_bytes()), pages, runs })
    }

    /// The numbers of its pages.
    pub fn pages(&self) -> Range<u64> {
        FIRST_PAGE..FIRST_PAGE + self.pages
    }

    /// Its lowest LSN that can be read.
    pub fn horizon(&self) -> u64 {
        FIRST_LSN
    }

    /// Its durable LSN, whose digest is 0.
    pub fn end(&self) -> u64 {
        self.runs[self.runs.len() - 1].end
    }

    /// Writes one of its pages, as of an `lsn` at or above the horizon, over a buffer of zeros.
    pub fn write_page(&self, page: u64, lsn: u64, out: &mut [u8]) {
        let changes = self.changes_through(page, lsn);
        for change in changes - SLOTS..changes {
            self.write_slot(page, change, &mut out[Self::offset_of(change)..]);
        }
    }

    /// The oldest images count as one change to each slot.
    pub(super) fn changes_through(&self, page: u64, lsn: u64) -> u64 {
        let deltas = self.runs.iter().filter(|run| run.changes > 0 && run.start < lsn);
        let changes = deltas.filter(|run| run.has(page)).map(|run| match run.end <= lsn {
            true => run.changes,
            false => lsn.checked_sub(run.first_lsn(page)).map_or(0, |by| by / run.lsn_step() + 1),
        });
        SLOTS + changes.sum::<u64>()
    }

    /// Where a change with this number goes in its page.
    pub(super) fn offset_of(change: u64) -> usize {
        (change % SLOTS) as usize * SLOT_BYTES
    }

    /// Writes the bytes of a change to the start of `out`.
    pub(super) fn write_slot(&self, page: u64, change: u64, out: &mut [u8]) {
        let seed = xxh3_64_with_seed(&(page << 16 | change).to_le_bytes(), self.seed);
        Rng::with_seed(seed).fill(&mut out[..SLOT_BYTES]);
    }

    pub(super) fn layer_id(&self, counter: u64) -> [u8; 16] {
        xxh3_128_with_seed(&counter.to_le_bytes(), self.seed).to_le_bytes()
    }
}

impl Run {
    pub fn page_of(&self, entry: u64) -> u64 {
        self.first_page + entry * self.stride
    }

    fn has(&self, page: u64) -> bool {
        page.checked_sub(self.first_page).is_some_and(|by| by % self.stride == 0)
    }

    /// The distance between two changes of one page.
    pub fn lsn_step(&self) -> u64 {
        self.entries * SLOT_BYTES as u64
    }

    /// The LSN of a page's first version. These are scattered, so that block indexes have their real size.
    pub fn first_lsn(&self, page: u64) -> u64 {
        match self.changes {
            0 => self.end,
            _ => {
                self.start + 1 + xxh3_64_with_seed(&page.to_le_bytes(), self.end) % self.lsn_step()
            }
        }
    }
}
