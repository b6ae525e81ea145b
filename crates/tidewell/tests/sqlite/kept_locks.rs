//! The ways in which exclusive mode on a plain main database could leave a tenant locked for good.

use crate::rig::Rig;
use crate::shell::Shell;

const BALANCE: &str = "SELECT balance FROM account;";
const EXCLUSIVE: &str = "PRAGMA locking_mode=EXCLUSIVE;";
const ATTACH: &str = "ATTACH 'file:shop?vfs=tidewell' AS shop;";

async fn start() -> (Rig, Shell) {
    let rig = Rig::for_sqlite(1).await;
    let mut other = rig.open("shop").await;
    other.ok("CREATE TABLE account AS SELECT 0 AS balance;").await;
    (rig, other)
}

async fn assert_sees_new_commits(shell: &mut Shell, other: &mut Shell) {
    for _ in 0..2 {
        let balance = other.ok("UPDATE account SET balance = balance + 1 RETURNING balance;").await;
        assert_eq!(shell.ok(BALANCE).await, balance, "an old snapshot");
    }
}

#[tokio::test]
async fn a_mode_that_is_set_amid_a_transaction_keeps_no_snapshot_and_no_write_lock() {
    let (rig, mut other) = start().await;
    for main in [rig.dir.path().join("main.db"), ":memory:".into()] {
        for (work, end) in [(BALANCE, "COMMIT;"), ("UPDATE account SET balance = -1;", "ROLLBACK;")]
        {
            let mut shell = Shell::local_with_extension(&rig.cluster.url(), &main).await;
            shell.ok(&format!("{ATTACH} ATTACH 'file:rates?vfs=tidewell' AS rates;")).await;
            shell.ok(&format!("BEGIN; PRAGMA rates.user_version; {work} {EXCLUSIVE} {end}")).await;
            assert_sees_new_commits(&mut shell, &mut other).await;
            assert_eq!(shell.ok("PRAGMA main.locking_mode;").await, "exclusive");
            shell.ok(&format!("BEGIN; {BALANCE}\n.open :memory:")).await;
        }
    }
}

#[tokio::test]
async fn a_cancelled_query_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    // The progress handler cancels each of the query's first steps in turn.
    for step in 1..=12 {
        shell.ok(&format!("{BALANCE} {EXCLUSIVE}")).await;
        let query = format!(".progress 1 --quiet --limit {step}\n{BALANCE}\n.progress 0");
        assert!(shell.run(&query).await.is_err() || step > 1);
        assert_sees_new_commits(&mut shell, &mut other).await;
    }
}

#[tokio::test]
async fn a_tenant_that_is_attached_in_exclusive_mode_shows_no_old_header() {
    let (rig, mut other) = start().await;
    let main = rig.dir.path().join("main.db");
    let mut shell = Shell::local_with_extension(&rig.cluster.url(), &main).await;
    shell.ok(&format!("{EXCLUSIVE} {ATTACH}")).await;
    other.ok("PRAGMA user_version=2;").await;
    let answers = shell.ok("PRAGMA shop.user_version; PRAGMA main.locking_mode;").await;
    assert_eq!(answers, "2\nexclusive");
}

#[tokio::test]
async fn a_schema_that_is_read_again_in_exclusive_mode_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    // SQLite forgets every schema when it rolls back a change to one.
    shell
        .ok(&format!("{BALANCE} BEGIN; CREATE TABLE main.t(x); ROLLBACK; {EXCLUSIVE} {BALANCE}"))
        .await;
    assert_sees_new_commits(&mut shell, &mut other).await;
}

/// An open bug: see `journal/bugs/sqlite-exclusive-mode-amid-a-transaction.md`.
#[tokio::test]
#[should_panic(expected = "an old snapshot")]
async fn a_trace_hook_that_is_set_amid_such_a_transaction_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = Shell::local_with_extension(&rig.cluster.url(), ":memory:".as_ref()).await;
    shell.ok(&format!("{ATTACH} BEGIN; {BALANCE}\n.trace off\n{EXCLUSIVE} COMMIT;")).await;
    assert_sees_new_commits(&mut shell, &mut other).await;
}
