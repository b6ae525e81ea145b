//! Calls in which SQLite ignores an error of the file, on tenants that cannot be read.

use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_protocol::http::Point;
use tidewell_types::Lsn;

use crate::applications::await_storeless;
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
        "wait until the server is storeless" => await_storeless(&rig, true).await,
        "branch" => {
            let (shop, trial) = ("shop".parse().unwrap(), "trial".parse().unwrap());
            rig.client.branch_tenant(&shop, &trial, Point::Newest, None).await.unwrap();
        }
        "delete the branch" => rig.client.delete_tenant(&"trial".parse().unwrap()).await.unwrap(),
        _ if let Some(lsn) = order.strip_prefix("restore ") => {
            let point = Point::Lsn(Lsn(lsn.parse().unwrap()));
            rig.client.restore_tenant_to(&"shop".parse().unwrap(), point).await.unwrap();
        }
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

#[tokio::test]
async fn nor_does_it_under_an_authorizer_that_allows_only_queries() {
    const PROGRAM: &str = r#"
def confined(db):
    allowed = sqlite3.SQLITE_SELECT, sqlite3.SQLITE_READ
    db.set_authorizer(lambda action, *_: sqlite3.SQLITE_OK if action in allowed else sqlite3.SQLITE_DENY)
    return db
frozen = confined(hasty())
author.executescript("CREATE TABLE payments AS SELECT 500")
rig("freeze")
print(ask(frozen, NEW))
rig("thaw")
author.execute("DROP TABLE payments")
restored = confined(connect(SHOP))
ask(restored, "SELECT * FROM t")
rig("restore 200")
print(ask(restored, NEW), ask(restored, NEW), sep=", ")
"#;
    assert_eq!(run(PROGRAM).await, "disk I/O error\ndisk I/O error, 500");
}

/// Each of `CALLS` meets `fault` within a transaction that has read little, and outside any.
/// It must fail, or give what it gives without the fault.
async fn assert_no_call_succeeds_wrongly(fault: &str, repair: &str) {
    const PROGRAM: &str = r#"
import hashlib
def copy(db, pages):
    db.backup(target := connect(":memory:"), pages=pages)
    return ask(target, "SELECT hex(x) FROM photos")
def blob(db):
    with db.blobopen("photos", "x", 1) as blob:
        return blob.read()
def with_writable_schema(db):
    db.execute("PRAGMA writable_schema=RESET")
    db.execute("PRAGMA writable_schema=ON")
    return db.execute("SELECT * FROM v9").fetchall()
CALLS = {
    "serialize": lambda db: hashlib.sha256(db.serialize()).digest(),
    "backup": lambda db: copy(db, -1),
    "backup by pages": lambda db: copy(db, 1),
    "blob": blob,
    "check": lambda db: ask(db, "PRAGMA integrity_check(1)"),
    "schema": with_writable_schema,
}
views = "".join(f"CREATE VIEW v{n} AS SELECT '{'x' * 3000}';" for n in range(10))
author.executescript(f"BEGIN; CREATE TABLE photos AS SELECT randomblob(300000) AS x; {views} COMMIT")
right = {name: call(author) for name, call in CALLS.items()}
cases = [(name, begin) for name in CALLS for begin in ("", "BEGIN;")]
def prepare(name, begin):
    setup = begin + ("PRAGMA user_version" if name == "schema" else "SELECT * FROM t")
    while isinstance(outcome(lambda: (db := connect(HASTY)).executescript(setup) and ready.append(db)), str):
        pass
ready = []
for case in cases:
    prepare(*case)
rig("evict")
rig(FAULT)
for (name, begin), db in zip(cases, ready):
    failures = "disk I/O error", "out of memory", "interrupted", "unable to serialize 'main'"
    if (said := outcome(lambda: CALLS[name](db))) not in failures and said != right[name]:
        print(begin, name, str(said)[:60])
if REPAIR:
    rig(REPAIR)
"#;
    assert_eq!(run(&format!("FAULT, REPAIR = {fault:?}, {repair:?}{PROGRAM}")).await, "");
}

#[tokio::test]
async fn no_call_succeeds_wrongly_in_an_outage() {
    assert_no_call_succeeds_wrongly("stop the store", "").await;
}

#[tokio::test]
async fn nor_beside_a_frozen_server() {
    assert_no_call_succeeds_wrongly("freeze", "thaw").await;
}

#[tokio::test]
async fn nor_after_a_restore() {
    assert_no_call_succeeds_wrongly("restore 200", "").await;
}

#[tokio::test]
async fn only_a_serialization_fetches_the_whole_file_for_its_page_count() {
    const PROGRAM: &str = r#"
author.execute("CREATE TABLE photos AS SELECT randomblob(3000000)")
db = connect(SHOP + "&cache_mb=1")
pages = lambda: int(ask(db, "PRAGMA tidewell_fetched").split()[0])
db.executescript('PRAGMA "main".page_count; BEGIN; PRAGMA user_version; PRAGMA "main".page_count; COMMIT')
print(pages(), db.serialize() == author.serialize(), pages() == ask(db, "PRAGMA page_count"))
"#;
    assert_eq!(run(PROGRAM).await, "1 True True");
}

#[tokio::test]
async fn a_backup_beside_a_commit_in_doubt_is_busy_and_then_whole() {
    const PROGRAM: &str = r#"
db, copy, codes = hasty(), connect("copy.db"), []
in_time(db, lambda: outcome(lambda: db.execute("BEGIN IMMEDIATE")))
rig("stop the store")
print(outcome(lambda: [db.execute(sql) for sql in ("INSERT INTO t VALUES (2)", "COMMIT")]))
rig("wait until the server is storeless")
while ask(db, "SELECT * FROM t") != "database is locked":
    pass
def after_step(code, *_):
    if not codes:
        rig("start the store")
    codes.append(code)
db.execute("PRAGMA busy_timeout=0")
in_time(db, lambda: outcome(lambda: db.backup(copy, progress=after_step)))
print(codes[0] == sqlite3.SQLITE_BUSY, ask(copy, "SELECT count(*) FROM t"), ask(copy, "PRAGMA integrity_check"))
"#;
    assert_eq!(run(PROGRAM).await, "disk I/O error\nTrue 2 ok");
}

#[tokio::test]
async fn every_kind_of_call_fails_once_after_a_restore_and_then_goes_on() {
    const PROGRAM: &str = r#"
author.execute("CREATE TABLE payments AS SELECT 500")
def copy(db, pages):
    steps = iter(range(9))
    db.backup(target := connect(":memory:"), pages=pages, progress=lambda *_: next(steps))
    return ask(target, "SELECT count(*) FROM sqlite_schema")
calls = [lambda db: ask(db, "PRAGMA tidewell_lsn"), lambda db: copy(db, -1), lambda db: copy(db, 1)]
connections = [connect(SHOP) for _ in calls]
for db in connections:
    ask(db, NEW)
author.execute("BEGIN")
author.execute("INSERT INTO t VALUES (2)")
rig("restore 100")
for call, db in zip(calls, connections):
    print(outcome(lambda: call(db)), outcome(lambda: call(db)), sep=", ")
print(ask(author, "COMMIT"), ask(author, "SELECT count(*) FROM t"), sep=", ")
"#;
    let expected = "disk I/O error, 100".to_owned() + &"\ndisk I/O error, 1".repeat(3);
    assert_eq!(run(PROGRAM).await, expected);
}

#[tokio::test]
async fn a_neighbour_that_is_gone_keeps_no_other_database_from_being_read() {
    const PROGRAM: &str = r#"
author.executescript("CREATE TABLE payments AS SELECT 500; DROP TABLE payments")
rig("branch")
TRIAL, PAST = "file:trial?vfs=tidewell", SHOP + "&lsn=100"
def attached(main, *names):
    db = connect(main)
    for number, name in enumerate(names):
        db.execute(f"ATTACH '{name}' AS a{number}")
    return db
connections = [
    (attached(SHOP, TRIAL), "main"),
    (attached(SHOP, PAST), "main"),
    (attached(":memory:", TRIAL, SHOP), "a1"),
    (attached(":memory:", PAST, SHOP), "a1"),
]
plain = attached(":memory:", TRIAL)
plain.execute("CREATE TABLE notes AS SELECT 7")
rig("delete the branch")
rig("restore 200")
for db, shop in connections:
    print(*(ask(db, f"SELECT * FROM {shop}.{table}") for table in ("t", "t", "payments")), sep=", ")
print(ask(plain, "SELECT * FROM nothing_like_it"), ask(plain, "SELECT * FROM notes"), sep=", ")
plain.execute("DETACH a0")
"#;
    assert_eq!(run(PROGRAM).await, "disk I/O error, 1, 500\n".repeat(4) + "out of memory, 7");
}

#[tokio::test]
async fn a_past_that_has_ended_stops_no_other_database_and_gives_no_rows() {
    // The schema takes several pages, and the scan pushes them out of the extension's cache.
    const PROGRAM: &str = r#"
views = "".join(f"CREATE VIEW v{n} AS SELECT '{'x' * 3000}';" for n in range(10))
author.executescript(f"BEGIN; CREATE TABLE photos AS SELECT randomblob(3000000) AS x; {views} COMMIT")
author.execute("UPDATE t SET rowid = 2")
connections = connect(SHOP), connect("plain.db")
connections[1].execute("CREATE TABLE t AS SELECT 1")
for db in connections:
    db.execute(f"ATTACH '{SHOP}&lsn=200&cache_mb=1' AS past")
    db.execute("SELECT * FROM past.photos, past.t").fetchall()
rig("restore 200")
run = lambda db, sql: outcome(lambda: db.executescript(sql) and "ok")
for db in connections:
    ask(db, "SELECT * FROM main.t")
    print(run(db, "BEGIN IMMEDIATE; INSERT INTO main.t VALUES (2); COMMIT"), end=", ")
    for sql in "BEGIN; CREATE TABLE draft(x); ROLLBACK", "VACUUM", "DROP TABLE IF EXISTS draft", "PRAGMA table_info(t)":
        print(run(db, sql), ask(db, "SELECT count(*) FROM main.t"), end=", ")
    print()
    for begin in "", "BEGIN IMMEDIATE":
        for call in lambda: db.execute("SELECT * FROM past.t").fetchall(), lambda: db.serialize(name="past"):
            db.rollback()
            db.execute(begin)
            print(str(outcome(call))[:30], end=", ")
    db.rollback()
    print(ask(db, "PRAGMA past.user_version"), "restore" in ask(db, "PRAGMA past.tidewell_error"))
"#;
    let refusals = "disk I/O error, unable to serialize 'past', ".repeat(2);
    let each = format!("ok, ok 2, ok 2, ok 2, ok 2, \n{refusals}disk I/O error True");
    assert_eq!(run(PROGRAM).await, format!("{each}\n{each}"));
}

#[tokio::test]
async fn a_list_of_tables_fails_if_it_cannot_count_their_columns() {
    const PROGRAM: &str = r#"
author.executescript("""CREATE TABLE padding AS SELECT randomblob(1000000);
    CREATE VIRTUAL TABLE notes USING fts5(title, body); CREATE VIEW titles AS SELECT title FROM notes""")
QUERIES = "SELECT ncol FROM pragma_table_list WHERE name = 'titles'", "PRAGMA table_list(titles)"
connections = [connect(SHOP) for _ in QUERIES]
for db in connections:
    db.executescript("BEGIN; SELECT count(*) FROM sqlite_schema")
rig("restore 400")
for db, sql in zip(connections, QUERIES):
    print(outcome(lambda: db.execute(sql).fetchall()), end=", ")
    db.rollback()
    ask(db, "SELECT * FROM t")
    print(ask(db, QUERIES[0]))
"#;
    assert_eq!(run(PROGRAM).await, "out of memory, 1\nout of memory, 1");
}

/// An open bug: see `journal/bugs/sqlite-took-an-outage-for-damage.md`.
#[tokio::test]
#[should_panic(expected = "the pragma said: interrupted")]
async fn a_failed_integrity_check_can_be_explained_beside_an_open_cursor() {
    const PROGRAM: &str = r#"
author.execute("CREATE TABLE photos AS SELECT randomblob(300000)")
db = connect(SHOP)
cursor = db.execute("SELECT * FROM t UNION ALL SELECT 2")
rig("restore 200")
assert ask(db, "PRAGMA integrity_check") in ("interrupted", "out of memory", "disk I/O error")
print(ask(db, "PRAGMA tidewell_error"))
"#;
    let said = run(PROGRAM).await;
    assert!(said.contains("after a restore"), "the pragma said: {said}");
}
