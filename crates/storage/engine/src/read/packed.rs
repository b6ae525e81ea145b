//! Copies a cached page as it is stored, for a client that unpacks the base and applies the records.

use tidewell_layer::Version;
use tidewell_types::{Lsn, PackedPageWriter, Page, PageNo, Record};

use super::{ReadStats, RecentChains, least_records_for_refresh, refresh_lot, sample_hit};
use crate::shared::time_slice::TimeSlice;
use crate::state::reader::Reader;
use crate::state::view::View;

/// As [`read_cached`](super::read_cached), but it writes a packed page to `out`. It leaves four more
/// cases to `read_cached`:
///
/// - The packed page would be longer than the page.
/// - `read_cached` would refresh the cached page, which keeps later packed pages short.
/// - The base was replaced at or below the horizon. A client could read that version out of the answer.
/// - Two records in the memtables share a position. The answer would show the middle of their entry.
pub fn copy_cached(
    reader: &Reader,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let mut packed = PackedPageWriter::new(out);
    let found = view.page_cache.as_ref()?.copy(page, lsn, &mut packed)?;
    let mut first_record_lsn = found.first_record_lsn;
    let (mut last_lsn, mut splits_an_entry) = (found.changed_at, false);
    let mut push = |Version { lsn, record, .. }: Version| {
        (first_record_lsn, splits_an_entry) = match record {
            Record::PackedBase(_) => (None, false),
            Record::Plain(_) => {
                (first_record_lsn.or(Some(lsn)), splits_an_entry || lsn == last_lsn)
            }
        };
        last_lsn = lsn;
        packed.push(record)
    };
    let watermark = reader.watermark.get();
    let least_records = least_records_for_refresh(refresh_lot(page, lsn), &found);
    let chains = RecentChains::find(view, page, found.changed_at..lsn, slice)?;
    if chains.records_up_to(watermark) > least_records {
        return None;
    }
    for (layer, chain) in &chains.0 {
        layer.visit(page, &chain.versions, &mut push).ok()?;
    }
    if splits_an_entry || first_record_lsn.is_some_and(|first| first <= view.horizon) {
        return None;
    }
    packed.finish();
    sample_hit(&reader.context, view, page, lsn, slice);
    Some(chains.stats())
}
