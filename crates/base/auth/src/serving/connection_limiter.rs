//! Bounds the connections to one port, so that whoever opens too many shuts nobody else out.
//!
//! Every connection has a *permit*. A connection that has no valid token, or is between two HTTP
//! requests, can lose its permit to a newcomer; those that never showed a token go first, oldest
//! first. A permit that is *claimed* with a token is safe until that token expires. Each caller but
//! administration may claim only as many as it leaves unclaimed, so a tenant's readers cannot shut
//! out its writer. If no permit can be had, newcomers wait in the kernel's queue.
//!
//! Halving alone would let a dozen callers fill a port. So once seven eighths are claimed, a caller
//! *displaces* a connection of the largest caller, if that has over twice as many. That is the only way
//! to lose a claimed permit.
//!
//! Nobody can be preferred in that queue, so a flood must not fill it. While the
//! [`FloodWatch`] sees one, strangers get no grace, and the port accepts as fast as it can.
//! [`Strangers`] then decides who makes way. A handshake costs far more than an accept, and can be asked
//! for with recorded bytes. So in a flood, only a few strangers of each source get one at once.
//!
//! The controller judges a server by probes over one HTTP connection. So administration's connections
//! are *favoured* while they are few: they are not asked to close, and may stay idle for longer.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Error;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::flood_watch::FloodWatch;
use super::pace::STALL_LIMIT;
use super::strangers::{Key, Source, Strangers};
use crate::caller_id::CallerId;

/// How long a connection is left alone to shake hands and show a token, or to take its answer.
const GRACE: Duration = Duration::from_millis(500);
/// In a flood, so many of a source's oldest strangers may shake hands...
const HANDSHAKES_OF_A_SOURCE: usize = 4;
/// ...and one other this often, which is all that a newcomer among connections that send nothing needs.
const FURTHER_HANDSHAKE_PERIOD: Duration = Duration::from_millis(2);
/// The rest ask again this often.
const HANDSHAKE_POLL: Duration = Duration::from_millis(50);
/// Each connection has buffers that are charged to no budget, so this bounds those of one caller...
const MOST_OF_A_SCOPE: usize = 512;
/// ...and half of a port, within this range, those of everybody who has no token...
const MOST_STRANGERS: (usize, usize) = (512, 2048);
/// ...and this those of tenants' HTTP connections between two requests.
const MOST_IDLE: usize = 2048;
/// A caller with no more than this is displaced only for a newcomer that finds no room at all.
const MODEST_CONNECTIONS: usize = 4;
/// How much longer a favoured connection may be idle. It is well above the period of the probes.
const FAVOUR: Duration = Duration::from_secs(10);
/// A token may last for longer than an `Instant` can express.
const LONGEST_CLAIM: Duration = Duration::from_secs(u32::MAX as u64);

/// The permits of one port. Clones share them.
#[derive(Clone, Debug)]
pub struct ConnectionLimiter(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: usize,
    permits: Mutex<Permits>,
    changed: Notify,
}

#[derive(Debug, Default)]
struct Permits {
    taken: usize,
    claims: BTreeMap<Key, (CallerId, CancellationToken)>,
    claimed_by: HashMap<CallerId, usize>,
    strangers: Strangers,
    idle: BTreeMap<Key, CancellationToken>,
    serial: u64,
    watch: FloodWatch,
    stranger_evicted_at: Option<Instant>,
    further_handshake_at: Option<Instant>,
}

impl Permits {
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

    /// Whether administration has at most a quarter of `limit`, in use or idle.
    fn are_admins_few(&self, limit: usize) -> bool {
        let favoured = self.idle.range((Instant::now(), u64::MAX)..).count();
        self.claimed_by.get(&CallerId::ADMIN).unwrap_or(&0) + favoured <= limit / 4
    }

    /// The permit that is the next to be given to a newcomer, and when it may be.
    fn next_to_make_way(&mut self, has_too_many_strangers: bool) -> Option<(Key, Instant)> {
        let (now, with_grace) = (Instant::now(), |key: Key| (key, key.0 + GRACE));
        let idle = self.idle.keys().next().copied().map(with_grace);
        let are_strangers_many = has_too_many_strangers || self.strangers.len() > self.idle.len();
        let stranger = self.strangers.oldest().map(with_grace);
        let is_due = |permit: Option<(Key, Instant)>| permit.is_some_and(|(_, due)| due <= now);
        if is_due(stranger) {
            stranger
        } else if !are_strangers_many && is_due(idle) {
            idle
        } else if self.watch.is_flood(self.strangers.len()) && stranger.is_some() {
            self.strangers.oldest_of_largest_source().map(|key| (key, now))
        } else if are_strangers_many {
            stranger
        } else {
            [stranger, idle].into_iter().flatten().min_by_key(|(_, due)| *due)
        }
    }

    /// Whether a flood fills the port, and this stranger is not among the first of its source.
    fn is_suspect(&mut self, key: Key, source: Source) -> bool {
        self.stranger_evicted_at.is_some_and(|at| at.elapsed() < GRACE)
            && self.watch.is_flood(self.strangers.len())
            && self.strangers.is_behind(key, source, HANDSHAKES_OF_A_SOURCE)
    }

    /// Whether a stranger may begin its handshake, in which case it must.
    fn may_shake_hands(&mut self, key: Key, source: Source) -> bool {
        if !self.is_suspect(key, source) {
            return true;
        }
        let is_due =
            self.further_handshake_at.is_none_or(|at| at.elapsed() >= FURTHER_HANDSHAKE_PERIOD);
        if is_due {
            self.further_handshake_at = Some(Instant::now());
        }
        is_due
    }

    /// Evicts a connection of the largest caller but administration, if that has more than `most`.
    fn displace_above(&mut self, most: usize) -> bool {
        let tenants = self.claimed_by.iter().filter(|(caller, _)| **caller != CallerId::ADMIN);
        let Some(largest) = tenants.map(|(_, own)| *own).max().filter(|own| *own > most) else {
            return false;
        };
        let is_largest =
            |caller: &CallerId| *caller != CallerId::ADMIN && self.claimed_by[caller] == largest;
        let newest = self.claims.iter().rev().find(|(_, (caller, _))| is_largest(caller));
        let Some((&key, (_, eviction))) = newest else { return false };
        eviction.cancel();
        self.remove(key);
        true
    }

    /// Removes a permit from whichever list has it.
    fn remove(&mut self, key: Key) {
        if self.strangers.remove(key).is_some() {
            self.watch.note_gone();
        }
        self.idle.remove(&key);
        if let Some((caller, _)) = self.claims.remove(&key)
            && let Some(own @ 2..) = self.claimed_by.remove(&caller)
        {
            self.claimed_by.insert(caller, own - 1);
        }
    }
}

/// One connection's place, which it gives up when this is dropped.
#[derive(Debug)]
pub struct ConnectionPermit {
    limiter: ConnectionLimiter,
    key: Key,
    source: Source,
    eviction: CancellationToken,
}

impl ConnectionLimiter {
    /// A limiter for this many connections.
    pub fn new(limit: usize) -> ConnectionLimiter {
        ConnectionLimiter(Arc::new(Shared {
            limit,
            permits: Mutex::default(),
            changed: Notify::new(),
        }))
    }

    /// How many connections are open.
    pub fn connections(&self) -> usize {
        self.0.permits.lock().taken
    }

    /// Finds a permit for a connection that has just been accepted from `peer`. One task alone may
    /// call this.
    pub async fn acquire(&self, peer: IpAddr) -> ConnectionPermit {
        let most_strangers = (self.0.limit / 2).clamp(MOST_STRANGERS.0, MOST_STRANGERS.1);
        let mut has_evicted = false;
        loop {
            let changed = self.0.changed.notified();
            let mut look_again = None;
            {
                let mut permits = self.0.permits.lock();
                let has_too_many_strangers = permits.strangers.len() >= most_strangers;
                if permits.taken < self.0.limit && !has_too_many_strangers {
                    return self.take(&mut permits, peer.into());
                }
                permits.expire_claims();
                match permits.next_to_make_way(has_too_many_strangers).filter(|_| !has_evicted) {
                    Some((key, due)) if due <= Instant::now() => {
                        let stranger = permits.strangers.remove(key);
                        if stranger.is_some() {
                            permits.watch.note_gone();
                            permits.stranger_evicted_at = Some(Instant::now());
                        }
                        has_evicted = true;
                        stranger.or_else(|| permits.idle.remove(&key)).inspect(|it| it.cancel());
                    }
                    next => look_again = next.map(|(_, due)| due),
                }
            }
            _ = timeout_at(look_again.unwrap_or_else(|| Instant::now() + GRACE), changed).await;
        }
    }

    fn take(&self, permits: &mut Permits, source: Source) -> ConnectionPermit {
        permits.taken += 1;
        permits.serial += 1;
        let (key, eviction) = ((Instant::now(), permits.serial), CancellationToken::new());
        permits.strangers.insert(key, source, eviction.clone());
        ConnectionPermit { limiter: self.clone(), key, source, eviction }
    }
}

impl ConnectionPermit {
    /// Cancelled when the permit is given to another. The connection must then be closed.
    pub fn eviction(&self) -> CancellationToken {
        self.eviction.clone()
    }

    /// Whether administration has called from the same address.
    pub(super) fn is_from_known_source(&self) -> bool {
        self.limiter.0.permits.lock().strangers.knows(self.source)
    }

    /// Ends when a new connection may shake hands. If it may have to wait for that, it first waits
    /// until its peer `has_spoken`, so that a silent one takes nobody's turn.
    pub fn turn_to_shake_hands<F: Future>(
        &self,
        has_spoken: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (shared, key, source) = (self.limiter.0.clone(), self.key, self.source);
        async move {
            if shared.permits.lock().is_suspect(key, source) {
                _ = timeout(STALL_LIMIT, has_spoken).await;
                while !shared.permits.lock().may_shake_hands(key, source) {
                    sleep(HANDSHAKE_POLL).await;
                }
            }
        }
    }

    /// Makes the permit safe for `time_left`, at the cost of `caller`, in place of any earlier claim.
    /// Fails, and changes nothing, if that caller has too many.
    pub fn claim(&mut self, caller: &CallerId, time_left: Duration) -> Result<(), Error> {
        let mut permits = self.limiter.0.permits.lock();
        permits.expire_claims();
        let is_renewal = permits.claims.get(&self.key).is_some_and(|(held, _)| held == caller);
        let own = permits.claimed_by.get(caller).map_or(1, |own| own + 1);
        let unclaimed = self.limiter.0.limit.saturating_sub(permits.claims.len() + 1);
        let is_crowded = unclaimed < self.limiter.0.limit / 8;
        let has_room = own <= MOST_OF_A_SCOPE.min(unclaimed);
        let spared = if has_room { MODEST_CONNECTIONS.max(2 * own) } else { 2 * own };
        let is_allowed = *caller == CallerId::ADMIN
            || is_renewal
            || (is_crowded && permits.displace_above(spared))
            || has_room;
        if !is_allowed {
            return Err(Error::overloaded(format!("there are too many connections for {caller}")));
        }
        if permits.strangers.remove(self.key).is_some() {
            permits.watch.note_token(caller, self.key.0.elapsed());
        }
        if *caller == CallerId::ADMIN {
            permits.strangers.know(self.source);
        }
        permits.remove(self.key);
        self.key.0 = Instant::now() + time_left.min(LONGEST_CLAIM);
        permits.claims.insert(self.key, (caller.clone(), self.eviction.clone()));
        *permits.claimed_by.entry(caller.clone()).or_default() += 1;
        self.limiter.0.changed.notify_waiters();
        Ok(())
    }

    /// Ends a claim, and tells whether the connection may stay open for another request.
    pub(crate) fn release(&mut self) -> bool {
        let (limit, mut permits) = (self.limiter.0.limit, self.limiter.0.permits.lock());
        let is_admin = matches!(permits.claims.get(&self.key), Some((CallerId::ADMIN, _)));
        // Counting takes time, and nobody is about to be evicted from a port that is half empty.
        let is_favoured = is_admin && permits.taken > limit / 2 && permits.are_admins_few(limit);
        permits.remove(self.key);
        self.key.0 = Instant::now() + if is_favoured { FAVOUR } else { Duration::ZERO };
        permits.idle.insert(self.key, self.eviction.clone());
        is_favoured || (permits.taken < limit && (is_admin || permits.idle.len() <= MOST_IDLE))
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut permits = self.limiter.0.permits.lock();
        permits.remove(self.key);
        permits.taken -= 1;
        self.limiter.0.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests;
