//! Reads strata from end to end, page by page, holding one window of each in memory.
//!
//! Each input loads its next window while the present one is being used (readahead). Without that, a
//! job whose inputs are only in the store would wait for one small request after another, and fall
//! behind a busy tenant's log.

use std::collections::VecDeque;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewell_cache::{CachedIndex, Error};
use tidewell_layer::{Block, Layer, Stratum, Version};
use tidewell_memory::PROCESS_MEMORY;
use tidewell_types::{Lsn, Malformed, PageNo, Record};
use tokio_util::task::AbortOnDropHandle;

use super::turn::{Turn, Unreadable};
use crate::shared::time_slice::RECORDS_PER_SLICE;

const LARGEST_WINDOW_BYTES: u64 = 4 << 20;
const BLOCKS_PER_TURN: usize = 16;
/// How many inputs load their first window at once.
const CONCURRENT_OPENS: usize = 16;

/// Several sequences of layers, oldest first, read as one.
pub struct Scan<'a> {
    inputs: Vec<Input<'a>>,
    /// The first input that may have more versions of the current page.
    current: usize,
}

impl<'a> Scan<'a> {
    /// Leaves out the pages below `from`. The windows of all inputs take `memory_bytes` together.
    pub async fn open(
        turn: &'a Turn<'a>,
        inputs: Vec<Vec<Arc<Layer>>>,
        from: PageNo,
        memory_bytes: u64,
    ) -> Result<Self, Unreadable> {
        let window_bytes = LARGEST_WINDOW_BYTES.min(memory_bytes / 2 / inputs.len().max(1) as u64);
        let open = |layers| Input::open(turn, layers, from, window_bytes);
        // Newest first, so that a failure tells how high the next job must begin.
        let opens: Vec<_> = inputs.into_iter().rev().map(open).collect();
        let mut inputs: Vec<_> =
            stream::iter(opens).buffered(CONCURRENT_OPENS).try_collect().await?;
        inputs.reverse();
        Ok(Scan { inputs, current: 0 })
    }

    /// The lowest page that has versions left. Those of the page before must all have been taken.
    pub fn next_page(&self) -> Option<PageNo> {
        self.inputs.iter().filter_map(Input::next_page).min()
    }

    /// Takes the next version of `page`, with its layer, or `None` when there are no more.
    pub async fn next_of(
        &mut self,
        page: PageNo,
    ) -> Result<Option<(Version<'_>, &Layer)>, Unreadable> {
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

/// Consecutive blocks that are being loaded.
struct Window {
    blocks: Range<u32>,
    load: AbortOnDropHandle<Result<Vec<Block>, Error>>,
}

/// One sequence of layers. It has `versions` unless it has ended or is being taken from.
struct Input<'a> {
    turn: &'a Turn<'a>,
    from: PageNo,
    window_bytes: u64,
    unopened: std::vec::IntoIter<Arc<Layer>>,
    /// The layer being read, and its first block that has not been asked for.
    open: Option<(Arc<Layer>, Arc<CachedIndex>, u32)>,
    window: VecDeque<Block>,
    next_window: Option<Window>,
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
        turn: &'a Turn<'a>,
        layers: Vec<Arc<Layer>>,
        from: PageNo,
        window_bytes: u64,
    ) -> Result<Self, Unreadable> {
        let mut input = Input {
            turn,
            from,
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

    async fn refill(&mut self) -> Result<(), Unreadable> {
        let (turn, context) = (self.turn, &self.turn.attachment.context);
        while self.versions.is_empty() {
            turn.note_progress();
            if let (Some(block), Some((layer, ..))) = (self.window.pop_front(), &self.open) {
                let layer = layer.clone();
                turn.note_read(block.frame().len());
                self.decode(&block).map_err(|why| Unreadable::corrupt(&layer, why))?;
                self.versions_this_turn += self.versions.len();
                if self.window.len().is_multiple_of(BLOCKS_PER_TURN)
                    || self.versions_this_turn >= RECORDS_PER_SLICE
                {
                    self.versions_this_turn = 0;
                    turn.stride.give_way(context).await;
                }
            } else if let (Some(Window { blocks, load }), Some((layer, table, _))) =
                (self.next_window.take(), &self.open)
            {
                let mut ahead = load.await.ok();
                let load = || match ahead.take() {
                    Some(loaded) => ready(loaded).left_future(),
                    None => {
                        context.cache.blocks_for_scan(layer, table, blocks.clone()).right_future()
                    }
                };
                self.window = turn.load(layer, load).await?.into();
                turn.pace().await;
                self.ask_for_next_window();
            } else if let Some(layer) = self.unopened.next() {
                let table = turn.load(&layer, || context.cache.table_for_scan(&layer)).await?;
                let wanted = table.blocks_of(self.from..=PageNo(u64::MAX));
                let first = if wanted.is_empty() { table.blocks() } else { wanted.start };
                self.open = Some((layer, table, first));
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
        let (cache, blocks) = (self.turn.attachment.context.cache.clone(), start..*next);
        let (layer, table) = (layer.clone(), table.clone());
        let load = async move {
            PROCESS_MEMORY.wait_for_room().await;
            cache.blocks_for_scan(&layer, &table, blocks).await
        };
        let load = AbortOnDropHandle::new(tokio::spawn(load));
        self.next_window = Some(Window { blocks: start..*next, load });
    }

    fn decode(&mut self, block: &Block) -> Result<(), Malformed> {
        self.records.clear();
        let mut versions = block.versions(&mut self.scratch)?;
        while let Some(Version { page, lsn, record }) = versions.try_next()? {
            if page < self.from {
                continue;
            }
            let start = self.records.len();
            self.is_next_packed |= matches!(record, Record::PackedBase(_));
            self.records.extend_from_slice(record.stored());
            self.versions.push_back((page, lsn, start..self.records.len()));
        }
        Ok(())
    }
}

/// The layers of `stratum` that cover `from` and the pages above it.
pub fn layers_from(stratum: &Stratum, from: PageNo) -> Vec<Arc<Layer>> {
    let spans = stratum.spans().skip_while(|(pages, _)| *pages.end() < from);
    spans.map(|(_, layer)| layer.clone()).collect()
}
