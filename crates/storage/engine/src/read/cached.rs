//! Builds a page from memory alone: its cached base, its tail, and the recent memtables.
//!
//! [`retire`](crate::write::retire) says why those three are all of the page.

use std::ops::Range;

use tidewell_cache::{CachedBase, PageCache, Stamp};
use tidewell_layer::Version;
use tidewell_types::{Lsn, Page, PageNo, Record, Redo};

use super::packed::PackedAnswer;
use super::{MAX_CHAIN, Read};
use crate::memtable::Runs;
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::tails::{Tail, Tails};

/// One in this many reads of cached pages is counted for the files that it would have needed.
const HIT_SAMPLE: u64 = 251;

/// What a page was built from.
#[derive(Default)]
pub struct Built {
    /// The position of its last change.
    pub changed_at: Lsn,
    /// Whether it may become durable: no reader has computed its base, and the positions alone show
    /// that no change lies between that base and its records.
    pub is_proven: bool,
    /// The cached base and the tail count as one.
    layers: usize,
    records: u32,
}

/// Builds `page` in `out` as of `lsn`, which `view` must cover, if a base for that is cached. It gives
/// up on a page whose chain is longer than [`MAX_CHAIN`].
///
/// If it is given `is_packed`, it may write a [packed page](super::packed) instead, and then sets that flag.
pub fn read_cached(
    reader: &Reader,
    view: &View,
    (page, lsn): (PageNo, Lsn),
    out: &mut Page,
    is_packed: Option<&mut bool>,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let mut recent = Runs::new();
    let changed_at = view.page_cache.as_ref()?.record_hit(page, lsn)?;
    let chain = CachedChain::find(view, page, changed_at..lsn, &mut recent)?;
    let copied = is_packed.and_then(|flag| chain.copy(view, out, slice).inspect(|_| *flag = true));
    // If the chain is too long, a miss will cache a base that spares later reads.
    let built = copied.or_else(|| chain.apply(&*reader.context.redo, MAX_CHAIN, out, slice))?;
    Some(count_hit(reader, view, (page, lsn), &built, slice))
}

/// As [`read_cached`], but leaves no trace in any cache.
pub fn peek_cached(
    redo: &dyn Redo,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<Built> {
    let mut recent = Runs::new();
    let changed_at = view.page_cache.as_ref()?.changed_at(page).filter(|&at| at <= lsn)?;
    let chain = CachedChain::find(view, page, changed_at..lsn, &mut recent)?;
    chain.apply(redo, RECORDS_PER_SLICE, out, slice)
}

fn count_hit(
    Reader { context, .. }: &Reader,
    view: &View,
    (page, lsn): (PageNo, Lsn),
    &Built { layers, records, .. }: &Built,
    slice: &TimeSlice,
) -> ReadStats {
    if context.metrics.reads.record_page_cache_hit().is_multiple_of(HIT_SAMPLE) {
        Read::new(context, page, lsn, slice).record_use_of_files(view);
    }
    ReadStats { layers, files: 0, records, waited_on_store: false, uncut_at: None }
}

/// All that memory has of a page up to a position.
struct CachedChain<'a, 'view> {
    page: PageNo,
    /// From the last change of the base that was cached when the chain was found, to that position.
    stretch: Range<Lsn>,
    /// Where the base and the tail are, unless a memtable has a later base.
    beneath: Option<(&'view PageCache, &'view Tails)>,
    recent: &'a Runs<'view>,
}

impl<'a, 'view> CachedChain<'a, 'view> {
    /// The search goes down from the end, so its cost does not grow with the memtables that are kept
    /// for late reads.
    fn find(
        view: &'view View,
        page: PageNo,
        stretch: Range<Lsn>,
        recent: &'a mut Runs<'view>,
    ) -> Option<Self> {
let _t = tidewell_resources::x::T::new(32);
        let mut beneath = Some((view.page_cache.as_ref()?, view.tails_for(stretch.end)?));
        for layer in view.recent_below(stretch.end) {
            if layer.find_runs(page, stretch.clone(), recent).ok()? {
                beneath = None;
                break;
            }
        }
        tidewell_resources::x::add(6, beneath.is_none() as u64); tidewell_resources::x::add(7, recent.len() as u64);
        Some(CachedChain { page, stretch, beneath, recent })
    }

    /// Writes it to `out` as a packed page, if it may be sent as one.
    fn copy(&self, view: &View, out: &mut Page, slice: &TimeSlice) -> Option<Built> {
let _t = tidewell_resources::x::T::new(33);
        let mut answer = PackedAnswer::new(view, out);
        let stamp = match self.beneath {
            Some((bases, _)) => Some(answer.copy_base(bases, self.page, self.stretch.end)?),
            None => None,
        };
        let built = self.visit_above(stamp, MAX_CHAIN, slice, |version| answer.push(version))?;
        answer.finish();
        Some(built)
    }

    /// Builds the page in `out`.
    fn apply(
        &self,
        redo: &dyn Redo,
        most_records: usize,
        out: &mut Page,
        slice: &TimeSlice,
    ) -> Option<Built> {
let _t = tidewell_resources::x::T::new(34);
        let unpack = |base: CachedBase| {
            Record::PackedBase(base.packed).apply(redo, out).ok().map(|()| base.stamp())
        };
        let stamp = match self.beneath {
            Some((bases, _)) => Some(bases.with_base(self.page, self.stretch.end, unpack)??),
            None => None,
        };
        self.visit_above(stamp, most_records, slice, |it| it.record.apply(redo, out).ok())
    }

    /// Shows `visit` the versions above the cached base that has this `stamp`, or else those from the
    /// memtable's base on. `None` if memory lacks some, if they are too many, or if `visit` gives up.
    fn visit_above(
        &self,
        stamp: Option<Stamp>,
        most_records: usize,
        slice: &TimeSlice,
        mut visit: impl FnMut(Version) -> Option<()>,
    ) -> Option<Built> {
        let (page, Range { start: mut after, end: lsn }) = (self.page, self.stretch.clone());
        let (mut built, mut tail) =
            (Built { is_proven: true, ..Built::default() }, Tail::default());
        if let Some(((_, tails), Stamp { changed_at, proven_through })) = self.beneath.zip(stamp) {
            // The base may have been replaced since the runs were found. They suffice for a later one.
            after = Some(changed_at).filter(|&at| at >= after)?;
            tail = tails.of(page).ok().filter(|tail| tail.anchor <= changed_at)?;
            let is_proven = proven_through >= tails.start().max(changed_at).max(Lsn(1));
            built = Built { changed_at, is_proven, layers: 1, records: 1 };
        }
        let mut visit = |version: Version| {
            built.changed_at = version.lsn;
            built.records += 1;
            if built.records as usize > most_records {
                return Err(());
            }
            visit(version).ok_or(())
        };
        tail.visit(page, after..lsn, &mut visit).ok()?;
        let mut last_layer = None;
        for run in self.recent.iter().rev() {
            for slot in run.slots().filter(|slot| slot.lsn > after) {
                let start = run.layer_start();
                built.layers += usize::from(last_layer.replace(start) != Some(start));
                slot.with(|record| visit(Version { page, lsn: slot.lsn, record })).ok()?;
            }
        }
        slice.charge(built.records as usize - 1);
        Some(built)
    }
}
