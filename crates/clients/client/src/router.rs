//! Asks the controller where tenants are.
//!
//! One round of lookups is in flight at a time, for a client and all its sessions. It carries every
//! tenant that was asked about meanwhile, in one request for each token. Only a route check, for
//! which a caller waits although nothing has failed, has a request of its own.
//!
//! If the controller does not answer, an owner that has said `moved` is asked for its successor.
//!
//! One tenant at a time whose requests fail is *watched*: the controller holds its lookup until the
//! route changes. So a client of one tenant does not poll, and thousands of them cost the leader one
//! request each. While its watches are in vain, they are made ever more rarely.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use reqwest::Method;
use tidewell_auth::{Credentials, Token};
use tidewell_protocol::http::{Located, Route, RouteAnswer, RoutesQuery};
use tidewell_protocol::peers::Peers;
use tidewell_types::{ClusterId, Error, ErrorCode, Generation, Incarnation, TenantName};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::adaptive_lifo::TenantId;
use crate::backoff::Backoff;
use crate::controllers::Controllers;
use crate::http::{Call, Http};
use crate::pool::Pools;
use crate::routes::{Answer, Owner, Whereabouts};

/// The pause between two lookups, in which the next gathers its tenants.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(5);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Taking in more routes at once would hold up the thread's reads of other tenants.
const LOOKUP_TENANTS: usize = 256;
const LOOKUPS_AT_ONCE: usize = 16;
/// How often failures may have one tenant looked up.
const DOUBT_INTERVAL: Duration = Duration::from_millis(50);
/// How many routes are kept for new sessions to fall back on.
const MOST_RECALLED_ROUTES: usize = 64 << 10;

/// The routes of a client, or of one of its sessions.
#[derive(Debug)]
pub(crate) struct Router {
    pub controllers: Controllers,
    pub http: Http,
    is_session: bool,
    tenants: Mutex<HashMap<TenantName, Arc<Whereabouts>>>,
    shared: Arc<Shared>,
}

/// What a client shares with its sessions.
#[derive(Debug)]
struct Shared {
    pools: Pools,
    backoff: Backoff,
    /// How many watches in a row have failed or were not held.
    vain_watches: AtomicU32,
    next_tenant_id: AtomicU64,
    next_serial: AtomicU64,
    lookups: Mutex<Lookups>,
    /// These bound the lookups outside rounds. The controller may have to read the bucket for a
    /// name without a route, so those do not hold up the others.
    checks: Semaphore,
    searches: Semaphore,
    /// The last confirmed route of each name that a session has looked up.
    confirmed: Mutex<BTreeMap<TenantName, Answer>>,
}

/// Several sessions may ask about one name.
type Askers = BTreeMap<TenantId, Arc<Whereabouts>>;

#[derive(Debug, Default)]
struct Lookups {
    next: BTreeMap<Option<Token>, Lookup>,
    task: Option<JoinHandle<()>>,
    watch: Option<(TenantId, JoinHandle<()>)>,
}

#[derive(Debug, Default)]
struct Lookup {
    tenants: BTreeMap<TenantName, Askers>,
    outcome: watch::Sender<Option<Result<(), Error>>>,
}

impl Router {
    pub fn new(controllers: Peers, http: Http, pools: Pools, seed: u64) -> Self {
        let controllers = Controllers::new(controllers, http.clone());
        let shared = Arc::new(Shared {
            pools,
            backoff: Backoff::new(seed),
            vain_watches: AtomicU32::new(0),
            next_tenant_id: AtomicU64::new(0),
            next_serial: AtomicU64::new(1),
            lookups: Mutex::default(),
            checks: Semaphore::new(LOOKUPS_AT_ONCE),
            searches: Semaphore::new(LOOKUPS_AT_ONCE),
            confirmed: Mutex::default(),
        });
        Router { controllers, http, is_session: false, tenants: Mutex::default(), shared }
    }

    pub fn session(&self, credentials: Credentials) -> Router {
        let http = self.http.session(credentials);
        Router {
            controllers: self.controllers.session(http.clone()),
            http,
            is_session: true,
            tenants: Mutex::default(),
            shared: self.shared.clone(),
        }
    }

    pub fn pools(&self) -> &Pools {
        &self.shared.pools
    }

    pub fn whereabouts(&self, name: &TenantName) -> Arc<Whereabouts> {
        let mut tenants = self.tenants.lock();
        if tenants.len() == tenants.capacity() {
            tenants.retain(|_, tenant| Arc::strong_count(tenant) > 1 || tenant.owner().is_some());
        }
        let fresh = || {
            let id = self.shared.next_tenant_id.fetch_add(1, Relaxed);
            let session = self.is_session.then(|| self.http.credentials.clone());
            Arc::new(Whereabouts::new(name.clone(), id, session))
        };
        tenants.entry(name.clone()).or_insert_with(fresh).clone()
    }

    /// Whether some session has been given a confirmed route for the name.
    pub fn can_recall(&self, name: &TenantName) -> bool {
        self.shared.confirmed.lock().contains_key(name)
    }

    /// Gives the tenant that route, unless the controller has said anything about it by now.
    pub fn recall(&self, tenant: &Whereabouts) {
        let answer = self.shared.confirmed.lock().get(&tenant.name).cloned();
        if let Some(answer) = answer {
            tenant.store_answer(0, &answer, self.pools());
        }
    }

    /// Has the tenant looked up in the background, unless that was asked a moment ago.
    pub fn doubt(self: &Arc<Self>, tenant: &Arc<Whereabouts>) {
        let mut doubted_at = tenant.doubted_at.lock();
        if doubted_at.is_none_or(|at| at.elapsed() >= DOUBT_INTERVAL) {
            *doubted_at = Some(Instant::now());
            if !self.start_watching(tenant) {
                self.enqueue(tenant);
            }
        }
    }

    /// Returns `false` if the tenant has to join the next round instead.
    fn start_watching(self: &Arc<Self>, tenant: &Arc<Whereabouts>) -> bool {
        let mut lookups = self.shared.lookups.lock();
        if let Some((watched, _)) = lookups.watch.as_ref().filter(|(_, it)| !it.is_finished()) {
            return *watched == tenant.id;
        }
        let Some(owner) = tenant.owner() else { return false };
        let task = tokio::spawn(self.clone().watch(tenant.clone(), owner));
        lookups.watch = Some((tenant.id, task));
        true
    }

    async fn watch(self: Arc<Self>, tenant: Arc<Whereabouts>, owner: Arc<Owner>) {
        let began = Instant::now();
        let outcome = self.ask_about(&tenant, Some(owner.route.generation)).await;
        // A controller that has too many lookups to hold answers at once.
        let was_turned_away =
            tenant.is_at(&owner) && began.elapsed() < RoutesQuery::LONGEST_HOLD / 2;
        let Shared { vain_watches, backoff, .. } = &*self.shared;
        if outcome.is_ok() && !was_turned_away {
            return vain_watches.store(0, Relaxed);
        }
        // The next lookup goes to another controller, so each is asked once in a whole pause.
        let controllers = self.controllers.peers.urls().len() as u32;
        sleep(backoff.long_pause(vain_watches.fetch_add(1, Relaxed)) / controllers).await;
    }

    /// Waits for a lookup that starts after this call. It fails only if the request does.
    pub async fn look_up(self: &Arc<Self>, tenant: &Arc<Whereabouts>) -> Result<(), Error> {
        let mut outcome = self.enqueue(tenant);
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|done| done.clone());
        outcome.unwrap_or_else(|| Err(Error::unavailable("a lookup ended with its runtime")))
    }

    /// Looks one tenant up without waiting for a round. It fails only if the request does.
    pub async fn look_up_alone(&self, tenant: &Arc<Whereabouts>) -> Result<(), Error> {
        let Shared { checks, searches, .. } = &*self.shared;
        let is_known = tenant.owner().is_some() || self.can_recall(&tenant.name);
        let _permit = if is_known { checks } else { searches }.acquire().await;
        self.ask_about(tenant, None).await
    }

    /// Succeeds only if the controller of that very `cluster` says that the name has no tenant, or one
    /// that has followed `meant`.
    pub async fn confirm_denial(
        &self,
        name: &TenantName,
        cluster: ClusterId,
        meant: Incarnation,
    ) -> Result<(), Error> {
        let _permit = self.shared.searches.acquire().await;
        let call =
            Call::new(Method::POST, format!("/v1/routes?cluster={cluster}&incarnation={meant}"))
                .with_body(&[name])
                .looking_up_with(self.http.credentials.token(Some(name)));
        match self.controllers.ask_within::<Vec<Located>>(&call, LOOKUP_TIMEOUT).await?[..] {
            [] => Ok(()),
            _ => Err(Error::unavailable(format!("the controllers disagree whether {name} exists"))),
        }
    }

    async fn ask_about(
        &self,
        tenant: &Arc<Whereabouts>,
        known: Option<Generation>,
    ) -> Result<(), Error> {
        let token = self.http.credentials.token(Some(&tenant.name));
        let askers = Askers::from([(tenant.id, tenant.clone())]);
        self.ask_controller(token, [(tenant.name.clone(), askers)].into(), known).await
    }

    fn enqueue(
        self: &Arc<Self>,
        tenant: &Arc<Whereabouts>,
    ) -> watch::Receiver<Option<Result<(), Error>>> {
        let mut lookups = self.shared.lookups.lock();
        if lookups.task.as_ref().is_none_or(JoinHandle::is_finished) {
            lookups.task = Some(tokio::spawn(self.clone().run_lookups()));
        }
        let next = lookups.next.entry(self.http.credentials.token(Some(&tenant.name))).or_default();
        next.tenants.entry(tenant.name.clone()).or_default().insert(tenant.id, tenant.clone());
        next.outcome.subscribe()
    }

    async fn run_lookups(self: Arc<Self>) {
        while let Some(round) = self.next_round() {
            let router = &*self;
            let look_up = |(token, Lookup { tenants, outcome })| async move {
                let answered = router.ask_controller(token, tenants, None).await;
                outcome.send_replace(Some(answered));
            };
            stream::iter(round).for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await;
            sleep(LOOKUP_INTERVAL).await;
        }
    }

    fn next_round(&self) -> Option<BTreeMap<Option<Token>, Lookup>> {
        let mut lookups = self.shared.lookups.lock();
        if lookups.next.is_empty() {
            lookups.task = None;
            return None;
        }
        Some(std::mem::take(&mut lookups.next))
    }

    /// The controller holds the lookup of one tenant while its route has the `known` generation.
    async fn ask_controller(
        &self,
        token: Option<Token>,
        tenants: BTreeMap<TenantName, Askers>,
        known: Option<Generation>,
    ) -> Result<(), Error> {
        let names: Vec<_> = tenants.keys().cloned().collect();
        for names in names.chunks(LOOKUP_TENANTS) {
            let askers = names.iter().flat_map(|name| tenants[name].values());
            let path = lookup_path(askers.filter_map(|tenant| tenant.owner()), known);
            let call =
                Call::new(Method::POST, &path).with_body(&names).looking_up_with(token.clone());
            let serial = self.shared.next_serial.fetch_add(1, SeqCst);
            let limit =
                LOOKUP_TIMEOUT + known.map_or(Duration::ZERO, |_| RoutesQuery::LONGEST_HOLD);
            let located = self.controllers.ask_within::<Vec<Located>>(&call, limit).await;
            let is_refused = located.as_ref().is_err_and(|it| it.code == ErrorCode::Unauthorized);
            for tenant in names.iter().flat_map(|name| tenants[name].values()) {
                tenant.was_token_refused.store(is_refused, SeqCst);
            }
            if located.is_err() && !is_refused {
                let askers = Vec::from_iter(tenants.values().flat_map(Askers::values).cloned());
                let token = &token;
                let ask = |it| async move { _ = self.ask_former_owner(it, token, serial).await };
                stream::iter(askers).for_each_concurrent(LOOKUPS_AT_ONCE, ask).await;
            }
            let mut answers: BTreeMap<_, _> = located?.into_iter().map(to_answer).collect();
            for name in names {
                let answer = answers.remove(name).unwrap_or(Answer::Missing);
                if let Answer::At(RouteAnswer { route: Route { cluster, .. }, .. }) = answer {
                    self.controllers.stay_with(cluster);
                }
                self.remember(name, &answer, &tenants[name]);
                for tenant in tenants[name].values() {
                    tenant.store_answer(serial, &answer, self.pools());
                }
            }
        }
        Ok(())
    }

    /// Takes the route to the server that the tenant's owner has handed it over to, if there is one.
    async fn ask_former_owner(
        &self,
        tenant: Arc<Whereabouts>,
        token: &Option<Token>,
        serial: u64,
    ) -> Option<()> {
        let owner = tenant.owner().filter(|it| it.has_left.swap(false, Relaxed))?;
        let Route { tenant: name, cluster, incarnation, url, .. } = &owner.route;
        let call = Call::new(Method::GET, format!("/v1/tenants/{name}/route?cluster={cluster}"))
            .looking_up_with(token.clone());
        let answer = timeout(LOOKUP_TIMEOUT, self.http.send(&call, call.url(url).ok()?)).await;
        let answer = RouteAnswer { unconfirmed: true, ..answer.ok()?.ok()? };
        (answer.route.incarnation == *incarnation).then(|| {
            tenant.store_answer(serial, &Answer::At(answer), self.pools());
        })
    }

    fn remember(&self, name: &TenantName, answer: &Answer, askers: &Askers) {
        if !askers.values().any(|tenant| tenant.is_of_session()) {
            return;
        }
        let mut confirmed = self.shared.confirmed.lock();
        if let Answer::At(RouteAnswer { unconfirmed: false, .. }) = answer {
            confirmed.insert(name.clone(), answer.clone());
        } else {
            confirmed.remove(name);
        }
        if confirmed.len() > MOST_RECALLED_ROUTES {
            confirmed.pop_first();
        }
    }
}

fn to_answer(located: Located) -> (TenantName, Answer) {
    match located {
        Located::At(answer) => (answer.route.tenant.clone(), Answer::At(answer)),
        Located::Undecided { undecided, corrupt } => (undecided, Answer::Undecided { corrupt }),
    }
}

/// A lookup names the owners that cannot be reached. Only clients can tell the controller that.
fn lookup_path(owners: impl Iterator<Item = Arc<Owner>>, known: Option<Generation>) -> String {
    let failing = owners.filter(|owner| owner.is_failing());
    let servers: BTreeSet<_> = failing.map(|owner| owner.route.server).collect();
    let servers: Vec<_> = servers.iter().map(ToString::to_string).collect();
    let unreachable = (!servers.is_empty()).then(|| format!("unreachable={}", servers.join(",")));
    let known = known.map(|generation| format!("known_generation={generation}"));
    let query = Vec::from_iter(unreachable.into_iter().chain(known)).join("&");
    if query.is_empty() { "/v1/routes".into() } else { format!("/v1/routes?{query}") }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::ClientOptions;
    use crate::pool::Lane;
    use crate::routes::tests::route_to_nowhere;

    #[tokio::test]
    async fn a_server_that_is_known_only_through_a_floods_connections_is_reported_when_it_is_lost()
    {
        let pools = Pools::new(&ClientOptions::default());
        let tenant = Whereabouts::new("t".parse().unwrap(), 0, None);
        let answer = Answer::At(RouteAnswer {
            route: route_to_nowhere(&tenant),
            unconfirmed: false,
            tenant_id: None,
            storeless: false,
            lone: false,
        });
        tenant.store_answer(1, &answer, &pools);
        let owner = tenant.owner().unwrap();
        assert_eq!(lookup_path([owner.clone()].into_iter(), None), "/v1/routes");

        // A failure counts for a second, so a test that is held up for longer connects again.
        let reported = async {
            while lookup_path([owner.clone()].into_iter(), None) != "/v1/routes?unreachable=0" {
                _ = owner.pool(Lane::Flood).connection();
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), reported).await.expect("it is reported");
    }
}
