//! Programs that ask for `locking_mode=EXCLUSIVE`. A tenant goes on as in normal mode.

use tidewell_emulator::Faults;

use crate::pragmas::NO_JOURNAL;
use crate::rig::{Rig, eventually, outage};
use crate::shell::{BUSY, Shell};

const ROWS: &str = "SELECT group_concat(x, ' ') FROM t;";
const EXCLUSIVE: &str = "PRAGMA locking_mode=EXCLUSIVE;";
/// These outgrow the cache, so SQLite writes pages before it undoes them. The second one fails.
const LARGE: &str = "INSERT INTO u SELECT randomblob(500) FROM generate_series(1, 500);";
const FAILING: &str =
    "INSERT INTO u SELECT printf('%500d', value % 500) FROM generate_series(1, 501);";

/// How a program asks. SQLite shows the last two pragmas only to the plain main database.
#[derive(Clone, Copy, Debug)]
enum Way {
    AsMain,
    ByName,
    AfterAttach,
    BeforeAttach,
}

/// For each way, a connection that has asked in that way, and another to the same new tenant.
async fn pairs(rig: &Rig, label: &str) -> Vec<(Way, Shell, Shell)> {
    let mut pairs = Vec::new();
    for way in [Way::AsMain, Way::ByName, Way::AfterAttach, Way::BeforeAttach] {
        let tenant = format!("{label}{}", way as u8);
        let other = create(rig, &tenant).await;
        pairs.push((way, ask(rig, &tenant, way).await, other));
    }
    pairs
}

/// The database has free pages, which SQLite does not restore when it rolls back.
async fn create(rig: &Rig, tenant: &str) -> Shell {
    let mut shell = rig.open(tenant).await;
    shell.ok("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE u(y UNIQUE);").await;
    shell.ok("CREATE TABLE gone AS SELECT zeroblob(800000); DROP TABLE gone;").await;
    shell
}

async fn ask(rig: &Rig, tenant: &str, way: Way) -> Shell {
    let path = rig.dir.path().join(format!("{tenant}.db"));
    let mut shell = Shell::local_with_extension(&rig.cluster.url(), &path).await;
    let name = format!("'file:{tenant}?vfs=tidewell'");
    let attach = format!("ATTACH {name} AS shop; PRAGMA shop.cache_size=5;");
    let (statements, answer) = match way {
        Way::AsMain => (format!(".open {name}\nPRAGMA cache_size=5; {EXCLUSIVE}"), "normal"),
        Way::ByName => (format!("{attach} PRAGMA shop.locking_mode=EXCLUSIVE;"), "normal"),
        Way::AfterAttach => (format!("{attach} {EXCLUSIVE}"), "exclusive"),
        Way::BeforeAttach => (format!("{EXCLUSIVE} {attach}"), "exclusive"),
    };
    // Nothing is written to the error log.
    assert_eq!(shell.ok(&format!(".log stdout\n{statements}\n.log off")).await, answer);
    shell
}

#[tokio::test]
async fn an_exclusive_connection_sees_and_follows_the_commits_of_others() {
    let rig = Rig::for_sqlite(1).await;
    for (label, first) in [("reader", ROWS), ("writer", "INSERT INTO u VALUES (1);")] {
        for (way, mut shell, mut other) in pairs(&rig, label).await {
            shell.ok(first).await;
            other.ok("INSERT INTO t VALUES (2);").await;
            assert_eq!(shell.ok(ROWS).await, "1 2", "{way:?}");
            other.ok("INSERT INTO t VALUES (3);").await;
            shell.ok("INSERT INTO t VALUES (4);").await;
            assert_eq!(other.ok(ROWS).await, "1 2 3 4", "{way:?}");
        }
    }
}

#[tokio::test]
async fn the_first_statement_of_an_exclusive_connection_uses_no_old_snapshot() {
    let rig = Rig::for_sqlite(1).await;
    let write = format!("INSERT INTO t VALUES (3); {ROWS}");
    for (label, first, rows) in [("reader", ROWS, "1 2"), ("writer", &write, "1 2 3")] {
        for (way, mut shell, mut other) in pairs(&rig, label).await {
            other.ok("INSERT INTO t VALUES (2);").await;
            assert_eq!(shell.ok(first).await, rows, "{way:?}");
        }
    }
}

#[tokio::test]
async fn an_exclusive_connection_that_rolls_back_gives_up_the_write_lock() {
    let rig = Rig::for_sqlite(1).await;
    for (label, change) in [("small", "INSERT INTO t VALUES (0);"), ("large", LARGE)] {
        for (way, mut shell, mut other) in pairs(&rig, label).await {
            shell.ok(&format!("BEGIN; {change}")).await;
            other.fails("INSERT INTO t VALUES (0);", BUSY).await;
            shell.ok("ROLLBACK;").await;
            other.ok("INSERT INTO t VALUES (2);").await;
            let rows = shell.ok(&format!("INSERT INTO t VALUES (3); {ROWS}")).await;
            assert_eq!(rows, "1 2 3", "{way:?}");
        }
    }
}

#[tokio::test]
async fn an_exclusive_connection_gives_up_after_its_busy_timeout() {
    let rig = Rig::for_sqlite(1).await;
    for (_, mut shell, mut other) in pairs(&rig, "shop").await {
        other.ok("BEGIN IMMEDIATE;").await;
        shell.fails(".timeout 300\nINSERT INTO t VALUES (0);", BUSY).await;
    }
}

/// Sets a row back after `other` has changed it. On an old snapshot, that would change no byte.
async fn assert_row_is_set_back(shell: &mut Shell, other: &mut Shell, beside: &str) {
    other.ok("UPDATE t SET x = 2;").await;
    shell.ok(&format!("BEGIN; UPDATE t SET x = 1; {beside} COMMIT;")).await;
    assert_eq!(other.ok(ROWS).await, "1", "a commit without effect passed");
}

#[tokio::test]
async fn an_exclusive_connection_confirms_no_commit_on_an_old_snapshot() {
    let rig = Rig::for_sqlite(1).await;
    let undone = format!("BEGIN; {LARGE} ROLLBACK;");
    for (label, before) in [
        ("read", ROWS),
        ("wrote", "INSERT INTO u VALUES (1);"),
        ("undid", &undone),
        ("failed", FAILING),
    ] {
        for (_, mut shell, mut other) in pairs(&rig, label).await {
            assert_eq!(shell.run(before).await.is_err(), before == FAILING);
            assert_row_is_set_back(&mut shell, &mut other, "").await;
        }
    }
}

#[tokio::test]
async fn nor_does_it_with_a_persistent_journal() {
    let rig = Rig::for_sqlite(1).await;
    for (_, mut shell, mut other) in pairs(&rig, "shop").await {
        shell.ok(&format!("PRAGMA journal_mode=PERSIST; {ROWS}")).await;
        assert_row_is_set_back(&mut shell, &mut other, "").await;
    }
}

#[tokio::test]
async fn nor_does_it_beside_two_plain_files() {
    let rig = Rig::for_sqlite(1).await;
    // A tenant that is the main database refuses such a transaction.
    for (way, mut shell, mut other) in pairs(&rig, "shop").await.into_iter().skip(1) {
        shell.ok(&format!("ATTACH '{}/{way:?}.db' AS other;", rig.dir.path().display())).await;
        shell.ok(&format!("CREATE TABLE main.a(x); CREATE TABLE other.b(x); {ROWS}")).await;
        let both = "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1);";
        assert_row_is_set_back(&mut shell, &mut other, both).await;
    }
}

#[tokio::test]
async fn an_exclusive_connection_that_must_read_its_expired_schema_goes_on() {
    let rig = Rig::for_sqlite(1).await;
    let mut other = create(&rig, "shop").await;
    let tables = String::from_iter((0..200).map(|n| format!("CREATE TABLE t{n}(x);")));
    other.ok(&format!("BEGIN; {tables} COMMIT;")).await;
    let mut sleeper = rig.open("shop").await;
    // This takes a snapshot, and reads nothing but its header.
    sleeper.ok(&format!("{EXCLUSIVE} PRAGMA user_version;")).await;
    other.ok("INSERT INTO t VALUES (2);").await;
    let saved = rig.tenant("shop").flush().await.unwrap().durable_lsn;
    rig.tenant("shop").raise_horizon(saved).await.unwrap();
    assert_eq!(sleeper.ok(ROWS).await, "1 2");
}

#[tokio::test]
async fn a_mode_that_is_set_amid_a_transaction_ends_with_its_commit_in_the_tenant_alone() {
    let rig = Rig::for_sqlite(1).await;
    let mut other = create(&rig, "shop").await;
    let mut shell = rig.attach_to_file("shop").await;
    for change in ["", "INSERT INTO u VALUES (1);"] {
        shell.ok(&format!("BEGIN IMMEDIATE; {change} {EXCLUSIVE} COMMIT;")).await;
        let modes = shell.ok("PRAGMA main.locking_mode; PRAGMA shop.locking_mode;").await;
        assert_eq!(modes, "exclusive\nnormal");
        assert_row_is_set_back(&mut shell, &mut other, "").await;
    }
}

#[tokio::test]
async fn what_such_a_transaction_rolls_back_without_a_journal_is_never_committed() {
    let rig = Rig::for_sqlite(1).await;
    let mut other = create(&rig, "shop").await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok(&format!("PRAGMA shop.cache_size=5;\n{NO_JOURNAL}")).await;
    shell.ok(&format!("BEGIN; {LARGE} {EXCLUSIVE} ROLLBACK;")).await;
    assert_eq!(shell.ok(ROWS).await, "1");
    shell.ok("PRAGMA journal_mode=MEMORY; INSERT INTO t VALUES (2);").await;
    other.checked_contents().await;
    assert_eq!(other.ok(&format!("SELECT count(*) FROM u; {ROWS}")).await, "0\n1 2");
}

#[tokio::test]
async fn nor_is_it_committed_if_sqlite_keeps_the_lock() {
    let rig = Rig::for_sqlite(1).await;
    let mut other = create(&rig, "shop").await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok(&format!("PRAGMA shop.cache_size=5;\n{NO_JOURNAL}")).await;
    // This removes the extension's authorizer and hook, so the draft outlasts the rollback.
    shell.ok(&format!("BEGIN; {LARGE}\n.auth off\n.trace off\n{EXCLUSIVE} ROLLBACK;")).await;
    shell.fails(ROWS, "disk I/O error").await;
    shell.ok("PRAGMA journal_mode=MEMORY; INSERT INTO t VALUES (2);").await;
    other.checked_contents().await;
    assert_eq!(other.ok(&format!("SELECT count(*) FROM u; {ROWS}")).await, "0\n1 2");
}

#[tokio::test]
async fn an_exclusive_connection_goes_on_after_a_transaction_that_was_too_large() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("PRAGMA locking_mode=EXCLUSIVE; CREATE TABLE t AS SELECT 1 AS x;").await;
    shell.process().limit_files(1 << 20);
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
    let mut hasty = rig.open_hasty("shop", 3).await;
    while hasty.run("PRAGMA locking_mode=EXCLUSIVE; BEGIN IMMEDIATE;").await.is_err() {}
    rig.store().set_faults(&outage()).await.unwrap();
    hasty.fails("INSERT INTO t VALUES (2); COMMIT;", "disk I/O error").await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    let reads = async || hasty.run(ROWS).await.inspect(|rows| assert_eq!(rows, "1 2")).is_ok();
    eventually("the connection reads again", reads).await;
    assert_eq!(rig.open("shop").await.ok(ROWS).await, "1 2");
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
