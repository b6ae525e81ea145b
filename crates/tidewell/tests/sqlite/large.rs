//! Transactions that are too large for memory and for one append.

use tidewell_local::Node;

use crate::full::{FULL, limit};
use crate::python;
use crate::rig::{Rig, eventually, outage};
use crate::shell::Shell;
use crate::statements::fetched;

/// About 100 MB of rows.
const IMPORT: &str = "CREATE TABLE t(k INTEGER PRIMARY KEY, v); \
    INSERT INTO t SELECT value, printf('%d %.*c', value * 7919 % 100003, 990, 'x') \
    FROM generate_series(1, 100000);";
const REWRITE: &str = "UPDATE t SET v = upper(v);";
const LSN: &str = "PRAGMA tidewell_lsn;";

#[tokio::test]
async fn each_large_statement_is_one_commit_and_gives_what_a_plain_file_does() {
    let rig = Rig::for_sqlite(1).await;
    for (name, page_bytes) in [("usual", 8192), ("small", 4096), ("large", 65_536)] {
        let (mut tenant, mut plain) = (rig.open(name).await, rig.local(name).await);
        for step in [
            &format!("PRAGMA page_size={page_bytes}; BEGIN; {IMPORT} COMMIT;"),
            "CREATE INDEX i ON t(v);",
            "BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; DROP INDEX i; COMMIT;",
            REWRITE,
            "VACUUM;",
            "INSERT INTO t VALUES (0, 'small');",
        ] {
            let before = tenant.number(LSN).await;
            tokio::join!(tenant.ok(step), plain.ok(step));
            assert_eq!(tenant.number(LSN).await / 100, before / 100 + 1, "{step}");
        }
        let expected = plain.checked_contents().await;
        assert_eq!(tenant.checked_contents().await, expected);
        rig.wipe(Node::Server(0)).await;
        assert_eq!(rig.open(name).await.checked_contents().await, expected);
    }
}

/// The most memory that the shell has had.
fn peak_mb(shell: &Shell) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", shell.process().id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1000
}

#[tokio::test]
async fn rewriting_more_than_the_client_may_hold_is_rolled_back_or_committed_within_300_mb() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(&IMPORT.replace("100000)", "320000)")).await;
    let rewritten = "SELECT count(*) FROM t WHERE v GLOB '*X';";
    let before = shell.number(LSN).await;
    assert_eq!(
        shell.ok(&format!("BEGIN; {REWRITE} {rewritten} ROLLBACK; {rewritten}")).await,
        "320000\n0"
    );
    assert_eq!(shell.number(LSN).await / 100, before / 100, "the rollback has made a commit");
    shell.ok(REWRITE).await;
    assert!(peak_mb(&shell) <= 300, "{} MB", peak_mb(&shell));
    assert_eq!(rig.open("shop").await.number(rewritten).await, 320_000);
}

/// Begins the import's commit in an outage, and returns once the server is uploading its parts.
async fn begin_stuck_import(rig: &Rig, timeout_seconds: u32) -> Shell {
    rig.open("shop").await.ok("CREATE TABLE before(x);").await;
    let mut shell = rig.open_hasty("shop", timeout_seconds).await;
    shell.ok_in_time("BEGIN IMMEDIATE;").await;
    shell.ok(IMPORT).await;
    rig.store().set_faults(&outage()).await.unwrap();
    shell.send("COMMIT;").await;
    shell
}

#[tokio::test]
async fn a_large_commit_outlasts_a_crash_of_the_server_between_its_parts() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(&format!("BEGIN; {IMPORT}")).await;
    shell.send("COMMIT;").await;
    let has_part = async || rig.store().list("objects/").await.unwrap().len() >= 2;
    eventually("a part is stored", has_part).await;
    rig.wipe(Node::Server(0)).await;
    shell.answer().await.unwrap();
    let contents = shell.checked_contents().await;
    assert_eq!(rig.open("shop").await.checked_contents().await, contents);
    assert_eq!(shell.number("SELECT count(*) FROM t;").await, 100_000);
}

#[tokio::test]
async fn a_large_commit_that_fails_in_an_outage_is_absent_and_the_connection_goes_on() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = begin_stuck_import(&rig, 3).await;
    assert!(shell.answer().await.unwrap_err().contains("disk I/O error"));
    rig.store().set_faults(&Default::default()).await.unwrap();
    let write = "INSERT INTO before VALUES (1);";
    eventually("it writes again", async || shell.run(write).await.is_ok()).await;
    let tables = "SELECT group_concat(name) FROM sqlite_schema; SELECT count(*) FROM before;";
    assert_eq!(rig.open("shop").await.ok(tables).await, "before\n1");
}

#[tokio::test]
async fn a_savepoint_over_more_than_the_client_may_hold_is_rolled_back_within_300_mb() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    let import = IMPORT.replace("100000)", "320000)");
    shell.ok(&format!("BEGIN; {import} SAVEPOINT s; {REWRITE} ROLLBACK TO s; COMMIT;")).await;
    assert!(peak_mb(&shell) <= 300, "{} MB", peak_mb(&shell));
    let unchanged = "SELECT count(*) FROM t WHERE v GLOB '*x';";
    assert_eq!(rig.open("shop").await.number(unchanged).await, 320_000);
}

#[tokio::test]
async fn a_large_vacuum_does_not_fetch_the_database_twice_with_pages_of_any_size() {
    let rig = Rig::for_sqlite(1).await;
    for (name, page_bytes) in [("usual", 8192), ("small", 2048), ("large", 65_536)] {
        let mut fresh = rig.open(name).await;
        fresh
            .ok(&format!("PRAGMA page_size={page_bytes}; {IMPORT} DELETE FROM t WHERE k % 9 = 0;"))
            .await;
        let pages = fresh.number("PRAGMA page_count;").await * page_bytes / 8192;
        let (expected, mut shell) = (fresh.checked_contents().await, rig.open(name).await);
        shell.ok("VACUUM;").await;
        let (fetched, _) = fetched(&mut shell).await;
        assert!(fetched < pages * 8 / 5, "{fetched} pages of {pages}");
        let (own, others) = tokio::join!(shell.checked_contents(), fresh.checked_contents());
        assert_eq!([&own, &others], [&expected; 2], "with pages of {page_bytes}");
    }
}

#[tokio::test]
async fn a_large_vacuum_that_fails_without_its_journal_changes_nothing() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(&format!("{IMPORT} DELETE FROM t WHERE k % 9 = 0; PRAGMA temp_store=MEMORY;")).await;
    let (lsn, expected) = (shell.number(LSN).await, shell.checked_contents().await);
    // The first fails at its commit, and the second amid its writes.
    limit(&rig, "shop", 1000).await;
    shell.fails("VACUUM;", crate::full::FULL).await;
    assert_eq!(shell.checked_contents().await, expected);
    limit(&rig, "shop", 0).await;
    shell.process().limit_files(75_000_000);
    shell.fails("VACUUM;", FULL).await;
    assert_eq!((shell.number(LSN).await, &shell.checked_contents().await), (lsn, &expected));
    shell.ok("UPDATE t SET k = -k WHERE k > 99000; UPDATE t SET k = -k WHERE k < 0;").await;
    assert_eq!(rig.open("shop").await.checked_contents().await, expected);
}

#[tokio::test]
async fn a_delete_that_writes_few_pages_moves_its_journals_out_of_memory() {
    // SQLite's own count of its memory includes the journals, and is the same in every run.
    const PROGRAM: &str = r#"
import ctypes
peak_bytes = ctypes.CDLL("libsqlite3.so.0").sqlite3_memory_highwater
db = connect("file:shop?vfs=tidewell")
db.execute("PRAGMA secure_delete=FAST")
for work in "BEGIN; {}; ROLLBACK", "BEGIN; SAVEPOINT s; {}; ROLLBACK TO s; COMMIT", "{}":
    db.executescript(work.format("DELETE FROM t WHERE k > 10"))
    print(*db.execute("SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t").fetchone())
assert 0 < peak_bytes(0) < 24 << 20, peak_bytes(0)
"#;
    let rig = Rig::for_sqlite(1).await;
    let small_rows = IMPORT.replace("990", "100").replace("100000)", "400000)");
    rig.open("shop").await.ok(&small_rows).await;
    assert_eq!(python::run(&rig, PROGRAM).await, "400000 ok\n400000 ok\n10 ok");
}
