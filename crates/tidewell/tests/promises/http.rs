//! The HTTP API, asked as `curl -L -d` asks: by the controller's address, with no JSON content type.

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::redirect::Policy;
use serde_json::{Value, json};
use tidewell_local::Node;
use tokio::time::Instant;

use crate::rig::{PATIENCE, Rig, eventually};

struct Curl {
    rig: Rig,
    http: reqwest::Client,
}

impl Curl {
    async fn start(servers: u32) -> Curl {
        let http = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        Curl { rig: Rig::start(servers).await, http }
    }

    /// A cluster with the tenant `shop` on server 0, which holds the two entries of the documents.
    async fn with_shop(servers: u32) -> Curl {
        let curl = Curl::start(servers).await;
        curl.ok("PUT /v1/tenants/shop", r#"{"server": 0}"#).await;
        curl.ok("POST /v1/tenants/shop/log", FIRST).await;
        curl.ok("POST /v1/tenants/shop/log", SECOND).await;
        curl
    }

    async fn send(&self, node: Node, line: &str, body: &str) -> (u16, Vec<u8>) {
        let (method, path) = line.split_once(' ').unwrap();
        let url = self.rig.cluster.url_of(node) + path;
        let mut request = self.http.request(method.parse().unwrap(), url);
        if !body.is_empty() {
            let form = "application/x-www-form-urlencoded";
            request = request.header("content-type", form).body(body.to_owned());
        }
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.bytes().await.unwrap().into())
    }

    async fn json(&self, line: &str, body: &str) -> (u16, Value) {
        let (status, bytes) = self.send(Node::Controller, line, body).await;
        let text = String::from_utf8_lossy(&bytes);
        let not_json = |_| panic!("{line} {body:.200} gave {status}, and no JSON: {text:.200}");
        (status, serde_json::from_str(&text).unwrap_or_else(not_json))
    }

    async fn ok(&self, line: &str, body: &str) -> Value {
        let (status, answer) = self.json(line, body).await;
        assert!((200..300).contains(&status), "{line} gave {status}: {answer}");
        answer
    }

    async fn refused(&self, line: &str, body: &str, status: u16, code: &str) -> Value {
        let (given, error) = self.json(line, body).await;
        let expected = (status, Some(code));
        assert_eq!((given, error["code"].as_str()), expected, "{line} {body:.200}: {error}");
        assert_eq!(error["retryable"], [503, 429].contains(&status));
        assert!(!error["message"].as_str().unwrap().is_empty());
        error
    }

    async fn assert_page(&self, lsn: u64, start: &str) {
        let line = format!("GET /v1/tenants/shop/pages/7?lsn={lsn}");
        let mut page = start.as_bytes().to_vec();
        page.resize(8192, 0);
        assert!(self.send(Node::Controller, &line, "").await == (200, page), "{line}");
    }
}

const FIRST: &str = r#"{"prev_lsn": 0, "entries": [
    {"lsn": 10, "changes": [{"page": 7, "kind": "patch", "offset": 0, "data": "aGVsbG8="}]}]}"#;
const SECOND: &str = r#"{"prev_lsn": 10, "prev_digest": "5e860b3989cdfc32", "entries": [
    {"lsn": 20, "changes": [{"page": 7, "kind": "shift", "offset": 0, "data": "PiA="},
                            {"page": 8, "kind": "add", "offset": 16, "value": 1}]}]}"#;

#[track_caller]
fn assert_has(answer: &Value, fields: Value) {
    for (name, value) in fields.as_object().unwrap() {
        assert_eq!(&answer[name], value, "{name} in {answer}");
    }
}

#[tokio::test]
async fn a_tenant_is_created_once_shown_and_deleted() {
    let curl = Curl::start(2).await;
    curl.refused("GET /v1/tenants/shop", "", 404, "no_such_tenant").await;
    curl.ok("PUT /v1/tenants/shop", r#"{"server": 1}"#).await;
    assert_eq!(curl.rig.store().list("index/shop/").await.unwrap().len(), 2);
    let empty = json!({"server": 1, "generation": 1, "digest": "0000000000000000",
        "ingested_lsn": 0, "durable_lsn": 0, "horizon_lsn": 0});
    assert_has(&curl.ok("GET /v1/tenants/shop", "").await, empty);
    curl.assert_page(0, "").await;

    curl.ok("POST /v1/tenants/shop/log", FIRST).await;
    let again = curl.ok("PUT /v1/tenants/shop", "").await;
    assert_has(&again, json!({"server": 1, "generation": 1, "ingested_lsn": 10}));
    curl.ok("POST /v1/tenants/shop/compact", "").await;

    curl.ok("DELETE /v1/tenants/shop?purge=true", "").await;
    curl.refused("GET /v1/tenants/shop/pages/7?lsn=10", "", 404, "no_such_tenant").await;
    curl.refused("POST /v1/tenants/shop/log", FIRST, 404, "no_such_tenant").await;
    let store = curl.rig.store();
    eventually("the purge", async || store.list("objects/").await.unwrap().is_empty()).await;
}

#[tokio::test]
async fn log_is_appended_wholly_or_not_at_all_and_read_at_any_position() {
    let curl = Curl::with_shop(1).await;
    let state = json!({"ingested_lsn": 20, "digest": "b83137f028477f08"});
    for (lsn, start) in [(9, ""), (10, "hello"), (19, "hello"), (20, "> hello")] {
        curl.assert_page(lsn, start).await;
    }
    let good = json!({"page": 7, "kind": "image", "data": BASE64_STANDARD.encode([b'x'; 8192])});
    let append = |prev_lsn: u64, change: &Value| {
        let entries = json!([{"lsn": 30, "changes": [good]}, {"lsn": 40, "changes": [change]}]);
        json!({"prev_lsn": prev_lsn, "entries": entries}).to_string()
    };
    let other_history = append(20, &good).replacen('{', r#"{"prev_digest":"00000000000000ff","#, 1);
    for body in [SECOND, &append(21, &good), &other_history] {
        let conflict = curl.refused("POST /v1/tenants/shop/log", body, 409, "conflict").await;
        assert_has(&conflict, state.clone());
    }
    let unfit = [
        json!({"page": 7, "kind": "image", "data": "eA=="}),
        json!({"page": 7, "kind": "patch", "offset": 8192, "data": "eA=="}),
        json!({"page": 7, "kind": "shift", "offset": 65536, "data": "eA=="}),
        json!({"page": 7, "kind": "add", "offset": 8185, "value": 1}),
        json!({"page": 7, "kind": "patch", "offset": 0, "data": "not Base64"}),
        json!({"page": 7, "kind": "erase"}),
    ];
    for body in unfit.iter().map(|change| append(20, change)).chain(["{".into(), "".into()]) {
        curl.refused("POST /v1/tenants/shop/log", &body, 400, "invalid").await;
    }
    assert_has(&curl.ok("GET /v1/tenants/shop", "").await, state);
    curl.ok("POST /v1/tenants/shop/log", &append(20, &good)).await;
    curl.assert_page(29, "> hello").await;
    curl.assert_page(40, &"x".repeat(8192)).await;
}

#[tokio::test]
async fn an_append_of_megabytes_passes_the_redirect() {
    let curl = Curl::with_shop(1).await;
    let image = json!({"page": 7, "kind": "image", "data": BASE64_STANDARD.encode([b'x'; 8192])});
    let body = json!({"prev_lsn": 20, "entries": [{"lsn": 30, "changes": vec![image; 1000]}]});
    curl.ok("POST /v1/tenants/shop/log", &body.to_string()).await;
    curl.assert_page(30, &"x".repeat(8192)).await;
}

#[tokio::test]
async fn a_read_ahead_of_ingest_waits_five_seconds_unless_told_otherwise() {
    let curl = Curl::with_shop(1).await;
    for (query, wait_ms) in [("&wait_ms=200", 200), ("", 5000)] {
        let (line, started) =
            (format!("GET /v1/tenants/shop/pages/7?lsn=21{query}"), Instant::now());
        curl.refused(&line, "", 503, "not_yet_ingested").await;
        assert!(started.elapsed().as_millis() >= wait_ms);
    }
}

#[tokio::test]
async fn flush_compact_evict_horizon_and_migrate_answer_with_the_state() {
    let curl = Curl::with_shop(2).await;
    let post = |action| format!("POST /v1/tenants/shop/{action}");
    let unheld = r#"{"lsn": 20, "digest": "5e860b3989cdfc32"}"#;
    let conflict = curl.refused(&post("flush"), unheld, 409, "conflict").await;
    assert_has(&conflict, json!({"ingested_lsn": 20, "server": 0}));
    let saved = curl.ok(&post("flush"), r#"{"lsn": 10, "digest": "5e860b3989cdfc32"}"#).await;
    assert!(saved["durable_lsn"].as_u64().unwrap() >= 10);
    for action in ["flush", "compact", "sweep", "evict"] {
        assert_has(&curl.ok(&post(action), "").await, json!({"durable_lsn": 20}));
    }
    let layers = curl.ok("GET /v1/tenants/shop/layers", "").await;
    let layers = layers.as_array().unwrap();
    assert!(layers.iter().any(|layer| layer["kind"] == "image"));
    assert!(layers.iter().all(|layer| layer["local_bytes"] == 0));

    curl.refused(&post("horizon"), r#"{"lsn": 21}"#, 400, "invalid").await;
    for body in [r#"{"lsn": 15}"#, r#"{"lsn": 5}"#] {
        assert_has(&curl.ok(&post("horizon"), body).await, json!({"horizon_lsn": 15}));
    }
    curl.refused(&post("migrate"), r#"{"server": 9}"#, 503, "unavailable").await;
    let moved = curl.ok(&post("migrate"), r#"{"server": 1}"#).await;
    assert_has(&moved, json!({"server": 1, "generation": 2, "horizon_lsn": 15}));
    curl.refused("GET /v1/tenants/shop/pages/7?lsn=14", "", 410, "below_horizon").await;
    curl.assert_page(15, "hello").await;

    let (status, page) =
        curl.send(Node::Server(0), "GET /v1/tenants/shop/pages/7?lsn=20", "").await;
    assert!(status == 200 && page.starts_with(b"> hello"), "the old owner did not send it on");
    let at = |seconds: u64| format!("GET /v1/tenants/shop/lsn-at?unix_seconds={seconds}");
    assert_eq!(curl.ok(&at(1 << 33), "").await, json!({"lsn": 20, "generation": 2, "exact": true}));
}

#[tokio::test]
async fn entries_are_found_by_the_times_that_their_writer_gave_them() {
    let curl = Curl::start(1).await;
    curl.ok("PUT /v1/tenants/shop", "").await;
    let log = |prev_lsn: u64, times: &[Value]| {
        let change = json!({"page": 7, "kind": "add", "offset": 0, "value": 1});
        let entry = |(lsn, time)| json!({"lsn": lsn, "unix_ms": time, "changes": [change]});
        let entries = Vec::from_iter((prev_lsn + 1..).zip(times).map(entry));
        json!({"prev_lsn": prev_lsn, "entries": entries}).to_string()
    };
    let append = "POST /v1/tenants/shop/log";
    for time in [json!(-1), json!(1.5), json!("now"), json!(1_800_000_000_000_000_u64)] {
        curl.refused(append, &log(0, &[json!(5), time]), 400, "invalid").await;
    }
    curl.ok(append, &log(0, &[5000, 5001, 9000, 8000].map(Value::from))).await;

    let at = |query| format!("GET /v1/tenants/shop/lsn-at?{query}");
    for _ in ["ingested", "durable"] {
        for (query, lsn) in [("unix_ms=5000", 1), ("unix_seconds=5", 2), ("unix_ms=9000", 4)] {
            assert_has(&curl.ok(&at(query), "").await, json!({"lsn": lsn, "exact": true}));
        }
        let refusal = curl.refused(&at("unix_ms=8500"), "", 409, "conflict").await;
        assert!(refusal["message"].as_str().unwrap().contains("position 2 or position 4"));
        curl.refused(&at("unix_ms=4999"), "", 410, "below_horizon").await;
        curl.ok("POST /v1/tenants/shop/flush", "").await;
    }
    for query in ["", "unix_ms=x", "unix_ms=5000&unix_seconds=5"] {
        curl.refused(&at(query), "", 400, "invalid").await;
    }
}

#[tokio::test]
async fn the_redirect_names_the_owner_and_the_generation() {
    let curl = Curl::with_shop(1).await;
    let once = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let path = "/v1/tenants/shop/pages/7?lsn=10";
    let response = once.get(curl.rig.cluster.url() + path).send().await.unwrap();
    assert_eq!(response.status(), 307);
    let location = response.headers()["location"].to_str().unwrap();
    assert!(location.starts_with(&curl.rig.cluster.url_of(Node::Server(0))), "{location}");
    assert!(location.contains("generation=1") && location.contains("lsn=10"), "{location}");
}

#[tokio::test]
async fn a_bad_name_number_or_body_is_invalid_and_creates_nothing() {
    let curl = Curl::with_shop(1).await;
    for name in ["Shop", "-shop", "a.b", "a%2Fb", "%FF", &"a".repeat(64)] {
        for line in [format!("PUT /v1/tenants/{name}"), format!("GET /v1/tenants/{name}")] {
            curl.refused(&line, "", 400, "invalid").await;
        }
    }
    for rest in ["7", "7?lsn=-1", "7?lsn=18446744073709551616", "x?lsn=1", "7?lsn=1&wait_ms=x"] {
        curl.refused(&format!("GET /v1/tenants/shop/pages/{rest}"), "", 400, "invalid").await;
    }
    for action in ["flush", "horizon", "migrate", "settings"] {
        let line = format!("POST /v1/tenants/shop/{action}");
        curl.refused(&line, r#"{"nonsense": 1}"#, 400, "invalid").await;
    }
    curl.refused("PUT /v1/tenants/new", r#"{"server": 9}"#, 503, "unavailable").await;
    curl.refused("PUT /v1/tenants/new", "{", 400, "invalid").await;
    assert_eq!(curl.ok("GET /v1/tenants", "").await.as_array().unwrap().len(), 1);
    curl.assert_page(20, "> hello").await;
}

#[tokio::test]
async fn a_request_for_settings_without_any_keeps_the_retention() {
    let curl = Curl::start(1).await;
    let ten_years = r#"{"settings": {"retention": {"seconds": 315360000}}}"#;
    let created = curl.ok("PUT /v1/tenants/shop", ten_years).await;
    for body in ["", " \n", "[]"] {
        curl.refused("POST /v1/tenants/shop/settings", body, 400, "invalid").await;
    }
    assert_eq!(curl.ok("GET /v1/tenants/shop", "").await["settings"], created["settings"]);
}

#[tokio::test]
async fn every_process_reports_health_readiness_and_metrics() {
    let curl = Curl::start(1).await;
    for node in curl.rig.cluster.nodes() {
        for line in ["GET /healthz", "GET /readyz", "GET /metrics"] {
            assert_eq!(curl.send(node, line, "").await.0, 200, "{line} of {node}");
        }
    }
}

#[tokio::test]
async fn the_controller_serves_its_openapi_document_and_a_console() {
    let curl = Curl::start(1).await;
    let statuses = [
        curl.send(Node::Controller, "GET /openapi.json", "").await.0,
        curl.send(Node::Controller, "GET /", "").await.0,
    ];
    assert_eq!(statuses, [200, 200]);
    assert!(curl.ok("GET /openapi.json", "").await["paths"].is_object());
}

#[tokio::test]
async fn a_checked_append_that_was_garbled_is_ingested_in_no_part() {
    let (curl, append) = (Curl::start(1).await, "POST /v1/tenants/shop/log");
    curl.ok("PUT /v1/tenants/shop", "").await;
    let unseeded = FIRST.replacen('{', r#"{"end_digest": "5e860b3989cdfc32","#, 1);
    let checked = unseeded.replacen('{', r#"{"prev_digest": "0000000000000000","#, 1);
    for (sent, arrived) in [("aGVsbG8=", "aGVsbH8="), ("\"page\": 7", "\"page\": 6")] {
        curl.refused(append, &checked.replace(sent, arrived), 503, "unavailable").await;
    }
    curl.refused(append, &checked.replace("end_digest", "end_digesu"), 400, "invalid").await;
    curl.refused(append, &unseeded, 400, "invalid").await;
    assert_has(&curl.ok(append, &checked).await, json!({"ingested_lsn": 10}));
    curl.refused(append, &checked, 409, "conflict").await;
    curl.assert_page(10, "hello").await;
}

/// The garbled request is one that another sender could have meant, so no server can tell.
#[tokio::test]
#[should_panic(expected = "a garbled plain append was saved")]
async fn a_plain_append_that_was_garbled_is_not_saved() {
    let curl = Curl::start(1).await;
    curl.ok("PUT /v1/tenants/shop", "").await;
    curl.json("POST /v1/tenants/shop/log", &FIRST.replace("aGVsbG8=", "aGVsbH8=")).await;
    let state = curl.ok("POST /v1/tenants/shop/flush", "").await;
    assert!(state["durable_lsn"] == 0, "a garbled plain append was saved");
}

#[tokio::test]
async fn a_deletion_that_names_no_incarnation_and_comes_late_spares_the_next_tenant() {
    let curl = Curl::with_shop(1).await;
    // Whoever sent a delayed request has gone, so nobody acts on its answer.
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let url = curl.rig.cluster.url_of(Node::Controller) + "/v1/tenants/shop";
    for query in ["", "?force=true"] {
        curl.ok("DELETE /v1/tenants/shop", "").await;
        let next = curl.ok("PUT /v1/tenants/shop", "").await;
        let late = gone.delete(format!("{url}{query}")).send().await.unwrap();
        assert_eq!(curl.ok("GET /v1/tenants/shop", "").await["incarnation"], next["incarnation"]);

        // The request that a redirect leads to may be delayed too.
        let bound = late.headers()["location"].to_str().unwrap();
        curl.ok("DELETE /v1/tenants/shop", "").await;
        curl.ok("PUT /v1/tenants/shop", "").await;
        assert_eq!(gone.delete(bound).send().await.unwrap().status(), 409);
    }
}

#[tokio::test]
async fn a_horizon_that_names_no_incarnation_and_comes_late_spares_the_next_tenant() {
    const RAISE: &str = r#"{"lsn": 10}"#;
    let curl = Curl::with_shop(1).await;
    // Whoever sent a delayed request has gone, so nobody acts on its answer.
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let horizon = async || curl.ok("GET /v1/tenants/shop", "").await["horizon_lsn"].clone();
    let replace = async || {
        curl.ok("DELETE /v1/tenants/shop", "").await;
        curl.ok("PUT /v1/tenants/shop", "").await;
        curl.ok("POST /v1/tenants/shop/log", FIRST).await;
    };
    for node in [Node::Controller, Node::Server(0)] {
        replace().await;
        let url = curl.rig.cluster.url_of(node) + "/v1/tenants/shop/horizon";
        let late = gone.post(url).body(RAISE).send().await.unwrap();
        assert_eq!(horizon().await, 0, "a late request to {node:?} erased history");

        // The request that a redirect leads to may be delayed too.
        let bound = late.headers()["location"].to_str().unwrap();
        replace().await;
        gone.post(bound).body(RAISE).send().await.unwrap();
        assert_eq!(horizon().await, 0, "a late request to {bound} erased history");

        assert_eq!(curl.send(node, "POST /v1/tenants/shop/horizon", RAISE).await.0, 200);
        assert_eq!(horizon().await, 10);
    }
}
