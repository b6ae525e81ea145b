//! A branch and a restored tenant are databases like any other.

use tidewell_protocol::http::Point;
use tidewell_types::Lsn;

use crate::rig::Rig;

#[tokio::test]
async fn a_branch_and_a_restore_are_writable_at_once_although_the_lock_was_held_there() {
    let rig = Rig::for_sqlite(1).await;
    let (name, child) = ("shop".parse().unwrap(), "trial".parse().unwrap());
    let mut shop = rig.open("shop").await;
    shop.ok("CREATE TABLE orders AS SELECT 'tea' AS item;").await;
    rig.append_old_lock("shop", 101).await;
    shop.ok("BEGIN IMMEDIATE; INSERT INTO orders VALUES ('cake');").await;
    let locked_at = rig.client.branch_tenant(&name, &child, Point::Newest, None).await.unwrap();
    assert_eq!(locked_at.inherited_lsn.0, 101, "the last entry must be a lock");

    let all = "SELECT group_concat(item) FROM orders;";
    let mut trial = rig.open("trial").await;
    trial.ok("PRAGMA busy_timeout = 0; BEGIN IMMEDIATE; INSERT INTO orders VALUES ('jam');").await;
    let mut rival = rig.open("trial").await;
    rival.ok("PRAGMA busy_timeout = 0;").await;
    rival.fails("BEGIN IMMEDIATE;", "locked").await;
    trial.ok("COMMIT;").await;
    shop.ok("COMMIT;").await;
    assert_eq!(trial.ok(all).await, "tea,jam");
    assert_eq!(shop.ok(all).await, "tea,cake");

    rig.client.restore_tenant_to(&name, Point::Lsn(locked_at.inherited_lsn)).await.unwrap();
    let mut restored = rig.open("shop").await;
    restored.ok("PRAGMA busy_timeout = 0; INSERT INTO orders VALUES ('milk');").await;
    assert_eq!(restored.ok(all).await, "tea,milk");
    rig.client.undo_restore(&name).await.unwrap();
    assert_eq!(rig.open("shop").await.ok(all).await, "tea,cake");
}

#[tokio::test]
async fn a_connection_to_a_branch_fails_once_after_a_reset_and_then_has_the_parents_rows() {
    let rig = Rig::for_sqlite(1).await;
    let (name, child) = ("shop".parse().unwrap(), "trial".parse().unwrap());
    let mut shop = rig.open("shop").await;
    shop.ok("CREATE TABLE orders AS SELECT 'tea' AS item;").await;
    rig.client.branch_tenant(&name, &child, Point::Newest, None).await.unwrap();
    let mut trial = rig.open("trial").await;
    trial.ok("INSERT INTO orders VALUES ('jam');").await;
    shop.ok("INSERT INTO orders VALUES ('cake');").await;
    rig.client.reset_tenant(&child, None).await.unwrap();
    let all = "SELECT group_concat(item) FROM orders;";
    trial.fails(all, "disk I/O error").await;
    trial.ok("INSERT INTO orders VALUES ('milk');").await;
    assert_eq!([trial.ok(all).await, shop.ok(all).await], ["tea,cake,milk", "tea,cake"]);
}

#[tokio::test]
async fn a_branch_and_a_restore_from_before_the_first_commit_are_writable() {
    let rig = Rig::for_sqlite(1).await;
    let (name, child) = ("shop".parse().unwrap(), "trial".parse().unwrap());
    rig.open("shop").await.ok("CREATE TABLE a(x); CREATE TABLE b(x);").await;
    rig.client.branch_tenant(&name, &child, Point::Lsn(Lsn(99)), None).await.unwrap();
    rig.client.restore_tenant_to(&name, Point::Lsn(Lsn(99))).await.unwrap();
    for tenant in ["trial", "shop"] {
        rig.open(tenant).await.ok("CREATE TABLE c(x);").await;
        assert_eq!(rig.open(tenant).await.ok("SELECT name FROM sqlite_schema;").await, "c");
    }
}

/// An open bug: see `journal/bugs/sqlite-branch-before-the-first-commit.md`.
#[tokio::test]
#[should_panic(expected = "not a database")]
async fn so_is_such_a_branch_whose_horizon_has_risen() {
    let rig = Rig::for_sqlite(1).await;
    let (name, child) = ("shop".parse().unwrap(), "trial".parse().unwrap());
    rig.open("shop").await.ok("CREATE TABLE a(x);").await;
    rig.client.branch_tenant(&name, &child, Point::Lsn(Lsn(99)), None).await.unwrap();
    rig.tenant("trial").raise_horizon(Lsn(99)).await.unwrap();
    rig.open("trial").await.ok("CREATE TABLE c(x);").await;
}
