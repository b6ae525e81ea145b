//! Processes with two SQLite libraries, and a library that lacks routines.

use crate::python;
use crate::rig::Rig;

/// Loads the extension into a second library, which is a copy of the first.
const SECOND: &str = r#"
import ctypes, os, shutil
path = next(line.split()[-1] for line in open("/proc/self/maps") if "/libsqlite3.so" in line)
first = ctypes.CDLL(path)
second = ctypes.CDLL(shutil.copy(path, "./second.so"), os.RTLD_DEEPBIND)
db = ctypes.c_void_p()
def start(has_uris):
    assert second.sqlite3_config(17, has_uris) == 0  # SQLITE_CONFIG_URI
    assert second.sqlite3_open(b"main.db", ctypes.byref(db)) == 0
    second.sqlite3_enable_load_extension(db, 1)
    assert second.sqlite3_load_extension(db, sys.argv[1].encode(), None, None) == 0
def execute(sql):
    return second.sqlite3_exec(db, sql.encode(), None, None, None)
"#;

#[tokio::test]
async fn a_second_library_is_served_by_its_own_routines() {
    const PROGRAM: &str = r#"
start(has_uris=1)
first.sqlite3_memory_highwater(1)
before = first.sqlite3_memory_highwater(0)
assert before > 0
code = execute("""
    ATTACH 'file:shop?vfs=tidewell' AS shop; CREATE TABLE shop.t(x); PRAGMA shop.tidewell_lsn;
    BEGIN; INSERT INTO t VALUES (7); PRAGMA locking_mode=EXCLUSIVE; COMMIT""")
print(code, first.sqlite3_memory_highwater(0) - before)
print(connect("file:shop?vfs=tidewell").execute("DELETE FROM t RETURNING x").fetchall())
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run(&rig, &format!("{SECOND}{PROGRAM}")).await, "0 0\n[(7,)]");
}

#[tokio::test]
async fn a_second_library_opens_no_local_file_for_a_tenant() {
    const PROGRAM: &str = r#"
start(has_uris=0)
code = execute("ATTACH 'file:shop?vfs=tidewell' AS shop; CREATE TABLE shop.t(x)")
print(code, [name for name in os.listdir() if "shop" in name])
print(execute("ATTACH 'plain.db' AS plain; CREATE TABLE plain.t(x)"))
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run(&rig, &format!("{SECOND}{PROGRAM}")).await, "14 []\n0");
}

#[tokio::test]
async fn a_second_library_does_not_call_the_first_which_may_have_been_unloaded() {
    const PROGRAM: &str = r#"
@ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p)
def log(_context, _code, message):
    print(message.decode())
assert second.sqlite3_config(16, log, None) == 0  # SQLITE_CONFIG_LOG
start(has_uris=1)
execute("ATTACH 'file:missing?vfs=tidewell&mode=ro' AS missing")
"#;
    let rig = Rig::for_sqlite(1).await;
    let log_of_second = python::run(&rig, &format!("{SECOND}{PROGRAM}")).await;
    assert!(log_of_second.contains("tidewell: missing: "), "{log_of_second}");
}

#[tokio::test]
async fn a_sqlite_without_tracing_commits_and_takes_no_lock_that_it_would_keep() {
    const PROGRAM: &str = r#"
db = connect("main.db")
db.executescript("""
    ATTACH 'file:shop?vfs=tidewell' AS shop; CREATE TABLE shop.t AS SELECT 7;
    VACUUM""")
db.set_authorizer(None)
db.executescript("PRAGMA locking_mode=EXCLUSIVE")
try:
    db.execute("SELECT * FROM t")
except sqlite3.OperationalError as error:
    print(error)
db.executescript("PRAGMA locking_mode=NORMAL; PRAGMA main.locking_mode=EXCLUSIVE")
print(*db.execute("SELECT * FROM t").fetchone())
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run_without_tracing(&rig, PROGRAM).await, "disk I/O error\n7");
}
