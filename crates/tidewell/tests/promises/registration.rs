//! A server whose registration is not answered.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use axum::http::{HeaderMap, StatusCode, Uri};
use bytes::Bytes;
use tidewell_local::Node;
use tidewell_protocol::control::REGISTER_PATH;
use tokio::net::TcpListener;

use crate::rig::Rig;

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
