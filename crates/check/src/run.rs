//! One run: a cluster with small budgets, clients and faults on it, and then its recovery.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewell_emulator::{Control, Faults};
use tidewell_local::{Cluster, LaunchError, Node, Options};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::clients::Actor;
use crate::faults::{EVERYDAY_FAULTS, inject};
use crate::record::Record;
use crate::recovery::recover;
use crate::stage::{PATIENCE, SERVERS, Stage, Subject};

const TENANTS: usize = 24;

/// Runs the `tidewell` executable as a cluster in `dir`, under faults for at least `length`.
///
/// The seed fixes each client's and each lane's choices, but not how they interleave.
pub async fn run(
    executable: &Path,
    dir: &Path,
    seed: u64,
    length: Duration,
) -> Result<Record, LaunchError> {
    let cluster = Cluster::launch(options(executable, dir, seed)).await?;
    let store =
        Control::new(&cluster.url_of(Node::Emulator)).expect("the launch made a client too");
    let start = Instant::now();
    let subjects = (0..TENANTS).map(|number| Arc::new(Subject::new(number, start))).collect();
    let (calm, record) = Default::default();
    let stage = Arc::new(Stage { cluster, store, subjects, calm, record, start });
    stage.create_tenants().await;

    let mut rng = Rng::with_seed(seed);
    let mut clients = start_clients(&stage, &mut rng);
    inject(&stage, &mut rng, Instant::now() + length).await;
    if let Err(why) = stage.store.set_faults(&Faults::default()).await {
        stage.broke(why.to_string());
    }
    stage.calm.cancel();
    let finished = async {
        while let Some(outcome) = clients.join_next().await {
            outcome.unwrap_or_else(|why| stage.broke(format!("a client failed: {why}")));
        }
    };
    if timeout(PATIENCE, finished).await.is_err() {
        stage.broke(format!("{} writers could not save their logs", clients.len()));
        clients.shutdown().await;
    }
    recover(&stage, seed).await;
    look_for_panics(&stage);

    let tenants = stage.subjects.iter().map(|it| (it.name.to_string(), it.take_record()));
    let rest = std::mem::take(&mut *stage.record.lock());
    Ok(Record { tenants: tenants.collect(), ..rest })
}

/// The budgets are far below the data's size, so that every kind of background work is needed.
fn options(executable: &Path, dir: &Path, seed: u64) -> Options {
    let words = |flags: &str| flags.split_whitespace().map(String::from).collect();
    let mut options = Options::new(executable, dir, SERVERS);
    options.emulator.args = words(&format!("--seed {seed} {EVERYDAY_FAULTS}"));
    let budgets = [
        "--memory-mb 16 --disk-mb 24 --max-undurable-seconds 60",
        "--memory-mb 32 --disk-mb 16 --max-undurable-seconds 1",
        "--memory-mb 128 --disk-mb 64 --max-undurable-seconds 5 --max-undurable-mb 4",
    ];
    options.servers.iter_mut().zip(budgets).for_each(|(server, flags)| server.args = words(flags));
    options
}

fn start_clients(stage: &Arc<Stage>, rng: &mut Rng) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    for subject in &stage.subjects {
        let mut actor = || Actor::new(stage, subject, rng.fork());
        if subject.forks {
            clients.spawn(actor().write_as_rival(true));
            clients.spawn(actor().write_as_rival(false));
            clients.spawn(actor().read_stubbornly());
            clients.spawn(actor().read_bare_positions());
        } else {
            clients.spawn(actor().write());
            clients.spawn(actor().read());
        }
        clients.spawn(actor().read_stubbornly());
        clients.spawn(actor().operate());
    }
    clients
}

fn look_for_panics(stage: &Stage) {
    for node in stage.cluster.nodes() {
        let log = fs::read_to_string(stage.cluster.log_of(node)).unwrap_or_default();
        if let Some(at) = log.find("panicked at") {
            let words: Vec<_> = log[at..].lines().take(2).collect();
            stage.broke(format!("{node} {}", words.join(" ")));
        }
    }
}
