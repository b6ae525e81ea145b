//! What a program may do to its own process beside the extension.

use tokio::process::Command;

use crate::python;
use crate::rig::Rig;
use crate::shell::extension;

#[tokio::test]
#[ignore = "needs the extension as it is shipped, which scripts/check-sqlite builds"]
async fn a_daemon_opens_a_database_and_keeps_its_descriptors_to_itself() {
    const PROGRAM: &str = r#"
import os, socket
def query():
    db = connect("file:shop?vfs=tidewell")
    db.execute("SELECT * FROM sqlite_schema")
    db.close()
def descriptors_of(one):
    paths = filter(os.path.exists, (f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")))
    return sum(os.path.samestat(os.stat(path), os.fstat(one.fileno())) for path in paths)
query()
for pairs in 0, 20:
    if os.fork() == 0:
        os.closerange(3, 1024)
        sockets = [one for _ in range(pairs) for one in socket.socketpair()]
        query()
        print(sum(map(descriptors_of, sockets)), flush=True)
        os._exit(0)
    os.wait()
"#;
    let rig = Rig::for_sqlite(1).await;
    assert_eq!(python::run(&rig, PROGRAM).await, "0\n40");
}

#[tokio::test]
async fn a_program_can_choose_its_directory_for_temporary_files() {
    let rig = Rig::for_sqlite(1).await;
    let (mut shell, directory) = (rig.open("shop").await, rig.dir.path().display().to_string());
    let pragma = "PRAGMA temp_store_directory";
    shell.fails(&format!("{pragma}='{directory}/missing';"), "not a writable directory").await;
    assert_eq!(shell.ok(&format!("{pragma}='{directory}'; {pragma};")).await, directory);
}

#[tokio::test]
async fn attaching_a_tenant_expires_no_statement() {
    const PROGRAM: &str = r#"
from ctypes import CDLL, byref, c_void_p
sqlite, db, statement = CDLL("libsqlite3.so.0"), c_void_p(), c_void_p()
assert sqlite.sqlite3_open_v2(b":memory:", byref(db), 0x46, None) == 0
assert sqlite.sqlite3_prepare(db, b"SELECT 1", -1, byref(statement), None) == 0
assert sqlite.sqlite3_exec(db, b"ATTACH 'file:shop?vfs=tidewell' AS shop", None, None, None) == 0
print(sqlite.sqlite3_step(statement) == sqlite3.SQLITE_ROW)
"#;
    assert_eq!(python::run(&Rig::for_sqlite(1).await, PROGRAM).await, "True");
}

async fn assert_suspended_authorizer_keeps(context: Option<&str>) {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("program");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sqlite/loads_within_a_view.c");
    let mut cc = Command::new("cc");
    cc.args([source, "-l:libsqlite3.so.0", "-o"]).arg(&program);
    assert!(cc.status().await.unwrap().success());
    let output = Command::new(&program).arg(extension()).args(context).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn an_authorizer_that_sqlite_has_suspended_keeps_its_context() {
    assert_suspended_authorizer_keeps(Some("context")).await;
}

#[tokio::test]
async fn so_does_one_whose_context_is_null() {
    assert_suspended_authorizer_keeps(None).await;
}
