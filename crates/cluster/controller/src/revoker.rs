//! Takes each revocation through the steps of S5, and removes those that nobody relies on.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewell_types::{Error, Revocation, SERVING_LEASE_WAIT};
use tokio::sync::Notify;
use tokio::time::{Instant, interval, sleep, timeout};

use crate::claimant::Claimant;
use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::placement::RELIANCE;
use crate::servers::Servers;
use crate::storage::RevocationReader;

/// A failover is waiting for the write, so after this long another server is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(100);
const CLEANUP_RETRY: Duration = Duration::from_secs(1);
/// A write that lands after its removal leaves a key that only a later listing finds.
const CLEANUP_PERIOD: Duration = Duration::from_secs(3600);
/// A lone controller lists this often, since the same listing shows whether it has been replaced.
const CLAIM_CHECK_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct Revoker {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) records: Arc<dyn RevocationReader>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) withdrawn: Notify,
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
        self.write_to_bucket(revocation).await?;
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

    async fn write_to_bucket(&self, revocation: &Revocation) -> Result<(), Error> {
        let mut writes = FuturesUnordered::new();
        let mut busy = Vec::new();
        let mut hedge = interval(HEDGE_DELAY);
        let mut turn = 0;
        loop {
            tokio::select! {
                biased;
                Some((server, written)) = writes.next() => match written {
                    Ok(()) => return self.ledger.without_waiting(|it| it.note_in_bucket(revocation.id)),
                    Err(_) => busy.retain(|&it| it != server),
                },
                _ = hedge.tick() => {
                    let runs = self.ledger.without_waiting(|it| it.roster().errand_runs(Instant::now()));
                    let mut runs = runs?;
                    runs.retain(|run| !busy.contains(&run.server));
                    if let Some(run) = runs.get(turn % runs.len().max(1)).cloned() {
                        turn += 1;
                        busy.push(run.server);
                        writes.push(async move {
                            (run.server, self.servers.write_revocation(&run, revocation).await)
                        });
                    }
                }
            }
        }
    }

    /// Removes from the bucket the revocations of earlier terms, and those that are withdrawn. It
    /// also keeps the controller's claim there, and fails once another controller has replaced that.
    pub(crate) async fn keep_cleaning(&self, claimant: &Mutex<Claimant>) -> Result<(), Error> {
        let period = if claimant.lock().is_alone { CLAIM_CHECK_PERIOD } else { CLEANUP_PERIOD };
        let mut turn = 0;
        loop {
            let cleaned = self.clean(turn, claimant).await;
            if claimant.lock().is_replaced() {
                return Err(Error::unavailable("another controller has replaced this one"));
            }
            if cleaned.is_ok() {
                turn = 0;
                _ = timeout(period, self.withdrawn.notified()).await;
            } else {
                turn += 1;
                sleep(CLEANUP_RETRY).await;
            }
        }
    }

    async fn clean(&self, turn: usize, claimant: &Mutex<Claimant>) -> Result<(), Error> {
        let run = self.ledger.with(|it| it.roster().errand_run(turn, Instant::now())).await??;
        let mut listed = self.servers.list_revocations(&run).await?;
        // This fails unless the controller still leads, so the listing has none of a successor's.
        self.ledger.with(|placement| listed.retain(|&id| !placement.has_revocation(id))).await?;
        let claim = claimant.lock().review(&mut listed);
        let may_have_rival = claimant.lock().may_have_rival();
        self.ledger.with(|placement| placement.may_have_rival = may_have_rival).await?;
        if let Some(claim) = claim {
            self.servers.write_revocation(&run, &claim).await?;
        }
        if listed.is_empty() {
            return Ok(());
        }
        self.servers.remove_revocations(&run, &listed).await
    }
}
