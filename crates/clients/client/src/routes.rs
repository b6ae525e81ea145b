//! Where each tenant is, and the highest generation that this client has seen of it.
//!
//! That generation never falls. A cached route is dropped only on the controller's word, so reads
//! and log go on while the controller is down. One round of lookups is in flight at a time,
//! and carries every tenant that was asked about meanwhile: in one request for each token.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use reqwest::Method;
use tidewell_protocol::http::{Located, Route, RouteAnswer};
use tidewell_protocol::peers::Peers;
use tidewell_protocol::token::Token;
use tidewell_protocol::wire::Operation;
use tidewell_types::{Error, Generation, TenantName};
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, ConnectionError};
use crate::controllers::Controllers;
use crate::fair_queue::TenantId;
use crate::http::{Call, Http};
use crate::pool::{Lane, Pool, Pools};
use crate::retry_budget::RetryBudget;

/// The pause between two lookups, in which the next gathers its tenants.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(5);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Taking in more routes at once would hold up the thread's reads of other tenants.
const LOOKUP_TENANTS: usize = 256;
const LOOKUPS_AT_ONCE: usize = 16;
/// How often failures may have one tenant looked up.
const DOUBT_INTERVAL: Duration = Duration::from_millis(50);

/// A route, with the connections that follow it.
#[derive(Debug)]
pub(crate) struct Owner {
    pub route: Route,
    pub retry_budget: Arc<RetryBudget>,
    /// How many pages have been asked of it and not answered.
    open_pages: AtomicUsize,
    reads: Arc<Pool>,
    flood: Arc<Pool>,
    log: Arc<Pool>,
    bulk: Arc<Pool>,
}

/// Counts a read's pages as unanswered until it is dropped.
pub(crate) struct OpenPages<'a>(&'a AtomicUsize, usize);

impl Drop for OpenPages<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Owner {
    /// The connection for a request that is about to be sent.
    pub fn connection_for(
        &self,
        operation: &Operation,
    ) -> Result<(Connection, OpenPages<'_>), ConnectionError> {
        let pages = if let Operation::Read { pages, .. } = operation { pages.len() } else { 0 };
        let lane = Lane::of(operation, self.open_pages.fetch_add(pages, Relaxed));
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

    fn pool(&self, lane: Lane) -> &Pool {
        match lane {
            Lane::Read => &self.reads,
            Lane::Flood => &self.flood,
            Lane::Log => &self.log,
            Lane::Bulk => &self.bulk,
        }
    }
}

/// What a client knows of one tenant name. All of its handles for that name share it.
#[derive(Debug)]
pub(crate) struct Whereabouts {
    pub name: TenantName,
    pub id: TenantId,
    owner: ArcSwapOption<Owner>,
    generation: AtomicU64,
    /// Whether the controller, when last asked, could rule out a higher generation than it gave,
    /// or that the tenant exists if it gave none. It is locked while an answer is stored.
    is_confirmed: Mutex<bool>,
    /// What is wrong with its index, if that kept the controller from a route when last asked.
    damage: Mutex<Option<String>>,
    /// Whether some request is pausing until the tenant answers again.
    missed: AtomicBool,
    /// Rung when the owner changes or the generation rises.
    moved: Notify,
    /// Rung then too, and when a missed tenant answers.
    news: Notify,
    doubted_at: Mutex<Option<Instant>>,
    /// Held during a pause by requests that retry in turns.
    pub turn: tokio::sync::Mutex<()>,
    /// Held by the one waiting request that has the route checked for them all.
    pub route_watcher: tokio::sync::Mutex<()>,
}

impl Whereabouts {
    fn new(name: TenantName, id: TenantId) -> Self {
        Whereabouts {
            name,
            id,
            owner: ArcSwapOption::empty(),
            generation: AtomicU64::new(0),
            is_confirmed: Mutex::new(false),
            damage: Mutex::new(None),
            missed: AtomicBool::new(false),
            moved: Notify::new(),
            news: Notify::new(),
            doubted_at: Mutex::new(None),
            turn: tokio::sync::Mutex::new(()),
            route_watcher: tokio::sync::Mutex::new(()),
        }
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

    /// Notes a generation that a server has answered in, and returns [`Whereabouts::generation`].
    pub fn see(&self, generation: Generation) -> Generation {
        if generation > self.proved_generation() {
            self.generation.fetch_max(generation.0, SeqCst);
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

    fn is_at(&self, owner: &Arc<Owner>) -> bool {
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

    pub fn forget_owner(&self) {
        self.owner.store(None);
        self.announce_move();
    }
}

/// A client's routes.
#[derive(Debug)]
pub(crate) struct Router {
    pub controllers: Controllers,
    pub http: Http,
    pub pools: Pools,
    tenants: Mutex<HashMap<TenantName, Arc<Whereabouts>>>,
    next_tenant_id: AtomicU64,
    lookups: Mutex<Lookups>,
}

#[derive(Debug, Default)]
struct Lookups {
    next: BTreeMap<Option<Token>, Lookup>,
    task: Option<JoinHandle<()>>,
}

#[derive(Debug, Default)]
struct Lookup {
    tenants: BTreeMap<TenantName, Arc<Whereabouts>>,
    outcome: watch::Sender<Option<Result<(), Error>>>,
}

impl Router {
    pub fn new(controllers: Peers, http: Http, pools: Pools) -> Self {
        let controllers = Controllers::new(controllers, http.clone());
        Router {
            controllers,
            http,
            pools,
            tenants: Mutex::default(),
            next_tenant_id: AtomicU64::new(0),
            lookups: Mutex::default(),
        }
    }

    pub fn whereabouts(&self, name: &TenantName) -> Arc<Whereabouts> {
        let mut tenants = self.tenants.lock();
        if tenants.len() == tenants.capacity() {
            tenants.retain(|_, tenant| Arc::strong_count(tenant) > 1 || tenant.owner().is_some());
        }
        let fresh =
            || Arc::new(Whereabouts::new(name.clone(), self.next_tenant_id.fetch_add(1, Relaxed)));
        tenants.entry(name.clone()).or_insert_with(fresh).clone()
    }

    /// Takes a route from the controller, unless it is older than the one that is cached.
    ///
    /// A route that was just confirmed replaces even a newer one that no server has borne out.
    /// A controller that lost its records may have forgotten a generation that never attached.
    /// It may also go on raising the generation of a deleted tenant, so incarnations count first.
    fn learn(&self, tenant: &Whereabouts, route: Route, is_confirmed: bool) {
        let prevails = is_confirmed && route.generation >= tenant.proved_generation();
        let is_news = |cached: &Option<Arc<Owner>>| {
            cached.as_ref().is_none_or(|owner| {
                let is_as_new = prevails || owner.route.generation <= route.generation;
                let order = route.incarnation.cmp(&owner.route.incarnation);
                order.is_gt() || order.is_eq() && is_as_new && owner.route != route
            })
        };
        if !is_news(&tenant.owner()) {
            return;
        }
        let [reads, flood, log, bulk] = [Lane::Read, Lane::Flood, Lane::Log, Lane::Bulk]
            .map(|lane| self.pools.get(&route, lane));
        let owner = Arc::new(Owner {
            route: route.clone(),
            retry_budget: self.pools.retry_budget(&route),
            open_pages: 0.into(),
            reads,
            flood,
            log,
            bulk,
        });
        tenant
            .owner
            .rcu(|cached| if is_news(cached) { Some(owner.clone()) } else { cached.clone() });
        tenant.announce_move();
    }

    /// Has the tenant looked up in the background, unless that was asked a moment ago.
    pub fn doubt(self: &Arc<Self>, tenant: &Arc<Whereabouts>) {
        let mut doubted_at = tenant.doubted_at.lock();
        if doubted_at.is_none_or(|at| at.elapsed() >= DOUBT_INTERVAL) {
            *doubted_at = Some(Instant::now());
            self.enqueue(tenant);
        }
    }

    /// Waits for a lookup that starts after this call, and returns the owner if the tenant exists.
    pub async fn look_up(self: &Arc<Self>, tenant: &Arc<Whereabouts>) -> Result<Arc<Owner>, Error> {
        let mut outcome = self.enqueue(tenant);
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|done| done.clone());
        outcome.unwrap_or_else(|| Err(Error::unavailable("a lookup ended with its runtime")))?;
        if let Some(damage) = tenant.damage.lock().clone() {
            return Err(Error::corrupt(damage));
        }
        let (owner, is_confirmed) = tenant.last_answer();
        owner.ok_or_else(|| match is_confirmed {
            true => Error::no_such_tenant(format!("{} does not exist", tenant.name)),
            false => {
                Error::unavailable(format!("the controller is still looking for {}", tenant.name))
            }
        })
    }

    fn enqueue(
        self: &Arc<Self>,
        tenant: &Arc<Whereabouts>,
    ) -> watch::Receiver<Option<Result<(), Error>>> {
        let mut lookups = self.lookups.lock();
        if lookups.task.as_ref().is_none_or(JoinHandle::is_finished) {
            lookups.task = Some(tokio::spawn(self.clone().run_lookups()));
        }
        let next = lookups.next.entry(self.http.credentials.token(Some(&tenant.name))).or_default();
        next.tenants.insert(tenant.name.clone(), tenant.clone());
        next.outcome.subscribe()
    }

    async fn run_lookups(self: Arc<Self>) {
        while let Some(round) = self.next_round() {
            let router = &*self;
            let look_up = |Lookup { tenants, outcome }| async move {
                outcome.send_replace(Some(router.ask_controller(tenants).await));
            };
            stream::iter(round).for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await;
            sleep(LOOKUP_INTERVAL).await;
        }
    }

    fn next_round(&self) -> Option<Vec<Lookup>> {
        let mut lookups = self.lookups.lock();
        if lookups.next.is_empty() {
            lookups.task = None;
            return None;
        }
        Some(std::mem::take(&mut lookups.next).into_values().collect())
    }

    async fn ask_controller(
        &self,
        mut tenants: BTreeMap<TenantName, Arc<Whereabouts>>,
    ) -> Result<(), Error> {
        let names: Vec<_> = tenants.keys().cloned().collect();
        for names in names.chunks(LOOKUP_TENANTS) {
            let path = lookup_path(names.iter().filter_map(|name| tenants.get(name)?.owner()));
            let call = Call::new(Method::POST, &path).with_body(&names).about(&names[0]);
            let answer = timeout(LOOKUP_TIMEOUT, self.controllers.ask(&call)).await;
            let routes: Vec<Located> = answer.map_err(|_| {
                Error::unavailable(format!("the controller at {} is silent", self.controllers.name))
            })??;
            for located in routes {
                let (name, route, is_confirmed, damage) = match located {
                    Located::At(RouteAnswer { route, unconfirmed }) => {
                        (route.tenant.clone(), Some(route), !unconfirmed, None)
                    }
                    Located::Undecided { undecided, corrupt } => (undecided, None, false, corrupt),
                };
                if let Some(tenant) = tenants.remove(&name) {
                    *tenant.damage.lock() = damage;
                    self.store_answer(&tenant, route, is_confirmed);
                }
            }
        }
        for missing in tenants.values() {
            *missing.damage.lock() = None;
            let mut flag = missing.is_confirmed.lock();
            missing.forget_owner();
            *flag = true;
        }
        Ok(())
    }

    /// Stores a route together with its confirmation, so that no thread sees one without the other.
    fn store_answer(&self, tenant: &Whereabouts, route: Option<Route>, is_confirmed: bool) {
        let mut flag = tenant.is_confirmed.lock();
        route.into_iter().for_each(|route| self.learn(tenant, route, is_confirmed));
        *flag = is_confirmed;
    }
}

/// A lookup names the owners that cannot be reached. Only clients can tell the controller that.
fn lookup_path(owners: impl Iterator<Item = Arc<Owner>>) -> String {
    let failing = owners
        .filter(|it| [&it.reads, &it.flood, &it.log, &it.bulk].iter().any(|it| it.is_failing()));
    let servers: BTreeSet<_> = failing.map(|owner| owner.route.server).collect();
    let servers: Vec<_> = servers.iter().map(ToString::to_string).collect();
    match servers.is_empty() {
        true => "/v1/routes".into(),
        false => format!("/v1/routes?unreachable={}", servers.join(",")),
    }
}

#[cfg(test)]
mod tests {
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

    fn route_to_nowhere(tenant: &Whereabouts) -> Route {
        Route {
            tenant: tenant.name.clone(),
            incarnation: Incarnation(1),
            generation: Generation(1),
            server: ServerId(0),
            address: "127.0.0.1:1".into(),
            url: "http://127.0.0.1:1".into(),
        }
    }

    #[tokio::test]
    async fn an_unconfirmed_route_is_never_seen_with_the_confirmation_of_an_earlier_answer() {
        let options = ClientOptions::default();
        let http = Http::new(&options.network, options.credentials.clone()).unwrap();
        let router = Router::new("http://127.0.0.1:1".parse().unwrap(), http, Pools::new(&options));
        let tenant = router.whereabouts(&"t".parse().unwrap());
        // The controller confirms that the tenant has been deleted.
        router.store_answer(&tenant, None, true);

        let observer = Observer { tenant: tenant.clone(), saw_confirmed_route: Mutex::default() };
        let observer = Arc::new(observer);
        let (waker, mut waiting) = (Waker::from(observer.clone()), pin!(tenant.moved.notified()));
        assert!(waiting.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());

        // Its records are then restored from a backup that still has the tenant.
        router.store_answer(&tenant, Some(route_to_nowhere(&tenant)), false);
        assert_eq!(*observer.saw_confirmed_route.lock(), Some(false));
        assert!(matches!(tenant.last_answer(), (Some(_), false)));
    }

    #[tokio::test]
    async fn a_server_that_is_known_only_through_a_floods_connections_is_reported_when_it_is_lost()
    {
        let options = ClientOptions::default();
        let http = Http::new(&options.network, options.credentials.clone()).unwrap();
        let router = Router::new("http://127.0.0.1:1".parse().unwrap(), http, Pools::new(&options));
        let tenant = router.whereabouts(&"t".parse().unwrap());
        router.store_answer(&tenant, Some(route_to_nowhere(&tenant)), true);
        let owner = tenant.owner().unwrap();
        assert_eq!(lookup_path([owner.clone()].into_iter()), "/v1/routes");

        // A failure counts for a second, so a test that is held up for longer connects again.
        let reported = async {
            while lookup_path([owner.clone()].into_iter()) != "/v1/routes?unreachable=0" {
                _ = owner.flood.connection();
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), reported).await.expect("it is reported");
    }
}
