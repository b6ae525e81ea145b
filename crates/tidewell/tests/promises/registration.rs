//! A server whose registration is not answered, or is refused.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use axum::Json;
use axum::http::{HeaderMap, StatusCode, Uri};
use bytes::Bytes;
use serde_json::Value;
use tidewell_auth::serving::with_crcs;
use tidewell_local::Node;
use tidewell_protocol::control::REGISTER_PATH;
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig};

#[tokio::test]
async fn a_restart_takes_one_generation_however_many_answers_to_its_registration_are_lost() {
    static REGISTRATIONS: AtomicU32 = AtomicU32::new(0);
    let rig = Rig::start(1).await;
    let tenant = rig.create("shop", 0).await.tenant;
    let before = tenant.state().await.unwrap().generation;
    rig.cluster.kill(Node::Server(0)).await;

    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, controller) = (format!("http://{}", door.local_addr().unwrap()), rig.cluster.url());
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let relay = move |uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request = http.post(format!("{controller}{uri}")).headers(headers).body(body);
        let reply = request.send().await.unwrap();
        if uri == REGISTER_PATH && REGISTRATIONS.fetch_add(1, SeqCst) < 3 {
            return Err(StatusCode::GATEWAY_TIMEOUT);
        }
        Ok((reply.status(), reply.headers().clone(), reply.bytes().await.unwrap()))
    };
    tokio::spawn(axum::serve(door, axum::Router::new().fallback(relay)).into_future());

    let _server = rig.add_server(0, &rig, &["--controller", &url]).await;
    assert_eq!(tenant.state().await.unwrap().generation.0, before.0 + 1);
    assert!(REGISTRATIONS.load(SeqCst) > 3);
}

#[tokio::test]
async fn a_server_and_a_controller_of_an_earlier_version_are_refused_by_name() {
    let rig = Rig::start(1).await;
    for (id, peer) in
        [(1, "the server runs Tidewell 0.2.0"), (2, "the controller runs Tidewell of an earlier")]
    {
        let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, controller) =
            (format!("http://{}", door.local_addr().unwrap()), rig.cluster.url());
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let relay = move |uri: Uri, Json(mut body): Json<Value>| async move {
            if id == 1 && uri == REGISTER_PATH {
                body["profile"]["version"] = "0.2.0".into();
            }
            let reply = http.post(format!("{controller}{uri}")).json(&body).send().await.unwrap();
            let mut reply: Value = reply.json().await.unwrap();
            if let Some(Value::Object(admitted)) = reply.get_mut("admitted").filter(|_| id == 2) {
                admitted.remove("version");
            }
            Json(reply)
        };
        tokio::spawn(
            axum::serve(door, with_crcs(axum::Router::new().fallback(relay))).into_future(),
        );

        let mut server = rig.add_server(id, &rig, &["--controller", &url]).await;
        let ended = timeout(PATIENCE, server.wait()).await.expect("the server has joined");
        let log =
            std::fs::read_to_string(rig.cluster.log_of(Node::Server(id)).with_extension("added"));
        assert!(!ended.unwrap().success() && log.as_ref().unwrap().contains(peer), "{log:?}");
    }
}
