//! The pages of the database as of one commit.
//!
//! They are those at a durable position, overlaid with what this connection has committed above
//! it. Nothing that a server holds above durable is ever read, so a snapshot cannot mix two
//! histories, whatever is lost. The cache holds only pages of this very snapshot.

use std::collections::HashMap;
use std::sync::Arc;

use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, UnitWeighter};
use tidewell_client::{Position, Tenant};
use tidewell_types::{Error, Lsn, Page, PageNo};

use crate::layout::{HEADER_PAGE, file_bytes, last_page};
use crate::read_ahead::ReadAhead;

pub struct Snapshot {
    tenant: Tenant,
    durable: Position,
    /// The newest commit of this connection's own, or else `durable`.
    lsn: Lsn,
    /// Each with the position of its last change, which is above `durable`.
    unsaved: HashMap<PageNo, (Lsn, Arc<Page>)>,
    cache: Cache<PageNo, Arc<Page>>,
    file_bytes: Option<u64>,
    read_ahead: ReadAhead,
    pub fetched: Fetched,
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
            durable,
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

    /// Moves to a durable position in a history that includes this connection's commits, and
    /// drops the cache if the database `has_changed` there.
    pub fn move_to(&mut self, durable: Position, has_changed: bool) {
        if has_changed {
            self.cache.clear();
            self.file_bytes = None;
        }
        self.unsaved.clear();
        (self.durable, self.lsn) = (durable, durable.lsn);
    }

    /// Notes how far the log is saved, when nobody else has written since this snapshot.
    pub fn note_saved(&mut self, durable: Position) {
        if durable.lsn > self.durable.lsn {
            self.unsaved.retain(|_, (lsn, _)| *lsn > durable.lsn);
            self.durable = durable;
        }
    }

    /// Moves past a commit of this connection's own.
    pub fn apply(&mut self, lsn: Lsn, pages: impl Iterator<Item = (PageNo, Arc<Page>)>) {
        for (number, page) in pages {
            self.cache.insert(number, page.clone());
            self.unsaved.insert(number, (lsn, page));
        }
        (self.lsn, self.file_bytes) = (lsn, None);
    }

    /// The page, if it is in memory.
    pub fn at_hand(&self, number: PageNo) -> Option<&Arc<Page>> {
        self.unsaved.get(&number).map(|(_, page)| page).or_else(|| self.cache.get(&number))
    }

    pub async fn page(&mut self, number: PageNo) -> Result<Arc<Page>, Error> {
        if let Some(page) = self.at_hand(number) {
            return Ok(page.clone());
        }
        let last = last_page(self.file_bytes.unwrap_or(0));
        let ahead = (number.0 + 1..number.0 + self.read_ahead.on_miss(number)).map(PageNo);
        let ahead = ahead.filter(|&other| other <= last && !self.is_in_memory(other));
        let wanted: Vec<_> = ahead.chain([number]).collect();
        let batch = self.tenant.read(self.durable, &wanted).await?;
        self.fetched.pages += wanted.len() as u64;
        self.fetched.requests += 1;
        let mut page = None;
        for (number, read) in wanted.into_iter().zip(batch.pages) {
            page = Arc::<[u8]>::from(&read.bytes[..]).try_into().ok();
            page.iter().for_each(|page| self.cache.insert(number, Arc::clone(page)));
        }
        page.ok_or_else(|| Error::unavailable(format!("page {number} came back incomplete")))
    }

    pub async fn file_bytes(&mut self) -> Result<u64, Error> {
        let bytes = match self.file_bytes {
            Some(bytes) => bytes,
            None => file_bytes(&*self.page(HEADER_PAGE).await?),
        };
        Ok(*self.file_bytes.insert(bytes))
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
