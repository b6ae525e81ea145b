//! A server that answers as the model does, except on the paths that a test has taken over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use parking_lot::Mutex;
use serde_json::{Value, from_value, json};
use tidewell_auth::serving::with_crcs;
use tidewell_protocol::control::{
    ATTACH_PATH, CHECK_RESTORE_PATH, COMMIT_PATH, Claim, DETACH_PATH, Detach, FLUSH_PATH,
    HAND_OVER_PATH, INSPECT_PATH, Inspect, LIST_REVOCATIONS_PATH, PURGE_PATH, Purge,
    REMOVE_REVOCATIONS_PATH, SCAN_PATH, STOP_PATH, WRITE_REVOCATION_PATH,
};
use tidewell_types::{Revocation, RevocationId, ServerId};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use super::model::Model;
use super::rig::CLUSTER;

/// What all the servers of a test share.
#[derive(Default)]
pub struct Bucket {
    pub model: Model,
    pub revoked: BTreeSet<RevocationId>,
}

pub struct Server {
    pub id: u32,
    pub url: String,
    pub requests: mpsc::Receiver<Request>,
    /// Its latest boot and session.
    pub run: Arc<Mutex<(u64, Value)>>,
    shared: Arc<Shared>,
}

struct Shared {
    id: ServerId,
    bucket: Arc<Mutex<Bucket>>,
    scripted: Mutex<Vec<&'static str>>,
    test: mpsc::Sender<Request>,
}

pub struct Request {
    pub path: String,
    pub body: Value,
    server: Arc<Shared>,
    reply: oneshot::Sender<(StatusCode, Json<Value>)>,
}

impl Request {
    /// Carries the request out, and answers it.
    pub fn obey(self) {
        let answer = self.server.obey(&self.path, self.body.clone());
        self.answer(answer.unwrap());
    }

    pub fn answer(self, body: impl serde::Serialize) {
        _ = self.reply.send((StatusCode::OK, Json(json!(body))));
    }

    /// Whether the controller has stopped waiting for the answer.
    pub fn is_abandoned(&self) -> bool {
        self.reply.is_closed()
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
    pub async fn start(id: u32, bucket: Arc<Mutex<Bucket>>) -> Server {
        let (test, requests) = mpsc::channel(1024);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let shared =
            Arc::new(Shared { id: ServerId(id), bucket, scripted: Mutex::default(), test });
        let router = Router::new().fallback(handle).with_state(shared.clone());
        tokio::spawn(axum::serve(listener, with_crcs(router)).into_future());
        Server { id, url, requests, run: Arc::default(), shared }
    }

    /// From now on the requests to just these paths are passed to the test.
    pub fn script(&self, paths: &[&'static str]) {
        *self.shared.scripted.lock() = paths.to_vec();
    }

    /// The next request, which must be to this path and, in its body, name this generation.
    pub async fn expect(&mut self, path: &str, generation: Option<u64>) -> Request {
        let request = tokio::time::timeout(Duration::from_secs(60), self.requests.recv()).await;
        let request = request.unwrap_or_else(|_| panic!("{path} never came")).unwrap();
        assert_eq!((&*request.path, request.body["generation"].as_u64()), (path, generation));
        request
    }
}

impl Shared {
    fn obey(&self, path: &str, body: Value) -> serde_json::Result<Value> {
        let Bucket { model, revoked } = &mut *self.bucket.lock();
        Ok(match path {
            ATTACH_PATH => json!(model.attach(self.id, &from_value(body)?)),
            COMMIT_PATH => json!(model.commit(self.id, &from_value(body)?)),
            DETACH_PATH | STOP_PATH => {
                let Detach { tenant, generation } = from_value(body)?;
                json!(model.detach(self.id, &tenant, generation))
            }
            FLUSH_PATH => json!(true),
            HAND_OVER_PATH => {
                let Detach { tenant, generation } = from_value(body)?;
                json!(model.hand_over(self.id, &tenant, generation))
            }
            PURGE_PATH => {
                let Purge { tenant, generation } = from_value(body)?;
                json!(model.purge(self.id, &tenant, generation))
            }
            INSPECT_PATH => {
                let Inspect { tenant, receipts } = from_value(body)?;
                json!(model.inspect(&tenant, &receipts))
            }
            CHECK_RESTORE_PATH => Value::Null,
            SCAN_PATH => json!(Vec::from_iter(model.indexes.keys())),
            LIST_REVOCATIONS_PATH => json!(revoked),
            WRITE_REVOCATION_PATH => {
                revoked.insert(from_value::<Revocation>(body)?.id);
                Value::Null
            }
            REMOVE_REVOCATIONS_PATH => {
                *revoked = &*revoked - &from_value(body)?;
                Value::Null
            }
            _ if let Some(name) = path.strip_prefix("/v1/tenants/") => {
                let head = model.head(&name.parse().unwrap()).unwrap();
                let empty = "0000000000000000";
                json!({
                    "tenant": name, "server": self.id, "incarnation": head.incarnation,
                    "generation": head.receipt.generation, "version": head.version,
                    "ingested_lsn": 0, "digest": empty, "durable_lsn": 0, "durable_digest": empty,
                    "horizon_lsn": 0, "undurable_bytes": 0, "layers": 0, "layer_bytes": 0,
                    "inherited_lsn": 0, "settings": {}, "tenant_id": head.token_rule.id,
                })
            }
            // Probes, and the steps that prepare a move.
            _ => Value::Null,
        })
    }
}

async fn handle(
    State(server): State<Arc<Shared>>,
    uri: Uri,
    body: String,
) -> (StatusCode, Json<Value>) {
    let (reply, answer) = oneshot::channel();
    let body = serde_json::from_str(&body).unwrap_or_default();
    let request = Request { path: uri.path().into(), body, server: server.clone(), reply };
    // A lone controller stores its claim whenever it likes, and no script is about that.
    let written = from_value::<Revocation>(request.body.clone());
    if written.is_ok_and(|it| Claim::from_id(it.id, CLUSTER).is_some()) {
        request.answer(());
    } else if server.scripted.lock().contains(&uri.path()) {
        _ = server.test.send(request).await;
    } else {
        request.obey();
    }
    answer.await.unwrap_or((StatusCode::BAD_GATEWAY, Json(Value::Null)))
}
