//! A real controller on its real database, and servers whose every answer the test writes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use tidewell_auth::serving::{ServerKeys, with_crcs};
use tidewell_controller::{Records, RunError, Standing, Storage, StorageError, Timing, serve};
use tidewell_net::Network;
use tidewell_protocol::control::{
    ATTACH_PATH, CENSUS_PATH, Census, INSPECT_PATH, PROBE_PATH, REGISTER_PATH,
};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::Backend;

const HOUR: Duration = Duration::from_secs(3600);
/// Nothing happens by the clock, unless a test shortens one of these.
pub const TIMELESS: Timing = Timing {
    silence: HOUR,
    failover: HOUR,
    hold: HOUR,
    handover: HOUR,
    operation: HOUR,
    rebalance: HOUR,
    second_purge: HOUR,
};
pub const BRIEF: Duration = Duration::from_millis(50);

/// If set, the next save is announced here, hangs until the test lets go, and fails.
type Gate = Arc<Mutex<Option<oneshot::Sender<oneshot::Sender<()>>>>>;

struct Gated(Box<dyn Storage>, Gate);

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

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        let gate = self.1.lock().await.take();
        if let Some(test) = gate {
            let (hold, released) = oneshot::channel();
            test.send(hold).unwrap();
            _ = released.await;
            return Err(StorageError::Failed { location: "test".into(), why: "gated".into() });
        }
        self.0.save(records).await
    }
}

pub struct Rig {
    pub backend: Backend,
    pub address: SocketAddr,
    timing: Timing,
    gate: Gate,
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
        let (backend, address) = (Backend::new().await, ([127, 0, 0, 1], 0).into());
        let (http, gate) = (http.build().unwrap(), Gate::default());
        let mut rig = Rig { backend, address, timing, gate, http, running: None };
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
            listener,
            url,
            tidewell_controller::Policy { timing: self.timing, store: None, one_endpoint: false },
            shutdown.clone(),
        ));
        self.running = Some((shutdown, task));
        while self.get("/readyz").await.status != 200 {}
    }

    /// The result arrives once the next save hangs. Dropping what it holds fails that save.
    pub async fn fail_next_save(&self) -> oneshot::Receiver<oneshot::Sender<()>> {
        let (gate, held) = oneshot::channel();
        *self.gate.lock().await = Some(gate);
        held
    }

    /// Starts a request, which runs whether or not it is awaited. A null body is none.
    pub fn start(&self, method: &str, path: &str, body: Value) -> JoinHandle<Reply> {
        let url = format!("http://{}{path}", self.address);
        let request = self.http.request(method.parse().unwrap(), url);
        let request = if body.is_null() { request } else { request.body(body.to_string()) };
        tokio::spawn(Reply::to(request))
    }

    /// Starts a deletion whose sender follows redirects.
    pub fn delete(&self, path: &str) -> JoinHandle<Reply> {
        let (http, mut url) = (self.http.clone(), format!("http://{}{path}", self.address));
        tokio::spawn(async move {
            loop {
                match Reply::to(http.delete(url)).await {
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

    pub fn register(&self, server: &Server, boot: u64) -> JoinHandle<Reply> {
        let run =
            json!({"server": server.id, "boot": boot, "address": "wire:1", "url": server.url});
        self.start("POST", REGISTER_PATH, run)
    }

    pub async fn add_server(&self, id: u32) -> Server {
        let routes = Router::new().route(CENSUS_PATH, post(Json(Census::default())));
        let server = self.add_server_with(id, routes).await;
        // No name is created or denied until a server has listed the bucket.
        while self.get("/v1/tenants/nobody/route").await.status != 404 {}
        server
    }

    /// A server that answers probes and `routes` by itself.
    pub async fn add_server_with(&self, id: u32, routes: Router<mpsc::Sender<Request>>) -> Server {
        let (sender, requests) = mpsc::channel(1024);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = routes.route(PROBE_PATH, get("ok")).fallback(pass_to_test).with_state(sender);
        tokio::spawn(axum::serve(listener, with_crcs(router)).into_future());
        let server = Server { id, url, requests };
        assert_eq!(self.register(&server, 1).await.unwrap().status, 200);
        server
    }

    /// Creates tenant `a` on `server`, in generation 1.
    pub async fn create(&self, server: &mut Server) {
        let created = self.start("PUT", "/v1/tenants/a", json!({"server": server.id}));
        server.attaches(1, 1).await;
        server.tells_state(1).await;
        assert_eq!(created.await.unwrap().status, 200);
    }
}

pub struct Server {
    pub id: u32,
    pub url: String,
    pub requests: mpsc::Receiver<Request>,
}

pub struct Request {
    pub path: String,
    pub body: Value,
    reply: oneshot::Sender<(StatusCode, Json<Value>)>,
}

impl Request {
    pub fn answer(self, body: Value) {
        _ = self.reply.send((StatusCode::OK, Json(body)));
    }

    pub fn refuse(self, message: &str) {
        let body = json!({"code": "unavailable", "retryable": true, "message": message});
        _ = self.reply.send((StatusCode::SERVICE_UNAVAILABLE, Json(body)));
    }

    pub fn refuse_token(self) {
        let body = json!({"code": "unauthorized", "retryable": false, "message": "it has expired"});
        _ = self.reply.send((StatusCode::UNAUTHORIZED, Json(body)));
    }
}

impl Server {
    /// The next request, which must be to this path and, in its body, name this generation.
    pub async fn expect(&mut self, path: &str, generation: Option<u64>) -> Request {
        let request = tokio::time::timeout(Duration::from_secs(60), self.requests.recv()).await;
        let request = request.unwrap_or_else(|_| panic!("{path} never came")).unwrap();
        assert_eq!((&*request.path, request.body["generation"].as_u64()), (path, generation));
        request
    }

    pub async fn attaches(&mut self, generation: u64, incarnation: u64) {
        self.expect(ATTACH_PATH, Some(generation)).await.answer(attached(incarnation));
    }

    /// Is asked to read a free name's index after this fence, and finds a tombstone of `stored`.
    pub async fn inspects(&mut self, fence: Option<u64>, stored: u64) {
        let request = self.expect(INSPECT_PATH, None).await;
        assert_eq!(request.body["fence"].as_u64(), fence);
        request.answer(json!({"outcome": "deleted", "stored": stored}));
    }

    pub async fn tells_state(&mut self, generation: u64) {
        self.expect("/v1/tenants/a", None).await.answer(state("a", self.id, generation));
    }
}

pub fn attached(incarnation: u64) -> Value {
    json!({"outcome": "attached", "incarnation": incarnation})
}

pub fn state(tenant: &str, server: u32, generation: u64) -> Value {
    let empty = "0000000000000000";
    json!({
        "tenant": tenant, "server": server, "incarnation": 1, "generation": generation,
        "ingested_lsn": 0, "digest": empty, "durable_lsn": 0, "durable_digest": empty,
        "horizon_lsn": 0, "undurable_bytes": 0, "layers": 0, "layer_bytes": 0, "settings": {},
    })
}

async fn pass_to_test(
    State(test): State<mpsc::Sender<Request>>,
    uri: Uri,
    body: String,
) -> (StatusCode, Json<Value>) {
    let (reply, answer) = oneshot::channel();
    let body = serde_json::from_str(&body).unwrap_or_default();
    _ = test.send(Request { path: uri.path().into(), body, reply }).await;
    answer.await.unwrap_or((StatusCode::BAD_GATEWAY, Json(Value::Null)))
}
