//! Reads strata from end to end, page by page, holding one window of each in memory.
//!
//! Each input loads its next window while the present one is being used (readahead). Without that, a
//! job whose inputs are only in the store would wait for one small request after another, and fall
//! behind a busy tenant's log.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_cache::{CachedIndex, Error};
use tidewell_layer::{Block, Layer, Stratum, Version};
use tidewell_memory::PROCESS_MEMORY;
use tidewell_types::{Lsn, Malformed, PageNo, Record};
use tokio_util::task::AbortOnDropHandle;

use super::duty_cycle::DutyCycle;
use crate::shared::context::Context;
use crate::shared::time_slice::RECORDS_PER_SLICE;

/// What the windows of one job take together.
pub const WINDOWS_BYTES: u64 = 24 << 20;
const LARGEST_WINDOW_BYTES: u64 = 4 << 20;
const BLOCKS_PER_TURN: usize = 16;
/// How many inputs load their first window at once.
const CONCURRENT_OPENS: usize = 16;

/// How a job reads.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub context: &'a Context,
    /// `None` if somebody is waiting for the job.
    pub duty_cycle: Option<&'a DutyCycle<'a>>,
}

impl Reading<'_> {
    async fn pace(&self) {
        if let Some(duty_cycle) = self.duty_cycle {
            duty_cycle.rest().await;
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
        let window_bytes = LARGEST_WINDOW_BYTES.min(WINDOWS_BYTES / 2 / inputs.len().max(1) as u64);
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
    /// The layer being read, and its first block that has not been asked for.
    open: Option<(Arc<Layer>, Arc<CachedIndex>, u32)>,
    window: VecDeque<Block>,
    next_window: Option<AbortOnDropHandle<Result<Vec<Block>, Error>>>,
    /// The rest of the current block, with the place of each record in `records`.
    versions: VecDeque<(PageNo, Lsn, Range<usize>)>,
    records: Vec<u8>,
    /// Whether the first of `versions` is a packed base.
    is_next_packed: bool,
    scratch: Vec<u8>,
    /// A block of the smallest records has thousands, so blocks alone do not measure the work.
    versions_this_turn: usize,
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
            next_window: None,
            versions: VecDeque::new(),
            records: Vec::new(),
            is_next_packed: false,
            scratch: Vec::new(),
            versions_this_turn: 0,
        };
        input.refill().await?;
        Ok(input)
    }

    fn next_page(&self) -> Option<PageNo> {
        self.versions.front().map(|&(page, ..)| page)
    }

    fn take(&mut self) -> Option<(Version<'_>, &Layer)> {
        let (page, lsn, place) = self.versions.pop_front()?;
        let record = match std::mem::take(&mut self.is_next_packed) {
            true => Record::PackedBase(&self.records[place]),
            false => Record::Plain(&self.records[place]),
        };
        Some((Version { page, lsn, record }, &self.open.as_ref()?.0))
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let context = self.reading.context;
        while self.versions.is_empty() {
            if let (Some(block), Some((layer, ..))) = (self.window.pop_front(), &self.open) {
                let layer = layer.clone();
                self.decode(&block).map_err(|why| Error::Corrupt(layer.object.clone(), why))?;
                self.versions_this_turn += self.versions.len();
                if self.window.len().is_multiple_of(BLOCKS_PER_TURN)
                    || self.versions_this_turn >= RECORDS_PER_SLICE
                {
                    self.versions_this_turn = 0;
                    context.give_way().await;
                }
            } else if let Some(next_window) = self.next_window.take() {
                let stopping = |_| Error::Unavailable("the server is stopping".into());
                self.window = next_window.await.map_err(stopping)??.into();
                self.reading.pace().await;
                self.ask_for_next_window();
            } else if let Some(layer) = self.unopened.next() {
                let table = context.cache.table_for_scan(&layer).await?;
                self.open = Some((layer, table, 0));
                self.ask_for_next_window();
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Starts to load the blocks that follow, unless the open layer has no more.
    fn ask_for_next_window(&mut self) {
        let Some((layer, table, next)) = self.open.as_mut().filter(|it| it.2 < it.1.blocks())
        else {
            return;
        };
        let start = *next;
        let is_full = |&end: &u32| {
            let span = table.span(start..end);
            span.end - span.start >= self.window_bytes
        };
        *next = (start + 1..table.blocks()).find(is_full).unwrap_or(table.blocks());
        let (cache, blocks) = (self.reading.context.cache.clone(), start..*next);
        let (layer, table) = (layer.clone(), table.clone());
        let load = async move {
            PROCESS_MEMORY.wait_for_room().await;
            cache.blocks_for_scan(&layer, &table, blocks).await
        };
        self.next_window = Some(AbortOnDropHandle::new(tokio::spawn(load)));
    }

    fn decode(&mut self, block: &Block) -> Result<(), Malformed> {
        self.records.clear();
        let mut versions = block.versions(&mut self.scratch)?;
        while let Some(Version { page, lsn, record }) = versions.try_next()? {
            let start = self.records.len();
            self.is_next_packed |= matches!(record, Record::PackedBase(_));
            self.records.extend_from_slice(record.stored());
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
