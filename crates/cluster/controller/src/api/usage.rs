//! Gathers the usage of all tenants from their owners. The controller keeps none of it.

use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use axum::http::Uri;
use futures::future::join_all;
use tidewell_protocol::http::{UsageList, UsageQuery};
use tidewell_types::Error;
use tokio::time::timeout;

use super::state::{Answer, Shared};

/// The owners of one answer's tenants are all asked at once.
const TENANTS_PER_ANSWER: usize = 64;
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) async fn list(api: Shared, uri: Uri) -> Answer<UsageList> {
    let Query(UsageQuery { after }) = Query::try_from_uri(&uri).map_err(Error::invalid)?;
    let (mut routes, mut next) = (Vec::new(), after);
    loop {
        let (page, last) = api.lifecycle.ledger.with(|it| it.routes(next.as_ref())).await?;
        routes.extend(page);
        next = last;
        if routes.len() > TENANTS_PER_ANSWER {
            routes.truncate(TENANTS_PER_ANSWER);
            next = routes.last().map(|route| route.tenant.clone());
            break;
        } else if next.is_none() {
            break;
        }
    }
    let asked = routes.iter().map(|route| timeout(PATIENCE, api.lifecycle.servers.usage(route)));
    let mut list = UsageList { next, ..UsageList::default() };
    for (route, answer) in routes.iter().zip(join_all(asked).await) {
        match answer {
            Ok(Ok(usage)) => list.tenants.push(usage),
            _ => list.unavailable.push(route.tenant.clone()),
        }
    }
    Ok(Json(list))
}
