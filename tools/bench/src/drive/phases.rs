//! Runs the phases: starts the clock, and gathers what readers, writers and events recorded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::OptionFuture;
use tidewell_local::SmallPages;
use tokio::task::JoinSet;
use tokio::time::timeout_at;
use tokio_util::task::AbortOnDropHandle;

use super::readers::Readers;
use super::run::{Run, instant_of, run_all};
use super::sampler::Sampler;
use super::setup::{Prepared, hold_compaction};
use super::stage::Stage;
use super::writers::{Writer, follow_schedule};
use super::{events, horizon};
use crate::Error;
use crate::record::now;
use crate::report::{Phases, Report};
use crate::workload::MB;

/// How long before the first phase its clock is set, so that every task is waiting by then.
const LEAD_S: f64 = 0.2;

/// Returns when the phases have ended and their open work is done or given up. No writer is left.
pub async fn run_phases(
    stage: &Arc<Stage>,
    readers: Readers,
    prepared: &mut Prepared,
    start_at: Option<SystemTime>,
    report: &mut Report,
) -> Result<Phases, Error> {
    let (run, plan) = (&stage.run, &stage.run.plan);
    run.progress.stage("connecting", 1);
    let readers = readers.connect(run, &stage.reach_for_reading()?).await?;
    let mut sampler = None;
    if let Some(own) = &stage.own {
        sampler = Some(Sampler::prepare(run, own).await?);
        report.set("setup.rss_peak_mb", own.servers.reset_resident_peaks() as f64 / MB);
        (0..plan.workload.cluster.servers).try_for_each(|it| own.servers.throttle_disk(it))?;
        own.store.apply(|_| {}).await?;
    }
    let origin = start_clock(run, start_at, report)?;

    let _display =
        AbortOnDropHandle::new(tokio::spawn(display(run.clone(), readers.ended.clone())));
    let retaining = (0..plan.tenants.len()).filter(|&tenant| plan.data_of(tenant).retain_mb > 0.0);
    let mut horizons: JoinSet<_> =
        retaining.map(|tenant| horizon::follow_tip(stage.clone(), tenant)).collect();
    let mut writers = BTreeMap::<_, Vec<_>>::new();
    for writer in prepared.writers.drain(..) {
        writers.entry(stage.assigned[writer.tenant]).or_default().push(writer);
    }
    let writers = writers.into_values().map(|of_shard| write(stage.clone(), of_shard));
    let events = (0..plan.workload.events.len()).map(|event| events::play(stage.clone(), event));
    let compaction = async {
        run.sleep_until(-LEAD_S / 10.0).await;
        // An event at the very start may take a server away before it has heard.
        let resumed = timeout_at(instant_of(origin + plan.end_s()), hold_compaction(stage, false));
        resumed.await.unwrap_or(Ok(()))
    };
    // The heap grows whenever reads pile up, and that must not make other reads late.
    let _small_pages = SmallPages::begin();
    let ((sheets, connections), writers, events, samples, ()) = tokio::try_join!(
        readers.read(),
        run_all(usize::MAX, writers),
        run_all(usize::MAX, events),
        async { OptionFuture::from(sampler.map(Sampler::sample)).await.unwrap_or(Ok(Vec::new())) },
        compaction,
    )?;
    let settled = async { while horizons.join_next().await.is_some() {} };
    _ = timeout_at(instant_of(run.time_of(run.cutoff_s())), settled).await;

    let failed = writers.iter().flatten().filter_map(|writer| writer.client.trouble());
    let failed: Vec<_> = failed.filter(|error| !error.code.is_retryable()).collect();
    failed.iter().for_each(|error| run.progress.note("a writer failed", error));
    report.set("run.writers_failed", failed.len() as f64);

    let mut in_use = vec![false; plan.workload.cluster.servers];
    plan.tenants.iter().for_each(|tenant| in_use[tenant.first_server] = true);
    let servers = in_use.into_iter().filter(|&used| used).count();
    report.set("run.connections", connections.div_ceil(servers) as f64);

    let probes = events.into_iter().map(|played| played.add_to(report)).collect();
    Ok(Phases { origin, sheets, probes, samples, receipts: Vec::new() })
}

/// Fixes when the first phase starts, and reports that by the clock that other hosts share.
fn start_clock(run: &Run, start_at: Option<SystemTime>, report: &mut Report) -> Result<f64, Error> {
    let unix_s =
        |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let present_s = unix_s(SystemTime::now());
    let lead_s = start_at.map_or(LEAD_S, |start_at| unix_s(start_at) - present_s);
    if lead_s < LEAD_S {
        return Err(Error::Setup(format!(
            "it ended {:.1} s too late for --start-at",
            LEAD_S - lead_s
        )));
    }
    if start_at.is_some() {
        run.progress.stage(&format!("waiting {lead_s:.0} s to start"), 1);
    }
    report.set("run.started_unix_s", present_s + lead_s);
    Ok(*run.origin.get_or_init(|| now() + lead_s))
}

/// Runs the writers of one shard. They live on afterwards, to hear of durability and to resend after
/// a crash.
async fn write(stage: Arc<Stage>, mut writers: Vec<Writer>) -> Result<Vec<Writer>, Error> {
    let (shard, run) = (stage.shard_of(writers[0].tenant), stage.run.clone());
    let cutoff = instant_of(run.time_of(run.cutoff_s()));
    let work = async move {
        // Log that was never acknowledged shows in the report.
        _ = timeout_at(cutoff, follow_schedule(&run, &mut writers)).await;
        writers
    };
    shard.run(work).await
}

async fn display(run: Arc<Run>, ended_reads: Arc<AtomicU64>) {
    let acknowledged = || run.known.iter().map(|known| known.log.acknowledged.get()).sum::<u64>();
    let mut before = acknowledged();
    for (phase, time) in run.plan.workload.phases.iter().zip(&run.plan.phases) {
        run.sleep_until(time.start).await;
        run.progress.stage(&format!("phase {}", phase.name), phase.seconds as usize);
        for second in 1..=phase.seconds as u32 {
            run.sleep_until(time.start + f64::from(second)).await;
            let (reads, after) = (ended_reads.swap(0, Relaxed), acknowledged());
            let log_mb = (after - std::mem::replace(&mut before, after)) as f64 / MB;
            run.progress.detail(format!("{reads} reads/s, {log_mb:.1} MB/s of log"));
            run.progress.step();
        }
    }
    run.sleep_until(run.plan.end_s()).await;
    run.progress.stage("waiting for open work", 1);
}
