//! Compaction: keeps reads shallow and files few, and drops history below the horizon.
//!
//! A job reads only committed strata and uploads its output as it goes. Readers see nothing of it
//! before its one commit, so a job that fails or is cut short leaves only unnamed objects behind.

mod from_cache;
mod image;
mod merge;
mod plan;
mod scan;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tidewell_cache::EXTENT_BYTES;
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind, Tile};
use tidewell_remote::Edit;
use tidewell_types::{Error, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use self::from_cache::{cached_pages, take_snapshot, write_snapshot};
use self::plan::{DEPTH, Plan, plan, plan_above, plan_around, plan_images, plan_thorough};
use self::scan::{Reading, WINDOWS_BYTES};
use crate::state::attachment::Attachment;
use crate::state::damage::Place;
use crate::state::view::View;
use crate::write::flush::flush_through;
use crate::write::run_writer::{Destination, Written};

/// What a large job holds: its windows, and extents on their way to the disk and the store.
const JOB_MEMORY_BYTES: u64 = WINDOWS_BYTES + 8 * EXTENT_BYTES;
const SMALLEST_JOB_MEMORY_BYTES: u64 = 2 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(2);
const RETRY_CORRUPT_AFTER: Duration = Duration::from_secs(600);
/// A tenant has outrun compaction when this many deltas of some size lie above its newest image.
const OUTRUN_DEPTH: usize = 8 * DEPTH;
/// While readers need the disk, a job waits until this many deltas lie above the newest image.
const DEFERRED_DEPTH: usize = 4 * DEPTH;
const LONGEST_DEFERRAL: Duration = Duration::from_secs(60);
/// A snapshot costs memory, so a tenant rests this many times as long as it had one.
const REST_AFTER_A_SNAPSHOT: u32 = 3;
/// Unless this many deltas come first.
const RESTING_DEPTH: usize = 3 * DEPTH;
const LONGEST_FLUSH: Duration = Duration::from_secs(10);
const LONGEST_SNAPSHOT: Duration = Duration::from_secs(60);
const MEMORY_POLL: Duration = Duration::from_millis(20);

/// A standing job.
pub async fn compact_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    let (context, mut rested_at) = (&attachment.context, Instant::now());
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
        let deferred_until = Instant::now() + LONGEST_DEFERRAL;
        let is_below = |depth| !attachment.view.load().has_deltas_on_top(depth);
        while Instant::now() < deferred_until
            && (context.disk_pressure.is_high() && is_below(DEFERRED_DEPTH)
                || Instant::now() < rested_at && is_below(RESTING_DEPTH))
        {
            sleep(LONGEST_DEFERRAL.mul_f64((1.0 + context.jitter()) / 100.0)).await;
        }
        drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
        let began = Instant::now();
        if Box::pin(compact_from_memory(&attachment)).await? {
            rested_at = Instant::now() + REST_AFTER_A_SNAPSHOT * began.elapsed();
        } else if let Err(error) = Box::pin(compact_once(&attachment)).await {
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

/// Whether the tenant's ingest should wait for its compaction. Many small deltas do not count,
/// since they are dealt with in moments once their turn comes. Nor do those that damage keeps it from.
pub fn is_outrun(attachment: &Attachment) -> bool {
    let view = attachment.view.load();
    let newest = || view.index.map().iter().rev().take(OUTRUN_DEPTH);
    let least_bytes = attachment.context.config.layer_bytes / 8 * OUTRUN_DEPTH as u64;
    view.has_deltas_on_top(OUTRUN_DEPTH)
        && newest().map(Stratum::bytes).sum::<u64>() >= least_bytes
        && newest().last().is_some_and(|oldest| attachment.damage.is_below(oldest))
        && !*attachment.context.compaction_paused.borrow()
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

/// Makes images from cached pages, if images of a busy tenant are due and that works. It fails only with
/// the attachment.
async fn compact_from_memory(attachment: &Arc<Attachment>) -> Result<bool, Error> {
    let _alone = attachment.compacting.lock().await;
    let index = || attachment.view.load().index.clone();
    let Some(Plan::Image { base, deltas }) = next_plan(attachment, None) else { return Ok(false) };
    // A snapshot costs a flush, which is more than scanning a few small files does.
    let is_busy = deltas.iter().map(Stratum::bytes).sum::<u64>() >= attachment.layer_bytes() / 2;
    let is_on_top = deltas.last().map(Stratum::end) == Some(index().durable().lsn);
    if !is_busy || !is_on_top {
        return Ok(false);
    }
    let Some(pages) = cached_pages(attachment, base.as_ref(), &deltas).await else {
        return Ok(false);
    };

    let context = &attachment.context;
    let turn = context.disk_pressure.is_high().then(|| context.snapshot_turn.acquire());
    let must_wait = turn.is_some() && context.snapshot_turn.available_permits() == 0;
    context.metrics.queued_snapshots.inc_by(must_wait.into());
    let turn = OptionFuture::from(turn).await;
    let memory = context.compaction_memory.borrow(JOB_MEMORY_BYTES).await;
    let recall = async {
        let snapshot = take_snapshot(attachment, &pages).await?;
        flush_through(attachment, snapshot.lsn, Instant::now() + LONGEST_FLUSH).await.ok()?;
        let plan = plan_images(index().map().iter(), snapshot.lsn)?;
        let Plan::Image { base, deltas } = &plan else { return None };
        deltas.last().filter(|last| last.end() == snapshot.lsn)?;
        Some((write_snapshot(attachment, snapshot, base.as_ref(), deltas).await.ok()??, plan))
    };
    // The snapshot must not be what holds ingest back, least of all while the store is down.
    let deadline = Instant::now() + LONGEST_SNAPSHOT;
    let overstayed = async {
        while context.log_can_spare(0) && Instant::now() < deadline {
            sleep(MEMORY_POLL).await;
        }
    };
    let recalled = tokio::select! {
        biased;
        () = overstayed => None,
        recalled = recall => recalled,
    };
    drop((memory, turn));
    attachment.wake.sweeper.notify_one();
    let Some((written, plan)) = recalled else { return Ok(false) };
    context.metrics.images_from_cache.inc();
    let committed = commit(attachment, &plan, Some(written), false).await;
    attachment.check_live().map(|()| committed.is_ok())
}

/// Runs the next job. Images of a large tenant take long, so flushes that arrive meanwhile are
/// merged beside it.
async fn compact_once(attachment: &Attachment) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let damaged = attachment.damage.to_avoid().map(|(place, _)| place);
    let Some(plan) = next_plan(attachment, damaged) else { return Ok(()) };
    let floor = attachment.view.load().index.durable().lsn;
    let done = CancellationToken::new();
    let is_long = input_bytes(&plan) > OUTRUN_DEPTH as u64 / 2 * attachment.layer_bytes();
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
    let wanted = (3 * input_bytes(&plan)).clamp(SMALLEST_JOB_MEMORY_BYTES, JOB_MEMORY_BYTES);
    let memory = context.compaction_memory.borrow(wanted).await;
    // Not the whole view, which would keep memtables in memory for as long as the job runs.
    let view = View::of_saved(attachment.view.load().index.clone());
    let reading = Reading { context, paced: is_paced.then_some(attachment) };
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
    drop(memory);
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
    let (mut edit, mut to_cool) = (Edit::default(), Vec::new());
    if let Plan::Collect(strata) | Plan::Merge(strata) = plan {
        edit.remove = strata.clone();
    }
    if let Some(Written { stratum, uploaded, .. }) = written {
        let uploaded: Vec<_> =
            uploaded.into_iter().collect::<Result<_, _>>().map_err(Error::unavailable)?;
        let new_bytes = uploaded.iter().map(|uploaded| uploaded.layer().bytes).sum();
        context.metrics.compacted_bytes.inc_by(new_bytes);
        if !is_past && stratum.kind() == StratumKind::Image {
            to_cool = covered_layers(plan, &stratum);
        }
        (edit.add, edit.uploaded) = (vec![stratum], uploaded);
    }
    attachment.commit(edit).await?;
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
