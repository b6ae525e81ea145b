//! Builds one page as of one position.
//!
//! A read walks the page's entry in the [page table](tidewell_pages). If that lacks the base, it names
//! a position, and the read takes the page as of that position from the [layers], offers it to the
//! table, and walks on from there. Near the tip that is one block, since the table has all the records
//! above it. A base that was [spilled](crate::state::write_around) comes back without the layers. A read of history takes everything from the layers.
//!
//! A read that finds everything in memory yields only when its [`TimeSlice`] is spent. It holds nothing
//! of the table while it waits, so a slow read keeps no log in memory.

mod builder;
mod deep;
mod file_step;
mod layers;
pub mod prefetch;
mod trace;

use tidewell_pages::{Base, BaseKind, Cursor, Damaged, Walk};
use tidewell_store::Priority;
use tidewell_types::{Lsn, Page, PageNo, Record};

use self::builder::PageBuilder;
pub use self::deep::Depth;
use self::layers::LayerRead;
pub use self::layers::read_from_layers;
pub use self::trace::{Contribution, Trace};
use crate::shared::load_memory::Borrower;
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::TimeSlice;
use crate::state::depth_limits::MAX_CHAIN;
use crate::state::reader::Reader;
use crate::state::view::View;

/// One in this many reads of cached pages is counted for the files that it would have needed.
const HIT_SAMPLE: u64 = 251;

#[derive(Debug)]
pub enum ReadError {
    Layers(tidewell_cache::Error),
    /// The page table has failed a checksum.
    Damaged,
}

impl From<tidewell_cache::Error> for ReadError {
    fn from(error: tidewell_cache::Error) -> ReadError {
        ReadError::Layers(error)
    }
}

impl From<Damaged> for ReadError {
    fn from(Damaged: Damaged) -> ReadError {
        ReadError::Damaged
    }
}

/// The read of one page at an ingested position.
pub struct PageRead<'a> {
    reader: &'a Reader,
    page: PageNo,
    lsn: Lsn,
    slice: &'a TimeSlice,
    builder: PageBuilder<'a>,
    stats: ReadStats,
    trace: Option<&'a mut Trace>,
}

impl<'a> PageRead<'a> {
    #[inline]
    pub fn new(
        reader: &'a Reader,
        (page, lsn): (PageNo, Lsn),
        out: &'a mut Page,
        slice: &'a TimeSlice,
    ) -> PageRead<'a> {
        let (builder, stats) = (PageBuilder::new(&*reader.context.redo, out), ReadStats::default());
        PageRead { reader, page, lsn, slice, builder, stats, trace: None }
    }

    /// Lets it leave a packed page, if the client `accepts` one.
    #[inline]
    pub fn packed(mut self, accepts: bool, view: &View) -> Self {
        self.builder.packs_above = accepts.then_some(view.horizon);
        self
    }

    /// Has it tell how it was answered.
    pub fn traced(self, trace: &'a mut Trace) -> Self {
        PageRead { trace: Some(trace), ..self }
    }

    /// Builds the page for a client, if one step through memory is enough.
    #[inline]
    pub fn try_in_memory(mut self, view: &View) -> Option<ReadStats> {
        let mut is_sound = true;
        let push =
            |version: tidewell_layer::Version| is_sound &= self.builder.push(version).is_ok();
        let walk = self.reader.pages.read(self.page, self.lsn, push);
        self.slice.charge(self.builder.records as usize);
        if !is_sound || walk != Ok(Walk::Done) {
            return None;
        }
        let context = &self.reader.context;
        if context.metrics.reads.record_page_cache_hit().is_multiple_of(HIT_SAMPLE) {
            let base_at = self.builder.base_at.max(view.newest_image).min(self.lsn);
            LayerRead::record_use_of_files(context, view, (self.page, base_at), self.slice);
        }
        self.stats.layers = 1;
        self.finish().ok()
    }

    /// Builds the page from its [`Cursor::Base`] or its [`Cursor::ProvenBase`]. `view` must have been
    /// loaded after the position was ingested, and its horizon must not be above that.
    pub async fn run(mut self, view: &View, mut from: Cursor) -> Result<ReadStats, ReadError> {
        let Reader { context, pages, write_around, .. } = self.reader;
        let has_room = context.page_pool.has_room();
        let spilled = self.reader.read_spilled((self.page, self.lsn), from, Priority::Reader);
        let restored = spilled.await.map(|base| self.reader.restore(base));
        self.stats.files = restored.iter().len();
        self.stats.layers = self.stats.files;
        // A cut is about to replace the base, and no later cut could use one that was computed.
        let keeps_computed = from != Cursor::ProvenBase;
        while let Some(lacked) = self.walk(from).await? {
            // The layers below the newest images may have been collected.
            let is_past = self.lsn < view.newest_image;
            let at = if is_past { self.lsn } else { lacked.max(view.newest_image) };
            if at == self.lsn {
                write_around.record_history_read();
            }
            self.read_layers(view, at, keeps_computed).await?;
            from = Cursor::After(at);
        }
        restored.filter(|_| !has_room).inspect(|&place| pages.evict_restored(self.page, place));
        self.finish()
    }

    /// Adds what the page table has from `from` on. If that is not all, it returns the position as of
    /// which the layers must give the page.
    async fn walk(&mut self, mut from: Cursor) -> Result<Option<Lsn>, ReadError> {
        let (began, records_before) = (from, self.builder.records);
        loop {
            self.slice.yield_if_spent().await;
            let (mut is_sound, records) = (true, self.builder.records);
            let push =
                |version: tidewell_layer::Version| is_sound &= self.builder.push(version).is_ok();
            let walk = self.reader.pages.walk(self.page, from, self.lsn, push)?;
            self.slice.charge(self.builder.records.saturating_sub(records) as usize);
            from = match walk {
                // Ingest has checked the records. So the base is from a layer, which must tell what is wrong.
                _ if !is_sound => {
                    self.builder.packs_above = None;
                    return Ok(Some(self.lsn.min(self.reader.pages.flushed())));
                }
                Walk::Lacks(lsn) => return Ok(Some(lsn)),
                Walk::More(next) => next,
                Walk::Done => break,
            };
        }
        let records = self.builder.records - records_before;
        self.stats.layers += usize::from(records > 0);
        if self.stats.files > 0 && records > 0 {
            self.reader.context.metrics.tail_reads.inc();
        }
        if let Some(trace) = &mut self.trace {
            trace.note_memory(began, self.builder.base_at, records);
        }
        Ok(None)
    }

    /// Begins the page again as the layers have it at `at`, and offers that to the page table.
    async fn read_layers(
        &mut self,
        view: &View,
        at: Lsn,
        keeps_computed: bool,
    ) -> Result<(), ReadError> {
        let Reader { context, pages, .. } = self.reader;
        let is_wanted =
            (at < self.lsn || pages.known_above(self.page) <= at) && context.page_pool.has_room();
        let mut read = LayerRead::new(context, (self.page, at), self.slice, is_wanted);
        match &mut self.trace {
            Some(trace) => Box::pin(trace.load(&mut read, view)).await?,
            None => read.load(view).await?,
        }
        self.builder.restart();
        let mut only_base = None;
        let mut push = |version: tidewell_layer::Version| {
            only_base = match version.record {
                Record::PackedBase(packed) if is_wanted => {
                    Some(context.page_pool.copy_base(packed))
                }
                _ => None,
            };
            self.builder.push(version)
        };
        self.stats = Box::pin(read.apply(&mut push)).await?;
        if self.builder.records == 0 {
            // Images leave out a page of zeros, so nothing tells when that was last changed.
            self.builder.begin_with_zeros(at);
        }
        if is_wanted && (keeps_computed || only_base.is_some()) {
            let is_spilled = self.stats.waited_on_store
                && self.reader.is_worth_spilling(self.page, self.stats.files);
            self.offer(at, only_base)?;
            if is_spilled {
                self.reader.spill_when_evicted(self.page, at);
            }
        }
        Ok(())
    }

    /// Offers the page as it has been built so far, which is as of `lsn`, unless that is a stored `base`.
    fn offer(&mut self, lsn: Lsn, base: Option<Base>) -> Result<(), Damaged> {
        let Reader { context, pages, .. } = self.reader;
        let PageBuilder { changed_at, records, .. } = self.builder;
        let kind = BaseKind::Read { changed_at, records, is_computed: base.is_none() };
        if let Some(base) = base.or_else(|| self.pack_contents()) {
            pages.put_base(self.page, lsn, kind, base)?;
            context.note_cached_base();
        }
        Ok(())
    }

    /// Its copies of the page must not be in the frame of every miss.
    #[inline(never)]
    fn pack_contents(&mut self) -> Option<Base> {
        Some(self.reader.context.pack_page(&self.builder.contents()?))
    }

    #[inline]
    fn finish(mut self) -> Result<ReadStats, ReadError> {
        // Later reads are spared a chain that was not cut in time.
        if self.builder.records as usize > MAX_CHAIN
            && self.slice.borrower == Borrower::Request
            && self.stats.files == 0
            && self.reader.context.page_pool.has_room()
        {
            self.offer(self.lsn, None)?;
        }
        let records = self.builder.records;
        Ok(ReadStats { records, is_packed: self.builder.finish(), ..self.stats })
    }
}
