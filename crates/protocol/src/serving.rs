//! What the controller's and the servers' HTTP handlers share, so that both refuse alike.

use std::collections::HashMap;
use std::net::IpAddr;

use axum::Json;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{FromRequestParts, Path};
use axum::http::header::{HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use tidewell_types::{Error, TenantName};

use crate::http::ErrorBody;

/// Enough for any body that is not a list or log.
pub const SMALL_BODY_BYTES: usize = 64 << 10;

/// An error as an HTTP response.
#[derive(Debug)]
pub struct Refusal(pub Box<ErrorBody>);

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        Refusal(Box::new(error.into()))
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.http_status());
        (status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), Json(self.0)).into_response()
    }
}

/// The tenant that a path names as `{tenant}`.
pub struct Named(pub TenantName);

impl<S: Send + Sync> FromRequestParts<S> for Named {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Named, Refusal> {
        let path = Path::<HashMap<String, String>>::from_request_parts(parts, state).await;
        let path = path.map_err(Error::invalid)?;
        Ok(Named(path.get("tenant").map_or("", String::as_str).parse()?))
    }
}

/// Fails if a browser sent the request for a page of another site.
///
/// A process without keys obeys whoever can reach it, and a browser on the same machine or network
/// would lend that reach to any page. Other clients send neither of these headers.
pub fn check_same_origin(headers: &HeaderMap) -> Result<(), Error> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let is_own = |origin: &str| {
        let both = origin.split_once("://").zip(text(HOST.as_str()));
        both.is_some_and(|((_, origin), host)| origin.eq_ignore_ascii_case(host))
    };
    // A GET for an image or a link has no `Origin`. "none" is an address that the user entered.
    let is_own_site = matches!(text("sec-fetch-site"), None | Some("same-origin" | "none"));
    match is_own_site && text(ORIGIN.as_str()).is_none_or(is_own) {
        true => Ok(()),
        false => Err(Error::unauthorized("a page of another site may not make this request")),
    }
}

/// Fails if the request's `Host` is a name that a stranger could own, and not one of `allowed`.
///
/// A page can make its own name resolve to this process (DNS rebinding), and is then of the same
/// origin. No stranger can do that with an IP address, a name under `localhost`, or a name without
/// a dot.
pub fn check_host(headers: &HeaderMap, allowed: &[String]) -> Result<(), Error> {
    let Some(header) = headers.get(HOST) else { return Ok(()) };
    let is_safe = |authority: Authority| {
        let host = authority.host().to_ascii_lowercase();
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || !host.contains('.')
            || host.ends_with(".localhost")
            || allowed.iter().any(|name| name.eq_ignore_ascii_case(&host))
    };
    match Authority::try_from(header.as_bytes()).is_ok_and(is_safe) {
        true => Ok(()),
        false => Err(Error::unauthorized(format!("{header:?} is not one of the allowed hosts"))),
    }
}

/// A body that is metered fails with a refusal of its own, which may be one to retry.
fn unreadable(why: &(dyn std::error::Error + 'static)) -> Error {
    let mut causes = std::iter::successors(Some(why), |cause| cause.source());
    let refusal = causes.find_map(|cause| cause.downcast_ref::<Error>().cloned());
    refusal.unwrap_or_else(|| Error::invalid(format!("the body cannot be read: {why}")))
}

/// Reads a JSON body, whatever its content type, since `curl -d` names another. None counts as `{}`.
pub async fn parse_body<T: DeserializeOwned>(body: Body, most_bytes: usize) -> Result<T, Error> {
    let bytes = to_bytes(body, most_bytes).await.map_err(|why| unreadable(&why))?;
    parse_json(&bytes)
}

/// Reads a body that may be too large to be copied or decoded in one step, as it arrives in parts.
pub async fn read_parts(body: Body, most_bytes: usize) -> Result<Vec<Bytes>, Error> {
    let (mut stream, mut parts, mut bytes) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(part) = stream.try_next().await.map_err(|why| unreadable(&why))? {
        bytes += part.len();
        if bytes > most_bytes {
            return Err(Error::invalid(format!("the body is longer than {most_bytes} bytes")));
        }
        parts.push(part);
    }
    Ok(parts)
}

/// Decodes a body as [`parse_body`] does.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let json = if bytes.trim_ascii().is_empty() { b"{}" } else { bytes };
    serde_json::from_slice(json).map_err(|why| Error::invalid(format!("the body is wrong: {why}")))
}

/// The metrics in Prometheus's text format, which every scraper and `promtool` read.
///
/// The library writes OpenMetrics. That differs in its last line, and in that it describes a counter
/// without the `_total` of its samples.
pub fn exposition(registry: &Registry) -> Result<String, Error> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, registry)
        .map_err(Error::unavailable)?;
    let counters =
        text.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    Ok(counters.fold(text.clone(), |text, name| {
        text.replace(&format!("# HELP {name} "), &format!("# HELP {name}_total "))
            .replace(&format!("# TYPE {name} "), &format!("# TYPE {name}_total "))
    }))
}
