//! The pages as of the start of a merge, which it needs only to cut chains.
//!
//! A cut is optional, so nothing here fails the merge or may hold it up. A layer that cannot be read
//! is left alone. A job that is in a hurry spends at most half of its time on loads for cuts, which
//! matters when thousands of layers lie beneath it and none is on this machine. The tables beneath a
//! large tenant's small merge take gigabytes, and are loaded one at a time. So a turn loads at most a sixteenth
//! of the input's size, which takes about as long as the merge itself.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tidewell_cache::CachedIndex;
use tidewell_layer::{Layer, LayerId, Stratum, StratumKind};
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo};
use tokio::time::{Instant, timeout};

use super::turn::Turn;
use crate::read::read_from_layers;
use crate::shared::time_slice::TimeSlice;
use crate::state::view::View;

/// A load that takes longer has failed.
const LONGEST_LOAD: Duration = Duration::from_secs(5);

pub struct Beneath<'a> {
    turn: &'a Turn<'a>,
    view: &'a View,
    start: Lsn,
    /// Newest first, down to the first image.
    strata: Vec<&'a Stratum>,
    /// For each of those, the table that was used last. Pages come in order, so keeping it means that
    /// no table is loaded twice, however little room the cache has.
    tables: Vec<Option<(LayerId, Arc<CachedIndex>)>>,
    tables_bytes: u64,
    /// How many more bytes of tables it may load.
    loadable_bytes: u64,
    /// Each is asked for once, and not again for every page above it.
    unreadable: HashSet<LayerId>,
    loading_time: Duration,
    slice: TimeSlice,
}

impl<'a> Beneath<'a> {
    pub fn new(turn: &'a Turn<'a>, view: &'a View, inputs: &[&Stratum]) -> Beneath<'a> {
        let (start, input_bytes) =
            (inputs[0].start(), inputs.iter().map(|it| it.bytes()).sum::<u64>());
        let downward = view.index.map().downward_from(start);
        let deltas = downward.clone().take_while(|it| it.kind() == StratumKind::Delta).count();
        let strata = Vec::from_iter(downward.take(deltas + 1));
        Beneath {
            turn,
            view,
            start,
            tables: vec![None; strata.len()],
            strata,
            tables_bytes: 0,
            loadable_bytes: turn.buffers.beneath_bytes.max(input_bytes / 16),
            unreadable: HashSet::default(),
            loading_time: Duration::ZERO,
            slice: TimeSlice::default(),
        }
    }

    /// How long the page's chain is, as far as that can be found out.
    pub async fn records(&mut self, page: PageNo) -> u32 {
        let mut records = 0u32;
        for level in 0..self.strata.len() {
            let layer = self.strata[level].layer_for(page);
            self.slice.spend(1).await;
            if !layer.mask.may_hold(page) {
                continue;
            }
            let lsn = self.start.min(self.strata[level].end());
            let chain = match &self.tables[level] {
                Some((id, table)) if *id == layer.id => table.chain(page, lsn),
                _ => match Box::pin(self.next_table(level, layer)).await {
                    Some(table) => table.chain(page, lsn),
                    None => break,
                },
            };
            let Some(chain) = chain else { continue };
            records = records.saturating_add(chain.records);
            if chain.base.is_some() {
                break;
            }
        }
        records
    }

    pub async fn contents(&mut self, page: PageNo) -> Option<Box<Page>> {
        let (view, start) = (self.view, self.start);
        let layers = || view.sources(page, start).map(|source| source.layer);
        if !self.has_time() || layers().any(|layer| self.unreadable.contains(&layer.id)) {
            return None;
        }
        let (context, mut contents) = (&self.turn.attachment.context, Box::new([0; PAGE_BYTES]));
        let began = Instant::now();
        let read = read_from_layers(context, view, page, start, &mut contents, &self.slice);
        let read = timeout(LONGEST_LOAD, read).await;
        self.note_load(began);
        let damaged = match &read {
            Ok(Ok(_)) => return Some(contents),
            Ok(Err(error)) => error.unreadable(),
            Err(_) => None,
        };
        let suspects = layers().filter(|layer| damaged.is_none_or(|it| *it == layer.object));
        self.unreadable.extend(suspects.map(|layer| layer.id));
        None
    }

    /// Replaces the kept table of one stratum. Without room to keep it, a table is used only if the
    /// cache has it.
    async fn next_table(&mut self, level: usize, layer: &Arc<Layer>) -> Option<Arc<CachedIndex>> {
        if let Some((_, passed)) = self.tables[level].take() {
            self.tables_bytes -= passed.memory_bytes() as u64;
        }
        let cache = &self.turn.attachment.context.cache;
        let mut table = cache.table_cached(layer);
        if self.tables_bytes >= self.turn.buffers.beneath_bytes.min(self.turn.memory_bytes()) {
            return table;
        }
        let may_load = self.loadable_bytes > 0 && !self.unreadable.contains(&layer.id);
        if table.is_none() && may_load && self.has_time() {
            self.loadable_bytes = self.loadable_bytes.saturating_sub(layer.tail_bytes.into());
            let began = Instant::now();
            table =
                timeout(LONGEST_LOAD, cache.table_for_scan(layer)).await.ok().and_then(Result::ok);
            self.note_load(began);
            self.unreadable.extend(table.is_none().then_some(layer.id));
        }
        let table = table?;
        self.tables_bytes += table.memory_bytes() as u64;
        self.tables[level] = Some((layer.id, table.clone()));
        Some(table)
    }

    fn has_time(&self) -> bool {
        self.turn.may_load_for_cuts(self.loading_time)
    }

    fn note_load(&mut self, began: Instant) {
        self.loading_time += began.elapsed();
        self.turn.note_progress();
    }
}
