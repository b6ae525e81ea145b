//! How a connection takes over from a closed one, and how it goes on to its restored tenant.

use tidewell_client::WriteLock;
use tidewell_protocol::wire::Marks;
use tokio::time::timeout;

use super::{Database, durable};
use crate::failure::Failure;
use crate::pen::random;
use crate::snapshot::{CHANGED_PAGES_WAIT, Snapshot};
use crate::spare_caches::{CacheKey, SpareCache, SpareCaches};

impl Database {
    /// For a database that has read nothing yet, and whose log has these `marks`.
    pub(super) async fn take_spare_cache(&mut self, spares: &SpareCaches, marks: Marks) {
        let Some(spare) = self.cache_key().and_then(|key| spares.take(&key)) else { return };
        self.snapshot.resume(spare.remains);
        self.seen = spare.seen;
        if timeout(CHANGED_PAGES_WAIT, self.move_to_durable(marks)).await != Ok(Ok(())) {
            self.start_afresh(marks);
        }
        // SQLite has read nothing of the former history.
        (self.is_cache_stale, self.is_schema_in_doubt) = (false, false);
    }

    /// For a database that is being closed.
    pub fn leave_cache(&mut self, spares: &SpareCaches) {
        let Some(key) = self.cache_key().filter(|_| self.in_doubt.is_none()) else { return };
        let progress = self.pen.as_ref().map(|pen| pen.progress());
        if progress.as_ref().is_some_and(|it| it.durable.lsn != self.snapshot.lsn()) {
            return;
        }
        let seen = progress.map_or(self.seen, |it| (it.generation, it.durable));
        if let Some(remains) = self.snapshot.take_remains() {
            spares.put(SpareCache { key, remains, seen });
        }
    }

    fn cache_key(&self) -> Option<CacheKey> {
        let tenant = self.link.identity.filter(|_| !self.is_past)?;
        Some(CacheKey { url: self.url.clone(), tenant, cache_pages: self.cache_pages })
    }

    /// Goes on to the name's present tenant, if that is a restored state of this connection's. The former
    /// pen and lock stay bound to the former incarnation, so nothing of theirs can reach it.
    pub(super) async fn follow_restore(&mut self) -> Result<(), Failure> {
        let Some((link, marks)) = self.link.successor().await? else { return Ok(()) };
        self.lock = WriteLock::new(link.tenant.clone(), random()?);
        self.link = link;
        (self.pen, self.in_doubt, self.refused_at) = (None, None, None);
        self.start_afresh(marks);
        (self.is_cache_stale, self.is_schema_in_doubt, self.may_follow) = (true, true, false);
        Ok(())
    }

    pub async fn is_gone_for_good(&self) -> bool {
        self.may_follow && matches!(self.link.successor().await, Ok(None))
    }

    fn start_afresh(&mut self, marks: Marks) {
        let fetched = self.snapshot.fetched;
        self.snapshot = Snapshot::new(self.link.tenant.clone(), durable(marks), self.cache_pages);
        self.snapshot.fetched = fetched;
        self.seen = (marks.generation, marks.durable);
    }
}
