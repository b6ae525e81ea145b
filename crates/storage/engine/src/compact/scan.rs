//! Reads strata from end to end, page by page, holding one window of each in memory.
//!
//! Each input loads its next window while the present one is being used (readahead). Without that, a
//! job whose inputs are only in the store would wait for one small request after another, and fall
//! behind a busy tenant's log.
//!
//! A table can take megabytes, and cannot be evicted while somebody holds it. So an input keeps only an
//! *excerpt*, with the offsets of its next blocks, and its windows are smaller by that much.

use std::collections::VecDeque;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewell_cache::{CachedIndex, Error, TableExcerpt};
use tidewell_layer::{Block, Layer, Stratum, TimeWindow, Version};
use tidewell_resources::{Charge, PROCESS_MEMORY};
use tidewell_store::Priority;
use tidewell_types::{Lsn, Malformed, PageNo, Record};
use tokio_util::task::AbortOnDropHandle;

use super::readahead::{LoadedLayer, Readahead};
use super::turn::{Turn, Unreadable};
use crate::shared::time_slice::RECORDS_PER_SLICE;

const LARGEST_WINDOW_BYTES: u64 = 4 << 20;
/// What an excerpt keeps for each block.
const OFFSET_BYTES: u64 = size_of::<u64>() as u64;
/// Each excerpt may cost a load of the whole table, so those of a huge layer are larger.
const MOST_EXCERPTS: u32 = 128;
const BLOCKS_PER_TURN: usize = 16;
/// How many inputs load their first window at once.
const CONCURRENT_OPENS: usize = 16;

/// Layers of one stratum, in the order of their pages.
pub struct ScanInput {
    pub layers: Vec<Arc<Layer>>,
    /// The end of the stratum. The scan leaves out any later version that the layers hold.
    pub end: Lsn,
}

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
        inputs: Vec<ScanInput>,
        from: PageNo,
        memory_bytes: u64,
    ) -> Result<Self, Unreadable> {
        let window_bytes = LARGEST_WINDOW_BYTES.min(memory_bytes / 2 / inputs.len().max(1) as u64);
        let open = |layers| Input::open(turn, layers, None, from, window_bytes);
        // Newest first, so that a failure tells how high the next job must begin.
        let opens: Vec<_> = inputs.into_iter().rev().map(open).collect();
        let mut inputs: Vec<_> =
            stream::iter(opens).buffered(CONCURRENT_OPENS).try_collect().await?;
        inputs.reverse();
        Ok(Scan { inputs, current: 0 })
    }

    /// The same for one input, whose first layer may have been `loaded` already.
    pub async fn open_one(
        turn: &'a Turn<'a>,
        input: ScanInput,
        loaded: Option<LoadedLayer>,
        from: PageNo,
        memory_bytes: u64,
    ) -> Result<Self, Unreadable> {
        let window_bytes = LARGEST_WINDOW_BYTES.min(memory_bytes / 2);
        let input = Input::open(turn, input, loaded, from, window_bytes).await?;
        Ok(Scan { inputs: vec![input], current: 0 })
    }

    /// Takes the time list of each input whose first layer was small, and has been read whole.
    pub fn take_times(&mut self) -> Vec<Option<TimeWindow>> {
        self.inputs.iter_mut().map(|input| input.times.take()).collect()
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

/// The layer that an input is reading.
struct OpenLayer {
    layer: Arc<Layer>,
    excerpt: Arc<TableExcerpt>,
    /// Its first block that has not been asked for, and how many it has.
    next: u32,
    blocks: u32,
}

/// One sequence of layers. It has `versions` unless it has ended or is being taken from.
struct Input<'a> {
    turn: &'a Turn<'a>,
    from: PageNo,
    end: Lsn,
    window_bytes: u64,
    unopened: std::vec::IntoIter<Arc<Layer>>,
    readahead: Readahead,
    open: Option<OpenLayer>,
    times: Option<TimeWindow>,
    window: VecDeque<Block>,
    next_window: Option<Window>,
    /// The rest of the current block, with the place of each record in `records`.
    versions: VecDeque<(PageNo, Lsn, Range<usize>)>,
    records: Vec<u8>,
    /// Whether the first of `versions` is a packed base.
    is_next_packed: bool,
    scratch: Vec<u8>,
    /// For `versions`, `records` and `scratch`.
    decoded: Charge,
    /// A block of the smallest records has thousands, so blocks alone do not measure the work.
    versions_this_turn: usize,
}

impl<'a> Input<'a> {
    async fn open(
        turn: &'a Turn<'a>,
        ScanInput { layers, end }: ScanInput,
        loaded: Option<LoadedLayer>,
        from: PageNo,
        window_bytes: u64,
    ) -> Result<Self, Unreadable> {
        let mut input = Input {
            turn,
            from,
            end,
            window_bytes,
            unopened: layers.into_iter(),
            readahead: Readahead::default(),
            open: None,
            times: None,
            window: VecDeque::new(),
            next_window: None,
            versions: VecDeque::new(),
            records: Vec::new(),
            is_next_packed: false,
            scratch: Vec::new(),
            decoded: turn.decoded.charge(0),
            versions_this_turn: 0,
        };
        if let Some(loaded) = loaded
            && let Some(layer) = input.unopened.next()
        {
            input.take_loaded(layer, loaded);
        }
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
        Some((Version { page, lsn, record }, &self.open.as_ref()?.layer))
    }

    async fn refill(&mut self) -> Result<(), Unreadable> {
        let (turn, context) = (self.turn, &self.turn.attachment.context);
        // The blocks of a small layer are loaded with its table, and would be forgotten with it.
        let mut _table = None;
        while self.versions.is_empty() {
            turn.note_progress();
            if let (Some(block), Some(open)) = (self.window.pop_front(), &self.open) {
                let layer = open.layer.clone();
                turn.note_read(block.frame().len());
                self.decode(&block).map_err(|why| Unreadable::corrupt(&layer, why))?;
                self.versions_this_turn += self.versions.len();
                if self.window.len().is_multiple_of(BLOCKS_PER_TURN)
                    || self.versions_this_turn >= RECORDS_PER_SLICE
                {
                    self.versions_this_turn = 0;
                    turn.give_way().await;
                }
            } else if let (Some(Window { blocks, load }), Some(OpenLayer { layer, excerpt, .. })) =
                (self.next_window.take(), &self.open)
            {
                let mut ahead = load.await.ok();
                let load = || match ahead.take() {
                    Some(loaded) => ready(loaded).left_future(),
                    None => {
                        context.cache.blocks_for_scan(layer, excerpt, blocks.clone()).right_future()
                    }
                };
                self.window = turn.load(layer, load).await?.into();
                self.ask_for_next_window();
            } else if let Some((layer, next)) = self.next_stretch() {
                if next == 0 {
                    let (following, bytes) = (self.unopened.as_slice().iter(), self.window_bytes);
                    let ahead = self.readahead.advance(turn, &layer, following, bytes);
                    if let Some(loaded) = ahead.await {
                        self.take_loaded(layer, loaded);
                        continue;
                    }
                }
                let load = || async {
                    match turn.is_for_readers() {
                        true => Ok((context.cache.table(&layer).await?.value, None)),
                        false => context.cache.table_and_times_for_scan(&layer).await,
                    }
                };
                let (table, times) = turn.load(&layer, load).await?;
                turn.note_read(if next == 0 { layer.tail_bytes as usize } else { 0 });
                if self.open.is_none() {
                    self.times = times;
                }
                self.take_excerpt(layer, &table, next);
                _table = Some(table);
                self.ask_for_next_window();
            } else {
                break;
            }
        }
        Ok(())
    }

    /// The layer to go on with once the excerpt is used up, and how many of its blocks have been read.
    fn next_stretch(&mut self) -> Option<(Arc<Layer>, u32)> {
        match &self.open {
            Some(open) if open.next < open.blocks => Some((open.layer.clone(), open.next)),
            _ => Some((self.unopened.next()?, 0)),
        }
    }

    /// Opens `layer` with the blocks that were loaded ahead as the window.
    fn take_loaded(&mut self, layer: Arc<Layer>, LoadedLayer { excerpt, blocks }: LoadedLayer) {
        self.turn.note_read(layer.tail_bytes as usize);
        let next = blocks.len() as u32;
        self.window = blocks.into();
        let blocks = excerpt.numbers().end;
        self.open = Some(OpenLayer { layer, excerpt: Arc::new(excerpt), next, blocks });
        self.ask_for_next_window();
    }

    /// Opens `layer` at its first wanted block from `next` on. The excerpt takes a quarter of a window.
    fn take_excerpt(&mut self, layer: Arc<Layer>, table: &Arc<CachedIndex>, next: u32) {
        layer.page_runs.learn_from(table);
        self.turn.table_copies.offer(&layer, table);
        let (wanted, blocks) = (table.blocks_of(self.from..=PageNo(u64::MAX)), table.blocks());
        let next = if wanted.is_empty() { blocks } else { wanted.start.max(next) };
        let most = ((self.window_bytes / 4 / OFFSET_BYTES) as u32).max(blocks / MOST_EXCERPTS + 1);
        let excerpt = Arc::new(TableExcerpt::new(table, next..next + most.min(blocks - next)));
        self.open = Some(OpenLayer { layer, excerpt, next, blocks });
    }

    /// Starts to load the blocks that follow, in this excerpt or at the start of the next layer.
    fn ask_for_next_window(&mut self) {
        if self.open.as_ref().is_some_and(|it| it.next == it.blocks)
            && let Some(next) = self.unopened.as_slice().first()
        {
            return self.readahead.load_start(self.turn, next, self.window_bytes);
        }
        let Some(OpenLayer { layer, excerpt, next, .. }) =
            self.open.as_mut().filter(|it| it.next < it.excerpt.numbers().end)
        else {
            return;
        };
        let (start, numbers) = (*next, excerpt.numbers());
        let is_full = |&end: &u32| {
            let span = excerpt.span(start..end);
            span.end - span.start + numbers.len() as u64 * OFFSET_BYTES / 2 >= self.window_bytes
        };
        *next = (start + 1..numbers.end).find(is_full).unwrap_or(numbers.end);
        let (cache, blocks) = (self.turn.attachment.context.cache.clone(), start..*next);
        let (layer, excerpt) = (layer.clone(), excerpt.clone());
        let priority =
            if self.turn.is_for_readers() { Priority::Reader } else { Priority::Background };
        let load = async move {
            PROCESS_MEMORY.wait_for_room().await;
            cache.scan_blocks(&layer, &excerpt, blocks, priority).await
        };
        let load = AbortOnDropHandle::new(tokio::spawn(load));
        self.next_window = Some(Window { blocks: start..*next, load });
    }

    fn decode(&mut self, block: &Block) -> Result<(), Malformed> {
        self.records.clear();
        let mut versions = block.versions(&mut self.scratch)?;
        while let Some(Version { page, lsn, record }) = versions.try_next()? {
            if page < self.from || lsn > self.end {
                continue;
            }
            let start = self.records.len();
            self.is_next_packed |= matches!(record, Record::PackedBase(_));
            self.records.extend_from_slice(record.stored());
            self.versions.push_back((page, lsn, start..self.records.len()));
        }
        let version_bytes = self.versions.capacity() * size_of::<(PageNo, Lsn, Range<usize>)>();
        let bytes = version_bytes + self.records.capacity() + self.scratch.capacity();
        if let more @ 1.. = bytes as u64 - self.decoded.bytes() {
            self.decoded.add(more);
        }
        Ok(())
    }
}

/// The layers of `stratum` that cover `from` and the pages above it.
pub fn layers_from(stratum: &Stratum, from: PageNo) -> ScanInput {
    let spans = stratum.spans().skip_while(|(pages, _)| *pages.end() < from);
    ScanInput { layers: spans.map(|(_, layer)| layer.clone()).collect(), end: stratum.end() }
}
