//! One read, taken step by step, with a look at where its bytes are before each step.
//!
//! These are the steps of [`read_from_layers`](super::read_from_layers), which itself looks at nothing and reads
//! no clock. Other readers and downloads go on meanwhile, so a place may change just after the look.

use std::time::Duration;

use foldhash::HashMap;
use tidewell_cache::{Error, Location};
use tidewell_layer::{Layer, StratumKind};
use tidewell_types::{Lsn, Page, PageNo};
use tokio::time::Instant;

use super::{FileStep, Read, Step, read_cached};
use crate::shared::time_slice::TimeSlice;
use crate::state::reader::Reader;
use crate::state::view::{Source, View};

/// How one read was answered.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// What it took records from, newest first.
    pub contributions: Vec<Contribution>,
    /// How many records it applied.
    pub records: u32,
    /// Waiting for its position to be ingested.
    pub log_time: Duration,
    /// Finding its records in the layers' tables.
    pub tables_time: Duration,
    /// Getting the blocks that hold them.
    pub blocks_time: Duration,
    /// Applying them.
    pub redo_time: Duration,
}

/// One thing that a read took records from.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Contribution {
    /// A materialized page in memory, as of its last change.
    Kept { changed_at: Lsn },
    /// Log in memory that continues `start`.
    Open { start: Lsn, records: u32 },
    /// A layer in its stratum, at most how many records it gave, and where its parts were.
    File {
        key: String,
        kind: StratumKind,
        start: Lsn,
        end: Lsn,
        records: u32,
        table: Location,
        blocks: Location,
    },
}

/// Builds `page` as of `lsn`, which `view` must cover, in `out`.
pub async fn trace_page(
    reader: &Reader,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Result<Trace, Error> {
    let context = &*reader.context;
    let (cache, mut trace) = (&context.cache, Trace::default());
    let tables = view.sources(page, lsn).filter_map(|source| match source {
        Source::Open(_) => None,
        Source::File(layer, _) => Some((layer.id, cache.locate_table(layer))),
    });
    let tables: HashMap<_, _> = tables.collect();

    let began = Instant::now();
    let kept = view.page_cache.as_ref().and_then(|kept| kept.changed_at(page));
    if let Some(changed_at) = kept
        && let Some(stats) = read_cached(reader, view, (page, lsn), out, None, slice)
    {
        let contributions = after_kept(view, page, changed_at, lsn);
        let (records, redo_time) = (stats.records, began.elapsed());
        return Ok(Trace { contributions, records, redo_time, ..trace });
    }
    let mut read = Read::locate(context, view, page, lsn, slice).await?;
    trace.tables_time = began.elapsed();

    let stratum_of = |layer: &Layer| {
        // Image strata share layers, and the newest below the position is the one that was used.
        let strata = view.strata().filter(|stratum| stratum.start() <= lsn);
        strata.filter(|it| it.layer_for(page).id == layer.id).last().expect("it is in the view")
    };
    let describe = |step: &Step| match step {
        Step::Open(layer, chain) => {
            Contribution::Open { start: layer.start(), records: chain.versions.len() as u32 }
        }
        Step::LongOpen(layer, chain) => {
            Contribution::Open { start: layer.start(), records: chain.records() }
        }
        Step::Tail(tail, stretch) => Contribution::Open {
            start: stretch.start,
            records: tail.records(stretch.start, stretch.end).count() as u32,
        },
        Step::File(FileStep { layer, excerpt, chain, .. }) => {
            let stratum = stratum_of(layer);
            Contribution::File {
                key: layer.key(),
                kind: stratum.kind(),
                start: stratum.start(),
                end: stratum.end(),
                records: chain.records,
                table: tables[&layer.id],
                blocks: cache.locate_blocks(layer, excerpt),
            }
        }
    };
    trace.contributions = read.steps.iter().map(describe).collect();

    let began = Instant::now();
    read.load_blocks().await?;
    trace.blocks_time = began.elapsed();

    let began = Instant::now();
    let stats = read.apply(out).await?;
    (trace.redo_time, trace.records) = (began.elapsed(), stats.records);
    read.keep(view, lsn, out);
    Ok(trace)
}

/// What a read of a cached page takes its records from, newest first.
fn after_kept(view: &View, page: PageNo, changed_at: Lsn, lsn: Lsn) -> Vec<Contribution> {
    let mut contributions = Vec::new();
    for layer in view.recent.iter().rev() {
        let Ok(Some(chain)) = layer.short_chain(page, changed_at, lsn) else { continue };
        let records = chain.versions.len() as u32;
        contributions.push(Contribution::Open { start: layer.start(), records });
        if chain.has_base {
            return contributions;
        }
    }
    let tail = view.tails.as_ref().and_then(|tails| tails.of(page).ok()).unwrap_or_default();
    if let records @ 1.. = tail.records(changed_at, lsn).count() as u32 {
        contributions.push(Contribution::Open { start: changed_at, records });
    }
    contributions.push(Contribution::Kept { changed_at });
    contributions
}
