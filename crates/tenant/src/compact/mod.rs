//! Compaction: keeps reads shallow and files few, and drops history below the horizon.
//!
//! A job reads only committed strata, and never a cached page, and uploads its output as it goes.
//! Readers see nothing of it before its one commit, so a job that fails or is cut short leaves only
//! unnamed objects behind.

mod duty_cycle;
mod image;
mod merge;
mod plan;
pub mod policy;
mod scan;
pub mod scheduler;

use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::EXTENT_BYTES;
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind, Tile};
use tidewell_remote::Edit;
use tidewell_types::{Error, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use self::duty_cycle::DutyCycle;
use self::plan::{MAX_DEPTH, Plan, plan, plan_above, plan_around, plan_thorough};
use self::policy::{Debt, may_defer};
use self::scan::{Reading, WINDOWS_BYTES};
use self::scheduler::JobPermit;
use crate::state::attachment::Attachment;
use crate::state::damage::Place;
use crate::state::view::View;
use crate::write::run_writer::{Destination, Written};

/// What a large job holds: its windows, and extents on their way to the disk and the store.
const JOB_MEMORY_BYTES: u64 = WINDOWS_BYTES + 8 * EXTENT_BYTES;
const RETRY_AFTER: Duration = Duration::from_secs(2);
const RETRY_CORRUPT_AFTER: Duration = Duration::from_secs(600);
/// A job that is put off, or waits for its turn, looks at its tenant again this often.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// A standing job.
pub async fn compact_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    let context = &attachment.context;
    loop {
        let (damaged, retry_at) = attachment.damage.to_avoid().unzip();
        if next_plan(&attachment, damaged).is_none() {
            let woken = attachment.wake.compactor.notified();
            match retry_at {
                Some(retry_at) => drop(Box::pin(timeout_at(retry_at, woken)).await),
                None => woken.await,
            }
            continue;
        }
        sleep_until(context.started + context.config.compaction_delay).await;
        let due_at = Instant::now();
        while context.disk_pressure.is_high()
            && may_defer(attachment.view.load().deltas_on_top(MAX_DEPTH), due_at.elapsed())
        {
            sleep(REVIEW_PERIOD.mul_f64(1.0 + context.jitter())).await;
        }
        drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
        if let Err(error) = Box::pin(compact_once(&attachment)).await {
            attachment.check_live()?;
            tracing::warn!(tenant = %attachment.namespace.tenant, %error, "a compaction failed");
            sleep(RETRY_AFTER.mul_f64(1.0 + context.jitter())).await;
        }
    }
}

/// Makes images at `tip`, which is durable, merges small files, and drops what has expired.
pub async fn compact_thoroughly(attachment: Arc<Attachment>, tip: Lsn) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let horizon = attachment.progress().horizon;
    let next_step = || {
        let index = &attachment.view.load().index;
        plan_thorough(index.map().iter(), horizon, tip, attachment.layer_bytes())
    };
    while let Some(plan) = next_step() {
        run(&attachment, plan, false).await?;
    }
    Ok(())
}

/// Deltas that damage keeps compaction from covering do not count.
fn debt(attachment: &Attachment) -> Debt {
    let index = &attachment.view.load().index;
    let sound = index.map().iter().rev().take_while(|it| attachment.damage.is_below(it));
    Debt::of(sound, attachment.context.config.layer_bytes)
}

/// The debt that back-pressure goes by. While compaction is paused there is none.
pub fn debt_against_ingest(attachment: &Attachment) -> Debt {
    let least = Debt::SLOWS_INGEST.0 as usize;
    let may_matter = attachment.view.load().deltas_on_top(least) == least
        && !*attachment.context.compaction_paused.borrow();
    if may_matter { debt(attachment) } else { Debt::default() }
}

/// Waits for a job's turn, and moves it up in the queue as its tenant's debt grows.
async fn admit(attachment: &Attachment, bytes: u64, is_asked_for: bool) -> JobPermit<'_> {
    let due_at = Instant::now();
    loop {
        let debt = if is_asked_for { Debt::SLOWS_INGEST } else { debt(attachment) };
        let turn = attachment.context.compactions.admit(bytes, due_at, debt);
        if let Ok(permit) = timeout(REVIEW_PERIOD, turn).await {
            return permit;
        }
    }
}

fn next_plan(attachment: &Attachment, damaged: Option<Place>) -> Option<Plan> {
    let index = &attachment.view.load().index;
    let (strata, horizon, layer_bytes) =
        (index.map().iter(), index.horizon(), attachment.layer_bytes());
    match damaged {
        Some(damaged) => plan_around(strata, horizon, layer_bytes, damaged),
        None => plan(strata, horizon, layer_bytes),
    }
}

/// Runs the next job. Images of a large tenant take long, so flushes that arrive meanwhile are
/// merged beside it.
async fn compact_once(attachment: &Attachment) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let damaged = attachment.damage.to_avoid().map(|(place, _)| place);
    let Some(plan) = next_plan(attachment, damaged) else { return Ok(()) };
    let floor = attachment.view.load().index.durable().lsn;
    let done = CancellationToken::new();
    let is_long = input_bytes(&plan) > MAX_DEPTH as u64 * attachment.layer_bytes();
    let job = async {
        let _done = done.drop_guard_ref();
        run(attachment, plan, true).await
    };
    let beside = async {
        while is_long && !done.is_cancelled() {
            let plan = plan_above(attachment.view.load().index.map().iter(), floor);
            match plan {
                Some(plan) => run(attachment, plan, true).await?,
                None => drop(done.run_until_cancelled(attachment.wake.compactor.notified()).await),
            }
        }
        Ok(())
    };
    let (job, beside) = tokio::join!(job, beside);
    job.and(beside)
}

async fn run(attachment: &Attachment, plan: Plan, is_paced: bool) -> Result<(), Error> {
    let context = &attachment.context;
    let permit = admit(attachment, JOB_MEMORY_BYTES.min(3 * input_bytes(&plan)), !is_paced).await;
    // Not the whole view, which would keep memtables in memory for as long as the job runs.
    let view = View::of_saved(attachment.view.load().index.clone());
    let duty_cycle = is_paced.then(|| DutyCycle::begin(attachment));
    let reading = Reading { context, duty_cycle: duty_cycle.as_ref() };
    let is_past = is_under_an_image(&view, &plan);
    let destination = if is_past { Destination::Store } else { Destination::DiskAndStore };
    let written = match &plan {
        Plan::Collect(_) => Ok(None),
        Plan::Image { base, deltas } => {
            let images =
                image::write_images(attachment, reading, destination, base.as_ref(), deltas);
            images.await.map(Some)
        }
        Plan::Merge(_) => {
            let deltas: Vec<_> = plan.inputs().collect();
            let merged = merge::write_merged(attachment, &view, reading, destination, &deltas);
            merged.await.map(Some)
        }
    };
    drop(permit);
    // If it has failed, no commit will say that there may be orphans.
    attachment.wake.sweeper.notify_one();

    match written {
        Ok(written) => commit(attachment, &plan, written, is_past).await,
        Err(error) => {
            let unreadable = error.unreadable().cloned();
            let error = attachment.explain(&view, error).await;
            if let Some(object) = unreadable.filter(|_| error.code == ErrorCode::Corrupt) {
                record_damage(attachment, &plan, &object);
            }
            Err(error)
        }
    }
}

async fn commit(
    attachment: &Attachment,
    plan: &Plan,
    written: Option<Written>,
    is_past: bool,
) -> Result<(), Error> {
    let context = &attachment.context;
    let (mut edit, mut to_cool, mut new_copies) = (Edit::default(), Vec::new(), Vec::new());
    if let Plan::Collect(strata) | Plan::Merge(strata) = plan {
        edit.remove = strata.clone();
    }
    if let Some(Written { stratum, uploaded, copies, .. }) = written {
        let uploaded: Vec<_> =
            uploaded.into_iter().collect::<Result<_, _>>().map_err(Error::unavailable)?;
        let new_bytes = uploaded.iter().map(|uploaded| uploaded.layer().bytes).sum();
        context.metrics.compacted_bytes.inc_by(new_bytes);
        if !is_past && stratum.kind() == StratumKind::Image {
            to_cool = covered_layers(plan, &stratum);
        }
        (edit.add, edit.uploaded, new_copies) = (vec![stratum], uploaded, copies);
    }
    attachment.commit(edit).await?;
    attachment.keep_copies(new_copies);
    context.metrics.compactions.inc();
    to_cool.iter().for_each(|layer| context.cache.demote(layer));
    Ok(())
}

fn record_damage(attachment: &Attachment, plan: &Plan, object: &ObjectName) {
    let has_it = |stratum: &&Stratum| stratum.tiles().iter().any(|it| it.layer.object == *object);
    if let Some(stratum) = plan.inputs().find(has_it) {
        let pause = RETRY_CORRUPT_AFTER.mul_f64(1.0 + attachment.context.jitter());
        attachment.damage.note(stratum, Instant::now() + pause);
    }
}

/// Whether only reads of the past will need what `plan` makes.
fn is_under_an_image(view: &View, plan: &Plan) -> bool {
    let end = plan.inputs().map(Stratum::end).max();
    let mut above = view.index.map().iter().rev().take_while(|stratum| Some(stratum.end()) >= end);
    above.any(|stratum| stratum.kind() == StratumKind::Image)
}

/// The inputs of `images` that it does not share, and that reads at the tip no longer need.
fn covered_layers(plan: &Plan, images: &Stratum) -> Vec<Arc<Layer>> {
    let is_covered = |tile: &&Tile| images.layer_for(tile.first_page) != &tile.layer;
    plan.inputs().flat_map(Stratum::tiles).filter(is_covered).map(|it| it.layer.clone()).collect()
}

fn input_bytes(plan: &Plan) -> u64 {
    plan.inputs().map(Stratum::bytes).sum()
}
