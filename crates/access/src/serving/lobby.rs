//! Bounds the connections to one port, so that whoever opens too many shuts nobody else out.
//!
//! Every connection has a *seat*. One that has shown no valid token, or is between two HTTP
//! requests, can lose its seat to a newcomer; those that never showed one go first, and the oldest
//! of them. A seat that is *claimed* is safe, and one tenant may claim only as many as it leaves
//! unclaimed. If no seat can be had, newcomers wait in the kernel's queue.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::{Error, TenantName};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// How long a connection is left alone to shake hands and show a token, or to take its answer.
const GRACE: Duration = Duration::from_millis(500);
/// Each connection has buffers that are charged to no budget, so this bounds those of one tenant...
const MOST_OF_A_TENANT: usize = 512;
/// ...and this those of everybody who has no token.
const MOST_STRANGERS: usize = 2048;

/// The seats of one port. Clones share them.
#[derive(Clone, Debug)]
pub struct Lobby(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: usize,
    seats: Mutex<Seats>,
    changed: Notify,
}

/// Unclaimed seats, by when they became so.
type Queue = BTreeMap<(Instant, u64), CancellationToken>;

#[derive(Debug, Default)]
struct Seats {
    taken: usize,
    claimed: usize,
    claimed_by: HashMap<TenantName, usize>,
    strangers: Queue,
    idle: Queue,
    serial: u64,
}

/// One connection's place, which it gives up when this is dropped.
#[derive(Debug)]
pub struct Seat {
    lobby: Lobby,
    serial: u64,
    standing: Standing,
    eviction: CancellationToken,
}

#[derive(Debug)]
enum Standing {
    Unclaimed { since: Instant },
    Claimed(Option<TenantName>),
}

impl Lobby {
    /// A lobby for this many connections.
    pub fn new(limit: usize) -> Lobby {
        Lobby(Arc::new(Shared { limit, seats: Mutex::default(), changed: Notify::new() }))
    }

    /// How many connections are open.
    pub fn connections(&self) -> usize {
        self.0.seats.lock().taken
    }

    /// Whether a newcomer would have to wait.
    pub(crate) fn is_full(&self) -> bool {
        self.connections() >= self.0.limit
    }

    /// Finds a seat for a connection that has just been accepted. One task alone may call this.
    pub async fn seat(&self) -> Seat {
        let mut has_evicted = false;
        loop {
            let changed = self.0.changed.notified();
            let mut look_again = None;
            {
                let mut seats = self.0.seats.lock();
                let has_too_many_strangers = seats.strangers.len() >= MOST_STRANGERS;
                if seats.taken < self.0.limit && !has_too_many_strangers {
                    return self.take(&mut seats);
                }
                // Among a flood of strangers there is always one whose grace is about to end.
                let is_flood = has_too_many_strangers || seats.strangers.len() > seats.idle.len();
                let Seats { strangers, idle, .. } = &mut *seats;
                let is_due = |(since, _): &(Instant, u64)| since.elapsed() >= GRACE;
                let queue = if is_flood || strangers.keys().next().is_some_and(is_due) {
                    strangers
                } else {
                    idle
                };
                match queue.first_entry().filter(|_| !has_evicted) {
                    Some(oldest) if is_due(oldest.key()) => {
                        oldest.remove().cancel();
                        has_evicted = true;
                    }
                    oldest => look_again = oldest.map(|oldest| oldest.key().0 + GRACE),
                }
            }
            _ = timeout_at(look_again.unwrap_or_else(|| Instant::now() + GRACE), changed).await;
        }
    }

    fn take(&self, seats: &mut Seats) -> Seat {
        let (since, eviction) = (Instant::now(), CancellationToken::new());
        seats.taken += 1;
        seats.serial += 1;
        seats.strangers.insert((since, seats.serial), eviction.clone());
        let standing = Standing::Unclaimed { since };
        Seat { lobby: self.clone(), serial: seats.serial, standing, eviction }
    }
}

impl Seat {
    /// Cancelled when the seat is given to another. The connection must then be closed.
    pub fn eviction(&self) -> CancellationToken {
        self.eviction.clone()
    }

    /// Makes the seat safe, at the cost of `tenant` if there is one. Fails if that has too many.
    pub fn claim(&mut self, tenant: Option<&TenantName>) -> Result<(), Error> {
        let mut seats = self.lobby.0.seats.lock();
        if let Some(tenant) = tenant {
            let own = seats.claimed_by.get(tenant).map_or(1, |own| own + 1);
            if own > MOST_OF_A_TENANT.min(self.lobby.0.limit.saturating_sub(seats.claimed + 1)) {
                return Err(Error::overloaded(format!("{tenant} has too many connections here")));
            }
            seats.claimed_by.insert(tenant.clone(), own);
        }
        seats.claimed += 1;
        self.vacate(&mut seats);
        self.standing = Standing::Claimed(tenant.cloned());
        self.lobby.0.changed.notify_waiters();
        Ok(())
    }

    /// Ends a claim.
    pub(crate) fn release(&mut self) {
        let (mut seats, since) = (self.lobby.0.seats.lock(), Instant::now());
        self.vacate(&mut seats);
        seats.idle.insert((since, self.serial), self.eviction.clone());
        self.standing = Standing::Unclaimed { since };
    }

    /// Takes the seat's present standing out of the books.
    fn vacate(&self, seats: &mut Seats) {
        match &self.standing {
            Standing::Unclaimed { since } => {
                seats.strangers.remove(&(*since, self.serial));
                seats.idle.remove(&(*since, self.serial));
            }
            Standing::Claimed(tenant) => {
                seats.claimed -= 1;
                if let Some(tenant) = tenant
                    && let Some(own @ 2..) = seats.claimed_by.remove(tenant)
                {
                    seats.claimed_by.insert(tenant.clone(), own - 1);
                }
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut seats = self.lobby.0.seats.lock();
        self.vacate(&mut seats);
        seats.taken -= 1;
        self.lobby.0.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;

    /// A connection that does nothing, until it is evicted.
    fn sit(seat: Seat) -> CancellationToken {
        let eviction = seat.eviction();
        tokio::spawn(async move { seat.eviction().cancelled().await });
        eviction
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_the_seat_of_the_oldest_stranger_once_its_grace_is_over() {
        let (lobby, start) = (Lobby::new(4), Instant::now());
        let [mut claimed, mut idle] = [lobby.seat().await, lobby.seat().await];
        claimed.claim(None).and(idle.claim(None)).unwrap();
        idle.release();
        let sitting = [claimed, idle, lobby.seat().await, lobby.seat().await].map(sit);
        let _newcomer = lobby.seat().await;
        assert_eq!(sitting.map(|it| it.is_cancelled()), [false, false, true, false]);
        assert!(start.elapsed() >= GRACE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_for_a_claimed_seat_until_its_connection_is_idle() {
        let lobby = Lobby::new(1);
        let mut busy = lobby.seat().await;
        busy.claim(None).unwrap();
        let mut newcomer = Box::pin(lobby.seat());
        assert!(timeout(100 * GRACE, &mut newcomer).await.is_err());
        busy.release();
        sit(busy);
        timeout(3 * GRACE, newcomer).await.unwrap();
    }

    #[tokio::test]
    async fn a_tenant_claims_half_of_the_seats_and_leaves_the_rest_to_others() {
        let lobby = Lobby::new(16);
        let flood = |name: &str| -> Vec<Seat> {
            let take = || {
                let mut seat = lobby.seat().now_or_never().unwrap();
                seat.claim(Some(&name.parse().unwrap())).ok().map(|()| seat)
            };
            std::iter::from_fn(take).collect()
        };
        let floods = [flood("first"), flood("second")];
        assert_eq!(floods.each_ref().map(Vec::len), [8, 4]);
        drop(floods);
        assert_eq!(flood("second").len(), 8);
    }
}
