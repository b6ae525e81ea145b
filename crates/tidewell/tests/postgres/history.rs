//! The past, branches and restores.

use std::time::SystemTime;

use crate::rig::Rig;
use crate::shell::{Site, eventually};

const SLOTS_AND_ARCHIVING: &str = "SELECT count(*), current_setting('archive_mode'), \
    current_setting('max_logical_replication_workers') FROM pg_replication_slots";

#[tokio::test]
async fn a_dropped_table_is_read_in_the_past_written_on_a_branch_and_restored() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let set_up = "ALTER SYSTEM SET archive_mode = on
        ALTER SYSTEM SET archive_command = 'true'
        SELECT pg_create_physical_replication_slot('standby')
        CREATE TABLE orders AS SELECT 'tea' AS item";
    postgres.sql(set_up).await;
    let (lsn, time) = (rig.durable_lsn("shop").await, SystemTime::now());
    tokio::time::sleep(std::time::Duration::from_millis(2)).await; // Times are whole milliseconds.
    postgres.sql("DROP TABLE orders").await;

    // The parent's primary goes on running.
    rig.shell().text(&format!("tenant branch shop preview --lsn {lsn}")).await;
    let mut timelines = Vec::new();
    for items in ["tea\ncake", "tea\ncake\ncake"] {
        let branch = rig.start("preview").await;
        assert_eq!(branch.sql("INSERT INTO orders VALUES ('cake'); TABLE orders").await, items);
        timelines.push(branch.timeline().await);
        assert_eq!(branch.sql(SLOTS_AND_ARCHIVING).await, "0|off|0");
        branch.kill().await;
    }
    assert!(timelines[0] != 1 && timelines[0] == timelines[1], "{timelines:?}");
    assert_eq!(postgres.timeline().await, 1);
    postgres.stop().await;

    let end = rig.state("shop", "ingested_lsn").await;
    for point in
        [format!("--lsn {lsn}"), format!("--at {}", humantime::format_rfc3339_millis(time))]
    {
        let past = rig.start(&format!("shop {point} -c archive_mode=always")).await;
        assert_eq!(past.sql("TABLE orders").await, "tea");
        assert_eq!(past.sql(SLOTS_AND_ARCHIVING).await, "0|off|0");
        assert!(past.try_sql("DELETE FROM orders").await.unwrap_err().contains("read-only"));
        past.try_sql("BEGIN READ WRITE; DELETE FROM orders; COMMIT").await.unwrap_err();
        assert_eq!(past.sql("CHECKPOINT\nTABLE orders").await, "tea");
        past.stop().await;
    }
    assert_eq!(rig.state("shop", "ingested_lsn").await, end);
    rig.shell().fails("postgres shop --lsn 1", "shop has no database at position 1").await;
    rig.shell().fails(&format!("postgres shop --lsn {}", end + 1), "ends at").await;

    let replaced = rig.start("shop").await;
    rig.shell().text(&format!("tenant restore shop --lsn {lsn}")).await;
    replaced.ends(Some(1), "was restored").await;
    let restored = rig.start("shop").await;
    assert_eq!(restored.sql("TABLE orders").await, "tea");
    assert!(![1, timelines[0]].contains(&restored.timeline().await));
    assert_eq!(restored.sql(SLOTS_AND_ARCHIVING).await, "1|on|4");
    restored.stop().await;
}

#[tokio::test]
async fn the_past_cannot_be_promoted_into_taking_writes() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop -c wal_level=minimal -c max_wal_senders=0").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    postgres.sql("ALTER DATABASE postgres SET default_transaction_isolation = serializable").await;
    let mut past = rig.start("shop --at now").await;
    assert_eq!(past.sql("TABLE orders").await, "tea");
    past.try_sql("SELECT pg_promote()\nBEGIN READ WRITE; DELETE FROM orders; COMMIT")
        .await
        .unwrap_err();
    past.wait_ready().await;
    assert_eq!(past.sql("SELECT pg_is_in_recovery(), item FROM orders").await, "t|tea");
    past.stop().await;
    postgres.stop().await;
}

#[tokio::test]
async fn a_branch_starts_although_its_parent_wrote_only_minimal_wal() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop -c wal_level=minimal -c max_wal_senders=0").await;
    postgres.sql("CREATE TABLE orders AS SELECT generate_series(1, 100000)").await;
    postgres.kill().await;
    rig.shell().text("tenant branch shop preview").await;
    let branch = rig.start("preview").await;
    assert_eq!(branch.sql("SELECT count(*) FROM orders").await, "100000");
    branch.stop().await;
}

#[tokio::test]
async fn the_flags_of_a_start_do_not_change_what_a_restore_replays() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    postgres.stop().await;
    rig.shell().text("tenant restore shop --at now").await;
    // A recovery that used this command would fail, since the shell does not find it.
    let restored = rig.start("shop -c restore_command=no-such-program -c hot_standby=on").await;
    assert_eq!(restored.sql("SELECT pg_is_in_recovery(), item FROM orders").await, "f|tea");
    restored.stop().await;
}

#[tokio::test]
async fn a_raised_horizon_stops_the_past_but_not_the_primary() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT generate_series(1, 1000)").await;
    postgres.stop().await;
    let (past, postgres) = (rig.start("shop --at now").await, rig.start("shop").await);

    // Nobody syncs this write, so it becomes durable without the primary having asked.
    let before = rig.state("shop", "ingested_lsn").await;
    std::fs::write(postgres.data.join("unsynced"), "x").unwrap();
    eventually("a cut", async || rig.state("shop", "ingested_lsn").await > before).await;
    rig.shell().text("tenant flush shop").await;
    rig.shell().text(&format!("tenant horizon shop {}", rig.durable_lsn("shop").await)).await;

    assert_eq!(postgres.sql("SELECT count(*) FROM orders").await, "1000");
    past.try_sql("SELECT count(*) FROM orders").await.unwrap_err();
    past.ends(Some(1), "below_horizon").await;
    postgres.stop().await;
}

#[tokio::test]
#[should_panic(expected = "no line starts with \"ready \"")]
async fn the_past_opens_although_template0_has_been_renamed() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("ALTER DATABASE template0 RENAME TO pristine").await;
    postgres.stop().await;
    rig.start("shop --at now").await.stop().await;
}
