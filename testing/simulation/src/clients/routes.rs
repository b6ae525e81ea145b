//! Holds the controllers' routes against the owners that have answered.
//!
//! Other users leave a new owner alone until a controller sends them there, and the library hides
//! whether a route is confirmed. So neither would see an owner that the present leader has not heard of.

use std::sync::Arc;
use std::time::Duration;

use tidewell_client::Connection;
use tidewell_net::HttpOptions;
use tidewell_protocol::http::{Route, RouteAnswer};
use tidewell_protocol::wire::{Operation, Request, Response, Target};
use tidewell_types::Lsn;
use tokio::time::Instant;

use super::user::{User, rest};
use crate::dice::one_of;
use crate::model::{self, Id};
use crate::plan::TenantPlan;

const PACE: u64 = 2000;
const LIMIT: Duration = Duration::from_secs(1);

/// Asks any controller for the route, again and again.
pub async fn ask(user: User, plan: Arc<TenantPlan>) {
    let http = user.network.http(&HttpOptions::default()).expect("it needs no certificates");
    while rest(PACE).await {
        let url = format!("{}/v1/tenants/{}/route", one_of(&user.controllers), plan.name);
        let answered = model::name(&plan.name, |name| name.answered());
        let deletion = model::name(&plan.name, |name| name.requests.last_deletion());
        let response = http.follow(&url, |url| http.get(url).timeout(LIMIT)).await;
        if let Ok(response) = response
            && let Ok(answer) = response.json::<RouteAnswer>().await
        {
            if !answer.unconfirmed {
                model::name(&plan.name, |name| {
                    name.requests.route_confirmed(answer.route.generation, deletion)
                });
            }
            model::name(&plan.name, |name| name.routed(answer, answered));
        }
    }
}

/// Waits for the newest owner that was ever announced to answer, whatever the controllers say since.
pub async fn knock(user: User, plan: Arc<TenantPlan>) {
    while rest(PACE).await {
        let Some(Route { tenant, incarnation, generation, address, .. }) =
            model::name(&plan.name, |name| name.awaited())
        else {
            continue;
        };
        let (id, wait_ms) = (Id(tenant.clone(), incarnation), LIMIT.as_millis() as u32);
        let (target, operation) = (
            Target { tenant, incarnation, generation },
            Operation::Watch { durable_above: Lsn(0) },
        );
        let watch = Request::Tenant { target, wait_ms, operation };
        let connection = Connection::open_on(&user.network, &address);
        if let Ok(Response::Marks(marks)) =
            connection.call(&watch, Instant::now() + 2 * LIMIT).await
        {
            id.reported(marks);
        }
    }
}
