//! A tenant's limit on stored bytes is a full database.

use std::num::NonZeroU64;

use futures::future::join_all;
use tidewell_local::Node;
use tidewell_types::{TenantLimits, TenantSettings};

use crate::rig::Rig;
use crate::writers::WAIT_FOR_THE_LOCK;

pub const FULL: &str = "database or disk is full";

pub async fn limit(rig: &Rig, name: &str, bytes: u64) {
    let limits = TenantLimits { stored_bytes: NonZeroU64::new(bytes), ..Default::default() };
    let tenant = rig.client.tenant(&name.parse().unwrap());
    tenant.set_settings(TenantSettings { limits, ..Default::default() }).await.unwrap();
}

#[tokio::test]
async fn a_commit_that_finds_no_room_is_rolled_back_and_every_confirmed_one_is_kept() {
    const INSERT: &str = "INSERT INTO t VALUES (randomblob(50000));";
    const COUNT: &str = "SELECT count(*) FROM t;";
    let rig = Rig::for_sqlite(1).await;
    for mode in ["full", "normal"] {
        let mut shell = rig.open(mode).await;
        shell.ok(&format!("PRAGMA synchronous={mode}; CREATE TABLE t(v);")).await;
        limit(&rig, mode, 500_000).await;
        let mut rows = 0;
        let error = loop {
            match shell.run(INSERT).await {
                Ok(_) if rows < 20 => rows += 1,
                outcome => break outcome.unwrap_err(),
            }
        };
        assert!(error.contains(FULL) && rows > 3, "after {rows} rows: {error}");
        shell.fails(INSERT, FULL).await;
        assert_eq!(shell.number(COUNT).await, rows);
        rig.wipe(Node::Server(0)).await;
        limit(&rig, mode, 0).await;
        shell.ok(INSERT).await;
        let mut other = rig.open(mode).await;
        assert_eq!(other.number(COUNT).await, rows + 1);
        assert_eq!(other.checked_contents().await, shell.checked_contents().await);
    }
}

#[tokio::test]
async fn an_import_is_stored_once_however_many_small_commits_follow() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    limit(&rig, "shop", 15_000_000).await;
    shell.ok("CREATE TABLE t AS SELECT randomblob(1000) FROM generate_series(1, 10000);").await;
    for _ in 0..400 {
        shell.ok("INSERT INTO t VALUES ('x');").await;
    }
    let stored_bytes = rig.tenant("shop").usage().await.unwrap().stored_bytes;
    assert!(stored_bytes < 11_000_000, "{stored_bytes}");
    rig.tenant("shop").compact().await.unwrap();
    shell.ok("DELETE FROM t WHERE rowid < 100;").await;
}

#[tokio::test]
async fn a_large_transaction_that_does_not_fit_leaves_room_for_a_small_one() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t(v);").await;
    limit(&rig, "shop", 1_000_000).await;
    shell
        .fails("INSERT INTO t SELECT randomblob(1000000) FROM generate_series(1, 70);", FULL)
        .await;
    assert_eq!(shell.number("INSERT INTO t VALUES (1); SELECT count(*) FROM t;").await, 1);
}

#[tokio::test]
async fn a_full_tenant_with_a_new_owner_confirms_transactions_that_change_nothing() {
    const READ: &str = "BEGIN IMMEDIATE; SELECT count(*) FROM t; COMMIT;";
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t AS SELECT randomblob(900000);").await;
    limit(&rig, "shop", 100_000).await;
    rig.restart(Node::Server(0)).await;
    for _ in 0..2 {
        assert_eq!(shell.ok(&format!("{READ} PRAGMA tidewell_lsn;")).await, "1\n100");
    }
    let read = async |kind| {
        for _ in 0..25 {
            let sql = format!("{WAIT_FOR_THE_LOCK}\n{}", READ.replace("IMMEDIATE", kind));
            assert_eq!(rig.open("shop").await.ok(&sql).await, "1");
        }
    };
    join_all(["IMMEDIATE", "EXCLUSIVE"].repeat(2).into_iter().map(read)).await;
    shell.fails("INSERT INTO t VALUES (1);", FULL).await;
    limit(&rig, "shop", 0).await;
    assert_eq!(shell.ok(&format!("INSERT INTO t VALUES (1); {READ}")).await, "2");
    assert_eq!(rig.open("shop").await.checked_contents().await, shell.checked_contents().await);
}

#[tokio::test]
async fn a_vacuum_that_finds_no_room_is_called_full() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    let rows = "AS SELECT randomblob(900000)";
    shell.ok(&format!("CREATE TABLE gone {rows}; CREATE TABLE t {rows}; DROP TABLE gone;")).await;
    let before = shell.checked_contents().await;
    limit(&rig, "shop", 100_000).await;
    shell.fails("VACUUM;", FULL).await;
    rig.attach_to_file("shop").await.fails("VACUUM shop;", FULL).await;
    assert_eq!(shell.checked_contents().await, before);
    limit(&rig, "shop", 0).await;
    assert_eq!(shell.number("VACUUM; PRAGMA freelist_count;").await, 0);
    assert_eq!(rig.open("shop").await.checked_contents().await, before);
}
