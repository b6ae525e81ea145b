//! Calls in which SQLite ignores an error of the file, on tenants that cannot be read.

use tidewell_emulator::Faults;
use tidewell_local::Node;

use crate::python;
use crate::rig::{Rig, outage};

const SERVER: Node = Node::Server(0);

/// A connection that is to meet a fault needs a short `timeout`, which a busy machine can miss without
/// any. So `in_time` repeats a call that has failed for that reason, and for no other.
const HELPERS: &str = r#"
SHOP = "file:shop?vfs=tidewell"
HASTY = SHOP + "&timeout=1"
NEW = "SELECT * FROM payments"
def outcome(call):
    try:
        return call()
    except (sqlite3.Error, MemoryError) as error:
        return str(error) or "out of memory"
def ask(db, sql):
    return outcome(lambda: db.execute(sql).fetchall()[0][0])
def in_time(db, call, schema="main"):
    while (said := call()) in ("disk I/O error", "out of memory"):
        if not ask(db, f"PRAGMA {schema}.tidewell_error").startswith("unavailable"):
            break
    return said
def hasty():
    while isinstance(db := outcome(lambda: connect(HASTY)), str):
        pass
    assert in_time(db, lambda: ask(db, "SELECT * FROM t")) == 1
    return db
def hasty_beside(db):
    while isinstance(outcome(lambda: db.execute(f"ATTACH '{HASTY}' AS shop")), str):
        pass
    assert in_time(db, lambda: ask(db, "SELECT * FROM t"), "shop") == 1
    return db
author = connect(SHOP)
author.execute("CREATE TABLE t AS SELECT 1")
"#;

/// Runs a program that has the helpers above, and can order faults.
async fn run(program: &str) -> String {
    let rig = Rig::for_sqlite(1).await;
    let obey = async |order: &str| match order {
        "freeze" => rig.cluster.pause(SERVER).await.unwrap(),
        "thaw" => rig.cluster.resume(SERVER).unwrap(),
        "evict" => {
            rig.tenant("shop").compact().await.unwrap();
            rig.finish_writes(SERVER).await;
            rig.tenant("shop").evict().await.unwrap();
        }
        "stop the store" => rig.store().set_faults(&outage()).await.unwrap(),
        "start the store" => rig.store().set_faults(&Faults::default()).await.unwrap(),
        _ => panic!("{order} is no order"),
    };
    python::run_with_orders(&rig, &format!("{HELPERS}{program}"), obey).await
}

#[tokio::test]
async fn a_connection_that_cannot_reach_its_tenant_does_not_deny_a_new_table() {
    const NEW: &str = "SELECT * FROM payments;";
    let rig = Rig::for_sqlite(1).await;
    let mut author = rig.open("shop").await;
    author.ok("CREATE TABLE t AS SELECT 1;").await;
    let (mut shell, mut exporter) =
        (rig.open_hasty("shop", 2).await, rig.open_hasty("shop", 2).await);
    shell.ok_in_time("SELECT * FROM t;").await;
    exporter.ok_in_time("SELECT * FROM t;").await;
    author.ok("CREATE TABLE payments AS SELECT 500 AS x;").await;
    rig.cluster.kill(SERVER).await;
    shell.fails(NEW, "disk I/O error").await;
    let copy = rig.dir.path().join("copy.db");
    exporter.run(&format!(".backup {}", copy.display())).await.unwrap_err();
    assert_eq!(copy.metadata().unwrap().len(), 0);
    rig.restart(SERVER).await;
    let contents = author.checked_contents().await;
    for survivor in [&mut shell, &mut exporter] {
        assert_eq!(survivor.ok_in_time(NEW).await, "500");
        survivor.ok_in_time("BEGIN; SELECT * FROM t, payments;").await;
        assert_eq!(survivor.checked_contents().await, contents);
    }
}

#[tokio::test]
async fn nor_does_it_deny_the_table_to_a_statement_that_a_function_prepares() {
    const PROGRAM: &str = r#"
def ask_within_a_function(db):
    heard = []
    db.create_function("ask", 0, lambda: heard.append(ask(db, NEW)))
    ask(db, "SELECT ask()")
    return heard[0]
connections = {"main": hasty(), "shop": hasty_beside(connect(":memory:"))}
author.execute("CREATE TABLE payments AS SELECT 500")
rig("freeze")
for db in connections.values():
    print(ask_within_a_function(db), ask(db, "SELECT * FROM t"), sep=", ")
rig("thaw")
author.execute("SELECT * FROM t").fetchall()
for schema, db in connections.items():
    print(in_time(db, lambda: ask_within_a_function(db), schema))
"#;
    assert_eq!(run(PROGRAM).await, "out of memory, disk I/O error\n".repeat(2) + "500\n500");
}

#[tokio::test]
async fn nor_does_it_if_the_server_answers_but_cannot_fetch_the_header() {
    // The pragma moves the snapshot, and reads no page of the file.
    const PROGRAM: &str = r#"
direct, busy = hasty(), hasty()
author.execute("CREATE TABLE payments AS SELECT 500")
for db in direct, busy:
    assert in_time(db, lambda: ask(db, "PRAGMA tidewell_lsn")) == "200"
cursor = busy.execute("VALUES (1), (2)")
rig("evict")
rig("stop the store")
print(ask(direct, NEW), ask(busy, NEW), sep=", ")
rig("start the store")
cursor.close()
print(*(in_time(db, lambda: ask(db, NEW)) for db in (direct, busy)))
"#;
    assert_eq!(run(PROGRAM).await, "disk I/O error, out of memory\n500 500");
}
