//! Answers HTTP through every change of leader.
//!
//! A leader's requests go to the API of its present term. Any other controller redirects them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use tidewell_protocol::openapi;
use tidewell_protocol::serving::Refusal;
use tidewell_types::Error;
use tokio::sync::watch;
use tokio::time::timeout;
use tower::ServiceExt;

use crate::api::{discard, moved_to};
use crate::ledger::Ledger;
use crate::metrics::Metrics;

/// How long a request waits for an election to end.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) enum Role {
    Leading {
        api: Router,
        ledger: Arc<Ledger>,
    },
    Following(String),
    /// No leader is known, for this reason.
    Undecided(String),
}

#[derive(Clone)]
pub(crate) struct Front {
    pub(crate) role: watch::Receiver<Role>,
    pub(crate) metrics: Arc<Metrics>,
}

pub(crate) fn router(front: Front) -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(async || Json(openapi::document())))
        .fallback(dispatch)
        .with_state(front)
}

async fn metrics(State(front): State<Front>) -> Result<String, Refusal> {
    let ledger = match &*front.role.borrow() {
        Role::Leading { ledger, .. } => Some(ledger.clone()),
        Role::Following(_) | Role::Undecided(_) => None,
    };
    Ok(front.metrics.render(ledger.as_deref()).await?)
}

async fn dispatch(State(Front { mut role, .. }): State<Front>, request: Request) -> Response {
    _ = timeout(PATIENCE, role.wait_for(|role| !matches!(role, Role::Undecided(_)))).await;
    let role = role.borrow().clone();
    let path = request.uri().path_and_query().map_or("/", |path| path.as_str()).to_owned();
    let answer = match role {
        Role::Leading { api, .. } => return api.oneshot(request).await.into_response(),
        Role::Following(_) if path == "/readyz" => "ready\n".into_response(),
        Role::Following(leader) => moved_to(format!("{leader}{path}")),
        Role::Undecided(why) => {
            Refusal::from(Error::unavailable(format!("no controller leads: {why}"))).into_response()
        }
    };
    discard(request.into_body()).await;
    answer
}
