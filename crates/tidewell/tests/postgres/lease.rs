//! Only one primary answers.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tidewell_client::{Client, ClientOptions, WriteLock};
use tidewell_local::Node;
use tokio::io::{AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use tokio::time::timeout;

use crate::rig::{Postgres, Rig};
use crate::shell::{FOR_EVER, Site, eventually, lines, signal, status};

const WAITS: &str = "waiting out the lease";

/// One connection.
struct Session {
    psql: Child,
    answers: Lines<BufReader<ChildStdout>>,
    backend: u32,
}

impl Session {
    async fn open(postgres: &Postgres) -> Session {
        let mut psql = postgres.psql().stdin(Stdio::piped()).spawn().unwrap();
        let mut session = Session { answers: lines(psql.stdout.take()), psql, backend: 0 };
        session.ask("SELECT pg_backend_pid()").await;
        session.backend = session.answer().await.unwrap().parse().unwrap();
        session
    }

    async fn ask(&mut self, query: &str) {
        let input = self.psql.stdin.as_mut().unwrap();
        input.write_all(format!("{query};\n").as_bytes()).await.unwrap();
    }

    /// Returns `None` if the connection has ended.
    async fn answer(&mut self) -> Option<String> {
        timeout(FOR_EVER, self.answers.next_line()).await.unwrap().unwrap()
    }

    async fn is_suspended(&self) {
        let is_stopped = || status(self.backend, "State").unwrap().starts_with('T');
        eventually("the backend is suspended", async || is_stopped()).await;
    }
}

#[tokio::test]
async fn a_replaced_primary_does_not_answer_although_its_command_is_suspended() {
    let rig = Rig::new(Site::new(1).await);
    let old = rig.start("shop").await;
    old.sql("CREATE TABLE account AS SELECT 100 AS balance").await;
    let mut session = Session::open(&old).await;
    session.ask("TABLE account").await;
    assert_eq!(session.answer().await.unwrap(), "100");

    signal(old.process.id().unwrap(), Signal::STOP);
    let new = rig.start("shop").await;
    new.sql("UPDATE account SET balance = 0").await;
    session.ask("TABLE account").await;
    new.stop().await;
    signal(old.process.id().unwrap(), Signal::CONT);
    assert_eq!(session.answer().await, None);
    old.ends(Some(1), "another primary has taken over shop").await;
}

/// A known issue: `journal/postgres-lease.md`. When a paused machine resumes, PostgreSQL may run before
/// the watchdog does.
#[tokio::test]
#[should_panic(expected = "the replaced primary has answered")]
async fn a_replaced_primary_does_not_answer_although_its_watchdog_is_late() {
    let rig = Rig::new(Site::new(1).await);
    let old = rig.start("shop").await;
    let mut session = Session::open(&old).await;
    let name = format!("tidewell-watchdog\0{}\0", old.postmaster);
    let watchdog = fs::read_dir("/proc").unwrap().flatten().find_map(|process| {
        let line = fs::read(process.path().join("cmdline")).ok()?;
        process.file_name().to_str()?.parse().ok().filter(|_| line == name.as_bytes())
    });
    let paused = [watchdog.unwrap(), old.process.id().unwrap()];
    paused.iter().for_each(|&pid| signal(pid, Signal::STOP));
    // The watchdog may have suspended PostgreSQL for a moment.
    signal(session.backend, Signal::CONT);
    rig.start("shop").await.stop().await;
    session.ask("SELECT pg_backend_pid()").await;
    let answer = timeout(Duration::from_secs(30), session.answer()).await;
    paused.iter().for_each(|&pid| signal(pid, Signal::CONT));
    old.ends(Some(1), "another primary has taken over shop").await;
    assert!(!matches!(answer, Ok(Some(_))), "the replaced primary has answered");
}

#[tokio::test]
async fn a_lapse_of_the_lease_costs_no_connection_and_a_kill_during_one_leaves_nothing() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop --patience 10m").await;
    let mut session = Session::open(&postgres).await;
    rig.site.cluster.pause(Node::Server(0)).await.unwrap();
    session.is_suspended().await;
    session.ask("SELECT 7").await;
    rig.site.cluster.resume(Node::Server(0)).unwrap();
    assert_eq!(session.answer().await.unwrap(), "7");

    rig.site.cluster.pause(Node::Server(0)).await.unwrap();
    session.is_suspended().await;
    session.ask("SELECT 8").await;
    postgres.kill().await;
    assert_eq!(session.answer().await, None);
}

#[tokio::test]
async fn a_start_waits_only_if_an_earlier_primary_of_that_name_may_still_answer() {
    let rig = Rig::new(Site::new(1).await);
    let start = async |tenant, waits| {
        let postgres = rig.start(tenant).await;
        postgres.logs("the data directory of").await;
        assert_eq!(postgres.has_logged(WAITS), waits, "{tenant}");
        postgres
    };
    start("shop", false).await.stop().await;
    let stopped_lsn = rig.durable_lsn("shop").await;
    let postgres = start("shop", false).await;
    rig.shell().text("tenant branch shop trial").await;
    start("trial", false).await.stop().await;
    postgres.kill().await;
    let postgres = start("shop", true).await;

    // The restored state says that its primary has stopped, which was not this one.
    rig.shell().text(&format!("tenant restore shop --lsn {stopped_lsn}")).await;
    start("shop", true).await.stop().await;
    postgres.ends(Some(1), "").await;
}

#[tokio::test]
async fn a_busy_primary_leaves_the_end_of_the_wal_to_whoever_holds_the_write_lock() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop --patience 10m").await;
    postgres.sql("CREATE TABLE orders (id serial)").await;
    let client = Client::new(&rig.site.cluster.url(), ClientOptions::default()).unwrap();
    let mut lock = WriteLock::new(client.tenant(&"shop".parse().unwrap()), 2);
    while lock.acquire(Duration::from_secs(1)).await.unwrap().is_none() {}

    let is_waiting = "another writer holds its write lock";
    let commit = async {
        while !postgres.has_logged(is_waiting) {
            postgres.sql("INSERT INTO orders DEFAULT VALUES").await;
        }
    };
    let take_turn = async {
        postgres.logs(is_waiting).await;
        lock.release().await;
    };
    tokio::join!(commit, take_turn);
    postgres.stop().await;
}
