//! Ends attachments as planned: for a move, for a deletion or a restore, and when the server stops.
//!
//! Each begins with a [last flush](crate::write::last_flush), and keeps the proof of that until the
//! attachment has ended or the leader has called the change off. No timer lets unsaved log in again.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_index::Edit;
use tidewell_protocol::control::{HAND_OVER_PAUSE, ORDER_LIMIT, Outcome};
use tidewell_types::{Error, Generation, Lsn, TenantName};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Host;
use super::outcome::refused;
use super::slot::Slot;
use crate::state::writer::Departure;
use crate::tenant::Tenant;

/// A server that stops waits no longer than this, even for a store that keeps confirming flushes.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(60);
/// It allows for a link to the store that is as slow as this.
const SLOWEST_BYTES_PER_SECOND: u64 = 500_000;
/// A commit to a slow store takes several requests, some of which time out at first. This allows for
/// that, and is less than the 30 s for which the leader waits for an answer.
const COMMIT_LIMIT: Duration = Duration::from_secs(25);

/// A confirmed hand-over that the leader has not called off.
pub(super) struct HandOver {
    pub generation: Generation,
    confirmed_at: Instant,
    departure: Arc<Departure>,
    _pause: DropGuard,
}

impl Host {
    /// Makes a last flush, and ends the attachment only if that worked (rule 11).
    pub fn stop_tenant(
        self: &Arc<Self>,
        name: TenantName,
        generation: Generation,
    ) -> impl Future<Output = Result<Outcome, Error>> + use<> {
        let (host, slot) = (self.clone(), self.slot_of(&name, generation));
        let stopping = self.context.background.spawn(async move {
            let stop = async {
                let slot = slot.ok_or_else(|| gone(&name, generation))?;
                let tenant = tenant_of(&slot).await?;
                let _flushed = tenant.last_flush(ORDER_LIMIT).await?;
                let _counted = tenant.save_last_usage(COMMIT_LIMIT).await?;
                slot.was_stopped.store(true, SeqCst);
                drop(host.detach(&name, generation));
                Ok::<_, Error>(())
            };
            match stop.await {
                // An earlier copy of the call may have done the work.
                Err(why) if !host.has_unreported_stop(&name, generation) => {
                    refused(Error::unavailable(why.message))
                }
                _ => host.take_ended(&name),
            }
        });
        async move { stopping.await.map_err(Error::unavailable) }
    }

    /// Makes a last flush, and then takes no log and begins no commit for [`HAND_OVER_PAUSE`] (rule
    /// 6). After that it writes appends through, until the leader calls the hand-over off.
    ///
    /// A server that `is_being_removed` hands over even if it can save only the log, and not the usage.
    pub async fn hand_over(
        &self,
        name: &TenantName,
        generation: Generation,
        is_being_removed: bool,
    ) -> Result<(), Error> {
        let slot = self.slot_of(name, generation).ok_or_else(|| gone(name, generation))?;
        let tenant = tenant_of(&slot).await?;
        // Writers need not wait for the bulk of the log, nor for a store that is down.
        let saved = tenant.flush(None, ORDER_LIMIT).await;
        saved.inspect_err(|_| tenant.clear_backlog()).map_err(Error::unavailable)?;
        if !is_being_removed {
            // This saves the usage. It is made even if there is none, since the successor cannot
            // attach to a store that is down, and appends could not be written through meanwhile.
            let commit = tenant.0.spawn(|it| async move { it.commit(Edit::default()).await });
            let late = |_| Error::unavailable("the store did not confirm a commit in time");
            timeout(COMMIT_LIMIT, commit).await.map_err(late)?.map_err(Error::unavailable)?;
        } else if tenant.save_usage_within(ORDER_LIMIT).await.is_err() {
            tracing::warn!(tenant = %name, lost = ?tenant.unsaved_usage(), "leaving usage unsaved");
        }
        let mut flushed = tenant.last_flush(ORDER_LIMIT).await.map_err(Error::unavailable)?;
        let called_off = CancellationToken::new();
        let hand_over = HandOver {
            generation,
            confirmed_at: Instant::now(),
            departure: flushed.departure(),
            _pause: called_off.clone().drop_guard(),
        };
        {
            let mut hand_overs = self.hand_overs.lock();
            if slot.has_ended() {
                return Err(gone(name, generation));
            }
            hand_overs.insert(name.clone(), hand_over);
        }
        let (paused, is_paused) = oneshot::channel();
        drop(tenant.0.spawn(|attachment| async move {
            let _no_appends = flushed;
            let pause = async {
                let _no_commits = attachment.writer.committer.lock().await;
                _ = paused.send(());
                std::future::pending::<()>().await
            };
            _ = timeout(HAND_OVER_PAUSE, called_off.run_until_cancelled(pause)).await;
            Ok(())
        }));
        // The pause only spares the successor a race, so the hand-over stands without it.
        _ = is_paused.await;
        Ok(())
    }

    /// Treats an attachment that has yet to open as handed over. `None` if it is busy or has ended.
    pub(super) fn write_appends_through(&self, slot: &Slot) -> Option<()> {
        let mut turn = slot.tenant()?.0.writer.appending.try_lock().ok()?;
        let mut hand_overs = self.hand_overs.lock();
        if slot.has_ended() || slot.lease.has_opened() {
            return None;
        }
        let hand_over = HandOver {
            generation: slot.generation,
            confirmed_at: Instant::now(),
            departure: Arc::default(),
            _pause: CancellationToken::new().drop_guard(),
        };
        *turn = Arc::downgrade(&hand_over.departure);
        hand_overs.insert(slot.name.clone(), hand_over);
        Some(())
    }

    /// At most `most` of the attachments that have been handed over, and have not ended.
    pub fn handing_over(&self, most: usize) -> Vec<(TenantName, Generation)> {
        let hand_overs = self.hand_overs.lock();
        hand_overs.iter().take(most).map(|(name, it)| (name.clone(), it.generation)).collect()
    }

    /// Lets these attachments take log as usual after one more commit, in answer to a heartbeat that was not composed
    /// before `sent`. That answer says nothing of a hand-over that has been confirmed since.
    pub fn call_off_hand_overs(&self, sent: Instant, called_off: &[(TenantName, Generation)]) {
        for (name, generation) in called_off {
            let mut hand_overs = self.hand_overs.lock();
            let is_meant = |it: &HandOver| it.generation == *generation && it.confirmed_at < sent;
            let is_meant = hand_overs.get(name).is_some_and(is_meant);
            let ended = is_meant.then(|| hand_overs.remove(name)).flatten();
            drop(hand_overs);
            let tenant = self.attached(name).filter(|it| it.generation() == *generation);
            let Some((HandOver { departure, .. }, tenant)) = ended.zip(tenant) else { continue };
            // A leader that has lost its records knows nothing of an attach index that is still on its
            // way to the store. This commit takes that index's number, or else finds the owner fenced.
            drop(tenant.0.spawn(|attachment| async move {
                let _departure = departure;
                attachment.commit(Edit::default()).await
            }));
        }
    }

    /// Makes every tenant's last flush, saves its usage, and [stops](Host::stop). It returns how many
    /// tenants it has left unsaved.
    ///
    /// The flushes need their leases, so renewals must go on meanwhile, on the same thread.
    pub async fn shut_down(&self) -> usize {
        self.is_shutting_down.store(true, SeqCst);
        let mut slots = self.all_slots();
        slots.retain(|slot| slot.lease.has_opened() && !slot.has_ended());
        let mut flushes = Vec::new();
        for slot in &slots {
            flushes.push(async move { tenant_of(slot).await?.last_flush(SHUTDOWN_LIMIT).await });
        }
        let deadline = Instant::now() + SHUTDOWN_LIMIT;
        // Uploads share the link, so none may end until nearly all of the log has been sent.
        let sending =
            Duration::from_secs(self.context.undurable.bytes() / SLOWEST_BYTES_PER_SECOND);
        let stored = || Vec::from_iter(slots.iter().filter_map(|it| it.tenant()).map(stored_log));
        let flushed = while_progressing(flushes, stored, ORDER_LIMIT + sending, deadline).await;
        // Reads have gone on while the tenants waited for each other.
        let mut saves = Vec::new();
        for (slot, is_flushed) in slots.iter().zip(flushed.iter().map(Option::is_some)) {
            saves.push(async move {
                let tenant = slot.tenant().filter(|_| is_flushed);
                let tenant = tenant.ok_or_else(|| gone(&slot.name, slot.generation))?;
                tenant.save_last_usage(SHUTDOWN_LIMIT).await
            });
        }
        let counted = while_progressing(saves, stored, ORDER_LIMIT, deadline).await;
        let mut unsaved = 0;
        for (slot, _) in slots.iter().zip(&counted).filter(|(_, proof)| proof.is_none()) {
            // A tenant may have moved away meanwhile, with all of its log.
            let has_lost =
                |it: &&Tenant| !slot.has_ended() || !it.is_durable(it.progress().ingested.lsn);
            let Some(tenant) = slot.tenant().filter(has_lost) else { continue };
            let lost = tenant.unsaved_usage();
            tracing::warn!(tenant = %slot.name, ?lost, "the last flush failed");
            unsaved += 1;
        }
        self.stop();
        unsaved
    }
}

/// The durable position, and how many further flushes have been uploaded.
fn stored_log(tenant: &Tenant) -> (Lsn, usize) {
    let uploaded =
        tenant.0.writer.log.lock().ready.values().filter(|it| it.pinned.is_none()).count();
    (tenant.progress().durable.lsn, uploaded)
}

/// The results of those `jobs` that succeed by the `deadline`. It gives up earlier after a period of
/// `patience` in which no job has ended and `progress` has not changed.
async fn while_progressing<T, P: PartialEq>(
    jobs: Vec<impl Future<Output = Result<T, Error>>>,
    progress: impl Fn() -> P,
    patience: Duration,
    deadline: Instant,
) -> Vec<Option<T>> {
    let (mut results, mut running) = (Vec::new(), FuturesUnordered::new());
    for (at, job) in jobs.into_iter().enumerate() {
        results.push(None);
        running.push(async move { (at, job.await.ok()) });
    }
    let limit = || deadline.min(Instant::now() + patience);
    loop {
        let before = progress();
        match timeout_at(limit(), running.next()).await {
            Ok(Some((at, result))) => results[at] = result,
            Err(_) if Instant::now() < deadline && progress() != before => {}
            _ => return results,
        }
    }
}

async fn tenant_of(slot: &Slot) -> Result<&Tenant, Error> {
    slot.tenant.wait().await.as_ref().ok_or_else(|| gone(&slot.name, slot.generation))
}

fn gone(name: &TenantName, generation: Generation) -> Error {
    Error::unavailable(format!("generation {generation} of {name} is not here"))
}
