//! Proves that what was reported durable is in the store, by reading it after every disk is gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{join_all, try_join_all};
use tidewell_types::Lsn;

use super::ask::ask_aside;
use super::guest::{Uprooted, uproot};
use super::run::{Run, run_all};
use super::servers::node;
use super::stage::{OwnCluster, Stage};
use crate::Error;
use crate::record::{Outcome, Sheet, now};
use crate::report::Report;

const RANDOM_READS: usize = 10_000;
const READS_AT_ONCE: usize = 128;
const HASTY_S: f64 = 0.2;

/// Must be called with no writer left.
pub async fn audit(stage: &Arc<Stage>, report: &mut Report) -> Result<Sheet, Error> {
    let reads = choose_reads(stage);
    if stage.own.is_none() {
        let Uprooted { moved, failed } = uproot(stage).await?;
        report.set("audit.moved", moved as f64);
        report.add("audit.failed", failed as f64);
    }
    stage.run.progress.stage("audit", reads.len());
    if let Some(own) = &stage.own {
        wipe_servers(&stage.run, own).await?;
    }
    read_back(stage, reads).await
}

async fn wipe_servers(run: &Run, own: &OwnCluster) -> Result<(), Error> {
    let cluster = &own.servers.cluster;
    let servers = || (0..run.plan.workload.cluster.servers).map(node);
    join_all(servers().map(|server| cluster.kill(server))).await;
    try_join_all(servers().map(|server| cluster.wipe(server))).await?;
    own.store.end_faults().await?;
    let restart = |server| async move {
        cluster.start(server).await?;
        cluster.wait_ready(server).await
    };
    // A server that cannot recover from the store fails the audit's reads, which says more.
    for error in join_all(servers().map(restart)).await.into_iter().filter_map(Result::err) {
        run.progress.note("a server did not come back for the audit", error);
    }
    Ok(())
}

async fn read_back(stage: &Arc<Stage>, reads: Vec<(usize, Lsn, Vec<u32>)>) -> Result<Sheet, Error> {
    // Once one read has run out of time the audit has failed, and need not wait for each other one.
    let gave_up = Arc::new(AtomicBool::new(false));
    let jobs = reads.into_iter().map(|read| {
        let (stage, gave_up) = (stage.clone(), gave_up.clone());
        async move {
            let (run, handle) = (&stage.run, &stage.handles[read.0]);
            let timeout_s = run.plan.timeout().as_secs_f64();
            let (start, patience_s) =
                (now(), if gave_up.load(Relaxed) { HASTY_S } else { timeout_s });
            let sheet = ask_aside(run, handle, read, 0.0, start + patience_s).await;
            let failed = sheet.count(Outcome::Failed) > 0;
            gave_up.fetch_or(failed && now() - start > timeout_s / 2.0, Relaxed);
            run.progress.step();
            Ok(sheet)
        }
    });
    Ok(Sheet::join(run_all(READS_AT_ONCE, jobs.collect::<Vec<_>>()).await?))
}

fn choose_reads(stage: &Stage) -> Vec<(usize, Lsn, Vec<u32>)> {
    let (plan, known) = (&stage.run.plan, &stage.run.known);
    let durable = |tenant: usize| known[tenant].log.receipts.lock().durable.highest();
    let last_entry = |tenant: usize| {
        let log = &plan.tenants[tenant].log;
        let records = log.records_of(log.entries_through(durable(tenant)).saturating_sub(1));
        (tenant, durable(tenant), records.map(|number| log.record(number).page).collect())
    };
    let mut rng = plan.seed.named("audit").rng();
    let anywhere = |_| {
        let tenant = rng.usize(..plan.tenants.len());
        let Lsn(highest) = durable(tenant);
        let log = &plan.tenants[tenant].log;
        let lowest = known[tenant].horizon_asked.get().max(log.start().0);
        (tenant, Lsn(rng.u64(lowest.min(highest)..=highest)), vec![log.any_page(&mut rng)])
    };
    (0..plan.tenants.len()).map(last_entry).chain((0..RANDOM_READS).map(anywhere)).collect()
}
