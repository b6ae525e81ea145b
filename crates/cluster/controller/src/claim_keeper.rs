//! Keeps `revoked/` for one term: it stores the controller's claim, looks for a successor's, and removes
//! the revocations that nobody relies on.
//!
//! A lone controller that has been replaced would go on renewing owners that its successor revokes. So:
//!
//! - It renews leases only for [`CLAIM_LEASE`] after it has begun a listing of the claims. If the store does
//!   not answer, trying for [`LISTING_PATIENCE`] counts as much, since reads must go on in an outage.
//! - Its successor makes no revocation until it has confirmed that it has stopped, or until
//!   [`TAKEOVER_WAIT`] after the successor's claim was stored.
//!
//! Only a controller that reaches no store, and that its successor cannot reach, escapes both.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_protocol::control::GiveWay;
use tidewell_types::{Error, Revocation, RevocationId};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::claimant::Claimant;
use crate::revoker::Revoker;

/// A lone controller lists this often.
const CLAIM_CHECK_PERIOD: Duration = Duration::from_secs(2);
const LISTING_PATIENCE: Duration = Duration::from_secs(1);
/// It has slack for timers that are late.
const CLAIM_LEASE: Duration =
    CLAIM_CHECK_PERIOD.saturating_add(LISTING_PATIENCE).saturating_add(Duration::from_millis(500));
/// The clocks' rates may differ by 5%.
const TAKEOVER_WAIT: Duration = Duration::from_millis(CLAIM_LEASE.as_millis() as u64 * 106 / 100);
/// A predecessor that does not answer may only be paused or cut off, so it is called for the whole term.
const LONGEST_CALL_PAUSE: Duration = Duration::from_secs(5);
/// After this long, another server or another try is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const CLEANUP_RETRY: Duration = Duration::from_secs(1);
/// A write that lands after its removal leaves a key that only a later listing finds.
const CLEANUP_PERIOD: Duration = Duration::from_secs(3600);

/// Until when the leader may renew leases. On etcd its election sees to that.
pub(crate) type RenewalLimit = Option<Instant>;

pub(crate) struct ClaimKeeper<'a> {
    revoker: &'a Revoker,
    claimant: &'a Mutex<Claimant>,
    url: &'a str,
    pub(crate) renews_until: watch::Sender<RenewalLimit>,
    /// Those of the first listing. It is set once a higher claim is stored, unless there are none.
    predecessors: SetOnce<Vec<RevocationId>>,
}

impl<'a> ClaimKeeper<'a> {
    pub(crate) fn new(revoker: &'a Revoker, claimant: &'a Mutex<Claimant>, url: &'a str) -> Self {
        let limit = claimant.lock().is_alone.then(|| Instant::now() + CLAIM_LEASE);
        let renews_until = watch::Sender::new(limit);
        ClaimKeeper { revoker, claimant, url, renews_until, predecessors: SetOnce::new() }
    }

    /// Fails once another controller has replaced this one, or the term has ended.
    pub(crate) async fn run(&self) -> Result<(), Error> {
        let replaced = self.claimant.lock().replaced.clone();
        tokio::select! {
            biased;
            () = replaced.cancelled() => {}
            _ = async { tokio::join!(biased; self.keep_checking(), self.stop_predecessors()) } => {}
        }
        Err(Error::unavailable("another controller has replaced this one"))
    }

    async fn keep_checking(&self) {
        let period =
            if self.claimant.lock().is_alone { CLAIM_CHECK_PERIOD } else { CLEANUP_PERIOD };
        loop {
            let (began, mut check) = (Instant::now(), pin!(self.check()));
            // A pause of this process is no try: what it allows has run out by the time it ends.
            let mut tried_since = began;
            let checked = loop {
                if let Ok(checked) = timeout_at(tried_since + LISTING_PATIENCE, &mut check).await {
                    break checked;
                }
                self.allow_renewals_from(tried_since);
                tried_since = Instant::now();
            };
            match checked {
                Ok(()) => _ = timeout_at(began + period, self.revoker.withdrawn.notified()).await,
                Err(_) => sleep(CLEANUP_RETRY).await,
            }
        }
    }

    fn allow_renewals_from(&self, time: Instant) {
        if !self.claimant.lock().is_replaced() {
            self.renews_until
                .send_modify(|limit| *limit = limit.map(|it| it.max(time + CLAIM_LEASE)));
        }
    }

    async fn check(&self) -> Result<(), Error> {
        let Revoker { ledger, servers, has_no_predecessor, .. } = self.revoker;
        let list = |run| async move {
            let sent = Instant::now();
            Ok((sent, servers.list_revocations(&run).await?, run))
        };
        let (sent, mut listed, run) = self.revoker.on_any_server(HEDGE_DELAY, list).await?;
        // This fails unless the controller still leads, so the listing has none of a successor's.
        ledger.without_waiting(|placement| listed.retain(|&id| !placement.has_revocation(id)))?;
        let (claim, predecessors, may_have_rival) = {
            let mut claimant = self.claimant.lock();
            (
                claimant.review(&mut listed),
                claimant.predecessors(&listed),
                claimant.may_have_rival(),
            )
        };
        if self.claimant.lock().is_replaced() {
            return Ok(());
        }
        self.allow_renewals_from(sent);
        if predecessors.is_empty() {
            _ = self.predecessors.set(Vec::new());
        }
        ledger.with(|placement| placement.may_have_rival = may_have_rival).await?;
        if let Some(id) = claim {
            let claim = Revocation { id, names: [].into(), claimant_url: Some(self.url.into()) };
            self.revoker.write_to_bucket(&claim).await?;
        }
        // If this controller dies first, the next must find them too.
        if !has_no_predecessor.initialized() {
            listed.retain(|id| !predecessors.contains(id));
        }
        _ = self.predecessors.set(predecessors);
        if listed.is_empty() {
            return Ok(());
        }
        servers.remove_revocations(&run, &listed).await
    }

    async fn stop_predecessors(&self) {
        let predecessors = self.predecessors.wait().await;
        let mut all_stopped = pin!(join_all(predecessors.iter().map(|&claim| self.stop(claim))));
        let is_confirmed = timeout(TAKEOVER_WAIT, &mut all_stopped).await.is_ok();
        _ = self.revoker.has_no_predecessor.set(());
        if !predecessors.is_empty() {
            self.revoker.withdrawn.notify_one();
        }
        if !is_confirmed {
            tracing::warn!("the former controller does not answer; make sure that it has stopped");
            all_stopped.await;
        }
    }

    /// Resolves once the controller that has stored a claim is known to have stopped.
    async fn stop(&self, replaced: RevocationId) {
        let servers = &self.revoker.servers;
        let read = |run| async move { servers.read_claimant(&run, replaced).await };
        let url = self.revoker.on_any_server(HEDGE_DELAY, read).await.ok().flatten();
        // This run has that one's lock and its address.
        if url.as_deref() == Some(self.url) && self.claimant.lock().has_same_records(replaced) {
            return;
        }
        let (by, began) = (self.claimant.lock().own_id(), Instant::now());
        let Some((url, by)) = url.zip(by) else { return std::future::pending().await };
        while !servers.makes_give_way(&url, &GiveWay { replaced, by }).await {
            sleep((began.elapsed() / 10).clamp(HEDGE_DELAY, LONGEST_CALL_PAUSE)).await;
        }
    }
}
