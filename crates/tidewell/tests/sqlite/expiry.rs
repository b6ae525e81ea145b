//! Connections whose snapshot the horizon passes, or whose history is replaced.

use rustix::process::Signal;
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::Compaction;
use tidewell_types::ServerId;

use crate::rig::{Rig, outage};
use crate::shell::{BUSY, Shell};

/// Most of its pages are read only by [`SUM`].
const STOCK: &str = "CREATE TABLE t AS SELECT 1 AS x; \
    CREATE TABLE stock AS SELECT value, zeroblob(4000) FROM generate_series(1, 99);";
const SUM: &str = "SELECT sum(value) FROM stock;";
const ROWS: &str = "SELECT group_concat(x, ' ') FROM t;";
const NODES: [Node; 2] = [Node::Controller, Node::Server(0)];

/// A shell that has read nothing of the stock.
async fn start() -> (Rig, Shell) {
    let rig = Rig::for_sqlite(1).await;
    rig.open("shop").await.ok(STOCK).await;
    let shell = rig.open("shop").await;
    (rig, shell)
}

async fn expire_all_but_the_present(rig: &Rig) {
    let saved = rig.tenant("shop").flush().await.unwrap().durable_lsn;
    rig.tenant("shop").raise_horizon(saved).await.unwrap();
}

#[tokio::test]
async fn a_writer_reads_on_when_only_its_newest_commit_is_kept() {
    for last in ["", "PRAGMA synchronous=FULL; UPDATE t SET x = x;"] {
        let (rig, mut shell) = start().await;
        shell.ok("PRAGMA synchronous=NORMAL;").await;
        shell.ok(&format!("INSERT INTO t VALUES (2); {last} BEGIN; {ROWS}")).await;
        expire_all_but_the_present(&rig).await;
        assert_eq!(shell.ok(&format!("{SUM} {ROWS}")).await, "4950\n1 2");
    }
}

#[tokio::test]
async fn a_lock_does_not_expire_the_snapshot_of_its_holder_or_of_a_reader() {
    let (rig, mut writer) = start().await;
    let mut reader = rig.open("shop").await;
    reader.ok(&format!("BEGIN; {ROWS}")).await;
    writer.ok("BEGIN IMMEDIATE;").await;
    expire_all_but_the_present(&rig).await;
    assert_eq!(reader.ok(SUM).await, "4950");
    assert_eq!(writer.ok(&format!("{SUM} INSERT INTO t VALUES (2); COMMIT;")).await, "4950");
}

#[tokio::test]
async fn an_expired_snapshot_is_not_filled_from_a_later_commit() {
    let (rig, mut first) = start().await;
    first.ok(&format!("PRAGMA synchronous=NORMAL; INSERT INTO t VALUES (2); BEGIN; {ROWS}")).await;
    first.process().pause();
    rig.restart(Node::Server(0)).await;
    rig.open("shop").await.ok("UPDATE stock SET value = value + 1;").await;
    expire_all_but_the_present(&rig).await;
    first.process().signal(Signal::CONT);
    first.fails(SUM, "disk I/O error").await;
}

/// Removes the indexes that are newer than `head`. They sort before it.
async fn remove_indexes_after(rig: &Rig, head: &str) {
    for index in rig.store().list("index/shop/").await.unwrap() {
        if index.key.as_str() < head {
            rig.store().delete(&index.key).await.unwrap();
        }
    }
}

/// Sets the tenant back to the index `head`, and destroys every receipt. The cluster cannot notice
/// that, so the tenant keeps its incarnation, and only the extension can tell the histories apart.
async fn roll_back(rig: &Rig, head: String) {
    let generation = rig.tenant("shop").route().await.unwrap().generation;
    for node in NODES {
        rig.cluster.kill(node).await;
        rig.cluster.wipe(node).await.unwrap();
    }
    remove_indexes_after(rig, &head).await;
    for node in NODES {
        rig.restart(node).await;
    }
    // A client accepts no lower generation than it has seen, and each restart begins a new one.
    let name = "shop".parse().unwrap();
    while rig.new_client().tenant(&name).marks().await.unwrap().generation <= generation {
        rig.restart(Node::Server(0)).await;
    }
}

#[tokio::test]
async fn after_a_restore_every_open_connection_fails_and_only_those_of_the_present_go_on() {
    let (rig, mut author) = start().await;
    let earlier = rig.head_key("shop").await;
    author.ok("INSERT INTO t VALUES ('given up');").await;
    let mut idle = rig.open("shop").await;
    idle.ok(ROWS).await;
    let mut amid = rig.open("shop").await;
    amid.ok(&format!("BEGIN; {ROWS}")).await;
    let mut past = rig.open("shop?lsn=300").await;
    past.ok(ROWS).await;
    rig.cluster.kill(Node::Server(0)).await;
    remove_indexes_after(&rig, &earlier).await;
    rig.restart(Node::Server(0)).await;
    rig.client.restore_tenant(rig.tenant("shop").name(), "index:newest", true).await.unwrap();
    // This gets the position of the commit that was given up.
    rig.open("shop").await.ok("UPDATE stock SET value = value + 1;").await;

    for shell in [&mut author, &mut idle, &mut amid] {
        shell.fails(SUM, "disk I/O error").await;
        let why = shell.ok("PRAGMA tidewell_error;").await;
        assert!(why.contains("after a restore, retry"), "{why}");
        _ = shell.run("ROLLBACK;").await;
        assert_eq!(shell.ok(&format!("{SUM} {ROWS}")).await, "5049\n1");
    }
    past.fails(SUM, "disk I/O error").await;
    let why = past.ok("PRAGMA tidewell_error;").await;
    assert!(why.contains("open the database again"), "{why}");
    assert!(past.run("INSERT INTO t VALUES (0);").await.is_err());
    past.ok(".open file:shop?vfs=tidewell").await;
    assert_eq!(past.ok(&format!("{SUM} {ROWS}")).await, "5049\n1");
    author.ok("INSERT INTO t VALUES (2);").await;
    assert_eq!(idle.ok(ROWS).await, "1 2");
}

#[tokio::test]
async fn no_snapshot_has_pages_from_both_sides_of_a_rollback() {
    let (rig, mut kept) = start().await;
    let earlier = rig.head_key("shop").await;
    kept.ok(&format!("BEGIN; {ROWS}")).await;
    let mut author = rig.open("shop").await;
    author.ok(&format!("INSERT INTO t VALUES ('given up'); BEGIN; {ROWS}")).await;
    let (mut amid, mut exclusive) = (rig.open("shop").await, rig.open("shop").await);
    let mut past = rig.open("shop?lsn=300").await;
    amid.ok(&format!("BEGIN; {ROWS}")).await;
    exclusive.ok(&format!("PRAGMA locking_mode=EXCLUSIVE; {ROWS}")).await;
    assert_eq!(past.ok(ROWS).await, "1 given up");
    roll_back(&rig, earlier).await;
    // This gets the position of the commit that was given up.
    rig.open("shop").await.ok("UPDATE stock SET value = value + 1;").await;

    let both = "SELECT (SELECT count(*) FROM t), sum(value) FROM stock;";
    assert_eq!(kept.ok(both).await, "1|4950");
    for shell in [&mut amid, &mut author, &mut past] {
        shell.fails(both, "disk I/O error").await;
    }
    past.fails(both, "disk I/O error").await;
    for shell in [&mut amid, &mut author, &mut exclusive] {
        assert_eq!(shell.ok(both).await, "1|5049");
    }
}

#[tokio::test]
async fn every_kind_of_snapshot_reads_on_after_a_restart_of_the_server() {
    let (rig, mut author) = start().await;
    author.ok(&format!("INSERT INTO t VALUES (2); BEGIN; {ROWS}")).await;
    let (mut amid, mut past) = (rig.open("shop").await, rig.open("shop?lsn=250").await);
    amid.ok(&format!("BEGIN; {ROWS}")).await;
    past.ok(ROWS).await;
    rig.open("shop").await.ok("UPDATE stock SET value = value + 1;").await;
    rig.restart(Node::Server(0)).await;
    for shell in [&mut author, &mut amid, &mut past] {
        assert_eq!(shell.ok(SUM).await, "4950");
    }
}

#[tokio::test]
async fn a_connection_that_outlives_a_rollback_builds_on_nothing_that_was_given_up() {
    let (rig, mut survivor) = start().await;
    let earlier = rig.head_key("shop").await;
    survivor.ok("INSERT INTO t VALUES ('given up');").await;
    let (mut idle, mut amid) = (rig.open("shop").await, rig.open("shop").await);
    idle.ok(ROWS).await;
    amid.ok(&format!("BEGIN; {ROWS}")).await;
    roll_back(&rig, earlier).await;
    // This gets the position of the commit that was given up.
    rig.open("shop").await.ok("INSERT INTO t VALUES (2), (3), (4);").await;

    amid.fails("INSERT INTO t VALUES (0);", BUSY).await;
    assert_eq!(idle.ok(ROWS).await, "1 2 3 4");
    survivor.ok("INSERT INTO t VALUES (5);").await;
    let mut fresh = rig.open("shop").await;
    fresh.checked_contents().await;
    assert_eq!(fresh.ok(ROWS).await, "1 2 3 4 5");
}

#[tokio::test]
async fn a_connection_that_outlives_a_rollback_forgets_the_schema_that_was_given_up() {
    let (rig, mut author) = start().await;
    let earlier = rig.head_key("shop").await;
    author.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    let (mut idle, mut moved) = (rig.open("shop").await, rig.open("shop").await);
    idle.ok("SELECT * FROM notes;").await;
    moved.ok("SELECT * FROM notes;").await;
    author.ok("INSERT INTO t VALUES (2);").await;
    // This moves its snapshot, and reads no page.
    moved.ok("PRAGMA tidewell_lsn;").await;
    roll_back(&rig, earlier).await;
    // Both histories now have the same schema cookie, and this table has the other's root page.
    let mut fresh = rig.open("shop").await;
    fresh.ok("CREATE TABLE payments AS SELECT 500 AS x;").await;

    for shell in [&mut author, &mut idle, &mut moved] {
        shell.fails("DELETE FROM notes;", "no such table").await;
        assert_eq!(shell.ok("SELECT * FROM payments;").await, "500");
    }
    let cookie: u32 = fresh.ok("PRAGMA schema_version;").await.parse().unwrap();
    idle.ok("CREATE TABLE later AS SELECT 7 AS x;").await;
    assert_eq!(fresh.ok("PRAGMA schema_version;").await, (cookie + 1).to_string());
    assert_eq!(moved.ok("SELECT * FROM later;").await, "7");
    fresh.checked_contents().await;
}

#[tokio::test]
async fn a_connection_that_never_heard_of_the_saving_of_its_commit_goes_on_after_a_rollback_of_it()
{
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t AS SELECT 1 AS x;").await;
    let earlier = rig.head_key("shop").await;
    let hold = rig.store().hold(Hold::after(Method::Put, "index/shop")).await.unwrap();
    shell.send("CREATE TABLE notes(x);").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    shell.process().pause();
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().release(hold).await.unwrap();
    rig.restart(Node::Server(0)).await;
    rig.open("shop").await.ok("UPDATE t SET x = 2;").await;
    shell.process().signal(Signal::CONT);
    shell.answer().await.unwrap();

    roll_back(&rig, earlier).await;
    assert_eq!(shell.ok(ROWS).await, "1");
    shell.fails("SELECT * FROM notes;", "no such table").await;
}

#[tokio::test]
async fn an_idle_connection_reads_in_an_outage_although_its_old_position_is_only_in_the_store() {
    let (rig, mut writer) = start().await;
    let mut idle = rig.open("shop?timeout=20").await;
    idle.ok(ROWS).await;
    writer.ok(&"UPDATE t SET x = x + 1;".repeat(9)).await;
    rig.tenant("shop").compact().await.unwrap();
    rig.finish_writes(Node::Server(0)).await;
    rig.tenant("shop").evict().await.unwrap();
    rig.open("shop").await.ok(ROWS).await;
    rig.store().set_faults(&outage()).await.unwrap();
    assert_eq!(idle.ok(ROWS).await, "10");
}

#[tokio::test]
async fn a_restart_amid_a_first_read_fails_nothing_although_the_last_snapshot_has_expired() {
    let (rig, mut writer) = start().await;
    // Expiry makes a compaction due, whose output would be local again, so that no read was held.
    rig.client.set_compaction(ServerId(0), Compaction { paused: true }).await.unwrap();
    let mut shell = rig.open("shop").await;
    shell.ok(ROWS).await;
    writer.ok("UPDATE t SET x = 2;").await;
    expire_all_but_the_present(&rig).await;
    rig.finish_writes(Node::Server(0)).await;
    rig.tenant("shop").evict().await.unwrap();
    let hold = rig.store().hold(Hold::before(Method::Get, "index/shop/")).await.unwrap();
    shell.send("SELECT count(*) FROM t;").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    shell.process().pause();
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().release(hold).await.unwrap();
    rig.restart(Node::Server(0)).await;
    writer.ok("UPDATE t SET x = 3;").await;
    shell.process().signal(Signal::CONT);
    assert_eq!(shell.answer().await.unwrap(), "1");
}

#[tokio::test]
async fn a_connection_that_is_paused_across_a_rollback_as_it_moves_forgets_its_schema() {
    let (rig, mut writer) = start().await;
    let earlier = rig.head_key("shop").await;
    writer.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    let mut shell = rig.open("shop").await;
    shell.ok("SELECT * FROM notes;").await;
    writer.ok("UPDATE t SET x = 2;").await;
    rig.finish_writes(Node::Server(0)).await;
    rig.tenant("shop").evict().await.unwrap();
    // It has the marks, and waits for its next witness.
    let hold = rig.store().hold(Hold::before(Method::Get, "index/shop/")).await.unwrap();
    shell.send("SELECT * FROM notes;").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    shell.process().pause();
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().release(hold).await.unwrap();
    roll_back(&rig, earlier).await;
    let new = "CREATE TABLE payments AS SELECT 500 AS x; UPDATE t SET x = 3;";
    rig.open("shop").await.ok(new).await;
    expire_all_but_the_present(&rig).await;
    shell.process().signal(Signal::CONT);
    assert!(shell.answer().await.is_err(), "a table that was given up was read");
    shell.fails("DELETE FROM notes;", "no such table").await;
}

/// After a rollback, one survivor runs each of `firsts`, and then reads the schema version.
async fn assert_survivors_read_the_stored_schema_version(firsts: &[&str]) {
    let (rig, mut author) = start().await;
    let earlier = rig.head_key("shop").await;
    author.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    let mut survivors = Vec::new();
    for first in firsts {
        let mut survivor = rig.open("shop").await;
        survivor.ok("SELECT * FROM notes;").await;
        survivors.push((first, survivor));
    }
    roll_back(&rig, earlier).await;
    let create = "CREATE TABLE payments AS SELECT 500 AS x; PRAGMA schema_version;";
    let stored = rig.open("shop").await.ok(create).await;
    for (first, mut survivor) in survivors {
        survivor.ok(first).await;
        assert_eq!(
            survivor.ok("PRAGMA main.[schema_version] /* a */;").await,
            stored,
            "a shifted version"
        );
        survivor.fails("DELETE FROM notes;", "no such table").await;
        assert_eq!(survivor.ok("SELECT * FROM payments;").await, "500");
        survivor.quit().await;
    }
}

#[tokio::test]
async fn a_connection_that_outlives_a_rollback_reads_the_stored_schema_version() {
    assert_survivors_read_the_stored_schema_version(&["", ROWS, "BEGIN;", "BEGIN IMMEDIATE;"])
        .await;
}

#[tokio::test]
async fn so_it_does_within_a_transaction_that_began_with_a_query() {
    let (begin, savepoint) = (format!("BEGIN; {ROWS}"), format!("SAVEPOINT s; {ROWS}"));
    assert_survivors_read_the_stored_schema_version(&[&begin, &savepoint, "BEGIN; DELETE FROM t;"])
        .await;
}

#[tokio::test]
async fn so_it_does_while_the_schema_is_writable() {
    // Newer shells would otherwise ignore the pragma.
    let writable = ".dbconfig defensive off\nPRAGMA writable_schema=ON;";
    let uses_it = format!("{writable} {ROWS} DELETE FROM sqlite_schema WHERE 0;");
    assert_survivors_read_the_stored_schema_version(&[writable, &uses_it]).await;
}

#[tokio::test]
async fn so_it_does_in_a_transaction_that_has_written_another_database() {
    let (rig, mut author) = start().await;
    let earlier = rig.head_key("shop").await;
    author.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    let (mut writer, mut joiner) = (rig.attach_to_file("shop").await, rig.open("shop").await);
    writer.ok("CREATE TABLE log(x); SELECT * FROM notes;").await;
    joiner.ok(".open :memory:\nATTACH 'file:shop?vfs=tidewell' AS shop;").await;
    joiner.ok("CREATE TABLE one AS SELECT 1; SELECT * FROM notes;").await;
    roll_back(&rig, earlier).await;
    let create = "CREATE TABLE payments AS SELECT 500 AS x; PRAGMA schema_version;";
    let stored = rig.open("shop").await.ok(create).await;

    let transaction = "BEGIN; INSERT INTO log VALUES (1); PRAGMA shop.schema_version;";
    assert_eq!(writer.ok(transaction).await, stored);
    writer.fails("DELETE FROM notes;", "no such table").await;
    joiner.fails("SELECT * FROM one, notes;", "no such table").await;
    author.ok("VACUUM;").await;
    assert_eq!(author.ok("SELECT * FROM payments;").await, "500");
    author.checked_contents().await;
}

#[tokio::test]
async fn a_survivors_first_statement_goes_by_the_new_schema() {
    const NEW: &str = "SELECT * FROM payments;";
    let (rig, mut author) = start().await;
    let earlier = rig.head_key("shop").await;
    author.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    let copy = rig.dir.path().join("copy.db");
    let firsts = [
        (false, NEW.to_owned()),
        (false, format!("BEGIN; {NEW}")),
        (false, format!("BEGIN IMMEDIATE; {NEW} COMMIT;")),
        (false, format!(".backup {}\n{NEW}", copy.display())),
        (true, NEW.to_owned()),
        (true, format!("BEGIN; CREATE TABLE log(x); CREATE TEMP TABLE u(x); {NEW} DROP TABLE u;")),
        (false, format!("BEGIN; CREATE TABLE notes(y); {NEW} ROLLBACK;")),
    ];
    let mut survivors = Vec::new();
    for (is_attached, first) in firsts {
        let mut survivor = rig.open("shop").await;
        if is_attached {
            survivor.ok(".open :memory:\nATTACH 'file:shop?vfs=tidewell' AS shop;").await;
        }
        survivor.ok("SELECT * FROM notes;").await;
        survivors.push((first, survivor));
    }
    roll_back(&rig, earlier).await;
    let create = "CREATE TABLE payments AS SELECT 500 AS x; PRAGMA schema_version;";
    let stored = rig.open("shop").await.ok(create).await;
    for (first, mut survivor) in survivors {
        assert_eq!(survivor.ok(&first).await, "500", "{first}");
        survivor.fails("SELECT * FROM notes;", "no such table").await;
    }
    assert_eq!(Shell::local(&copy).await.ok(NEW).await, "500");
    assert_eq!(author.ok("PRAGMA schema_version;").await, stored);
    author.checked_contents().await;
}

#[tokio::test]
async fn a_restart_of_the_server_changes_no_schema_version() {
    let (rig, mut shell) = start().await;
    let before = shell.ok("PRAGMA schema_version;").await;
    rig.restart(Node::Server(0)).await;
    rig.open("shop").await.ok("INSERT INTO t VALUES (2);").await;
    assert_eq!(shell.ok("PRAGMA schema_version;").await, before);
}

#[tokio::test]
async fn a_schema_that_one_survivor_makes_in_an_empty_history_is_read_by_another() {
    let rig = Rig::for_sqlite(1).await;
    let (mut first, mut second) = (rig.open("shop").await, rig.open("shop").await);
    let empty = rig.head_key("shop").await;
    first.ok("CREATE TABLE notes AS SELECT 'given up' AS x;").await;
    second.ok("SELECT * FROM notes;").await;
    roll_back(&rig, empty).await;
    first.ok("CREATE TABLE payments AS SELECT 500 AS x;").await;
    second.fails("DELETE FROM notes;", "no such table").await;
    assert_eq!(second.ok("SELECT * FROM payments;").await, "500");
}

#[tokio::test]
async fn the_first_table_that_a_survivor_makes_is_stored_with_the_first_schema_version() {
    let rig = Rig::for_sqlite(1).await;
    let mut survivor = rig.open("shop").await;
    let empty = rig.head_key("shop").await;
    survivor.ok("CREATE TABLE notes(x);").await;
    roll_back(&rig, empty).await;
    for version in ["1", "2"] {
        survivor.ok(&format!("CREATE TABLE t{version}(x);")).await;
        assert_eq!(rig.open("shop").await.ok("PRAGMA schema_version;").await, version);
    }
}

#[tokio::test]
async fn a_connection_that_outlives_its_cluster_does_not_mix_two_tenants_of_a_name() {
    outlive_the_cluster("").await;
}

#[tokio::test]
async fn nor_does_one_whose_snapshot_has_moved_past_a_lock() {
    outlive_the_cluster("BEGIN IMMEDIATE; COMMIT;").await;
}

/// The new tenant has the same incarnation, generation, positions and schema cookie as the old.
/// Both logs end in what `last` writes.
async fn outlive_the_cluster(last: &str) {
    let (rig, _) = start().await;
    let (mut idle, mut amid) = (rig.open("shop").await, rig.open("shop").await);
    idle.ok(ROWS).await;
    amid.ok(ROWS).await;
    rig.open("shop").await.ok(last).await;
    rig.tenant("shop").flush().await.unwrap();
    amid.ok(&format!("BEGIN; {ROWS}")).await;
    let generation = rig.tenant("shop").marks().await.unwrap().generation;
    for node in NODES {
        rig.cluster.kill(node).await;
        rig.cluster.wipe(node).await.unwrap();
    }
    for object in rig.store().list("").await.unwrap() {
        if !object.key.starts_with("label/") {
            rig.store().delete(&object.key).await.unwrap();
        }
    }
    for node in NODES {
        rig.cluster.start(node).await.unwrap();
    }
    let other = "CREATE TABLE stock AS SELECT 5 AS value; \
        CREATE TABLE t AS SELECT 2 AS x, zeroblob(400000);";
    rig.open("shop").await.ok(&format!("{other} {last}")).await;
    rig.tenant("shop").flush().await.unwrap();
    assert_eq!(rig.tenant("shop").marks().await.unwrap().generation, generation);

    amid.fails(SUM, "disk I/O error").await;
    assert_eq!(idle.ok(&format!("{SUM} {ROWS}")).await, "5\n2");
    idle.ok("INSERT INTO stock VALUES (1);").await;
    rig.open("shop").await.checked_contents().await;
}

#[tokio::test]
async fn a_transaction_that_has_read_may_still_write_after_a_restart_of_the_server() {
    let (rig, mut shell) = start().await;
    shell.ok(&format!("BEGIN; {ROWS}")).await;
    rig.restart(Node::Server(0)).await;
    assert_eq!(shell.ok(&format!("INSERT INTO t VALUES (2); COMMIT; {ROWS}")).await, "1 2");
}
