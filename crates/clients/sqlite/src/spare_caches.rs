//! Keeps the page caches of closed connections for the next ones, since many programs open one for each request.
//!
//! A cache has one user at a time, so no read takes a lock. Its next user checks it against the tenant's
//! log, with its own token, just as an idle connection does.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use tidewell_types::{Generation, Incarnation, Mark, TenantId};

use crate::snapshot::Remains;

/// Which connections can take each other's caches. A restored tenant keeps its id, and not its incarnation.
#[derive(Clone, PartialEq, Eq)]
pub struct CacheKey {
    pub url: String,
    pub tenant: (TenantId, Incarnation),
    pub cache_pages: usize,
}

pub struct SpareCache {
    pub key: CacheKey,
    pub remains: Remains,
    /// The end of its history, and who reported it.
    pub seen: (Generation, Mark),
}

/// The newest come first.
#[derive(Default)]
pub struct SpareCaches(Mutex<VecDeque<SpareCache>>);

impl SpareCaches {
    /// Drops the oldest until all together have no more pages than this one may.
    pub fn put(&self, spare: SpareCache) {
        let mut room = spare.key.cache_pages;
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.push_front(spare);
        all.retain(|it| {
            // The table of even an empty cache takes memory.
            let pages = it.remains.pages().max(it.key.cache_pages / 64);
            room.checked_sub(pages).inspect(|&left| room = left).is_some()
        });
    }

    pub fn take(&self, key: &CacheKey) -> Option<SpareCache> {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let at = all.iter().position(|it| it.key == *key)?;
        all.remove(at)
    }
}
