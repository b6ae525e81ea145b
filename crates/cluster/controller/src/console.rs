//! The console: a page of plain files from `console/`, and the two questions that it asks.
//!
//! The files hold no data, so they need no token. The page talks to this controller alone, since a
//! browser would drop its token on a redirect, and may not reach the servers at all.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::Uri;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use tidewell_protocol::serving::{Named, Refusal};
use tidewell_protocol::survey::{Portrait, Survey};
use tidewell_types::{Error, ErrorCode};
use tokio::time::{Instant, timeout};

use crate::lifecycle::Lifecycle;

/// The page asks again every second, so it is better told soon that there is no answer.
const PATIENCE: Duration = Duration::from_secs(2);
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../console/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "console.css",
    "icon.svg",
    "main.js",
    "ask.js",
    "branches.js",
    "show.js",
    "servers.js",
    "events.js",
    "tenants.js",
    "tenant.js",
    "layers.js"
];

type Shared = State<Arc<Lifecycle>>;

pub(crate) fn router<S>(lifecycle: Arc<Lifecycle>) -> Router<S> {
    Router::new()
        .route("/", get(file))
        .route("/console/{file}", get(file))
        .route("/v1/survey", get(survey))
        .route("/v1/survey/{tenant}", get(portrait))
        .with_state(lifecycle)
}

async fn file(uri: Uri) -> Result<impl IntoResponse, Refusal> {
    let name = uri.path().strip_prefix("/console/").unwrap_or("index.html");
    let found = FILES.iter().find(|(known, _)| *known == name);
    let &(_, text) = found.ok_or_else(|| Error::invalid("the console has no such file"))?;
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript",
    };
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    Ok((headers, text))
}

async fn survey(lifecycle: Shared, uri: Uri) -> Result<Json<Survey>, Refusal> {
    let Query(query) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    Ok(Json(lifecycle.ledger.with(|placement| placement.survey(&query)).await?))
}

async fn portrait(lifecycle: Shared, Named(name): Named) -> Result<Json<Portrait>, Refusal> {
    let deadline = Instant::now() + PATIENCE;
    let answer =
        lifecycle.wait_for_tenant(&name, deadline, |it| Ok(it.served_route(&name, Instant::now())));
    let route = answer.await?.route;
    match timeout(PATIENCE, lifecycle.servers.portrait(&route)).await {
        Ok(Ok(portrait)) => Ok(Json(portrait)),
        // Neither is the browser's concern: there is nowhere to send it, and its token was good.
        Ok(Err(error)) if matches!(error.code, ErrorCode::Moved | ErrorCode::Unauthorized) => {
            Err(Error::unavailable(error.message).into())
        }
        Ok(Err(error)) => Err(error.into()),
        Err(_) => {
            Err(Error::unavailable(format!("server {} does not answer", route.server)).into())
        }
    }
}
