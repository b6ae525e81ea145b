//! The paths that tell clients where tenants are.

use std::collections::BTreeSet;
use std::slice;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use tidewell_auth::serving::forbidden;
use tidewell_auth::{Grant, Scope, Subject};
use tidewell_protocol::http::{Located, RouteAnswer, RoutesQuery};
use tidewell_protocol::serving::{Named, Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, TenantName};
use tokio::time::{Instant, sleep_until};

use super::MOST_BODY_BYTES;
use super::state::{Answer, Shared};
use crate::lifecycle::Lifecycle;
use crate::placement::Placement;

/// How long a batch waits for the reads that show names to be vacant. Clients give up after 2 s.
const READ_PATIENCE: Duration = Duration::from_millis(1500);
/// The same if that holds up the routes of other names.
const MIXED_READ_PATIENCE: Duration = Duration::from_millis(200);
/// So one large batch cannot fill the queue of reads ahead of other callers.
const READS_AT_ONCE: usize = 16;

pub(super) async fn route(
    api: Shared,
    Extension(grant): Extension<Grant>,
    Named(name): Named,
) -> Answer<RouteAnswer> {
    let deadline = Instant::now() + api.lifecycle.timing.hold;
    let route = api.lifecycle.wait_for_tenant(&name, deadline, |placement| {
        placement.note_misses(&BTreeSet::new(), slice::from_ref(&name), Instant::now());
        placement.check_sound(&name)?;
        let Some(answer) = placement.route(&name, Instant::now()) else { return Ok(None) };
        Ok(placement.may_reveal(&answer, grant.subject)?.then_some(answer))
    });
    Ok(Json(route.await?))
}

pub(super) async fn routes(
    api: Shared,
    Extension(scope): Extension<Scope>,
    Extension(Grant { subject, .. }): Extension<Grant>,
    query: Result<Query<RoutesQuery>, QueryRejection>,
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
    let ledger = &api.lifecycle.ledger;
    let doubtful = ledger.without_waiting(|placement| {
        placement.note_misses(&missed, &names, Instant::now());
        Vec::from_iter(names.iter().filter(|name| placement.seems_vacant(name)).cloned())
    })?;
    if !doubtful.is_empty() {
        let is_mixed = doubtful.len() < names.len();
        let patience = if is_mixed { MIXED_READ_PATIENCE } else { READ_PATIENCE };
        let vacant = confirm_vacant(&api.lifecycle, doubtful, Instant::now() + patience).await;
        names.retain(|name| !vacant.contains(name));
    }
    if let (Some(known), [name]) = (query.known_generation, &names[..])
        && let Ok(_held) = api.held_lookups.try_acquire()
    {
        let has_news = |placement: &mut Placement| {
            let is_known = matches!(locate(placement, name.clone(), subject), Ok(Located::At(it)) if it.route.generation == known);
            Ok((!is_known).then_some(()))
        };
        _ = ledger.wait_for(name, Instant::now() + RoutesQuery::LONGEST_HOLD, has_news).await;
    }
    let located = ledger.with(|placement| {
        if let Some(meant) = query.incarnation {
            let is_later = |it: RouteAnswer| !it.unconfirmed && it.route.incarnation > meant;
            names.retain(|name| !placement.route(name, Instant::now()).is_some_and(is_later));
        }
        let located = names.into_iter().map(|name| locate(placement, name, subject));
        located.collect::<Result<Vec<_>, _>>()
    });
    Ok(Json(located.await??).into_response())
}

/// Those of `names` that a read has shown to have no tenant by the deadline.
async fn confirm_vacant(
    lifecycle: &Lifecycle,
    names: Vec<TenantName>,
    deadline: Instant,
) -> BTreeSet<TenantName> {
    let reads = stream::iter(names).map(|name| async move {
        (lifecycle.confirm_vacant(&name, deadline).await == Ok(true)).then_some(name)
    });
    let in_time = reads.buffer_unordered(READS_AT_ONCE).take_until(sleep_until(deadline));
    in_time.flat_map(stream::iter).collect().await
}

fn locate(placement: &Placement, name: TenantName, subject: Subject) -> Result<Located, Error> {
    let corrupt = placement.check_sound(&name).err().map(|damage| damage.message);
    Ok(match placement.route(&name, Instant::now()) {
        Some(route) if corrupt.is_none() && placement.may_reveal(&route, subject)? => {
            Located::At(route)
        }
        _ => Located::Undecided { undecided: name, corrupt },
    })
}
