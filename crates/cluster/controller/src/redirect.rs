//! Sends tenant traffic on to the owner, and never round in a circle.
//!
//! A server that does not have a tenant redirects to the controller. So a request is sent only to
//! an owner that has opened, and its URL says in which generation it
//! was routed. If it comes back, it waits for a newer generation or is refused as `unavailable`.

use axum::extract::Query;
use axum::http::Uri;
use serde::Deserialize;
use tidewell_auth::Subject;
use tidewell_protocol::http::{Route, RouteAnswer};
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::time::Instant;

use crate::lifecycle::Lifecycle;

/// The parameters that the controller writes. The rest of the query passes through untouched.
#[derive(Deserialize)]
struct Routing {
    incarnation: Option<Incarnation>,
    generation: Option<Generation>,
    routed: Option<Generation>,
}

const ROUTING_KEYS: [&str; 4] = ["cluster", "incarnation", "generation", "routed"];

/// The URL at the owner for a request to `uri`, whose token is for `subject`.
pub(crate) async fn locate(
    lifecycle: &Lifecycle,
    name: &TenantName,
    subject: Subject,
    uri: &Uri,
) -> Result<String, Error> {
    let Query(asked) = Query::<Routing>::try_from_uri(uri).map_err(Error::invalid)?;
    // The generation in the new URL is all that keeps a read from a replaced owner's log.
    let is_read = uri.path().split('/').nth(4) == Some("pages");
    let deadline = Instant::now() + lifecycle.timing.hold;
    let route = lifecycle.wait_for_tenant(name, deadline, |placement| {
        placement.check_sound(name)?;
        let answer = placement.served_route(name, Instant::now());
        let answer = answer.filter(|RouteAnswer { route, unconfirmed, .. }| {
            // An old record knows nothing of the later tenants of its name. Its incarnation is
            // neither put in a URL nor held against one, unless the request names it or an earlier one.
            let may_be_for_later = asked.incarnation.is_none_or(|it| it > route.incarnation);
            !(is_read || may_be_for_later) || !unconfirmed
        });
        let Some(answer) = answer.filter(|it| Some(it.route.generation) != asked.routed) else {
            return Ok(None);
        };
        if let Some(other) = asked.incarnation.filter(|&asked| asked != answer.route.incarnation) {
            return Err(Error::no_such_tenant(format!("tenant {name} has no incarnation {other}")));
        }
        Ok(placement.may_reveal(&answer, subject)?.then_some(answer.route))
    });
    let route = route.await?;

    let mut location = format!("{}{}?", route.url, uri.path());
    for pair in uri.query().unwrap_or("").split('&').filter(|pair| !pair.is_empty()) {
        if !pair.split('=').next().is_some_and(|key| ROUTING_KEYS.contains(&key)) {
            location.extend([pair, "&"]);
        }
    }
    let Route { cluster, incarnation, generation: routed, .. } = route;
    let generation = routed.max(asked.generation.unwrap_or_default());
    Ok(format!(
        "{location}cluster={cluster}&incarnation={incarnation}&generation={generation}&routed={routed}"
    ))
}
