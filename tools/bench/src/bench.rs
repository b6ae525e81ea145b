//! One run from start to finish, and the clean-up after it however it ends.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::OptionFuture;
use tidewell_local::{Cluster, Etcd, Node, Store};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::drive::{
    Contention, OwnCluster, Readers, Run, Stage, audit, blocking, guest, run_phases, set_up,
};
use crate::machine::{
    Cores, DiskThrottle, Scratch, default_data_parent, find_room, pin_thread,
    require_memory_for_load, touch_memory_of_store,
};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::reach::Reach;
use crate::record::Outcome;
use crate::report::{self, Report, Series};
use crate::target::{Given, Own, Target};
use crate::workload::Workload;
use crate::{Error, model};

/// How to run a workload, beyond what its file says.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster.
    pub target: Target,
    /// Replaces the workload's seed.
    pub seed: Option<i64>,
    /// Multiplies its rates.
    pub scale: f64,
    /// How many connections to each server carry the reads. `None`: two for each of its cores.
    pub connections: Option<usize>,
    /// Whether the timed reads ask for packed pages.
    pub packed_pages: bool,
    /// Where to leave the figures by second, and the logs and last metrics of a cluster of its own.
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

/// Puts a cluster through `workload` and checks every answer. A cluster of its own is then removed.
///
/// It blocks, and shows its progress on standard error. `SIGINT`, `SIGTERM` and `SIGHUP` end it.
pub fn run(mut workload: Workload, options: &Options) -> Result<Results, Error> {
    options.target.admit(&workload)?;
    workload.seed = options.seed.unwrap_or(workload.seed);
    workload.scale(options.scale);
    if let Some(dir) = &options.diagnostics_dir {
        fs::create_dir_all(dir).map_err(Error::file(dir))?;
    }
    match &options.target {
        Target::Own(own) => run_on_own(workload, options, own),
        Target::Given(given) => run_on_given(workload, options, given.clone()),
    }
}

fn run_on_own(workload: Workload, options: &Options, own: &Own) -> Result<Results, Error> {
    let cores = Cores::of_this_machine(&workload, own.read_threads);
    let plan = Plan::new(workload);
    let data_parent = own.data_dir.clone().unwrap_or_else(default_data_parent);
    let store_parent = find_room(&plan, &data_parent, own.store_dir.as_deref())?;
    let (data, store) = (Scratch::within(&data_parent)?, Scratch::within(&store_parent)?);
    touch_memory_of_store(&plan, store.path())?;

    let run = Arc::new(Run::new(plan, Progress::new()));
    if !cores.pinned() {
        let needed = Cores::needed(&run.plan.workload);
        let why = format!("that takes {needed} cores, so the tool competes with the servers");
        run.progress.note("nothing is pinned", why);
    }
    let contention = Contention::prepare(&run.plan.workload, &cores, data.path())?;
    let throttles = DiskThrottle::for_servers(&run.plan.workload.cluster, data.path())?;
    let mut launch = launch_options(&run.plan, &cores, own, data.path(), store.path());
    let results = execute(&run, &cores, {
        let (run, cores, options) = (run.clone(), cores.clone(), options.clone());
        async move {
            let readers = deal(&run, &cores, &options).await?;
            let etcd = (launch.controllers > 1).then(|| Etcd::launch(&launch.dir, 1));
            let etcd = OptionFuture::from(etcd).await.transpose().map_err(Error::System)?;
            launch.etcd = etcd.as_ref().map(Etcd::urls);
            let cluster = Cluster::launch(launch).await?;
            let reach = Reach::of(&cluster);
            let own = OwnCluster::new(cluster, &run.plan.workload, contention, throttles).await?;
            let stage = Arc::new(Stage::new(run, reach, Some(own), cores.writers)?);
            perform(stage, readers, None, &cores, options).await
        }
    });
    let kept = options.diagnostics_dir.as_ref().map_or(Ok(()), |dir| keep_logs(data.path(), dir));
    results.and_then(|results| kept.map(|()| results))
}

fn run_on_given(workload: Workload, options: &Options, given: Given) -> Result<Results, Error> {
    let cores = Cores::for_load_alone(&workload);
    let plan = Plan::with_prefix(workload, &given.prefix.0);
    require_memory_for_load(&plan)?;
    let run = Arc::new(Run::new(plan, Progress::new()));
    execute(&run, &cores, {
        let (run, cores, options) = (run.clone(), cores.clone(), options.clone());
        async move {
            let readers = deal(&run, &cores, &options).await?;
            let stage = Arc::new(Stage::new(run, given.reach, None, cores.writers)?);
            guest::arrive(&stage).await?;
            let results = perform(stage.clone(), readers, given.start_at, &cores, options).await?;
            if results.report.passed() && !given.keep_tenants {
                guest::leave(&stage).await;
            }
            Ok(results)
        }
    })
}

/// Does `work` until it ends or is interrupted.
fn execute(
    run: &Run,
    cores: &Cores,
    work: impl Future<Output = Result<Results, Error>> + Send + 'static,
) -> Result<Results, Error> {
    // The pool that checks answers is to have every core, so it starts before anything is pinned.
    rayon::current_num_threads();
    let shared = cores.others.clone();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(cores.writers).on_thread_start(move || pin_thread(&shared));
    let runtime = runtime.enable_all().build().map_err(Error::System)?;

    let work = runtime.spawn(work);
    let results = runtime.block_on(async {
        tokio::select! {
            done = work => done.map_err(|why| Error::System(why.into()))?,
            error = interruption() => Err(error),
        }
    });
    // This drops every task, and with the last of them the cluster, which kills its processes.
    runtime.shutdown_timeout(Duration::from_secs(5));
    run.progress.finish();
    results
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
    own: &Own,
    data: &Path,
    store: &Path,
) -> tidewell_local::Options {
    let cluster = &plan.workload.cluster;
    let mut launch = tidewell_local::Options::new(&own.executable, data, cluster.servers as u32);
    launch.store = Store::Emulator { dir: Some(store.into()) };
    launch.secure = own.secure || cluster.tls_clients;
    launch.controllers = cluster.controllers;
    launch.memory_mb = Some(cluster.memory_mb as u64);
    launch.disk_mb = Some(cluster.disk_mb as u64);
    launch.emulator.args = vec!["--seed".into(), plan.seed.named("store").0.to_string()];
    launch.emulator.cpus.clone_from(&cores.others);
    launch.controller.cpus.clone_from(&cores.others);
    for (number, server) in launch.servers.iter_mut().enumerate() {
        server.cpus.clone_from(&cores.servers[number]);
        server.env.push(("TIDEWELL_SHARED_CORES".into(), (!cores.pinned()).to_string()));
        server.args.extend(number.checked_rem(cluster.zones).map(|zone| format!("--zone=z{zone}")));
    }
    launch
}

async fn deal(run: &Arc<Run>, cores: &Cores, options: &Options) -> Result<Readers, Error> {
    run.progress.stage("starting", 1);
    let (run, cores, connections) = (run.clone(), cores.clone(), options.connections);
    let packed_pages = options.packed_pages;
    blocking(move || Readers::deal(&run.plan, &cores, connections, packed_pages)).await
}

async fn perform(
    stage: Arc<Stage>,
    readers: Readers,
    start_at: Option<SystemTime>,
    cores: &Cores,
    options: Options,
) -> Result<Results, Error> {
    let (run, mut report) = (stage.run.clone(), Report::default());
    report.set("run.seed", run.plan.workload.seed as f64);
    report.set("run.scale", options.scale);
    report.set("run.read_threads", cores.readers.len() as f64);
    report.set("run.pinned", cores.pinned().into());

    let driven = async {
        let mut prepared = set_up(&stage, &mut report).await?;
        let phases = run_phases(&stage, readers, &mut prepared, start_at, &mut report).await?;
        Ok::<_, Error>((prepared, phases))
    }
    .await;
    // A crash is reported even after an error, which it may have caused.
    if let Some(own) = &stage.own {
        let crashes = own.servers.crashes().await;
        crashes.iter().for_each(|(crash, log)| run.progress.note(crash, log));
        report.set("run.crashes", crashes.len() as f64);
        if let Some(dir) = &options.diagnostics_dir {
            keep_metrics(&own.servers.cluster, dir).await?;
        }
    }
    let (mut prepared, mut phases) = driven?;
    let mut audited = audit(&stage, &mut report).await?;

    phases.receipts = run.receipts();
    if let Some(own) = &stage.own {
        let findings = own.indexes.findings(&run.plan, &phases.receipts).await?;
        findings.examples.iter().for_each(|(topic, example)| run.progress.note(topic, example));
        report.set("run.dangling", findings.dangling as f64);
        report.add("run.false_durable", findings.false_durable as f64);
        report.set("run.store_outgrown", own.store.stats().await?.outgrew_limit.into());
    }
    let is_own_cluster = stage.own.is_some();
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
        report.add("audit.failed", audit_failed as f64);
        let series = report::summarise(&run.plan, &phases, &mut report);
        report.judge(&run.plan.workload, is_own_cluster);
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
    for node in cluster.nodes().collect::<Vec<Node>>() {
        if let Ok(Ok(metrics)) =
            timeout(Duration::from_secs(2), cluster.get(node, "/metrics")).await
        {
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
