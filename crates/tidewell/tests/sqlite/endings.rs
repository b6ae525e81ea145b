//! What ends a connection, and what must not.

use rustix::process::Signal;
use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_types::Lsn;
use tokio::process::Command;

use crate::rig::{Rig, eventually, outage};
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
async fn an_exclusive_connection_goes_on_after_a_transaction_that_was_too_large() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("PRAGMA locking_mode=EXCLUSIVE; CREATE TABLE t AS SELECT 1 AS x;").await;
    // With the first cache the limit is met in the statement, and with the second in its commit.
    for (cache_pages, rows) in [(10, "1 2"), (20_000, "1 2 2")] {
        shell.ok(&format!("PRAGMA cache_size={cache_pages};")).await;
        shell.fails("INSERT INTO t VALUES (zeroblob(70000000));", "full").await;
        assert_eq!(shell.ok(&format!("INSERT INTO t VALUES (2); {ROWS}")).await, rows);
        let contents = rig.open("shop").await.checked_contents().await;
        assert_eq!(shell.checked_contents().await, contents);
    }
}

#[tokio::test]
async fn an_exclusive_connection_finishes_a_commit_in_doubt_and_never_undoes_it() {
    let rig = Rig::for_sqlite(1).await;
    rig.open("shop").await.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut hasty = rig.open("shop?timeout=3").await;
    while hasty.run("PRAGMA locking_mode=EXCLUSIVE; BEGIN IMMEDIATE;").await.is_err() {}
    rig.store().set_faults(&outage()).await.unwrap();
    hasty.fails("INSERT INTO t VALUES (2); COMMIT;", "disk I/O error").await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    let reads = async || hasty.run(ROWS).await.inspect(|rows| assert_eq!(rows, "1 2")).is_ok();
    eventually("the connection reads again", reads).await;
    assert_eq!(rig.open("shop").await.ok(ROWS).await, "1 2");
}

#[tokio::test]
async fn an_exclusive_connection_that_was_overtaken_goes_on_from_the_others_commit() {
    let rig = Rig::for_sqlite(1).await;
    let mut first = rig.open("shop").await;
    first.ok("PRAGMA locking_mode=EXCLUSIVE; CREATE TABLE t AS SELECT 1 AS x;").await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (2);").await;
    first.fails("INSERT INTO t VALUES (0);", "database is locked").await;
    assert_eq!(first.ok(&format!("INSERT INTO t VALUES (3); {ROWS}")).await, "1 2 3");
    assert_eq!(rig.open("shop").await.ok(ROWS).await, "1 2 3");
}

/// After `before`, an exclusive connection is overtaken, and then sets a row to what it last saw there.
async fn overtake_a_commit_that_changes_no_byte(before: &str) {
    let rig = Rig::for_sqlite(1).await;
    let mut second = rig.open("shop").await;
    second.ok("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE u(y UNIQUE);").await;
    second.ok("CREATE TABLE gone AS SELECT zeroblob(800000); DROP TABLE gone;").await;
    let mut first = rig.open("shop").await;
    first.ok("PRAGMA locking_mode=EXCLUSIVE; PRAGMA cache_size=5;").await;
    _ = first.run(before).await;
    second.ok("UPDATE t SET x = 2;").await;
    assert!(first.run("UPDATE t SET x = 1;").await.is_err(), "a commit without effect passed");
    assert_eq!(first.ok(ROWS).await, "2");
    first.ok("UPDATE t SET x = 2; UPDATE t SET x = 1;").await;
    assert_eq!(second.ok(ROWS).await, "1");
}

#[tokio::test]
async fn an_exclusive_connection_that_was_overtaken_confirms_no_commit_that_changes_no_byte() {
    let spilled =
        "BEGIN; INSERT INTO u SELECT randomblob(500) FROM generate_series(1, 500); ROLLBACK;";
    for before in [ROWS, "INSERT INTO u VALUES (1);", spilled] {
        overtake_a_commit_that_changes_no_byte(before).await;
    }
}

#[tokio::test]
async fn an_exclusive_connection_confirms_no_such_commit_after_a_large_statement_has_failed() {
    let spilled = "INSERT INTO u SELECT printf('%500d', value % 500) FROM generate_series(1, 501);";
    overtake_a_commit_that_changes_no_byte(spilled).await;
}

/// Still open: the marks alone do not tell a lock at a commit's position from a commit.
#[tokio::test]
#[should_panic(expected = "the reader waited for the store")]
async fn many_commits_that_change_nothing_fail_no_reader_in_an_outage() {
    let rig = Rig::for_sqlite(1).await;
    let mut writer = rig.open("shop").await;
    writer.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut reader = rig.open("shop?timeout=5").await;
    reader.ok(ROWS).await;
    rig.store().set_faults(&outage()).await.unwrap();
    writer.ok(&"DELETE FROM t WHERE 0;".repeat(60)).await;
    reader.run(ROWS).await.expect("the reader waited for the store");
}

#[tokio::test]
async fn an_exclusive_connection_that_has_only_read_goes_on_from_the_others_commit() {
    let rig = Rig::for_sqlite(1).await;
    let (mut first, mut other) = (rig.open("shop").await, rig.open("shop").await);
    other.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    first.ok(&format!("PRAGMA locking_mode=EXCLUSIVE; {ROWS}")).await;
    other.ok("INSERT INTO t VALUES (2);").await;
    first.fails("INSERT INTO t VALUES (0);", "database is locked").await;
    assert_eq!(first.ok(&format!("INSERT INTO t VALUES (3); {ROWS}")).await, "1 2 3");
    assert_eq!(other.ok(ROWS).await, "1 2 3");
}

#[tokio::test]
async fn an_exclusive_connection_goes_on_after_a_rollback_that_was_overtaken() {
    let rig = Rig::for_sqlite(1).await;
    let mut first = rig.open("shop").await;
    first.ok("PRAGMA locking_mode=EXCLUSIVE; PRAGMA cache_size=1;").await;
    first.ok("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE u AS SELECT zeroblob(900000);").await;
    // SQLite does not restore the free pages that it has used, so the rollback has some to commit.
    first.ok("DROP TABLE u; BEGIN; INSERT INTO t VALUES (randomblob(800000));").await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (2);").await;
    assert_eq!(first.ok(&format!("ROLLBACK; INSERT INTO t VALUES (3); {ROWS}")).await, "1 2 3");
}

#[tokio::test]
async fn a_writer_whose_commit_has_expired_unheard_is_told_to_open_the_database_again() {
    let rig = Rig::for_sqlite(1).await;
    let mut sleeper = rig.open("shop").await;
    sleeper.ok("CREATE TABLE t(x); PRAGMA synchronous=NORMAL; INSERT INTO t VALUES (1);").await;
    sleeper.process().pause();
    rig.restart(SERVER).await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (2); INSERT INTO t VALUES (3);").await;
    rig.tenant("shop").raise_horizon(Lsn(300)).await.unwrap();
    sleeper.process().signal(Signal::CONT);
    sleeper.fails(ROWS, "disk I/O error").await;
    let why = sleeper.ok("PRAGMA tidewell_error;").await;
    assert!(why.contains("open the database again"), "{why}");
}

#[tokio::test]
async fn an_exclusive_connection_goes_on_after_restoring_a_file_in_wal_mode() {
    let rig = Rig::for_sqlite(1).await;
    rig.local("in").await.ok("PRAGMA journal_mode=WAL; CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut shell = rig.open("shop").await;
    let dir = rig.dir.path().display();
    shell.ok(&format!("PRAGMA locking_mode=EXCLUSIVE;\n.restore {dir}/in")).await;
    assert_eq!(shell.ok(&format!("INSERT INTO t VALUES (2); {ROWS}")).await, "1 2");
    assert_eq!(rig.open("shop").await.ok(ROWS).await, "1 2");
}

#[tokio::test]
async fn an_exclusive_connection_goes_on_after_asking_for_wal_mode_in_all_its_databases() {
    let rig = Rig::for_sqlite(1).await;
    for mode in ["delete", "memory"] {
        let name = format!("from_{mode}");
        let mut shell = rig.attach_to_file(&name).await;
        shell.ok(&format!("CREATE TABLE {name}.t AS SELECT 1 AS x;")).await;
        shell.ok(&format!("PRAGMA journal_mode={mode}; PRAGMA locking_mode=EXCLUSIVE;")).await;
        assert_eq!(shell.ok("PRAGMA journal_mode=WAL;").await, "wal");
        let undone = "BEGIN; INSERT INTO t VALUES (zeroblob(9000000)); ROLLBACK;";
        assert_eq!(shell.ok(&format!("{undone} INSERT INTO t VALUES (2); {ROWS}")).await, "1 2");
        assert_eq!(rig.open(&name).await.ok(ROWS).await, "1 2");
        shell.quit().await;
    }
}
