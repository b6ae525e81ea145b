//! Shares the connections between kinds of work and between tenants.
//!
//! A request passes three fair queues, always in this order: its tenant's share of its lane, the
//! lane, and the pool. No lane can fill the pool, and the bulk lanes together fill half of it, so a
//! commit or a small read finds a connection however many uploads wait. No tenant can fill a lane.
//! Uploads have [a queue of their own](super::upload_queue) in the place of the first two.
//!
//! A slot lasts for one attempt or until its deadline, and nobody asks for one while holding another.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidewell_types::TenantName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::metrics::Operation;
use crate::options::StoreOptions;
use crate::overdue::Overdue;
use crate::upload_queue::{Ticket, UploadQueue};

/// Tenants are hashed into this many shares, which needs no record of who is active.
pub(crate) const SHARES: usize = 251;

pub(crate) fn share_of(tenant: Option<&TenantName>) -> usize {
    let hash = xxhash_rust::xxh3::xxh3_64(tenant.map_or("", TenantName::as_str).as_bytes());
    (hash % SHARES as u64) as usize
}

/// A kind of work with its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Attaches and commits.
    Index,
    /// Small reads that somebody waits for.
    Read,
    /// Writes of layers.
    Upload,
    /// Long reads that somebody waits for.
    Download,
    /// Warming, compaction's reads, deletion and sweeps.
    Background,
}

/// What the scheduler needs to know about a request.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    /// Its kind, as S3 bills it.
    pub operation: Operation,
    /// The limit that it counts against.
    pub lane: Lane,
    /// The tenant whose share it uses, if any.
    pub tenant: Option<&'a TenantName>,
    /// Its key, or the prefix of a listing.
    pub key: &'a str,
    /// The size of the transfer, as far as it is known.
    pub bytes: u64,
    /// When to give up.
    pub tries: Tries,
}

/// When to give up on a request that gets no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tries {
    /// After [`StoreOptions::read_attempts`](crate::StoreOptions::read_attempts), or soon during an outage: somebody is waiting.
    Few,
    /// After a dozen attempts, or after a few if the store denies it.
    Many,
    /// Only if the store denies it.
    UntilDenied,
    /// Never.
    ForEver,
}

struct LaneQueues {
    shares: Vec<Arc<Semaphore>>,
    all: Arc<Semaphore>,
}

pub(crate) struct Link {
    lanes: [LaneQueues; 5],
    uploads: UploadQueue,
    pool: Arc<Semaphore>,
    pub(crate) overdue: Overdue,
    waiting: AtomicUsize,
}

/// The right to have one request in flight.
pub(crate) struct Slot([OwnedSemaphorePermit; 3], Option<Ticket>);

impl Slot {
    /// Says that the request no longer waits for the link.
    pub(crate) fn has_the_link(&mut self) {
        self.1.iter_mut().for_each(Ticket::has_the_link);
    }
}

impl Link {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        let queue = |limit: usize| Arc::new(Semaphore::new(limit.clamp(1, 1 << 20)));
        let most = options.connections - options.connections / 8;
        let limits = [most, most, usize::MAX, options.downloads, options.background];
        let lanes = limits.map(|limit| LaneQueues {
            shares: (0..SHARES).map(|_| queue(limit / 2)).collect(),
            all: queue(limit),
        });
        let uploads = UploadQueue::new(options.uploads, options.part_bytes);
        let (pool, overdue) = (queue(options.connections), Overdue::new(options));
        Link { lanes, uploads, pool, overdue, waiting: AtomicUsize::new(0) }
    }

    fn queues(&self, lane: Lane, tenant: Option<&TenantName>) -> [Arc<Semaphore>; 3] {
        let lane = &self.lanes[lane as usize];
        [&lane.shares[share_of(tenant)], &lane.all, &self.pool].map(Arc::clone)
    }

    pub(crate) async fn slot(&self, request: Request<'_>, timeouts: u32) -> Slot {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }
        let Request { lane, tenant, bytes, .. } = request;
        let ticket = match lane {
            Lane::Upload => Some(self.uploads.turn(tenant, bytes, timeouts).await),
            _ => None,
        };
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let _waiting = Waiting(&self.waiting);
        let pass =
            |queue: Arc<Semaphore>| async { queue.acquire_owned().await.expect("never closed") };
        let [share, lane, pool] = self.queues(lane, tenant);
        Slot([pass(share).await, pass(lane).await, pass(pool).await], ticket)
    }

    /// A slot, if one is free now.
    pub(crate) fn spare_slot(&self, lane: Lane, tenant: Option<&TenantName>) -> Option<Slot> {
        let [share, lane, pool] = self.queues(lane, tenant).map(|q| q.try_acquire_owned().ok());
        Some(Slot([share?, lane?, pool?], None))
    }

    /// Whether another request may be waiting for this slot.
    pub(crate) fn is_wanted(&self, slot: &Slot) -> bool {
        self.waiting.load(Ordering::Relaxed) > 0
            && slot.0.iter().any(|permit| permit.semaphore().available_permits() == 0)
    }
}
