//! Decides how many pages to fetch on a miss: one for a lookup, and more and more along a scan.

use std::collections::VecDeque;

use tidewell_types::PageNo;

/// A scan of a table moves among its leaves, its overflow pages and perhaps an index.
const STREAMS: usize = 4;
/// A scan may skip this many pages, which belong to other trees, and still count as one.
const LONGEST_SKIP: u64 = 8;

#[derive(Debug)]
pub struct ReadAhead {
    pub most_pages: u64,
    /// The most recently used is last.
    streams: VecDeque<Stream>,
}

#[derive(Clone, Copy, Debug)]
struct Stream {
    next: u64,
    pages: u64,
}

impl ReadAhead {
    /// The batches of all streams together take at most half of the cache.
    pub fn new(cache_pages: usize) -> Self {
        let most_pages = (cache_pages / (2 * STREAMS)).clamp(1, 256) as u64;
        ReadAhead { most_pages, streams: VecDeque::new() }
    }

    /// How many pages to fetch, from the one that is missing on.
    pub fn on_miss(&mut self, PageNo(page): PageNo) -> u64 {
        let continues =
            |stream: &Stream| (stream.next..=stream.next + LONGEST_SKIP).contains(&page);
        let found = self.streams.iter().position(continues).and_then(|at| self.streams.remove(at));
        let pages = found.map_or(1, |stream| (2 * stream.pages).min(self.most_pages));
        if self.streams.len() == STREAMS {
            self.streams.pop_front();
        }
        self.streams.push_back(Stream { next: page + pages, pages });
        pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_fetched_in_growing_batches_and_lookups_amid_it_singly() {
        let (mut ahead, mut next, mut batches) = (ReadAhead::new(4096), 2, Vec::new());
        for round in 1..=10 {
            batches.push(ahead.on_miss(PageNo(next)));
            next += batches[batches.len() - 1];
            assert_eq!(ahead.on_miss(PageNo(round * 10_000)), 1);
        }
        assert_eq!(batches, [1, 2, 4, 8, 16, 32, 64, 128, 256, 256]);
    }
}
