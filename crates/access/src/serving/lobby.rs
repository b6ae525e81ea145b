//! Bounds the connections to one port, so that whoever opens too many shuts nobody else out.
//!
//! Every connection has a *seat*. One that has shown no valid token, or is between two HTTP
//! requests, can lose its seat to a newcomer; those that never showed one go first, and the oldest
//! of them. A seat that is *claimed* with a token is safe until that token expires. Each scope but
//! administration may claim only as many as it leaves unclaimed, so a tenant's readers cannot shut
//! out its writer. If no seat can be had, newcomers wait in the kernel's queue.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Error;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::scope::Scope;

/// How long a connection is left alone to shake hands and show a token, or to take its answer.
const GRACE: Duration = Duration::from_millis(500);
/// Each connection has buffers that are charged to no budget, so this bounds those of one scope...
const MOST_OF_A_SCOPE: usize = 512;
/// ...and this those of everybody who has no token.
const MOST_STRANGERS: usize = 2048;
/// A token may last for longer than an `Instant` can express.
const LONGEST_CLAIM: Duration = Duration::from_secs(u32::MAX as u64);

/// The seats of one port. Clones share them.
#[derive(Clone, Debug)]
pub struct Lobby(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: usize,
    seats: Mutex<Seats>,
    changed: Notify,
}

/// When a seat became unclaimed or will become so, and its serial number.
type Key = (Instant, u64);
type Queue = BTreeMap<Key, CancellationToken>;

#[derive(Debug, Default)]
struct Seats {
    taken: usize,
    claims: BTreeMap<Key, (Scope, CancellationToken)>,
    claimed_by: HashMap<Scope, usize>,
    strangers: Queue,
    idle: Queue,
    serial: u64,
}

impl Seats {
    /// Ends the claims whose tokens have expired. It runs before each decision that counts claims,
    /// so connections need no timer.
    fn expire_claims(&mut self) {
        let now = Instant::now();
        while let Some((&key, (_, eviction))) = self.claims.first_key_value()
            && key.0 <= now
        {
            let eviction = eviction.clone();
            self.remove(key);
            self.idle.insert(key, eviction);
        }
    }

    /// Removes a seat from whichever list has it.
    fn remove(&mut self, key: Key) {
        self.strangers.remove(&key);
        self.idle.remove(&key);
        if let Some((scope, _)) = self.claims.remove(&key)
            && let Some(own @ 2..) = self.claimed_by.remove(&scope)
        {
            self.claimed_by.insert(scope, own - 1);
        }
    }
}

/// One connection's place, which it gives up when this is dropped.
#[derive(Debug)]
pub struct Seat {
    lobby: Lobby,
    key: Key,
    eviction: CancellationToken,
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
                seats.expire_claims();
                // Among a flood of strangers there is always one whose grace is about to end.
                let is_flood = has_too_many_strangers || seats.strangers.len() > seats.idle.len();
                let Seats { strangers, idle, .. } = &mut *seats;
                let is_due = |(since, _): &Key| since.elapsed() >= GRACE;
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
        Seat { lobby: self.clone(), key: (since, seats.serial), eviction }
    }
}

impl Seat {
    /// Cancelled when the seat is given to another. The connection must then be closed.
    pub fn eviction(&self) -> CancellationToken {
        self.eviction.clone()
    }

    /// Makes the seat safe for `time_left`, at the cost of `scope`, in place of any earlier claim.
    /// Fails, and changes nothing, if that scope has too many.
    pub fn claim(&mut self, scope: &Scope, time_left: Duration) -> Result<(), Error> {
        let mut seats = self.lobby.0.seats.lock();
        seats.expire_claims();
        let is_renewal = seats.claims.get(&self.key).is_some_and(|(held, _)| held == scope);
        let own = seats.claimed_by.get(scope).map_or(1, |own| own + 1);
        let unclaimed = self.lobby.0.limit.saturating_sub(seats.claims.len() + 1);
        if *scope != Scope::Admin && !is_renewal && own > MOST_OF_A_SCOPE.min(unclaimed) {
            return Err(Error::overloaded(format!("there are too many connections for {scope}")));
        }
        seats.remove(self.key);
        self.key.0 = Instant::now() + time_left.min(LONGEST_CLAIM);
        seats.claims.insert(self.key, (scope.clone(), self.eviction.clone()));
        *seats.claimed_by.entry(scope.clone()).or_default() += 1;
        self.lobby.0.changed.notify_waiters();
        Ok(())
    }

    /// Ends a claim.
    pub(crate) fn release(&mut self) {
        let mut seats = self.lobby.0.seats.lock();
        seats.remove(self.key);
        self.key.0 = Instant::now();
        seats.idle.insert(self.key, self.eviction.clone());
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut seats = self.lobby.0.seats.lock();
        seats.remove(self.key);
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
        claimed
            .claim(&Scope::Admin, Duration::MAX)
            .and(idle.claim(&Scope::Admin, Duration::MAX))
            .unwrap();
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
        busy.claim(&Scope::Admin, Duration::MAX).unwrap();
        let mut newcomer = Box::pin(lobby.seat());
        assert!(timeout(100 * GRACE, &mut newcomer).await.is_err());
        busy.release();
        sit(busy);
        timeout(3 * GRACE, newcomer).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_a_claimed_seat_once_its_token_has_expired() {
        let (lobby, start) = (Lobby::new(2), Instant::now());
        let [mut renewed, mut expired] = [lobby.seat().await, lobby.seat().await];
        renewed.claim(&Scope::Admin, 10 * GRACE).unwrap();
        expired.claim(&Scope::Admin, 20 * GRACE).unwrap();
        renewed.claim(&Scope::Admin, 100 * GRACE).unwrap();
        let sitting = [renewed, expired].map(sit);
        let _newcomer = timeout(30 * GRACE, lobby.seat()).await.unwrap();
        assert_eq!(sitting.map(|it| it.is_cancelled()), [false, true]);
        assert!(start.elapsed() >= 20 * GRACE);
    }

    #[tokio::test]
    async fn a_tenant_claims_half_of_the_seats_and_leaves_the_rest_to_others() {
        let lobby = Lobby::new(16);
        let flood = |name: &str| -> Vec<Seat> {
            let take = || {
                let mut seat = lobby.seat().now_or_never().unwrap();
                seat.claim(&Scope::Read(name.parse().unwrap()), Duration::MAX).ok().map(|()| seat)
            };
            std::iter::from_fn(take).collect()
        };
        let floods = [flood("first"), flood("second")];
        assert_eq!(floods.each_ref().map(Vec::len), [8, 4]);
        drop(floods);
        assert_eq!(flood("second").len(), 8);
    }
}
