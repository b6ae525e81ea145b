//! Looks at where a read's bytes are before each of its steps, and times those.
//!
//! A read that is not traced looks at nothing and reads no clock. Other readers and downloads go on
//! meanwhile, so a place may change just after the look.

use std::time::Duration;

use foldhash::HashMap;
use tidewell_cache::{Error, Location};
use tidewell_layer::{Layer, StratumKind};
use tidewell_pages::Cursor;
use tidewell_types::Lsn;
use tokio::time::Instant;

use super::file_step::FileStep;
use super::layers::LayerRead;
use crate::state::view::View;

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

impl Trace {
    /// Does what [`LayerRead::load`] does.
    pub(super) async fn load<'a>(
        &mut self,
        read: &mut LayerRead<'a>,
        view: &'a View,
    ) -> Result<(), Error> {
        let (cache, page, lsn) = (&read.context.cache, read.page, read.lsn);
        let tables = view.sources(page, lsn).map(|it| (it.layer.id, cache.locate_table(it.layer)));
        let (tables, began) = (HashMap::from_iter(tables), Instant::now());
        read.locate(view).await?;
        self.tables_time += began.elapsed();

        let stratum_of = |layer: &Layer| {
            // Image strata share layers, and the newest below the position is the one that was used.
            let strata = view.strata().filter(|stratum| stratum.start() <= lsn);
            strata.filter(|it| it.layer_for(page).id == layer.id).last().expect("it is in the view")
        };
        let describe = |FileStep { layer, excerpt, chain, .. }: &FileStep| {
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
        };
        self.contributions = read.steps.iter().map(describe).collect();

        let began = Instant::now();
        read.load_blocks().await?;
        self.blocks_time += began.elapsed();
        Ok(())
    }

    /// Notes that a walk through the page table which began at `from` has given so many `versions`.
    pub(super) fn note_memory(&mut self, from: Cursor, base_at: Lsn, versions: u32) {
        let (start, records) = match from {
            Cursor::After(start) => (start, versions),
            _ => {
                self.contributions = vec![Contribution::Kept { changed_at: base_at }];
                (base_at, versions - 1)
            }
        };
        if records > 0 {
            self.contributions.insert(0, Contribution::Open { start, records });
        }
    }
}
