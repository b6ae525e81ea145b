//! Builds a page from memory alone: its cached base, its tail, and the recent memtables.
//!
//! [`retire`](crate::write::retire) says why those three are all of the page.

use std::ops::Range;

use smallvec::SmallVec;
use tidewell_cache::CachedBase;
use tidewell_layer::Version;
use tidewell_types::{Lsn, Page, PageNo, Record, Redo};

use super::packed::PackedAnswer;
use super::{MAX_CHAIN, Read};
use crate::memtable::{Memtable, MemtableChain};
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::tails::Tail;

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
    let built = with_cached_chain(view, (page, lsn), true, |chain| {
        if let Some(is_packed) = is_packed {
            let mut answer = PackedAnswer::new(view, out);
            if let Some(built) = chain.visit(MAX_CHAIN, slice, |version| answer.push(version)) {
                answer.finish();
                *is_packed = true;
                return Some(built);
            }
        }
        // If the chain is too long, a miss will cache a base that spares later reads.
        chain.visit(MAX_CHAIN, slice, |it| it.record.apply(&*reader.context.redo, out).ok())
    })?;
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
    with_cached_chain(view, (page, lsn), false, |chain| {
        chain.visit(usize::MAX, slice, |version| version.record.apply(redo, out).ok())
    })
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
    lsn: Lsn,
    /// The cached base and the tail above it, unless a memtable has a later base.
    beneath: Option<(CachedBase<'a>, Tail<'a>)>,
    is_proven: bool,
    /// Newest first.
    recent: &'a [(&'view Memtable, MemtableChain<'view>)],
}

/// Shows `look` the page's chain, unless memory lacks a part of it.
fn with_cached_chain(
    view: &View,
    (page, lsn): (PageNo, Lsn),
    is_hit: bool,
    look: impl FnOnce(CachedChain) -> Option<Built>,
) -> Option<Built> {
    let tails = view.tails_for(lsn)?;
    let with_base = |base @ CachedBase { changed_at, proven_through, .. }: CachedBase| {
        let recent = &recent_chains(view, page, changed_at..lsn)?;
        if recent.last().is_some_and(|(_, chain)| chain.has_base) {
            return look(CachedChain { page, lsn, beneath: None, is_proven: true, recent });
        }
        let tail = tails.of(page).ok().filter(|tail| tail.anchor <= changed_at)?;
        let is_proven = proven_through >= tails.start().max(changed_at).max(Lsn(1));
        look(CachedChain { page, lsn, beneath: Some((base, tail)), is_proven, recent })
    };
    view.page_cache.as_ref()?.with_base(page, lsn, is_hit, with_base)?
}

impl CachedChain<'_, '_> {
    /// Shows `visit` its versions, base first. `None` if it has too many, or `visit` gives up.
    fn visit(
        &self,
        most_records: usize,
        slice: &TimeSlice,
        mut visit: impl FnMut(Version) -> Option<()>,
    ) -> Option<Built> {
        let CachedChain { page, lsn, beneath, is_proven, recent } = *self;
        let layers = recent.len() + usize::from(beneath.is_some());
        let mut built = Built { layers, is_proven, ..Built::default() };
        let mut visit = |version: Version| {
            built.changed_at = version.lsn;
            built.records += 1;
            if built.records as usize > most_records {
                return Err(());
            }
            visit(version).ok_or(())
        };
        if let Some((CachedBase { packed, changed_at, .. }, tail)) = beneath {
            visit(Version { page, lsn: changed_at, record: Record::PackedBase(packed) }).ok()?;
            tail.visit(page, changed_at..lsn, &mut visit).ok()?;
        }
        for (layer, chain) in recent.iter().rev() {
            layer.visit(page, &chain.versions, &mut visit).ok()?;
        }
        slice.charge(built.records as usize - 1);
        Some(built)
    }
}

/// What the recent memtables have for `page` in `stretch`, from its last base on and newest first.
/// `None` if that is too much. The search goes down from the end, so its cost does not grow with the
/// memtables that are kept for late reads.
fn recent_chains(
    view: &View,
    page: PageNo,
    stretch: Range<Lsn>,
) -> Option<SmallVec<[(&Memtable, MemtableChain<'_>); 2]>> {
    let mut chains = SmallVec::new();
    let mut records = 0;
    for layer in view.recent_below(stretch.end) {
        let Some(chain) = layer.short_chain(page, stretch.start, stretch.end).ok()? else {
            continue;
        };
        if records >= RECORDS_PER_SLICE {
            return None;
        }
        records += chain.versions.len();
        let has_base = chain.has_base;
        chains.push((layer, chain));
        if has_base {
            break;
        }
    }
    Some(chains)
}
