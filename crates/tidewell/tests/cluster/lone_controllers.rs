//! Two controllers without etcd share only the bucket, through which the later one stops the earlier.

use std::process::Stdio;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_types::{PageNo, SERVING_LEASE_WAIT};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::rig::{PATIENCE, Rig, TIDEWELL, eventually};

#[tokio::test]
async fn a_lone_controller_that_was_replaced_while_it_runs_keeps_no_replaced_owner_answering() {
    let mut rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let store = rig.store();
    let has_only_a_claim = async || store.list("revoked/").await.unwrap().len() == 1;
    eventually("the first controller has claimed the bucket", has_only_a_claim).await;
    // So the first controller goes on renewing the old owner until the takeover has left no trace.
    let checks =
        store.hold(Hold::before(Method::List, "revoked/").sent_by("server-0")).await.unwrap();

    let mut command = Command::new(TIDEWELL);
    command.args(["controller", "--listen=127.0.0.1:0", "--dir"]).arg(rig.dir.path().join("new"));
    command.args(["--cluster-id", &rig.cluster.id().to_string()]);
    command.env_clear().stdout(Stdio::piped()).stderr(Stdio::null());
    let mut controller = command.kill_on_drop(true).spawn().unwrap();
    let mut output = BufReader::new(controller.stdout.take().unwrap()).lines();
    let ready = output.next_line().await.unwrap().unwrap();
    let url = &ready[ready.find("http://").unwrap()..];
    rig.client = Client::new(url, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    let _server = rig.add_server(1, &rig, &["--controller", url]).await;
    let replaced = rig.client.tenant(shop.tenant.name());
    assert!(replaced.state().await.unwrap().generation > old.route.generation);
    eventually("the revocation is withdrawn", has_only_a_claim).await;

    store.release(checks).await.unwrap();
    let route = rig.cluster.url_of(Node::Controller) + "/v1/tenants/shop/route";
    let has_stopped = async || {
        let answer = reqwest::get(&route).await.unwrap().text().await.unwrap();
        answer.contains("another controller has begun to lead")
    };
    let stop = eventually("the first controller has stopped", has_stopped);
    timeout(Duration::from_secs(30), stop).await.expect("a replaced controller leads");
    sleep(2 * SERVING_LEASE_WAIT).await;
    assert!(old.read(saved.lsn, &[PageNo(0)]).await.is_err(), "a replaced owner answers");
    assert_eq!(replaced.state().await.unwrap().durable_lsn, saved.lsn);
    rig.create("later", 1).await.save(10).await;
}
