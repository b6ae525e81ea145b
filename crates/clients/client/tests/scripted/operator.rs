//! The HTTP calls: where they go, and what is retried.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::{
    ClusterQuery, CreateTenant, Duty, ErrorBody, Health, NameVersion, Precondition, RaiseHorizon,
    ServerInfo, ServerStatus, TargetQuery, TenantState, VersionQuery,
};
use tidewell_types::{ClusterId, Digest, Error, ErrorCode, Generation, Incarnation, Lsn, ServerId};

use crate::peers::{Controller, name, route, serve_http};

fn refusal(error: Error) -> Response {
    let status = StatusCode::from_u16(error.code.http_status()).unwrap();
    (status, Json(ErrorBody::from(error))).into_response()
}

fn state(generation: u64, horizon_lsn: Lsn) -> Json<TenantState> {
    Json(TenantState {
        tenant_id: Default::default(),
        tenant: name("t"),
        server: ServerId(0),
        incarnation: Incarnation(1),
        generation: Generation(generation),
        ingested_lsn: Lsn(9),
        digest: Digest(0),
        durable_lsn: Lsn(9),
        durable_digest: Digest(0),
        horizon_lsn,
        inherited_lsn: Lsn(0),
        undurable_bytes: 0,
        part_digest: None,
        throttled_by: None,
        version: 1,
        layers: 0,
        layer_bytes: 0,
        settings: Default::default(),
        source: None,
    })
}

/// The path that tells the name's version, which is `version` of the number of earlier reads.
fn versions(version: fn(u64) -> u64) -> Router {
    let reads = Arc::new(AtomicUsize::new(0));
    let read = async move || {
        let version = Some(version(reads.fetch_add(1, SeqCst) as u64));
        let precondition = Precondition { version, etag: None };
        Json(NameVersion { precondition, is_changing: false, cluster: ClusterId(1), ticket: None })
    };
    Router::new().route("/v1/tenants/t/version", get(read))
}

#[tokio::test]
async fn a_call_keeps_its_body_through_redirects_and_retries() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let counter = attempts.clone();
    let create = async move |Json(create): Json<CreateTenant>| match counter.fetch_add(1, SeqCst) {
        0 => refusal(Error::unavailable("starting")),
        1 => StatusCode::BAD_GATEWAY.into_response(),
        _ => refusal(Error::corrupt(format!("no server {}", create.server.unwrap()))),
    };
    let paths = versions(|_| 0)
        .route("/v1/tenants/t", put(async || Redirect::temporary("/leader")))
        .route("/leader", put(create));
    let controller = Controller::start(paths).await;
    let client = controller.client(ClientOptions::default());
    let create = CreateTenant { server: Some(ServerId(7)), ..Default::default() };
    let refused = client.create_tenant(&name("t"), &create).await.unwrap_err();
    assert_eq!((refused, attempts.load(SeqCst)), (Error::corrupt("no server 7"), 3));
}

#[tokio::test]
async fn a_call_to_a_server_waits_until_the_controller_lists_that_server() {
    let status = get(Json(ServerStatus::default()));
    let (url, _serving) = serve_http(Router::new().route("/v1/status", status)).await;
    let listed = ServerInfo {
        load_percent: 0,
        standbys: 0,
        profile: Default::default(),
        server: ServerId(7),
        address: String::new(),
        url,
        alive: true,
        health: Health::Well,
        duty: Duty::Serving,
        tenants: 0,
        weight: 0,
        status: ServerStatus::default(),
    };
    let listings = Arc::new(AtomicUsize::new(0));
    let list =
        async move || Json(Vec::from_iter((listings.fetch_add(1, SeqCst) >= 2).then_some(listed)));
    let controller = Controller::start(Router::new().route("/v1/servers", get(list))).await;
    controller.client(ClientOptions::default()).server_status(ServerId(7)).await.unwrap();
}

#[tokio::test]
async fn a_delete_whose_answer_was_lost_still_succeeds() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let answer = async move || match attempts.fetch_add(1, SeqCst) {
        0 => StatusCode::GATEWAY_TIMEOUT.into_response(),
        _ => refusal(Error::no_such_tenant("gone")),
    };
    let controller =
        Controller::start(versions(|reads| reads).route("/v1/tenants/t", delete(answer))).await;
    controller.set(route("t", "127.0.0.1:1", 1));
    let client = controller.client(ClientOptions::default());
    assert_eq!(client.delete_tenant(&name("t")).await, Ok(()));
    assert_eq!(client.delete_tenant(&name("t")).await, Err(Error::no_such_tenant("gone")));
}

#[tokio::test]
async fn a_token_that_expires_before_a_retry_does_not_deny_the_first_attempt() {
    let expiring = || {
        let attempts = Arc::new(AtomicUsize::new(0));
        post(async move || match attempts.fetch_add(1, SeqCst) {
            0 => StatusCode::GATEWAY_TIMEOUT.into_response(),
            _ => refusal(Error::unauthorized("the token has expired")),
        })
    };
    let expired = get(async || refusal(Error::unauthorized("the token has expired")));
    let paths =
        Router::new().route("/v1/tenants/t/horizon", expiring()).route("/v1/tenants/t", expired);
    let (owner, _serving) = serve_http(paths).await;
    let paths = versions(|reads| reads)
        .route("/v1/tenants/t/restore", expiring())
        .route("/v1/servers/0/drain", expiring());
    let controller = Controller::start(paths).await;
    controller.set(route("t", &owner, 1));
    let (client, name) = (controller.client(ClientOptions::default()), name("t"));
    // In the second round every attempt is refused, so the refusal stands.
    for code in [ErrorCode::Unavailable, ErrorCode::Unauthorized] {
        assert_eq!(client.undo_restore(&name).await.unwrap_err().code, code);
        assert_eq!(client.drain(ServerId(0)).await.unwrap_err().code, code);
        assert_eq!(client.tenant(&name).raise_horizon(Lsn(4)).await.unwrap_err().code, code);
    }
}

/// These are the answers of a controller whose restart has dropped a creation. No tombstone has
/// been written, so the creation's index may still land.
#[tokio::test]
async fn a_delete_that_never_saw_the_tenant_does_not_succeed_on_a_retry() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let answer = async move || match attempts.fetch_add(1, SeqCst) % 2 {
        0 => refusal(Error::unavailable("starting")),
        _ => refusal(Error::no_such_tenant("unknown")),
    };
    let controller =
        Controller::start(versions(|_| 0).route("/v1/tenants/t", delete(answer))).await;
    let client = controller.client(ClientOptions::default());
    let refused = Err(Error::no_such_tenant("unknown"));
    assert_eq!(client.delete_tenant(&name("t")).await, refused);
    assert_eq!(client.force_delete_tenant(&name("t")).await, refused);
}

#[tokio::test]
async fn every_attempt_at_a_delete_names_the_version_that_the_first_found() {
    let (named, mut heard) = tokio::sync::mpsc::channel(1);
    let answer = async move |Query(target): Query<VersionQuery>| {
        named.send(target.version).await.unwrap();
        StatusCode::GATEWAY_TIMEOUT
    };
    let controller =
        Controller::start(versions(|reads| 1 + reads).route("/v1/tenants/t", delete(answer))).await;
    let (client, tenant) = (controller.client(ClientOptions::default()), name("t"));
    let listen = async {
        for _ in 0..4 {
            assert_eq!(heard.recv().await.unwrap(), Some(1));
        }
    };
    tokio::select! {
        ended = client.delete_tenant(&tenant) => panic!("{ended:?}"),
        () = listen => {}
    }
}

#[tokio::test]
async fn a_call_leaves_an_owner_that_redirects_hangs_or_is_out_of_date() {
    let raise = async |Query(target): Query<TargetQuery>, Json(to): Json<RaiseHorizon>| {
        assert_eq!(
            (target.incarnation, target.generation),
            (Some(Incarnation(1)), Some(Generation(3)))
        );
        state(3, to.lsn)
    };
    let path = "/v1/tenants/t/horizon";
    let (new, _serving) = serve_http(Router::new().route(path, post(raise))).await;
    for old in [
        post(async || Redirect::temporary("http://127.0.0.1:1/")),
        post(std::future::pending::<()>),
        post(async || state(1, Lsn(0))),
    ] {
        let (old, _serving) = serve_http(Router::new().route(path, old)).await;
        let controller = Controller::start(Router::new()).await;
        let tenant = controller.client(ClientOptions::default()).tenant(&name("t"));
        controller.set(route("t", &old, 2));
        tenant.route().await.unwrap();
        controller.set(route("t", &new, 3));
        assert_eq!(tenant.raise_horizon(Lsn(4)).await, Ok(state(3, Lsn(4)).0));
    }
}

#[tokio::test]
async fn a_change_of_settings_that_loses_its_version_after_the_deadline_can_be_repeated() {
    const DEADLINE: Duration = Duration::from_secs(2);
    // The first conflict comes before the deadline, and the second after it.
    let overtaken = async || {
        tokio::time::sleep(DEADLINE * 3 / 5).await;
        refusal(Error::conflict("t has version 4, not 3"))
    };
    let paths = Router::new()
        .route("/v1/tenants/t/settings", post(overtaken))
        .route("/v1/tenants/t", get(state(1, Lsn(0))));
    let (owner, _serving) = serve_http(paths).await;
    let controller = Controller::start(Router::new()).await;
    controller.set(route("t", &owner, 1));
    let client = controller.client(ClientOptions::default()).with_deadline(DEADLINE);
    let refused = client.tenant(&name("t")).set_settings(Default::default()).await.unwrap_err();
    assert_eq!(refused.code, ErrorCode::Unavailable, "{refused}");
}

#[tokio::test]
async fn the_attempts_at_a_change_of_settings_share_one_deadline() {
    const DEADLINE: Duration = Duration::from_secs(2);
    // The second attempt would succeed within a deadline of its own.
    let attempts = Arc::new(AtomicUsize::new(0));
    let answer = async move || {
        tokio::time::sleep(DEADLINE * 3 / 4).await;
        match attempts.fetch_add(1, SeqCst) {
            0 => refusal(Error::conflict("t has version 4, not 3")),
            _ => state(1, Lsn(0)).into_response(),
        }
    };
    let paths = Router::new()
        .route("/v1/tenants/t/settings", post(answer))
        .route("/v1/tenants/t", get(state(1, Lsn(0))));
    let (owner, _serving) = serve_http(paths).await;
    let controller = Controller::start(Router::new()).await;
    controller.set(route("t", &owner, 1));
    let client = controller.client(ClientOptions::default()).with_deadline(DEADLINE);
    let refused = client.tenant(&name("t")).set_settings(Default::default()).await.unwrap_err();
    assert_eq!(refused.code, ErrorCode::Unavailable, "{refused}");
}

#[tokio::test]
async fn what_is_not_a_controller_gives_a_clear_error_and_no_verdict_on_any_tenant() {
    let refused = Client::new("localhost:7400", ClientOptions::default()).unwrap_err();
    assert_eq!(refused.code, ErrorCode::Invalid);

    let (url, _serving) = serve_http(Router::new().route("/v1/servers", get("<html>"))).await;
    let client = Client::new(&url, ClientOptions::default()).unwrap();
    assert!(client.servers().await.unwrap_err().message.contains("unexpected answer"));
    assert_eq!(client.tenant(&name("t")).state().await.unwrap_err().code, ErrorCode::Invalid);
}

#[tokio::test]
async fn a_client_with_one_url_leaves_the_frozen_leader_that_it_was_redirected_to() {
    let (frozen, _serving) = serve_http(Router::new().fallback(std::future::pending::<()>)).await;
    let attempts = Arc::new(AtomicUsize::new(0));
    let list = async move || match attempts.fetch_add(1, SeqCst) {
        0 => Redirect::temporary(&format!("{frozen}/v1/servers")).into_response(),
        _ => Json(Vec::<ServerInfo>::new()).into_response(),
    };
    let controller = Controller::start(Router::new().route("/v1/servers", get(list))).await;
    assert!(controller.client(ClientOptions::default()).servers().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_change_is_not_made_in_another_cluster_that_has_taken_the_address() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let counter = attempts.clone();
    // The second attempt reaches another cluster, in which the name has the same version.
    let answer = async move |Query(named): Query<ClusterQuery>| {
        let own = match counter.fetch_add(1, SeqCst) {
            0 => return StatusCode::GATEWAY_TIMEOUT.into_response(),
            1 => ClusterId(2),
            _ => ClusterId(1),
        };
        named.check(own).map_or_else(refusal, |()| state(1, Lsn(0)).into_response())
    };
    let paths = versions(|_| 1).route("/v1/tenants/t/restore", post(answer));
    let controller = Controller::start(paths).await;
    controller.client(ClientOptions::default()).undo_restore(&name("t")).await.unwrap();
    assert_eq!(attempts.load(SeqCst), 3, "the other cluster has made the change");
}
