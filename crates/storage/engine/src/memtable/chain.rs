//! Finds and shows the versions of a page in a memtable. Nothing here takes a lock.

use std::ops::Range;

use smallvec::SmallVec;
use tidewell_layer::Version;
use tidewell_resources::PrefetchBatch;
use tidewell_types::{Lsn, Page, PageNo, Redo};

use super::segment::Segment;
use super::{LONG_CHAIN, Memtable, Slot, VersionList};
use crate::audit::Origin;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};

/// A longer chain is not collected or applied in one step. There is such a chain only while its
/// cuts are waiting, for the store or for the end of a very large entry.
const MAX_SHORT_CHAIN: usize = RECORDS_PER_SLICE / 4;
/// Waiting for memory would be most of the work, so each step of it is asked for this far ahead.
const PAGES_AHEAD: usize = 3;
/// Looking at a segment costs about as much as applying this many records.
const SEGMENT_WORK: usize = 4;

/// Some versions of one page, oldest first.
pub type Versions<'a> = SmallVec<[Slot<'a>; 8]>;

/// The versions of one page that a read needs from one memtable.
pub struct MemtableChain<'a> {
    pub versions: Versions<'a>,
    pub has_base: bool,
}

/// A chain has more than [`MAX_SHORT_CHAIN`] versions in one memtable.
pub struct ChainTooLong;

/// A chain of any length, which is applied one run of a few hundred versions at a time.
pub struct LongChain<'a> {
    /// Newest first.
    pub runs: Vec<Run<'a>>,
    pub has_base: bool,
}

/// The versions of one segment up to a position.
#[derive(Clone, Copy)]
pub struct Run<'a>(Segment<'a>, Lsn);

/// The runs of one page, newest first.
pub type Runs<'a> = SmallVec<[Run<'a>; 16]>;

impl<'a> Run<'a> {
    /// The start of its memtable.
    pub fn layer_start(self) -> Lsn {
        self.0.start
    }

    /// Its versions, oldest first.
    #[inline]
    pub fn slots(self) -> impl Iterator<Item = Slot<'a>> {
        self.0.slots().take_while(move |slot| slot.lsn <= self.1)
    }
}

impl LongChain<'_> {
    pub fn records(&self) -> u32 {
        self.runs.iter().map(|run| run.slots().count() as u32).sum()
    }
}

/// Brings a page's chain into the processor's cache. Each step needs what the one before has asked for.
pub struct ChainPrefetch<'a> {
    memtable: &'a Memtable,
    page: PageNo,
    lsn: Lsn,
    asked_for: AskedFor<'a>,
}

enum AskedFor<'a> {
    Nothing,
    Directory,
    Entry,
    NewestSegment(VersionList<'a>),
}

impl<'a> ChainPrefetch<'a> {
    pub fn new(memtable: &'a Memtable, page: PageNo, lsn: Lsn) -> ChainPrefetch<'a> {
        ChainPrefetch { memtable, page, lsn, asked_for: AskedFor::Nothing }
    }

    /// False if this step was the last.
    #[inline]
    pub fn step(&mut self, batch: &mut PrefetchBatch) -> bool {
        let Memtable { directory, start, .. } = self.memtable;
        let list = match self.asked_for {
            AskedFor::Nothing => {
                batch.add(&**directory.load());
                self.asked_for = AskedFor::Directory;
                return true;
            }
            AskedFor::Directory => {
                batch.add(directory.load().home_entry(self.page));
                self.asked_for = AskedFor::Entry;
                return true;
            }
            AskedFor::Entry => self.memtable.history(self.page),
            AskedFor::NewestSegment(list) => {
                let is_first = |it: Segment| it.begins_with_base() && it.first_lsn() <= self.lsn;
                if list.newest(*start).is_some_and(is_first) {
                    list.add_long_to(batch);
                    return false;
                }
                list.older()
            }
        };
        list.add_to(batch);
        self.asked_for = AskedFor::NewestSegment(list);
        !list.is_empty()
    }
}

impl Memtable {
    /// What it has of `page` above `after` and up to `lsn`, from its last base on.
    #[cfg(test)]
    pub fn chain(&self, page: PageNo, after: Lsn, lsn: Lsn) -> Option<MemtableChain<'_>> {
        self.chain_of_at_most(usize::MAX, self.history(page), after, lsn).ok()?
    }

    /// What it has of `page` above `after` and up to `lsn`, from its last base on. It gives up on a
    /// chain that needs [`Memtable::long_chain`].
    #[inline]
    pub fn short_chain(
        &self,
        page: PageNo,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain<'_>>, ChainTooLong> {
        self.short_chain_in(self.history(page), after, lsn)
    }

    /// The same for one of its [pages](Memtable::pages).
    #[inline]
    pub fn short_chain_in<'a>(
        &self,
        history: VersionList<'a>,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain<'a>>, ChainTooLong> {
        if history.is_empty() {
            return Ok(None);
        }
        self.chain_of_at_most(MAX_SHORT_CHAIN, history, after, lsn)
    }

    /// What it has of `page` up to `lsn`, from its last base on, however much that is.
    pub async fn long_chain(&self, page: PageNo, lsn: Lsn, slice: &TimeSlice) -> LongChain<'_> {
        let mut chain = LongChain { runs: Vec::new(), has_base: false };
        let mut list = self.history(page).up_to(self.start, lsn);
        while let Some(segment) = list.newest(self.start).filter(|_| !chain.has_base) {
            chain.has_base = segment.begins_with_base();
            chain.runs.push(Run(segment, lsn));
            slice.spend(SEGMENT_WORK).await;
            list = list.older();
        }
        chain
    }

    /// Adds the runs that have versions of `page` in `stretch`, from its last base there on, and tells
    /// whether there is such a base. The last run may begin before the stretch. No record is parsed.
    #[inline]
    pub fn find_runs<'a>(
        &'a self,
        page: PageNo,
        stretch: Range<Lsn>,
        runs: &mut Runs<'a>,
    ) -> Result<bool, ChainTooLong> {
        self.find_runs_in(self.history(page), stretch, MAX_SHORT_CHAIN / 2, runs)
    }

    fn find_runs_in<'a>(
        &self,
        history: VersionList<'a>,
        Range { start: after, end: lsn }: Range<Lsn>,
        most_runs: usize,
        runs: &mut Runs<'a>,
    ) -> Result<bool, ChainTooLong> {
        let mut list = history.up_to(self.start, lsn);
        while let Some(segment) = list.newest(self.start) {
            runs.push(Run(segment, lsn));
            if segment.first_lsn() <= after {
                break;
            } else if segment.begins_with_base() {
                list.prefetch_long();
                return Ok(true);
            } else if runs.len() > most_runs {
                return Err(ChainTooLong);
            }
            list = list.older();
            list.prefetch();
        }
        Ok(false)
    }

    fn chain_of_at_most<'a>(
        &self,
        most_versions: usize,
        history: VersionList<'a>,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Option<MemtableChain<'a>>, ChainTooLong> {
        let mut runs = Runs::new();
        let has_base = self.find_runs_in(history, after..lsn, most_versions / 2, &mut runs)?;
        let mut chain = MemtableChain { versions: Versions::new(), has_base };
        for run in runs.iter().rev() {
            for slot in run.slots().filter(|slot| slot.lsn > after) {
                if chain.versions.len() == chain.versions.capacity() {
                    chain.versions.reserve(LONG_CHAIN.into());
                }
                chain.versions.push(slot);
            }
            if chain.versions.len() > most_versions {
                return Err(ChainTooLong);
            }
        }
        Ok((!chain.versions.is_empty()).then_some(chain))
    }

    /// Applies some versions of `page` to `out`, and returns the position of the last.
    pub fn apply(&self, redo: &dyn Redo, page: PageNo, versions: &[Slot], out: &mut Page) -> Lsn {
        let applied = self.visit(page, versions, |version| version.record.apply(redo, out));
        applied.expect("ingest checked these records");
        versions.last().expect("a chain is not empty").lsn
    }

    /// Shows `visit` some versions of `page`, until it fails.
    #[inline]
    pub fn visit<E>(
        &self,
        page: PageNo,
        versions: &[Slot],
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        let show = |slot: &Slot| slot.with(|record| visit(Version { page, lsn: slot.lsn, record }));
        versions.iter().try_for_each(show)
    }

    /// The versions of one run.
    pub fn versions<'a>(&self, run: Run<'a>) -> Versions<'a> {
        run.slots().collect()
    }

    /// Shows `visit` each version in the newest segment of `list`, whether it is a base, and its origin.
    #[inline]
    pub fn visit_segment(
        &self,
        page: PageNo,
        list: VersionList,
        mut visit: impl FnMut(Version, bool, Origin),
    ) {
        let Some(segment) = list.newest(self.start) else { return };
        let mut origin = if segment.begins_with_cut() { Origin::Cut } else { Origin::Input };
        for slot in segment.slots() {
            let (lsn, is_base) = (slot.lsn, slot.is_base());
            slot.with(|record| visit(Version { page, lsn, record }, is_base, origin));
            origin = Origin::Input;
        }
    }

    /// The base that the chain of `page` at `lsn` begins with, if it has that nearby. No record is parsed.
    pub fn last_base(&self, page: PageNo, lsn: Lsn) -> Option<Slot<'_>> {
        let lists = std::iter::successors(Some(self.history(page).up_to(self.start, lsn)), |it| {
            Some(it.older())
        });
        let mut segments =
            lists.take(MAX_SHORT_CHAIN / 2).map_while(|list| list.newest(self.start));
        segments.find(|it| it.begins_with_base())?.slots().next()
    }

    /// Whether the last version of `page` up to `lsn` is a base.
    pub fn ends_with_base(&self, page: PageNo, lsn: Lsn) -> bool {
        let newest = self.history(page).up_to(self.start, lsn).newest(self.start);
        newest.is_some_and(|it| it.begins_with_base() && Run(it, lsn).slots().nth(1).is_none())
    }

    /// Whether one of its [pages](Memtable::pages) has a cut at `lsn`, which is a base that follows a
    /// record of the same position.
    pub fn has_cut_at(&self, history: VersionList, lsn: Lsn) -> bool {
        let list = history.up_to(self.start, lsn);
        list.newest(self.start).is_some_and(Segment::begins_with_base)
            && list.older().newest(self.start).is_some_and(|older| older.last_lsn() == lsn)
    }

    /// The position of the newest version of one of its [pages](Memtable::pages).
    pub fn last_change(&self, history: VersionList) -> Lsn {
        history.newest(self.start).expect("the page has a version").last_lsn()
    }

    /// Hints at the records of the [pages](Memtable::pages) that follow the one that is about to be
    /// visited, which is the first of these. Each gets a segment nearer at each call.
    pub fn prefetch_after(&self, pages: &[(PageNo, VersionList)]) {
        const STEPS: usize = 4;
        for step in 0..STEPS {
            let Some(&(_, history)) = pages.get((STEPS - step) * PAGES_AHEAD) else { continue };
            (0..step).fold(history, |list, _| list.older()).prefetch();
        }
    }
}
