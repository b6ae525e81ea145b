//! A tenant's layers as an operator sees them, with those that are on their way out of the store.
//!
//! A report is a copy. Holding one keeps nothing from being deleted.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use foldhash::HashSet;
use parking_lot::Mutex;
use tidewell_layer::{Layer, Stratum, StratumKind};
use tidewell_remote::Dropped;
use tidewell_types::{Lsn, PageNo};

use crate::state::attachment::Attachment;

/// While the store refuses deletions, only the layers of this many commits are shown.
const MOST_LEAVING_COMMITS: usize = 8;

/// One layer in its place.
#[derive(Clone, Debug)]
pub struct LayerReport {
    /// The layer.
    pub layer: Layer,
    /// Whether it holds deltas or images.
    pub kind: StratumKind,
    /// The pages that it covers.
    pub pages: RangeInclusive<PageNo>,
    /// The start of its stratum.
    pub start: Lsn,
    /// The end of its stratum.
    pub end: Lsn,
    /// How much of it is on the disk.
    pub local_bytes: u64,
    /// How much of it is being downloaded.
    pub fetching_bytes: u64,
    /// Whether the index names it.
    pub durable: bool,
}

/// The layers of `strata`, as if they were nowhere.
pub fn outline<'a>(strata: impl IntoIterator<Item = &'a Stratum>) -> Vec<LayerReport> {
    let reports = strata.into_iter().flat_map(|stratum| {
        stratum.spans().map(|(pages, layer)| LayerReport {
            layer: Layer::clone(layer),
            kind: stratum.kind(),
            pages,
            start: stratum.start(),
            end: stratum.end(),
            local_bytes: 0,
            fetching_bytes: 0,
            durable: false,
        })
    });
    reports.collect()
}

pub fn current(attachment: &Attachment) -> Vec<LayerReport> {
    let (view, cache) = (attachment.view.load_full(), &attachment.context.cache);
    let mut reports = outline(view.strata());
    for report in &mut reports {
        report.local_bytes = cache.local_bytes(&report.layer);
        report.fetching_bytes = cache.arriving_bytes(&report.layer);
        report.durable = report.end <= view.index.durable().lsn;
    }
    reports
}

/// Layers that commits have dropped and the store still has.
#[derive(Default)]
pub struct Leaving(Mutex<Vec<Weak<Vec<LayerReport>>>>);

impl Leaving {
    /// Shows those of `removed` that were `dropped`, for as long as the result is held.
    pub fn show(
        &self,
        mut removed: Vec<LayerReport>,
        dropped: &Dropped,
    ) -> Option<impl Send + use<>> {
        let dropped: HashSet<_> = dropped.layers().iter().map(|layer| layer.id).collect();
        removed.retain(|report| dropped.contains(&report.layer.id));
        let mut commits = self.0.lock();
        commits.retain(|commit| commit.strong_count() > 0);
        let is_shown = !removed.is_empty() && commits.len() < MOST_LEAVING_COMMITS;
        is_shown.then(|| Arc::new(removed)).inspect(|shown| commits.push(Arc::downgrade(shown)))
    }

    pub fn reports(&self) -> Vec<LayerReport> {
        self.0.lock().iter().filter_map(Weak::upgrade).flat_map(|it| Vec::clone(&it)).collect()
    }
}
