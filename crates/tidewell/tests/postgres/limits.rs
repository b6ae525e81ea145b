//! A limit or an outage slows the database, and the log says which.

use std::fs;
use std::time::Duration;

use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;
use tokio::time::sleep;

use crate::rig::Rig;
use crate::shell::Site;

/// Holds some statements to a rate for longer than the command's patience.
async fn outlasts(limit: &str, rate: &str, statements: &str) -> String {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres
        .sql("CREATE TABLE notes AS SELECT md5(n::text) FROM generate_series(1, 50000) n")
        .await;
    postgres.stop().await;
    let postgres = rig.start("shop --patience 10s").await;
    postgres.sql("SELECT FROM notes LIMIT 1").await;
    rig.shell().text(&format!("tenant limits shop --{limit} {rate}")).await;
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
