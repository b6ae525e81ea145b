//! Many calls wait at one of several controllers, which must not get more work for being slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use futures::future::try_join_all;
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::ServerInfo;
use tokio::time::sleep;

use crate::peers::{PATIENCE, serve_http, stop_the_clock_during_stalls};

const CALLS: usize = 30;

#[derive(Default)]
struct Counts {
    probes: AtomicUsize,
    calls_elsewhere: AtomicUsize,
}

/// Makes all calls at once. The first controller answers the nth after `delay(n)`, and never answers
/// a probe, as if its port were full. The second answers at once.
async fn call_with(delay: fn(u32) -> Duration) -> Arc<Counts> {
    let _clock = stop_the_clock_during_stalls();
    let (counts, arrived) = (Arc::new(Counts::default()), Arc::new(AtomicUsize::new(0)));
    let (first, second) = (counts.clone(), counts.clone());
    let slow = async move || {
        sleep(delay(arrived.fetch_add(1, SeqCst) as u32)).await;
        Json(Vec::<ServerInfo>::new())
    };
    let probe = async move || {
        first.probes.fetch_add(1, SeqCst);
        std::future::pending::<()>().await
    };
    let prompt = async move || {
        second.calls_elsewhere.fetch_add(1, SeqCst);
        Json(Vec::<ServerInfo>::new())
    };
    let busy = Router::new().route("/v1/servers", get(slow)).route("/healthz", get(probe));
    let (busy, _serving) = serve_http(busy).await;
    let (other, _serving) = serve_http(Router::new().route("/v1/servers", get(prompt))).await;
    let client = Client::new(&format!("{busy},{other}"), ClientOptions::default()).unwrap();
    let client = client.with_deadline(PATIENCE);
    try_join_all((0..CALLS).map(|_| client.servers())).await.unwrap();
    counts
}

#[tokio::test]
async fn no_call_leaves_a_controller_that_is_answering_others() {
    let counts = call_with(|nth| Duration::from_millis(100) * nth).await;
    assert_eq!(counts.calls_elsewhere.load(SeqCst), 0);
}

#[tokio::test]
async fn one_probe_takes_all_calls_away_from_a_frozen_controller() {
    let counts = call_with(|_| 2 * PATIENCE).await;
    assert_eq!([counts.probes.load(SeqCst), counts.calls_elsewhere.load(SeqCst)], [1, CALLS]);
}
