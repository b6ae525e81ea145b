//! The paths that branch, delete, undelete and restore a tenant.
//!
//! A request that names no version may have been delayed past the tenant that its sender meant. It
//! is redirected to one that names the present version, so it acts only if its sender is still waiting.

use axum::Json;
use axum::body::Body;
use axum::extract::Query;
use axum::http::header::HOST;
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use tidewell_protocol::control::RestoreSource;
use tidewell_protocol::http::{
    BranchInfo, DeleteQuery, Deleted, DeletedTenant, NameVersion, Precondition, Restore,
    RestoreTarget, TenantState, Undelete, VersionQuery,
};
use tidewell_protocol::serving::{Named, Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, TenantName};
use tokio::time::Instant;

use super::moved_to;
use super::state::{Answer, Api, Shared};
use crate::changes::Changed;
use crate::tenant::{Expected, Request};

pub(super) async fn deleted_tenants(api: Shared) -> Answer<Vec<DeletedTenant>> {
    Ok(Json(api.lifecycle.ledger.with(|placement| placement.deleted_tenants()).await?))
}

pub(super) async fn branch(api: Shared, Named(name): Named, body: Body) -> Answer<TenantState> {
    Ok(Json(api.lifecycle.branch(&name, &parse_body(body, SMALL_BODY_BYTES).await?).await?))
}

pub(super) async fn branches(api: Shared) -> Answer<Vec<BranchInfo>> {
    Ok(Json(api.lifecycle.branches().await?))
}

pub(super) async fn version(api: Shared, Named(name): Named) -> Answer<NameVersion> {
    // During a job it is what the job has named, so that a user who has lost that can still wait.
    let running = api.lifecycle.ledger.with(|it| Some(it.tenant(&name)?.job()?.expected.clone()));
    let running = running.await?.filter(|expected| *expected != Expected::Any);
    let is_changing = running.is_some();
    let expected = match running {
        Some(expected) => expected,
        None => api.lifecycle.expectation(&name).await?,
    };
    Ok(Json(NameVersion { precondition: precondition(expected), is_changing }))
}

pub(super) async fn delete(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let Query(query) = Query::<DeleteQuery>::try_from_uri(&uri).map_err(Error::invalid)?;
    let request = Request::Delete {
        incarnation: query.incarnation,
        purge: query.purge == Some(true),
        force: query.force == Some(true),
    };
    change(&api, name, &request, expected(query.version, query.etag), &uri, &headers).await
}

pub(super) async fn undelete(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let Undelete { index } = parse_body(body, SMALL_BODY_BYTES).await?;
    let Query(VersionQuery { version }) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    change(&api, name, &Request::Undelete { index }, expected(version, None), &uri, &headers).await
}

pub(super) async fn restore(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let restore: Restore = parse_body(body, SMALL_BODY_BYTES).await?;
    let Query(Precondition { version, etag }) =
        Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let source = match restore.target()? {
        RestoreTarget::Source(source) => source,
        // The version in the request is older than this answer, so both are of one incarnation.
        RestoreTarget::Point(point) => {
            let deadline = Instant::now() + api.lifecycle.timing.operation;
            RestoreSource::Position(api.lifecycle.locate(&name, None, point, deadline).await?.lsn)
        }
    };
    let request = Request::Restore { source, force: restore.force };
    change(&api, name, &request, expected(version, etag), &uri, &headers).await
}

async fn change(
    api: &Api,
    name: TenantName,
    request: &Request,
    named: Option<Expected>,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<Response, Refusal> {
    let lifecycle = &api.lifecycle;
    let deadline = Instant::now() + lifecycle.timing.operation;
    Ok(match lifecycle.change(&name, request, named.as_ref(), deadline).await? {
        Changed::MustName(present) => moved_to(url_naming(present, api, uri, headers)),
        Changed::Done(retirement) if matches!(request, Request::Delete { .. }) => {
            let retired_lsn = retirement.map(|it| it.lsn);
            let expires_unix_ms = retirement.map(|it| it.expires_unix_ms);
            Json(Deleted { tenant: name, deleted: true, retired_lsn, expires_unix_ms })
                .into_response()
        }
        Changed::Done(_) => {
            Json(lifecycle.state_once_served(&name, deadline).await?).into_response()
        }
    })
}

fn expected(version: Option<u64>, etag: Option<String>) -> Option<Expected> {
    etag.map(Expected::Corrupt).or(version.map(Expected::Version))
}

fn precondition(expected: Expected) -> Precondition {
    match expected {
        Expected::Any => Precondition::default(),
        Expected::Version(version) => Precondition { version: Some(version), etag: None },
        Expected::Corrupt(etag) => Precondition { version: None, etag: Some(etag) },
    }
}

/// The request's own URL, naming `present`. The sender has reached this host, and sends its token
/// to no other.
fn url_naming(present: Expected, api: &Api, uri: &Uri, headers: &HeaderMap) -> String {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    let mut url = match api.url.split_once("://").zip(host) {
        Some(((scheme, _), host)) => format!("{scheme}://{host}{}?", uri.path()),
        None => format!("{}{}?", api.url, uri.path()),
    };
    let pairs = uri.query().unwrap_or("").split('&');
    let kept =
        pairs.filter(|pair| !matches!(pair.split('=').next(), Some("" | "version" | "etag")));
    url.extend(kept.flat_map(|pair| [pair, "&"]));
    url + &precondition(present).to_query()
}
