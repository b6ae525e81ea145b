//! How much of one page's history a merge may bring together.
//!
//! One page's versions are never divided among the layers of a stratum, so nothing else bounds the
//! size of a layer or of its table.
//!
//! The index has no count of runs. A layer that this process has neither written nor scanned counts
//! for none, so a merge of such layers checks again once it has read their tables.

use tidewell_layer::Stratum;

/// S3 takes 10,000 parts, which is 78 GiB. So a merge brings at most this much together for one page,
/// and its cuts add at most as much again.
pub const MAX_PAGE_HISTORY_BYTES: u64 = 32 << 30;
/// The same for the runs of a table, which is built and decoded whole. So many take about 8 MB.
pub const MAX_PAGE_RUNS: u64 = 1 << 18;

/// False if one page might have too much history in `deltas` for a layer. In each stratum that history
/// lies in one layer, whose mask has the page's bit.
pub fn fits(deltas: &[&Stratum]) -> bool {
    let fits_at = |bit: u32| {
        let largest = |stratum: &&Stratum| {
            let layers = stratum.tiles().iter().map(|tile| &tile.layer);
            layers.filter(|it| it.mask.0 >> bit & 1 == 1).map(|it| it.bytes).max()
        };
        deltas.iter().filter_map(largest).sum::<u64>() <= MAX_PAGE_HISTORY_BYTES
    };
    let bytes: u64 = deltas.iter().map(|it| it.bytes()).sum();
    page_runs(deltas) <= MAX_PAGE_RUNS
        && (bytes <= MAX_PAGE_HISTORY_BYTES || (0..u64::BITS).all(fits_at))
}

/// Whether it may have so much of one page's history that only images can cover it. Any two strata that
/// are not full can be merged.
pub fn is_full(stratum: &Stratum) -> bool {
    page_runs(&[stratum]) > MAX_PAGE_RUNS / 2
        || stratum.tiles().iter().any(|it| it.layer.bytes > MAX_PAGE_HISTORY_BYTES / 2)
}

/// The most runs that one page is known to have in each of `strata`, added up.
pub fn page_runs(strata: &[&Stratum]) -> u64 {
    let most = |it: &&Stratum| it.tiles().iter().map(|tile| tile.layer.page_runs.get()).max();
    strata.iter().filter_map(most).map(u64::from).sum()
}
