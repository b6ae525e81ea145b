//! One immutable picture of a tenant's history, which is all that a read looks at.
//!
//! Holding a view holds its layers, so none of them is deleted under a reader. The horizon comes
//! from the same index as the layers, so the two always agree.

use std::sync::Arc;

use itertools::Itertools;
use tidewell_index::Index;
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind};
use tidewell_types::{Lsn, PageNo, TenantLimits};

use crate::compact::TopSizes;
use crate::memtable::Memtable;
use crate::state::depth_limits::{SLOWING_DEPTH, deltas_below};

/// A stretch of the log that the index does not name yet.
#[derive(Clone)]
pub enum Unsaved {
    InMemory(Arc<Memtable>),
    Flushed(Stratum),
}

impl Unsaved {
    pub fn start(&self) -> Lsn {
        match self {
            Unsaved::InMemory(layer) => layer.start(),
            Unsaved::Flushed(stratum) => stratum.start(),
        }
    }

    /// Its layers, if it has been flushed by now. The variant does not tell that: a memtable can be flushed,
    /// and even retired, before a view has its stratum in its place.
    pub fn stratum(&self) -> Option<&Stratum> {
        match self {
            Unsaved::InMemory(memtable) => memtable.stratum(),
            Unsaved::Flushed(stratum) => Some(stratum),
        }
    }
}

/// A layer that may hold versions of a page.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub layer: &'a Arc<Layer>,
    /// The end of its stratum. The layer may hold later versions, which belong to another history
    /// and must not be read.
    pub end: Lsn,
}

/// The figures of an index that appends and the host look at. They are worked out once for each view, since
/// walking a small tenant's index misses the processor's cache at every step.
#[derive(Clone, Copy)]
pub struct IndexLoad {
    /// Whether the inline run and the deltas beneath it are too few to slow ingest.
    pub is_shallow: bool,
    pub memory_bytes: u64,
    /// The size of layers that the tenant has chosen.
    pub layer_bytes: Option<u64>,
    pub limits: TenantLimits,
    /// Beneath the inline run.
    pub top: TopSizes,
}

impl IndexLoad {
    fn of(index: &Index, inline_run_start: Lsn) -> IndexLoad {
        let is_on_top =
            |it: &&Stratum| it.end() > inline_run_start || it.kind() == StratumKind::Delta;
        let depth = index.map().iter().rev().take(SLOWING_DEPTH).take_while(is_on_top).count();
        let inline_layers = downward_to(index, inline_run_start).count();
        let top = TopSizes::of(index.map().iter().dropping_back(inline_layers));
        IndexLoad {
            is_shallow: depth < SLOWING_DEPTH,
            memory_bytes: index.memory_bytes(),
            layer_bytes: index.settings().layer_bytes,
            limits: index.settings().limits,
            top,
        }
    }
}

// Every read writes the counts of its `Arc`, so they get a cache line of their own.
#[repr(align(128))]
#[derive(Clone)]
pub struct View {
    /// Everything up to the durable position.
    pub index: Arc<Index>,
    /// The horizon of that index, which is copied here because every read needs it.
    pub horizon: Lsn,
    /// The durable position of that index, which every answer needs.
    pub durable: Lsn,
    /// What every append needs of that index.
    pub index_load: IndexLoad,
    /// The position of that index's newest image stratum, or 0.
    pub newest_image: Lsn,
    /// How many deltas that index has above it, which every miss needs.
    pub deltas_above_image: usize,
    /// The saved strata above this position are the [inline run](crate::compact::inline_run), which
    /// begins with an inline layer. The compaction planner sees only the others.
    pub inline_run_start: Lsn,
    /// Everything above the durable position, oldest first and without gaps.
    pub unsaved: Vec<Unsaved>,
    /// The memtables that have not been [retired](crate::write::retire), saved or not, oldest first
    /// and without gaps.
    pub recent: Vec<Arc<Memtable>>,
}

impl View {
    /// A view of what is durable, which holds no memtable.
    pub fn of_saved(index: Arc<Index>) -> View {
        View {
            horizon: index.horizon(),
            durable: index.durable().lsn,
            index_load: IndexLoad::of(&index, index.durable().lsn),
            newest_image: newest_image(&index),
            deltas_above_image: deltas_below(&index, index.durable().lsn),
            inline_run_start: index.durable().lsn,
            index,
            unsaved: Vec::new(),
            recent: Vec::new(),
        }
    }

    /// The position up to which its layers have the log by now, whether or not that is durable.
    pub fn flushed(&self) -> Lsn {
        self.unsaved.iter().map_while(Unsaved::stratum).last().map_or(self.durable, Stratum::end)
    }

    /// Whether that is at least `lsn`. For a durable position it looks at no memtable, which would be cold.
    pub fn has_flushed(&self, lsn: Lsn) -> bool {
        lsn <= self.durable || lsn <= self.flushed()
    }

    /// Where `page` as of `lsn`, which must be [flushed](View::flushed), may have versions: newest
    /// first, down to the first image.
    pub fn sources(&self, page: PageNo, lsn: Lsn) -> impl Iterator<Item = Source<'_>> + Send {
        fn file(stratum: &Stratum, page: PageNo) -> Option<Source<'_>> {
            let layer = stratum.layer_for(page);
            layer.mask.may_hold(page).then_some(Source { layer, end: stratum.end() })
        }
        let unsaved = self.unsaved.iter().rev().filter(move |unsaved| unsaved.start() < lsn);
        let unsaved = unsaved.filter_map(move |unsaved| file(unsaved.stratum()?, page));
        let mut saved = Some(self.index.map().downward_from(lsn));
        let saved = std::iter::from_fn(move || {
            let stratum = saved.as_mut()?.next()?;
            if stratum.kind() == StratumKind::Image {
                saved = None;
            }
            Some(file(stratum, page))
        });
        unsaved.chain(saved.flatten())
    }

    pub fn open_layers(&self) -> impl Iterator<Item = &Arc<Memtable>> {
        self.unsaved.iter().filter_map(|unsaved| match unsaved {
            Unsaved::InMemory(layer) => Some(layer),
            Unsaved::Flushed(_) => None,
        })
    }

    /// Every stratum, saved or not, oldest first.
    pub fn strata(&self) -> impl Iterator<Item = &Stratum> {
        self.index.map().iter().chain(self.unsaved.iter().filter_map(Unsaved::stratum))
    }

    /// The layers of every stratum. One that strata share comes once for each.
    pub fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.strata().flat_map(Stratum::tiles).map(|tile| &*tile.layer)
    }

    /// The saved strata beneath the inline run, oldest first.
    pub fn compactable(&self) -> impl DoubleEndedIterator<Item = &Stratum> + Clone {
        self.index.map().iter().dropping_back(self.inline_run_length())
    }

    pub fn inline_run_length(&self) -> usize {
        downward_to(&self.index, self.inline_run_start).count()
    }

    /// The strata of the inline run, oldest first.
    pub fn inline_run(&self) -> Vec<Stratum> {
        let mut run = Vec::from_iter(downward_to(&self.index, self.inline_run_start).cloned());
        run.reverse();
        run
    }

    /// With the strata up to `end` taken out of the inline run.
    pub fn with_inline_run_above(&self, end: Lsn) -> View {
        let inline_run_start = first_inline_above(&self.index, end.max(self.inline_run_start));
        let index_load = IndexLoad::of(&self.index, inline_run_start);
        View { inline_run_start, index_load, ..self.clone() }
    }

    /// How many compactable deltas lie above the newest image, counted up to `most`.
    pub fn deltas_on_top(&self, most: usize) -> usize {
        let newest = self.compactable().rev().take(most);
        newest.take_while(|stratum| stratum.kind() == StratumKind::Delta).count()
    }

    /// The layer in `object`, if the index names it.
    pub fn saved(&self, object: &ObjectName) -> Option<&Arc<Layer>> {
        let tiles = self.index.map().iter().flat_map(Stratum::tiles);
        tiles.map(|tile| &tile.layer).find(|layer| layer.object == *object)
    }

    pub fn with_open(&self, layer: Arc<Memtable>) -> View {
        let mut view = self.clone();
        view.unsaved.push(Unsaved::InMemory(layer.clone()));
        view.recent.push(layer);
        view
    }

    pub fn with_oldest_retired(&self) -> View {
        View { recent: self.recent[1..].to_vec(), ..self.clone() }
    }

    /// With `stratum` in the place of the memtable that it was made from.
    pub fn with_flushed(&self, stratum: &Stratum) -> View {
        let mut view = self.clone();
        for unsaved in view.unsaved.iter_mut().filter(|it| it.start() == stratum.start()) {
            *unsaved = Unsaved::Flushed(stratum.clone());
        }
        view
    }

    pub fn with_index(&self, index: &Arc<Index>) -> View {
        let inline_run_start = first_inline_above(index, self.inline_run_start);
        let unsaved = self.unsaved.iter().filter(|it| it.start() >= index.durable().lsn);
        View {
            index: index.clone(),
            horizon: index.horizon(),
            newest_image: newest_image(index),
            deltas_above_image: deltas_below(index, index.durable().lsn),
            durable: index.durable().lsn,
            index_load: IndexLoad::of(index, inline_run_start),
            inline_run_start,
            unsaved: unsaved.cloned().collect(),
            ..self.clone()
        }
    }
}

fn newest_image(index: &Index) -> Lsn {
    let image = index.map().iter().rfind(|stratum| stratum.kind() == StratumKind::Image);
    image.map_or(Lsn(0), Stratum::end)
}

pub fn is_inline(stratum: &Stratum) -> bool {
    stratum.tiles()[0].layer.is_inline()
}

/// The strata that end above `lsn`, newest first.
fn downward_to(index: &Index, lsn: Lsn) -> impl Iterator<Item = &Stratum> {
    index.map().iter().rev().take_while(move |stratum| stratum.end() > lsn)
}

/// The start of the oldest inline stratum above `lsn`, or else the durable position.
fn first_inline_above(index: &Index, lsn: Lsn) -> Lsn {
    let oldest = downward_to(index, lsn).filter(|stratum| is_inline(stratum)).last();
    oldest.map_or(index.durable().lsn, Stratum::start)
}
