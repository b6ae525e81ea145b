//! The mount and the server as other programs see it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, symlink};

use tidewell_local::Port;
use tokio::process::Command;

use crate::rig::{Rig, outcome, program};
use crate::shell::Site;

#[tokio::test]
async fn files_and_unlogged_tables_outlast_a_stop_and_temporary_ones_never_reach_the_tenant() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let (directory, names) = (postgres.data.join("extra"), 0..500);
    fs::create_dir(&directory).unwrap();
    names.clone().for_each(|name| fs::write(directory.join(name.to_string()), "old").unwrap());
    let open = |name| File::options().read(true).write(true).open(directory.join(name)).unwrap();
    let (replaced, regrown) = (open("1"), open("0"));
    fs::rename(directory.join("0"), directory.join("1")).unwrap();
    replaced.write_all_at(b"unlinked", 100_000).unwrap();
    assert_eq!(replaced.metadata().unwrap().len(), 100_008);
    regrown.set_len(1).unwrap();
    regrown.write_all_at(b"new", 50_000).unwrap();
    drop((replaced, regrown));
    let link = symlink("/tmp", postgres.data.join("pg_tblspc/1"));
    assert_eq!(link.unwrap_err().kind(), ErrorKind::PermissionDenied);
    postgres.sql("CREATE UNLOGGED TABLE kept AS SELECT 7 AS n").await;

    let log_bytes = async || {
        let usage = rig.shell().json("tenant usage shop").await;
        ["saved", "unsaved"]
            .map(|part| usage[part]["log_bytes"].as_u64().unwrap())
            .iter()
            .sum::<u64>()
    };
    let before = log_bytes().await;
    let sort = "SET temp_buffers = '1MB'; SET work_mem = '64kB'
        CREATE TEMP TABLE t AS SELECT md5(n::text) FROM generate_series(1, 300000) n
        SELECT count(DISTINCT md5) FROM t";
    assert_eq!(postgres.sql(sort).await, "300000");
    postgres.stop().await;
    assert!(log_bytes().await - before < 4 << 20, "the temporary table alone has 20 MB");

    let postgres = rig.start("shop").await;
    let directory = postgres.data.join("extra");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), names.len() - 1);
    assert_eq!(fs::read(directory.join("1")).unwrap(), [b"o", &[0; 49_999][..], b"new"].concat());
    assert_eq!(postgres.sql("TABLE kept").await, "7");
    postgres.stop().await;
}

#[tokio::test]
async fn emptying_the_temporary_directory_removes_nothing_from_the_database() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    let mut clean = Command::new("sh");
    outcome(clean.args(["-c", "rm -r *"]).current_dir(&rig.scratch)).await.unwrap_err();
    postgres.stop().await;
    let postgres = rig.start("shop").await;
    assert_eq!(postgres.sql("TABLE orders").await, "tea");
    postgres.stop().await;
}

#[tokio::test]
async fn tcp_demands_a_password_and_a_successor_takes_over_the_address() {
    let rig = Rig::new(Site::new(1).await);
    let port = Port::reserve(0).unwrap();
    let server = format!("shop --listen {}", port.address);
    let first = rig.start(&server).await;
    first.sql("ALTER ROLE postgres PASSWORD 'secret'").await;
    let second = rig.start(&server).await;
    first.ends(Some(1), "another primary").await;
    for (password, is_accepted) in [("secret", true), ("guess", false)] {
        let url = format!("postgresql://postgres:{password}@{}", port.address);
        let answer = outcome(program("psql").args(["-Xc", "SELECT", &url])).await;
        assert_eq!(answer.is_ok(), is_accepted, "{answer:?}");
    }
    second.stop().await;
}
