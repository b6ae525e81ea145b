//! No statement in a copy takes a slot from its original, whatever state the subscription was in.

use crate::rig::{Postgres, Rig};
use crate::shell::Site;

const SLOTS: &str = "SELECT slot_name FROM pg_replication_slots ORDER BY 1";
const TWO_PHASE: &str = "-c max_prepared_transactions=1";
const UNCONNECTED: &str =
    "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)";

async fn start_publisher(rig: &Rig) -> Postgres {
    let publisher = rig.start("source -c wal_level=logical").await;
    let set_up = "CREATE TABLE orders (item text)
        CREATE PUBLICATION feed FOR TABLE orders
        SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
    publisher.sql(set_up).await;
    publisher
}

fn subscribe_to(publisher: &Postgres) -> String {
    let url = &publisher.url;
    format!(
        "CREATE SUBSCRIPTION feed CONNECTION '{url}' PUBLICATION feed WITH (create_slot = false)"
    )
}

#[tokio::test]
async fn a_copy_leaves_the_slot_of_a_table_that_is_in_its_first_synchronization() {
    let rig = Rig::new(Site::new(1).await);
    let publisher = start_publisher(&rig).await;
    // Without workers the table stays in that state, and the test makes the slot that one would.
    let shop = rig.start("shop -c max_logical_replication_workers=0").await;
    let in_database = |statements: &str| format!("\\connect \"-E\"\n{statements}");
    let name = "SELECT format('pg_%s_sync_%s_%s', srsubid, srrelid, system_identifier) \
        FROM pg_subscription_rel, pg_control_system()";
    let set_up = format!("CREATE TABLE orders (item text)\n{}\n{name}", subscribe_to(&publisher));
    let slot = shop.sql(&format!("CREATE DATABASE \"-E\"\n{}", in_database(&set_up))).await;
    publisher
        .sql(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
        .await;
    shop.stop().await;

    rig.shell().text("tenant branch shop trial").await;
    let trial = rig.start("trial").await;
    trial.sql(&in_database("DROP SUBSCRIPTION feed")).await;
    assert_eq!(publisher.sql(SLOTS).await, format!("feed\n{slot}"));
    trial.logs("the subscription feed has no connection").await;
    tokio::join!(trial.stop(), publisher.stop());
}

#[tokio::test]
async fn a_copy_reaches_no_publisher_while_a_prepared_transaction_has_kept_it_attached() {
    let rig = Rig::new(Site::new(1).await);
    let publisher = start_publisher(&rig).await;
    let shop = rig.start(&format!("shop {TWO_PHASE} -c max_logical_replication_workers=0")).await;
    shop.sql("CREATE TABLE orders (item text)").await;
    let changes = [
        ("created", &*subscribe_to(&publisher)),
        ("altered", "ALTER SUBSCRIPTION feed SET (binary)"),
        ("locked", "LOCK pg_subscription IN EXCLUSIVE MODE"),
    ];
    for (tenant, change) in changes {
        shop.sql(&format!("BEGIN; {change}; PREPARE TRANSACTION 'change'")).await;
        rig.shell().text(&format!("tenant branch shop {tenant}")).await;
        shop.sql("COMMIT PREPARED 'change'").await;

        let copy = rig.start(&format!("{tenant} {TWO_PHASE}")).await;
        copy.sql("COMMIT PREPARED 'change'").await;
        let dropped = copy.try_sql("DROP SUBSCRIPTION feed").await;
        assert_eq!(publisher.sql(SLOTS).await, "feed", "{tenant}");
        assert!(dropped.unwrap_err().contains("tidewell_undetached_subscriptions"), "{tenant}");
        copy.stop().await;
    }

    rig.shell().text("tenant restore created --at now").await;
    let detached = rig.start(&format!("created {TWO_PHASE}")).await;
    detached.sql("DROP SUBSCRIPTION feed").await;
    assert_eq!(publisher.sql(SLOTS).await, "feed");
    detached.sql(&subscribe_to(&publisher)).await;
    tokio::join!(detached.stop(), shop.stop(), publisher.stop());
}

#[tokio::test]
async fn another_prepared_transaction_keeps_no_restore_from_resuming_its_subscription() {
    let rig = Rig::new(Site::new(1).await);
    let (publisher, server) = (start_publisher(&rig).await, format!("shop {TWO_PHASE}"));
    let shop = rig.start(&server).await;
    shop.sql(&format!("CREATE TABLE orders (item text)\n{}", subscribe_to(&publisher))).await;
    shop.comes_to("SELECT srsubstate IN ('s', 'r') FROM pg_subscription_rel", "t").await;
    shop.sql("BEGIN; CREATE TABLE notes (); PREPARE TRANSACTION 'change'").await;
    shop.stop().await;

    rig.shell().text("tenant restore shop --at now").await;
    let restored = rig.start(&server).await;
    let resume = "ALTER SUBSCRIPTION feed SET (slot_name = feed)\nALTER SUBSCRIPTION feed ENABLE";
    restored.sql(resume).await;
    publisher.sql("INSERT INTO orders VALUES ('tea')").await;
    restored.comes_to("TABLE orders", "tea").await;
    restored.stop().await;
    publisher.stop().await;
}

/// Runs `statements`, prepares a read of the subscriptions, and starts a restore of that state.
async fn assert_no_quarantine_for_a_prepared_read_after(statements: &str) {
    let (rig, server) = (Rig::new(Site::new(1).await), format!("shop {TWO_PHASE}"));
    let shop = rig.start(&server).await;
    shop.sql(statements).await;
    shop.sql("BEGIN; TABLE pg_stat_subscription; PREPARE TRANSACTION 'read'").await;
    shop.stop().await;
    rig.shell().text("tenant restore shop --at now").await;
    let restored = rig.start(&server).await;
    let workers = restored.sql("SHOW max_logical_replication_workers").await;
    restored.stop().await;
    assert_ne!(workers, "0", "the copy is quarantined");
}

#[tokio::test]
async fn a_prepared_read_quarantines_no_copy_without_subscriptions() {
    assert_no_quarantine_for_a_prepared_read_after("SELECT").await;
}

#[tokio::test]
#[should_panic(expected = "the copy is quarantined")]
async fn a_prepared_read_quarantines_no_copy_that_has_a_subscription() {
    assert_no_quarantine_for_a_prepared_read_after(UNCONNECTED).await;
}

#[tokio::test]
async fn a_failure_that_is_no_lock_fails_the_start_of_a_copy() {
    let rig = Rig::new(Site::new(1).await);
    let shop = rig.start("shop").await;
    // PostgreSQL opens no database that lacks this file.
    let damage = "COPY (SELECT WHERE false) TO PROGRAM 'rm base/20000/PG_VERSION'";
    shop.sql(&format!("CREATE DATABASE lame OID 20000\n\\connect lame\n{UNCONNECTED}\n{damage}"))
        .await;
    shop.stop().await;
    rig.shell().text("tenant branch shop trial").await;
    rig.refuses("trial", "PostgreSQL has failed").await;
}

#[tokio::test]
async fn a_subscription_is_detached_whatever_its_database_is_called() {
    let rig = Rig::new(Site::new(1).await);
    let shop = rig.start("shop").await;
    let rename = "UPDATE pg_database SET datname = E'two\\nlines' WHERE datname = 'odd'";
    shop.sql(&format!("CREATE DATABASE odd\n\\connect odd\n{UNCONNECTED}\n{rename}")).await;
    shop.stop().await;
    rig.shell().text("tenant restore shop --at now").await;
    let restored = rig.start("shop").await;
    assert_eq!(restored.sql("SELECT subslotname IS NULL FROM pg_subscription").await, "t");
    assert_ne!(restored.sql("SHOW max_logical_replication_workers").await, "0");
    restored.stop().await;
}

#[tokio::test]
async fn a_copy_that_postgres_cannot_open_for_a_locked_catalog_says_so() {
    let rig = Rig::new(Site::new(1).await);
    let shop = rig.start(&format!("shop {TWO_PHASE}")).await;
    shop.sql("BEGIN; LOCK pg_subscription; PREPARE TRANSACTION 'change'").await;
    rig.shell().text("tenant branch shop trial").await;
    rig.refuses(&format!("trial {TWO_PHASE}"), "has locked a system catalog").await;
    shop.stop().await;
}
