//! Bounds the connections to one port, so that whoever opens too many shuts nobody else out.
//!
//! Every connection has a *permit*. A connection that has no valid token, or is between two HTTP
//! requests, can lose its permit to a newcomer; those that never showed a token go first, oldest
//! first. A permit that is *claimed* with a token is safe until that token expires. Each scope but
//! administration may claim only as many as it leaves unclaimed, so a tenant's readers cannot shut
//! out its writer. If no permit can be had, newcomers wait in the kernel's queue.
//!
//! Halving alone would let a dozen scopes fill a port. So once seven eighths are claimed, a scope
//! *displaces* a connection of the largest scope, if that has over twice as many. That is the only way
//! to lose a claimed permit.
//!
//! The controller judges a server by probes over one HTTP connection, and a new one would wait in that
//! queue behind a flood. So administration's connections are *favoured* while they are few: they are
//! not asked to close, and may stay idle for longer.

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
/// A port that is full of strangers accepts only as many as lose their places, and everybody waits
/// behind them. So in a flood the grace is cut, until the kernel's whole queue drains in a second...
const FLOOD_PER_SECOND: u32 = 4096;
/// ...but not to less than this.
const LEAST_GRACE: Duration = Duration::from_millis(90);
/// Each connection has buffers that are charged to no budget, so this bounds those of one scope...
const MOST_OF_A_SCOPE: usize = 512;
/// ...and half of a port, within this range, those of everybody who has no token...
const MOST_STRANGERS: (usize, usize) = (512, 2048);
/// ...and this those of tenants' HTTP connections between two requests.
const MOST_IDLE: usize = 2048;
/// A scope with no more than this is displaced only for a newcomer that finds no room at all.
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

/// When a permit became unclaimed or will become so, and its serial number.
type Key = (Instant, u64);
type Queue = BTreeMap<Key, CancellationToken>;

#[derive(Debug, Default)]
struct Permits {
    taken: usize,
    claims: BTreeMap<Key, (Scope, CancellationToken)>,
    claimed_by: HashMap<Scope, usize>,
    strangers: Queue,
    idle: Queue,
    serial: u64,
    /// How many more newcomers have lately taken another's place than have found a free one.
    evictions: usize,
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
        self.claimed_by.get(&Scope::Admin).unwrap_or(&0) + favoured <= limit / 4
    }

    /// How long a stranger is left alone. A flood is known by having replaced all strangers once.
    fn grace_of_strangers(&self) -> Duration {
        let strangers = self.strangers.len();
        let in_flood = Duration::from_secs(strangers as u64) / FLOOD_PER_SECOND;
        if self.evictions > strangers { in_flood.clamp(LEAST_GRACE, GRACE) } else { GRACE }
    }

    /// Evicts a connection of the largest scope but administration, if that has more than `most`.
    fn displace_above(&mut self, most: usize) -> bool {
        let tenants = self.claimed_by.iter().filter(|(scope, _)| **scope != Scope::Admin);
        let Some(largest) = tenants.map(|(_, own)| *own).max().filter(|own| *own > most) else {
            return false;
        };
        let is_largest =
            |scope: &Scope| *scope != Scope::Admin && self.claimed_by[scope] == largest;
        let newest = self.claims.iter().rev().find(|(_, (scope, _))| is_largest(scope));
        let Some((&key, (_, eviction))) = newest else { return false };
        eviction.cancel();
        self.remove(key);
        true
    }

    /// Removes a permit from whichever list has it.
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
pub struct ConnectionPermit {
    limiter: ConnectionLimiter,
    key: Key,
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

    /// Finds a permit for a connection that has just been accepted. One task alone may call this.
    pub async fn acquire(&self) -> ConnectionPermit {
        let most_strangers = (self.0.limit / 2).clamp(MOST_STRANGERS.0, MOST_STRANGERS.1);
        let mut has_evicted = false;
        loop {
            let changed = self.0.changed.notified();
            let mut look_again = None;
            {
                let mut permits = self.0.permits.lock();
                let has_too_many_strangers = permits.strangers.len() >= most_strangers;
                if permits.taken < self.0.limit && !has_too_many_strangers {
                    permits.evictions = match has_evicted {
                        true => (permits.evictions + 1).min(2 * permits.strangers.len()),
                        false => permits.evictions.saturating_sub(1),
                    };
                    return self.take(&mut permits);
                }
                permits.expire_claims();
                // Among a flood of strangers there is always one whose grace is about to end.
                let is_flood =
                    has_too_many_strangers || permits.strangers.len() > permits.idle.len();
                let short_grace = permits.grace_of_strangers();
                let Permits { strangers, idle, .. } = &mut *permits;
                let is_due = |(since, _): &Key| since.elapsed() >= short_grace;
                let (queue, grace) = if is_flood || strangers.keys().next().is_some_and(is_due) {
                    (strangers, short_grace)
                } else {
                    (idle, GRACE)
                };
                match queue.first_entry().filter(|_| !has_evicted) {
                    Some(oldest) if oldest.key().0.elapsed() >= grace => {
                        oldest.remove().cancel();
                        has_evicted = true;
                    }
                    oldest => look_again = oldest.map(|oldest| oldest.key().0 + grace),
                }
            }
            _ = timeout_at(look_again.unwrap_or_else(|| Instant::now() + GRACE), changed).await;
        }
    }

    fn take(&self, permits: &mut Permits) -> ConnectionPermit {
        let (since, eviction) = (Instant::now(), CancellationToken::new());
        permits.taken += 1;
        permits.serial += 1;
        permits.strangers.insert((since, permits.serial), eviction.clone());
        ConnectionPermit { limiter: self.clone(), key: (since, permits.serial), eviction }
    }
}

impl ConnectionPermit {
    /// Cancelled when the permit is given to another. The connection must then be closed.
    pub fn eviction(&self) -> CancellationToken {
        self.eviction.clone()
    }

    /// Makes the permit safe for `time_left`, at the cost of `scope`, in place of any earlier claim.
    /// Fails, and changes nothing, if that scope has too many.
    pub fn claim(&mut self, scope: &Scope, time_left: Duration) -> Result<(), Error> {
        let mut permits = self.limiter.0.permits.lock();
        permits.expire_claims();
        let is_renewal = permits.claims.get(&self.key).is_some_and(|(held, _)| held == scope);
        let own = permits.claimed_by.get(scope).map_or(1, |own| own + 1);
        let unclaimed = self.limiter.0.limit.saturating_sub(permits.claims.len() + 1);
        let is_crowded = unclaimed < self.limiter.0.limit / 8;
        let has_room = own <= MOST_OF_A_SCOPE.min(unclaimed);
        let spared = if has_room { MODEST_CONNECTIONS.max(2 * own) } else { 2 * own };
        let is_allowed = *scope == Scope::Admin
            || is_renewal
            || (is_crowded && permits.displace_above(spared))
            || has_room;
        if !is_allowed {
            return Err(Error::overloaded(format!("there are too many connections for {scope}")));
        }
        permits.remove(self.key);
        self.key.0 = Instant::now() + time_left.min(LONGEST_CLAIM);
        permits.claims.insert(self.key, (scope.clone(), self.eviction.clone()));
        *permits.claimed_by.entry(scope.clone()).or_default() += 1;
        self.limiter.0.changed.notify_waiters();
        Ok(())
    }

    /// Ends a claim, and tells whether the connection may stay open for another request.
    pub(crate) fn release(&mut self) -> bool {
        let (limit, mut permits) = (self.limiter.0.limit, self.limiter.0.permits.lock());
        let is_admin = matches!(permits.claims.get(&self.key), Some((Scope::Admin, _)));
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
mod tests {
    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;

    /// A connection that does nothing, until it is evicted.
    fn hold_idle(permit: ConnectionPermit) -> CancellationToken {
        let eviction = permit.eviction();
        tokio::spawn(async move { permit.eviction().cancelled().await });
        eviction
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_the_permit_of_the_oldest_stranger_once_its_grace_is_over() {
        let (limiter, start) = (ConnectionLimiter::new(4), Instant::now());
        let [mut claimed, mut idle] = [limiter.acquire().await, limiter.acquire().await];
        claimed
            .claim(&Scope::Admin, Duration::MAX)
            .and(idle.claim(&Scope::Admin, Duration::MAX))
            .unwrap();
        idle.release();
        let evictions =
            [claimed, idle, limiter.acquire().await, limiter.acquire().await].map(hold_idle);
        let _newcomer = limiter.acquire().await;
        assert_eq!(evictions.map(|it| it.is_cancelled()), [false, false, true, false]);
        assert!(start.elapsed() >= GRACE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_for_a_claimed_permit_until_its_connection_is_idle() {
        let limiter = ConnectionLimiter::new(1);
        let mut busy = limiter.acquire().await;
        busy.claim(&Scope::Admin, Duration::MAX).unwrap();
        let mut newcomer = Box::pin(limiter.acquire());
        assert!(timeout(100 * GRACE, &mut newcomer).await.is_err());
        busy.release();
        hold_idle(busy);
        timeout(3 * GRACE, newcomer).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_a_claimed_permit_once_its_token_has_expired() {
        let (limiter, start) = (ConnectionLimiter::new(2), Instant::now());
        let [mut renewed, mut expired] = [limiter.acquire().await, limiter.acquire().await];
        renewed.claim(&Scope::Admin, 10 * GRACE).unwrap();
        expired.claim(&Scope::Admin, 20 * GRACE).unwrap();
        renewed.claim(&Scope::Admin, 100 * GRACE).unwrap();
        let evictions = [renewed, expired].map(hold_idle);
        let _newcomer = timeout(30 * GRACE, limiter.acquire()).await.unwrap();
        assert_eq!(evictions.map(|it| it.is_cancelled()), [false, true]);
        assert!(start.elapsed() >= 20 * GRACE);
    }

    #[tokio::test]
    async fn a_tenant_claims_half_of_the_permits_and_leaves_the_rest_to_others() {
        let limiter = ConnectionLimiter::new(16);
        let flood = |name: &str| -> Vec<ConnectionPermit> {
            let take = || {
                let mut permit = limiter.acquire().now_or_never().unwrap();
                permit
                    .claim(&Scope::Read(name.parse().unwrap()), Duration::MAX)
                    .ok()
                    .map(|()| permit)
            };
            std::iter::from_fn(take).collect()
        };
        let floods = [flood("first"), flood("second")];
        assert_eq!(floods.each_ref().map(Vec::len), [8, 4]);
        drop(floods);
        assert_eq!(flood("second").len(), 8);
    }

    /// A connection that has had one request answered, and whether it may stay open.
    async fn ask_once(limiter: &ConnectionLimiter, scope: &Scope) -> (CancellationToken, bool) {
        let mut permit = limiter.acquire().await;
        permit.claim(scope, Duration::MAX).unwrap();
        let may_stay = permit.release();
        (hold_idle(permit), may_stay)
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_idle_connections_do_not_push_out_the_controllers() {
        let (limiter, shop) = (ConnectionLimiter::new(8), Scope::Read("shop".parse().unwrap()));
        for _ in 0..7 {
            ask_once(&limiter, &shop).await;
        }
        let (probes, may_stay) = ask_once(&limiter, &Scope::Admin).await;
        for _ in 0..20 {
            ask_once(&limiter, &shop).await;
        }
        assert!(may_stay && !probes.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_cannot_keep_a_large_port_full_of_idle_connections() {
        let (limiter, mut staying) = (ConnectionLimiter::new(16 << 10), 0);
        for _ in 0..2 * MOST_IDLE {
            let (_, may_stay) = ask_once(&limiter, &Scope::Read("shop".parse().unwrap())).await;
            staying += usize::from(may_stay);
        }
        assert_eq!(staying, MOST_IDLE);
    }

    /// Opens connections for `scope` until one is refused. Each lasts until it is evicted.
    async fn claim_all(limiter: &ConnectionLimiter, scope: &Scope, most: usize) -> usize {
        for claimed in 0..most {
            let mut permit = limiter.acquire().await;
            if permit.claim(scope, Duration::MAX).is_err() {
                return claimed;
            }
            hold_idle(permit);
        }
        most
    }

    #[tokio::test(start_paused = true)]
    async fn a_hundred_floods_leave_room_for_a_tenants_four_connections() {
        let limiter = ConnectionLimiter::new(1907);
        let writing = |name: String| Scope::Write(name.parse().unwrap());
        for flood in (0..100).chain(0..100) {
            claim_all(&limiter, &writing(format!("t{flood}")), usize::MAX).await;
        }
        assert_eq!(claim_all(&limiter, &writing("calm".into()), 4).await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_get_half_of_a_port_that_memory_bounds() {
        let limiter = ConnectionLimiter::new(1907);
        for _ in 0..1907 {
            hold_idle(limiter.acquire().await);
        }
        assert!(limiter.connections() <= 1907 / 2 + 1, "{}", limiter.connections());
    }

    /// How long the kernel's queue takes to drain into a small port, if it is full of strangers.
    async fn time_to_drain_queue() -> Duration {
        let limiter = ConnectionLimiter::new(512);
        let drain = async || {
            let start = Instant::now();
            for count in 0..4096 {
                // One in a hundred leaves by itself.
                Some(limiter.acquire().await).filter(|_| count % 100 > 0).map(hold_idle);
            }
            start.elapsed()
        };
        drain().await;
        drain().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_behind_a_flood_waits_no_longer_at_a_small_port_than_at_a_large_one() {
        assert!(time_to_drain_queue().await < Duration::from_millis(1100));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the queue overflows")]
    async fn a_new_connection_of_the_controller_gets_past_ten_thousand_strangers_a_second() {
        let per_second = 4096.0 / time_to_drain_queue().await.as_secs_f64();
        assert!(per_second > 10_000.0, "the queue overflows above {per_second:.0} a second");
    }
}
