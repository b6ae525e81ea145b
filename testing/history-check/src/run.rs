//! One run: clients and faults on a cluster, and then its recovery.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_types::{Error, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::coverage::Coverage;
use crate::door::Door;
use crate::faults::{End, inject, with_lulls};
use crate::hits::count_hits;
use crate::judge::{Promise, Verdict, Violation, finds_a_doctored_page, judge};
use crate::life::{finish, play};
use crate::operator::operate;
use crate::part::Part;
use crate::record::Record;
use crate::recovery::{recover, recover_as_a_guest};
use crate::site::{Layout, Site, SiteError, insist};
use crate::stage::{PATIENCE, Stage};

/// What a run found.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// Of the whole run.
    pub verdict: Verdict,
    /// What was done, and the events of the tenants that were alive at the end.
    pub record: Record,
}

impl Outcome {
    /// Writes every fault and chore to `faults.log`, and every violation to `violations.log`.
    pub fn write_evidence(&self, dir: &Path) -> io::Result<()> {
        let line = |(at, what, into): &_| format!("{at:.3?} {what}: {into}\n");
        let faults: String = self.record.injected.iter().map(line).collect();
        fs::write(dir.join("faults.log"), faults)?;
        let line = |it: &Violation| format!("{:?}: {}\n", it.promise, it.evidence);
        let violations: String = self.verdict.violations.iter().map(line).collect();
        fs::write(dir.join("violations.log"), violations)
    }
}

/// Runs the `tidewell` executable as a cluster in `dir`, under faults for at least `length`.
///
/// The seed fixes each client's and each lane's choices, but not how they interleave.
pub async fn run(
    executable: &Path,
    dir: &Path,
    layout: Layout,
    seed: u64,
    length: Duration,
) -> Result<Outcome, SiteError> {
    let (site, mut etcd) = Site::launch(executable, dir, layout, seed).await?;
    let id = |node| if let Node::Server(id) = node { Some(ServerId(id)) } else { None };
    let servers = site.cluster.nodes().filter_map(id).collect();
    let stage = Stage::new(site.door(), servers, Some(site.store.clone()));
    stage.record.lock().setting.ignores_leases = layout.ignores_leases();
    let coverage = Coverage::new(&stage, length);
    let end = End { due: Instant::now() + with_lulls(length), reached: Default::default() };
    let until_enough = async {
        let enough = async {
            sleep_until(end.due).await;
            coverage.await_enough(&stage).await;
        };
        tokio::select! {
            () = enough => {}
            () = count_hits(&stage, &site) => {}
        }
        end.reached.cancel();
    };
    let mut rng = Rng::with_seed(seed);
    let under_faults = perform(&stage, "tenant", rng.fork(), async {
        tokio::join!(inject(&stage, &site, etcd.as_mut(), &mut rng, &end), until_enough);
        if insist(|| async { site.store.set_faults(&Faults::default()).await }).await.is_none() {
            stage.broke("the store's faults could not be ended".into());
        }
    });
    if stage.abandoned.run_until_cancelled(under_faults).await.is_some() {
        recover(&stage, &site, seed).await;
    }
    look_for_panics(&stage, &site);
    Ok(conclude(&stage, &coverage))
}

/// Puts the same clients for at least `length` on a cluster that is running, whose faults are up to the
/// caller. By the end of `length`, every server that it had at the start must be back.
///
/// It drains and fills servers, which moves other tenants too. Its own are named for the seed.
pub async fn visit(door: Door, seed: u64, length: Duration) -> Result<Outcome, Error> {
    let servers = door.client(seed)?.servers().await?;
    if servers.is_empty() {
        return Err(Error::unavailable(format!("the cluster at {} has no servers", door.url)));
    }
    let stage = Stage::new(door, servers.iter().map(|it| it.server).collect(), None);
    let coverage = Coverage::new(&stage, length);
    let until_enough = async {
        sleep(length).await;
        coverage.await_enough(&stage).await;
    };
    perform(&stage, &format!("check-{seed}"), Rng::with_seed(seed), until_enough).await;
    recover_as_a_guest(&stage, seed).await;
    Ok(conclude(&stage, &coverage))
}

/// Has every part played until the trouble is over, and then has the clients finish.
async fn perform(
    stage: &Arc<Stage>,
    prefix: &str,
    mut rng: Rng,
    trouble: impl Future<Output = ()>,
) {
    let now = SystemTime::now();
    stage.injected("start of the run", humantime::format_rfc3339_millis(now));
    let parts = Part::all().map(|part| play(stage.clone(), part, prefix.into(), rng.fork()));
    let parts: JoinSet<()> = parts.collect();
    let until_finished = async {
        trouble.await;
        stage.calm.cancel();
        if timeout(PATIENCE, finish(stage, parts)).await.is_err() {
            stage.broke("some writer, creation or deletion never finished".into());
        }
    };
    tokio::join!(until_finished, operate(stage, rng));
}

fn conclude(stage: &Stage, coverage: &Coverage) -> Outcome {
    let tenants = stage.subjects().into_iter().map(|it| (it.title(), it.take_record())).collect();
    let record = Record { tenants, ..std::mem::take(&mut *stage.record.lock()) };
    let mut verdict = std::mem::take(&mut *stage.verdict.lock());
    verdict.absorb(judge(&record));
    coverage.demand(stage, &mut verdict);
    let shortest = record.tenants.values().min_by_key(|it| it.events.len());
    if !shortest.is_some_and(|it| finds_a_doctored_page(it.clone(), &record.setting)) {
        let evidence = "a page that was changed in the record was not found".into();
        verdict.violations.push(Violation { promise: Promise::Coverage, evidence });
    }
    Outcome { verdict, record }
}

fn look_for_panics(stage: &Stage, site: &Site) {
    for node in site.cluster.nodes() {
        let Ok(log) = File::open(site.cluster.log_of(node)) else { continue };
        let lines = BufReader::new(log).lines().map_while(Result::ok);
        let words: Vec<_> = lines.skip_while(|it| !it.contains("panicked at")).take(2).collect();
        if !words.is_empty() {
            stage.broke(format!("{node} {}", words.join(" ")));
        }
    }
}
