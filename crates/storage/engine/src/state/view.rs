//! One immutable picture of a tenant's history, which is all that a read looks at.
//!
//! Holding a view holds its layers, so none of them is deleted under a reader. The horizon comes
//! from the same index as the layers, so the two always agree.

use std::sync::Arc;

use itertools::Itertools;
use tidewell_cache::PageCache;
use tidewell_index::Index;
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind};
use tidewell_types::{Lsn, PageNo, TenantLimits};

use crate::compact::TopSizes;
use crate::memtable::Memtable;
use crate::state::depth_limits::{SLOWING_DEPTH, deltas_below};
use crate::tails::Tails;

/// Each may be a whole copy, and in an outage of the store no commit would free them.
const MOST_EARLIER_TAILS: usize = 3;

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
}

/// Something that may hold versions of a page.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Open(&'a Memtable),
    /// A layer, and the end of its stratum. The layer may hold later versions, which belong to
    /// another history and must not be read.
    File(&'a Arc<Layer>, Lsn),
}

impl<'a> Source<'a> {
    pub fn file(self) -> Option<&'a Arc<Layer>> {
        match self {
            Source::File(layer, _) => Some(layer),
            Source::Open(_) => None,
        }
    }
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
    /// The end of the log that the tails lack, saved or not, oldest first and without gaps.
    pub recent: Vec<Arc<Memtable>>,
    /// The cached bases of pages, under the invariants of [`retire`](crate::write::retire).
    pub page_cache: Option<PageCache>,
    /// The records between the bases and the recent memtables.
    pub tails: Option<Arc<Tails>>,
    /// Their earlier versions that end at or above the durable position, oldest first. The next images
    /// will be made at one of those ends.
    pub earlier_tails: Vec<Arc<Tails>>,
}

impl View {
    /// A view of what is durable, which holds no log and uses no cached page.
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
            page_cache: None,
            tails: None,
            earlier_tails: Vec::new(),
        }
    }

    /// The same history, to be read without the page cache.
    pub fn uncached(&self) -> View {
        View { page_cache: None, ..self.clone() }
    }

    /// The recent memtables that may have changes at or below `lsn`, newest first.
    pub fn recent_below(&self, lsn: Lsn) -> impl Iterator<Item = &Memtable> {
        self.recent.iter().rev().map(|layer| &**layer).skip_while(move |layer| layer.start() >= lsn)
    }

    /// The tails, if they and the recent memtables leave no gap up to `lsn`.
    pub fn tails_for(&self, lsn: Lsn) -> Option<&Tails> {
        let tails = self.tails.as_deref()?;
        let needed_through = self.recent.first().map_or(lsn, |oldest| oldest.start());
        (needed_through <= tails.end()).then_some(tails)
    }

    /// Where `page` as of `lsn` may have versions: newest first, down to the first image.
    pub fn sources(&self, page: PageNo, lsn: Lsn) -> impl Iterator<Item = Source<'_>> + Send {
        fn file(stratum: &Stratum, page: PageNo) -> Option<Source<'_>> {
            let layer = stratum.layer_for(page);
            layer.mask.may_hold(page).then_some(Source::File(layer, stratum.end()))
        }
        let unsaved = self.unsaved.iter().rev().filter(move |unsaved| unsaved.start() < lsn);
        let unsaved = unsaved.filter_map(move |unsaved| match unsaved {
            Unsaved::InMemory(layer) => Some(Source::Open(layer)),
            Unsaved::Flushed(stratum) => file(stratum, page),
        });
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
        let flushed = self.unsaved.iter().filter_map(|unsaved| match unsaved {
            Unsaved::InMemory(_) => None,
            Unsaved::Flushed(stratum) => Some(stratum),
        });
        self.index.map().iter().chain(flushed)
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

    /// With `tails` in the place of its own and of the oldest recent memtable.
    pub fn with_oldest_retired(&self, tails: &Arc<Tails>) -> View {
        let mut view = View { recent: self.recent[1..].to_vec(), ..self.clone() };
        let earlier = view.tails.replace(tails.clone());
        if view.earlier_tails.len() < MOST_EARLIER_TAILS {
            view.earlier_tails.extend(earlier.filter(|it| it.end() >= self.index.durable().lsn));
        }
        view
    }

    /// With the tails `new`, if it still has `old`.
    pub fn with_tails_replaced(&self, old: &Arc<Tails>, new: &Arc<Tails>) -> View {
        if !self.tails.as_ref().is_some_and(|tails| Arc::ptr_eq(tails, old)) {
            return self.clone();
        }
        View { tails: Some(new.clone()), earlier_tails: Vec::new(), ..self.clone() }
    }

    /// With no cached base and no tail.
    pub fn without_cached_pages(&self) -> View {
        self.with_caches_restarted_at(Lsn(0))
    }

    /// The same, when the log up to `lsn` will pass through no memtable.
    pub fn with_caches_restarted_at(&self, lsn: Lsn) -> View {
        let start = self.tails.as_ref().map_or(lsn, |tails| tails.end().max(lsn));
        // The new set must take no base that lacks a change from before the new tails.
        self.page_cache.iter().for_each(|bases| bases.raise_floor(start));
        View {
            page_cache: self.page_cache.as_ref().map(PageCache::emptied),
            tails: self.tails.as_ref().map(|it| Arc::new(it.emptied_at(start))),
            earlier_tails: Vec::new(),
            ..self.clone()
        }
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
        let earlier_tails = self.earlier_tails.iter().filter(|it| it.end() >= index.durable().lsn);
        View {
            earlier_tails: earlier_tails.cloned().collect(),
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
