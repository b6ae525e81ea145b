//! The revocations that a server has seen (S3 to S5).
//!
//! One listing of `revoked/` serves all of the server's tenants, and the contents of each
//! revocation are fetched once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_index::{StoredRevocation, list_revocations, read_revocation};
use tidewell_store::Store;
use tidewell_types::{Error, Generation, Revocation, RevocationId, TenantName};
use tokio::time::Instant;

/// A revocation is ignored this long after it was first seen, since no leader relies on it then (S5).
const REVOCATION_LIFE: Duration = Duration::from_secs(10);
/// One that no read has found for this long is forgotten. If it came back, it would count anew.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
const CONCURRENT_FETCHES: usize = 16;

#[derive(Default)]
pub struct RevocationCache {
    seen: Mutex<BTreeMap<RevocationId, Seen>>,
    /// Locked during a read, so that those who wait can share it.
    last_shared_read: tokio::sync::Mutex<Option<RevocationRead>>,
}

/// A revocation, or `None` if it cannot be read, and so is taken to cover every attachment.
type Contents = Option<Arc<Revocation>>;

struct Seen {
    contents: Contents,
    first: Instant,
    last: Instant,
}

/// The revocations that were in force at some moment after `sent`.
#[derive(Clone)]
pub struct RevocationRead {
    pub sent: Instant,
    in_force: Vec<Contents>,
}

impl RevocationRead {
    pub fn covers(&self, tenant: &TenantName, generation: Generation) -> bool {
        self.in_force.iter().any(|it| it.as_ref().is_none_or(|it| it.covers(tenant, generation)))
    }
}

impl RevocationCache {
    /// The revocations whose contents need not be fetched.
    pub fn known(&self) -> Vec<RevocationId> {
        self.seen.lock().keys().copied().collect()
    }

    pub fn insert(&self, id: RevocationId, revocation: Option<Revocation>) {
        let now = Instant::now();
        let seen = Seen { contents: revocation.map(Arc::new), first: now, last: now };
        self.seen.lock().entry(id).or_insert(seen);
    }

    /// Completes a read that was sent at `sent` and found `ids`. It is `None` if one is not known.
    pub fn resolve(&self, sent: Instant, ids: &[RevocationId]) -> Option<RevocationRead> {
        let mut all_seen = self.seen.lock();
        let mut in_force = Vec::new();
        for id in ids {
            let seen = all_seen.get_mut(id)?;
            seen.last = Instant::now();
            if sent < seen.first + REVOCATION_LIFE {
                in_force.push(seen.contents.clone());
            }
        }
        all_seen.retain(|_, seen| seen.last.elapsed() < FORGOTTEN_AFTER);
        Some(RevocationRead { sent, in_force })
    }

    /// A read of the store's revocations that was sent after `since`, which callers share.
    pub async fn read_from_store(
        &self,
        store: &Store,
        since: Instant,
    ) -> Result<RevocationRead, Error> {
        let mut last = self.last_shared_read.lock().await;
        match &*last {
            Some(read) if read.sent > since => Ok(read.clone()),
            _ => Ok(last.insert(self.list(store).await?).clone()),
        }
    }

    /// Makes a new read of the store's revocations.
    pub async fn list(&self, store: &Store) -> Result<RevocationRead, Error> {
        let sent = Instant::now();
        let listed = list_revocations(store).await.map_err(Error::unavailable)?;
        let known = self.known();
        let (mut ids, new): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|id| known.binary_search(id).is_ok());
        let fetches =
            stream::iter(new).map(|id| read_revocation(store, id).map_ok(move |it| (id, it)));
        let fetched: Vec<_> =
            fetches.buffered(CONCURRENT_FETCHES).try_collect().await.map_err(Error::unavailable)?;
        for (id, stored) in fetched {
            match stored {
                StoredRevocation::Whole(revocation) => self.insert(id, Some(revocation)),
                StoredRevocation::Unreadable => self.insert(id, None),
                // No leader relies on one that has been removed.
                StoredRevocation::Removed => continue,
            }
            ids.push(id);
        }
        self.resolve(sent, &ids).ok_or_else(|| Error::unavailable("a revocation was forgotten"))
    }
}
