//! The pages of the database as of one commit.
//!
//! They are those at a *base* position. The cache holds only pages of this very snapshot.
//!
//! The base is durable, but a rollback of the bucket that the cluster does not notice replaces even
//! durable log. Such a rollback begins a new generation. So pages from a new generation are taken
//! only once it has shown that it has the snapshot's [`Witness`].
//! A tenant that is created anew after its bucket was lost can even have the same generation, so every
//! read brings the stamp with it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, UnitWeighter};
use tidewell_client::{PageRead, Position, Tenant};
use tidewell_types::{Error, ErrorCode, Generation, Lsn, Page, PageNo};
use tokio::time::{sleep, timeout};

use crate::failure::Failure;
use crate::layout::{HEADER_PAGE, STAMP_PAGE, Stamp, file_bytes, last_page, locate};
use crate::read_ahead::ReadAhead;
use crate::scan_pipeline::ScanPipeline;

/// How often a slow read checks that the log still reaches its position.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// How long it is worth waiting to learn which cached pages are still good.
pub const CHANGED_PAGES_WAIT: Duration = Duration::from_millis(500);
const MIN_PAGES_TO_KEEP: usize = 3;

pub struct Snapshot {
    tenant: Tenant,
    /// Its generation is the last that is known to have this snapshot's history.
    base: Position,
    /// No commit lies above it and at or below `base`. `None` until a page of this history is read.
    witness: Option<Witness>,
    /// The newest commit of this connection's own, or else `base`.
    lsn: Lsn,
    cache: Cache<PageNo, Arc<Page>>,
    /// The first pages of the file, which the cache cannot evict.
    pinned: Vec<Arc<Page>>,
    /// The pages of a past's schema, without which SQLite prepares no statement of the connection.
    schema_pages: BTreeMap<PageNo, Arc<Page>>,
    file_bytes: Option<u64>,
    read_ahead: ReadAhead,
    pub pipeline: ScanPipeline,
    pub fetched: Fetched,
}

/// The last stamped entry at a position. A pen continues only one history, and writes each position
/// once, so a log that has this entry has the same pages there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Witness {
    pub at: Lsn,
    /// Its pen and its position, unless the log is empty.
    pub entry: Option<(u64, Lsn)>,
}

impl Witness {
    fn new(at: Lsn, stamp: &PageRead) -> Witness {
        Witness::of(at, Stamp::decode(&stamp.bytes))
    }

    pub fn of(at: Lsn, stamp: Option<Stamp>) -> Witness {
        Witness { at, entry: stamp.map(|stamp| (stamp.pen, stamp.lsn)) }
    }
}

/// What is left of a snapshot once its connection has closed.
pub struct Remains {
    base: Position,
    witness: Witness,
    cache: Cache<PageNo, Arc<Page>>,
}

impl Remains {
    pub fn pages(&self) -> usize {
        self.cache.len()
    }
}

/// What has been asked of the cluster since the database was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fetched {
    pub pages: u64,
    pub requests: u64,
}

impl Snapshot {
    pub fn new(tenant: Tenant, durable: Position, cache_pages: usize) -> Self {
        let read_ahead = ReadAhead::new(cache_pages);
        Snapshot {
            tenant,
            base: durable,
            witness: None,
            lsn: durable.lsn,
            cache: new_cache(cache_pages),
            pinned: Vec::new(),
            schema_pages: BTreeMap::new(),
            file_bytes: None,
            pipeline: ScanPipeline::new(read_ahead.most_pages),
            read_ahead,
            fetched: Fetched::default(),
        }
    }

    /// Gives up the cache, unless no witness tells whose pages it has.
    pub fn take_remains(&mut self) -> Option<Remains> {
        let witness = self.witness.filter(|it| it.entry.is_some() && self.lsn == self.base.lsn)?;
        Some(Remains {
            base: self.base,
            witness,
            cache: mem::replace(&mut self.cache, new_cache(1)),
        })
    }

    /// Becomes the snapshot that has left `remains`. It must be moved to the present before it is read.
    pub fn resume(&mut self, Remains { base, witness, cache }: Remains) {
        self.cache = cache;
        self.move_to(base, Some(witness));
    }

    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    /// Drops the cached pages that others have `changed`, or all if those are not known.
    pub fn invalidate(&mut self, changed: Option<Vec<PageNo>>) {
        match changed {
            Some(pages) => pages.iter().for_each(|page| drop(self.cache.remove(page))),
            None => self.cache.clear(),
        }
        self.pinned.clear();
        self.file_bytes = None;
    }

    /// The pages that have changed between this snapshot's position and `to`, in the log of exactly that
    /// generation. `None` if the server cannot tell soon, or too little is cached to ask.
    pub async fn changed_pages(&self, to: Position) -> Option<Vec<PageNo>> {
        if self.cache.len() < MIN_PAGES_TO_KEEP || self.witness.is_none() || to.lsn <= self.lsn {
            return None;
        }
        let ask = self.tenant.changed_pages(Position { lsn: self.lsn, ..to }, to);
        timeout(CHANGED_PAGES_WAIT, ask).await.ok()?.ok()?.pages.ok()
    }

    /// Moves to a position in a history that includes this connection's commits. The pages that differ
    /// there must have been invalidated.
    pub fn move_to(&mut self, base: Position, witness: Option<Witness>) {
        self.pipeline.clear();
        (self.base, self.lsn, self.witness) = (base, base.lsn, witness);
    }

    /// The witness of the log at `at`.
    pub async fn read_witness(&self, at: Position) -> Result<Witness, Error> {
        Ok(Witness::new(at.lsn, &self.tenant.read_page(at, STAMP_PAGE).await?))
    }

    pub fn witness(&self) -> Option<Witness> {
        self.witness
    }

    /// Whether the log of `generation` has its witness. Once that has expired, only an unchanged
    /// generation vouches for the log.
    pub async fn is_witnessed_in(&self, generation: Generation) -> Result<bool, Error> {
        let Some(witness) = self.witness else { return Ok(true) };
        match self.read_witness(Position { lsn: witness.at, generation }).await {
            Err(error) if error.code == ErrorCode::BelowHorizon => {
                // A later owner than was asked for may have answered.
                Ok(generation.max(self.tenant.generation()) == self.base.generation)
            }
            found => Ok(found? == witness),
        }
    }

    /// Notes how far the log is saved, when nobody else has written since this snapshot.
    pub fn note_saved(&mut self, durable: Position) {
        if (durable.lsn, durable.generation) > (self.base.lsn, self.base.generation) {
            self.base = durable;
        }
    }

    /// Notes a saved entry of this connection's own, if there is one.
    pub fn note_witness(&mut self, witness: Option<Witness>) {
        self.witness = witness.or(self.witness);
    }

    /// Moves to a commit of this connection's own, which is durable.
    pub fn apply(&mut self, at: Position, pages: impl Iterator<Item = (PageNo, Arc<Page>)>) {
        self.pipeline.clear();
        self.pinned.clear();
        pages.for_each(|(number, page)| self.cache.insert(number, page));
        (self.base, self.lsn, self.file_bytes) = (at, at.lsn, None);
    }

    /// Prepares for a commit that changes the pages from `first` on without having them in memory.
    pub fn forget_pages_from(&mut self, first: PageNo) {
        self.cache.retain(|&number, _| number < first);
    }

    /// The page, if it is in memory.
    pub fn at_hand(&self, number: PageNo) -> Option<&Arc<Page>> {
        let pinned =
            number.0.checked_sub(HEADER_PAGE.0).and_then(|at| self.pinned.get(at as usize));
        pinned.or_else(|| self.schema_pages.get(&number)).or_else(|| self.cache.get(&number))
    }

    /// Fetches the first `bytes` of the file, so that no read of them can fail.
    pub async fn pin(&mut self, bytes: u64) -> Result<(), Failure> {
        let last = last_page(bytes).max(HEADER_PAGE);
        for number in HEADER_PAGE.0 + self.pinned.len() as u64..=last.0 {
            let page = self.page(PageNo(number)).await?;
            self.pinned.push(page);
        }
        Ok(())
    }

    pub fn unpin(&mut self) {
        self.pinned.clear();
    }

    /// Keeps these bytes of the file for good. The snapshot must be one that never moves.
    pub async fn keep_as_schema(&mut self, offset: u64, bytes: u64) -> Result<(), Failure> {
        let first = locate(offset).0;
        for number in (first.0..=last_page(offset + bytes).max(first).0).map(PageNo) {
            let page = self.page(number).await?;
            self.schema_pages.insert(number, page);
        }
        Ok(())
    }

    pub async fn page(&mut self, number: PageNo) -> Result<Arc<Page>, Failure> {
        if let Some(page) = self.at_hand(number) {
            return Ok(page.clone());
        }
        // Unboxed, this large future would be copied several times for every page that is at hand.
        Box::pin(self.missing_page(number)).await
    }

    async fn missing_page(&mut self, number: PageNo) -> Result<Arc<Page>, Failure> {
        if let Some(page) = self.take_from_pipeline(number).await {
            return Ok(page);
        }
        let (last, count) = (self.last_page(), self.read_ahead.on_miss(number));
        let ahead = (number.0 + 1..number.0 + count).map(PageNo);
        let ahead = ahead.filter(|&other| other <= last && !self.is_in_memory(other));
        let page = self.load(ahead.chain([number]).collect()).await?;
        if count == self.read_ahead.most_pages {
            self.extend_pipeline(number, 1);
        }
        page.ok_or_else(|| Error::unavailable(format!("page {number} came back incomplete")).into())
    }

    /// A batch that fails, or is not plainly of this history, is left for [`Snapshot::fetch`] to judge.
    async fn take_from_pipeline(&mut self, number: PageNo) -> Option<Arc<Page>> {
        let mut batch = self.pipeline.take_batch_of(number)?;
        self.extend_pipeline(number, batch.depth + 1);
        let mut pages = self.unless_lost(batch.at.lsn, batch.finish()).await??;
        let is_same_history = batch.at == self.base
            && self.tenant.generation() == self.base.generation
            && self.witness == Some(Witness::new(self.base.lsn, &pages.pop()?));
        if is_same_history {
            self.keep(batch.pages, pages);
        }
        self.cache.peek(&number).cloned()
    }

    fn extend_pipeline(&mut self, after: PageNo, depth: u64) {
        let (last, cache) = (self.last_page(), &self.cache);
        let is_missing = |page: &PageNo| *page <= last && !cache.contains_key(page);
        self.pipeline.extend(&self.tenant, self.base, after, depth, is_missing);
    }

    fn last_page(&self) -> PageNo {
        last_page(self.file_bytes.unwrap_or(0))
    }

    pub fn max_batch_pages(&self) -> usize {
        self.read_ahead.most_pages as usize
    }

    pub async fn prefetch(&mut self, mut pages: BTreeSet<PageNo>) -> Result<(), Failure> {
        let last = self.last_page();
        pages.retain(|&number| number <= last && !self.is_in_memory(number));
        if !pages.is_empty() {
            self.load(pages.into_iter().collect()).await?;
        }
        Ok(())
    }

    /// Fetches pages into the cache, and returns the last of them.
    async fn load(&mut self, wanted: Vec<PageNo>) -> Result<Option<Arc<Page>>, Failure> {
        let pages = self.fetch(&wanted).await?;
        Ok(self.keep(wanted, pages))
    }

    fn keep(&mut self, wanted: Vec<PageNo>, pages: Vec<PageRead>) -> Option<Arc<Page>> {
        self.fetched.pages += wanted.len() as u64;
        self.fetched.requests += 1;
        let mut page = None;
        for (number, read) in wanted.into_iter().zip(pages) {
            page = Arc::<[u8]>::from(&read.bytes[..]).try_into().ok();
            page.iter().for_each(|page| self.cache.insert(number, Arc::clone(page)));
        }
        page
    }

    pub async fn file_bytes(&mut self) -> Result<u64, Failure> {
        let bytes = match self.file_bytes {
            Some(bytes) => bytes,
            None => file_bytes(&*self.page(HEADER_PAGE).await?),
        };
        Ok(*self.file_bytes.insert(bytes))
    }

    /// Reads pages of this snapshot's history. The first read at a position brings its witness, which is
    /// taken once the one before has been found again. Each later read must bring the same.
    async fn fetch(&mut self, wanted: &[PageNo]) -> Result<Vec<PageRead>, Failure> {
        let wanted = [wanted, &[STAMP_PAGE]].concat();
        loop {
            let generation = self.tenant.generation();
            let known = self.witness;
            if let Some(witness) = known
                && generation != self.base.generation
                && Witness::new(witness.at, &self.read(witness.at, &[STAMP_PAGE]).await?[0])
                    != witness
            {
                return Err(Failure::Replaced);
            }
            self.base.generation = generation;
            let mut pages = self.read(self.base.lsn, &wanted).await?;
            if self.tenant.generation() == generation {
                let shown = pages.pop().map(|stamp| Witness::new(self.base.lsn, &stamp));
                let is_same_history = match known {
                    Some(known) if known.at == self.base.lsn => shown == Some(known),
                    Some(_) => self.is_witnessed_in(generation).await?,
                    None => true,
                };
                if !is_same_history {
                    return Err(Failure::Replaced);
                }
                self.note_witness(shown.filter(|_| known.is_none_or(|it| it.at <= self.base.lsn)));
                return Ok(pages);
            }
        }
    }

    /// Reads at a position that the log has reached.
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<PageRead>, Failure> {
        let read = self.tenant.read(Position { lsn, ..self.base }, pages);
        match self.unless_lost(lsn, read).await.ok_or(Failure::Replaced)?.map_err(Error::from) {
            Err(error) if error.code == ErrorCode::NotYetIngested => Err(Failure::Replaced),
            read => Ok(read?.pages),
        }
    }

    /// Gives a read up if the log no longer reaches its position, for which the server would wait.
    async fn unless_lost<T>(&self, lsn: Lsn, read: impl Future<Output = T>) -> Option<T> {
        let lost = async {
            loop {
                sleep(LOSS_CHECK_INTERVAL).await;
                if self.tenant.marks().await.is_ok_and(|marks| marks.ingested.lsn < lsn) {
                    break;
                }
            }
        };
        tokio::select! { biased; read = read => Some(read), () = lost => None }
    }

    /// Unlike [`Snapshot::at_hand`], this does not count as a use.
    fn is_in_memory(&self, number: PageNo) -> bool {
        self.cache.contains_key(&number)
    }
}

/// New pages wait in the part of the cache that is not hot, which is commonly 3% of it. Here it is
/// half, or pages that were read ahead would push each other out before their turn.
fn new_cache(pages: usize) -> Cache<PageNo, Arc<Page>> {
    let mut options = OptionsBuilder::new();
    options.estimated_items_capacity(pages).weight_capacity(pages as u64).hot_allocation(0.5);
    let options = options.build().expect("both capacities are given");
    Cache::with_options(
        options,
        UnitWeighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    )
}
