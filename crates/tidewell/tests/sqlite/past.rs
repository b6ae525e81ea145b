//! Opening the database as it was.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewell_protocol::http::Point;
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
    let then = seconds();
    while seconds() <= then {
        sleep(Duration::from_millis(100)).await;
    }
    now.ok("DROP TABLE orders;").await;

    let mut past = rig.open(&format!("shop?at={then}")).await;
    assert_eq!(past.ok("SELECT * FROM orders;").await, "tea");
    past.fails("DELETE FROM orders;", "readonly").await;
    now.fails("SELECT * FROM orders;", "no such table").await;
}

/// There are more commits than the index has stamps, and many of them share a second or a flush.
#[tokio::test]
async fn a_time_brings_back_every_row_that_was_committed_by_then_and_no_other() {
    let rig = Rig::for_sqlite(1).await;
    let mut now = rig.open("shop").await;
    now.ok("CREATE TABLE orders(n);").await;
    let mut moments = Vec::new();
    for rows in 1..=400 {
        now.ok("INSERT INTO orders VALUES (1);").await;
        let ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
        moments.push(format!("shop?at={}.{:03}", ms / 1000, ms % 1000));
        sleep(Duration::from_millis(2)).await;
        if rows == 300 {
            now.ok("PRAGMA synchronous=NORMAL;").await;
        }
    }
    for _ in ["as written", "compacted and cold"] {
        for rows in [400, 399, 350, 300, 239, 238, 100, 1] {
            let mut past = rig.open(&moments[rows - 1]).await;
            assert_eq!(past.ok("SELECT count(*) FROM orders;").await, rows.to_string());
        }
        rig.tenant("shop").compact().await.unwrap();
        rig.tenant("shop").evict().await.unwrap();
    }
}

#[tokio::test]
async fn a_past_that_is_not_kept_is_refused_and_the_present_still_opens() {
    let rig = Rig::for_sqlite(1).await;
    let mut now = rig.open("shop").await;
    now.ok("CREATE TABLE a(x); CREATE TABLE b(x); BEGIN IMMEDIATE; ROLLBACK;").await;
    let tip = rig.tenant("shop").state().await.unwrap().ingested_lsn;
    assert_eq!(tip, Lsn(200), "a rollback has left an entry");
    // The horizon lies above the last commit.
    rig.append_old_lock("shop", 201).await;
    rig.tenant("shop").raise_horizon(Lsn(201)).await.unwrap();

    for name in ["shop?lsn=100", "shop?lsn=9000", "shop?at=1h ago", "shop?lns=200", "none?lsn=0"] {
        assert!(Shell::open(&rig.cluster.url(), name).await.is_err(), "{name}");
    }
    assert_eq!(rig.open("shop").await.ok("SELECT count(*) FROM sqlite_schema;").await, "2");
    assert_eq!(now.ok("CREATE TABLE c(x); SELECT count(*) FROM sqlite_schema;").await, "3");
    assert_eq!(rig.client.list_tenants().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_connection_to_the_past_answers_nothing_from_its_cache_after_a_restore_or_a_purge() {
    let (rig, shop) = (Rig::for_sqlite(1).await, "shop".parse().unwrap());
    rig.open("shop").await.ok("CREATE TABLE t AS SELECT 1 AS x; UPDATE t SET x = 2;").await;
    let mut past = rig.open("shop?lsn=200").await;
    assert_eq!(past.ok("SELECT x FROM t;").await, "2");
    rig.client.restore_tenant_to(&shop, Point::Lsn(Lsn(100))).await.unwrap();
    for _ in 0..2 {
        past.fails("SELECT x FROM t;", "disk I/O error").await;
    }
    let mut past = rig.open("shop?lsn=100").await;
    assert_eq!(past.ok("SELECT x FROM t;").await, "1");
    rig.client.purge_tenant(&shop).await.unwrap();
    past.fails("SELECT x FROM t;", "disk I/O error").await;
}
