//! A change of leader must not flood a store that throttles.

use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_types::{Lsn, PageNo, SERVING_LEASE};
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, SERVER, eventually, for_all, size_from_environment};

/// Starts the controller, and waits until it has checked every tenant.
async fn start_leader(rig: &Rig) {
    rig.cluster.start(Node::Controller).await.unwrap();
    rig.cluster.wait_ready(Node::Controller).await.unwrap();
    let are_confirmed = async || {
        let metrics = rig.cluster.get(Node::Controller, "/metrics").await.unwrap();
        metrics.lines().any(|line| line == "tidewell_controller_unconfirmed_tenants 0")
    };
    eventually("every tenant was confirmed", are_confirmed).await;
}

#[tokio::test]
async fn lapsed_leases_cost_a_throttled_store_under_three_requests_each() {
    let count = size_from_environment("TIDEWELL_TEST_TENANTS", 2000);
    let rig = Rig::launch().await;
    let tenants = for_all(0..count, async |it| rig.create(&format!("t{it}"), None).await).await;
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.pause(SERVER).await.unwrap();
    sleep(SERVING_LEASE).await;
    rig.store.set_faults(&Faults { max_rps: 550.0, ..Faults::default() }).await.unwrap();
    rig.store.start_log().await.unwrap();
    rig.cluster.resume(SERVER).unwrap();

    let began = Instant::now();
    let reads = for_all(tenants.iter().step_by(10), async |tenant| {
        tenant.read_page(Lsn(0), PageNo(0)).await.unwrap();
        began.elapsed()
    });
    let ((), waits) = tokio::join!(start_leader(&rig), reads);
    let requests = rig.store.log().await.unwrap().len() as u64;
    let took = began.elapsed();
    println!("{requests} requests in {took:?}; the last read ended after {:?}", waits.iter().max());
    assert!(requests < 3 * count, "{requests} requests for {count} tenants");
}
