//! What only a tenant's owner has: the log that is not durable, the committer and the lease.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_index::{Committer, Names, Sweeper};
use tidewell_resources::Meter;
use tokio::time::Instant;

use crate::state::lag::Lag;
use crate::state::lease::Lease;
use crate::state::log::Log;

pub struct Writer {
    /// Readers' threads take this lock, so it is never held for work that grows with an append.
    pub log: Mutex<Log>,
    /// Held by the one append that is adding records to the memtable.
    pub appending: Arc<tokio::sync::Mutex<()>>,
    /// This tenant's share of the server's undurable log.
    pub undurable: Meter,
    /// This tenant's share of the server's bookkeeping for that log.
    pub bookkeeping: Meter,
    pub lag: Lag,
    pub committer: tokio::sync::Mutex<Committer>,
    pub names: Names,
    pub sweeper: Sweeper,
    pub lease: Lease,
    /// When the last successful look at the stored index began.
    pub owner_checked: tokio::sync::Mutex<Option<Instant>>,
}

impl Writer {
    pub fn new(committer: Committer, lease: Lease) -> Writer {
        Writer {
            log: Mutex::new(Log { ingested: committer.index().durable(), ..Log::default() }),
            appending: Arc::default(),
            undurable: Meter::default(),
            bookkeeping: Meter::default(),
            lag: Lag::default(),
            names: committer.names(),
            sweeper: committer.sweeper(),
            committer: tokio::sync::Mutex::new(committer),
            lease,
            owner_checked: tokio::sync::Mutex::default(),
        }
    }
}
