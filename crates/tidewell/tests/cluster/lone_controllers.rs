//! A known issue: nothing keeps two controllers without etcd from leading at once.

use std::process::Stdio;

use tidewell_client::{Client, ClientOptions};
use tidewell_types::PageNo;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::rig::{PATIENCE, Rig, TIDEWELL};

#[tokio::test]
#[should_panic(expected = "a replaced owner answers")]
async fn a_lone_controller_that_was_replaced_while_it_runs_keeps_no_replaced_owner_answering() {
    let mut rig = Rig::start(1).await;
    let mut command = Command::new(TIDEWELL);
    command.args(["controller", "--listen=127.0.0.1:0", "--dir"]).arg(rig.dir.path().join("new"));
    command.args(["--cluster-id", &rig.cluster.id().to_string()]);
    command.env_clear().stdout(Stdio::piped()).stderr(Stdio::null());
    let mut controller = command.kill_on_drop(true).spawn().unwrap();
    let mut output = BufReader::new(controller.stdout.take().unwrap()).lines();
    let ready = output.next_line().await.unwrap().unwrap();
    let url = &ready[ready.find("http://").unwrap()..];
    let replacement = Client::new(url, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    rig.client = replacement.clone();
    let _server = rig.add_server(1, &rig, &["--controller", url]).await;
    rig.client = rig.new_client();

    // On a busy machine the old owner's lease may lapse, and it then learns of its successor.
    for attempt in 0..10 {
        let mut shop = rig.create(&format!("shop{attempt}"), 0).await;
        let (saved, old) = (shop.save(10).await, shop.owner().await);
        let new = replacement.tenant(shop.tenant.name()).state().await.unwrap();
        assert!(new.generation > old.route.generation);
        assert!(old.read(saved.lsn, &[PageNo(0)]).await.is_err(), "a replaced owner answers");
    }
}
