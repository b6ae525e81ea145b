//! The leader's HTTP paths. Every refusal, of a bad path, name or body too, is a JSON error.

mod changes;
mod duties;
mod lists;
mod registrations;
mod routes;
mod state;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Query;
use axum::http::header::LOCATION;
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post, put};
use axum::{Extension, Json, Router};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tidewell_auth::Grant;
use tidewell_protocol::control::{
    Admission, HEARTBEAT_PATH, HeartbeatReply, REGISTER_PATH, Register, STARTING_PATH,
};
use tidewell_protocol::http::{ClusterInfo, Leader, Moves, ServerInfo};
use tidewell_protocol::serving::{Named, Refusal, parse_body};
use tidewell_types::Error;
use tokio::time::Instant;

pub(crate) use self::registrations::Registrations;
pub(crate) use self::state::Api;
use self::state::{Answer, Shared};
use crate::console;
use crate::redirect::locate;

/// Enough to ask for the routes of 100,000 tenants with the longest names.
const MOST_BODY_BYTES: usize = 8 << 20;
/// Enough for a registration with the receipts of 300,000 names.
const MOST_REGISTRATION_BYTES: usize = 64 << 20;

pub(crate) fn router(api: Api) -> Router {
    Router::new()
        .route("/readyz", get(ready))
        .route("/v1/leader", get(leader))
        .route(STARTING_PATH, post(starting))
        .route(REGISTER_PATH, post(register))
        .route(HEARTBEAT_PATH, post(heartbeat))
        .route("/v1/cluster", get(cluster))
        .route("/v1/servers", get(servers))
        .route("/v1/servers/{server}", axum::routing::delete(duties::remove))
        .route("/v1/servers/{server}/drain", post(duties::drain))
        .route("/v1/servers/{server}/fill", post(duties::fill))
        .route("/v1/moves", get(moves))
        .route("/v1/routes", post(routes::routes))
        .route("/v1/tenants", get(lists::tenants))
        .route("/v1/usage", get(lists::usage))
        .route("/v1/deleted-tenants", get(lists::deleted_tenants))
        .route("/v1/tenants/{tenant}", put(changes::create).delete(changes::delete).get(redirect))
        .route("/v1/tenants/{tenant}/route", get(routes::route))
        .route("/v1/tenants/{tenant}/migrate", post(changes::migrate))
        .route("/v1/tenants/{tenant}/version", get(changes::version))
        .route("/v1/tenants/{tenant}/undelete", post(changes::undelete))
        .route("/v1/tenants/{tenant}/restore", post(changes::restore))
        .route("/v1/tenants/{tenant}/branch", post(changes::branch))
        .route("/v1/tenants/{tenant}/reset", post(changes::reset))
        .route("/v1/branches", get(lists::branches))
        .route("/v1/tenants/{tenant}/{*rest}", any(redirect))
        .merge(console::router(api.lifecycle.clone()))
        .method_not_allowed_fallback(unknown)
        .fallback(unknown)
        .with_state(Arc::new(api))
}

async fn ready(api: Shared) -> Result<&'static str, Refusal> {
    Ok(api.lifecycle.ledger.with(|_| "ready\n").await?)
}

async fn leader(api: Shared) -> Answer<Leader> {
    Ok(Json(api.lifecycle.ledger.with(|_| Leader { url: api.url.clone() }).await?))
}

async fn starting(api: Shared, body: Body) -> Answer<()> {
    let run = parse(body).await?;
    Ok(Json(api.lifecycle.ledger.without_waiting(|it| it.note_starting(&run))?))
}

async fn register(api: Shared, body: Body) -> Answer<Admission> {
    let run: Register = parse_body(body, MOST_REGISTRATION_BYTES).await?;
    if reqwest::Url::parse(&run.url).is_err() || !run.url.bytes().all(|c| c.is_ascii_graphic()) {
        return Err(Error::invalid(format!("{:?} is not a URL", run.url)).into());
    }
    let admission = api.registrations.answer(&api.lifecycle.ledger, &run).await?;
    match &admission {
        Admission::Admitted { attach, .. } => {
            api.lifecycle.metrics.registrations.inc();
            let tenants = run.holding.len() + attach.len();
            tracing::info!(server = %run.server, url = run.url, tenants, "registered");
        }
        Admission::Refused { why } => {
            tracing::info!(server = %run.server, url = run.url, "not registered: {why}");
        }
    }
    Ok(Json(admission))
}

/// A slow save must not let leases lapse, and a renewal names only generations that are saved.
async fn heartbeat(api: Shared, body: Body) -> Answer<HeartbeatReply> {
    let heartbeat = parse(body).await?;
    let (ledger, mut limit) = (&api.lifecycle.ledger, api.renews_until.clone());
    let reply = ledger.without_waiting(|it| it.heartbeat(&heartbeat, Instant::now()))?;
    // A lone controller that has been paused may have been replaced meanwhile.
    let may_renew = limit.wait_for(|until| until.is_none_or(|until| Instant::now() < until));
    ledger.until_closed(may_renew).await?.map_err(Error::unavailable)?;
    Ok(Json(reply))
}

async fn cluster(api: Shared) -> Answer<ClusterInfo> {
    Ok(Json(api.lifecycle.ledger.with(|it| it.roster().headroom(Instant::now())).await?))
}

async fn servers(api: Shared) -> Answer<Vec<ServerInfo>> {
    let servers = api.lifecycle.ledger.with(|placement| placement.servers(Instant::now()));
    Ok(Json(servers.await?))
}

async fn moves(api: Shared, uri: Uri) -> Answer<Moves> {
    let Query(query) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    Ok(Json(api.lifecycle.ledger.with(|placement| placement.moves(&query)).await?))
}

async fn redirect(
    api: Shared,
    Extension(grant): Extension<Grant>,
    Named(name): Named,
    uri: Uri,
    body: Body,
) -> Result<Response, Refusal> {
    discard(body).await;
    let location = locate(&api.lifecycle, &name, grant.subject, &uri).await?;
    api.lifecycle.metrics.redirects.inc();
    Ok(moved_to(location))
}

pub(crate) fn moved_to(location: String) -> Response {
    let moved = Refusal::from(Error::moved(format!("follow the redirect (curl -L) to {location}")));
    ([(LOCATION, location)], moved).into_response()
}

/// A client that is answered while it still sends may see a broken pipe, and not the answer.
pub(crate) async fn discard(body: Body) {
    let mut body = body.into_data_stream();
    while let Some(Ok(_)) = body.next().await {}
}

async fn unknown(method: Method, uri: Uri) -> Refusal {
    Refusal::from(Error::invalid(format!("the controller has no {method} {}", uri.path())))
}

async fn parse<T: DeserializeOwned>(body: Body) -> Result<T, Error> {
    parse_body(body, MOST_BODY_BYTES).await
}
