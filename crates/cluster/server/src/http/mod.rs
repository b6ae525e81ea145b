//! A server's HTTP paths. Every refusal is a JSON error, and `moved` redirects to the controller.
//!
//! Connections and reads of pages run on threads of their own, so that a read never queues behind
//! another tenant's downloads or flushes. Every other request is handed to the background threads.

mod branches;
mod control;
mod insight;
mod offload;
mod tenants;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::LOCATION;
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use tidewell_engine::Tenant;
use tidewell_protocol::control::{
    ATTACH_BATCH_PATH, ATTACH_PATH, BOOT_HEADER, CHECK_RESTORE_PATH, COMMIT_PATH, DETACH_PATH,
    EXPECT_PATH, FLUSH_PATH, HAND_OVER_PATH, INSPECT_PATH, LEND_PATH, LIST_BRANCHES_PATH,
    LIST_REVOCATIONS_PATH, LOCATE_PATH, NEEDS_PURGE_PATH, PROBE_PATH, PROLONG_PATH,
    PUBLISH_HEAT_PATH, PURGE_PATH, READ_CLAIMANT_PATH, REMOVE_REVOCATIONS_PATH, SCAN_PATH,
    STILL_EXPECTS_PATH, STOP_PATH, WARM_PATH, WRITE_REVOCATION_PATH,
};
use tidewell_protocol::http::{ClusterQuery, Compaction, ServerStatus};
use tidewell_protocol::serving::{Refusal, SMALL_BODY_BYTES, exposition, parse_body};
use tidewell_types::{ClusterId, Error};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use self::offload::joined;
use self::tenants::query;
use crate::server::Server;

type Shared = State<Arc<Server>>;

pub fn router(server: Arc<Server>) -> Router {
    let reads = Router::new()
        .route("/v1/tenants/{tenant}/pages/{page}", get(tenants::read))
        .layer(from_fn_with_state(server.clone(), redirect_moved));
    Router::new()
        .route("/v1/tenants/{tenant}", get(tenants::show))
        .route("/v1/tenants/{tenant}/pages/{page}/explain", get(insight::explain))
        .route("/v1/tenants/{tenant}/layers", get(insight::layers))
        .route("/v1/tenants/{tenant}/layers/deleting", get(insight::deleting))
        .route("/v1/tenants/{tenant}/slow-reads", get(insight::slow_reads))
        .route("/v1/tenants/{tenant}/lsn-at", get(tenants::lsn_at))
        .route("/v1/tenants/{tenant}/commits", get(branches::commits))
        .route("/v1/tenants/{tenant}/changed-pages", get(tenants::changed_pages))
        .route("/v1/tenants/{tenant}/mark-before", get(tenants::mark_before))
        .route("/v1/tenants/{tenant}/log", post(tenants::append))
        .route("/v1/tenants/{tenant}/flush", post(tenants::flush))
        .route("/v1/tenants/{tenant}/lock", post(tenants::lock))
        .route("/v1/tenants/{tenant}/compact", post(tenants::compact))
        .route("/v1/tenants/{tenant}/evict", post(tenants::evict))
        .route("/v1/tenants/{tenant}/horizon", post(tenants::raise_horizon))
        .route("/v1/tenants/{tenant}/settings", post(tenants::configure))
        .route("/v1/tenants/{tenant}/usage", get(tenants::usage).post(tenants::save_usage))
        .route("/v1/tenants/{tenant}/sweep", post(tenants::sweep))
        .route("/v1/tenants/{tenant}/pin", post(tenants::pin))
        .route("/v1/tenants/{tenant}/unpin", post(tenants::unpin))
        .layer(from_fn_with_state(server.clone(), redirect_moved))
        .route("/v1/tenants/{tenant}/route", get(tenants::successor))
        .route(ATTACH_PATH, post(control::attach))
        .route(ATTACH_BATCH_PATH, post(control::attach_batch))
        .route(DETACH_PATH, post(control::detach))
        .route(STOP_PATH, post(control::stop))
        .route(COMMIT_PATH, post(control::commit))
        .route(EXPECT_PATH, post(control::expect))
        .route(FLUSH_PATH, post(control::flush))
        .route(STILL_EXPECTS_PATH, post(control::still_expects))
        .route(PROLONG_PATH, post(control::prolong))
        .route(HAND_OVER_PATH, post(control::hand_over))
        .route(PUBLISH_HEAT_PATH, post(control::publish_heat))
        .route(WARM_PATH, post(control::warm))
        .route(PURGE_PATH, post(control::purge))
        .route(PROBE_PATH, get("ok\n"))
        .route(INSPECT_PATH, post(control::inspect))
        .route(NEEDS_PURGE_PATH, post(control::needs_purge))
        .route(CHECK_RESTORE_PATH, post(control::check_restore))
        .route(LOCATE_PATH, post(branches::locate))
        .route(LEND_PATH, post(branches::lend))
        .route(LIST_BRANCHES_PATH, post(branches::list))
        .route(SCAN_PATH, post(control::scan))
        .route(WRITE_REVOCATION_PATH, post(control::write_revocation))
        .route(READ_CLAIMANT_PATH, post(control::read_claimant))
        .route(LIST_REVOCATIONS_PATH, post(control::list_revocations))
        .route(REMOVE_REVOCATIONS_PATH, post(control::remove_revocations))
        .route("/v1/status", get(status))
        .route("/v1/compaction", put(set_compaction))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics))
        .route_layer(from_fn_with_state(server.threads.background.clone(), run_in_background))
        .merge(reads)
        .route_layer(from_fn_with_state(
            (server.boot, server.config.cluster_id),
            refuse_calls_for_others,
        ))
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
        .with_state(server)
}

/// The handler is cancelled if the connection ends, just as if it ran on the connection's task.
async fn run_in_background(
    State(background): State<Handle>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    Ok(joined(AbortOnDropHandle::new(background.spawn(next.run(request))).await)?)
}

/// The sender may mean a server that had this address before, or one that advertises it by mistake.
/// That one may even have another bucket.
async fn refuse_calls_for_others(
    State((boot, cluster)): State<(u64, ClusterId)>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    if request.headers().get(BOOT_HEADER).is_some_and(|named| *named != HeaderValue::from(boot)) {
        return Err(Error::unavailable("that call is for another server, or another run").into());
    }
    query::<ClusterQuery>(request.uri())?.check(cluster)?;
    Ok(next.run(request).await)
}

async fn redirect_moved(State(server): Shared, request: Request, next: Next) -> Response {
    let uri = request.uri().clone();
    let mut response = next.run(request).await;
    let is_directed = response.headers().contains_key(LOCATION);
    if response.status() == StatusCode::TEMPORARY_REDIRECT && !is_directed {
        // The query stays whole: without its incarnation it could reach a later tenant of the name.
        let controller = server.config.controller.current();
        let path = uri.path_and_query().map_or("", |path| path.as_str());
        if let Ok(location) = HeaderValue::from_str(&format!("{controller}{path}")) {
            response.headers_mut().insert(LOCATION, location);
        }
    }
    response
}

async fn status(State(server): Shared) -> Json<ServerStatus> {
    Json(server.status())
}

async fn set_compaction(State(server): Shared, body: Body) -> Result<Json<Compaction>, Refusal> {
    let compaction: Compaction = parse_body(body, SMALL_BODY_BYTES).await?;
    server.host.pause_compaction(compaction.paused);
    Ok(Json(compaction))
}

async fn ready(State(server): Shared) -> Result<&'static str, Refusal> {
    server.wait_until_registered(Duration::ZERO).await?;
    if !server.host.is_settled() || !server.host.tenants().iter().all(Tenant::has_opened) {
        return Err(Error::unavailable("tenants are still being attached").into());
    }
    Ok("ok\n")
}

async fn metrics(State(server): Shared) -> Result<String, Refusal> {
    Ok(exposition(&server.metrics)?)
}

async fn unknown(method: Method, uri: Uri) -> Refusal {
    Error::invalid(format!("a server has no {method} {}", uri.path())).into()
}
