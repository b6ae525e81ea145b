//! Cuts the chains of flushes that could not wait for the bases of their cuts, and of appends
//! that were [written through](crate::write::write_through).
//!
//! A merge cuts the long chains of its inputs, so each such stratum is merged with nothing else. This
//! is the least urgent work there is: it waits until no other job waits, and is
//! not done if another merge has taken the stratum by then.
//!
//! The list of those strata is only in memory. A later owner finds them by the reads that they slow down.

use std::sync::Arc;
use std::time::Duration;

use tidewell_layer::{LayerId, Stratum};
use tidewell_types::{Error, Lsn};
use tokio::time::sleep;

use super::job::FirstTurn;
use super::plan::Plan;
use super::{is_job_due, pause_after, run_with_merges};
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// Beyond this many strata, the oldest are left as they are.
const MOST_STRATA: usize = 1024;
const POLL_PERIOD: Duration = Duration::from_secs(5);

/// `stratum` has been flushed, and need not be committed yet.
pub fn cut_later(attachment: &Arc<Attachment>, stratum: &Stratum) {
    let mut strata = attachment.uncut.lock();
    if strata.is_empty() {
        drop(attachment.spawn(cut_all));
    } else if strata.len() == MOST_STRATA {
        strata.pop_front();
    }
    strata.push_back(identity(stratum));
}

/// A read has met an uncut chain at `lsn`. Only an earlier owner's stratum is noted, so a chain that no
/// merge can cut costs one merge for each attachment, and not one for each read.
pub fn cut_if_inherited(attachment: &Arc<Attachment>, view: &View, lsn: Lsn) {
    let mut strata = view.index.map().downward_from(lsn).take(2);
    let Some(stratum) = strata.find(|it| it.start() < lsn && lsn <= it.end()) else { return };
    let is_inherited = stratum.tiles()[0].layer.object.generation < attachment.generation;
    if is_inherited && !attachment.uncut.lock().contains(&identity(stratum)) {
        cut_later(attachment, stratum);
    }
}

fn identity(stratum: &Stratum) -> (Lsn, LayerId) {
    (stratum.end(), stratum.tiles()[0].layer.id)
}

async fn cut_all(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        sleep(POLL_PERIOD.mul_f64(1.0 + attachment.context.jitter())).await;
        while let Some(done) = Box::pin(cut_oldest(&attachment)).await {
            let mut strata = attachment.uncut.lock();
            strata.retain(|&stratum| stratum != done);
            if strata.is_empty() {
                return Ok(());
            }
        }
    }
}

/// Gives the stratum that needs no more work, unless this is not the time.
async fn cut_oldest(attachment: &Attachment) -> Option<(Lsn, LayerId)> {
    let oldest @ (end, _) = *attachment.uncut.lock().front()?;
    let alone = attachment.compacting.try_lock().ok()?;
    if attachment.reader.view.load().inline_run_start < end || !is_calm(attachment) {
        return None;
    }
    let plan = {
        let index = &attachment.reader.view.load().index;
        // Images at its end come before it.
        let stratum = index.map().downward_from(end).take(2).find(|it| identity(it) == oldest);
        let is_wanted = |it: &&Stratum| end > index.horizon() && attachment.damage.is_below(it);
        stratum.filter(is_wanted).and_then(|stratum| Plan::merge(&[stratum]))
    };
    let Some(plan) = plan else { return Some(oldest) };
    let Err(error) = run_with_merges(attachment, plan, FirstTurn::default(), u64::MAX, None).await
    else {
        return Some(oldest);
    };
    drop(alone);
    sleep(pause_after(attachment, &error)).await;
    None
}

fn is_calm(attachment: &Attachment) -> bool {
    let (context, damaged) = (&attachment.context, attachment.damage.to_avoid());
    !context.flushes_are_behind()
        && !*context.compaction_paused.borrow()
        && context.started.elapsed() >= context.config.compaction_delay
        && context.compactions.waiting_jobs() == 0
        && !is_job_due(attachment, damaged.map(|(place, _)| place))
}
