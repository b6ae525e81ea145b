//! A cluster that starts on a bucket and a disk which the fuzzer has written.
//!
//! The parts may each be well formed and still contradict each other, as when an index gives a layer
//! a size that it does not have. The server warms, reads, ingests, compacts and sweeps all the same.

use tidewell_protocol::http::TenantState;

use crate::cluster::{CONTROLLER, Cluster, PATIENCE, SERVER, UPGRADED, with_cluster};
use crate::{Target, parts};

pub const STORED: Target = Target {
    name: "stored",
    run: |input| {
        with_cluster(input, async |cluster| {
            let is_whole = use_tenant(cluster).await.unwrap_or(false);
            cluster.assert_alive().await;
            is_whole
        })
    },
    seeds: || [&[][..], &["flush"], &["flush", "compact", "flush"]].map(seeds).concat(),
};

async fn use_tenant(cluster: &Cluster) -> Option<bool> {
    // A controller with no records gives any owner time to speak up.
    tokio::time::sleep(3 * PATIENCE).await;
    let state = cluster.ask(CONTROLLER, "PUT /v1/tenants/t", "").await?;
    let TenantState { incarnation, durable_lsn, horizon_lsn, .. } =
        serde_json::from_slice(&state).unwrap();
    let end = durable_lsn.0;
    let mut requests = vec![("GET /v1/tenants/t/layers".to_owned(), String::new())];
    for lsn in [end, horizon_lsn.0.midpoint(end)] {
        let read = |page| (format!("GET /v1/tenants/t/pages/{page}?lsn={lsn}"), String::new());
        requests.extend([0, 1].map(read));
    }
    let horizon = format!(r#"{{"lsn":{end}}}"#);
    let raise = format!("horizon?incarnation={incarnation}");
    let work = [("log", log(end)), (raise.as_str(), horizon)].into_iter();
    let work = work.chain(["evict", "compact", "sweep"].map(|it| (it, String::new())));
    requests.extend(work.map(|(path, body)| (format!("POST /v1/tenants/t/{path}"), body)));

    let mut have_all_succeeded = true;
    for (line, body) in requests {
        have_all_succeeded &= cluster.ask(SERVER, &line, body).await.is_some();
    }
    Some(have_all_succeeded)
}

fn log(after: u64) -> String {
    let add = |page| format!(r#"{{"page":{page},"kind":"add","offset":0,"value":1}}"#);
    let (lsn, changes) = (after.saturating_add(10), [0, 1].map(add).join(","));
    format!(r#"{{"prev_lsn":{after},"entries":[{{"lsn":{lsn},"changes":[{changes}]}}]}}"#)
}

/// The state after an append and one of `steps`, for each of them: without the disk, with it, and as
/// an upgraded cluster's.
fn seeds(steps: &[&str]) -> [Vec<u8>; 3] {
    with_cluster(&[], async |cluster| {
        let ask = async |line: &str, body: &str| cluster.ask(SERVER, line, body).await.unwrap();
        cluster.ask(CONTROLLER, "PUT /v1/tenants/t", "").await.unwrap();
        for (after, step) in (0..).step_by(10).zip(steps) {
            ask("POST /v1/tenants/t/log", &log(after)).await;
            ask(&format!("POST /v1/tenants/t/{step}"), "").await;
            for _ in 0..64 {
                ask("GET /v1/tenants/t/pages/0?lsn=10", "").await;
            }
        }
        ask("POST /v1/internal/publish-heat", r#"{"tenant":"t"}"#).await;
        let bucket = cluster.dump(false);
        [parts::join([UPGRADED, &bucket]), bucket, cluster.dump(true)]
    })
}
