//! One tenant's whole life, against the emulator and against `moto`, an S3 that others wrote.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use tidewell_client::WriterOptions;
use tidewell_emulator::aws_variables;
use tidewell_local::{Node, Store};
use tidewell_store::{Bucket, Payload, ProbeError, S3Bucket, StoreOptions};
use tidewell_types::{ErrorCode, Lsn, Mark, PageNo};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::rig::{A_MOMENT, Rig, ingested, refusal};

/// Serves on a free port, prints it, and ends when its standard input does.
const RUN_MOTO: &str = "
import logging, sys
from moto.server import ThreadedMotoServer
logging.getLogger('werkzeug').setLevel(logging.ERROR)
server = ThreadedMotoServer('127.0.0.1', 0, verbose=False)
server.start()
print(server.get_host_and_port()[1], flush=True)
sys.stdin.read()
";

async fn start_moto() -> (Child, String) {
    const ADVICE: &str =
        "moto is not installed in target/moto: run scripts/test, which installs it";
    let python = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/moto/bin/python");
    let mut command = Command::new(python);
    command.args(["-c", RUN_MOTO]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut moto = command.spawn().expect(ADVICE);
    let mut lines = BufReader::new(moto.stdout.take().unwrap()).lines();
    let port = lines.next_line().await.unwrap().expect(ADVICE);
    (moto, format!("http://127.0.0.1:{port}"))
}

async fn live_a_life(rig: Rig) {
    let mut shop = rig.create("shop", 0).await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    for _ in 0..2 {
        writer.append_all(&shop.compose(80)).await.unwrap();
        writer.flush().await.unwrap();
        shop.tenant.compact().await.unwrap();
    }
    writer.append_all(&shop.compose(20)).await.unwrap();
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
    writer.flush().await.unwrap();
    drop(writer);
    let old = shop.owner().await;
    let ahead = old.waiting(A_MOMENT).read(Lsn(shop.tip.lsn.0 + 1), &[PageNo(0)]).await;
    assert_eq!(refusal(ahead), ErrorCode::NotYetIngested);

    let saved = shop.tip;
    // The tenant has been failed over if its server was slow to start again.
    let other = 1 - shop.state().await.server.0;
    rig.migrate(&shop, other, true).await;
    _ = old.append(saved, &shop.compose(20)).await;
    assert!(refusal(old.flush(shop.tip).await).is_retryable());
    shop.tip = saved;
    shop.save(30).await;
    shop.tenant.evict().await.unwrap();
    shop.assert_exact().await;

    shop.tenant.raise_horizon(saved.lsn).await.unwrap();
    shop.tenant.compact().await.unwrap();
    shop.tenant.sweep().await.unwrap();
    rig.wipe(Node::Server(other)).await;
    let below = shop.tenant.read_page(Lsn(saved.lsn.0 - 1), PageNo(0)).await;
    assert_eq!(refusal(below), ErrorCode::BelowHorizon);
    shop.assert_exact_from(saved.lsn).await;

    rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
    let mut next = rig.create("shop", 0).await;
    assert_eq!(ingested(&next.state().await), Mark::default());
    next.save(20).await;
    rig.wipe(Node::Server(0)).await;
    next.assert_exact().await;
}

#[tokio::test]
async fn the_promises_hold_on_the_emulator() {
    live_a_life(Rig::start(2).await).await;
}

/// The layers of the other tests are too small to go up in parts.
#[tokio::test]
async fn moto_understands_a_multipart_upload_with_checksums() {
    let (_moto, url) = start_moto().await;
    reqwest::Client::new().put(format!("{url}/parts")).send().await.unwrap();
    let variables = tidewell_emulator::aws_variables(&url, "test").into_iter();
    let variables = variables.map(|(name, value)| (name.into(), value));
    let bucket = S3Bucket::open("s3://parts", variables, 1).unwrap();
    let parts = [vec![1; 5 << 20], vec![2; 100]].map(|part| Payload::new(vec![part.into()]));
    let whole = Payload::new(parts.iter().flat_map(|part| part.pieces.clone()).collect());

    let (upload, mut receipts) = (bucket.begin_upload("key").await.unwrap(), Vec::new());
    for (number, part) in parts.into_iter().enumerate() {
        receipts.push(bucket.put_part(&upload, number, part).await.unwrap());
    }
    bucket
        .complete_upload(&upload, &receipts, whole.checksum, tidewell_store::Condition::None)
        .await
        .unwrap();
    assert_eq!(bucket.head("key").await.unwrap().bytes, whole.bytes());
}

/// It verifies neither checksums nor signed payloads.
#[tokio::test]
async fn moto_is_refused_unless_its_risk_is_accepted() {
    let (_moto, url) = start_moto().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.put(format!("{url}/pages")).send().await.unwrap().error_for_status().unwrap();
    let variables = aws_variables(&url, "any").into_iter().map(|(name, it)| (name.into(), it));
    let bucket = Arc::new(S3Bucket::open("s3://pages", variables, 1).unwrap());
    let probed = tidewell_store::Store::new(bucket, StoreOptions::new(1)).probe().await;
    assert_eq!(probed, Err(ProbeError::KeepsGarbled("a PUT")));
}

#[tokio::test]
async fn the_promises_hold_on_moto() {
    let (_moto, url) = start_moto().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.put(format!("{url}/pages")).send().await.unwrap().error_for_status().unwrap();
    let env = aws_variables(&url, "any").into_iter().map(|(name, value)| (name.into(), value));
    let store = Store::Bucket { url: "s3://pages/cluster".into(), env: env.collect() };
    let rig = Rig::start_with(2, |options| {
        options.store = store;
        for server in &mut options.servers {
            server.args.push("--accept-unverified-uploads".into());
        }
    });
    live_a_life(rig.await).await;
}
