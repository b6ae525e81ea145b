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
pub fn read_cached(
    reader: &Reader,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let apply = |version: Version| version.record.apply(&*reader.context.redo, out).ok();
    let built = visit_cached(view, (page, lsn), true, slice, apply)?;
    Some(count_hit(reader, view, (page, lsn), &built, slice))
}

/// As [`read_cached`], but it writes a [packed page](super::packed) to `out`, if that may be sent.
pub fn copy_cached(
    reader: &Reader,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let mut answer = PackedAnswer::new(view, out);
    let built = visit_cached(view, (page, lsn), true, slice, |version| answer.push(version))?;
    answer.finish();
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
    visit_cached(view, (page, lsn), false, slice, |version| version.record.apply(redo, out).ok())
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

/// Shows `visit` the page's chain, base first. `None` if memory lacks a part of it, or `visit` gives up.
fn visit_cached(
    view: &View,
    (page, lsn): (PageNo, Lsn),
    is_hit: bool,
    slice: &TimeSlice,
    mut visit: impl FnMut(Version) -> Option<()>,
) -> Option<Built> {
    let tails = view.tails_for(lsn)?;
    let build = |CachedBase { packed, changed_at, proven_through }: CachedBase| {
        let chains = recent_chains(view, page, changed_at..lsn)?;
        let mut built = Built { layers: chains.len(), is_proven: true, ..Built::default() };
        let mut visit = |version: Version| {
            built.changed_at = version.lsn;
            built.records += 1;
            // A miss will cache a base that spares later reads this chain.
            if is_hit && built.records as usize > MAX_CHAIN {
                return Err(());
            }
            visit(version).ok_or(())
        };
        if !chains.last().is_some_and(|(_, chain)| chain.has_base) {
            let tail = tails.of(page).ok().filter(|tail| tail.anchor <= changed_at)?;
            built.is_proven = proven_through >= tails.start().max(changed_at).max(Lsn(1));
            built.layers += 1;
            visit(Version { page, lsn: changed_at, record: Record::PackedBase(packed) }).ok()?;
            tail.visit(page, changed_at..lsn, &mut visit).ok()?;
        }
        for (layer, chain) in chains.iter().rev() {
            layer.visit(page, &chain.versions, &mut visit).ok()?;
        }
        slice.charge(built.records as usize - 1);
        Some(built)
    };
    view.page_cache.as_ref()?.with_base(page, lsn, is_hit, build)?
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
