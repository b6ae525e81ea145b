//! Kills every part under load. `TIDEWELL_POSTGRES_ROUNDS` makes the run longer.

use std::fs;
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use tidewell_local::Node;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;

use crate::rig::{Postgres, Rig, outcome, program};
use crate::shell::{Site, eventually, lines, signal};

/// The caches are so small that pages are written and fetched all the time. Shared memory in the
/// data directory leaves nothing behind when the postmaster is killed.
const SERVER: &str = "bank --cache-mb 1 -c shared_buffers=1MB -c dynamic_shared_memory_type=mmap";
const CHURN: &str = "\
    DROP TABLE IF EXISTS churn;
    CREATE TABLE churn AS SELECT n, md5(n::text) FROM generate_series(1, 5000) n;
    CREATE INDEX ON churn (md5);
    DELETE FROM churn WHERE n > 100;
    VACUUM churn;
    INSERT INTO churn SELECT n, md5(n::text) FROM generate_series(1, 3000) n;
    CHECKPOINT;
";
const BALANCES_AGREE: &str = "SELECT count(DISTINCT sum) FROM (\
    SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(bbalance) FROM pgbench_branches \
    UNION ALL SELECT coalesce(sum(delta), 0) FROM pgbench_history) sums";

#[derive(Clone, Copy, Debug)]
enum Fault {
    Backend,
    Command,
    Postmaster,
    FailoverThenRival,
    MoveThenSignal,
    CommandAndServer,
}

const FAULTS: [Fault; 6] = [
    Fault::Backend,
    Fault::Command,
    Fault::Postmaster,
    Fault::FailoverThenRival,
    Fault::MoveThenSignal,
    Fault::CommandAndServer,
];

/// Transfers, changes of the schema, and inserts whose acknowledgements are noted.
struct Load {
    _clients: Vec<Child>,
    acknowledged: Arc<Mutex<Vec<u64>>>,
    noting: JoinHandle<()>,
}

impl Load {
    fn start(rig: &Rig, postgres: &Postgres) -> Load {
        let script = |name, text: String| {
            let path = rig.scratch.path().join(name);
            fs::write(&path, text).unwrap();
            postgres.psql().arg("-f").arg(path).spawn().unwrap()
        };
        let insert = "INSERT INTO notes DEFAULT VALUES RETURNING id;\n";
        let mut inserts = script("inserts", insert.repeat(100_000));
        let transfers = program("pgbench").args(["-n", "-c4", "-T600", &postgres.url]).spawn();
        let acknowledged = Arc::new(Mutex::new(Vec::new()));
        let (mut ids, noted) = (lines(inserts.stdout.take()), acknowledged.clone());
        let noting = tokio::spawn(async move {
            while let Some(id) = ids.next_line().await.unwrap() {
                noted.lock().unwrap().push(id.parse().unwrap());
            }
        });
        let _clients = vec![inserts, transfers.unwrap(), script("churn", CHURN.repeat(1000))];
        Load { _clients, acknowledged, noting }
    }

    async fn commits(&self, more: usize) {
        let count = || self.acknowledged.lock().unwrap().len();
        let goal = count() + more;
        eventually("more commits are acknowledged", async || {
            assert!(!self.noting.is_finished(), "the client has failed");
            count() >= goal
        })
        .await;
    }

    async fn finish(self) -> Vec<u64> {
        self.noting.await.unwrap();
        self.acknowledged.lock().unwrap().clone()
    }
}

async fn owner(rig: &Rig) -> u32 {
    rig.state("bank", "server").await as u32
}

async fn restart_empty(rig: &Rig, server: u32) {
    let (cluster, node) = (&rig.site.cluster, Node::Server(server));
    cluster.wipe(node).await.unwrap();
    cluster.start(node).await.unwrap();
    cluster.wait_ready(node).await.unwrap();
}

/// Returns the PostgreSQL that runs after the fault.
async fn inflict(fault: Fault, rig: &Rig, mut postgres: Postgres, load: &Load) -> Postgres {
    match fault {
        Fault::Backend => {
            let backend =
                "SELECT min(pid) FROM pg_stat_activity WHERE application_name = 'pgbench'";
            eventually("pgbench connects", async || !postgres.sql(backend).await.is_empty()).await;
            signal(postgres.sql(backend).await.parse().unwrap(), Signal::KILL);
            postgres.wait_ready().await;
            return postgres;
        }
        Fault::Command => postgres.kill().await,
        Fault::Postmaster => {
            let segment = postgres.lock_file()[6].split_whitespace().last().unwrap().to_owned();
            signal(postgres.postmaster, Signal::KILL);
            postgres.ends(Some(1), "PostgreSQL has failed").await;
            // Another PostgreSQL removes it too, if its mount gets the device number of this one.
            _ = outcome(Command::new("ipcrm").args(["-m", &segment])).await;
        }
        Fault::FailoverThenRival => {
            restart_empty(rig, owner(rig).await).await;
            load.commits(20).await;
            let rival = rig.start(SERVER).await;
            postgres.ends(Some(1), "another primary has taken over bank").await;
            return rival;
        }
        Fault::MoveThenSignal => {
            rig.shell()
                .text(&format!("tenant migrate bank --server {}", 1 - owner(rig).await))
                .await;
            load.commits(20).await;
            postgres.stop().await;
        }
        Fault::CommandAndServer => {
            let server = owner(rig).await;
            tokio::join!(restart_empty(rig, server), postgres.kill());
        }
    }
    rig.start(SERVER).await
}

#[tokio::test]
async fn no_acknowledged_commit_is_lost_and_no_index_is_damaged() {
    let rounds =
        std::env::var("TIDEWELL_POSTGRES_ROUNDS").map_or(FAULTS.len(), |n| n.parse().unwrap());
    let rig = Rig::new(Site::new(2).await);
    let mut postgres = rig.start(SERVER).await;
    outcome(program("pgbench").args(["-iq", &postgres.url])).await.unwrap();
    postgres.sql("CREATE TABLE notes (id bigserial PRIMARY KEY); CREATE EXTENSION amcheck").await;
    let (mut acknowledged, mut random) = (Vec::new(), fastrand::Rng::with_seed(1));
    for (round, fault) in FAULTS.into_iter().cycle().take(rounds).enumerate() {
        let load = Load::start(&rig, &postgres);
        load.commits(random.usize(20..120)).await;
        postgres = inflict(fault, &rig, postgres, &load).await;
        acknowledged.extend(load.finish().await);
        println!("round {round}: {fault:?}, with {} commits so far", acknowledged.len());

        let stored = postgres.sql("SELECT id FROM notes ORDER BY id").await;
        let stored = Vec::from_iter(stored.lines().map(|id| id.parse::<u64>().unwrap()));
        assert!(acknowledged.is_sorted_by(|a, b| a < b), "an id was given out twice");
        assert_eq!(acknowledged.iter().find(|id| stored.binary_search(id).is_err()), None);
        assert_eq!(postgres.sql(BALANCES_AGREE).await, "1");
        let check = ["--heapallindexed", "--parent-check", &postgres.url];
        assert_eq!(outcome(program("pg_amcheck").args(check)).await, Ok(String::new()));
    }
    postgres.stop().await;
}
