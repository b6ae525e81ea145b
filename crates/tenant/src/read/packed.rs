//! Copies a cached page as it is stored, for a client that unpacks the base and applies the records.

use tidewell_types::{Lsn, PackedPageWriter, Page, PageNo};

use super::{ReadStats, least_records_for_refresh, refresh_lot, sample_hit};
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// As [`read_cached`](super::read_cached), but it writes a packed page to `out`. It also gives up if that
/// would be longer than the page, or if `read_cached` would refresh the cached page.
pub fn copy_cached(
    attachment: &Attachment,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let mut packed = PackedPageWriter::new(out);
    let found = view.page_cache.as_ref()?.copy(page, lsn, &mut packed)?;
    let mode = *MODE;
    let only_base = mode == 0 || (mode == 2 && !found.is_slow_to_pack);
    if only_base && found.has_records {
        return None;
    }
    let watermark = attachment.watermark.get();
    let least_records = least_records_for_refresh(refresh_lot(page, lsn), &found);
    let (mut stats, mut settled) = (ReadStats { layers: 1, records: 1, waited_on_store: false }, 0);
    for layer in view.recent.iter().take_while(|layer| layer.start() < lsn) {
        let Some(chain) = layer.short_chain(page, found.changed_at, lsn).ok()? else { continue };
        slice.charge(chain.versions.len());
        settled += chain.versions.partition_point(|version| version.lsn <= watermark) as u64;
        if settled > least_records || only_base {
            return None;
        }
        layer.visit(page, &chain.versions, |version| packed.push(version.record)).ok()?;
        if chain.has_base {
            (stats.layers, stats.records) = (0, 0);
        }
        stats.layers += 1;
        stats.records += chain.versions.len() as u32;
    }
    packed.finish();
    sample_hit(&attachment.context, view, page, lsn, slice);
    Some(stats)
}

/// Which of the designs under comparison runs. 0 never sends records, 1 always does, and 2 sends them only
/// above a base that took LZ4.
static MODE: std::sync::LazyLock<u8> = std::sync::LazyLock::new(|| {
    std::env::var("PACKED_PAGES_DESIGN").map_or(1, |mode| mode.parse().unwrap_or(1))
});
