//! A tenant's layers as an operator sees them, with those that are on their way out of the store.
//!
//! A report is a copy. Holding one keeps nothing from being deleted.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use foldhash::HashSet;
use parking_lot::Mutex;
use tidewell_cache::LayerCache;
use tidewell_index::Dropped;
use tidewell_layer::{Layer, Stratum, StratumKind};
use tidewell_types::{Lsn, PageNo};

use crate::state::reader::Reader;
use crate::state::view::{Unsaved, View};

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
pub fn outline<'a>(strata: impl Iterator<Item = &'a Stratum>) -> impl Iterator<Item = LayerReport> {
    strata.flat_map(|stratum| {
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
    })
}

/// A tenant's layers at one moment, whose reports are made only as they are taken. Unlike a report,
/// it keeps those layers from being deleted.
pub struct LayerList {
    cache: Arc<LayerCache>,
    /// It has no memtables.
    view: Option<View>,
    leaving: Vec<Arc<Vec<LayerReport>>>,
}

impl LayerList {
    pub(crate) fn current(reader: &Reader) -> LayerList {
        let view = reader.view.load();
        let flushed = view.unsaved.iter().filter_map(Unsaved::stratum);
        let unsaved = flushed.cloned().map(Unsaved::Flushed).collect();
        let view = Some(View { unsaved, ..View::of_saved(view.index.clone()) });
        LayerList { cache: reader.context.cache.clone(), view, leaving: Vec::new() }
    }

    pub(crate) fn leaving(reader: &Reader, leaving: &Leaving) -> LayerList {
        let leaving = leaving.0.lock().iter().filter_map(Weak::upgrade).collect();
        LayerList { cache: reader.context.cache.clone(), view: None, leaving }
    }

    /// How many reports it has.
    pub fn count(&self) -> usize {
        let tiles = self.view.iter().flat_map(View::strata).map(|stratum| stratum.tiles().len());
        tiles.chain(self.leaving.iter().map(|reports| reports.len())).sum()
    }

    /// The reports, oldest first, without the first `skipped`.
    pub fn reports(&self, skipped: usize) -> impl Iterator<Item = LayerReport> + Send {
        let current = self.view.iter().flat_map(move |view| {
            let (mut strata, mut skipped) = (view.strata().peekable(), skipped);
            while let Some(stratum) = strata.next_if(|stratum| stratum.tiles().len() <= skipped) {
                skipped -= stratum.tiles().len();
            }
            outline(strata).skip(skipped).map(move |report| LayerReport {
                local_bytes: self.cache.local_bytes(&report.layer),
                fetching_bytes: self.cache.arriving_bytes(&report.layer),
                durable: report.end <= view.index.durable().lsn,
                ..report
            })
        });
        current.chain(self.leaving.iter().flat_map(|reports| reports.iter()).skip(skipped).cloned())
    }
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
}
