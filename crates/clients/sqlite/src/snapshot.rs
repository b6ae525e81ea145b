//! The pages of the database as of one commit.
//!
//! They are those at a *base* position, overlaid with what this connection has committed above it.
//! The cache holds only pages of this very snapshot.
//!
//! A reader's base is durable. A writer's may not be, so a crash can replace it, and a rollback of the
//! bucket that the cluster does not notice replaces even durable log. Both begin a new generation. So
//! pages from a new generation are taken only once it has shown that it has the snapshot's [`Witness`].
//! A tenant that is created anew after its bucket was lost can even have the same generation, so every
//! read brings the stamp with it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, UnitWeighter};
use tidewell_client::{PageRead, Position, Tenant};
use tidewell_types::{Error, ErrorCode, Generation, Lsn, Page, PageNo};
use tokio::time::sleep;

use crate::failure::Failure;
use crate::layout::{HEADER_PAGE, STAMP_PAGE, Stamp, file_bytes, last_page};
use crate::read_ahead::ReadAhead;

/// How often a slow read checks that the log still reaches its position.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub struct Snapshot {
    tenant: Tenant,
    /// Its generation is the last that is known to have this snapshot's history.
    base: Position,
    /// No commit lies above it and at or below `base`. `None` until a page of this history is read.
    witness: Option<Witness>,
    /// The newest commit of this connection's own, or else `base`.
    lsn: Lsn,
    /// Each with the position of its last change, which is above `base`.
    unsaved: HashMap<PageNo, (Lsn, Arc<Page>)>,
    cache: Cache<PageNo, Arc<Page>>,
    file_bytes: Option<u64>,
    read_ahead: ReadAhead,
    pub fetched: Fetched,
}

/// The last entry at a position. A pen continues only one history, and writes each position
/// once, so a log that has this entry is the same up to there.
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

/// What has been asked of the cluster since the database was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fetched {
    pub pages: u64,
    pub requests: u64,
}

impl Snapshot {
    pub fn new(tenant: Tenant, durable: Position, cache_pages: usize) -> Self {
        Snapshot {
            tenant,
            base: durable,
            witness: None,
            lsn: durable.lsn,
            unsaved: HashMap::new(),
            cache: new_cache(cache_pages),
            file_bytes: None,
            read_ahead: ReadAhead::new(cache_pages),
            fetched: Fetched::default(),
        }
    }

    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn unsaved_pages(&self) -> usize {
        self.unsaved.len()
    }

    /// Moves to a position in a history that includes this connection's commits, and drops the cache
    /// if the database `has_changed` there.
    pub fn move_to(&mut self, base: Position, witness: Option<Witness>, has_changed: bool) {
        if has_changed {
            self.cache.clear();
            self.file_bytes = None;
        }
        self.unsaved.clear();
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
            self.unsaved.retain(|_, (lsn, _)| *lsn > durable.lsn);
            self.base = durable;
        }
    }

    /// Notes a saved entry of this connection's own, if there is one.
    pub fn note_witness(&mut self, witness: Option<Witness>) {
        self.witness = witness.or(self.witness);
    }

    /// Moves past a commit of this connection's own.
    pub fn apply(&mut self, lsn: Lsn, pages: impl Iterator<Item = (PageNo, Arc<Page>)>) {
        for (number, page) in pages {
            self.cache.insert(number, page.clone());
            self.unsaved.insert(number, (lsn, page));
        }
        (self.lsn, self.file_bytes) = (lsn, None);
    }

    /// Prepares for a commit whose pages are not in memory, and which must be noted as saved.
    pub fn forget_pages(&mut self) {
        self.cache.clear();
        self.unsaved.clear();
    }

    /// The page, if it is in memory.
    pub fn at_hand(&self, number: PageNo) -> Option<&Arc<Page>> {
        self.unsaved.get(&number).map(|(_, page)| page).or_else(|| self.cache.get(&number))
    }

    pub async fn page(&mut self, number: PageNo) -> Result<Arc<Page>, Failure> {
        if let Some(page) = self.at_hand(number) {
            return Ok(page.clone());
        }
        let last = last_page(self.file_bytes.unwrap_or(0));
        let ahead = (number.0 + 1..number.0 + self.read_ahead.on_miss(number)).map(PageNo);
        let ahead = ahead.filter(|&other| other <= last && !self.is_in_memory(other));
        let wanted: Vec<_> = ahead.chain([number]).collect();
        let pages = self.fetch(&wanted).await?;
        self.fetched.pages += wanted.len() as u64;
        self.fetched.requests += 1;
        let mut page = None;
        for (number, read) in wanted.into_iter().zip(pages) {
            page = Arc::<[u8]>::from(&read.bytes[..]).try_into().ok();
            page.iter().for_each(|page| self.cache.insert(number, Arc::clone(page)));
        }
        page.ok_or_else(|| Error::unavailable(format!("page {number} came back incomplete")).into())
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

    /// Reads at a position that the log has reached. If it no longer does, the server would wait for it.
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<PageRead>, Failure> {
        let lost = async {
            loop {
                sleep(LOSS_CHECK_INTERVAL).await;
                if self.tenant.marks().await.is_ok_and(|marks| marks.ingested.lsn < lsn) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            read = self.tenant.read(Position { lsn, ..self.base }, pages) => {
                match read.map_err(Error::from) {
                    Err(error) if error.code == ErrorCode::NotYetIngested => Err(Failure::Replaced),
                    read => Ok(read?.pages),
                }
            }
            () = lost => Err(Failure::Replaced),
        }
    }

    /// Unlike [`Snapshot::at_hand`], this does not count as a use.
    fn is_in_memory(&self, number: PageNo) -> bool {
        self.unsaved.contains_key(&number) || self.cache.contains_key(&number)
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
