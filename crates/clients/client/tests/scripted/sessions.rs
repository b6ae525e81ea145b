//! What the sessions of one client share, and how they check their routes.

use std::time::Duration;

use futures::FutureExt;
use tidewell_auth::{Claims, Keyring, Scope};
use tidewell_client::{Credentials, RouteCheck, Tenant};
use tidewell_protocol::wire::Response;
use tidewell_types::{Error, ErrorCode, Generation, Mark};

use crate::peers::{FORGED, Scene, marks, name, route, soon};

fn in_new_session(scene: &Scene) -> Tenant {
    scene.client.session(Credentials::default()).tenant(&name("t"))
}

/// Reads the marks, and returns the generation that was named and the connection that was used.
async fn ask(scene: &mut Scene, tenant: &Tenant) -> (Generation, usize) {
    let serve = async {
        let asked = scene.server.next().await;
        let generation = asked.target.generation;
        asked.answer(Response::Marks(marks(generation.0, Mark::default(), Mark::default())));
        (generation, asked.connection)
    };
    let (told, seen) = tokio::join!(tenant.marks(), serve);
    told.unwrap();
    seen
}

/// A cluster that was made anew counts its generations from the start.
#[tokio::test]
async fn sessions_share_connections_but_not_the_generations_that_they_have_seen() {
    let mut scene = Scene::new().await;
    scene.controller.set(route("t", &scene.server.address, 9));
    let first = in_new_session(&scene);
    assert_eq!(ask(&mut scene, &first).await, (Generation(9), 0));
    scene.controller.set(route("t", &scene.server.address, 1));
    let second = in_new_session(&scene);
    assert_eq!(ask(&mut scene, &second).await, (Generation(1), 0));
}

#[tokio::test]
async fn after_one_failed_check_no_session_waits_until_the_controller_is_back() {
    let mut scene = Scene::new().await;
    let first = in_new_session(&scene);
    assert_eq!(first.check_route().await, Ok(RouteCheck::Made));
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    assert_eq!(first.check_route().await, Ok(RouteCheck::Skipped));
    drop(first);
    let second = in_new_session(&scene);
    assert_eq!(second.check_route().now_or_never(), Some(Ok(RouteCheck::Skipped)));
    assert_eq!(ask(&mut scene, &second).await.0, Generation(1));

    let _old = scene.replace_server(2).await;
    scene.controller.directory.send_modify(|directory| directory.is_down = false);
    soon(async {
        while second.check_route().await != Ok(RouteCheck::Made) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert_eq!(ask(&mut scene, &second).await.0, Generation(2));
}

#[tokio::test]
async fn no_session_falls_back_on_the_route_of_a_tenant_that_is_known_to_be_deleted() {
    let scene = Scene::new().await;
    let first = in_new_session(&scene);
    first.check_route().await.unwrap();
    scene.controller.directory.send_modify(|directory| directory.routes.clear());
    assert_eq!(first.route().await.unwrap_err().code, ErrorCode::NoSuchTenant);
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let second = in_new_session(&scene).with_deadline(Duration::from_millis(100));
    assert_eq!(second.check_route().await.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn a_session_whose_token_is_rejected_leaves_the_connection_of_the_others() {
    let (mut scene, directory) = (Scene::new().await, tempfile::tempdir().unwrap());
    let keyring = Keyring::at(directory.path());
    keyring.generate().unwrap();
    scene.controller.set(route("inn", &scene.server.address, 1));
    let [good, bad] = [("t", ""), ("inn", FORGED)].map(|(tenant, suffix)| {
        let claims = Claims::lasting(Scope::Write(name(tenant)), Duration::from_secs(3600));
        let token = format!("{}{suffix}", keyring.issue(&claims).unwrap().expose());
        scene.client.session(Credentials::of(token.parse().unwrap()).unwrap()).tenant(&name(tenant))
    });
    let shared = ask(&mut scene, &good).await.1;
    let refuse = async {
        let asked = scene.server.next().await;
        assert_eq!(asked.connection, shared);
        asked.refuse(Error::unauthorized("no token"));
    };
    assert_eq!(tokio::join!(bad.marks(), refuse).0, Err(Error::unauthorized("forged")));
    assert_ne!(ask(&mut scene, &bad).await.1, shared);
    assert_eq!(ask(&mut scene, &good).await.1, shared);
}

/// The server's clock may be behind, so that the connection still has the expired token's rights.
#[tokio::test]
async fn a_forged_renewal_makes_no_request_on_the_expired_tokens_connection() {
    let (mut scene, directory) = (Scene::new().await, tempfile::tempdir().unwrap());
    let keyring = Keyring::at(directory.path());
    keyring.generate().unwrap();
    scene.controller.set(route("inn", &scene.server.address, 1));
    let client = scene.client.clone();
    let session = |tenant, expiry_unix_seconds, suffix| {
        let claims = Claims::lasting(Scope::Write(name(tenant)), Duration::ZERO);
        let token = keyring.issue(&Claims { expiry_unix_seconds, ..claims }).unwrap();
        let token = format!("{}{suffix}", token.expose()).parse().unwrap();
        client.session(Credentials::of(token).unwrap()).tenant(&name(tenant))
    };
    let neighbour = session("inn", 1 << 40, "");
    let shared = ask(&mut scene, &neighbour).await.1;
    assert_eq!(ask(&mut scene, &session("t", 1, "")).await.1, shared);

    let forger = session("t", 1 << 40, FORGED);
    tokio::select! {
        told = forger.marks() => assert_eq!(told, Err(Error::unauthorized("forged"))),
        asked = scene.server.next() => panic!("{:?} has reached the server", asked.operation),
    }
}
