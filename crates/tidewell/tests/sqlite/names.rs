//! Names that SQLite could take for another database than the one that was meant.

use crate::python;
use crate::rig::Rig;
use crate::shell::{Shell, extension};

#[tokio::test]
async fn a_tenants_name_is_not_attached_or_written_as_a_local_file() {
    let directory = tempfile::tempdir().unwrap();
    // This is the path that SQLite makes of the name where URIs are off.
    let path = directory.path().join("file:shop?vfs=tidewell").display().to_string();
    let mut shell = Shell::start("");
    shell.ok(&format!(".load {}\nCREATE TABLE t(x);", extension().display())).await;
    shell.fails(&format!("ATTACH '{path}' AS shop;"), "unable to open").await;
    shell.run(&format!("VACUUM INTO '{path}';")).await.unwrap_err();
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn the_shared_cache_does_not_take_a_tenants_past_for_its_present() {
    const PROGRAM: &str = r#"
import ctypes
assert ctypes.CDLL("libsqlite3.so.0").sqlite3_enable_shared_cache(1) == 0
now = sqlite3.connect("file:shop?vfs=tidewell", uri=True)
now.executescript("CREATE TABLE t AS SELECT 'old' AS v; UPDATE t SET v = 'new'")
past = sqlite3.connect("file:shop?vfs=tidewell&lsn=100", uri=True)
print(*(db.execute("SELECT v FROM t").fetchone()[0] for db in (past, now)))
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run(&rig, PROGRAM).await, "old new");
}

#[tokio::test]
async fn a_relative_path_in_a_tenants_name_does_not_lead_to_a_local_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file:shop?vfs=tidewell&token_file=../../shop.token");
    let mut shell = Shell::local_with_extension("", ":memory:".as_ref()).await;
    shell.fails(&format!("ATTACH '{}' AS shop;", path.display()), "unable to open").await;
    shell.fails(&format!(".open '{}'", path.display()), "turn URIs on").await;
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_name_that_leads_to_no_tenant_is_not_opened() {
    let mut shell = Shell::local_with_extension("", ":memory:".as_ref()).await;
    for name in ["?", ":memory:?", "shop?mode=memory&"] {
        shell.fails(&format!(".open 'file:{name}vfs=tidewell'"), "needs a tenant's name").await;
    }
}

#[tokio::test]
async fn a_database_in_memory_opens_if_the_extension_is_the_default_vfs() {
    const PROGRAM: &str = r#"
import ctypes
library = ctypes.CDLL("libsqlite3.so.0")
library.sqlite3_vfs_find.restype = ctypes.c_void_p
assert library.sqlite3_vfs_register(ctypes.c_void_p(library.sqlite3_vfs_find(b"tidewell")), 1) == 0
print(*(connect(name).execute("SELECT 7").fetchone()[0] for name in (":memory:", "")))
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run(&rig, PROGRAM).await, "7 7");
}

#[tokio::test]
async fn a_name_that_leads_to_no_tenant_is_not_attached() {
    // The first connection is the one that loads the extension.
    for reopen in ["", ".open :memory:"] {
        let mut shell = Shell::start("");
        shell.ok(&format!(".load {}\n{reopen}\n.log stdout", extension().display())).await;
        for name in ["?", ":memory:?", "shop?mode=memory&"] {
            let name = format!("'file:{name}vfs=tidewell'");
            shell.fails(&format!("ATTACH {name} AS shop;"), "needs a tenant's name").await;
            shell.fails(&format!("VACUUM INTO {name};"), "needs a tenant's name").await;
        }
        shell.ok("ATTACH '' AS a; ATTACH ':memory:' AS b; ATTACH 'file:c?mode=memory' AS c;").await;
    }
}

#[tokio::test]
async fn a_computed_name_that_leads_to_no_tenant_is_not_attached() {
    let mut shell = Shell::local_with_extension("", ":memory:".as_ref()).await;
    let commit = "ATTACH 'file:' || '?vfs=tidewell' AS shop; CREATE TABLE shop.t(x);";
    shell.run(commit).await.expect_err("a commit went to no tenant");
}

#[tokio::test]
async fn nor_is_such_a_name_attached_to_a_tenant() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("rates").await;
    shell.ok(".log stdout\nATTACH 'file:' || '?vfs=tidewell' AS shop;").await;
    for commit in ["CREATE TABLE shop.t(x);", "PRAGMA shop.user_version=1;"] {
        shell.fails(commit, "needs a tenant's name").await;
    }
    shell.ok("ATTACH 'file:' || 'inn?vfs=tidewell' AS inn; CREATE TABLE inn.t(x);").await;
    shell.ok("ATTACH 'file::memory:?vfs=unix' AS scratch; CREATE TABLE scratch.t(x);").await;
    shell.ok("CREATE TABLE t(x); CREATE TABLE temp.u(x); PRAGMA temp.cache_size; VACUUM;").await;
}

#[tokio::test]
async fn nor_to_a_database_that_has_replaced_a_tenant() {
    const PROGRAM: &str = r#"
db = connect("file:shop?vfs=tidewell")
db.execute("CREATE TABLE t(x)")
db.deserialize(db.serialize())
db.execute("ATTACH ? AS a", ["file:?vfs=tidewell"])
try:
    db.execute("CREATE TABLE a.t(x)")
except sqlite3.DatabaseError as error:
    print(error)
"#;
    assert_eq!(python::run(&Rig::for_sqlite(1).await, PROGRAM).await, "not authorized");
}

#[tokio::test]
async fn a_temporary_database_that_only_inherits_the_vfs_takes_tables() {
    const PROGRAM: &str = r#"
db = connect("file:shop?vfs=tidewell")
db.executescript("ATTACH '' AS a; CREATE TABLE t(x); CREATE TABLE a.t(x)")
db.deserialize(db.serialize())
db.executescript("CREATE TABLE temp.u AS SELECT 7; VACUUM")
print(*db.execute("SELECT * FROM u").fetchone())
"#;
    assert_eq!(python::run(&Rig::for_sqlite(1).await, PROGRAM).await, "7");
}

#[tokio::test]
async fn a_programs_own_authorizer_lets_no_commit_go_to_a_name_without_a_tenant() {
    const PROGRAM: &str = r#"
def outcome(main, authorizer, *statements):
    db = loader if main is None else connect(main)
    try:
        for sql, *values in statements:
            db.set_authorizer(authorizer)
            db.execute(sql, values)
    except sqlite3.DatabaseError as error:
        return str(error)
    return "done"

CREATE = ["CREATE TABLE a.t(x)"]
for authorizer in lambda *_: sqlite3.SQLITE_OK, None:
    for main in None, ":memory:", "main.db", "file:rates?vfs=tidewell":
        for start in "file:?", "file::memory:?", "file:shop?mode=memory&":
            name = start + "vfs=tidewell"
            attempts = [
                [[f"ATTACH '{name}' AS a"]],
                [["ATTACH ? AS a", name]],
                [["VACUUM INTO ? || 'vfs=tidewell'", start]],
            ]
            if main:
                computed = ["ATTACH ? || 'vfs=tidewell' AS a", start]
                attempts += [[computed, CREATE], [computed, ["PRAGMA a.user_version=1"]]]
            for attempt in attempts:
                said = outcome(main, authorizer, *attempt)
                assert said in ("interrupted", "not authorized", "authorization denied"), (main, attempt, said)
    for main in ":memory:", "file:rates?vfs=tidewell":
        for name in "", ":memory:", "file:shop?vfs=tidewell":
            said = outcome(main, authorizer, ["ATTACH ? AS a", name], CREATE, ["DROP TABLE a.t"], ["VACUUM"])
            assert said == "done", (main, name, said)
"#;
    python::run(&Rig::for_sqlite(1).await, PROGRAM).await;
}

#[tokio::test]
async fn a_name_after_a_slash_is_a_tenants_or_is_refused_without_any_hook() {
    const PROGRAM: &str = r#"
db = connect(":memory:")
db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
db.set_trace_callback(lambda _: None)
for name in "", ":memory:", "shop":
    try:
        db.execute("ATTACH ? AS a", [f"file:/{name}?vfs=tidewell"])
        db.execute("CREATE TABLE a.t AS SELECT 'kept'")
    except sqlite3.OperationalError as error:
        print(str(error).split(":")[0])
print(*connect("file:shop?vfs=tidewell").execute("SELECT * FROM t").fetchone())
"#;
    let said = python::run(&Rig::for_sqlite(1).await, PROGRAM).await;
    assert_eq!(said, "unable to open database\nunable to open database\nkept");
}

#[tokio::test]
async fn a_trace_hook_from_before_the_loading_stays() {
    let mut shell = Shell::start("");
    shell.ok(&format!(".trace stdout\n.load {}", extension().display())).await;
    assert_eq!(shell.ok("SELECT 7;").await, "SELECT 7;\n7");
}

/// An open bug: see `journal/bugs/sqlite-empty-name-had-no-tenant.md`.
#[tokio::test]
#[should_panic(expected = "a commit went to no tenant")]
async fn a_name_without_a_slash_is_refused_although_the_program_has_taken_both_hooks() {
    let mut shell = Shell::local_with_extension("", ":memory:".as_ref()).await;
    shell.ok(".auth off\n.trace off").await;
    let commit = "ATTACH 'file:?vfs=tidewell' AS shop; CREATE TABLE shop.t(x);";
    shell.run(commit).await.expect_err("a commit went to no tenant");
}

#[tokio::test]
async fn the_setting_of_the_trace_hook_undoes_no_interrupt() {
    // The extension's `sqlite3_trace_v2` also interrupts, as another thread could at that moment.
    const SETUP: &str = r#"
trace, interrupting = library.sqlite3_trace_v2, []
trace.argtypes = pointer, ctypes.c_uint, pointer, pointer
@ctypes.CFUNCTYPE(ctypes.c_int, *trace.argtypes)
def trace_and_interrupt(db, *arguments):
    if interrupting:
        library.sqlite3_interrupt(pointer(db))
    return trace(db, *arguments)
REPLACED = {"sqlite3_trace_v2": trace_and_interrupt}
"#;
    const PROGRAM: &str = r#"
import contextlib
db = connect(":memory:")
cursor = db.execute("VALUES (1), (2), (3)")
interrupting.append(True)
with contextlib.suppress(sqlite3.OperationalError):
    db.execute("ATTACH 'file:shop?vfs=tidewell' AS shop")
try:
    print(cursor.fetchall())
except sqlite3.OperationalError as error:
    print(error)
"#;
    let said = python::run_with_routines(SETUP, &Rig::for_sqlite(1).await, PROGRAM).await;
    assert_eq!(said, "interrupted");
}
