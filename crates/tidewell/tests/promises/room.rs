//! A server whose indexes fill their memory, with a real controller.

use serde_json::Value;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::ServerId;
use tokio::process::Child;

use crate::rig::{Rig, Subject, eventually};

/// Asks server 0.
async fn get(rig: &Rig, path: &str) -> String {
    let url = format!("{}{path}", rig.client.servers().await.unwrap()[0].url);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(url).send().await.unwrap().text().await.unwrap()
}

async fn index_bytes(rig: &Rig) -> u64 {
    let metrics = get(rig, "/metrics").await;
    let value = metrics.lines().find_map(|it| it.strip_prefix("tidewell_index_memory_bytes "));
    value.unwrap().parse().unwrap()
}

/// Restarts server 0 with a limit of which its tenants' indexes take 99%, which is more than tenants
/// get that are new to a server, and reads them all. The other servers are empty.
async fn restart_full(servers: u32) -> (Rig, Vec<Child>) {
    let (rig, mut tenants, mut running) = (Rig::start(0).await, Vec::<Subject>::new(), Vec::new());
    let mut first = rig.add_server(0, &rig, &[]).await;
    for number in 0..8 {
        tenants.push(rig.create(&format!("t{number}"), 0).await);
        tenants[number].save(2).await;
    }
    let limit = format!("--index-limit-bytes={}", index_bytes(&rig).await / 99 * 100);
    for id in 1..servers {
        running.push(rig.add_server(id, &rig, &[]).await);
    }
    // In this order no silence leads to a failover, however slow the start is.
    running.push(rig.add_server(0, &rig, &[&limit]).await);
    first.kill().await.unwrap();
    for subject in &tenants {
        subject.assert_exact().await;
        assert_eq!(subject.state().await.server, ServerId(0));
    }
    (rig, running)
}

#[tokio::test]
async fn a_full_server_takes_all_its_tenants_back_after_a_restart() {
    restart_full(1).await;
}

#[tokio::test]
async fn a_full_server_keeps_its_tenants_through_a_restart_although_another_has_room() {
    restart_full(2).await;
}

#[tokio::test]
async fn appends_that_are_held_for_indexes_say_so() {
    let (rig, _servers) = restart_full(1).await;
    let throttled = async || rig.client.servers().await.unwrap().remove(0).status.throttled;
    eventually("the controller heard of it", async || !throttled().await.is_empty()).await;
    let state: Value = serde_json::from_str(&get(&rig, "/v1/tenants/t0").await).unwrap();
    let named = serde_json::to_value(&throttled().await[0]).unwrap();
    assert_eq!([&state["throttled_by"], &named["cause"]], ["index_memory"; 2]);
}

#[tokio::test]
async fn tenants_leave_a_server_whose_indexes_hold_its_appends() {
    let rig = Rig::start(0).await;
    let mut first = rig.add_server(0, &rig, &[]).await;
    // So few tenants make no gap in the load.
    for name in ["a", "b", "c"] {
        rig.client.create_tenant(&name.parse().unwrap(), &CreateTenant::default()).await.unwrap();
    }
    let limit = format!("--index-limit-bytes={}", index_bytes(&rig).await / 99 * 100);
    let _full = rig.add_server(0, &rig, &[&limit]).await;
    first.kill().await.unwrap();
    let held = async || rig.client.servers().await.unwrap()[0].status.throttled_tenants;
    eventually("appends are held", async || held().await == 3).await;
    let _empty = rig.add_server(1, &rig, &[]).await;
    eventually("appends resume", async || held().await == 0).await;
}
