//! The paths that create, branch, reset, move, delete, undelete and restore a tenant.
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
    DeleteQuery, Deleted, MigrateQuery, NameVersion, NameVersionQuery, Precondition, Restore,
    RestoreTarget, Undelete, VersionQuery,
};
use tidewell_protocol::serving::{Named, Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, TenantName};
use tokio::time::Instant;

use super::state::{Answer, Api, Shared};
use super::{moved_to, parse};
use crate::changes::Changed;
use crate::lifecycle::Created;
use crate::placement::Ticketed;
use crate::tenant::{Expected, Request};

pub(super) async fn create(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let request = parse(body).await?;
    let Query(named) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    Ok(answer_creation(api.lifecycle.create(&name, &request, named).await?, &api, &uri, &headers))
}

pub(super) async fn branch(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let request = parse_body(body, SMALL_BODY_BYTES).await?;
    let Query(named) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    Ok(answer_creation(api.lifecycle.branch(&name, &request, named).await?, &api, &uri, &headers))
}

fn answer_creation(created: Created, api: &Api, uri: &Uri, headers: &HeaderMap) -> Response {
    match created {
        Created::Exists(state) => Json(state).into_response(),
        Created::MustName(it) => moved_to(url_naming(&it.to_query(), api, uri, headers)),
    }
}

/// A move leaves the version as it is, so it names the incarnation and the generation instead.
pub(super) async fn migrate(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let request = parse(body).await?;
    let Query(named) = Query::<MigrateQuery>::try_from_uri(&uri).map_err(Error::invalid)?;
    let deadline = Instant::now() + api.lifecycle.timing.hold;
    let present = api.lifecycle.wait_for_tenant(&name, deadline, |placement| {
        let tenant = placement.tenant(&name).filter(|it| it.is_movable());
        let present = tenant.and_then(|it| Some((it.incarnation()?, it.generation())));
        if let (Some(_), Some(meant)) = (present, named.incarnation) {
            placement.check_incarnation(&name, meant)?;
        }
        Ok(present)
    });
    let (incarnation, generation) = present.await?;
    let is_current = named.incarnation.is_some() && named.generation == Some(generation);
    let (subject, shown) = (Ticketed::Move(&name), named.ticket.filter(|_| is_current));
    if let Err(ticket) =
        api.lifecycle.ledger.without_waiting(|it| it.tickets.redeem(subject, shown))?
    {
        let query = format!("incarnation={incarnation}&generation={generation}&ticket={ticket}");
        return Ok(moved_to(url_naming(&query, &api, &uri, &headers)));
    }
    Ok(Json(api.lifecycle.migrate(&name, incarnation, &request).await?).into_response())
}

pub(super) async fn version(api: Shared, Named(name): Named, uri: Uri) -> Answer<NameVersion> {
    let Query(NameVersionQuery { for_creation, for_restore }) =
        Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let cluster = api.cluster;
    let creation = Ticketed::Creation(&name);
    let ticket = Some(api.lifecycle.ledger.without_waiting(|it| it.tickets.present(creation))?);
    let ticket = ticket.filter(|_| for_creation == Some(true));
    if for_creation == Some(true)
        && api.lifecycle.ledger.with(|it| it.settled_route(&name).is_some()).await?
    {
        return Ok(Json(NameVersion {
            precondition: precondition(Expected::Version(0)),
            is_changing: false,
            cluster,
            ticket,
        }));
    }
    // A new request that named such a job's version would pass for its repeat. But the sender of a restore
    // from a backup asks here whether the copying goes on.
    let may_wait = |it: &Request| for_restore == Some(true) || !it.copies_a_backup();
    api.lifecycle.outwait_job(&name, |it| it.depends_on_its_time() && may_wait(it)).await?;
    // During a job it is what the job has named, so that a user who has lost that can still wait.
    let running = api.lifecycle.ledger.with(|it| it.tenant(&name)?.job().cloned());
    let running = running.await?.filter(|job| !job.is_creation()).map(|job| job.expected);
    let is_changing = running.is_some();
    let expected = match running {
        Some(expected) => expected,
        None => api.lifecycle.expectation(&name).await?,
    };
    Ok(Json(NameVersion { precondition: precondition(expected), is_changing, cluster, ticket }))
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

pub(super) async fn reset(
    api: Shared,
    Named(name): Named,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let reset = parse_body(body, SMALL_BODY_BYTES).await?;
    let Query(VersionQuery { version }) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let request = api.lifecycle.reset_request(&name, reset).await?;
    change(&api, name, &request, expected(version, None), &uri, &headers).await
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
    let named = expected(version, etag);
    let source = match restore.target()? {
        RestoreTarget::Source(source) => source,
        // The version in the request is older than this answer, so both are of one incarnation.
        RestoreTarget::Point(point) => {
            let deadline = Instant::now() + api.lifecycle.timing.operation;
            let located = api.lifecycle.locate(&name, None, point, deadline).await;
            // What another version lacks says nothing of the one that the request names.
            if let (Err(why), Some(named)) = (&located, &named)
                && !why.code.is_retryable()
                && let Expected::Version(present) = api.lifecycle.expectation(&name).await?
            {
                named.check(&name, present)?;
            }
            RestoreSource::Position(located?.lsn)
        }
    };
    let request = Request::Restore { source, force: restore.force };
    change(&api, name, &request, named, &uri, &headers).await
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
        Changed::MustName(present) => {
            moved_to(url_naming(&precondition(present).to_query(), api, uri, headers))
        }
        Changed::Done(retirement) if matches!(request, Request::Delete { .. }) => {
            let retired_lsn = retirement.map(|it| it.lsn);
            let expires_unix_ms = retirement.map(|it| it.expires_unix_ms);
            Json(Deleted { tenant: name, deleted: true, retired_lsn, expires_unix_ms })
                .into_response()
        }
        Changed::Done(_) => {
            let lost = |why| Error::unavailable(format!("the change was made, but then: {why}"));
            Json(lifecycle.state_once_served(&name, deadline).await.map_err(lost)?).into_response()
        }
    })
}

fn expected(version: Option<u64>, etag: Option<String>) -> Option<Expected> {
    etag.map(Expected::Corrupt).or(version.map(Expected::Version))
}

fn precondition(expected: Expected) -> Precondition {
    match expected {
        Expected::Version(version) => Precondition { version: Some(version), etag: None },
        Expected::Corrupt(etag) => Precondition { version: None, etag: Some(etag) },
    }
}

/// The request's own URL, with the parameters in `present`. The sender has reached this host, and
/// sends its token to no other.
pub(super) fn url_naming(present: &str, api: &Api, uri: &Uri, headers: &HeaderMap) -> String {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    let mut url = match api.url.split_once("://").zip(host) {
        Some(((scheme, _), host)) => format!("{scheme}://{host}{}?", uri.path()),
        None => format!("{}{}?", api.url, uri.path()),
    };
    let pairs = uri.query().unwrap_or("").split('&');
    let is_replaced = |key: &str| {
        matches!(key, "" | "version" | "etag")
            || present.split('&').any(|pair| pair.split('=').next() == Some(key))
    };
    let kept = pairs.filter(|pair| !pair.split('=').next().is_some_and(is_replaced));
    url.extend(kept.flat_map(|pair| [pair, "&"]));
    url + present
}
