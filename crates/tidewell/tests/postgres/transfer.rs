//! Imports and exports.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use rustix::process::Signal;
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;
use tokio::process::Command;

use crate::rig::{Rig, outcome, program};
use crate::shell::{Site, eventually, signal};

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

#[tokio::test]
async fn an_import_that_would_leave_settings_behind_is_refused() {
    let rig = Rig::new(Site::new(1).await);
    let (shell, copy) = (rig.shell(), rig.scratch.path().join("copy"));
    rig.start("shop").await.stop().await;
    shell.text(&format!("postgres shop --export {}", copy.display())).await;
    let import = format!("postgres imported --import {}", copy.display());
    fs::remove_file(copy.join("postgresql.conf")).unwrap();
    shell.fails(&import, "has no postgresql.conf").await;
    fs::write(copy.join("postgresql.conf"), "# include 'a'\ninclude_dir = 'conf.d' # b").unwrap();
    shell.fails(&import, "include_dir = 'conf.d', which is missing").await;
    fs::create_dir(copy.join("conf.d")).unwrap();
    for (line, complaint) in [
        ("include_if_exists '/etc/zone.conf'", "leads out"),
        ("INCLUDE='../../zone.conf'", "leads out"),
        ("hba_file = '/etc/pg_hba.conf'", "a place on this machine"),
    ] {
        fs::write(copy.join("conf.d/more.conf"), line).unwrap();
        shell.fails(&import, complaint).await;
    }
    fs::write(copy.join("conf.d/more.conf"), "include '../zone.conf'").unwrap();
    fs::write(copy.join("zone.conf"), "timezone = 'Europe/Berlin'").unwrap();
    shell.text(&import).await;
    let imported = rig.start("imported").await;
    assert_eq!(imported.sql("SHOW timezone").await, "Europe/Berlin");
    imported.stop().await;
}

#[tokio::test]
async fn an_import_that_was_sorted_by_another_library_starts_only_once_that_is_accepted() {
    let rig = Rig::new(Site::new(1).await);
    let (shell, copy) = (rig.shell(), rig.scratch.path().join("copy"));
    let postgres = rig.start("shop").await;
    let set_up = "CREATE COLLATION names (provider = icu, locale = 'cs', version = '0.1')
        CREATE TABLE people (name text COLLATE names PRIMARY KEY)";
    postgres.sql(set_up).await;
    postgres.stop().await;
    shell.text(&format!("postgres shop --export {}", copy.display())).await;
    shell.text(&format!("postgres imported --import {}", copy.display())).await;
    for arguments in ["imported", "imported --at now", "imported"] {
        rig.refuses(arguments, "the collation names has version 0.1 in the database postgres")
            .await;
    }
    rig.start("imported --accept-collation").await.stop().await;
    rig.start("imported").await.stop().await;
}

#[tokio::test]
async fn an_export_and_a_first_start_that_are_stopped_leave_nothing() {
    let rig = Rig::new(Site::new(1).await);
    let (shell, scratch) = (rig.shell(), rig.scratch.path());
    let names = || fs::read_dir(scratch).unwrap().count();
    let store = Control::new(&rig.site.cluster.url_of(Node::Emulator)).unwrap();
    let mut first = shell.spawn("postgres other");
    // On a busy machine, the test may look only once the server runs.
    let is_new = |entry: fs::DirEntry| {
        ["new", "socket/.s.PGSQL.5432"].iter().any(|name| entry.path().join(name).exists())
    };
    eventually("initdb", async || fs::read_dir(scratch).unwrap().flatten().any(is_new)).await;
    signal(first.id().unwrap(), Signal::TERM);
    first.wait().await.unwrap();
    eventually("the start has left nothing", async || names() == 0).await;

    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT generate_series(1, 100000)").await;
    postgres.stop().await;
    // Only what opens the database is cached, so the export waits for the store once it copies.
    shell.text("tenant compact shop").await;
    shell.text("tenant evict shop").await;
    shell.fails(&format!("postgres shop --export {}", scratch.display()), "exists").await;
    let reads = store.hold(Hold::before(Method::Get, "objects/shop/")).await.unwrap();
    let mut export = shell.spawn(&format!("postgres shop --export {}/copy", scratch.display()));
    eventually("the export has begun", async || names() == 1).await;
    signal(export.id().unwrap(), Signal::TERM);
    assert_eq!((export.wait().await.unwrap().code(), names()), (Some(1), 0));
    store.release(reads).await.unwrap();
}

#[tokio::test]
async fn an_export_that_is_told_to_recover_from_an_archive_does_so_after_its_import() {
    let rig = Rig::new(Site::new(1).await);
    let [copy, archive] = ["copy", "archive"].map(|name| rig.scratch.path().join(name));
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    rig.shell().text(&format!("postgres shop --export {}", copy.display())).await;
    postgres.sql("INSERT INTO orders VALUES ('cake')").await;
    postgres.stop().await;
    rig.shell().text(&format!("postgres shop --export {}", archive.display())).await;
    outcome(Command::new("chmod").args(["-R", "a+rX"]).arg(&archive)).await.unwrap();

    let restore = format!("restore_command = 'cp {}/pg_wal/%f %p'", archive.display());
    fs::write(copy.join("postgresql.auto.conf"), restore).unwrap();
    fs::write(copy.join("recovery.signal"), "").unwrap();
    rig.shell().text(&format!("postgres imported --import {}", copy.display())).await;
    let imported = rig.start("imported").await;
    imported.comes_to("SELECT pg_is_in_recovery()", "f").await;
    assert_eq!(imported.sql("TABLE orders").await, "tea\ncake");
    imported.stop().await;
}
