//! A leader that cannot do its job makes way.

use std::sync::Arc;
use std::time::Duration;

use tidewell_controller::{Policy, Port, Timing, serve};
use tidewell_net::Network;
use tokio::time::{sleep, timeout};

use crate::scripted::rig::{BRIEF, CLUSTER, Rig, TIMELESS};

#[tokio::test]
async fn a_leader_that_hears_no_server_leads_until_another_controller_reaches_one() {
    let rig = Rig::new(Timing { silence: BRIEF, failover: Some(BRIEF), ..TIMELESS }).await;
    let _sends_no_heartbeats = rig.add_server(0).await;
    let storage = rig.backend.open();
    let hand_over = async {
        let board = storage.offer_board().unwrap();
        while !matches!(board.read().await, Ok(Some(_))) {
            sleep(BRIEF).await;
        }
        assert_eq!(rig.get("/v1/leader").await.status, 200);

        let listener = Network::default().listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.address());
        let port = Port { listener, url: url.clone(), clients: tokio::runtime::Handle::current() };
        let clock = Arc::new(|| 1_800_000_000_000);
        let policy = Policy {
            timing: TIMELESS,
            store: None,
            cluster_id: CLUSTER,
            seed: 99,
            clock,
            machine_clocks: tidewell_resources::Clocks::NEVER_SUSPENDED,
        };
        let (network, keys, shutdown) = Default::default();
        tokio::spawn(serve(storage, network, keys, port, policy, shutdown));
        while rig.get("/v1/leader").await.location != Some(format!("{url}/v1/leader")) {
            sleep(BRIEF).await;
        }
    };
    timeout(Duration::from_secs(120), hand_over).await.expect("it keeps its office");
}
