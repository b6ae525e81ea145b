//! A copy has all of its original's commits, and never passes for it.

use std::collections::BTreeSet;

use crate::rig::Rig;
use crate::shell::Site;

#[tokio::test]
async fn no_two_copies_of_one_state_share_a_timeline_even_in_another_cluster() {
    let (rig, elsewhere) = (Rig::new(Site::new(1).await), Rig::new(Site::new(1).await));
    let postgres = rig.start("shop").await;
    let set_up = "SET allow_in_place_tablespaces = on
        CREATE TABLESPACE cold LOCATION ''
        CREATE TABLE orders TABLESPACE cold AS SELECT 'tea' AS item";
    let copy = rig.scratch.path().join("copy").display().to_string();
    postgres.sql(set_up).await;
    rig.shell().text(&format!("postgres shop --export {copy}")).await;
    let (lsn, mut timelines) = (rig.durable_lsn("shop").await, BTreeSet::from([1]));
    postgres.stop().await;
    let restore = "restore shop";
    for (verb, tenant) in
        [("branch shop a", "a"), ("branch shop b", "b"), (restore, "shop"), (restore, "shop")]
    {
        rig.shell().text(&format!("tenant {verb} --lsn {lsn}")).await;
        let postgres = rig.start(tenant).await;
        assert_eq!(postgres.sql("TABLE orders").await, "tea");
        assert!(timelines.insert(postgres.timeline().await), "{verb}");
        postgres.stop().await;
    }
    // It has the original's name and incarnation there.
    elsewhere.shell().text(&format!("postgres shop --import {copy}")).await;
    let postgres = elsewhere.start("shop").await;
    assert_eq!(postgres.sql("TABLE orders").await, "tea");
    assert!(timelines.insert(postgres.timeline().await));
    postgres.stop().await;
}

#[tokio::test]
async fn every_state_during_a_branchs_first_start_can_start() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    postgres.kill().await;
    rig.shell().text("tenant branch shop preview").await;
    let first = rig.durable_lsn("preview").await;
    let preview = rig.start("preview").await;
    let last = rig.durable_lsn("preview").await;
    preview.stop().await;
    // A busy machine makes more entries. Those at the end have the new timeline.
    for lsn in (first..=last).rev().take(6) {
        rig.shell().text(&format!("tenant branch preview at-{lsn} --lsn {lsn}")).await;
        let branch = rig.start(&format!("at-{lsn}")).await;
        assert_eq!(branch.sql("TABLE orders").await, "tea");
        branch.stop().await;
    }
}

#[tokio::test]
async fn a_standbys_branch_and_past_have_the_commits_since_its_source_was_promoted() {
    let rig = Rig::new(Site::new(1).await);
    // A branch's timeline has no parent, which must not keep standbys from it.
    rig.start("shop").await.stop().await;
    rig.shell().text("tenant branch shop primary").await;
    let primary = rig.start("primary").await;
    primary.sql("CREATE TABLE orders (item text)").await;
    rig.make_standby("source", &primary).await;
    let source = rig.start("source").await;
    rig.make_standby("standby", &source).await;
    let standby =
        rig.start("standby -c checkpoint_timeout=1d -c wal_retrieve_retry_interval=50").await;
    source.sql("SELECT pg_promote(true, 600)\nINSERT INTO orders VALUES ('tea')").await;
    standby.comes_to("TABLE orders", "tea").await;
    rig.shell().text("tenant branch standby preview").await;
    for arguments in ["preview", "standby --at now"] {
        let copy = rig.start(arguments).await;
        assert_eq!(copy.sql("TABLE orders").await, "tea");
        copy.stop().await;
    }
    tokio::join!(standby.stop(), source.stop(), primary.stop());
}

#[tokio::test]
async fn no_copy_uses_a_publishers_slot_and_no_subscriber_skips_a_restored_publishers_commits() {
    let rig = Rig::new(Site::new(1).await);
    let (publisher, subscriber) =
        (rig.start("shop -c wal_level=logical").await, rig.start("feed").await);
    let table = "CREATE TABLE orders (item text)";
    let slot = "SELECT pg_create_physical_replication_slot('standby')";
    publisher.sql(&format!("{table}\n{slot}\nCREATE PUBLICATION feed FOR TABLE orders")).await;
    let url = &publisher.url;
    subscriber
        .sql(&format!("{table}\nCREATE SUBSCRIPTION feed CONNECTION '{url}' PUBLICATION feed"))
        .await;
    subscriber.comes_to("SELECT srsubstate IN ('s', 'r') FROM pg_subscription_rel", "t").await;
    subscriber.stop().await;

    let copy = rig.scratch.path().join("copy").display().to_string();
    rig.shell().text(&format!("postgres feed --export {copy}")).await;
    rig.shell().text(&format!("postgres imported --import {copy}")).await;
    rig.shell().text("tenant branch feed preview").await;
    rig.shell().text("tenant restore feed --at now").await;
    for tenant in ["imported", "preview", "feed"] {
        let copy = rig.start(tenant).await;
        assert_eq!(copy.sql("SELECT subenabled FROM pg_subscription").await, "f");
        copy.logs("the subscription feed is disabled").await;
        copy.sql("DROP SUBSCRIPTION feed").await;
        copy.stop().await;
    }
    let slots = "SELECT slot_name FROM pg_replication_slots WHERE slot_name !~ '_sync_' ORDER BY 1";
    assert_eq!(publisher.sql(slots).await, "feed\nstandby");
    publisher.stop().await;

    rig.shell().text("tenant restore shop --at now").await;
    let restored = rig.start("shop -c wal_level=logical").await;
    assert_eq!(restored.sql(slots).await, "standby");
    restored.stop().await;
}

#[tokio::test]
async fn a_restore_starts_without_subscribing_while_a_prepared_transaction_has_locked_a_subscription()
 {
    let rig = Rig::new(Site::new(1).await);
    let server = "shop -c max_prepared_transactions=1 -c max_logical_replication_workers=3";
    let postgres = rig.start(server).await;
    let set_up = "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)
        BEGIN; ALTER SUBSCRIPTION feed SET (binary); PREPARE TRANSACTION 'change'";
    postgres.sql(set_up).await;
    postgres.stop().await;
    rig.shell().text("tenant restore shop --at now").await;
    rig.start(server).await.stop().await;
    let restored = rig.start(server).await;
    let workers = "COMMIT PREPARED 'change'\nSHOW max_logical_replication_workers";
    assert_eq!(restored.sql(workers).await, "0");
    let detach = "ALTER SUBSCRIPTION feed SET (slot_name = NONE)
        COPY (SELECT WHERE false) TO PROGRAM 'rm tidewell_undetached_subscriptions'";
    restored.sql(detach).await;
    restored.stop().await;

    let detached = rig.start(server).await;
    assert_eq!(detached.sql("SHOW max_logical_replication_workers").await, "3");
    detached.stop().await;
}
