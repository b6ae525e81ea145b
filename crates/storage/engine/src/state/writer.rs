//! What only a tenant's owner has: the log that is not durable, the committer and the lease.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_index::{Committer, Edit, HeadChecker, Names, Sweeper};
use tidewell_protocol::control::Outcome;
use tidewell_resources::{Meter, prefetch_memory};
use tidewell_types::SuccessorId;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::shared::context::Context;
use crate::state::lag::Lag;
use crate::state::lease::Lease;
use crate::state::log::Log;
use crate::state::size_limit::SizeLimit;
use crate::state::write_lock::WriteLock;

/// Exists while every append is written through: to keep writers from refilling a backlog for which a
/// [last flush](crate::write::last_flush) was too slow, or because no leader knows the owner to be open.
pub struct DurableOnly;

/// The right to extend the log.
pub type AppendTurn = tokio::sync::OwnedMutexGuard<Weak<DurableOnly>>;

pub struct Writer {
    /// Readers' threads take this lock, so it is never held for work that grows with an append.
    pub log: Mutex<Log>,
    /// Held by the one append that is adding records to the memtable, or by a last flush. No append
    /// may use the memtable while that marker exists.
    pub appending: Arc<tokio::sync::Mutex<Weak<DurableOnly>>>,
    /// This tenant's share of the server's undurable log.
    pub undurable: Meter,
    /// This tenant's share of the server's bookkeeping for that log.
    pub bookkeeping: Meter,
    pub lag: Lag,
    pub committer: tokio::sync::Mutex<Committer>,
    /// Changes of strata that the next commit takes along.
    pub deferred_edit: Mutex<Option<Box<Edit>>>,
    /// The server to name in the commit that saves the last of the log. That commit takes it.
    pub successor: Mutex<Option<SuccessorId>>,
    /// The answer to the leader, once that commit is confirmed.
    pub handed_over: SetOnce<Box<Outcome>>,
    pub write_lock: WriteLock,
    pub names: Names,
    /// The pins that this attachment has made: each request's nonce, and the index that it got.
    pub pins: Mutex<Vec<(u64, u64)>>,
    pub sweeper: Sweeper,
    pub lease: Arc<Lease>,
    pub head_checker: HeadChecker,
    /// Locked during a head check.
    pub head_checks: tokio::sync::Mutex<PassedChecks>,
    /// Held by the one head check, apart from the lease's, that may queue for its turn.
    pub checking_owner: tokio::sync::Mutex<()>,
    /// When a registration was answered, until a later head check has passed. The new leader may have lost
    /// its records of a successor, and takes a running lease for proof that there is none (S2).
    pub registered_at: Mutex<Option<Instant>>,
    /// Whether a job is restarting the lease for the requests that wait.
    pub is_restarting_lease: AtomicBool,
}

/// What is remembered of the head checks that have passed, so that callers can share them.
#[derive(Default)]
pub struct PassedChecks {
    /// When the last began.
    pub last_began: Option<Instant>,
    /// From when the lease runs that the last check by rule S4 has earned.
    pub lease_from: Option<Instant>,
}

impl Writer {
    /// Hints at the fields that every append looks at.
    pub fn prefetch_fields(&self) {
        prefetch_memory(&self.log);
        prefetch_memory(&self.appending);
        prefetch_memory(&self.undurable);
        prefetch_memory(&self.bookkeeping);
    }

    pub fn new(context: &Context, committer: Committer, lease: Arc<Lease>) -> Writer {
        let size_limit = SizeLimit::new(committer.index(), context.config.max_undurable_bytes);
        Writer {
            log: Mutex::new(Log {
                ingested: committer.index().durable(),
                size_limit,
                ..Log::default()
            }),
            appending: Arc::default(),
            undurable: Meter::default(),
            bookkeeping: Meter::default(),
            lag: Lag::default(),
            deferred_edit: Mutex::default(),
            successor: Mutex::default(),
            handed_over: SetOnce::new(),
            write_lock: WriteLock::default(),
            names: committer.names(),
            pins: Mutex::default(),
            sweeper: committer.sweeper(),
            head_checker: committer.head_checker(),
            committer: tokio::sync::Mutex::new(committer),
            lease,
            head_checks: tokio::sync::Mutex::default(),
            checking_owner: tokio::sync::Mutex::default(),
            registered_at: Mutex::default(),
            is_restarting_lease: AtomicBool::new(false),
        }
    }
}
