//! Answers HTTP through every change of leader.
//!
//! A leader's requests go to the API of its present term. Any other controller redirects them.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use tidewell_protocol::control::{
    GIVE_WAY_PATH, HEARTBEAT_PATH, READ_REVOCATIONS_PATH, REGISTER_PATH, REPLACED_STATUS,
    ReadRevocations, Revocations,
};
use tidewell_protocol::http::ClusterQuery;
use tidewell_protocol::openapi;
use tidewell_protocol::serving::{Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{ClusterId, Error};
use tokio::sync::watch;
use tokio::time::timeout;
use tower::ServiceExt;

use crate::api::{discard, moved_to};
use crate::claimant::Claimant;
use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::storage::RevocationReader;

/// How long a request waits for an election to end.
const PATIENCE: Duration = Duration::from_millis(500);
pub(crate) const REPLACED: &str = "another controller has begun to lead this cluster, so this one \
    has stopped; point its servers and clients at the other";

#[derive(Clone)]
pub(crate) enum Role {
    Leading {
        api: Router,
        ledger: Arc<Ledger>,
    },
    Following(String),
    /// No leader is known, for this reason.
    Undecided(String),
    /// It was the lone controller, and never leads again in this run.
    Replaced,
}

#[derive(Clone)]
pub(crate) struct Front {
    pub(crate) role: watch::Receiver<Role>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) cluster: ClusterId,
    pub(crate) claimant: Arc<Mutex<Claimant>>,
    pub(crate) revocations: Arc<dyn RevocationReader>,
}

pub(crate) fn router(front: Front) -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(openapi_document))
        .route(READ_REVOCATIONS_PATH, post(revocations))
        .route(GIVE_WAY_PATH, post(give_way))
        .fallback(dispatch)
        .with_state(front)
}

/// Anybody may ask for it, on the runtime that also renews the leader's lease, so it is encoded once.
async fn openapi_document() -> Response {
    static JSON: LazyLock<String> =
        LazyLock::new(|| openapi::document().to_json().expect("the document is plain data"));
    ([(CONTENT_TYPE, "application/json")], JSON.as_str()).into_response()
}

async fn metrics(State(front): State<Front>) -> Result<String, Refusal> {
    let ledger = match &*front.role.borrow() {
        Role::Leading { ledger, .. } => Some(ledger.clone()),
        Role::Following(_) | Role::Undecided(_) | Role::Replaced => None,
    };
    Ok(front.metrics.render(ledger.as_deref()).await?)
}

/// Every controller answers this itself, so that leases outlast an election (S3).
async fn revocations(State(front): State<Front>, body: Body) -> Result<Json<Revocations>, Refusal> {
    let ReadRevocations { cluster, known } = parse_body(body, SMALL_BODY_BYTES).await?;
    if cluster != front.cluster {
        return Err(Error::invalid("this controller belongs to another cluster").into());
    }
    // Its records lack its successor's revocations.
    if matches!(*front.role.borrow(), Role::Replaced) {
        return Err(Error::unavailable(REPLACED).into());
    }
    Ok(Json(front.revocations.read(&known).await.map_err(Error::unavailable)?))
}

/// It answers only once the term has ended, after which it renews no lease.
async fn give_way(State(mut front): State<Front>, body: Body) -> Result<Json<bool>, Refusal> {
    let order = parse_body(body, SMALL_BODY_BYTES).await?;
    let is_meant = front.claimant.lock().give_way(&order);
    Ok(Json(is_meant && front.role.wait_for(|it| matches!(it, Role::Replaced)).await.is_ok()))
}

async fn dispatch(
    State(Front { mut role, cluster, .. }): State<Front>,
    request: Request,
) -> Response {
    let named = Query::<ClusterQuery>::try_from_uri(request.uri()).map_err(Error::invalid);
    if let Err(error) = named.and_then(|Query(named)| named.check(cluster)) {
        discard(request.into_body()).await;
        return Refusal::from(error).into_response();
    }
    _ = timeout(PATIENCE, role.wait_for(|role| !matches!(role, Role::Undecided(_)))).await;
    let role = role.borrow().clone();
    let path = request.uri().path_and_query().map_or("/", |path| path.as_str()).to_owned();
    let answer = match role {
        Role::Leading { api, .. } => return api.oneshot(request).await.into_response(),
        Role::Following(_) if path == "/readyz" => "ready\n".into_response(),
        Role::Following(leader) => moved_to(format!("{leader}{path}")),
        Role::Replaced if [HEARTBEAT_PATH, REGISTER_PATH].contains(&&*path) => {
            (StatusCode::from_u16(REPLACED_STATUS).expect("it is a status"), REPLACED)
                .into_response()
        }
        Role::Replaced => Refusal::from(Error::unavailable(REPLACED)).into_response(),
        Role::Undecided(why) => {
            Refusal::from(Error::unavailable(format!("no controller leads: {why}"))).into_response()
        }
    };
    discard(request.into_body()).await;
    answer
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn the_openapi_document_is_not_built_anew_for_each_stranger() {
        let get =
            async || to_bytes(openapi_document().await.into_body(), usize::MAX).await.unwrap();
        let [first, second] = [get().await, get().await];
        assert!(first.starts_with(b"{") && first.as_ptr() == second.as_ptr());
    }
}
