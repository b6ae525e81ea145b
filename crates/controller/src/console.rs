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
const SCRIPT: &str = "text/javascript";

macro_rules! file {
    ($name:literal, $kind:expr) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../console/", $name)))
    };
}

const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html", include_str!("../console/index.html")),
    file!("console.css", "text/css"),
    file!("icon.svg", "image/svg+xml"),
    file!("main.js", SCRIPT),
    file!("ask.js", SCRIPT),
    file!("show.js", SCRIPT),
    file!("servers.js", SCRIPT),
    file!("events.js", SCRIPT),
    file!("tenants.js", SCRIPT),
    file!("tenant.js", SCRIPT),
    file!("layers.js", SCRIPT),
];

type Shared = State<Arc<Lifecycle>>;

pub(crate) fn router<S>(lifecycle: Arc<Lifecycle>) -> Router<S> {
    let mut router = Router::new();
    for (path, kind, text) in FILES {
        let headers = [
            (CONTENT_TYPE, format!("{kind}; charset=utf-8")),
            (CONTENT_SECURITY_POLICY, POLICY.into()),
            (X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
            (CACHE_CONTROL, "no-cache".into()),
        ];
        router = router.route(path, get((headers, text)));
    }
    router
        .route("/v1/survey", get(survey))
        .route("/v1/survey/{tenant}", get(portrait))
        .with_state(lifecycle)
}

async fn survey(lifecycle: Shared, uri: Uri) -> Result<Json<Survey>, Refusal> {
    let Query(query) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    Ok(Json(lifecycle.ledger.with(|placement| placement.survey(&query)).await?))
}

async fn portrait(lifecycle: Shared, Named(name): Named) -> Result<Json<Portrait>, Refusal> {
    let Lifecycle { ledger, servers, .. } = &**lifecycle;
    let route = ledger.wait_for(&name, Instant::now() + PATIENCE, |it| it.served_route(&name));
    let route = route.await?;
    match timeout(PATIENCE, servers.portrait(&route)).await {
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
