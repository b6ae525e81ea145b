//! States after a crash from which PostgreSQL once did not recover.

use std::fs::File;

use crate::rig::Rig;
use crate::shell::Site;

#[tokio::test]
async fn the_wal_has_images_of_pages_so_that_any_standby_can_recover() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item\nCHECKPOINT").await;
    let plan = postgres.sql("EXPLAIN (ANALYZE, WAL) UPDATE orders SET item = 'cake'").await;
    assert!(plan.contains("fpi=1"), "{plan}");
    postgres.stop().await;
}

/// Redo crashed on this from version 16 on.
#[tokio::test]
async fn wal_without_images_is_replayed_over_a_brin_index_that_has_been_dropped() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop -c full_page_writes=off -c checkpoint_timeout=1d").await;
    let changes = "CREATE TABLE dropped (at int); CREATE INDEX ON dropped USING brin (at)
        CHECKPOINT
        CREATE TABLE kept (at int); CREATE INDEX ON kept USING brin (at) WITH (pages_per_range = 1)
        INSERT INTO dropped SELECT generate_series(1, 70000)
        INSERT INTO kept SELECT generate_series(1, 100000)
        VACUUM dropped, kept
        DROP TABLE dropped
        CREATE TABLE commit_after_the_truncation ()";
    postgres.sql(changes).await;
    postgres.kill().await;
    for arguments in ["shop --at now", "shop"] {
        let postgres = rig.start(arguments).await;
        let query = "SET enable_seqscan = off; SELECT count(*) FROM kept WHERE at > 50000";
        assert_eq!(postgres.sql(query).await, "50000");
        postgres.stop().await;
    }
}

#[tokio::test]
async fn a_standby_replays_wal_without_images_over_a_database_that_has_been_dropped() {
    let rig = Rig::new(Site::new(1).await);
    let source = rig.start("shop -c full_page_writes=off -c checkpoint_timeout=1d").await;
    let set_up = "CREATE DATABASE trial\n\\c trial
        CREATE TABLE events AS SELECT 1 AS at; CREATE INDEX ON events USING brin (at)";
    source.sql(set_up).await;
    rig.make_standby("standby", &source).await;
    let standby = rig.start("standby -c checkpoint_timeout=1d").await;
    source.sql("\\c trial\nINSERT INTO events VALUES (2)").await;
    source.sql("DROP DATABASE trial\nCREATE TABLE orders AS SELECT 'tea' AS item").await;
    standby.comes_to("TABLE orders", "tea").await;
    File::open(&standby.data).unwrap().sync_all().unwrap();
    standby.kill().await;
    let standby = rig.start("standby").await;
    standby.comes_to("TABLE orders", "tea").await;
    tokio::join!(standby.stop(), source.stop());
}

#[tokio::test]
async fn a_branch_starts_between_a_rollbacks_truncation_and_its_record() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop -c full_page_writes=off -c checkpoint_timeout=1d").await;
    let load = "CREATE TABLE load AS SELECT 1 AS n
        CHECKPOINT
        INSERT INTO load VALUES (2); CREATE TABLE orders AS SELECT 'tea' AS item
        SELECT pg_relation_filepath('load')";
    // A rollback empties the files of its new tables before its record is flushed.
    File::create(postgres.data.join(postgres.sql(load).await)).unwrap().sync_all().unwrap();
    File::open(&postgres.data).unwrap().sync_all().unwrap();
    postgres.kill().await;
    rig.shell().text("tenant branch shop preview").await;
    let branch = rig.start("preview").await;
    assert_eq!(branch.sql("TABLE orders").await, "tea");
    branch.stop().await;
}

#[tokio::test]
async fn a_prepared_transaction_outlasts_a_crash_at_any_point_of_a_checkpoint() {
    let rig = Rig::new(Site::new(1).await);
    let settings = "-c max_prepared_transactions=2 -c checkpoint_timeout=1d";
    let postgres = rig.start(&format!("shop {settings}")).await;
    let prepare = "CREATE TABLE orders (item text)
        BEGIN
        INSERT INTO orders VALUES ('tea')
        CHECKPOINT
        PREPARE TRANSACTION 'older'
        BEGIN; INSERT INTO orders VALUES ('cake'); PREPARE TRANSACTION 'newer'
        SELECT transaction FROM pg_prepared_xacts WHERE gid = 'older'";
    let older: u64 = postgres.sql(prepare).await.parse().unwrap();
    // A checkpoint begins like this, although an entry seldom ends there.
    let has_epochs = postgres.sql("SELECT current_setting('server_version_num') >= '17'").await;
    let name = format!("pg_twophase/{older:00$X}", if has_epochs == "t" { 16 } else { 8 });
    File::create(postgres.data.join(name)).unwrap().sync_all().unwrap();
    let first = rig.durable_lsn("shop").await;
    postgres.sql("CHECKPOINT").await;
    let last = rig.durable_lsn("shop").await;
    postgres.stop().await;
    for lsn in first..=last {
        rig.shell().text(&format!("tenant branch shop at-{lsn} --lsn {lsn}")).await;
        let branch = rig.start(&format!("at-{lsn} {settings}")).await;
        let commit = "COMMIT PREPARED 'older'\nCOMMIT PREPARED 'newer'\nTABLE orders";
        assert_eq!(branch.sql(commit).await, "tea\ncake");
        branch.stop().await;
    }
}
