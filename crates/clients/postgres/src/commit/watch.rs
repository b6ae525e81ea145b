//! Renews the lease, looks for a successor, and gives up on a tenant that makes no progress.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;

use tidewell_client::{Progress, Tenant, WriteLock};
use tidewell_types::{Error as Refusal, ErrorCode, Lsn};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep_until};

use super::{Committer, is_final};
use crate::Error;
use crate::filesystem::POLL_INTERVAL;
use crate::lease::{Expiry, LEASE};

impl Committer {
    /// `name` is the one under which this primary may have taken the write lock.
    pub(super) async fn watch(
        &self,
        name: u64,
        lease: Sender<Expiry>,
    ) -> Result<Infallible, Error> {
        let (tenant_name, patience) = (&self.shared.tenant, self.shared.patience);
        // A later answer would renew nothing.
        let tenant = self.tenant.with_deadline(patience.min(LEASE));
        let lock = WriteLock::new(tenant.clone(), name);
        let (mut well_at, mut before, mut reported) =
            (Instant::now(), self.writer().progress(), None);
        loop {
            let (asked_at, expiry) = (Instant::now(), Expiry::from_now());
            let unconfirmed = self.confirm_primacy(&tenant, &lock).await.err();
            if unconfirmed.is_none() {
                lease.send_replace(expiry);
            }
            let now = self.writer().progress();
            let is_stuck = is_stuck(before, now, self.shared.state.lock().wanted_lsn);
            before = now;
            let refusal = self.writer().trouble().filter(|error| {
                !error.code.is_overtaken() || !self.is_abandoning_drop.load(SeqCst)
            });
            let is_limited = refusal.as_ref().is_some_and(|it| it.code == ErrorCode::RateLimited);
            if unconfirmed.is_none() && (!is_stuck || is_limited) {
                well_at = Instant::now();
            }
            let is_slow = well_at.elapsed() >= patience.min(LEASE);
            let trouble = unconfirmed.or_else(|| self.explain(refusal, now, is_slow));
            match trouble {
                Some(error) if is_final(&error) => return Err(self.verdict(error)),
                Some(error) if well_at.elapsed() >= patience => {
                    return Err(Error::GaveUp(tenant_name.clone(), patience, error));
                }
                Some(error) if reported.replace(error.code) != Some(error.code) => match error.code
                {
                    ErrorCode::RateLimited => tracing::warn!("{tenant_name} is slowed: {error}"),
                    _ => {
                        tracing::warn!("waiting for {tenant_name}, for up to {patience:?}: {error}")
                    }
                },
                None if reported.take_if(|code| *code != ErrorCode::RateLimited).is_some() => {
                    tracing::info!("{tenant_name} answers again");
                }
                _ => {}
            }
            sleep_until(asked_at + POLL_INTERVAL).await;
        }
    }

    /// Succeeds if the tenant's WAL ends in an entry of this primary, and is a `conflict` if it ends in
    /// another's. It also learns whether a successor is waiting for its turn.
    async fn confirm_primacy(&self, tenant: &Tenant, lock: &WriteLock) -> Result<(), Refusal> {
        let durable_lsn = self.writer().progress().durable.lsn;
        self.own_marks.lock().retain(|mark| mark.lsn >= durable_lsn);
        let marks = lock.marks_if_free().await?;
        if self.is_yielding.swap(marks.is_none(), SeqCst) {
            self.shared.work.notify_one();
        }
        let end = match marks {
            Some(marks) => marks.ingested,
            None => tenant.marks().await?.ingested,
        };
        if end.lsn < durable_lsn {
            Err(Refusal::corrupt(format!(
                "the WAL has gone back from {durable_lsn} to {}",
                end.lsn
            )))
        } else if self.own_marks.lock().contains(&end) {
            Ok(())
        } else {
            Err(Refusal::conflict("the WAL ends in another writer's entry"))
        }
    }

    /// What holds up the commits of a primary whose server answers. That server says of an outage of
    /// the bucket only that a flush is late.
    fn explain(&self, refusal: Option<Refusal>, now: Progress, is_slow: bool) -> Option<Refusal> {
        let is_vague = refusal.as_ref().is_none_or(|error| error.code == ErrorCode::Unavailable);
        if !(is_slow && is_vague) {
            refusal
        } else if now.ingested != now.durable {
            Some(Refusal::unavailable("its server answers, but cannot save the WAL in the bucket"))
        } else if self.is_yielding.load(SeqCst) {
            Some(Refusal::unavailable("another writer holds its write lock"))
        } else {
            refusal.or(Some(Refusal::unavailable("an append is unanswered")))
        }
    }
}

/// Whether somebody waits for WAL to become durable, and none has come closer to that.
fn is_stuck(before: Progress, now: Progress, wanted_lsn: Lsn) -> bool {
    let is_arriving = before.ingested.lsn < now.ingested.lsn && now.ingested.lsn < wanted_lsn;
    wanted_lsn > now.durable.lsn && now.durable == before.durable && !is_arriving
}
