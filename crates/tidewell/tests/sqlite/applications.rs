//! What a web application needs: few round trips, and connections that outlast outages and restores.

use std::time::Duration;

use tidewell_emulator::{Faults, Hold, Method};
use tidewell_protocol::http::{Point, RouteAnswer};
use tidewell_types::Lsn;
use tokio::time::{sleep, timeout};

use crate::rig::{Rig, eventually, outage};
use crate::shell::{BUSY, PATIENCE};
use crate::statements::fetched;
use crate::undurable::wait_until_lock_is_held;

const REOPEN: &str = ".open file:shop?vfs=tidewell";
const FILL: &str = "CREATE TABLE t AS SELECT value % 29 AS n, randomblob(1000) AS v \
    FROM generate_series(1, 29000); CREATE INDEX i ON t(n);";
const BY_INDEX: &str = "SELECT sum(length(v)) FROM t INDEXED BY i WHERE n = 5;";
const ROWS: &str = "SELECT group_concat(x, ' ') FROM t;";

#[tokio::test]
async fn a_thousand_warm_rows_are_fetched_in_batches_and_only_once_in_a_process() {
    let rig = Rig::for_sqlite(1).await;
    let mut writer = rig.open("shop").await;
    writer.ok(FILL).await;
    let mut shell = rig.open("shop").await;
    assert_eq!(shell.ok(BY_INDEX).await, "1000000");
    let (pages, requests) = fetched(&mut shell).await;
    assert!(pages < 1200 && requests < 60, "{pages} pages in {requests} requests");

    assert_eq!(shell.ok(&format!("{REOPEN}\n{BY_INDEX}")).await, "1000000");
    assert_eq!(fetched(&mut shell).await, (0, 0));

    shell.ok(".open :memory:").await;
    writer.ok("UPDATE t SET v = zeroblob(999) WHERE rowid = 5;").await;
    assert_eq!(shell.ok(&format!("{REOPEN}\n{BY_INDEX}")).await, "999999");
    assert!(fetched(&mut shell).await.0 < 10);

    shell.ok("UPDATE t SET v = zeroblob(998) WHERE rowid = 5;").await;
    assert_eq!(shell.ok(&format!("{REOPEN}\n{BY_INDEX}")).await, "999998");
    assert_eq!(fetched(&mut shell).await, (0, 0));
}

#[tokio::test]
async fn a_connection_follows_a_restore_but_never_a_new_tenant_of_its_name() {
    let rig = Rig::for_sqlite(1).await;
    let (mut shell, mut closed) = (rig.open("shop").await, rig.open("shop").await);
    shell.ok("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE notes AS SELECT 'lost' AS x;").await;
    closed.ok("SELECT * FROM notes;\n.open :memory:").await;
    let name = "shop".parse().unwrap();
    rig.client.restore_tenant_to(&name, Point::Lsn(Lsn(100))).await.unwrap();
    // This has the position and the schema cookie of the commit that was given up.
    rig.open("shop").await.ok("CREATE TABLE payments AS SELECT 500 AS x;").await;
    shell.fails("SELECT * FROM payments;", "disk I/O error").await;
    closed.ok(REOPEN).await;
    for survivor in [&mut shell, &mut closed] {
        assert_eq!(survivor.ok("SELECT * FROM payments;").await, "500");
        survivor.fails("SELECT * FROM notes;", "no such table").await;
    }
    shell.ok("INSERT INTO t VALUES (2);").await;
    assert_eq!(closed.ok(&format!("{ROWS}\n.open :memory:")).await, "1 2");

    rig.client.delete_tenant(&name).await.unwrap();
    rig.open("shop").await.ok("CREATE TABLE t AS SELECT 7 AS x;").await;
    for statement in [ROWS, "INSERT INTO t VALUES (3);", ROWS] {
        shell.fails(statement, "disk I/O error").await;
    }
    assert_eq!(closed.ok(&format!("{REOPEN}\n{ROWS}")).await, "7");
}

pub async fn await_storeless(rig: &Rig, is_storeless: bool) {
    let url = rig.cluster.url() + "/v1/tenants/shop/route";
    let route = async || reqwest::get(&url).await?.json::<RouteAnswer>().await;
    let wait = async {
        while !route().await.is_ok_and(|it| it.storeless == is_storeless) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

#[tokio::test]
async fn writers_behind_a_commit_that_met_an_outage_are_refused_whatever_their_busy_timeout() {
    let rig = Rig::for_sqlite(1).await;
    // Each would otherwise wait for longer than the test does.
    let open = async || rig.open("shop?timeout=600").await;
    let (mut first, mut second, mut third) = (open().await, open().await, open().await);
    first.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    first.send("INSERT INTO t VALUES (2);").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    second.send("PRAGMA busy_timeout=600000;\nINSERT INTO t VALUES (3);").await;
    rig.store().set_faults(&outage()).await.unwrap();
    await_storeless(&rig, true).await;
    third.fails("PRAGMA busy_timeout=600000;\nINSERT INTO t VALUES (4);", BUSY).await;
    assert_eq!(third.ok(ROWS).await, "1");
    second.kill().await;
    wait_until_lock_is_held(&rig, "shop", false).await;
    open().await.fails("PRAGMA busy_timeout=600000;\nINSERT INTO t VALUES (4);", BUSY).await;

    rig.store().set_faults(&Faults::default()).await.unwrap();
    rig.store().release(hold).await.unwrap();
    first.answer().await.unwrap();
    eventually("it writes", async || third.run("INSERT INTO t VALUES (5);").await.is_ok()).await;
    assert_eq!(first.ok(ROWS).await, "1 2 5");
}

#[tokio::test]
async fn while_the_server_is_storeless_a_write_is_refused_for_good_and_reads_go_on() {
    let rig = Rig::for_sqlite(1).await;
    rig.open("shop").await.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    rig.open("inn").await.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut first = rig.open_hasty("inn", 2).await;
    first.ok_in_time(ROWS).await;
    first.ok_in_time("BEGIN IMMEDIATE;").await;
    rig.store().set_faults(&outage()).await.unwrap();
    first.fails("INSERT INTO t VALUES (2); COMMIT;", "disk I/O error").await;
    await_storeless(&rig, true).await;

    // Each would otherwise wait for longer than the test does.
    let mut shell = rig.open("shop?timeout=600").await;
    shell.fails("INSERT INTO t VALUES (2);", BUSY).await;
    assert!(shell.ok("PRAGMA tidewell_error;").await.contains("cannot reach the object store"));
    shell.fails("BEGIN; INSERT INTO t VALUES (3); COMMIT;", BUSY).await;
    assert_eq!(shell.ok(&format!("ROLLBACK; BEGIN IMMEDIATE; {ROWS} COMMIT;")).await, "1");
    let mut behind = rig.open("inn?timeout=600").await;
    behind.fails("INSERT INTO t VALUES (3);", BUSY).await;
    assert_eq!(behind.ok(ROWS).await, "1");

    rig.store().set_faults(&Faults::default()).await.unwrap();
    await_storeless(&rig, false).await;
    for (name, rows) in [("shop", "1 4"), ("inn", "1 2 4")] {
        let write = format!("PRAGMA busy_timeout=60000;\nINSERT INTO t VALUES (4); {ROWS}");
        assert_eq!(rig.open(name).await.ok(&write).await, format!("60000\n{rows}"));
    }
}

#[tokio::test]
async fn so_is_a_write_that_began_as_a_reader_or_before_the_outage() {
    const INSERT: &str = "PRAGMA busy_timeout=600000;\nINSERT INTO t VALUES (3);";
    let rig = Rig::for_sqlite(1).await;
    // Each would otherwise wait for longer than the test does.
    let (mut early, mut first) =
        (rig.open("inn?timeout=600").await, rig.open("shop?timeout=600").await);
    early.ok("CREATE TABLE t(x); BEGIN IMMEDIATE; INSERT INTO t VALUES (1);").await;
    first.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let mut reader = rig.open("shop?timeout=600").await;
    reader.ok(&format!("CREATE TEMP TABLE scratch(x); {ROWS}")).await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/shop") };
    let hold = rig.store().hold(hold).await.unwrap();
    first.send("INSERT INTO t VALUES (2);").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    rig.store().set_faults(&outage()).await.unwrap();
    await_storeless(&rig, true).await;
    // A connection has two seconds to learn of it.
    sleep(Duration::from_secs(2)).await;

    for (shell, write) in [(&mut reader, INSERT), (&mut early, "COMMIT;")] {
        shell.fails(write, BUSY).await;
        assert!(shell.ok("PRAGMA tidewell_error;").await.contains("cannot reach the object store"));
    }
}
