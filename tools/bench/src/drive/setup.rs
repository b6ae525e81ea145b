//! Makes the tenants and their history through the real API, and leaves each cache as it should be.

use std::sync::Arc;
use std::time::Duration;

use tidewell_emulator::ForgedTenant;
use tidewell_protocol::http::{Compaction, CreateTenant, Migrate};
use tidewell_types::{ServerId, TenantSettings};

use super::ask::ask_aside;
use super::horizon;
use super::run::{blocking, run_all};
use super::servers::node;
use super::stage::{PATIENCE, Stage};
use super::writers::Writer;
use crate::Error;
use crate::observe::local_layers;
use crate::record::{Outcome, Sheet, now};
use crate::report::Report;
use crate::workload::MB;

const TENANTS_AT_ONCE: usize = 256;
const CREATIONS_AT_ONCE: usize = 1024;
const FORGERIES_AT_ONCE: usize = 4;
const WARMING_READS_AT_ONCE: usize = 64;
const PAGES_A_WARMING_READ: u32 = 32;

/// What setup leaves to the phases.
pub struct Prepared {
    pub(super) writers: Vec<Writer>,
    /// The reads that warmed the caches, which are checked like any other.
    pub warming: Sheet,
}

pub async fn set_up(stage: &Arc<Stage>, report: &mut Report) -> Result<Prepared, Error> {
    let started = now();
    let prepared = tokio::select! {
        prepared = prepare(stage) => prepared?,
        error = breakdown(stage) => return Err(error),
    };
    if let Some(own) = &stage.own {
        let mut local_files = 0;
        for server in 0..stage.run.plan.workload.cluster.servers {
            let dir = own.servers.cluster.dir_of(node(server));
            local_files += blocking(move || local_layers(&dir)).await?;
        }
        report.set("setup.local_files", local_files as f64);
        report.set("setup.store_mb", own.store.stats().await?.bytes as f64 / MB);
    }
    report.set("setup.seconds", now() - started);
    Ok(prepared)
}

/// Ends with a reason to stop waiting for setup, whose calls would otherwise retry for minutes.
async fn breakdown(stage: &Stage) -> Error {
    let Some(own) = &stage.own else { return std::future::pending().await };
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        if let Some((crash, _)) = own.servers.crashes().await.pop() {
            return Error::Setup(crash);
        }
        if own.store.stats().await.is_ok_and(|stats| stats.outgrew_limit) {
            return Error::Setup("the store outgrew its max_mb".into());
        }
    }
}

async fn prepare(stage: &Arc<Stage>) -> Result<Prepared, Error> {
    let (plan, progress) = (&stage.run.plan, &stage.run.progress);
    let tenants = 0..plan.tenants.len();
    hold_compaction(stage, true).await?;
    let idle = 0..plan.workload.cluster.idle_tenants;
    if !idle.is_empty() {
        progress.stage("setup: idle tenants", idle.len());
        run_all(CREATIONS_AT_ONCE, idle.map(|number| create_idle(stage.clone(), number))).await?;
    }
    let forged = Vec::from_iter(tenants.clone().filter(|&it| plan.data_of(it).old_pages > 0));
    if !forged.is_empty() {
        progress.stage("setup: forging", forged.len());
        run_all(FORGERIES_AT_ONCE, forged.into_iter().map(|it| forge(stage.clone(), it))).await?;
    }
    progress.stage("setup: writing", tenants.len());
    let jobs = tenants.clone().map(|tenant| fill_in_time(stage.clone(), tenant));
    let writers = run_all(TENANTS_AT_ONCE, jobs).await?;

    wait_for_disk_writes(stage).await?;

    let (warm, cold): (Vec<_>, Vec<_>) = tenants.partition(|&tenant| plan.data_of(tenant).warm);
    progress.stage("setup: evicting", cold.len());
    run_all(TENANTS_AT_ONCE, cold.into_iter().map(|tenant| evict(stage.clone(), tenant))).await?;

    let mut reads = Vec::new();
    for tenant in warm {
        let firsts = (0..plan.tenants[tenant].log.pages()).step_by(PAGES_A_WARMING_READ as usize);
        reads.extend(firsts.map(|first| (tenant, first)));
    }
    progress.stage("setup: warming", reads.len());
    let jobs = reads.into_iter().map(|(tenant, first)| warm_up(stage.clone(), tenant, first));
    Ok(Prepared { writers, warming: Sheet::join(run_all(WARMING_READS_AT_ONCE, jobs).await?) })
}

/// A server writes flushed layers to its disk after they are durable, and setup ends only then.
async fn wait_for_disk_writes(stage: &Stage) -> Result<(), Error> {
    let Some(own) = &stage.own else { return Ok(()) };
    for server in 0..stage.run.plan.workload.cluster.servers {
        let written = poll_until_written(|| own.servers.cluster.get(node(server), "/metrics"));
        tokio::time::timeout(PATIENCE, written).await.map_err(|_| {
            Error::Setup(format!("server {server} never reported that its layers are on its disk"))
        })?;
    }
    Ok(())
}

/// Scrapes a server's metrics until they show no unwritten bytes. A failed scrape shows nothing.
async fn poll_until_written<E, Scrape>(mut scrape: impl FnMut() -> Scrape)
where
    Scrape: Future<Output = Result<String, E>>,
{
    let is_unwritten =
        |line: &str| line.strip_prefix("tidewell_unwritten_bytes ").is_some_and(|it| it != "0");
    while !scrape().await.is_ok_and(|metrics| !metrics.lines().any(is_unwritten)) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Pauses or resumes the servers' own compactions, if some group's history is to be left in files.
pub(super) async fn hold_compaction(stage: &Stage, paused: bool) -> Result<(), Error> {
    let workload = &stage.run.plan.workload;
    if workload.groups.iter().any(|group| group.history_files > 0) {
        for server in 0..workload.cluster.servers {
            stage.client.set_compaction(ServerId(server as u32), Compaction { paused }).await?;
        }
    }
    Ok(())
}

async fn create_idle(stage: Arc<Stage>, number: usize) -> Result<(), Error> {
    let name = format!("idle{number}").parse().expect("it is a valid name");
    stage.client.create_tenant(&name, &CreateTenant::default()).await?;
    stage.run.progress.step();
    Ok(())
}

/// Puts a tenant into the bucket, where the controller finds it when it is to be created.
async fn forge(stage: Arc<Stage>, tenant: usize) -> Result<(), Error> {
    let plan = &stage.run.plan;
    let own = stage.own.as_ref().ok_or_else(|| Error::NeedsOwnCluster("old_pages".into()))?;
    let (name, era) = (plan.tenants[tenant].name.to_string(), own.servers.cluster.id().to_string());
    let shape = plan.data_of(tenant).forged_shape().expect("it has old pages");
    own.store.control.forge(&ForgedTenant { name, era, shape }).await?;
    stage.run.progress.step();
    Ok(())
}

/// A writer retries for ever, so its work needs a deadline from outside.
async fn fill_in_time(stage: Arc<Stage>, tenant: usize) -> Result<Writer, Error> {
    let name = &stage.run.plan.tenants[tenant].name;
    match tokio::time::timeout(PATIENCE * 4, fill(&stage, tenant)).await {
        Ok(Ok(writer)) => Ok(writer),
        Ok(Err(error)) => Err(Error::Setup(format!("tenant {name}: {error}"))),
        Err(_) => Err(Error::Setup(format!("tenant {name} is still not durable"))),
    }
}

async fn fill(stage: &Stage, tenant: usize) -> Result<Writer, tidewell_types::Error> {
    let (run, handle) = (&stage.run, &stage.handles[tenant]);
    let (group, planned) = (run.plan.data_of(tenant), &run.plan.tenants[tenant]);
    let layer_bytes = (group.layer_mb > 0.0).then_some((group.layer_mb * MB) as u64);
    let create = CreateTenant {
        server: Some(ServerId(planned.first_server as u32)),
        settings: TenantSettings { layer_bytes, ..TenantSettings::default() },
    };
    let shard = stage.shard_of(tenant);
    shard.client.create_tenant(&planned.name, &create).await?;
    // The controller places a tenant that it has found in the bucket as it likes.
    if let Some(server) = create.server.filter(|_| planned.log.forged.is_some()) {
        shard.client.migrate(&planned.name, &Migrate { server, force: false }).await?;
    }

    let opened = shard.run(Writer::open(run.clone(), tenant, handle.clone())).await;
    let mut writer =
        opened.map_err(|why| tidewell_types::Error::unavailable(why.to_string()))??;
    let images = u64::from(planned.log.pages());
    if planned.log.forged.is_none() {
        writer.hand_over(images).await?;
        writer.client.flush().await?;
        run.known[tenant].note_state(&handle.compact().await?);
    }

    let (history, files) = (planned.log.setup_entries - images, group.history_files.max(1));
    for file in 1..=files {
        writer.hand_over(images + history * file / files).await?;
        writer.client.flush().await?;
    }
    if group.history_files > 0 {
        let mut deltas = handle.layers().await?;
        deltas.retain(|layer| layer.kind == "delta" && layer.end_lsn > planned.log.images_end());
        if (deltas.len() as u64) < files {
            let found = format!("{files} flushes left only {} delta files", deltas.len());
            return Err(tidewell_types::Error::conflict(found));
        }
    }
    horizon::advance(stage, tenant, 0.0).await?;
    run.progress.step();
    Ok(writer)
}

async fn evict(stage: Arc<Stage>, tenant: usize) -> Result<(), Error> {
    stage.run.known[tenant].note_state(&stage.handles[tenant].evict().await?);
    stage.run.progress.step();
    Ok(())
}

async fn warm_up(stage: Arc<Stage>, tenant: usize, first: u32) -> Result<Sheet, Error> {
    let (run, planned) = (&stage.run, &stage.run.plan.tenants[tenant]);
    let pages = first..planned.log.pages().min(first + PAGES_A_WARMING_READ);
    let read = (tenant, planned.log.setup_end(), pages.map(|it| planned.log.page_at(it)).collect());
    let deadline = now() + PATIENCE.as_secs_f64();
    let sheet = ask_aside(run, &stage.handles[tenant], read, 0.0, deadline).await;
    run.progress.step();
    match sheet.count(Outcome::Failed) {
        0 => Ok(sheet),
        _ => Err(Error::Setup(format!("page {first} of {} could not be read", planned.name))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failed_scrape_does_not_end_the_wait_for_disk_writes() {
        let unwritten = |bytes: u64| Ok(format!("tidewell_unwritten_bytes {bytes}\n"));
        let mut scrapes = [Err("refused"), unwritten(7), unwritten(0)].into_iter();
        poll_until_written(|| std::future::ready(scrapes.next().unwrap())).await;
        assert_eq!(scrapes.len(), 0);
    }
}
