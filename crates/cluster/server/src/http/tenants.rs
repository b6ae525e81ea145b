//! What users ask of a tenant over HTTP.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::header::{HOST, LOCATION};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidewell_auth::{Grant, Scope, Subject, highest_lsn_for_writer};
use tidewell_engine::{Progress, Tenant};
use tidewell_protocol::http::{
    DEFAULT_WAIT_MS, Flush, JsonChangedPages, JsonPart, Lock, LsnAt, LsnAtQuery,
    MAX_LOG_BODY_BYTES, MarkBefore, MarkBeforeQuery, PageQuery, PinQuery, PinnedIndex,
    RaiseHorizon, RouteAnswer, TargetQuery, TenantState, TenantUsage, VersionQuery,
};
use tidewell_protocol::json_log::EncodedAppend;
use tidewell_protocol::serving::{Named, Refusal, SMALL_BODY_BYTES, parse_body, read_body};
use tidewell_types::{
    Error, ErrorCode, Lsn, Mark, PAGE_BYTES, PageNo, Part, TenantName, end_of_second_ms,
};
use tokio::time::{Instant, timeout};

use super::offload::run_json_work;
use crate::server::Server;

/// How long anything but a read may wait for room or for the store, unless the request says.
const DEFAULT_WRITE_WAIT_MS: u32 = 20_000;

type Answer = Result<Json<TenantState>, Refusal>;

/// The tenant that a request names. It is looked for only after the body has been read, since a
/// client that is refused while it still sends may not see the answer.
pub struct Asked {
    pub server: Arc<Server>,
    name: TenantName,
    target: TargetQuery,
    subject: Subject,
    wait_ms: Option<u32>,
}

impl FromRequestParts<Arc<Server>> for Asked {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Refusal> {
        #[derive(Deserialize)]
        struct Wait {
            wait_ms: Option<u32>,
        }
        let Named(name) = Named::from_request_parts(parts, server).await?;
        let (target, Wait { wait_ms }) = (query(&parts.uri)?, query(&parts.uri)?);
        let subject = parts.extensions.get::<Grant>().map(|it| it.subject).unwrap_or_default();
        Ok(Asked { server: server.clone(), name, target, subject, wait_ms })
    }
}

impl Asked {
    fn wait(&self, default_ms: u32) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(default_ms).into())
    }

    pub async fn find(&self) -> Result<Tenant, Error> {
        let TargetQuery { incarnation, generation } = self.target;
        let wait = self.wait(DEFAULT_WAIT_MS);
        self.server
            .find(&self.name, incarnation, generation, self.subject, Instant::now(), wait)
            .await
    }

    /// The tenant, and how much of the request's wait is left once it has been found.
    pub async fn find_with_wait(&self, default_ms: u32) -> Result<(Tenant, Duration), Error> {
        let began = Instant::now();
        let tenant = self.find().await?;
        Ok((tenant, self.wait(default_ms).saturating_sub(began.elapsed())))
    }

    /// As [`Asked::run`], for a writer's request, which counts in the tenant's usage.
    async fn run_for_writer<Work>(self, work: impl FnOnce(Tenant, Duration) -> Work) -> Answer
    where
        Work: Future<Output = Result<Option<Progress>, Error>>,
    {
        self.run(|tenant, wait| {
            tenant.count_request();
            work(tenant, wait)
        })
        .await
    }

    /// Does `work` with the tenant and the time that it may wait, and answers with its state.
    async fn run<Work>(self, work: impl FnOnce(Tenant, Duration) -> Work) -> Answer
    where
        Work: Future<Output = Result<Option<Progress>, Error>>,
    {
        let (tenant, wait) = self.find_with_wait(DEFAULT_WRITE_WAIT_MS).await?;
        match work(tenant.clone(), wait).await {
            Ok(progress) => Ok(Json(self.state(&tenant, progress))),
            Err(error) => {
                let mut refusal = Refusal::from(error);
                if refusal.0.code == ErrorCode::Conflict {
                    refusal.0.state = Some(self.state(&tenant, None));
                }
                Err(refusal)
            }
        }
    }

    fn state(&self, tenant: &Tenant, progress: Option<Progress>) -> TenantState {
        let Progress { ingested, durable, horizon } = progress.unwrap_or_else(|| tenant.progress());
        let index = tenant.index();
        TenantState {
            tenant: self.name.clone(),
            tenant_id: Some(tenant.token_rule().id),
            server: self.server.config.id,
            incarnation: tenant.incarnation(),
            version: index.version(),
            generation: tenant.generation(),
            ingested_lsn: ingested.lsn,
            digest: ingested.digest,
            durable_lsn: durable.lsn,
            durable_digest: durable.digest,
            horizon_lsn: horizon,
            inherited_lsn: index.inherited_lsn(),
            undurable_bytes: tenant.undurable_bytes(),
            throttled_by: tenant.throttled_by(),
            part_digest: None,
            layers: index.map().layer_count() as u64,
            layer_bytes: index.map().bytes(),
            settings: index.settings(),
            source: tenant.source().map(Box::new),
        }
    }
}

pub fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Error> {
    Query::try_from_uri(uri).map(|Query(query)| query).map_err(Error::invalid)
}

/// The page and the position that a read names.
pub fn page_at(page: &str, uri: &Uri) -> Result<(PageNo, Lsn), Error> {
    let page = page.parse().map_err(|_| Error::invalid("a page number is a u64"))?;
    Ok((page, query::<PageQuery>(uri)?.lsn))
}

pub async fn changed_pages(asked: Asked, uri: Uri) -> Result<Json<JsonChangedPages>, Refusal> {
    let stretch = query(&uri)?;
    let (tenant, wait) = asked.find_with_wait(DEFAULT_WAIT_MS).await?;
    tenant.count_request();
    Ok(Json(tenant.changed_pages(stretch, wait).await?.into()))
}

/// Waits for a commit, which may land although the store is slow or the attachment ends.
async fn committed<T>(
    wait: Duration,
    commit: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    match timeout(wait, commit).await {
        Err(_) => Err(Error::unavailable("the store has not confirmed the change yet")),
        Ok(Err(ended)) if ended.code == ErrorCode::Moved => Err(ended.in_doubt()),
        Ok(outcome) => outcome,
    }
}

/// The same for a request that is answered with the tenant's state.
async fn commit(
    wait: Duration,
    commit: impl Future<Output = Result<(), Error>>,
) -> Result<Option<Progress>, Error> {
    committed(wait, commit).await.map(|()| None)
}

pub async fn show(asked: Asked) -> Answer {
    asked.run(async |_, _| Ok(None)).await
}

pub async fn usage(asked: Asked) -> Result<Json<TenantUsage>, Refusal> {
    Ok(Json(asked.find().await?.usage().await?))
}

/// Where this server has lately handed the tenant over to, for a client that can reach no controller.
pub async fn successor(asked: Asked) -> Result<Json<RouteAnswer>, Refusal> {
    let unknown = || Error::unavailable(format!("only a controller knows where {} is", asked.name));
    let (route, token_rule) = asked.server.host.successor_of(&asked.name).ok_or_else(unknown)?;
    asked.subject.check(&asked.name, token_rule)?;
    Ok(Json(RouteAnswer {
        route,
        unconfirmed: true,
        tenant_id: None,
        storeless: false,
        lone: false,
    }))
}

pub async fn save_usage(asked: Asked) -> Result<Json<TenantUsage>, Refusal> {
    let (tenant, wait) = asked.find_with_wait(DEFAULT_WRITE_WAIT_MS).await?;
    tenant.flush(None, wait).await?;
    commit(wait, tenant.save_usage()).await?;
    Ok(Json(tenant.usage().await?))
}

pub async fn read(
    asked: Asked,
    Path((_, page)): Path<(String, String)>,
    uri: Uri,
) -> Result<Vec<u8>, Refusal> {
    let (page, lsn) = page_at(&page, &uri)?;
    let mut contents = Box::new([0; PAGE_BYTES]);
    let (tenant, wait) = asked.find_with_wait(DEFAULT_WAIT_MS).await?;
    tenant.read(lsn, &mut [(page, &mut contents, false)], wait).await?;
    Ok(contents.to_vec())
}

pub async fn append(asked: Asked, Extension(scope): Extension<Scope>, body: Body) -> Answer {
    let body = read_body(body, MAX_LOG_BODY_BYTES).await?;
    let EncodedAppend { prev_lsn, prev_digest, end_digest, part, entries: encoded } =
        run_json_work(body.bytes(), move || body.parse()).await?;
    // Or a repeat of an append that was applied would pass for garbled, and not for a conflict.
    if end_digest.is_some() && prev_digest.is_none() {
        return Err(Error::invalid("an append with end_digest needs prev_digest too").into());
    }
    let highest = match scope {
        Scope::Admin => Lsn(u64::MAX),
        _ => highest_lsn_for_writer(prev_lsn, encoded.len()),
    };
    if let Some(JsonPart { number, after, last }) = part {
        let needs = |what| Error::invalid(format!("part {number} of an entry needs {what}"));
        let previous =
            Mark { lsn: prev_lsn, digest: prev_digest.ok_or_else(|| needs("prev_digest"))? };
        let after = after.or(prev_digest.filter(|_| number == 0)).ok_or_else(|| needs("after"))?;
        let (part, mut part_digest) = (Part { number, after, is_last: last }, None);
        let take = async |tenant: Tenant, wait| {
            let (progress, digest) = tenant
                .append_part(highest, previous, part, end_digest, encoded.into(), wait)
                .await?;
            part_digest = Some(digest);
            Ok(Some(progress))
        };
        let Json(state) = asked.run_for_writer(take).await?;
        return Ok(Json(TenantState { part_digest, ..state }));
    }
    asked
        .run_for_writer(async |tenant, wait| {
            tenant
                .append_up_to(highest, prev_lsn, prev_digest, end_digest, encoded.into(), wait)
                .await
                .map(Some)
        })
        .await
}

pub async fn flush(asked: Asked, body: Body) -> Answer {
    let through = match parse_body(body, SMALL_BODY_BYTES).await? {
        Flush { lsn: Some(lsn), digest: Some(digest) } => Some(Mark { lsn, digest }),
        Flush { lsn: None, digest: None } => None,
        _ => return Err(Error::invalid("a flush names both lsn and digest, or neither").into()),
    };
    asked.run_for_writer(async |tenant, wait| tenant.flush(through, wait).await.map(Some)).await
}

pub async fn lock(asked: Asked, body: Body) -> Answer {
    let Lock { writer, hold_ms, patience_ms } = parse_body(body, SMALL_BODY_BYTES).await?;
    let [hold, patience] =
        [hold_ms, patience_ms.unwrap_or(0)].map(|ms| Duration::from_millis(ms.into()));
    asked
        .run_for_writer(async |tenant, wait| {
            tenant.lock(writer, hold, patience, wait).await.map(Some)
        })
        .await
}

pub async fn compact(asked: Asked) -> Answer {
    asked.run(async |tenant, wait| tenant.compact(wait).await.map(|()| None)).await
}

pub async fn evict(asked: Asked) -> Answer {
    let evict = async |tenant: Tenant, _| {
        tenant.evict().await;
        Ok(None)
    };
    asked.run(evict).await
}

pub async fn sweep(asked: Asked) -> Answer {
    asked.run(async |tenant, _| tenant.sweep().await.map(|_| None)).await
}

pub async fn pin(asked: Asked, uri: Uri) -> Result<Json<PinnedIndex>, Refusal> {
    let PinQuery { nonce } = query(&uri)?;
    let (tenant, wait) = asked.find_with_wait(DEFAULT_WRITE_WAIT_MS).await?;
    Ok(Json(PinnedIndex { index: committed(wait, tenant.pin(nonce)).await? }))
}

pub async fn unpin(asked: Asked, body: Body) -> Answer {
    let PinnedIndex { index } = parse_body(body, SMALL_BODY_BYTES).await?;
    asked.run(async |tenant, wait| commit(wait, tenant.unpin(index)).await).await
}

/// A request that names no incarnation may have been meant for an earlier tenant of the name. It is
/// redirected to one that names the present tenant, so it takes effect only if its sender is still waiting.
pub async fn raise_horizon(
    asked: Asked,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let RaiseHorizon { lsn } = parse_body(body, SMALL_BODY_BYTES).await?;
    if asked.target.incarnation.is_none() {
        let present = asked.find().await?.incarnation();
        return Ok(redirect_with(&asked.server, &headers, &uri, "incarnation", present));
    }
    let raise = async |tenant: Tenant, wait| commit(wait, tenant.raise_horizon(lsn, wait)).await;
    Ok(asked.run(raise).await?.into_response())
}

/// A request that names no version may have been delayed past a later one (rule 16). It is redirected
/// to one that names the present version, so it takes effect only if its sender is still waiting.
pub async fn configure(
    asked: Asked,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let body = read_body(body, SMALL_BODY_BYTES).await?;
    // No body would count as the defaults, whose retention may be shorter than the tenant's.
    if !body.is_object() {
        return Err(Error::invalid("the body must be a JSON object with the new settings").into());
    }
    let settings = body.parse()?;
    let VersionQuery { version } = query(&uri)?;
    if version.is_none() {
        let present = asked.find().await?.index().version();
        return Ok(redirect_with(&asked.server, &headers, &uri, "version", present));
    }
    let configure =
        async |tenant: Tenant, wait| commit(wait, tenant.configure(settings, version)).await;
    Ok(asked.run(configure).await?.into_response())
}

/// Redirects a request to this server again, with `value` for the parameter `key`.
fn redirect_with(
    server: &Server,
    headers: &HeaderMap,
    uri: &Uri,
    key: &str,
    value: impl Display,
) -> Response {
    let mut location = format!("{}{}?", own_url(server, headers), uri.path());
    let pairs = uri.query().unwrap_or("").split('&');
    let kept = pairs.filter(|it| !it.is_empty() && it.split('=').next() != Some(key));
    location.extend(kept.flat_map(|it| [it, "&"]));
    location += &format!("{key}={value}");
    let moved = Refusal::from(Error::moved(format!("follow the redirect (curl -L) to {location}")));
    ([(LOCATION, location)], moved).into_response()
}

/// Where the sender of a request reaches this server. Empty if that is not known.
fn own_url(server: &Server, headers: &HeaderMap) -> String {
    if let Some(advertised) = &server.config.advertise_url {
        return advertised.trim_end_matches('/').to_owned();
    }
    let scheme = if server.config.access.tls_cert.is_some() { "https" } else { "http" };
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    host.map(|host| format!("{scheme}://{host}")).unwrap_or_default()
}

pub async fn lsn_at(asked: Asked, uri: Uri) -> Result<Json<LsnAt>, Refusal> {
    let unix_ms = match query(&uri)? {
        LsnAtQuery { unix_ms: Some(unix_ms), unix_seconds: None } => unix_ms,
        LsnAtQuery { unix_ms: None, unix_seconds: Some(seconds) } => end_of_second_ms(seconds),
        _ => return Err(Error::invalid("give either unix_ms or unix_seconds").into()),
    };
    let tenant = asked.find().await?;
    let found = tenant.lsn_at(unix_ms).await?;
    Ok(Json(LsnAt { lsn: found.lsn, generation: tenant.generation(), exact: found.is_exact }))
}

pub async fn mark_before(asked: Asked, uri: Uri) -> Result<Json<MarkBefore>, Refusal> {
    let MarkBeforeQuery { lsn } = query(&uri)?;
    let Mark { lsn, digest } = asked.find().await?.mark_before(lsn);
    Ok(Json(MarkBefore { lsn, digest }))
}
