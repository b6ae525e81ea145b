//! Where each tenant is, and the highest generation that this client has seen of it.
//!
//! That generation never falls. A cached route is dropped only on the word of the controller or of its own
//! server, so reads
//! and log go on while the controller is down.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tidewell_auth::{Credentials, Token};
use tidewell_protocol::http::{Route, RouteAnswer};
use tidewell_protocol::wire::Operation;
use tidewell_types::{ClusterId, Error, Generation, Lsn, TenantName};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::adaptive_lifo::TenantId;
use crate::connection::{Connection, ConnectionError};
use crate::pool::{Lane, Pool, Pools};
use crate::retry_budget::RetryBudget;
use crate::token_groups::Membership;

/// A route, with the connections that follow it.
#[derive(Debug)]
pub(crate) struct Owner {
    pub route: Route,
    pub retry_budget: Arc<RetryBudget>,
    /// Whether it has answered `moved`, and so may know of a successor.
    pub has_left: AtomicBool,
    /// How many pages have been asked of it and not answered.
    open_pages: AtomicUsize,
    reads: Arc<Pool>,
    flood: Arc<Pool>,
    log: Arc<Pool>,
    bulk: Arc<Pool>,
    /// The group that these connections belong to, if the route is a session's.
    pub membership: Option<Membership>,
}

/// Counts a read's pages as unanswered until it is dropped.
pub(crate) struct OpenPages<'a>(&'a AtomicUsize, usize);

impl Drop for OpenPages<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Owner {
    /// Whether the token may be presented on these connections without lending its rights to others.
    pub fn may_present(&self, token: &Token) -> bool {
        self.membership.as_ref().is_none_or(|membership| membership.is_for(token))
    }

    /// Whether any of the connections has just failed.
    pub fn is_failing(&self) -> bool {
        [&self.reads, &self.flood, &self.log, &self.bulk].iter().any(|pool| pool.is_failing())
    }

    /// The connection for a request that is about to be sent.
    pub fn connection_for(
        &self,
        operation: &Operation,
        wait: Duration,
    ) -> Result<(Connection, OpenPages<'_>), ConnectionError> {
        let pages = if let Operation::Read { pages, .. } = operation { pages.len() } else { 0 };
        let lane = Lane::of(operation, wait, self.open_pages.fetch_add(pages, Relaxed));
        let open_pages = OpenPages(&self.open_pages, pages);
        let connection = self.pool(lane).connection().or_else(|error| match lane {
            // A flood's connections are replaced only when they are next needed, which may be long
            // after the server is back.
            Lane::Flood => self.reads.open_connection().ok_or(error),
            _ => Err(error),
        });
        Ok((connection?, open_pages))
    }

    /// The pool that knows whether reads are getting through.
    pub fn failing_reads(&self) -> &Pool {
        if self.flood.is_failing() { &self.flood } else { &self.reads }
    }

    pub fn pool(&self, lane: Lane) -> &Pool {
        match lane {
            Lane::Read => &self.reads,
            Lane::Flood => &self.flood,
            Lane::Log => &self.log,
            Lane::Bulk => &self.bulk,
        }
    }
}

/// What a lookup says about one name.
#[derive(Clone, Debug)]
pub(crate) enum Answer {
    At(RouteAnswer),
    Undecided { corrupt: Option<String> },
    Missing,
}

/// What a client or a session knows of one tenant name. All of its handles for that name share it.
#[derive(Debug)]
pub(crate) struct Whereabouts {
    pub name: TenantName,
    pub id: TenantId,
    /// The tokens of the session that it belongs to, if it belongs to one.
    session: Option<Credentials>,
    /// The last of those tokens that a server has rejected.
    rejected_token: Mutex<Option<Token>>,
    /// The serial number of the last lookup whose answer was taken.
    last_lookup: Mutex<u64>,
    /// The last such answer that had a route.
    pub last_route: Mutex<Option<RouteAnswer>>,
    owner: ArcSwapOption<Owner>,
    generation: AtomicU64,
    /// The cluster that has given the last route.
    cluster: Mutex<Option<ClusterId>>,
    /// Whether the controller, when last asked, could rule out a higher generation than it gave,
    /// or that the tenant exists if it gave none. It is locked while an answer is stored.
    is_confirmed: Mutex<bool>,
    /// The WAL up to here was taken before its owner was replaced, or was written by this client.
    pub checked_wal: Mutex<(Generation, Lsn)>,
    /// What is wrong with its index, if that kept the controller from a route when last asked.
    damage: Mutex<Option<String>>,
    /// Whether the last lookup was refused as `unauthorized`.
    pub was_token_refused: AtomicBool,
    /// Whether some request is pausing until the tenant answers again.
    missed: AtomicBool,
    /// Rung when the owner changes or the generation rises.
    moved: Notify,
    /// Rung then too, and when a missed tenant answers.
    news: Notify,
    pub doubted_at: Mutex<Option<Instant>>,
    /// Held during a pause by requests that retry in turns.
    pub turn: tokio::sync::Mutex<()>,
    /// Held by the one waiting request that has the route checked for them all.
    pub route_watcher: tokio::sync::Mutex<()>,
}

impl Whereabouts {
    pub fn new(name: TenantName, id: TenantId, session: Option<Credentials>) -> Self {
        Whereabouts {
            name,
            id,
            session,
            rejected_token: Mutex::new(None),
            last_lookup: Mutex::new(0),
            last_route: Mutex::new(None),
            owner: ArcSwapOption::empty(),
            generation: AtomicU64::new(0),
            cluster: Mutex::new(None),
            is_confirmed: Mutex::new(false),
            checked_wal: Mutex::default(),
            damage: Mutex::new(None),
            was_token_refused: AtomicBool::new(false),
            missed: AtomicBool::new(false),
            moved: Notify::new(),
            news: Notify::new(),
            doubted_at: Mutex::new(None),
            turn: tokio::sync::Mutex::new(()),
            route_watcher: tokio::sync::Mutex::new(()),
        }
    }

    pub fn is_of_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn owner(&self) -> Option<Arc<Owner>> {
        self.owner.load_full()
    }

    /// Whether the controller confirmed its last answer. A route that is loaded after a `true` is
    /// at least as new as the confirmed one, but may come from a later answer that is unconfirmed.
    pub fn is_confirmed(&self) -> bool {
        *self.is_confirmed.lock()
    }

    /// The owner and whether it is confirmed, both as of the same answer of the controller.
    pub fn last_answer(&self) -> (Option<Arc<Owner>>, bool) {
        let is_confirmed = self.is_confirmed.lock();
        (self.owner(), *is_confirmed)
    }

    /// The highest generation that a server has answered in, or that the route names.
    pub fn generation(&self) -> Generation {
        let routed = self.owner.load().as_ref().map(|owner| owner.route.generation);
        self.proved_generation().max(routed.unwrap_or_default())
    }

    /// A route's generation may never reach the index, so it proves nothing.
    pub fn proved_generation(&self) -> Generation {
        Generation(self.generation.load(SeqCst))
    }

    /// Notes a generation that `owner` has answered in, and returns [`Whereabouts::generation`].
    pub fn see(&self, owner: &Owner, generation: Generation) -> Generation {
        if generation > self.proved_generation() {
            let cluster = self.cluster.lock();
            // A late answer from a former cluster says nothing of this one's generations.
            if Some(owner.route.cluster) == *cluster {
                self.generation.fetch_max(generation.0, SeqCst);
            }
            drop(cluster);
            self.announce_move();
        }
        self.generation()
    }

    /// Notes that the owner has answered, which ends the pause of every request that missed it.
    pub fn answered(&self) {
        if self.missed.load(SeqCst) && self.missed.swap(false, SeqCst) {
            self.news.notify_waiters();
        }
    }

    /// Waits for a reason to think that a request which failed at `owner` would now do better.
    pub async fn news_of(&self, owner: &Arc<Owner>) {
        let news = self.news.notified();
        self.missed.store(true, SeqCst);
        if self.is_at(owner) {
            news.await;
        }
    }

    /// Waits until the route is no longer that to `owner`.
    pub async fn departure_from(&self, owner: &Arc<Owner>) {
        self.until(|| !self.is_at(owner)).await;
    }

    pub fn is_at(&self, owner: &Arc<Owner>) -> bool {
        self.owner().is_some_and(|current| Arc::ptr_eq(&current, owner))
    }

    /// Waits until a generation above `known` has been seen.
    pub async fn superseded(&self, known: Generation) {
        self.until(|| self.generation() > known).await;
    }

    async fn until(&self, has_happened: impl Fn() -> bool) {
        loop {
            let moved = self.moved.notified();
            if has_happened() {
                return;
            }
            moved.await;
        }
    }

    fn announce_move(&self) {
        self.moved.notify_waiters();
        self.news.notify_waiters();
    }

    /// Whether the last lookup said that the tenant is corrupt.
    pub fn was_corrupt(&self) -> bool {
        self.damage.lock().is_some()
    }

    /// What the last lookup has found: the owner if the tenant exists, and whether it is confirmed.
    pub fn lookup_outcome(&self) -> Result<(Arc<Owner>, bool), Error> {
        if let Some(damage) = self.damage.lock().clone() {
            return Err(Error::corrupt(damage));
        }
        let name = &self.name;
        match self.last_answer() {
            (Some(owner), is_confirmed) => Ok((owner, is_confirmed)),
            (None, true) => Err(Error::no_such_tenant(format!("{name} does not exist"))),
            (None, false) => {
                Err(Error::unavailable(format!("the controller is still looking for {name}")))
            }
        }
    }

    /// Stores a route together with its confirmation, so that no thread sees one without the other.
    /// Lookups may overlap, and the answer to one is dropped if a later one has overtaken it.
    pub fn store_answer(&self, serial: u64, answer: &Answer, pools: &Pools) {
        let mut last_lookup = self.last_lookup.lock();
        if serial < *last_lookup {
            return;
        }
        *last_lookup = serial;
        let mut flag = self.is_confirmed.lock();
        let mut damage = None;
        *flag = match answer {
            Answer::At(answer) => {
                self.learn(&answer.route, !answer.unconfirmed, pools);
                *self.last_route.lock() = Some(answer.clone());
                !answer.unconfirmed
            }
            Answer::Undecided { corrupt } => {
                damage = corrupt.clone();
                false
            }
            Answer::Missing => {
                self.owner.store(None);
                self.announce_move();
                true
            }
        };
        *self.damage.lock() = damage;
    }

    /// Takes a route from the controller, unless it is older than the one that is cached.
    ///
    /// A route that was just confirmed replaces even a newer one that no server has borne out.
    /// A controller that lost its records may have forgotten a generation that never attached.
    /// It may also go on raising the generation of a deleted tenant, so incarnations count first.
    /// The numbers of two clusters cannot be compared, so another cluster's route starts afresh.
    fn learn(&self, route: &Route, is_confirmed: bool, pools: &Pools) {
        let former = self.cluster.lock().replace(route.cluster);
        if former.is_some_and(|former| former != route.cluster) {
            self.owner.store(Some(self.new_owner(route, pools)));
            self.generation.store(0, SeqCst);
            *self.checked_wal.lock() = Default::default();
            return self.announce_move();
        }
        let prevails = is_confirmed && route.generation >= self.proved_generation();
        let is_news = |cached: &Option<Arc<Owner>>| {
            cached.as_ref().is_none_or(|owner| {
                let is_as_new = prevails || owner.route.generation <= route.generation;
                let order = route.incarnation.cmp(&owner.route.incarnation);
                order.is_gt() || order.is_eq() && is_as_new && owner.route != *route
            })
        };
        if !is_news(&self.owner()) {
            return;
        }
        let owner = self.new_owner(route, pools);
        self.owner.rcu(|cached| if is_news(cached) { Some(owner.clone()) } else { cached.clone() });
        self.announce_move();
    }

    /// Keeps the route of `owner`, but changes to connections on which the session's present token
    /// may be presented. It does nothing if `owner` has been replaced meanwhile.
    pub fn regroup(&self, owner: &Owner, pools: &Pools) {
        self.owner.rcu(|cached| match cached {
            Some(it) if std::ptr::eq(&**it, owner) => Some(self.new_owner(&owner.route, pools)),
            _ => cached.clone(),
        });
        self.announce_move();
    }

    /// Takes a session whose `token` has been rejected off the connections of the others.
    pub fn isolate(&self, owner: &Owner, token: Token, pools: &Pools) {
        if owner.membership.as_ref().is_some_and(|it| !it.is_among_rejected_tokens()) {
            *self.rejected_token.lock() = Some(token);
            self.regroup(owner, pools);
        }
    }

    fn new_owner(&self, route: &Route, pools: &Pools) -> Arc<Owner> {
        let token = self.session.as_ref().map(|credentials| credentials.token(Some(&self.name)));
        let membership = token.map(|token| {
            let is_rejected = token.is_some() && token == *self.rejected_token.lock();
            pools.token_groups.lock().join(token, is_rejected)
        });
        let group = membership.as_ref().map(Membership::group_id);
        Arc::new(Owner {
            route: route.clone(),
            retry_budget: pools.retry_budget(route),
            has_left: false.into(),
            open_pages: 0.into(),
            reads: pools.get(route, Lane::Read, group),
            flood: pools.get(route, Lane::Flood, group),
            log: pools.get(route, Lane::Log, group),
            bulk: pools.get(route, Lane::Bulk, group),
            membership,
        })
    }

    /// Has the next request look the tenant up. Only the controller can say that it does not exist.
    pub fn forget_owner(&self) {
        let mut is_confirmed = self.is_confirmed.lock();
        *is_confirmed = false;
        self.owner.store(None);
        self.announce_move();
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::pin::pin;
    use std::task::{Context, Wake, Waker};

    use tidewell_types::{Incarnation, ServerId};

    use super::*;
    use crate::options::ClientOptions;

    /// A waker that records whether another thread could take the route for a confirmed one.
    ///
    /// Storing a route calls the wakers of the requests that wait for one, before its confirmation
    /// is stored. So the waker runs at exactly the moment at which the two could disagree.
    struct Observer {
        tenant: Arc<Whereabouts>,
        saw_confirmed_route: Mutex<Option<bool>>,
    }

    impl Wake for Observer {
        fn wake(self: Arc<Self>) {
            // A thread that finds the lock taken waits, and so sees nothing of this moment.
            let is_locked = self.tenant.is_confirmed.is_locked();
            let is_seen = !is_locked && matches!(self.tenant.last_answer(), (Some(_), true));
            *self.saw_confirmed_route.lock() = Some(is_seen);
        }
    }

    pub fn route_to_nowhere(tenant: &Whereabouts) -> Route {
        Route {
            tenant: tenant.name.clone(),
            cluster: ClusterId(1),
            incarnation: Incarnation(1),
            generation: Generation(1),
            server: ServerId(0),
            address: "127.0.0.1:1".into(),
            url: "http://127.0.0.1:1".into(),
        }
    }

    #[tokio::test]
    async fn an_unconfirmed_route_is_never_seen_with_the_confirmation_of_an_earlier_answer() {
        let pools = Pools::new(&ClientOptions::default());
        let tenant = Arc::new(Whereabouts::new("t".parse().unwrap(), 0, None));
        // The controller confirms that the tenant has been deleted.
        tenant.store_answer(1, &Answer::Missing, &pools);

        let observer = Observer { tenant: tenant.clone(), saw_confirmed_route: Mutex::default() };
        let observer = Arc::new(observer);
        let (waker, mut waiting) = (Waker::from(observer.clone()), pin!(tenant.moved.notified()));
        assert!(waiting.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());

        // Its records are then restored from a backup that still has the tenant.
        let answer = Answer::At(RouteAnswer {
            route: route_to_nowhere(&tenant),
            unconfirmed: true,
            tenant_id: None,
            storeless: false,
            lone: false,
        });
        tenant.store_answer(2, &answer, &pools);
        assert_eq!(*observer.saw_confirmed_route.lock(), Some(false));
        assert!(matches!(tenant.last_answer(), (Some(_), false)));
    }

    #[tokio::test]
    async fn a_route_that_is_forgotten_does_not_pass_for_a_denial() {
        let tenant = Whereabouts::new("t".parse().unwrap(), 0, None);
        let answer = Answer::At(RouteAnswer {
            route: route_to_nowhere(&tenant),
            unconfirmed: false,
            tenant_id: None,
            storeless: false,
            lone: false,
        });
        tenant.store_answer(1, &answer, &Pools::new(&ClientOptions::default()));
        tenant.forget_owner();
        assert!(tenant.lookup_outcome().unwrap_err().code.is_retryable());
    }
}
