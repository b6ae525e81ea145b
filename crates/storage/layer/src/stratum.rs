//! A stratum: layers side by side that cover every page for one stretch of the log.
//!
//! A tenant's history is a stack of strata. Because each covers every page, finding a layer is two
//! binary searches, and a gap in the history can only be a gap between two strata.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_types::{Lsn, Malformed, PageNo};

use crate::Layer;

/// What the layers of a stratum hold. At one position, the images lie on top of the deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StratumKind {
    /// Every change above `start`, up to and including `end`.
    Delta,
    /// Every page as of `end`. A page that its layer lacks is zeros.
    Image,
}

/// One layer of a stratum. It covers the pages from `first_page` up to the next tile's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    /// The first page that it covers.
    pub first_page: PageNo,
    /// The layer. An image of pages that have not changed is shared with earlier image strata.
    pub layer: Arc<Layer>,
}

/// The lowest and the highest time of some log entries, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeRange {
    /// No entry is dated earlier.
    pub lowest_ms: u64,
    /// No entry is dated later.
    pub highest_ms: u64,
}

impl TimeRange {
    /// The smallest range that contains both.
    pub fn union(self, other: TimeRange) -> TimeRange {
        TimeRange {
            lowest_ms: self.lowest_ms.min(other.lowest_ms),
            highest_ms: self.highest_ms.max(other.highest_ms),
        }
    }
}

/// See the module's description. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stratum {
    start: Lsn,
    end: Lsn,
    tiles: Arc<[Tile]>,
    // An index may have a million strata, and an `Option` would make each larger.
    times: TimeRange,
    dropped_pages: u64,
    has_times: bool,
}

impl Stratum {
    /// Deltas if `start < end`, images if they are equal. Fails unless `tiles` cover every page.
    pub fn new(start: Lsn, end: Lsn, tiles: Vec<Tile>) -> Result<Self, Malformed> {
        if start > end {
            return Err(Malformed("a stratum ends before it starts"));
        }
        if tiles.first().is_none_or(|tile| tile.first_page != PageNo(0))
            || !tiles.is_sorted_by(|left, right| left.first_page < right.first_page)
        {
            return Err(Malformed("a stratum's layers do not cover every page once"));
        }
        Ok(Stratum {
            start,
            end,
            tiles: tiles.into(),
            times: TimeRange::default(),
            dropped_pages: 0,
            has_times: false,
        })
    }

    /// The same stratum with other handles to its layers. Fails unless `tiles` cover every page.
    pub fn with_tiles(&self, tiles: Vec<Tile>) -> Result<Self, Malformed> {
        Ok(Stratum { tiles: Stratum::new(self.start, self.end, tiles)?.tiles, ..*self })
    }

    /// Sets [`Stratum::times`].
    pub fn with_times(self, times: Option<TimeRange>) -> Self {
        Stratum { times: times.unwrap_or_default(), has_times: times.is_some(), ..self }
    }

    /// Sets [`Stratum::dropped_pages`].
    pub fn with_dropped_pages(self, dropped_pages: u64) -> Self {
        Stratum { dropped_pages, ..self }
    }

    /// The range of the times that its first layer lists. Images have none, and neither have deltas
    /// whose entries were all stored before entries had times.
    pub fn times(&self) -> Option<TimeRange> {
        self.has_times.then_some(self.times)
    }

    /// At most how many stored pages its drops have set to zeros. That tells compaction what images
    /// would free, and no answer depends on it.
    pub fn dropped_pages(&self) -> u64 {
        self.dropped_pages
    }

    /// Whether it holds deltas or images.
    pub fn kind(&self) -> StratumKind {
        if self.start < self.end { StratumKind::Delta } else { StratumKind::Image }
    }

    /// The position that it continues from.
    pub fn start(&self) -> Lsn {
        self.start
    }

    /// The last position that it covers.
    pub fn end(&self) -> Lsn {
        self.end
    }

    /// Its layers, in the order of their pages.
    pub fn tiles(&self) -> &[Tile] {
        &self.tiles
    }

    /// Each layer with the pages that it covers.
    pub fn spans(&self) -> impl Iterator<Item = (RangeInclusive<PageNo>, &Arc<Layer>)> {
        self.tiles.iter().enumerate().map(|(at, tile)| {
            let last = self.tiles.get(at + 1).map_or(u64::MAX, |next| next.first_page.0 - 1);
            (tile.first_page..=PageNo(last), &tile.layer)
        })
    }

    /// The layer that covers `page`.
    pub fn layer_for(&self, page: PageNo) -> &Arc<Layer> {
        &self.tiles[self.tiles.partition_point(|tile| tile.first_page <= page) - 1].layer
    }

    /// The total size of its layers.
    pub fn bytes(&self) -> u64 {
        self.tiles.iter().map(|tile| tile.layer.bytes).sum()
    }
}
