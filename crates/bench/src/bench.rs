//! One run from start to finish, and the clean-up after it however it ends.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_local::{Cluster, Node, Store};
use tokio::signal::unix::{SignalKind, signal};

use crate::drive::{Readers, Run, Stage, audit, blocking, run_phases, set_up};
use crate::machine::{Cores, Scratch, default_data_parent, find_room, pin_thread};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::record::Outcome;
use crate::report::{self, Report, Series};
use crate::workload::Workload;
use crate::{Error, model};

/// How to run a workload, beyond what its file says.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `tidewell` executable that the cluster is made of.
    pub executable: PathBuf,
    /// Replaces the workload's seed.
    pub seed: Option<i64>,
    /// Multiplies its rates.
    pub scale: f64,
    /// How many connections to each server carry the reads. `None`: one for each reading thread.
    pub connections: Option<usize>,
    /// Where the servers' directories are made. `None`: a temporary place on a disk.
    pub data_dir: Option<PathBuf>,
    /// Where the store's directory is made. `None`: in memory if it fits, or else with the servers'.
    pub store_dir: Option<PathBuf>,
    /// Where to leave the processes' logs, the servers' last metrics and the figures by second.
    pub diagnostics_dir: Option<PathBuf>,
}

/// What a run that was made has to show.
#[derive(Debug)]
pub struct Results {
    /// Its figures and its verdict.
    pub report: Report,
    /// The same for a person.
    pub table: String,
    /// The same with plots, as a page that stands alone.
    pub html: String,
}

/// Starts a cluster, puts it through `workload`, checks every answer, and removes the cluster.
///
/// It blocks, and shows its progress on standard error. `SIGINT`, `SIGTERM` and `SIGHUP` end it.
pub fn run(mut workload: Workload, options: &Options) -> Result<Results, Error> {
    workload.seed = options.seed.unwrap_or(workload.seed);
    workload.scale(options.scale);
    let cores = Cores::of_this_machine(&workload);
    let plan = Plan::new(workload);

    let data_parent = options.data_dir.clone().unwrap_or_else(default_data_parent);
    let store_parent = find_room(&plan, &data_parent, options.store_dir.as_deref())?;
    if let Some(dir) = &options.diagnostics_dir {
        fs::create_dir_all(dir).map_err(Error::file(dir))?;
    }
    let (data, store) = (Scratch::within(&data_parent)?, Scratch::within(&store_parent)?);

    let run = Arc::new(Run::new(plan, Progress::new()));
    if !cores.pinned() {
        let needed = Cores::needed(&run.plan.workload);
        let why = format!("that takes {needed} cores, so the tool competes with the servers");
        run.progress.note("nothing is pinned", why);
    }
    // The pool that checks answers is to have every core, so it starts before anything is pinned.
    rayon::current_num_threads();
    let shared = cores.others.clone();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(cores.writers).on_thread_start(move || pin_thread(&shared));
    let runtime = runtime.enable_all().build().map_err(Error::System)?;

    let launch = launch_options(&run.plan, &cores, options, data.path(), store.path());
    let work = runtime.spawn(perform(run.clone(), launch, cores, options.clone()));
    let results = runtime.block_on(async {
        tokio::select! {
            done = work => done.map_err(|why| Error::System(why.into()))?,
            error = interruption() => Err(error),
        }
    });
    // This drops every task, and with the last of them the cluster, which kills its processes.
    runtime.shutdown_timeout(Duration::from_secs(5));
    run.progress.finish();
    let kept = options.diagnostics_dir.as_ref().map_or(Ok(()), |dir| keep_logs(data.path(), dir));
    results.and_then(|results| kept.map(|()| results))
}

async fn interruption() -> Error {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let [Ok(mut int), Ok(mut term), Ok(mut hup)] = kinds.map(signal) else {
        // The signals then end the process at once, which also leaves nothing behind.
        return std::future::pending().await;
    };
    tokio::select! { _ = int.recv() => {} _ = term.recv() => {} _ = hup.recv() => {} }
    Error::Interrupted
}

fn launch_options(
    plan: &Plan,
    cores: &Cores,
    options: &Options,
    data: &Path,
    store: &Path,
) -> tidewell_local::Options {
    let cluster = &plan.workload.cluster;
    let mut launch =
        tidewell_local::Options::new(&options.executable, data, cluster.servers as u32);
    launch.store = Store::Emulator { dir: Some(store.into()) };
    launch.memory_mb = Some(cluster.memory_mb as u64);
    launch.disk_mb = Some(cluster.disk_mb as u64);
    launch.emulator.args = vec!["--seed".into(), plan.seed.named("store").0.to_string()];
    launch.emulator.cpus.clone_from(&cores.others);
    launch.controller.cpus.clone_from(&cores.others);
    for (server, cpus) in launch.servers.iter_mut().zip(&cores.servers) {
        server.cpus.clone_from(cpus);
    }
    launch
}

async fn perform(
    run: Arc<Run>,
    launch: tidewell_local::Options,
    cores: Cores,
    options: Options,
) -> Result<Results, Error> {
    let mut report = Report::default();
    report.set("run.seed", run.plan.workload.seed as f64);
    report.set("run.scale", options.scale);
    report.set("run.pinned", cores.pinned().into());

    run.progress.stage("starting", 1);
    let (shared, cpus) = (run.clone(), cores.readers.clone());
    let readers = blocking(move || Readers::deal(&shared.plan, &cpus, options.connections)).await?;
    let cluster = Cluster::launch(launch).await?;
    let stage = Arc::new(Stage::new(run.clone(), cluster, cores.writers).await?);

    let mut prepared = set_up(&stage, &mut report).await?;
    let mut phases = run_phases(&stage, readers, &mut prepared, &mut report).await?;
    let crashes = stage.servers.crashes().await;
    crashes.iter().for_each(|crash| run.progress.note(crash, "the run fails"));
    report.set("run.crashes", crashes.len() as f64);
    if let Some(dir) = &options.diagnostics_dir {
        keep_metrics(&stage.servers.cluster, dir).await?;
    }
    let mut audited = audit(&stage).await?;

    phases.receipts = run.receipts();
    let findings = stage.indexes.findings(&run.plan, &phases.receipts).await?;
    findings.examples.iter().for_each(|(topic, example)| run.progress.note(topic, example));
    report.set("run.dangling", findings.dangling as f64);
    report.add("run.false_durable", findings.false_durable as f64);
    report.set("run.store_outgrown", stage.store.stats().await?.outgrew_limit.into());
    drop(stage);

    run.progress.stage("checking every answer", 1);
    let conclude = move || {
        let mut sheets = vec![&mut prepared.warming, &mut audited];
        sheets.extend(phases.sheets.iter_mut().chain(&mut phases.probes));
        model::check(&run.plan, &mut sheets);
        if let Some(example) = sheets.iter().find_map(|sheet| sheet.first_wrong()) {
            let ((query, read), tenants) = (example, &run.plan.tenants);
            let (tenant, page) = (&tenants[query.tenant as usize].name, read.page);
            run.progress
                .note("a wrong answer", format!("page {page} of {tenant} at {}", query.lsn));
        }
        let audit_failed = audited.count(Outcome::Wrong) + audited.count(Outcome::Failed);
        report.set("setup.wrong", prepared.warming.count(Outcome::Wrong) as f64);
        report.set("audit.reads", audited.reads.len() as f64);
        report.set("audit.failed", audit_failed as f64);
        let series = report::summarise(&run.plan, &phases, &mut report);
        report.judge(&run.plan.workload);
        present(&run.plan, report, &series, options.diagnostics_dir.as_deref())
    };
    blocking(conclude).await?
}

fn present(
    plan: &Plan,
    report: Report,
    series: &Series,
    keep: Option<&Path>,
) -> Result<Results, Error> {
    if let Some(path) = keep.map(|dir| dir.join("seconds.csv")) {
        fs::write(&path, series.to_csv()).map_err(Error::file(&path))?;
    }
    let table = report::table::render(plan, &report);
    Ok(Results { html: report::html::render(plan, series, &table), table, report })
}

/// A process that is down or frozen leaves no metrics.
async fn keep_metrics(cluster: &Cluster, dir: &Path) -> Result<(), Error> {
    let http = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .timeout(Duration::from_secs(2))
        .build();
    let http = http.map_err(|why| Error::System(std::io::Error::other(why)))?;
    for node in cluster.nodes().collect::<Vec<Node>>() {
        let url = format!("{}/metrics", cluster.url_of(node));
        if let Ok(metrics) = async { http.get(url).send().await?.text().await }.await {
            let path = dir.join(format!("{node}.metrics"));
            fs::write(&path, metrics).map_err(Error::file(&path))?;
        }
    }
    Ok(())
}

fn keep_logs(from: &Path, to: &Path) -> Result<(), Error> {
    for entry in fs::read_dir(from).map_err(Error::file(from))?.flatten() {
        if entry.path().extension().is_some_and(|extension| extension == "log") {
            fs::copy(entry.path(), to.join(entry.file_name())).map_err(Error::file(to))?;
        }
    }
    Ok(())
}
