//! Sends the attaches of a failover or a restart together.
//!
//! A batch is sent again for as long as many of its attaches are still running, so a restart of
//! 400,000 tenants never becomes as many calls. Whatever else it leaves unsettled is repeated name
//! by name, and joins the work that the batch has begun.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tidewell_protocol::control::{Attach, BATCH_LIMIT, Outcome};
use tidewell_types::{Receipt, ServerId, TenantName};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::roster::Run;
use crate::servers::Servers;

/// Fewer attaches than this are as quick one by one.
const FEWEST_ORDERS: usize = 16;
/// A server answers a batch as a whole, so the busiest tenants should not share one with the last.
const MOST_ORDERS: usize = 128;

/// One order's outcome, with the receipts that it carried.
type Answer = (Vec<Receipt>, Outcome);

/// One order of a batch, which ends when the last of its orders is dropped.
pub(super) struct BatchedAttach {
    answer: oneshot::Receiver<Answer>,
    _sending: Arc<AbortOnDropHandle<()>>,
}

impl BatchedAttach {
    /// `None` if the batch has left the order unsettled.
    pub(super) async fn answer(self) -> Option<Answer> {
        self.answer.await.ok()
    }
}

/// Begins to send the orders, whose generations must have been saved.
pub(super) fn batch(
    servers: &Servers,
    orders: Vec<(Run, Attach)>,
) -> HashMap<TenantName, BatchedAttach> {
    let mut by_server: BTreeMap<ServerId, (Run, Vec<Attach>)> = BTreeMap::new();
    for (run, order) in orders {
        by_server.entry(run.server).or_insert((run, Vec::new())).1.push(order);
    }
    let mut attempts = HashMap::new();
    for (run, orders) in by_server.values().filter(|(_, orders)| orders.len() >= FEWEST_ORDERS) {
        for orders in orders.chunks(MOST_ORDERS) {
            let (senders, answers): (Vec<_>, Vec<_>) =
                orders.iter().map(|_| oneshot::channel()).unzip();
            let unsettled = orders.iter().cloned().zip(senders).collect();
            let sending = tokio::spawn(send(servers.clone(), run.clone(), unsettled));
            let sending = Arc::new(AbortOnDropHandle::new(sending));
            for (order, answer) in orders.iter().zip(answers) {
                attempts.insert(
                    order.tenant.clone(),
                    BatchedAttach { answer, _sending: sending.clone() },
                );
            }
        }
    }
    attempts
}

async fn send(servers: Servers, run: Run, mut unsettled: Vec<(Attach, oneshot::Sender<Answer>)>) {
    loop {
        let began = Instant::now();
        let orders = Vec::from_iter(unsettled.iter().map(|(order, _)| order));
        let answer = servers.attach_batch(&run, &orders).await;
        let outcomes = answer.unwrap_or_else(|_| vec![None; orders.len()]);
        for ((order, answer), outcome) in std::mem::take(&mut unsettled).into_iter().zip(outcomes) {
            match outcome {
                Some(outcome) => _ = answer.send((order.receipts, outcome)),
                None if answer.is_closed() => {}
                None => unsettled.push((order, answer)),
            }
        }
        // A late answer, or none, may be overload. After an early one the rest have failed.
        if unsettled.len() < FEWEST_ORDERS || began.elapsed() < BATCH_LIMIT / 2 {
            return;
        }
    }
}
