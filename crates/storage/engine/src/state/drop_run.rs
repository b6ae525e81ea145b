//! Bounds what a full tenant can store by drops, which it must be able to send in order to shrink.
//!
//! A *run of drops* is a series of appends that only drop pages. Within a run, a page gets zeros at
//! most once, so the zeros are bounded by the pages that the tenant had. Whatever else an append stores,
//! such as the times of entries that empty no page, is *waste*, of which a full tenant has an allowance.
//!
//! Only the owner's memory has the run, so each attachment begins a new one.

use tidewell_layer::Stratum;
use tidewell_types::Lsn;

/// Enough for thousands of appends that drop what is not there, as a writer may without knowing.
const MOST_WASTED_BYTES: u64 = 1 << 20;
/// The most that is stored for emptying one page: its zeros, its place in a table, and an entry's time.
const BYTES_PER_PAGE: u64 = 64;
/// The most that a layer takes beside that.
const BYTES_PER_LAYER: u64 = 128;

/// The latest run of drops.
#[derive(Default)]
pub struct DropRun {
    /// The entries above `start` and up to `end` only drop pages.
    start: Lsn,
    end: Lsn,
    /// What they have wasted since the tenant last had room.
    wasted_bytes: u64,
}

impl DropRun {
    /// The position above which a log that ends at `end` is known to have only drops.
    pub fn start_before(&self, end: Lsn) -> Lsn {
        if self.end == end { self.start } else { end }
    }

    /// Whether a full tenant may store `drops`, the stratum of an append that only drops pages.
    pub fn allows(&self, drops: &Stratum) -> bool {
        self.wasted_bytes_with(drops) <= MOST_WASTED_BYTES
    }

    /// Notes such a stratum, whose commit has begun.
    pub fn extend(&mut self, drops: &Stratum, is_full: bool) {
        *self = DropRun {
            start: self.start_before(drops.start()),
            end: drops.end(),
            wasted_bytes: if is_full { self.wasted_bytes_with(drops) } else { 0 },
        };
    }

    fn wasted_bytes_with(&self, drops: &Stratum) -> u64 {
        let (pages, layers) = (drops.dropped_pages(), drops.tiles().len() as u64);
        let useful_bytes = pages * BYTES_PER_PAGE + layers.min(pages) * BYTES_PER_LAYER;
        let earlier_bytes = if self.end == drops.start() { self.wasted_bytes } else { 0 };
        earlier_bytes + drops.bytes().saturating_sub(useful_bytes)
    }
}
