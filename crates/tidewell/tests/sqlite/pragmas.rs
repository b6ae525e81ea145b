//! Pragmas whose effect the extension must agree on with SQLite.

use tidewell_local::Node;

use crate::rig::Rig;

const SERVER: Node = Node::Server(0);
/// The first line takes away the hook by which the extension would give a tenant its journal back.
pub const NO_JOURNAL: &str = ".trace off\nPRAGMA journal_mode=OFF;";

#[tokio::test]
async fn a_full_commit_that_changes_nothing_saves_the_normal_commits_before_it() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell
        .ok("CREATE TABLE t AS SELECT 1 AS x; PRAGMA synchronous=NORMAL; UPDATE t SET x = 5;")
        .await;
    shell.ok("PRAGMA synchronous=FULL; UPDATE t SET x = 5;").await;
    shell.kill().await;
    rig.restart(SERVER).await;
    assert_eq!(rig.open("shop").await.ok("SELECT x FROM t;").await, "5");
}

#[tokio::test]
async fn a_lax_level_that_fails_for_want_of_any_schema_does_not_count() {
    let rig = Rig::for_sqlite(1).await;
    let mut rival = rig.local("main.db").await;
    rival.ok("CREATE TABLE other(x);").await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok("CREATE TABLE shop.t(x);").await;
    // Undoing a change of schema makes SQLite forget them all, and the rival then locks the file.
    shell.ok("BEGIN; CREATE TABLE u(x); ROLLBACK;").await;
    rival.ok("BEGIN EXCLUSIVE;").await;
    shell.fails("PRAGMA shop.synchronous=NORMAL;", "locked").await;
    rival.ok("ROLLBACK;").await;
    assert_eq!(shell.ok("INSERT INTO t VALUES (1); PRAGMA shop.synchronous;").await, "2");
    shell.kill().await;
    rig.restart(SERVER).await;
    assert_eq!(rig.open("shop").await.ok("SELECT x FROM t;").await, "1");
}

#[tokio::test]
async fn a_tenant_commits_nothing_without_a_journal_and_any_mode_that_names_it_restores_that() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok("CREATE TABLE shop.t AS SELECT 1 AS x;").await;
    let undone = "BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT;";
    for mode in ["MEMORY", "WAL", "OFF"] {
        shell.ok(NO_JOURNAL).await;
        shell.fails(undone, "disk I/O error").await;
        assert!(shell.ok("PRAGMA shop.tidewell_error;").await.contains("journal_mode=MEMORY"));
        let modes = format!("PRAGMA shop.journal_mode={mode}; PRAGMA shop.journal_mode;");
        assert_eq!(shell.ok(&modes).await, "memory\nmemory");
        shell.ok(undone).await;
        assert_eq!(rig.open("shop").await.ok("SELECT x FROM t;").await, "1");
    }
}

#[tokio::test]
async fn what_an_exclusive_connection_rolled_back_without_a_journal_is_never_committed() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok("PRAGMA locking_mode=EXCLUSIVE; PRAGMA shop.cache_size=1;").await;
    shell.ok("CREATE TABLE shop.t AS SELECT 1 AS x FROM generate_series(1, 50000);").await;
    shell.ok(&format!("{NO_JOURNAL} BEGIN; UPDATE t SET x = 2; ROLLBACK;")).await;
    shell.ok("PRAGMA journal_mode=MEMORY; CREATE TABLE shop.u(x);").await;
    assert_eq!(rig.open("shop").await.ok("SELECT sum(x) FROM t;").await, "50000");
}

#[tokio::test]
async fn the_position_that_a_transaction_is_told_first_is_the_one_that_it_reads() {
    let rig = Rig::for_sqlite(1).await;
    let (mut writer, mut reader) = (rig.open("shop").await, rig.open("shop").await);
    writer.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    assert_eq!(reader.number("BEGIN; PRAGMA tidewell_lsn;").await, 100);
    writer.ok("UPDATE t SET x = 2;").await;
    assert_eq!(reader.ok("SELECT x FROM t; COMMIT; SELECT x FROM t;").await, "1\n2");
}

#[tokio::test]
async fn a_mode_that_is_declined_is_answered_in_the_column_that_a_plain_file_uses() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(".headers on\nATTACH 'file:other' AS other;").await;
    for database in ["", "main.", "other."] {
        for mode in ["WAL", "delete", "'truncate'", "p", "OFF", "memory", "nonsense"] {
            let answer = shell.ok(&format!("PRAGMA {database}journal_mode={mode};")).await;
            assert_eq!(answer, "journal_mode\nmemory", "{database} {mode}");
        }
        let answer = shell.ok(&format!("PRAGMA {database}locking_mode=Exclusive;")).await;
        assert_eq!(answer, "locking_mode\nnormal", "{database}");
    }
}

#[tokio::test]
async fn a_plain_main_database_without_a_journal_leaves_a_tenant_writable() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.attach_to_file("shop").await;
    assert_eq!(shell.ok("PRAGMA journal_mode=OFF; CREATE TABLE shop.t AS SELECT 1;").await, "off");
    let undone = "BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT;";
    assert_eq!(
        shell.ok(&format!("{undone} SELECT * FROM t; PRAGMA main.journal_mode;")).await,
        "1\noff"
    );
}
