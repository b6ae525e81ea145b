//! Sends the attaches of a failover or a restart together, and takes their outcomes in together.
//!
//! A batch is sent again for as long as many of its attaches are still running, so a restart of
//! 400,000 tenants never becomes as many calls or tasks. Whatever else it leaves unsettled is
//! repeated name by name, and joins the work that the batch has begun.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_protocol::control::{Attach, BATCH_LIMIT, Outcome};
use tidewell_types::Error;
use tokio::time::Instant;

use super::{FIRST_RETRY, PendingCall, Reconciler};

/// Fewer attaches than this are as quick one by one.
const FEWEST_ORDERS: usize = 16;
/// A server answers a batch as a whole, so the busiest tenants should not share one with the last.
const MOST_ORDERS: usize = 128;

/// Calls to one run of one server, with the orders that they send.
type Batch = Vec<(PendingCall, Attach)>;

impl Reconciler {
    /// Begins calls, each of which comes with its order if it is an attach.
    pub(super) fn begin_all(&self, calls: Vec<(PendingCall, Option<Attach>)>) {
        let mut by_server: BTreeMap<_, Vec<Batch>> = BTreeMap::new();
        for (pending, order) in calls {
            let Some(order) = order else {
                self.begin_alone(pending, Duration::ZERO);
                continue;
            };
            let batches = by_server.entry(pending.call.run.server).or_default();
            match batches.last_mut().filter(|batch| batch.len() < MOST_ORDERS) {
                Some(batch) => batch.push((pending, order)),
                None => batches.push(vec![(pending, order)]),
            }
        }
        for batch in by_server.into_values().flatten() {
            tokio::spawn(self.clone().send_batch(batch));
        }
    }

    async fn send_batch(self, mut batch: Batch) -> Result<(), Error> {
        while batch.len() >= FEWEST_ORDERS {
            let began = Instant::now();
            let Some(outcomes) = self.ask_unless_called_off(&mut batch).await else {
                return Ok(());
            };
            batch = self.take_outcomes(batch, outcomes)?;
            // A late answer, or none, may be overload. After an early one the rest have failed.
            if began.elapsed() < BATCH_LIMIT / 2 {
                break;
            }
        }
        batch.into_iter().for_each(|(pending, _)| self.begin_alone(pending, Duration::ZERO));
        Ok(())
    }

    /// A request that fails gives no outcomes.
    async fn ask_unless_called_off(&self, batch: &mut Batch) -> Option<Vec<Option<Outcome>>> {
        let run = batch[0].0.call.run.clone();
        let (calls, orders): (Vec<_>, Vec<_>) =
            batch.iter_mut().map(|(pending, order)| (pending, &*order)).unzip();
        let called_off = async {
            for pending in calls {
                pending.wanted.closed().await;
            }
        };
        tokio::select! {
            biased;
            () = called_off => None,
            answer = self.servers.attach_batch(&run, &orders) => Some(answer.unwrap_or_default()),
        }
    }

    /// Returns the calls that have no outcome yet.
    fn take_outcomes(&self, batch: Batch, outcomes: Vec<Option<Outcome>>) -> Result<Batch, Error> {
        let (mut running, mut to_repeat) = (Batch::new(), Vec::new());
        let answered = batch.into_iter().zip(outcomes.into_iter().chain(std::iter::repeat(None)));
        self.ledger.without_waiting(|placement| {
            let now = Instant::now();
            for ((pending, order), outcome) in
                answered.filter(|((it, _), _)| !it.wanted.is_closed())
            {
                let Some(outcome) = outcome else {
                    running.push((pending, order));
                    continue;
                };
                self.metrics.calls.inc();
                placement.answered(&pending.name, &pending.call, &order.receipts, &outcome, now);
                if placement.next_call(&pending.name, now).as_ref() == Some(&pending.call) {
                    to_repeat.push(pending);
                }
            }
        })?;
        // The loop may have another server try them meanwhile.
        to_repeat.into_iter().for_each(|pending| self.begin_alone(pending, FIRST_RETRY));
        Ok(running)
    }
}
