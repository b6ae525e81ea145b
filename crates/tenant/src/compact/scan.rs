//! Reads strata from end to end, page by page, holding one window of each in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_cache::{CachedIndex, Error};
use tidewell_layer::{Block, Layer, Stratum, Version};
use tidewell_types::{Lsn, Malformed, PageNo};

use crate::shared::context::Context;
use crate::state::attachment::Attachment;

/// What the windows of one job take together.
pub const WINDOWS_BYTES: u64 = 24 << 20;
const LARGEST_WINDOW_BYTES: u64 = 4 << 20;
/// Opening a file counts against the pace as much as reading this many bytes.
const FILE_COST_BYTES: u64 = 256 << 10;
const BLOCKS_PER_TURN: usize = 16;
/// How many inputs load their first window at once.
const CONCURRENT_OPENS: usize = 16;

/// With this many deltas above its newest image, a tenant no longer waits for the others' jobs.
const URGENT_DEPTH: usize = 24;
/// With this many its ingest is about to be held back, which is worse for readers than a busy disk.
const CRITICAL_DEPTH: usize = 42;
/// How much slower other jobs go while readers need the disk.
const PRESSED_SLOWDOWN: u64 = 8;
const COURTESY: Duration = Duration::from_millis(20);
const MOST_COURTESIES: usize = 10;

/// How a job reads.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub context: &'a Context,
    /// Whose job it is, unless somebody is waiting for it.
    pub paced: Option<&'a Attachment>,
}

impl Reading<'_> {
    async fn pace(&self, bytes: u64) {
        if let Some(attachment) = self.paced {
            let Context { compaction_pace, urgent_compaction_pace, disk_pressure, .. } =
                self.context;
            let is_as_deep_as = |depth| attachment.view.load().has_deltas_on_top(depth);
            if !disk_pressure.is_high() || is_as_deep_as(CRITICAL_DEPTH) {
                compaction_pace.wait_for(bytes).await;
            } else if is_as_deep_as(URGENT_DEPTH) {
                urgent_compaction_pace.wait_for(bytes).await;
            } else {
                compaction_pace.wait_for(PRESSED_SLOWDOWN * bytes).await;
            }
            // Flushes that fall behind hold up ingest and every read at the tip. This can wait.
            for _ in (0..MOST_COURTESIES).take_while(|_| self.context.flushes_are_behind()) {
                tokio::time::sleep(COURTESY).await;
            }
        }
    }
}

/// Several sequences of layers, oldest first, read as one.
pub struct Scan<'a> {
    inputs: Vec<Input<'a>>,
    /// The first input that may have more versions of the current page.
    current: usize,
}

impl<'a> Scan<'a> {
    pub async fn open(reading: Reading<'a>, inputs: Vec<Vec<Arc<Layer>>>) -> Result<Self, Error> {
        let window_bytes = LARGEST_WINDOW_BYTES.min(WINDOWS_BYTES / inputs.len().max(1) as u64);
        let open = |layers| Input::open(reading, layers, window_bytes);
        let opens: Vec<_> = inputs.into_iter().map(open).collect();
        let inputs = stream::iter(opens).buffered(CONCURRENT_OPENS).try_collect().await?;
        Ok(Scan { inputs, current: 0 })
    }

    /// The lowest page that has versions left. Those of the page before must all have been taken.
    pub fn next_page(&self) -> Option<PageNo> {
        self.inputs.iter().filter_map(Input::next_page).min()
    }

    /// Takes the next version of `page`, with its layer, or `None` when there are no more.
    pub async fn next_of(&mut self, page: PageNo) -> Result<Option<(Version<'_>, &Layer)>, Error> {
        while let Some(input) = self.inputs.get_mut(self.current) {
            if input.versions.is_empty() {
                Box::pin(input.refill()).await?;
            }
            if input.next_page() == Some(page) {
                return Ok(self.inputs[self.current].take());
            }
            self.current += 1;
        }
        self.current = 0;
        Ok(None)
    }
}

/// One sequence of layers. It has `versions` unless it has ended or is being taken from.
struct Input<'a> {
    reading: Reading<'a>,
    window_bytes: u64,
    unopened: std::vec::IntoIter<Arc<Layer>>,
    /// The layer being read, and its first block that is not in `window` yet.
    open: Option<(Arc<Layer>, Arc<CachedIndex>, u32)>,
    window: VecDeque<Block>,
    /// The rest of the current block, with the place of each record in `records`.
    versions: VecDeque<(PageNo, Lsn, Range<usize>)>,
    records: Vec<u8>,
    scratch: Vec<u8>,
}

impl<'a> Input<'a> {
    async fn open(
        reading: Reading<'a>,
        layers: Vec<Arc<Layer>>,
        window_bytes: u64,
    ) -> Result<Self, Error> {
        let mut input = Input {
            reading,
            window_bytes,
            unopened: layers.into_iter(),
            open: None,
            window: VecDeque::new(),
            versions: VecDeque::new(),
            records: Vec::new(),
            scratch: Vec::new(),
        };
        input.refill().await?;
        Ok(input)
    }

    fn next_page(&self) -> Option<PageNo> {
        self.versions.front().map(|&(page, ..)| page)
    }

    fn take(&mut self) -> Option<(Version<'_>, &Layer)> {
        let (page, lsn, place) = self.versions.pop_front()?;
        Some((Version { page, lsn, record: &self.records[place] }, &self.open.as_ref()?.0))
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let cache = &self.reading.context.cache;
        while self.versions.is_empty() {
            match (self.window.pop_front(), &mut self.open) {
                (Some(block), Some((layer, ..))) => {
                    let layer = layer.clone();
                    self.decode(&block).map_err(|why| Error::Corrupt(layer.object.clone(), why))?;
                    if self.window.len().is_multiple_of(BLOCKS_PER_TURN) {
                        self.reading.context.give_way().await;
                    }
                }
                (_, Some((layer, table, next))) if *next < table.blocks() => {
                    let bytes_to = |end| table.span(*next..end).end - table.span(*next..end).start;
                    let ends = *next + 1..table.blocks();
                    let full = ends.into_iter().find(|&end| bytes_to(end) >= self.window_bytes);
                    let end = full.unwrap_or(table.blocks());
                    self.reading.pace(bytes_to(end)).await;
                    self.window = cache.blocks_for_scan(layer, table, *next..end).await?.into();
                    *next = end;
                }
                _ => {
                    let Some(layer) = self.unopened.next() else { break };
                    self.reading.pace(FILE_COST_BYTES).await;
                    let table = cache.table_for_scan(&layer).await?;
                    self.open = Some((layer, table, 0));
                }
            }
        }
        Ok(())
    }

    fn decode(&mut self, block: &Block) -> Result<(), Malformed> {
        self.records.clear();
        let mut versions = block.versions(&mut self.scratch)?;
        while let Some(Version { page, lsn, record }) = versions.try_next()? {
            let start = self.records.len();
            self.records.extend_from_slice(record);
            self.versions.push_back((page, lsn, start..self.records.len()));
        }
        Ok(())
    }
}

/// The layers of each stratum, as [`Scan::open`] takes them.
pub fn layers_of<'a>(strata: impl IntoIterator<Item = &'a Stratum>) -> Vec<Vec<Arc<Layer>>> {
    let layers =
        strata.into_iter().map(|stratum| stratum.tiles().iter().map(|it| it.layer.clone()));
    layers.map(Iterator::collect).collect()
}
