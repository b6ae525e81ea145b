//! Decides when to look for a tenant's orphans. Listing costs money, so it is done only after
//! something has happened that can leave one: an earlier attachment, writing in this one, or the
//! [expiry](super::expiry) of a retired index. A branch can give layers back at any time, so a tenant
//! that has borrowers is swept every hour.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{Edit, Header, SweepError, Swept};
use tidewell_types::Error;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::state::attachment::Attachment;

/// Late enough for the requests of the attachment before to have landed, and for a restart's
/// reads to have had the link to themselves.
const AFTER_ATTACH: Duration = Duration::from_secs(15 * 60);
const AFTER_FAILURE: Duration = AFTER_ATTACH;
const AFTER_WRITING: Duration = Duration::from_secs(12 * 60 * 60);
/// A commit leaves to the sweep whatever a retired index or a branch might name, which can be much.
pub const WHILE_SHARED: Duration = Duration::from_secs(30 * 60);

/// Whether an earlier attachment began the tenant, so soon after the name's last one had gone that the
/// purge of that one may be unfinished. It then cannot wait for this attachment's first sweep.
fn may_have_cut_a_purge_short(attachment: &Attachment) -> bool {
    let view = attachment.reader.view.load();
    let Header { succession, incarnation, generation, .. } = view.index.header();
    let age_ms = attachment.context.store.unix_ms().saturating_sub(succession.named_unix_ms);
    succession.tokens_from_unix_ms > 0
        && incarnation.0 < generation.0
        && Duration::from_millis(age_ms) < 2 * AFTER_ATTACH
}

/// A standing job.
pub async fn sweep_now_and_then(attachment: Arc<Attachment>) -> Result<(), Error> {
    let has_predecessors = attachment.reader.view.load().index.header().receipt().attach_number > 1;
    if may_have_cut_a_purge_short(&attachment) {
        // The next sweep meets any failure again, and reports it.
        _ = Box::pin(attachment.writer.sweeper.purge()).await;
    }
    if has_predecessors {
        sleep(stretched(&attachment, AFTER_ATTACH)).await;
        Box::pin(sweep_until_done(&attachment)).await;
    }
    loop {
        if !has_borrowers(&attachment) {
            attachment.wake.sweeper.notified().await;
        }
        let stretch = 1.0 + attachment.context.jitter();
        let due = Instant::now() + AFTER_WRITING.mul_f64(stretch);
        loop {
            sleep_until(due.min(Instant::now() + WHILE_SHARED.mul_f64(stretch))).await;
            if Instant::now() >= due
                || has_borrowers(&attachment)
                || has_retired_indexes(&attachment)
            {
                break;
            }
        }
        Box::pin(sweep_until_done(&attachment)).await;
    }
}

/// Repeats a sweep until one has removed all that is due.
async fn sweep_until_done(attachment: &Attachment) {
    while sweep(attachment).await.is_err() {
        sleep(stretched(attachment, AFTER_FAILURE)).await;
    }
}

/// Repeats a sweep until one has run to its end, and leaves what that could not remove to the standing
/// job. A locked object may stay for years, and must not hold up the caller. `hurry` ends the pause
/// after a failure.
pub async fn sweep_once_through(attachment: &Attachment, hurry: &Notify) {
    loop {
        match sweep_what_can_go(attachment).await {
            Ok(Swept { hindrance: None, .. }) => return,
            Ok(_) => return attachment.wake.sweeper.notify_one(),
            Err(_) => _ = timeout(stretched(attachment, AFTER_FAILURE), hurry.notified()).await,
        }
    }
}

/// An operator's sweep, which also repairs a lost name key. Each part is done even if the other fails.
pub async fn sweep_and_repair(attachment: Arc<Attachment>) -> Result<Swept, Error> {
    let repair = Box::pin(attachment.writer.sweeper.repair_name_key());
    let (swept, repaired) = tokio::join!(biased; sweep(&attachment), repair);
    let repaired = repaired.map_err(|error| explain(&attachment, error));
    swept.and_then(|swept| repaired.map(|()| swept))
}

/// Fails if it leaves garbage that is due.
pub async fn sweep(attachment: &Attachment) -> Result<Swept, Error> {
    let swept = sweep_what_can_go(attachment).await?;
    match &swept.hindrance {
        Some(why) => Err(Error::unavailable(format!("the sweep has left garbage, because {why}"))),
        None => Ok(swept),
    }
}

async fn sweep_what_can_go(attachment: &Attachment) -> Result<Swept, Error> {
    let swept = Box::pin(attachment.writer.sweeper.sweep()).await;
    if let Err(SweepError::Corrupt(_)) = swept {
        // This ends the attachment if the head has gone back, so that it saves no more log there.
        Box::pin(attachment.check_owner()).await?;
    }
    if attachment.writer.sweeper.has_borrowers_to_drop() {
        Box::pin(attachment.commit(Edit::default())).await?;
    }
    swept.map_err(|error| explain(attachment, error))
}

fn explain(attachment: &Attachment, error: SweepError) -> Error {
    match error {
        SweepError::Fenced { stored } => attachment.fenced(stored),
        SweepError::Unavailable(_) => Error::unavailable(error),
        SweepError::Corrupt(_) => Error::corrupt(error),
    }
}

fn has_borrowers(attachment: &Attachment) -> bool {
    attachment.reader.view.load().index.header().may_have_borrowers()
}

fn has_retired_indexes(attachment: &Attachment) -> bool {
    !attachment.reader.view.load().index.header().retired.is_empty()
}

/// Stretches a wait by up to its own length, to spread the tenants out.
pub fn stretched(attachment: &Attachment, wait: Duration) -> Duration {
    wait.mul_f64(1.0 + attachment.context.jitter())
}
