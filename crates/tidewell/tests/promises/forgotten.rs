//! A controller's call may arrive after its term has ended, and its records have been lost.
//!
//! Every server stands behind a relay, which keeps real calls back for the test to deliver.

use std::fs;
use std::iter::zip;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method as Verb, StatusCode, Uri};
use bytes::Bytes;
use tidewell_auth::serving::with_crcs;
use tidewell_emulator::{Hold, HoldId, Method};
use tidewell_local::Node;
use tidewell_protocol::control::{
    ATTACH_PATH, Attach, COMMIT_PATH, DETACH_PATH, Detach, STOP_PATH,
};
use tidewell_protocol::http::{CreateTenant, Migrate, RouteAnswer};
use tidewell_protocol::survey::Survey;
use tidewell_types::{ErrorCode, ServerId, TenantName};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::backup::{back_up, confirmed_route, restore};
use crate::rig::{A_MOMENT, PATIENCE, Rig, Subject, durable, eventually, refusal};

/// A call that its sender takes for failed.
#[derive(Clone)]
struct Late {
    server: u32,
    url: String,
    body: Bytes,
}

impl Late {
    async fn deliver(&self) -> StatusCode {
        pass_on(Verb::POST, &self.url, self.body.clone()).await.unwrap().0
    }
}

async fn pass_on(verb: Verb, url: &str, body: Bytes) -> reqwest::Result<(StatusCode, Bytes)> {
    let request = reqwest::Client::new().request(verb, url).body(body);
    let reply = request.header(CONTENT_TYPE, "application/json").send().await?;
    Ok((reply.status(), reply.bytes().await?))
}

#[derive(Default)]
struct Delays {
    paths: &'static [&'static str],
    /// What replaces `paths` as soon as a call has been kept back.
    next_paths: Option<&'static [&'static str]>,
    kept: Vec<Late>,
}

impl Delays {
    fn keep(&mut self, call: Late) {
        self.kept.push(call);
        self.paths = self.next_paths.take().unwrap_or(self.paths);
    }
}

struct Site {
    rig: Rig,
    delays: Arc<watch::Sender<Delays>>,
    _relays: JoinSet<std::io::Result<()>>,
}

impl Site {
    async fn start() -> Site {
        let door = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let doors = [door().await, door().await];
        let rig = Rig::start_with(2, |options| {
            for (server, door) in options.servers.iter_mut().zip(&doors) {
                server.args.push(format!("--advertise-url=http://{}", door.local_addr().unwrap()));
            }
        });
        let (rig, mut relays) = (rig.await, JoinSet::new());
        let delays = Arc::new(watch::Sender::new(Delays::default()));
        for (server, door) in (0..).zip(doors) {
            let (behind, delays) = (rig.cluster.url_of(Node::Server(server)), delays.clone());
            let relay = async move |verb: Verb, uri: Uri, body: Bytes| {
                let (url, failed) = (format!("{behind}{uri}"), StatusCode::BAD_GATEWAY);
                if delays.borrow().paths.contains(&uri.path()) {
                    delays.send_modify(|it| it.keep(Late { server, url, body }));
                    return Err(failed);
                }
                pass_on(verb, &url, body).await.map_err(|_| failed)
            };
            relays.spawn(axum::serve(door, with_crcs(Router::new().fallback(relay))).into_future());
        }
        Site { rig, delays, _relays: relays }
    }

    fn delay(&self, paths: &'static [&'static str]) {
        self.delays.send_modify(|delays| delays.paths = paths);
    }

    /// The first call to `path` that was kept back.
    async fn kept(&self, path: &str) -> Late {
        let find = |delays: &Delays| delays.kept.iter().find(|it| it.url.ends_with(path)).cloned();
        let mut delays = self.delays.subscribe();
        let found = timeout(PATIENCE, delays.wait_for(|delays| find(delays).is_some())).await;
        find(&found.expect("the call was never made").unwrap()).unwrap()
    }

    /// The call to `path` that a user's request causes. The user gives up then.
    async fn kept_from<T>(&self, path: &str, request: impl Future<Output = T>) -> Late {
        tokio::select! {
            _ = request => panic!("it was answered without a call to {path}"),
            late = self.kept(path) => late,
        }
    }

    /// Damages a new tenant's index, and returns the order that a request to force it out causes.
    async fn order_to_delete_by_force(&self, path: &'static [&'static str]) -> Late {
        let shop = self.rig.create("shop", 0).await;
        self.rig.damage_head("shop").await;
        self.delay(path);
        self.kept_from(path[0], self.rig.new_client().force_delete_tenant(shop.tenant.name())).await
    }

    /// Has a deletion ordered, and keeps its tombstone's PUT in the store.
    async fn hold_tombstone(&self, name: &TenantName) -> (Late, HoldId) {
        self.delay(&[COMMIT_PATH]);
        let late = self.kept_from(COMMIT_PATH, self.rig.new_client().delete_tenant(name)).await;
        let sender = format!("server-{}", late.server);
        let tombstone = Hold::before(Method::Put, "index/shop/").sent_by(sender);
        (late, self.rig.store().hold(tombstone).await.unwrap())
    }

    /// Restores the controller's records, and waits until both servers have registered again. The
    /// answer to a registration carries the server's pending attaches, which no relay can keep back.
    async fn restore(&self) {
        let registrations = || {
            let log = fs::read_to_string(self.rig.cluster.log_of(Node::Controller)).unwrap();
            [0, 1].map(|server| log.matches(&format!("registered server={server}")).count())
        };
        self.rig.cluster.kill(Node::Controller).await;
        let before = registrations();
        restore(&self.rig).await;
        let are_back = async || zip(registrations(), before).all(|(now, before)| now > before);
        eventually("the servers register", are_back).await;
    }

    /// With attaches kept back, each move raises the record's generation and not the index's.
    async fn move_on_record(&self, name: &TenantName, servers: &[u32]) {
        let client = self.rig.new_client();
        for server in servers.iter().copied().map(ServerId) {
            let migrate = Migrate { server, force: true };
            let is_there = async || {
                let survey = self.rig.cluster.get(Node::Controller, "/v1/survey").await.unwrap();
                serde_json::from_str::<Survey>(&survey).unwrap().tenants[0].server == server
            };
            tokio::select! {
                moved = client.migrate(name, &migrate) => panic!("no attach, yet {moved:?}"),
                () = eventually("the record changes", is_there) => {}
            }
        }
    }

    /// Starts a controller without records, whose calls are not delayed.
    async fn forget(&self, servers: usize) {
        self.forget_and_delay(servers, &[]).await;
    }

    async fn forget_and_delay(&self, servers: usize, paths: &'static [&'static str]) {
        self.rig.cluster.kill(Node::Controller).await;
        self.delay(paths);
        self.rig.wipe(Node::Controller).await;
        let are_back = async || self.rig.client.servers().await.unwrap().len() == servers;
        eventually("the servers register", are_back).await;
    }

    /// Delivers an order to server 1, which was frozen all through the new term, so that nothing
    /// but the index can stop it. Then reads the tenant that it would have hit from the store alone.
    async fn assert_is_spared(&self, late: &Late, later: &mut Subject) {
        let rig = &self.rig;
        later.save_layered().await;
        assert_eq!(late.server, 1);
        rig.cluster.kill(Node::Controller).await;
        rig.cluster.resume(Node::Server(1)).unwrap();
        assert_eq!(late.deliver().await, StatusCode::OK);

        rig.restart(Node::Controller).await;
        rig.wipe(Node::Server(0)).await;
        assert_eq!(durable(&later.state().await), later.tip);
        later.assert_exact().await;
    }
}

#[tokio::test]
async fn an_attach_from_a_forgotten_term_replaces_no_confirmed_owner() {
    let site @ Site { rig, .. } = &Site::start().await;
    let mut shop = rig.create("shop", 0).await;
    site.delay(&[ATTACH_PATH]);
    let (name, away) = (shop.tenant.name(), Migrate { server: ServerId(1), force: true });
    let moving = async { rig.client.migrate(name, &away).await.unwrap() };
    let late = site.kept_from(ATTACH_PATH, moving).await;
    assert_eq!(late.server, 1);

    site.forget(2).await;
    let confirmed = rig.new_client().tenant(name).route().await.unwrap();
    assert_eq!(late.deliver().await, StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(rig.client.server_status(ServerId(1)).await.unwrap().attached_tenants, 0);
    shop.save(20).await;
    assert_eq!(shop.state().await.generation, confirmed.generation);

    // What the new term asks of that server is done.
    rig.migrate(&shop, 1, true).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_detach_from_a_forgotten_term_leaves_no_tenant_unserved() {
    let site @ Site { rig, .. } = &Site::start().await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    back_up(rig).await;
    rig.client.delete_tenant(&name).await.unwrap();
    // Old records give a deleted tenant generations that its successor will be given again. They
    // never reach the index, which cannot be read just then.
    site.delay(&[ATTACH_PATH]);
    site.restore().await;
    site.move_on_record(&name, &[1, 0, 1, 0, 1]).await;
    let head = rig.head_key("shop").await;
    let tombstone = rig.store().get(&head).await.unwrap().unwrap();
    rig.damage_head("shop").await;
    // The detach follows an attach that found the damage. No later one may find the index repaired.
    site.delays.send_modify(|delays| {
        delays.paths = &[DETACH_PATH];
        delays.next_paths = Some(&[ATTACH_PATH, DETACH_PATH]);
    });
    let late = site.kept(DETACH_PATH).await;
    rig.cluster.kill(Node::Controller).await;
    rig.store().put(&head, tombstone).await.unwrap();

    site.forget(2).await;
    let mut shop = rig.create("shop", late.server).await;
    shop.save_layered().await;
    let Detach { generation, .. } = serde_json::from_slice(&late.body).unwrap();
    assert!(generation >= shop.state().await.generation);
    assert_eq!(late.deliver().await, StatusCode::OK);
    assert_eq!(durable(&shop.state().await), shop.tip);
    shop.save(10).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_deletion_from_a_forgotten_term_spares_the_next_tenant_of_the_name() {
    let site @ Site { rig, .. } = &Site::start().await;
    let name = rig.create("shop", 1).await.tenant.name().clone();
    site.delay(&[COMMIT_PATH]);
    let late = site.kept_from(COMMIT_PATH, rig.new_client().delete_tenant(&name)).await;

    rig.cluster.pause(Node::Server(1)).await.unwrap();
    site.forget(1).await;
    rig.client.delete_tenant(&name).await.unwrap();
    site.assert_is_spared(&late, &mut rig.create("shop", 0).await).await;
}

#[tokio::test]
async fn a_deletion_from_a_forgotten_term_spares_its_own_tenant_once_a_route_is_confirmed() {
    let site @ Site { rig, .. } = &Site::start().await;
    let name = rig.create("shop", 1).await.tenant.name().clone();
    site.delay(&[COMMIT_PATH]);
    let late = site.kept_from(COMMIT_PATH, rig.new_client().delete_tenant(&name)).await;

    rig.cluster.pause(Node::Server(1)).await.unwrap();
    site.forget(1).await;
    site.assert_is_spared(&late, &mut rig.create("shop", 0).await).await;
}

#[tokio::test]
async fn a_deletion_of_what_is_not_created_yet_orders_nothing_that_could_outlive_its_term() {
    let site @ Site { rig, .. } = &Site::start().await;
    site.delay(&[ATTACH_PATH, STOP_PATH, COMMIT_PATH]);
    let create = CreateTenant { server: Some(ServerId(1)), ..Default::default() };
    let name = "shop".parse().unwrap();
    let late = site.kept_from(ATTACH_PATH, rig.client.create_tenant(&name, &create)).await;
    let url = format!("{}/v1/tenants/shop?incarnation=1", rig.cluster.url_of(Node::Controller));
    reqwest::Client::new().delete(url).timeout(5 * A_MOMENT).send().await.unwrap_err();
    assert!(site.delays.borrow().kept.iter().all(|call| call.url.ends_with(ATTACH_PATH)));

    rig.cluster.pause(Node::Server(1)).await.unwrap();
    site.forget(1).await;
    site.assert_is_spared(&late, &mut rig.create("shop", 0).await).await;
}

#[tokio::test]
async fn a_deletion_from_a_forgotten_term_is_refused_by_a_server_that_has_joined_the_next() {
    for path in [&[STOP_PATH], &[COMMIT_PATH]] {
        let site @ Site { rig, .. } = &Site::start().await;
        let mut shop = rig.create("shop", 0).await;
        site.delay(path);
        let late =
            site.kept_from(path[0], rig.new_client().delete_tenant(shop.tenant.name())).await;

        site.forget(2).await;
        shop.save_layered().await;
        assert_eq!(late.deliver().await, StatusCode::SERVICE_UNAVAILABLE);
        rig.wipe(Node::Server(late.server)).await;
        assert_eq!(late.deliver().await, StatusCode::SERVICE_UNAVAILABLE);
        shop.assert_exact().await;

        // What the new term asks is done.
        rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
    }
}

#[tokio::test]
async fn a_deletion_from_a_forgotten_term_that_was_under_way_leaves_the_name_usable() {
    let site @ Site { rig, .. } = &Site::start().await;
    let old = rig.create("shop", 0).await;
    let name = old.tenant.name();
    let (late, tombstone) = site.hold_tombstone(name).await;
    let (status, ()) = tokio::join!(late.deliver(), async {
        rig.store().wait_until_held(tombstone, 1).await.unwrap();
        site.forget_and_delay(2, &[ATTACH_PATH]).await;
        // Until the next attach, the tombstone may still land, so nobody vouches for a route.
        let route = format!("{}/v1/tenants/shop/route", rig.cluster.url_of(Node::Controller));
        site.kept(ATTACH_PATH).await;
        let answer: RouteAnswer = reqwest::get(route).await.unwrap().json().await.unwrap();
        assert!(answer.unconfirmed);
        rig.store().release(tombstone).await.unwrap();
    });
    assert_eq!(status, StatusCode::OK);
    site.delay(&[]);

    assert_eq!(refusal(old.tenant.state().await), ErrorCode::NoSuchTenant);
    let mut new = rig.create("shop", 0).await;
    new.save(10).await;
    new.assert_exact().await;
}

#[tokio::test]
async fn a_tombstone_from_a_forgotten_term_that_is_on_its_way_cannot_land_after_a_confirmed_route()
{
    let site @ Site { rig, .. } = &Site::start().await;
    let mut shop = rig.create("shop", 1).await;
    shop.save_layered().await;
    let (late, tombstone) = site.hold_tombstone(shop.tenant.name()).await;
    tokio::join!(late.deliver(), async {
        rig.store().wait_until_held(tombstone, 1).await.unwrap();
        // Of two idle servers, the next leader gives the tenant to server 0.
        site.forget(2).await;
        confirmed_route(rig).await;
        rig.store().release(tombstone).await.unwrap();
    });

    rig.wipe(Node::Server(0)).await;
    assert_eq!(durable(&shop.state().await), shop.tip);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_forced_deletion_from_a_forgotten_term_spares_an_index_that_was_damaged_later() {
    for path in [&[ATTACH_PATH], &[COMMIT_PATH]] {
        let site @ Site { rig, .. } = &Site::start().await;
        let late = site.order_to_delete_by_force(path).await;

        site.forget(2).await;
        let head = rig.head_key("shop").await;
        rig.store().put(&head, vec![8; 500]).await.unwrap();
        assert_eq!(late.deliver().await, StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(rig.head_key("shop").await, head);
    }
}

/// The server has heard of no later leader when the order comes, and so begins to carry it out.
#[tokio::test]
async fn a_forced_attach_writes_nothing_over_another_head_than_it_names() {
    let site @ Site { rig, .. } = &Site::start().await;
    let late = site.order_to_delete_by_force(&[ATTACH_PATH]).await;
    assert!(serde_json::from_slice::<Attach>(&late.body).unwrap().force.is_some());
    rig.cluster.kill(Node::Controller).await;

    let head = rig.head_key("shop").await;
    rig.store().put(&head, vec![8; 500]).await.unwrap();
    assert_eq!(late.deliver().await, StatusCode::OK);
    assert_eq!(rig.head_key("shop").await, head);
}
