//! Sends the attaches of a failover or a restart together.
//!
//! A batch is only the first attempt of each of its calls. Whatever it leaves unsettled is repeated
//! name by name, and joins the work that the batch has begun.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewell_protocol::control::{Attach, Outcome};
use tidewell_types::{Receipt, ServerId, TenantName};

use crate::roster::Run;
use crate::servers::Servers;

/// Fewer attaches than this are as quick one by one.
const FEWEST_ORDERS: usize = 16;
/// A server answers a batch as a whole, so the busiest tenants should not share one with the last.
const MOST_ORDERS: usize = 128;

/// One order's outcome, with the receipts that it carried.
pub(super) type FirstAttempt = BoxFuture<'static, Option<(Vec<Receipt>, Outcome)>>;

/// Each request is sent when the first of its attempts is awaited, and dropped with the last.
pub(super) fn batch(
    servers: &Servers,
    orders: impl Iterator<Item = (Run, Attach)>,
) -> HashMap<TenantName, FirstAttempt> {
    let mut by_server: BTreeMap<ServerId, (Run, Vec<Attach>)> = BTreeMap::new();
    for (run, order) in orders {
        by_server.entry(run.server).or_insert((run, Vec::new())).1.push(order);
    }
    let mut attempts = HashMap::new();
    for (run, orders) in by_server.values().filter(|(_, orders)| orders.len() >= FEWEST_ORDERS) {
        for orders in orders.chunks(MOST_ORDERS) {
            let (servers, run, sent) = (servers.clone(), run.clone(), orders.to_vec());
            let request = async move { servers.attach_batch(&run, &sent).await.map(Arc::new) };
            let request = request.boxed().shared();
            for (at, Attach { tenant, receipts, .. }) in orders.iter().cloned().enumerate() {
                let outcome = move |all: Result<Arc<Vec<Option<Outcome>>>, _>| {
                    Some((receipts, all.ok()?.get(at)?.clone()?))
                };
                attempts.insert(tenant, request.clone().map(outcome).boxed());
            }
        }
    }
    attempts
}
