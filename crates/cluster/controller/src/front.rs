//! Answers HTTP through every change of leader.
//!
//! A leader's requests go to the API of its present term. Any other controller redirects them.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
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
        .route("/openapi.json", get(openapi_document))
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

#[cfg(test)]
mod tests {
    use axum::body::{Body, to_bytes};

    use super::*;

    #[tokio::test]
    async fn the_openapi_document_is_not_built_anew_for_each_stranger() {
        let role = watch::Sender::new(Role::Undecided(String::new())).subscribe();
        let router = router(Front { role, metrics: Arc::default() });
        let get = async || {
            let request = Request::get("/openapi.json").body(Body::empty()).unwrap();
            let answer = router.clone().oneshot(request).await.unwrap();
            to_bytes(answer.into_body(), usize::MAX).await.unwrap()
        };
        let [first, second] = [get().await, get().await];
        assert!(first.starts_with(b"{") && first.as_ptr() == second.as_ptr());
    }
}
