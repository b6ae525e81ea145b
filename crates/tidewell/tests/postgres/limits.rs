//! A limit or an outage slows the database, and the log says which.

use std::fs;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;
use tidewell_types::{Lsn, PageNo};
use tokio::time::sleep;

use crate::rig::{Rig, outcome, program};
use crate::shell::{Site, lines};

/// Holds some statements to a rate for longer than the command's patience.
async fn outlasts(limit: &str, rate: &str, statements: &str) -> String {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres
        .sql("CREATE TABLE notes AS SELECT md5(n::text) FROM generate_series(1, 50000) n")
        .await;
    postgres.stop().await;
    let stopped_lsn = rig.durable_lsn("shop").await;
    let postgres = rig.start("shop --patience 10s").await;
    rig.shell().text(&format!("tenant limits shop --{limit} {rate}")).await;
    // A rate allows one request of any size, for which the later ones then wait.
    let client = Client::new(&rig.site.cluster.url(), ClientOptions::default()).unwrap();
    let pages = Vec::from_iter((0..256).map(PageNo));
    client.tenant(&"shop".parse().unwrap()).read(Lsn(stopped_lsn), &pages).await.unwrap();
    let lift = async {
        sleep(Duration::from_secs(15)).await;
        rig.shell().text(&format!("tenant limits shop --{limit} none")).await;
    };
    let (answer, ()) = tokio::join!(postgres.sql(statements), lift);
    postgres.stop().await;
    answer
}

#[tokio::test]
async fn a_limit_on_reads_only_slows_a_scan() {
    assert_eq!(outlasts("reads-per-second", "1", "SELECT count(*) FROM notes").await, "50000");
}

#[tokio::test]
async fn a_limit_on_wal_only_slows_commits() {
    let statements = "INSERT INTO notes TABLE notes\nCHECKPOINT\nSELECT count(*) FROM notes";
    assert_eq!(outlasts("log-bytes-per-second", "1kB", statements).await, "100000");
}

#[tokio::test]
async fn dropping_a_small_table_frees_its_pages() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let create =
        "CREATE UNLOGGED TABLE notes AS SELECT md5(n::text) FROM generate_series(1, 100000) n";
    postgres.sql(create).await;
    postgres.stop().await;
    let counted_bytes = async || {
        let lsn = rig.durable_lsn("shop").await;
        rig.shell().text(&format!("tenant horizon shop {lsn}")).await;
        rig.shell().text("tenant compact shop").await;
        rig.shell().json("tenant usage shop").await["counted_bytes"].as_u64().unwrap()
    };
    let before = counted_bytes().await;
    let postgres = rig.start("shop").await;
    postgres.sql("DROP TABLE notes").await;
    postgres.stop().await;
    let after = counted_bytes().await;
    assert!(after + 1_500_000 < before, "{before} bytes have become {after}");
}

/// A known issue: `journal/bugs/a-full-tenant-takes-no-postgres.md`.
#[tokio::test]
#[should_panic(expected = "leaves no room")]
async fn a_full_tenant_can_be_started_to_drop_a_table() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE notes AS SELECT generate_series(1, 1000)").await;
    postgres.stop().await;
    rig.shell().text("tenant limits shop --stored-bytes 1MB").await;
    let mut process = rig.shell().spawn("postgres shop");
    let Some(ready) = lines(process.stdout.take()).next_line().await.unwrap() else {
        panic!("{}", String::from_utf8_lossy(&process.wait_with_output().await.unwrap().stderr));
    };
    let url = ready.strip_prefix("ready ").unwrap();
    outcome(program("psql").args(["-Xc", "DROP TABLE notes", url])).await.unwrap();
}

#[tokio::test]
async fn the_log_names_the_bucket_when_commits_wait_for_it() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop --patience 10m").await;
    let store = Control::new(&rig.site.cluster.url_of(Node::Emulator)).unwrap();
    let puts = store.hold(Hold::before(Method::Put, "index/shop/")).await.unwrap();
    let mend = async {
        postgres.logs("cannot save the WAL in the bucket").await;
        store.release(puts).await.unwrap();
    };
    tokio::join!(postgres.sql("CREATE TABLE orders ()"), mend);
    postgres.stop().await;
}

#[tokio::test]
async fn temporary_files_take_a_bounded_number_of_descriptors() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let directory = postgres.data.join("base/pgsql_tmp");
    fs::create_dir_all(&directory).unwrap();
    let names = Vec::from_iter((0..1000).map(|number| number.to_string()));
    names.iter().for_each(|name| fs::write(directory.join(name), name).unwrap());
    let open = fs::read_dir(format!("/proc/{}/fd", postgres.process.id().unwrap())).unwrap();
    assert!(open.count() < 256);
    postgres.stop().await;
}
