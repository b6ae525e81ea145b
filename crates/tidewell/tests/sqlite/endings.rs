//! What ends a connection, and what must not.

use rustix::process::Signal;
use tidewell_local::Node;
use tidewell_types::Lsn;
use tokio::process::Command;

use crate::rig::{Rig, eventually, outage};
use crate::shell::BUSY;
use crate::shell::extension;

const SERVER: Node = Node::Server(0);
const ROWS: &str = "SELECT group_concat(x, ' ') FROM t;";

#[tokio::test]
async fn a_program_that_writes_and_closes_in_an_exit_handler_saves_its_commits() {
    let rig = Rig::for_sqlite(1).await;
    let program = rig.dir.path().join("program");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sqlite/closes_at_exit.c");
    let mut cc = Command::new("cc");
    cc.args([source, "-l:libsqlite3.so.0", "-o"]).arg(&program);
    assert!(cc.status().await.unwrap().success());
    for (tenant, last, rows) in [("closes", "", "1"), ("writes", "INSERT INTO t VALUES (2)", "1 2")]
    {
        let name = format!("file:{tenant}?vfs=tidewell&url={}", rig.cluster.url());
        let output = Command::new(&program).arg(extension()).args([&name, last]).output().await;
        let output = output.unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        rig.restart(SERVER).await;
        assert_eq!(rig.open(tenant).await.ok(ROWS).await, rows);
    }
}

#[tokio::test]
async fn many_commits_that_change_nothing_fail_no_reader_in_an_outage() {
    let rig = Rig::for_sqlite(1).await;
    let mut writer = rig.open("shop").await;
    writer.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut reader = rig.open_hasty("shop", 5).await;
    reader.ok_in_time(ROWS).await;
    rig.store().set_faults(&outage()).await.unwrap();
    writer.ok(&"DELETE FROM t WHERE 0;".repeat(60)).await;
    reader.run(ROWS).await.expect("the reader waited for the store");
}

#[tokio::test]
async fn a_writer_whose_commit_has_expired_during_its_pause_goes_on() {
    let rig = Rig::for_sqlite(1).await;
    let mut sleeper = rig.open("shop").await;
    sleeper.ok("CREATE TABLE t(x); PRAGMA synchronous=NORMAL; INSERT INTO t VALUES (1);").await;
    sleeper.process().pause();
    rig.restart(SERVER).await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (2); INSERT INTO t VALUES (3);").await;
    rig.tenant("shop").raise_horizon(Lsn(300)).await.unwrap();
    sleeper.process().signal(Signal::CONT);
    assert_eq!(sleeper.ok(ROWS).await, "1 2 3");
}

#[tokio::test]
async fn a_writer_that_has_slept_through_a_crash_undoes_no_later_commit() {
    const COUNTS: &str = "SELECT count(*) FROM t; SELECT count(*) FROM sqlite_schema;";
    for (earlier, later) in [
        ("CREATE TABLE staging(x);", "BEGIN; DROP TABLE IF EXISTS staging; COMMIT;"),
        ("INSERT INTO t VALUES (1);", "DELETE FROM t WHERE x = 1;"),
    ] {
        let rig = Rig::for_sqlite(1).await;
        let (mut sleeper, mut other) = (rig.open("shop").await, rig.open("shop").await);
        other.ok("CREATE TABLE t(x);").await;
        sleeper.ok(&format!("PRAGMA synchronous=NORMAL; {earlier}")).await;
        sleeper.process().pause();
        rig.restart(SERVER).await;
        other.ok(later).await;
        sleeper.process().signal(Signal::CONT);
        assert_eq!(sleeper.ok(COUNTS).await, "0\n1");
        assert_eq!(other.ok(COUNTS).await, "0\n1");
    }
}

#[tokio::test]
async fn a_commit_of_no_change_makes_no_entry_although_the_owner_is_new() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t(x);").await;
    rig.restart(SERVER).await;
    shell.ok("BEGIN IMMEDIATE; DELETE FROM t WHERE x = 1; COMMIT;").await;
    assert_eq!(rig.tenant("shop").marks().await.unwrap().ingested.lsn, Lsn(100));
}

#[tokio::test]
async fn a_commit_that_changed_nothing_and_was_overtaken_is_busy() {
    assert_overtaken_idle_commit_is_busy("IMMEDIATE").await;
}

/// An open bug: see `journal/bugs/sqlite-idle-commit-gave-an-io-error.md`.
#[tokio::test]
#[should_panic(expected = "disk I/O error")]
async fn so_is_one_that_began_exclusive() {
    assert_overtaken_idle_commit_is_busy("EXCLUSIVE").await;
}

async fn assert_overtaken_idle_commit_is_busy(kind: &str) {
    let rig = Rig::for_sqlite(1).await;
    let (mut idle, mut other) = (rig.open("shop").await, rig.open("shop").await);
    idle.ok(&format!("CREATE TABLE t(x); BEGIN {kind}; DELETE FROM t WHERE x = 1;")).await;
    idle.process().pause();
    rig.restart(SERVER).await;
    other.ok("INSERT INTO t VALUES (1);").await;
    idle.process().signal(Signal::CONT);
    for _ in 0..2 {
        idle.fails("COMMIT;", BUSY).await;
    }
    assert_eq!(idle.ok("ROLLBACK; DELETE FROM t WHERE x = 1 RETURNING x;").await, "1");
}

#[tokio::test]
async fn so_is_such_a_statement_outside_a_transaction() {
    let rig = Rig::for_sqlite(1).await;
    let mut idle = rig.open("shop").await;
    idle.ok("CREATE TABLE t AS SELECT 0 AS x;").await;
    // The statement holds the write lock as it runs this "editor", which waits for a file.
    let [begun, released] = ["begun", "released"].map(|name| rig.dir.path().join(name));
    let wait = format!(
        "touch {begun:?}; while [ -e {begun:?} -a ! -e {released:?} ]; do sleep 0.1; done; :"
    );
    idle.send(&format!("DELETE FROM t WHERE edit(x, '{wait}') = '1';")).await;
    eventually("the statement runs", async || begun.exists()).await;
    idle.process().pause();
    rig.restart(SERVER).await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (1);").await;
    std::fs::write(released, "").unwrap();
    idle.process().signal(Signal::CONT);
    let answer = idle.answer().await.unwrap_err();
    assert!(answer.contains(BUSY), "{answer}");
    assert_eq!(idle.ok("DELETE FROM t WHERE x = 1 RETURNING x;").await, "1");
}
