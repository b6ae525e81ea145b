//! Names that SQLite could take for another database than the one that was meant.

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
import ctypes, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
assert ctypes.CDLL("libsqlite3.so.0").sqlite3_enable_shared_cache(1) == 0
now = sqlite3.connect("file:shop?vfs=tidewell", uri=True)
now.executescript("CREATE TABLE t AS SELECT 'old' AS v; UPDATE t SET v = 'new'")
past = sqlite3.connect("file:shop?vfs=tidewell&lsn=100", uri=True)
print(*(db.execute("SELECT v FROM t").fetchone()[0] for db in (past, now)))
"#;
    let rig = Rig::for_sqlite(1).await;
    let mut python = tokio::process::Command::new("/usr/bin/python3");
    python.args(["-c", PROGRAM]).arg(extension()).env("TIDEWELL_URL", rig.cluster.url());
    let output = python.output().await.unwrap();
    assert_eq!(output.stdout, b"old new\n", "{output:?}");
}
