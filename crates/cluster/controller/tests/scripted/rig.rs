//! A real controller on its real database, and servers that the test controls.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use serde_json::{Value, json};
use tidewell_auth::serving::ServerKeys;
use tidewell_controller::{
    OfferBoard, Policy, Port, Records, RevocationReader, RunError, Standing, Storage, StorageError,
    Timing, serve,
};
use tidewell_net::Network;
use tidewell_protocol::control::{
    HEARTBEAT_PATH, HEARTBEAT_PERIOD, READ_REVOCATIONS_PATH, REGISTER_PATH,
};
use tidewell_protocol::http::ServerProfile;
use tidewell_types::{ClusterId, ServerId};
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::server::{Bucket, Server};
use crate::Backend;

pub const TENANT: &str = "/v1/tenants/a";
pub const MIGRATE: &str = "/v1/tenants/a/migrate";
pub const CLUSTER: ClusterId = ClusterId(1);
const HOUR: Duration = Duration::from_secs(3600);
/// Nothing happens by the clock, unless a test shortens one of these.
pub const TIMELESS: Timing = Timing {
    silence: HOUR,
    failover: Some(HOUR),
    hold: HOUR,
    handover: HOUR,
    operation: HOUR,
    rebalance: HOUR,
    second_purge: HOUR,
    scan: Duration::from_hours(24),
    grace: HOUR,
};
pub const BRIEF: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Gate {
    /// If set, the next save is announced here, and hangs until the test decides its fate.
    failure: Mutex<Option<oneshot::Sender<oneshot::Sender<()>>>>,
    loses_next_revocation: AtomicBool,
}

struct Gated(Box<dyn Storage>, Arc<Gate>);

#[async_trait]
impl Storage for Gated {
    async fn campaign(&mut self, url: &str) -> Result<Standing, StorageError> {
        self.0.campaign(url).await
    }

    async fn resign(&mut self) {
        self.0.resign().await;
    }

    async fn load(&mut self) -> Result<Records, StorageError> {
        self.0.load().await
    }

    async fn save(&mut self, mut records: Records) -> Result<(), StorageError> {
        if !records.revocations.is_empty() && self.1.loses_next_revocation.swap(false, SeqCst) {
            records.revocations.clear();
        }
        let gate = self.1.failure.lock().await.take();
        if let Some(test) = gate {
            let (hold, released) = oneshot::channel();
            test.send(hold).unwrap();
            let failure = |_| StorageError::Failed { location: "test".into(), why: "gated".into() };
            released.await.map_err(failure)?;
        }
        self.0.save(records).await
    }

    fn identity(&self) -> u32 {
        self.0.identity()
    }

    fn offer_board(&self) -> Option<Arc<dyn OfferBoard>> {
        self.0.offer_board()
    }

    fn revocation_reader(&self) -> Arc<dyn RevocationReader> {
        self.0.revocation_reader()
    }
}

pub struct Rig {
    pub backend: Backend,
    pub address: SocketAddr,
    pub bucket: Arc<parking_lot::Mutex<Bucket>>,
    timing: Timing,
    gate: Arc<Gate>,
    /// Numbers the registrations and the runs of the controller.
    counter: AtomicU64,
    http: reqwest::Client,
    running: Option<(CancellationToken, JoinHandle<Result<(), RunError>>)>,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub location: Option<String>,
    pub body: Value,
}

impl Reply {
    async fn to(request: reqwest::RequestBuilder) -> Reply {
        let response = request.send().await.unwrap();
        let location = response.headers().get("location");
        let location = location.map(|value| value.to_str().unwrap().to_owned());
        let status = response.status().as_u16();
        let text = response.text().await.unwrap();
        Reply { status, location, body: serde_json::from_str(&text).unwrap_or(text.into()) }
    }
}

impl Rig {
    pub async fn new(timing: Timing) -> Rig {
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .redirect(reqwest::redirect::Policy::none());
        let mut rig = Rig {
            backend: Backend::new().await,
            address: ([127, 0, 0, 1], 0).into(),
            bucket: Arc::default(),
            timing,
            gate: Arc::default(),
            counter: AtomicU64::default(),
            http: http.build().unwrap(),
            running: None,
        };
        rig.restart().await;
        rig
    }

    /// Stopping saves nothing more, so it is as good as a crash.
    pub async fn stop(&mut self) -> Result<(), RunError> {
        let Some((shutdown, task)) = self.running.take() else { return Ok(()) };
        shutdown.cancel();
        task.await.unwrap()
    }

    pub async fn restart(&mut self) {
        self.stop().await.unwrap();
        let storage = Box::new(Gated(self.backend.open(), self.gate.clone()));
        let listener = Network::default().listen(([127, 0, 0, 1], 0).into()).unwrap();
        self.address = listener.address();
        let shutdown = CancellationToken::new();
        let url = format!("http://{}", self.address);
        let task = tokio::spawn(serve(
            storage,
            Network::default(),
            ServerKeys::default(),
            Port { listener, url, clients: tokio::runtime::Handle::current() },
            Policy {
                timing: self.timing,
                store: None,
                cluster_id: CLUSTER,
                seed: self.counter.fetch_add(1, SeqCst),
                clock: Arc::new(|| 1_800_000_000_000),
                machine_clocks: tidewell_resources::Clocks::NEVER_SUSPENDED,
            },
            shutdown.clone(),
        ));
        self.running = Some((shutdown, task));
        while self.get("/readyz").await.status != 200 {}
    }

    /// The result arrives once the next save hangs. Sending lets that save go on, and dropping fails it.
    pub async fn hold_next_save(&self) -> oneshot::Receiver<oneshot::Sender<()>> {
        let (gate, held) = oneshot::channel();
        *self.gate.failure.lock().await = Some(gate);
        held
    }

    /// The next revocation is confirmed and not kept, as if the records were restored just then.
    pub fn lose_next_revocation(&self) {
        self.gate.loses_next_revocation.store(true, SeqCst);
    }

    /// Starts a request, which runs whether or not it is awaited. A null body is none.
    pub fn start(&self, method: &str, path: &str, body: Value) -> JoinHandle<Reply> {
        // A request that needs a ticket is what its test is about only once it has that.
        if method == "PUT" || path.ends_with("/migrate") || path.starts_with("/v1/servers/") {
            return self.follow(method, path, body);
        }
        let url = format!("http://{}{path}", self.address);
        let request = self.http.request(method.parse().unwrap(), url);
        let request = if body.is_null() { request } else { request.body(body.to_string()) };
        tokio::spawn(Reply::to(request))
    }

    /// Starts a request whose sender follows redirects.
    pub fn follow(&self, method: &str, path: &str, body: Value) -> JoinHandle<Reply> {
        let http = self.http.clone();
        let method: reqwest::Method = method.parse().unwrap();
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut url = format!("http://{}{path}", self.address);
        tokio::spawn(async move {
            loop {
                match Reply::to(http.request(method.clone(), url).body(body.clone())).await {
                    Reply { location: Some(next), .. } => url = next,
                    reply => return reply,
                }
            }
        })
    }

    pub async fn ask(&self, method: &str, path: &str, body: Value) -> Reply {
        self.start(method, path, body).await.unwrap()
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.ask("GET", path, Value::Null).await
    }

    pub async fn metric(&self, name: &str) -> u64 {
        let text = self.get("/metrics").await.body;
        let prefix = format!("tidewell_controller_{name} ");
        let value = text.as_str().unwrap().lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap().parse().unwrap()
    }

    /// Returns once the controller has no call left to make.
    pub async fn converged(&self) {
        while self.metric("unfinished_tenants").await > 0 {}
    }

    /// The revocations in the records.
    pub async fn revocations(&self) -> Value {
        let question = json!({"cluster": CLUSTER, "known": []});
        self.ask("POST", READ_REVOCATIONS_PATH, question).await.body["new"].take()
    }

    pub fn register(&self, server: &Server, boot: u64) -> JoinHandle<Reply> {
        let has_restarted = server.run.lock().0 != boot;
        let holding = self.bucket.lock().model.register(ServerId(server.id), has_restarted);
        self.register_holding(server, boot, json!(holding))
    }

    pub fn register_holding(
        &self,
        server: &Server,
        boot: u64,
        holding: Value,
    ) -> JoinHandle<Reply> {
        let registration = json!({
            "cluster": CLUSTER, "store": "s3://bucket", "server": server.id, "boot": boot,
            "attempt": self.counter.fetch_add(1, SeqCst), "address": "wire:1", "url": server.url,
            "holding": holding, "receipts": [],
            "generation_floor": 0, "profile": profile(),
        });
        let registering = self.start("POST", REGISTER_PATH, registration);
        let run = server.run.clone();
        tokio::spawn(async move {
            let reply = registering.await.unwrap();
            *run.lock() = (boot, reply.body["admitted"]["session"].clone());
            reply
        })
    }

    /// Sends a heartbeat that has these `fields`, and has acknowledged nothing.
    pub async fn heartbeat(&self, server: &Server, fields: Value) -> Value {
        let mut heartbeat = plain_heartbeat(server);
        heartbeat.as_object_mut().unwrap().extend(fields.as_object().cloned().unwrap());
        self.ask("POST", HEARTBEAT_PATH, heartbeat).await.body
    }

    pub fn keep_in_touch(&self, server: &Server) -> AbortOnDropHandle<()> {
        let request = self.http.post(format!("http://{}{HEARTBEAT_PATH}", self.address));
        let heartbeat = plain_heartbeat(server);
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                Reply::to(request.try_clone().unwrap().json(&heartbeat)).await;
                tokio::time::sleep(HEARTBEAT_PERIOD).await;
            }
        }))
    }

    /// Renews a server's leases, and returns every change that its session's list has had.
    pub async fn leases(&self, server: &Server) -> Value {
        let changes = self.heartbeat(server, json!({})).await["renewed"]["changes"].take();
        let listed: Vec<_> = serde_json::from_value(changes.clone()).unwrap_or_default();
        self.bucket.lock().model.renew(ServerId(server.id), &listed);
        changes
    }

    pub async fn add_server(&self, id: u32) -> Server {
        let server = Server::start(id, self.bucket.clone()).await;
        assert_eq!(self.register(&server, 1).await.unwrap().status, 200);
        server
    }

    pub async fn add_servers<const N: usize>(&self) -> [Server; N] {
        let servers = futures::future::join_all((0..N as u32).map(|id| self.add_server(id))).await;
        servers.try_into().ok().unwrap()
    }

    /// Creates tenant `a` on `server`, and opens it in generation 1.
    pub async fn create(&self, server: &Server) {
        while self.ask("PUT", TENANT, json!({"server": server.id})).await.status == 503 {}
        assert_eq!(self.leases(server).await, json!([["a", 1]]));
    }
}

pub fn profile() -> ServerProfile {
    ServerProfile { version: tidewell_protocol::serving::VERSION.into(), ..Default::default() }
}

fn plain_heartbeat(server: &Server) -> Value {
    json!({"server": server.id, "session": server.run.lock().1, "serial": 0})
}
