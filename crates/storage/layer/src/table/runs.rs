//! A layer's runs, packed by frame of reference and searched without being unpacked.
//!
//! The runs are cut into groups of [`GROUP_SIZE`]. A small directory has the last page of each
//! group, and the rest of a group is consecutive words:
//!
//! ```text
//! group = least_lsn base_flags opens_block_flags blocks_opened_before
//!         (last_page - page){runs} (first_lsn - least_lsn){runs} records{runs}
//! ```
//!
//! Each of the three columns has the width that its largest value in that group needs. A search for
//! an absent page reads the directory and one column of pages, and nothing else.

use std::hint::black_box;
use std::ops::Range;

use tidewell_types::{Lsn, PageNo};

use super::Chain;
use super::bits::{self, Column, GROUP_SIZE, column_words};

const HEADER_WORDS: usize = 4;

/// Consecutive versions of one page in one block.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// The page.
    pub page: PageNo,
    /// The position of its first version.
    pub first_lsn: Lsn,
    /// How many versions it has.
    pub records: u16,
    /// Whether the first of them is a base. No other is.
    pub is_base: bool,
    /// Whether it is the first run of its block.
    pub opens_block: bool,
}

/// A group's entry in the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    last_page: PageNo,
    first_word: u32,
    runs: u8,
    page_width: u8,
    lsn_width: u8,
    records_width: u8,
}

/// A view of one group. Its methods take the position of a run within the group.
#[derive(Clone, Copy)]
struct Group<'a> {
    entry: Entry,
    words: &'a [u64],
}

impl<'a> Group<'a> {
    fn runs(self) -> usize {
        self.entry.runs.into()
    }

    /// The column of `width` that follows the columns of the widths `before`.
    fn column(self, before: &[u8], width: u8) -> Column<'a> {
        let skipped: usize = before.iter().map(|&width| column_words(self.runs(), width)).sum();
        Column { words: &self.words[HEADER_WORDS + skipped..], width }
    }

    fn page(self, at: usize) -> PageNo {
        PageNo(self.entry.last_page.0 - self.column(&[], self.entry.page_width).get(at))
    }

    fn first_lsn(self, at: usize) -> Lsn {
        Lsn(self.words[0] + self.column(&[self.entry.page_width], self.entry.lsn_width).get(at))
    }

    fn records(self, runs: Range<usize>) -> u32 {
        let Entry { page_width, lsn_width, records_width, .. } = self.entry;
        let column = self.column(&[page_width, lsn_width], records_width);
        runs.map(|at| column.get(at) as u32).sum()
    }

    /// The last base among the runs up to and including `at`.
    fn last_base(self, at: usize) -> Option<usize> {
        at.checked_sub((self.words[1] << (63 - at)).leading_zeros() as usize)
    }

    fn block(self, at: usize) -> u32 {
        self.words[3] as u32 + (self.words[2] << (63 - at)).count_ones() - 1
    }
}

/// An immutable array of runs in order of page, of which the first opens a block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Runs {
    directory: Box<[Entry]>,
    words: Box<[u64]>,
    count: usize,
    /// The first and the last page are here so that a search begins without a cache miss.
    first_page: u64,
    last_page: u64,
}

impl Runs {
    pub fn count(&self) -> usize {
        self.count
    }

    /// A page's runs lie in the groups that end with that page, and in the next one.
    pub fn most_of_a_page(&self) -> usize {
        let by_page = self.directory.chunk_by(|left, right| left.last_page == right.last_page);
        self.count.min((by_page.map(<[Entry]>::len).max().unwrap_or(0) + 1) * GROUP_SIZE)
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.directory) + size_of_val(&*self.words)
    }

    #[inline]
    pub fn get(&self, run: usize) -> Run {
        let (group, at) = (self.group(run / GROUP_SIZE), run % GROUP_SIZE);
        Run {
            page: group.page(at),
            first_lsn: group.first_lsn(at),
            records: group.records(at..at + 1) as u16,
            is_base: group.words[1] >> at & 1 == 1,
            opens_block: group.words[2] >> at & 1 == 1,
        }
    }

    pub fn page(&self, run: usize) -> PageNo {
        self.group(run / GROUP_SIZE).page(run % GROUP_SIZE)
    }

    pub fn block(&self, run: usize) -> u32 {
        self.group(run / GROUP_SIZE).block(run % GROUP_SIZE)
    }

    pub fn first_lsn(&self, run: usize) -> Lsn {
        self.group(run / GROUP_SIZE).first_lsn(run % GROUP_SIZE)
    }

    fn group(&self, number: usize) -> Group<'_> {
        let entry = self.directory[number];
        Group { entry, words: &self.words[entry.first_word as usize..] }
    }

    /// The runs of `page` from its last base at or before `lsn`, or else from its first run.
    pub fn chain(&self, page: PageNo, lsn: Lsn) -> Option<Chain> {
        let first = self.first_from(page);
        if first == self.count || self.page(first) != page || self.first_lsn(first) > lsn {
            return None;
        }
        // Most pages have one run, but a hot one can have thousands.
        let mut newest = first;
        if first + 1 < self.count && self.page(first + 1) == page {
            newest = self.first_after(page, first / GROUP_SIZE) - 1;
            // Most reads are above the whole layer, and need no search by position.
            if self.first_lsn(newest) > lsn {
                newest = partition_point(first + 1..newest, |run| self.first_lsn(run) <= lsn) - 1;
            }
        }

        let (mut end, mut records) = (newest + 1, 0u32);
        loop {
            let (number, last) = ((end - 1) / GROUP_SIZE, (end - 1) % GROUP_SIZE);
            let (group, start) = (self.group(number), first.saturating_sub(number * GROUP_SIZE));
            let base = group.last_base(last).filter(|&at| at >= start);
            let oldest = base.unwrap_or(start);
            records = records.saturating_add(group.records(oldest..last + 1));
            end = number * GROUP_SIZE + oldest;
            if base.is_some() || end == first {
                let blocks = group.block(oldest)..self.block(newest) + 1;
                return Some(Chain { blocks, base: base.map(|at| group.first_lsn(at)), records });
            }
        }
    }

    pub fn may_change(&self, page: PageNo, after: Lsn, through: Lsn) -> bool {
        let runs = self.of_pages(page, page);
        let end = partition_point(runs.clone(), |run| self.first_lsn(run) <= through);
        (runs.start..end).next_back().is_some_and(|newest| {
            let (group, at) = (self.group(newest / GROUP_SIZE), newest % GROUP_SIZE);
            group.first_lsn(at) > after || group.records(at..at + 1) > 1
        })
    }

    /// The runs of the pages from `first` to `last`, both included.
    pub fn of_pages(&self, first: PageNo, last: PageNo) -> Range<usize> {
        self.first_from(first)..self.first_after(last, 0)
    }

    /// The first run of `page` or of a later page. Pages tend to be spread evenly, so a guess
    /// spares most of a binary search's cache misses.
    fn first_from(&self, page: PageNo) -> usize {
        let spread = (self.last_page - self.first_page) as f64 + 1.0;
        let along = page.0.saturating_sub(self.first_page) as f64 / spread;
        self.search((along * self.count as f64) as usize / GROUP_SIZE, |other| other < page)
    }

    /// The first run of a page after `page`, which is probably near the group `guess`.
    fn first_after(&self, page: PageNo, guess: usize) -> usize {
        self.search(guess, |other| other <= page)
    }

    /// The first run whose page is not `before`, by exponential search from the group `guess`.
    fn search(&self, guess: usize, before: impl Fn(PageNo) -> bool) -> usize {
        let directory = &self.directory[..];
        let guess = guess.min(directory.len());
        let (mut start, mut end, mut step) = (guess, guess, 4);
        while start > 0 && !before(directory[start - 1].last_page) {
            (start, end, step) = (start.saturating_sub(step), start, 4 * step);
        }
        while end < directory.len() && before(directory[end].last_page) {
            (start, end, step) = (end, directory.len().min(end + step), 4 * step);
        }
        let number = start + directory[start..end].partition_point(|it| before(it.last_page));
        if number == directory.len() {
            return self.count;
        }
        let group = self.group(number);
        number * GROUP_SIZE + partition_point(0..group.runs() - 1, |at| before(group.page(at)))
    }
}

/// The first index in `range` that is not `before`, as in [`slice::partition_point`].
fn partition_point(range: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut candidates) = (range.start, range.len() + 1);
    while candidates > 1 {
        let half = candidates / 2;
        if before(start + half - 1) {
            // `black_box` keeps this a branch. With cold caches that beats a conditional move,
            // because the processor speculates past a branch and overlaps the cache misses.
            start += black_box(half);
        }
        candidates -= half;
    }
    start
}

/// Takes runs in order of page, and packs them a group at a time.
#[derive(Default)]
pub struct RunsBuilder {
    directory: Vec<Entry>,
    words: Vec<u64>,
    unpacked: Vec<Run>,
    first_page: Option<PageNo>,
    blocks_opened: u64,
}

impl RunsBuilder {
    /// Makes room for `runs` runs that take `stored_bytes` in the file, which is about what they
    /// take here.
    pub fn with_capacity(runs: usize, stored_bytes: usize) -> Self {
        RunsBuilder {
            directory: Vec::with_capacity(runs.div_ceil(GROUP_SIZE)),
            words: Vec::with_capacity(stored_bytes / size_of::<u64>() + HEADER_WORDS),
            unpacked: Vec::with_capacity(runs.min(GROUP_SIZE)),
            ..Self::default()
        }
    }

    pub fn count(&self) -> usize {
        self.directory.len() * GROUP_SIZE + self.unpacked.len()
    }

    #[inline]
    pub fn push(&mut self, run: Run) {
        self.unpacked.push(run);
        if self.unpacked.len() == GROUP_SIZE {
            self.pack_group();
        }
    }

    pub fn finish(mut self) -> Runs {
        let count = self.count();
        self.pack_group();
        Runs {
            directory: self.directory[..].into(),
            words: bits::finish(&self.words),
            count,
            first_page: self.first_page.map_or(0, |page| page.0),
            last_page: self.directory.last().map_or(0, |entry| entry.last_page.0),
        }
    }

    fn pack_group(&mut self) {
        let (runs, words) = (&self.unpacked[..], &mut self.words);
        let Some(&Run { page: last_page, .. }) = runs.last() else { return };
        self.first_page.get_or_insert(runs[0].page);
        let (mut least_lsn, mut bases, mut opens) = (u64::MAX, 0, 0);
        for run in runs.iter().rev() {
            least_lsn = least_lsn.min(run.first_lsn.0);
            bases = bases << 1 | u64::from(run.is_base);
            opens = opens << 1 | u64::from(run.opens_block);
        }
        let first_word = bits::next_word(words);
        words.extend::<[u64; HEADER_WORDS]>([least_lsn, bases, opens, self.blocks_opened]);
        self.blocks_opened += u64::from(opens.count_ones());
        self.directory.push(Entry {
            last_page,
            first_word,
            runs: runs.len() as u8,
            page_width: bits::pack(words, runs.iter().map(|run| last_page.0 - run.page.0)),
            lsn_width: bits::pack(words, runs.iter().map(|run| run.first_lsn.0 - least_lsn)),
            records_width: bits::pack(words, runs.iter().map(|run| run.records.into())),
        });
        self.unpacked.clear();
    }
}
