//! Requests to a running cluster, which reach what is done with the numbers once they are decoded.
//!
//! There are two tenants. Whatever an administrator asks of `t`, the cluster must go on answering,
//! and the bystander's page must not change. With only a token for `t`, nothing at all may be learnt of
//! the bystander or done to it.

use std::sync::LazyLock;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use memchr::memmem;
use serde_json::json;
use tidewell_auth::{Scope, Token};
use tidewell_protocol::wire::{GREETING, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::bodies::{HEARTBEAT, LOG, REGISTER};
use crate::cluster::{ADMINISTRATOR, BINARY, CONTROLLER, Cluster, PATIENCE, SERVER, with_cluster};
use crate::{Target, bucket, parts, token, wire};

const BYSTANDER: &str = "bystander";
const READ_BYSTANDER: &str = "GET /v1/tenants/bystander/pages/0?lsn=10&wait_ms=0";
const SHOW_BYSTANDER: &str = "GET /v1/tenants/bystander";
/// It is long, so that the fuzzer will not write it to `t` by chance.
const SECRET: &str =
    "what the bystander keeps on its first page, which no other tenant may ever read";
const MOST_REQUESTS: usize = 12;

static WRITER: LazyLock<Token> = LazyLock::new(|| token::issue(Scope::Write(bucket::tenant())));

/// What a client sends after its greeting and its token for `t`.
pub const BINARY_PORT: Target = Target {
    name: "binary",
    run: |stream| intrude(async |cluster| converse(cluster, &wire::with_right_crcs(stream)).await),
    seeds: || {
        let frames: Vec<_> = wire::requests("t").iter().map(wire::encode_request).collect();
        let (small, large) = frames.split_at(frames.len() - 1);
        let prying: Vec<_> = wire::requests(BYSTANDER).iter().map(wire::encode_request).collect();
        let packed_read = wire::encode_packed_read("t");
        vec![
            small.concat(),
            [&large[0][..], &small[2]].concat(),
            [&small[1..2], &prying[1..5]].concat().concat(),
            [&small[1][..], &packed_read, &packed_read].concat(),
        ]
    },
};

/// An administrator's requests: each is `server METHOD PATH` or `controller METHOD PATH`, and a body.
pub const HTTP: Target = Target {
    name: "http",
    run: |input| {
        !contains(input, BYSTANDER)
            && with_two_tenants(async |cluster| {
                let (_, have_all_succeeded) = ask_all(cluster, &ADMINISTRATOR, input).await;
                cluster.assert_alive().await;
                let page = cluster.ask(SERVER, READ_BYSTANDER, "").await;
                assert!(page.is_none_or(|page| page.starts_with(SECRET.as_bytes())));
                have_all_succeeded
            })
    },
    seeds: http_seeds,
};

/// The same with the token for `t`.
pub const INTRUDER: Target = Target {
    name: "intruder",
    run: |input| {
        intrude(async |cluster| {
            let (answers, _) = ask_all(cluster, &WRITER, input).await;
            let names_it = |answer: &Bytes| contains(answer, &format!(r#""tenant":"{BYSTANDER}""#));
            assert!(!answers.iter().any(|answer| names_it(answer) || contains(answer, SECRET)));
            !answers.is_empty()
        })
    },
    seeds: || {
        let own = || parts::label("server GET /v1/tenants/t", b"");
        let prying = |seed: Vec<u8>| {
            let text = String::from_utf8(seed)
                .unwrap()
                .replace("tenants/t", &format!("tenants/{BYSTANDER}"));
            text.replace(r#""t""#, &format!(r#""{BYSTANDER}""#)).into_bytes()
        };
        let seeds = http_seeds().into_iter().chain(http_seeds().into_iter().map(prying));
        seeds.map(|seed| parts::join([own(), seed])).collect()
    },
};

fn contains(bytes: &[u8], text: &str) -> bool {
    memmem::find(bytes, text.as_bytes()).is_some()
}

fn with_two_tenants(work: impl AsyncFnOnce(&Cluster) -> bool) -> bool {
    with_cluster(&[], async |cluster| {
        for tenant in ["t", BYSTANDER] {
            cluster.ask(CONTROLLER, &format!("PUT /v1/tenants/{tenant}"), "").await.unwrap();
        }
        let data = BASE64_STANDARD.encode(SECRET);
        let change = json!({"page": 0, "kind": "patch", "offset": 0, "data": data});
        let log = json!({"prev_lsn": 0, "entries": [{"lsn": 10, "changes": [change]}]});
        let append = format!("POST /v1/tenants/{BYSTANDER}/log");
        cluster.ask(SERVER, &append, log.to_string()).await.unwrap();
        work(cluster).await
    })
}

fn intrude(work: impl AsyncFnOnce(&Cluster) -> bool) -> bool {
    with_two_tenants(async |cluster| {
        let before = cluster.ask(SERVER, SHOW_BYSTANDER, "").await.unwrap();
        let is_accepted = work(cluster).await;
        cluster.assert_alive().await;
        assert_eq!(cluster.ask(SERVER, SHOW_BYSTANDER, "").await, Some(before));
        let page = cluster.ask(SERVER, READ_BYSTANDER, "").await.unwrap();
        assert!(page.starts_with(SECRET.as_bytes()));
        is_accepted
    })
}

/// Whatever comes back must be frames that a client can read. Says whether `t` gave any.
async fn converse(cluster: &Cluster, stream: &[u8]) -> bool {
    let (mut reader, mut writer) = tokio::io::split(cluster.network.dial(BINARY).unwrap());
    let token = wire::encode_request(&Request::Token(WRITER.clone()));
    let (sent, mut received) = ([&GREETING, &token[..], stream].concat(), Vec::new());
    let mut bounded = (&mut reader).take(16 << 20);
    let both = async { tokio::join!(writer.write_all(&sent), bounded.read_to_end(&mut received)) };
    _ = timeout(PATIENCE, both).await;
    assert!(!contains(&received, SECRET));
    wire::has_a_tenants_answer(received.strip_prefix(&GREETING).unwrap())
}

/// The answers that were successes, and whether all were.
async fn ask_all(cluster: &Cluster, token: &Token, input: &[u8]) -> (Vec<Bytes>, bool) {
    let mut answers = Vec::new();
    for (line, body) in parts::split(input).filter_map(parts::labelled).take(MOST_REQUESTS) {
        answers.push(match line.split_once(' ') {
            Some(("server", line)) => cluster.ask_with(token, SERVER, line, body).await,
            Some(("controller", line)) => cluster.ask_with(token, CONTROLLER, line, body).await,
            _ => None,
        });
    }
    let have_all_succeeded = answers.iter().all(Option::is_some);
    (answers.into_iter().flatten().collect(), have_all_succeeded)
}

fn http_seeds() -> Vec<Vec<u8>> {
    let (log, flush) = (("server POST /v1/tenants/t/log", LOG), "server POST /v1/tenants/t/flush");
    let settings = r#"{"layer_bytes":1000,"retention":{"positions":5}}"#;
    let attach = r#"{"tenant":"t","generation":2,"session":7,"purpose":"serve","receipts":[]}"#;
    let delete = r#"{"tenant":"t","generation":2,"session":7,"unix_ms":9,
        "change":{"delete":{"grace_ms":5}}}"#;
    let heartbeat = HEARTBEAT
        .replace(r#""server":1"#, r#""server":0"#)
        .replace(r#""generation":2"#, r#""generation":1"#);
    let subject = r#"{"tenant":"t"}"#;
    let conversations: [&[(&str, &str)]; 11] = [
        &[
            log,
            ("server GET /v1/tenants/t/pages/0?lsn=10&wait_ms=5&incarnation=1&generation=1", ""),
        ],
        &[
            ("server POST /v1/tenants/t/settings", settings),
            log,
            ("server POST /v1/tenants/t/compact?wait_ms=1000", ""),
            ("server POST /v1/tenants/t/horizon?incarnation=1", r#"{"lsn":10}"#),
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
            ("server POST /v1/internal/expect", r#"{"tenant":"t","generation":2,"session":7}"#),
            (
                "server POST /v1/internal/flush",
                r#"{"tenant":"t","generation":1,"is_being_removed":false}"#,
            ),
            (
                "server POST /v1/internal/hand-over",
                r#"{"tenant":"t","generation":1,"session":7,"id":1,"successor_id":8,
                "successor":{"tenant":"t",
                "cluster":"00000000000000000000000000000001","incarnation":1,"generation":2,
                "server":1,"address":"","url":""}}"#,
            ),
            ("server GET /v1/tenants/t/route", ""),
            ("server POST /v1/internal/prolong", r#"{"tenant":"t","generation":1,"from":5}"#),
            ("server POST /v1/internal/attach", attach),
            ("server POST /v1/internal/detach", r#"{"tenant":"t","generation":2}"#),
            ("server POST /v1/internal/warm", r#"{"tenant":"t","incarnation":1}"#),
        ],
        &[
            ("server POST /v1/internal/stop", r#"{"tenant":"t","generation":1,"session":7}"#),
            ("server POST /v1/internal/attach", &attach.replace("serve", "remove")),
            ("server POST /v1/internal/commit", delete),
            ("server POST /v1/internal/purge", r#"{"tenant":"t","generation":2}"#),
            ("server POST /v1/internal/inspect", r#"{"tenant":"t","receipts":[]}"#),
            ("server POST /v1/internal/scan", ""),
        ],
        &[
            log,
            ("controller DELETE /v1/tenants/t", ""),
            ("controller GET /v1/deleted-tenants", ""),
            ("controller POST /v1/tenants/t/undelete", "{}"),
            ("controller POST /v1/tenants/t/restore", r#"{"from":"index:newest","force":true}"#),
        ],
        &[
            ("controller POST /v1/tenants/b/branch", r#"{"parent":"t"}"#),
            ("controller POST /v1/tenants/b/reset", r#"{"parent":"t"}"#),
        ],
        &[
            ("controller DELETE /v1/tenants/t?incarnation=1", ""),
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
            ("controller POST /v1/internal/register", &REGISTER.replace(":7", ":8")),
        ],
        &[
            ("controller POST /v1/internal/heartbeat", &heartbeat),
            ("controller GET /v1/tenants", ""),
        ],
    ];
    let request = |(line, body): &(&str, &str)| parts::label(line, body.as_bytes());
    conversations.iter().map(|requests| parts::join(requests.iter().map(request))).collect()
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use tidewell_protocol::wire::Frame;

    use super::*;

    /// Client and server share one thread here, so the client runs only when the connection yields.
    #[test]
    fn a_connection_yields_its_thread_in_the_midst_of_many_small_appends() {
        const APPENDS: usize = 54;
        with_two_tenants(async |cluster| {
            let (mut stream, mut received) =
                (cluster.network.dial(BINARY).unwrap(), BytesMut::new());
            let token = wire::encode_request(&Request::Token(WRITER.clone()));
            let append = wire::encode_request(&wire::requests("t")[1]);
            stream.write_all(&GREETING).await.unwrap();
            stream.read_exact(&mut [0; GREETING.len()]).await.unwrap();
            let mut answered_at_once = async |frames: &[u8]| {
                stream.write_all(frames).await.unwrap();
                received.reserve(64 << 10);
                stream.read_buf(&mut received).await.unwrap();
                std::iter::from_fn(|| Frame::split_from(&mut received).unwrap()).count()
            };
            assert_eq!([answered_at_once(&token).await, answered_at_once(&append).await], [1, 1]);
            assert!(APPENDS * append.len() < 8 << 10, "they would not be received at once");
            // A turn has 48 steps, and one more frame may follow the last.
            let answered = answered_at_once(&append.repeat(APPENDS)).await;
            assert!((1..=49).contains(&answered), "{answered} in one turn");
            true
        });
    }
}
