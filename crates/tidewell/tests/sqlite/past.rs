//! Opening the database as it was.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewell_types::Lsn;
use tokio::time::sleep;

use crate::rig::Rig;
use crate::shell::{Shell, extension};

#[tokio::test]
async fn the_example_in_the_document_reads_a_dropped_table() {
    let rig = Rig::for_sqlite(1).await;
    let document = include_str!("../../../../docs/sqlite.md");
    let example = document.split("```sql\n").nth(1).unwrap().split("```").next().unwrap();
    let example =
        example.replace("target/release/libtidewell_sqlite", extension().to_str().unwrap());
    assert_eq!(Shell::start(&rig.cluster.url()).ok(&example).await, "100\ntea");
}

#[tokio::test]
async fn the_past_is_found_by_time_and_cannot_be_changed() {
    let rig = Rig::for_sqlite(1).await;
    let mut now = rig.open("shop").await;
    now.ok("CREATE TABLE orders AS SELECT 'tea';").await;
    let seconds = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    // The index dates a commit to the second, by its own clock and the store's.
    let then = seconds() + 1;
    while seconds() <= then + 1 {
        sleep(Duration::from_millis(100)).await;
    }
    now.ok("DROP TABLE orders;").await;

    let mut past = rig.open(&format!("shop?at={then}")).await;
    assert_eq!(past.ok("SELECT * FROM orders;").await, "tea");
    past.fails("DELETE FROM orders;", "readonly").await;
    now.fails("SELECT * FROM orders;", "no such table").await;
}

#[tokio::test]
async fn a_past_that_is_not_kept_is_refused_and_the_present_still_opens() {
    let rig = Rig::for_sqlite(1).await;
    let mut now = rig.open("shop").await;
    now.ok("CREATE TABLE a(x); CREATE TABLE b(x); BEGIN IMMEDIATE; ROLLBACK;").await;
    // The log now ends in a lock that was given up, above the last commit.
    let tip = rig.tenant("shop").state().await.unwrap().ingested_lsn;
    assert!(tip > Lsn(200));
    rig.tenant("shop").raise_horizon(tip).await.unwrap();

    for name in ["shop?lsn=100", "shop?lsn=9000", "shop?at=1h ago", "shop?lns=200", "none?lsn=0"] {
        assert!(Shell::open(&rig.cluster.url(), name).await.is_err(), "{name}");
    }
    assert_eq!(rig.open("shop").await.ok("SELECT count(*) FROM sqlite_schema;").await, "2");
    assert_eq!(rig.client.list_tenants().await.unwrap().len(), 1);
}
