//! Ends attachments as planned: for a move, for a deletion or a restore, and when the server stops.
//!
//! Each begins with a [last flush](crate::write::last_flush), and keeps the proof of that until the
//! attachment has ended. In a move, that flush's commit also names the successor (rule 20).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_index::Edit;
use tidewell_protocol::control::{Flush, HandOver, ORDER_LIMIT, Outcome, Prolong};
use tidewell_protocol::http::Route;
use tidewell_types::{Error, Generation, Lsn, SERVING_LEASE, SuccessorId, TenantName, TokenRule};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Host;
use super::outcome::refused;
use super::slot::{Slot, UNUSED_LIFE};
use crate::tenant::Tenant;

/// A server that stops waits no longer than this, even for a store that keeps confirming flushes.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(60);
/// It allows for a link to the store that is as slow as this.
const SLOWEST_BYTES_PER_SECOND: u64 = 500_000;
/// A commit to a slow store takes several requests, some of which time out at first. This allows for
/// that, and is less than the 30 s for which the leader waits for an answer.
const COMMIT_LIMIT: Duration = Duration::from_secs(25);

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

    /// Saves the log while appends go on, and says whether the store has confirmed a commit meanwhile.
    /// So writers wait neither for the bulk of the log, nor for a store that is down.
    pub async fn flush_for_move(&self, order: Flush) -> Result<bool, Error> {
        let Flush { tenant: name, generation, is_being_removed } = order;
        let slot = self.slot_of(&name, generation).ok_or_else(|| gone(&name, generation))?;
        let tenant = tenant_of(&slot).await?;
        let before = tenant.index().number();
        let saved = tenant.flush(None, ORDER_LIMIT).await;
        saved.inspect_err(|_| tenant.clear_backlog()).map_err(Error::unavailable)?;
        if tenant.index().number() > before {
            return Ok(true);
        }
        let limit = if is_being_removed { ORDER_LIMIT } else { COMMIT_LIMIT };
        let commit = tenant.0.spawn(|it| async move { it.commit(Edit::default()).await });
        Ok(timeout(limit, commit).await.ok().transpose().map_err(Error::unavailable)?.is_some())
    }

    /// Begins to hand a tenant over, unless this order has come before, and resolves with the outcome.
    pub fn hand_over(self: &Arc<Self>, order: HandOver) -> impl Future<Output = Outcome> + use<> {
        let HandOver { tenant: name, generation, id, successor, successor_id, .. } = order;
        let successor = successor.map(|route| (route, successor_id));
        let outcome = self.slot_of(&name, generation).map(|slot| {
            let begin = || {
                let outcome = Arc::new(SetOnce::new());
                let depart = self.clone().depart(slot.clone(), successor, outcome.clone());
                self.context.background.spawn(depart);
                outcome
            };
            slot.hand_overs.lock().entry(id).or_insert_with(begin).clone()
        });
        let host = self.clone();
        async move {
            match outcome {
                Some(outcome) => outcome.wait().await.clone(),
                None => host.take_ended(&name),
            }
        }
    }

    async fn depart(
        self: Arc<Self>,
        slot: Arc<Slot>,
        successor: Option<(Route, SuccessorId)>,
        outcome: Arc<SetOnce<Outcome>>,
    ) {
        let departed = async {
            let tenant = tenant_of(&slot).await?;
            let Some((route, successor)) = successor else {
                let _flushed = tenant.last_flush(ORDER_LIMIT).await?;
                tracing::warn!(tenant = %slot.name, lost = ?tenant.unsaved_usage(), "leaving usage unsaved");
                slot.was_stopped.store(true, SeqCst);
                self.end(&slot);
                let receipt = tenant.index().header().receipt();
                _ = outcome.set(Outcome::HandedOver { receipt, root: None });
                return Ok(());
            };
            let (_flushed, handed_over) = tenant.last_commit(successor, ORDER_LIMIT).await?;
            slot.was_stopped.store(true, SeqCst);
            self.forward(route, tenant.token_rule());
            _ = outcome.set(handed_over);
            // Reads go on while the successor attaches, and the leader usually ends them. If it
            // does not, the head shows when clients should be sent on.
            while timeout(SERVING_LEASE / 4, slot.ended.cancelled()).await.is_err() {
                if tenant.0.writer.lease.is_after_last(Instant::now()) {
                    tenant.0.suspect_replacement();
                }
            }
            Ok::<_, Error>(())
        };
        match departed.await {
            Ok(()) => {}
            Err(_) if slot.has_ended() => {
                self.end(&slot);
                _ = outcome.set(self.take_ended(&slot.name));
            }
            Err(why) => _ = outcome.set(refused(Error::unavailable(why.message))),
        }
    }

    /// Prolongs the last lease of an owner that is handing over, and reads its clock for the next time.
    pub fn prolong(&self, Prolong { tenant, generation, from }: Prolong) -> Result<u64, Error> {
        let slot = self.slot_of(&tenant, generation).ok_or_else(|| gone(&tenant, generation))?;
        Ok(slot.lease.prolong_last(from))
    }

    /// Remembers where a tenant has gone, until clients have had time to ask a controller.
    fn forward(self: &Arc<Self>, route: Route, token_rule: TokenRule) {
        let (host, forward) = (self.clone(), Arc::new((route, token_rule)));
        self.forwards.lock().insert(forward.0.tenant.clone(), forward.clone());
        self.spawn(async move {
            sleep(UNUSED_LIFE).await;
            host.shared_lease.running().await;
            let mut forwards = host.forwards.lock();
            if forwards.get(&forward.0.tenant).is_some_and(|it| Arc::ptr_eq(it, &forward)) {
                forwards.remove(&forward.0.tenant);
            }
        });
    }

    /// The successor to which this server has lately handed a tenant over, and which tokens are for it.
    pub fn successor_of(&self, name: &TenantName) -> Option<(Route, TokenRule)> {
        self.forwards.lock().get(name).map(|it| (**it).clone())
    }

    /// Makes every tenant's last flush, saves its usage, and [stops](Host::stop). It returns how many
    /// tenants it has left unsaved.
    ///
    /// The flushes need their leases, so renewals must go on meanwhile, on the same thread.
    pub async fn shut_down(&self) -> usize {
        self.is_shutting_down.store(true, SeqCst);
        let mut slots = self.all_slots();
        slots.retain(|it| it.lease.has_opened() && !it.has_ended() && !it.was_stopped.load(SeqCst));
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
        let heads = || Vec::from_iter(slots.iter().map(|it| Some(it.tenant()?.index().number())));
        let counted = while_progressing(saves, heads, ORDER_LIMIT, deadline).await;
        let mut unsaved = 0;
        for (slot, _) in slots.iter().zip(&counted).filter(|(_, proof)| proof.is_none()) {
            // A tenant may have moved away meanwhile, with all of its log.
            let has_lost = |it: &&Tenant| {
                let is_saved = slot.has_ended() && it.is_durable(it.progress().ingested.lsn);
                !is_saved && !slot.was_stopped.load(SeqCst)
            };
            let Some(tenant) = slot.tenant().filter(has_lost) else { continue };
            let lost = tenant.unsaved_usage();
            tracing::warn!(tenant = %slot.name, ?lost, "the last flush failed");
            unsaved += 1;
        }
        self.stop();
        unsaved
    }
}

impl Slot {
    /// Resolves once every order to hand over has been refused. If one has not, it ends the
    /// attachment, so that a new leader attaches the tenant again.
    pub(super) async fn hand_overs_refused(&self) {
        let outcomes = Vec::from_iter(self.hand_overs.lock().values().cloned());
        for outcome in outcomes {
            if !matches!(outcome.wait().await, Outcome::Refused { .. }) {
                self.ended.cancel();
                std::future::pending().await
            }
        }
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
