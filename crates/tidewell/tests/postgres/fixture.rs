//! A database that an earlier version has stored must open whole.

use std::fs;

use tidewell_client::{Client, ClientOptions, WriterOptions};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Change, Entry, Lsn, PageNo};
use tokio::process::Command;

use crate::rig::{Rig, outcome, program};
use crate::shell::{Site, root};

#[tokio::test]
async fn version_1_of_the_layout_opens() {
    let rig = Rig::new(Site::new(1).await);
    let (scratch, archive) =
        (rig.scratch.path(), root().join("testing/fixtures/postgres/1.tar.gz"));
    let mut tar = Command::new("tar");
    outcome(tar.arg("-xzf").arg(archive).current_dir(scratch)).await.unwrap();
    let pages = fs::read_dir(scratch.join("pages")).unwrap().map(|file| {
        let file = file.unwrap();
        let page = PageNo(file.file_name().to_str().unwrap().parse().unwrap());
        (page, Change::Image { data: fs::read(file.path()).unwrap() })
    });
    let client = Client::new(&rig.site.cluster.url(), ClientOptions::default()).unwrap();
    let tenant = client.create_tenant(&"shop".parse().unwrap(), &CreateTenant::default()).await;
    let writer = tenant.unwrap().open_writer(WriterOptions::default()).await.unwrap();
    writer.append(&Entry { lsn: Lsn(1), changes: pages.collect() }).await.unwrap();
    writer.flush().await.unwrap();

    let files = scratch.join("files");
    rig.shell().text(&format!("postgres shop --export {}", files.display())).await;
    let mut sums = Command::new("sha256sum");
    outcome(sums.args(["--check", "../SHA256SUMS"]).current_dir(files)).await.unwrap();

    // Only the major version that wrote the files can recover them.
    if outcome(program("postgres").arg("--version")).await.unwrap().contains(") 15.") {
        let postgres = rig.start("shop --accept-collation").await;
        assert_eq!(postgres.sql("SELECT count(*), sum(n) FROM orders").await, "101|5057");
        postgres.stop().await;
    }
}
