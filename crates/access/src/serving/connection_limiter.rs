//! Bounds the connections to one port, so that whoever opens too many shuts nobody else out.
//!
//! Every connection has a *permit*. A connection that has no valid token, or is between two HTTP
//! requests, can lose its permit to a newcomer; those that never showed a token go first, oldest
//! first. A permit that is *claimed* with a token is safe until that token expires. Each scope but
//! administration may claim only as many as it leaves unclaimed, so a tenant's readers cannot shut
//! out its writer. If no permit can be had, newcomers wait in the kernel's queue.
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
/// Each connection has buffers that are charged to no budget, so this bounds those of one scope...
const MOST_OF_A_SCOPE: usize = 512;
/// ...and this those of everybody who has no token.
const MOST_STRANGERS: usize = 2048;
/// ...and this those of tenants' HTTP connections between two requests.
const MOST_IDLE: usize = 2048;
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
        let mut has_evicted = false;
        loop {
            let changed = self.0.changed.notified();
            let mut look_again = None;
            {
                let mut permits = self.0.permits.lock();
                let has_too_many_strangers = permits.strangers.len() >= MOST_STRANGERS;
                if permits.taken < self.0.limit && !has_too_many_strangers {
                    return self.take(&mut permits);
                }
                permits.expire_claims();
                // Among a flood of strangers there is always one whose grace is about to end.
                let is_flood =
                    has_too_many_strangers || permits.strangers.len() > permits.idle.len();
                let Permits { strangers, idle, .. } = &mut *permits;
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
        if *scope != Scope::Admin && !is_renewal && own > MOST_OF_A_SCOPE.min(unclaimed) {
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
}
