//! Takes each revocation through the steps of S5.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewell_types::{Error, Revocation, SERVING_LEASE_WAIT};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::placement::RELIANCE;
use crate::roster::Run;
use crate::servers::{RETRY_PAUSE, Servers};
use crate::storage::RevocationReader;

/// A failover is waiting for the write, so after this long another server is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(100);

pub(crate) struct Revoker {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) records: Arc<dyn RevocationReader>,
    pub(crate) metrics: Arc<Metrics>,
    /// Rings when the bucket has something to remove.
    pub(crate) withdrawn: Notify,
    /// Set once no earlier lone controller renews leases, which no revocation would end.
    pub(crate) has_no_predecessor: SetOnce<()>,
}

impl Revoker {
    /// Makes a revocation effective that is already in the records, and withdraws it once it has
    /// done its work or grown too old. The reconciler makes another if that is still needed.
    pub(crate) async fn carry_out(self: Arc<Self>, revocation: Revocation) -> Result<(), Error> {
        self.metrics.revocations.inc();
        tracing::info!(id = %revocation.id, tenants = revocation.names.len(), "revoking leases");
        timeout(RELIANCE, self.rely_on(&revocation)).await.unwrap_or(Ok(()))?;
        self.ledger.with(|placement| placement.withdraw_revocation(revocation.id)).await?;
        self.withdrawn.notify_one();
        Ok(())
    }

    async fn rely_on(&self, revocation: &Revocation) -> Result<(), Error> {
        let id = revocation.id;
        self.ledger.until_closed(self.has_no_predecessor.wait()).await?;
        self.write_to_bucket(revocation).await?;
        self.ledger.without_waiting(|it| it.note_in_bucket(id))?;
        sleep(SERVING_LEASE_WAIT).await;
        // Records that were restored meanwhile would have let the followers extend the leases.
        let found = loop {
            // The contents of those that are named are not read.
            let known = self.ledger.without_waiting(|placement| placement.revocation_ids())?;
            match self.records.read(&known).await {
                Ok(found) => break found,
                Err(_) => sleep(POLL).await,
            }
        };
        if found.known.contains(&id) {
            self.ledger.with(|placement| placement.make_effective(id, Instant::now())).await?;
            let remaining = &mut revocation.clone();
            while self.ledger.with(|placement| placement.needs_revocation(remaining)).await? {
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Stores a revocation or a claim.
    pub(crate) async fn write_to_bucket(&self, revocation: &Revocation) -> Result<(), Error> {
        let write = |run| async move { self.servers.write_revocation(&run, revocation).await };
        self.on_any_server(HEDGE_DELAY, write).await
    }

    /// Has one server after another run an errand, until one has succeeded. The next is asked as well
    /// after each `hedge_delay`.
    pub(crate) async fn on_any_server<T, Errand: Future<Output = Result<T, Error>>>(
        &self,
        hedge_delay: Duration,
        errand: impl Fn(Run) -> Errand,
    ) -> Result<T, Error> {
        let mut errands = FuturesUnordered::new();
        let mut busy = Vec::new();
        let mut due = Instant::now();
        let mut turn = 0;
        loop {
            tokio::select! {
                biased;
                Some((server, result)) = errands.next() => match result {
                    Ok(result) => return Ok(result),
                    Err(_) => busy.retain(|&it| it != server),
                },
                () = sleep_until(due) => {
                    let runs = self.ledger.without_waiting(|it| it.roster().errand_runs(Instant::now()));
                    let mut runs = runs?;
                    due = Instant::now() + if runs.is_empty() { RETRY_PAUSE } else { hedge_delay };
                    runs.retain(|run| !busy.contains(&run.server));
                    if let Some(run) = runs.get(turn % runs.len().max(1)).cloned() {
                        turn += 1;
                        let server = run.server;
                        busy.push(server);
                        errands.push(errand(run).map(move |result| (server, result)));
                    }
                }
            }
        }
    }
}
