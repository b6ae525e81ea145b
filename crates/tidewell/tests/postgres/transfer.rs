//! Imports and exports.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use tokio::process::Command;

use crate::rig::{Rig, outcome, program};
use crate::shell::Site;

#[tokio::test]
async fn a_running_database_is_exported_changed_on_a_local_disk_and_imported() {
    let rig = Rig::new(Site::new(1).await);
    let (shell, copy) = (rig.shell(), rig.scratch.path().join("copy"));
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT generate_series(1, 100000) AS n").await;
    let export = format!("postgres shop --export {}", copy.display());
    shell.text(&export).await;
    shell.fails(&export, "exists").await;
    postgres.sql("DELETE FROM orders WHERE n = 1").await;
    let owner = fs::metadata(&postgres.data).unwrap();
    postgres.stop().await;

    let ids = format!("{}:{}", owner.uid(), owner.gid());
    outcome(Command::new("chown").args(["-R", &ids]).arg(&copy)).await.unwrap();
    let script = rig.scratch.path().join("script");
    let change = "INSERT INTO orders SELECT 7 WHERE current_setting('full_page_writes')::bool\n";
    fs::write(&script, change).unwrap();
    let mut local = program("postgres");
    local.uid(owner.uid()).gid(owner.gid()).current_dir("/").stdin(fs::File::open(script).unwrap());
    outcome(local.args(["--single", "-D"]).arg(&copy).arg("postgres")).await.unwrap();

    let import = |tenant| format!("postgres {tenant} --import {}", copy.display());
    shell.fails(&import("shop"), "shop has a database already").await;
    for (name, complaint) in [("postmaster.pid", "stop its server"), ("pg_tblspc/1", "tablespace")]
    {
        symlink(copy.join("pg_xact"), copy.join(name)).unwrap();
        shell.fails(&import("imported"), complaint).await;
        fs::remove_file(copy.join(name)).unwrap();
    }
    // This import is interrupted, and the next replaces what it has left.
    shell.text("tenant create imported").await;
    shell.text("tenant limits imported --stored-bytes 100kB").await;
    let refused = shell.run(&format!("{} --patience 5s", import("imported")), b"").await;
    let complaint = String::from_utf8(refused.stderr).unwrap();
    assert!(complaint.contains("gave up on imported after 5s: full"), "{complaint}");
    shell.text("tenant limits imported --stored-bytes none").await;
    shell.text(&import("imported")).await;

    let imported = rig.start("imported").await;
    assert_eq!(imported.sql("SELECT count(*), sum(n) FROM orders").await, "100001|5000050007");
    imported.stop().await;
}
