//! Requests to a running cluster, which reach what is done with the numbers once they are decoded.
//!
//! Whatever is asked of tenant `t`, the cluster must go on answering, and a bystander's page must not
//! change.

use tidewell_protocol::wire::GREETING;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::bodies::{HEARTBEAT, LOG, REGISTER};
use crate::cluster::{BINARY, BOOT, CONTROLLER, Cluster, PATIENCE, SERVER, with_cluster};
use crate::{Target, parts, wire};

const BYSTANDER: &str = "bystander";
const MOST_REQUESTS: usize = 12;

/// What a client sends after its greeting.
pub const BINARY_PORT: Target = Target {
    name: "binary",
    run: |stream| beside_a_bystander(stream, async |cluster| converse(cluster, stream).await),
    seeds: || {
        let frames: Vec<_> = wire::requests().iter().map(wire::encode_request).collect();
        let (small, large) = frames.split_at(frames.len() - 1);
        vec![small.concat(), [large, &small[2..3]].concat().concat()]
    },
};

/// Requests, each of which is `server METHOD PATH` or `controller METHOD PATH` and then its body.
pub const HTTP: Target = Target {
    name: "http",
    run: |input| beside_a_bystander(input, async |cluster| ask_all(cluster, input).await),
    seeds: http_seeds,
};

fn beside_a_bystander(input: &[u8], work: impl AsyncFnOnce(&Cluster) -> bool) -> bool {
    if memchr::memmem::find(input, BYSTANDER.as_bytes()).is_some() {
        return false;
    }
    with_cluster(&[], async |cluster| {
        for tenant in ["t", BYSTANDER] {
            cluster.ask(CONTROLLER, &format!("PUT /v1/tenants/{tenant}"), "").await.unwrap();
        }
        cluster.ask(SERVER, &format!("POST /v1/tenants/{BYSTANDER}/log"), LOG).await.unwrap();
        let read = format!("GET /v1/tenants/{BYSTANDER}/pages/0?lsn=10&wait_ms=0");
        let before = cluster.ask(SERVER, &read, "").await.unwrap();

        let is_accepted = work(cluster).await;
        cluster.assert_alive().await;
        assert!(cluster.ask(SERVER, &read, "").await.is_none_or(|after| after == before));
        is_accepted
    })
}

/// Whatever comes back must be frames that a client can read. Says whether none was a refusal.
async fn converse(cluster: &Cluster, stream: &[u8]) -> bool {
    let (mut reader, mut writer) = tokio::io::split(cluster.network.dial(BINARY).unwrap());
    let (sent, mut received) = ([&GREETING, stream].concat(), Vec::new());
    let mut bounded = (&mut reader).take(16 << 20);
    let both = async { tokio::join!(writer.write_all(&sent), bounded.read_to_end(&mut received)) };
    _ = timeout(PATIENCE, both).await;
    wire::are_all_granted(received.strip_prefix(&GREETING).unwrap())
}

async fn ask_all(cluster: &Cluster, input: &[u8]) -> bool {
    let mut have_all_succeeded = true;
    for (line, body) in parts::split(input).filter_map(parts::labelled).take(MOST_REQUESTS) {
        let answer = match line.split_once(' ') {
            Some(("server", line)) => cluster.ask(SERVER, line, body).await,
            Some(("controller", line)) => cluster.ask(CONTROLLER, line, body).await,
            _ => None,
        };
        have_all_succeeded &= answer.is_some();
    }
    have_all_succeeded
}

fn http_seeds() -> Vec<Vec<u8>> {
    let (log, flush) = (("server POST /v1/tenants/t/log", LOG), "server POST /v1/tenants/t/flush");
    let settings = r#"{"layer_bytes":1000,"retention":{"positions":5}}"#;
    let attach =
        format!(r#"{{"tenant":"t","generation":2,"boot":{BOOT},"intent":{{"existing":1}}}}"#);
    let heartbeat = HEARTBEAT.replace(r#""server":1"#, r#""server":0"#);
    let subject = r#"{"tenant":"t"}"#;
    let conversations: [&[(&str, &str)]; 9] = [
        &[
            log,
            ("server GET /v1/tenants/t/pages/0?lsn=10&wait_ms=5&incarnation=1&generation=1", ""),
        ],
        &[
            ("server POST /v1/tenants/t/settings", settings),
            log,
            ("server POST /v1/tenants/t/compact?wait_ms=1000", ""),
            ("server POST /v1/tenants/t/horizon", r#"{"lsn":10}"#),
            ("server POST /v1/tenants/t/evict", ""),
            ("server GET /v1/tenants/t/pages/1/explain?lsn=10", ""),
        ],
        &[
            log,
            (flush, "{}"),
            ("server GET /v1/tenants/t/lsn-at?unix_seconds=9000000000", ""),
            ("server GET /v1/tenants/t/layers", ""),
            ("server POST /v1/tenants/t/sweep", ""),
            ("server PUT /v1/compaction", r#"{"paused":true}"#),
        ],
        &[
            ("server POST /v1/internal/publish-heat", subject),
            ("server POST /v1/internal/attach", &attach),
            ("server POST /v1/internal/detach", r#"{"tenant":"t","generation":2}"#),
            ("server POST /v1/internal/warm", r#"{"tenant":"t","incarnation":1}"#),
        ],
        &[
            ("server POST /v1/internal/delete", r#"{"tenant":"t","incarnation":1,"generation":2}"#),
            ("server POST /v1/internal/purge", subject),
            ("server POST /v1/internal/inspect", subject),
            ("server POST /v1/internal/census", ""),
        ],
        &[
            ("controller DELETE /v1/tenants/t", ""),
            ("controller PUT /v1/tenants/t", r#"{"server":0,"settings":{"layer_bytes":1000}}"#),
            ("controller POST /v1/tenants/t/migrate", r#"{"server":0,"force":true}"#),
        ],
        &[
            ("controller POST /v1/routes", r#"["t","u"]"#),
            ("controller GET /v1/tenants/t/route", ""),
            ("controller POST /v1/servers/0/fill", ""),
        ],
        &[
            ("controller POST /v1/internal/register", REGISTER),
            ("controller POST /v1/internal/heartbeat", HEARTBEAT),
        ],
        &[
            ("controller POST /v1/internal/heartbeat", &heartbeat),
            ("controller GET /v1/tenants", ""),
        ],
    ];
    let request = |(line, body): &(&str, &str)| parts::label(line, body.as_bytes());
    conversations.iter().map(|requests| parts::join(requests.iter().map(request))).collect()
}
