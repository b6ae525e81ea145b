//! Chooses the connection for a request, and replaces connections that have failed.
//!
//! Reads and log never share a connection, so that no read queues behind a megabyte of log. Nor do
//! long appends and short ones, so that writers who are catching up hold up none who are current. A
//! connection lives for as long as some tenant's route leads to it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_net::Network;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::Operation;
use tidewell_types::ClusterId;
use tokio::time::sleep;

use crate::connection::{Connection, ConnectionError, Health};
use crate::options::{ClientOptions, ReadConnections};
use crate::retry_budget::RetryBudget;
use crate::token_groups::TokenGroups;

/// A connection that has failed is not replaced sooner than this.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);
/// An older failure says nothing about the server, since nothing has tried it since.
const RECENT_FAILURE: Duration = Duration::from_secs(1);
/// However many tenants wait for a server that is lost, they try it no more often than this.
const SHORTEST_TURN: Duration = Duration::from_millis(2);
/// A connection takes more while the server has yet to reach fewer pages than this on it. They take a
/// thread about 0.15 ms, and each costs it less if they come together.
const SHORT_QUEUE: u64 = 16;
/// These take a thread about half a millisecond.
const FLOOD_PAGES: usize = 64;
/// A writer that has more than this to send at once is behind already.
pub(crate) const SHORT_APPEND_BYTES: usize = 256 << 10;

/// Which kind of traffic a request is.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Lane {
    Read,
    /// The reads of a tenant that has many unanswered, which other tenants' would wait behind.
    Flood,
    Log,
    Bulk,
}

impl Lane {
    /// For a request of a tenant whose earlier reads have this many pages unanswered.
    pub fn of(operation: &Operation, wait: Duration, open_pages: usize) -> Lane {
        match operation {
            Operation::Read { .. } if open_pages >= FLOOD_PAGES => Lane::Flood,
            Operation::Read { .. } => Lane::Read,
            Operation::Append { entries, .. } if entries.len() > SHORT_APPEND_BYTES => Lane::Bulk,
            // This is log that is sent again, as hundreds of writers do at once after a failover.
            Operation::Append { .. } if wait.is_zero() => Lane::Bulk,
            _ => Lane::Log,
        }
    }
}

/// A token group, unless the pool is the client's own, and what the pool carries to which server.
type PoolKey = (Option<u64>, ClusterId, String);

/// Every pool and retry budget of a client and its sessions. Only a change of route takes their locks.
#[derive(Debug)]
pub(crate) struct Pools {
    network: Network,
    reads: ReadConnections,
    packed_pages: bool,
    log_connections: usize,
    pools: Mutex<HashMap<PoolKey, Weak<Pool>>>,
    retry_budgets: Mutex<HashMap<String, Weak<RetryBudget>>>,
    pub token_groups: Mutex<TokenGroups>,
}

impl Pools {
    pub fn new(options: &ClientOptions) -> Self {
        let ClientOptions { read_connections: reads, packed_pages, log_connections, .. } = *options;
        Pools {
            network: options.network.clone(),
            reads,
            packed_pages,
            log_connections,
            pools: Mutex::default(),
            retry_budgets: Mutex::default(),
            token_groups: Mutex::default(),
        }
    }

    /// The retry budget for a route's server.
    pub fn retry_budget(&self, route: &Route) -> Arc<RetryBudget> {
        let mut budgets = self.retry_budgets.lock();
        budgets.get(&route.address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let budget = Arc::new(RetryBudget::new());
            budgets.retain(|_, budget| budget.strong_count() > 0);
            budgets.insert(route.address.clone(), Arc::downgrade(&budget));
            budget
        })
    }

    /// The connections for one lane of a route, in a token group.
    pub fn get(&self, route: &Route, lane: Lane, group: Option<u64>) -> Arc<Pool> {
        let Route { address, tenant, .. } = route;
        let (key, size) = match (lane, self.reads) {
            (Lane::Log, _) => (format!("log {address}"), self.log_connections),
            (Lane::Bulk, _) => (format!("bulk {address}"), self.log_connections),
            (Lane::Read, ReadConnections::PerServer(size)) => (format!("read {address}"), size),
            (Lane::Flood, ReadConnections::PerServer(size)) => (format!("flood {address}"), size),
            (Lane::Read | Lane::Flood, ReadConnections::PerTenant) => {
                (format!("read {address} {tenant}"), 1)
            }
        };
        let key = (group, route.cluster, key);
        let mut pools = self.pools.lock();
        if let Some(pool) = pools.get(&key).and_then(Weak::upgrade) {
            return pool;
        }
        if pools.len() == pools.capacity() {
            pools.retain(|_, pool| pool.strong_count() > 0);
        }
        let slots = (0..size.max(1)).map(|_| Mutex::default()).collect();
        let (network, address) = (self.network.clone(), address.clone());
        let packed_pages = self.packed_pages && matches!(lane, Lane::Read | Lane::Flood);
        let (is_opened, turn) = Default::default();
        let pool = Arc::new(Pool {
            network,
            address,
            cluster: route.cluster,
            packed_pages,
            slots,
            is_opened,
            turn,
        });
        pools.insert(key, Arc::downgrade(&pool));
        pool
    }

    pub fn open_connections(&self) -> usize {
        let pools: Vec<_> = self.pools.lock().values().filter_map(Weak::upgrade).collect();
        let slots = pools.iter().flat_map(|pool| &pool.slots);
        slots
            .filter(|slot| slot.lock().connection.as_ref().is_some_and(Connection::is_open))
            .count()
    }
}

/// Connections to one server. A request takes the first whose queue is short, or else the shortest.
///
/// So light load keeps few of the server's threads awake and shares their system calls, heavy load
/// spreads over all of them, and one that is held up is passed over.
#[derive(Debug)]
pub(crate) struct Pool {
    network: Network,
    address: String,
    cluster: ClusterId,
    packed_pages: bool,
    slots: Box<[Mutex<Slot>]>,
    is_opened: AtomicBool,
    /// Held during a pause while the server is lost. Each request that waits for it has a clone.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Pool {
    /// Pauses a request that has failed. While the server is lost, one attempt speaks for all its
    /// tenants, so they take turns. Those that are left go on at once when it is back.
    pub async fn pause(&self, pause: Duration) {
        if !self.is_failing() {
            return sleep(pause).await;
        }
        let _turn = self.turn.clone().lock_owned().await;
        if self.is_failing() {
            let pausing = u32::try_from(Arc::strong_count(&self.turn) - 1).unwrap_or(u32::MAX);
            sleep((pause / pausing).max(SHORTEST_TURN)).await;
        }
    }

    /// Whether the last that is known of some connection is that it has just failed.
    pub fn is_failing(&self) -> bool {
        self.slots.iter().any(|slot| slot.lock().is_failing())
    }

    pub fn connection(&self) -> Result<Connection, ConnectionError> {
        // The first requests open one each, so that none has to wait for that under load.
        let is_opening = self.slots.len() > 1 && !self.is_opened.load(Relaxed);
        let unopened = || self.slots.iter().position(|slot| slot.lock().connection.is_none());
        let index = is_opening.then(unopened).flatten().unwrap_or_else(|| {
            if is_opening {
                self.is_opened.store(true, Relaxed);
            }
            let mut shortest = (u64::MAX, 0);
            for (index, slot) in self.slots.iter().enumerate() {
                shortest = shortest.min((slot.lock().queue(), index));
                if shortest.0 < SHORT_QUEUE {
                    break;
                }
            }
            shortest.1
        });
        let chosen = self.slots[index].lock().connection(|was_silent| self.open(was_silent));
        // While that one is being replaced, another may serve, which saves the request a retry.
        chosen.or_else(|error| self.open_connection().ok_or(error))
    }

    fn open(&self, was_silent: bool) -> Connection {
        let connection =
            Connection::start(&self.network, &self.address, Some(self.cluster), was_silent);
        if self.packed_pages {
            connection.accept_packed_pages();
        }
        connection
    }

    /// Any connection that is open now.
    pub fn open_connection(&self) -> Option<Connection> {
        self.slots
            .iter()
            .find_map(|slot| slot.lock().connection.clone().filter(Connection::is_open))
    }
}

#[derive(Debug, Default)]
struct Slot {
    connection: Option<Connection>,
    /// Set if the previous connection fell silent. A frozen server's kernel still accepts
    /// connections, and a request put on one would be stuck while its tenant moves on, so requests
    /// fail at once until the server itself has spoken.
    suspicion: Option<ConnectionError>,
    /// Whether the connection replaces one that failed.
    has_failed: bool,
}

impl Slot {
    fn is_failing(&self) -> bool {
        match self.connection.as_ref().map(Connection::health) {
            Some(Health::Connecting) => self.has_failed,
            Some(Health::Failed { at, .. }) => at.elapsed() < RECENT_FAILURE,
            Some(Health::Open { .. }) | None => false,
        }
    }

    /// One that is due to be replaced counts as empty, so that it is.
    fn queue(&self) -> u64 {
        match self.connection.as_ref().map(Connection::health) {
            Some(Health::Open { unreached }) => unreached,
            Some(Health::Failed { at, .. }) if at.elapsed() >= RECONNECT_INTERVAL => 0,
            _ => u64::MAX,
        }
    }

    fn connection(
        &mut self,
        open: impl FnOnce(bool) -> Connection,
    ) -> Result<Connection, ConnectionError> {
        if let Some(connection) = &self.connection {
            match connection.health() {
                Health::Open { .. } => return Ok(connection.clone()),
                Health::Connecting => {
                    return self.suspicion.clone().map_or_else(|| Ok(connection.clone()), Err);
                }
                Health::Failed { error, at, .. } if at.elapsed() < RECONNECT_INTERVAL => {
                    return Err(error);
                }
                Health::Failed { error, was_silent, .. } => {
                    (self.suspicion, self.has_failed) = (was_silent.then_some(error), true);
                }
            }
        }
        let connection = self.connection.insert(open(self.suspicion.is_some()));
        self.suspicion.clone().map_or_else(|| Ok(connection.clone()), Err)
    }
}
