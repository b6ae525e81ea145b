//! The leader's HTTP paths. Every refusal, of a bad path, name or body too, is a JSON error.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::{HOST, LOCATION};
use axum::http::{HeaderMap, Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post, put};
use axum::{Extension, Json, Router};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tidewell_auth::Scope;
use tidewell_auth::serving::forbidden;
use tidewell_protocol::bucket::{Admission, Objection, Registration};
use tidewell_protocol::control::{
    Assignments, FLOORS_PATH, HEARTBEAT_PATH, HeartbeatReply, REGISTER_PATH, RENEW_LEASES_PATH,
    Renewal,
};
use tidewell_protocol::http::{
    AcceptQuery, DeleteQuery, Deleted, Leader, Located, Removed, Route, RouteAnswer, RoutesQuery,
    ServerInfo, TenantState,
};
use tidewell_protocol::serving::{Named, Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, ServerId, TenantName};
use tokio::time::Instant;

use crate::console;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;
use crate::placement::{Sighting, no_such_tenant};
use crate::redirect::locate;
use crate::tickets::Tickets;

/// Enough to ask for the routes of 100,000 tenants with the longest names.
const MOST_BODY_BYTES: usize = 8 << 20;

pub(crate) struct Api {
    /// The base URL of this controller.
    pub(crate) url: String,
    pub(crate) lifecycle: Arc<Lifecycle>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) tickets: Tickets,
}

type Shared = State<Arc<Api>>;
type Numbered = Result<Path<ServerId>, PathRejection>;
type Missed = Result<Query<RoutesQuery>, QueryRejection>;
type Answer<T> = Result<Json<T>, Refusal>;

pub(crate) fn router(api: Api) -> Router {
    Router::new()
        .route("/readyz", get(ready))
        .route("/v1/leader", get(leader))
        .route(REGISTER_PATH, post(register))
        .route(HEARTBEAT_PATH, post(heartbeat))
        .route(FLOORS_PATH, post(floors))
        .route(RENEW_LEASES_PATH, post(renew_leases))
        .route("/v1/servers", get(servers))
        .route("/v1/servers/{server}", axum::routing::delete(remove))
        .route("/v1/servers/{server}/drain", post(drain))
        .route("/v1/servers/{server}/fill", post(fill))
        .route("/v1/routes", post(routes))
        .route("/v1/tenants", get(tenants))
        .route("/v1/tenants/{tenant}", put(create).delete(delete).get(redirect))
        .route("/v1/tenants/{tenant}/route", get(route))
        .route("/v1/tenants/{tenant}/migrate", post(migrate))
        .route("/v1/tenants/{tenant}/accept-rollback", post(accept_rollback))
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

async fn register(api: Shared, body: Body) -> Answer<Admission> {
    let registration: Registration = parse(body).await?;
    let run = &registration.run;
    if reqwest::Url::parse(&run.url).is_err() || !run.url.bytes().all(|c| c.is_ascii_graphic()) {
        return Err(Error::invalid(format!("{:?} is not a URL", run.url)).into());
    }
    let Lifecycle { ledger, servers, .. } = &*api.lifecycle;
    let mut sighting = Sighting::Unknown;
    if let Some(report) = &registration.bucket
        && let Some(challenge) = report.challenge
    {
        let witnesses = ledger.with(|it| it.witnesses_for(report)).await?;
        sighting = servers.find_challenge(&witnesses, challenge).await;
    }
    let admission = ledger.with(|it| it.admit(&registration, sighting, Instant::now()));
    let admission = admission.await??;
    match &admission {
        Admission::Admitted(Assignments { tenants }) => {
            api.metrics.registrations.inc();
            tracing::info!(server = %run.server, url = run.url, tenants = tenants.len(), "registered");
        }
        Admission::Withheld(Objection::Wrong { why }) => {
            tracing::info!(server = %run.server, url = run.url, "not registered: {why}");
        }
        Admission::Withheld(_) => {}
    }
    Ok(Json(admission))
}

async fn heartbeat(api: Shared, body: Body) -> Answer<HeartbeatReply> {
    let heartbeat = parse(body).await?;
    let ledger = &api.lifecycle.ledger;
    let reply = ledger.with(|placement| {
        let unconfirmed = placement.unconfirmed_count();
        let reply = placement.heartbeat(&heartbeat, Instant::now());
        if placement.unconfirmed_count() < unconfirmed {
            ledger.wake_everybody();
        }
        reply
    });
    Ok(Json(reply.await?))
}

async fn floors(api: Shared, body: Body) -> Answer<bool> {
    let report = parse(body).await?;
    Ok(Json(api.lifecycle.ledger.with(|it| it.note_floors(&report, Instant::now())).await?))
}

async fn renew_leases(api: Shared, body: Body) -> Answer<Renewal> {
    let request = parse(body).await?;
    Ok(Json(api.lifecycle.ledger.with(|placement| placement.renew_leases(&request)).await?))
}

async fn servers(api: Shared) -> Answer<Vec<ServerInfo>> {
    let servers =
        api.lifecycle.ledger.with(|placement| placement.roster().describe(Instant::now()));
    Ok(Json(servers.await?))
}

async fn drain(api: Shared, server: Numbered) -> Answer<ServerInfo> {
    Ok(Json(api.lifecycle.drain(number(server)?).await?))
}

async fn fill(api: Shared, server: Numbered) -> Answer<ServerInfo> {
    Ok(Json(api.lifecycle.fill(number(server)?).await?))
}

async fn remove(api: Shared, server: Numbered) -> Answer<Removed> {
    let server = number(server)?;
    api.lifecycle.remove(server).await?;
    Ok(Json(Removed { server, removed: true }))
}

fn number(server: Numbered) -> Result<ServerId, Error> {
    server.map(|Path(server)| server).map_err(Error::invalid)
}

async fn tenants(api: Shared) -> Answer<Vec<Route>> {
    Ok(Json(api.lifecycle.ledger.with(|placement| placement.routes()).await?))
}

/// It holds up no name for the sake of another.
async fn routes(
    api: Shared,
    Extension(scope): Extension<Scope>,
    query: Missed,
    body: Body,
) -> Result<Response, Refusal> {
    // A tenant has one name to ask for, and must not get a huge answer by repeating it.
    let most_bytes = if scope == Scope::Admin { MOST_BODY_BYTES } else { SMALL_BODY_BYTES };
    let mut names: Vec<TenantName> = parse_body(body, most_bytes).await?;
    let query = query.map_err(Error::invalid)?;
    query.check(&names)?;
    names.dedup();
    if let Err(error) = names.iter().try_for_each(|name| scope.allows(&Scope::Read(name.clone()))) {
        return Ok(forbidden(error));
    }
    let missed = query.servers()?;
    let located = api.lifecycle.ledger.with(|placement| {
        placement.note_misses(&missed, &names, Instant::now());
        let locate = |name| match placement.can_locate(&name) {
            true => placement.answer(&name).map(Located::At),
            false => {
                let corrupt = placement.index_damage(&name).map(|damage| damage.message.clone());
                Some(Located::Undecided { undecided: name, corrupt })
            }
        };
        names.into_iter().filter_map(locate).collect::<Vec<_>>()
    });
    Ok(Json(located.await?).into_response())
}

async fn route(api: Shared, Named(name): Named) -> Answer<RouteAnswer> {
    let Lifecycle { ledger, timing, .. } = &*api.lifecycle;
    let route = ledger.wait_for(&name, Instant::now() + timing.hold, |placement| {
        placement.note_misses(&BTreeSet::new(), slice::from_ref(&name), Instant::now());
        Ok(placement.can_locate(&name).then(|| placement.answer(&name)))
    });
    let route = route.await?;
    Ok(Json(route.ok_or_else(|| no_such_tenant(&name))?))
}

async fn create(api: Shared, Named(name): Named, body: Body) -> Answer<TenantState> {
    Ok(Json(api.lifecycle.create(&name, &parse(body).await?).await?))
}

/// A request that names no incarnation may have been delayed past the tenant that its sender meant.
/// It is redirected to the present one, so it deletes that only if the sender is still waiting.
/// A restored tenant keeps its incarnation, and nobody may know that of a tenant whose index is
/// unreadable. So a request that would delete something also needs a ticket, which a redirect adds.
async fn delete(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let Query(meant) = Query::<DeleteQuery>::try_from_uri(&uri).map_err(Error::invalid)?;
    let force = meant.force == Some(true);
    let (incarnation, ticket) = match meant.incarnation {
        Some(named) => match api.lifecycle.delete(&name, named, force, meant.ticket).await? {
            Some(ticket) => (named, ticket),
            None => return Ok(Json(Deleted { tenant: name, deleted: true }).into_response()),
        },
        None => {
            let present = api.lifecycle.incarnation_to_delete(&name).await?;
            let ticket = api.lifecycle.ledger.with(|it| it.ticket_to_delete(&name, Instant::now()));
            (present, ticket.await??)
        }
    };
    let (base, path) = (url_as_reached(&api, &headers), uri.path());
    let force = if force { "&force=true" } else { "" };
    Ok(moved_to(format!("{base}{path}?incarnation={incarnation}{force}&ticket={ticket}")))
}

/// The sender has reached this host, and sends its token to no other.
fn url_as_reached(api: &Api, headers: &HeaderMap) -> String {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    match api.url.split_once("://").zip(host) {
        Some(((scheme, _), host)) => format!("{scheme}://{host}"),
        None => api.url.clone(),
    }
}

async fn migrate(api: Shared, Named(name): Named, body: Body) -> Answer<TenantState> {
    Ok(Json(api.lifecycle.migrate(&name, &parse(body).await?).await?))
}

/// A delayed request would accept a later rollback than its sender meant. So one without a good ticket
/// is redirected, and takes effect only if the sender is still waiting.
async fn accept_rollback(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let Query(AcceptQuery { ticket }) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let term = api.lifecycle.ledger.with(|placement| placement.term_hash()).await??;
    if let Err(ticket) = api.tickets.redeem(&name, ticket, term) {
        let base = url_as_reached(&api, &headers);
        return Ok(moved_to(format!("{base}{}?ticket={ticket}", uri.path())));
    }
    Ok(match api.lifecycle.accept_rollback(&name).await? {
        Some(state) => Json(state).into_response(),
        None => Json(Deleted { tenant: name, deleted: true }).into_response(),
    })
}

async fn redirect(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    body: Body,
) -> Result<Response, Refusal> {
    discard(body).await;
    let Lifecycle { ledger, timing, .. } = &*api.lifecycle;
    let location = locate(ledger, &name, &uri, timing.hold).await?;
    api.metrics.redirects.inc();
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
