//! The lists of the whole cluster, which all start from the placement's census.
//!
//! A list that may be incomplete says so. If the form that was asked for has no way to say it, the
//! request is refused, and the refusal tells how to get the part that is known.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use serde::Serialize;
use tidewell_protocol::control::{LIST_BRANCHES_PATH, Origin};
use tidewell_protocol::http::{BranchInfo, Route, UsageList, UsageQuery};
use tidewell_protocol::listing::{Gaps, ListQuery, Listing};
use tidewell_protocol::serving::Refusal;
use tidewell_types::{Error, TenantName};
use tokio::time::{Instant, sleep, timeout};

use super::state::{Answer, Shared};
use crate::lifecycle::Lifecycle;
use crate::placement::CensusPage;

/// The owners of one answer's tenants are all asked for their usage at once.
const USAGES_PER_ANSWER: usize = 64;
const USAGE_PATIENCE: Duration = Duration::from_secs(3);
const BRANCHES_PATIENCE: Duration = Duration::from_secs(2);
/// A list is gathered again for this long, which outlasts the gaps of most moves and elections.
const GAP_PATIENCE: Duration = Duration::from_secs(1);
const GAP_RETRY: Duration = Duration::from_millis(250);

pub(super) async fn tenants(api: Shared, uri: Uri) -> Result<Response, Refusal> {
    let gather = || async {
        let CensusPage { routes, gaps, .. } = census(&api.lifecycle, None, usize::MAX).await?;
        Ok(Listing { listed: routes, gaps })
    };
    answer(&uri, gather).await
}

pub(super) async fn deleted_tenants(api: Shared, uri: Uri) -> Result<Response, Refusal> {
    let gather = || async {
        let CensusPage { deleted, gaps, .. } = census(&api.lifecycle, None, usize::MAX).await?;
        Ok(Listing { listed: deleted, gaps })
    };
    answer(&uri, gather).await
}

pub(super) async fn branches(api: Shared, uri: Uri) -> Result<Response, Refusal> {
    answer(&uri, || gather_branches(&api.lifecycle)).await
}

/// The controller keeps no usage, and asks the owners for it.
pub(super) async fn usage(api: Shared, uri: Uri) -> Answer<UsageList> {
    let Query(UsageQuery { after, partial }) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let CensusPage { routes, gaps: Gaps { mut unavailable, unscanned }, next, .. } =
        census(&api.lifecycle, after, USAGES_PER_ANSWER).await?;
    if !partial {
        refuse_gaps(&Gaps { unscanned, ..Gaps::default() })?;
    }
    let ask = |route| timeout(USAGE_PATIENCE, api.lifecycle.servers.usage(route));
    let answers = join_all(Vec::from_iter(routes.iter().map(ask))).await;
    let mut tenants = Vec::new();
    for (route, answer) in routes.iter().zip(answers) {
        unavailable.retain(|name| *name != route.tenant);
        match answer {
            Ok(Ok(usage)) => tenants.push(usage),
            _ => unavailable.push(route.tenant.clone()),
        }
    }
    unavailable.sort();
    Ok(Json(UsageList { tenants, unavailable, unscanned, next }))
}

async fn answer<T: Serialize, Gathering: Future<Output = Result<Listing<T>, Error>>>(
    uri: &Uri,
    gather: impl Fn() -> Gathering,
) -> Result<Response, Refusal> {
    let Query(ListQuery { partial }) = Query::try_from_uri(uri).map_err(Error::invalid)?;
    let deadline = Instant::now() + GAP_PATIENCE;
    let mut listing = gather().await?;
    while listing.gaps != Gaps::default() && Instant::now() < deadline {
        sleep(GAP_RETRY).await;
        listing = gather().await?;
    }
    if partial {
        return Ok(Json(listing).into_response());
    }
    refuse_gaps(&listing.gaps)?;
    Ok(Json(listing.listed).into_response())
}

fn refuse_gaps(gaps: &Gaps) -> Result<(), Error> {
    gaps.check_none().map_err(|why| {
        Error::unavailable(format!("{}; `partial=true` lists what is known", why.message))
    })
}

/// The names after `after`, until `most_routes` of them have had a tenant.
async fn census(
    lifecycle: &Lifecycle,
    after: Option<TenantName>,
    most_routes: usize,
) -> Result<CensusPage, Error> {
    let mut all = CensusPage { next: after, ..CensusPage::default() };
    loop {
        let room = most_routes - all.routes.len();
        let page = lifecycle.ledger.with(|it| it.census(all.next.as_ref(), room)).await?;
        all.routes.extend(page.routes);
        all.deleted.extend(page.deleted);
        all.gaps.unavailable.extend(page.gaps.unavailable);
        all.gaps.unscanned |= page.gaps.unscanned;
        all.next = page.next;
        if all.next.is_none() || all.routes.len() == most_routes {
            return Ok(all);
        }
    }
}

/// Only a server that has a tenant knows whether it is a branch. That never changes within an
/// incarnation, so the word of a replaced owner counts too.
async fn gather_branches(lifecycle: &Lifecycle) -> Result<Listing<BranchInfo>, Error> {
    let CensusPage { routes, mut gaps, .. } = census(lifecycle, None, usize::MAX).await?;
    let runs = lifecycle.ledger.with(|placement| placement.roster().runs()).await?;
    let ask = |run| async move {
        let origins = lifecycle.servers.ask_run::<Vec<Origin>>(&run, LIST_BRANCHES_PATH);
        timeout(BRANCHES_PATIENCE, origins).await.ok().and_then(Result::ok).unwrap_or_default()
    };
    let origins = join_all(runs.into_iter().map(ask)).await.into_iter().flatten();
    let mut sources =
        BTreeMap::from_iter(origins.map(|it| ((it.tenant, it.incarnation), it.source)));
    let mut listed = Vec::new();
    for Route { tenant, incarnation, .. } in routes {
        match sources.remove(&(tenant.clone(), incarnation)) {
            Some(source) => listed.extend(source.map(|source| BranchInfo { tenant, source })),
            None => gaps.unavailable.push(tenant),
        }
    }
    gaps.unavailable.sort();
    gaps.unavailable.dedup();
    Ok(Listing { listed, gaps })
}
