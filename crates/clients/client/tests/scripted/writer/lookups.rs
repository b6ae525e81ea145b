//! A writer whose owner is gone, and whose lookups are refused or reach another cluster.

use axum::Router;
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::Route;

use super::*;
use crate::peers::{Controller, PATIENCE};

#[tokio::test]
async fn an_expired_token_is_reported_although_no_owner_is_left_to_refuse_it() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let expired = Error::unauthorized("expired");
    scene.controller.directory.send_modify(|directory| directory.refusal = Some(expired.clone()));
    drop(scene.replace_server(2).await);
    writer.append(&entry(1)).await.unwrap();
    assert_eq!(soon(writer.flush()).await, Err(expired.clone()));
    assert_eq!(scene.tenant.marks().await, Err(expired));

    scene.controller.directory.send_modify(|directory| directory.refusal = None);
    scene.server.next_work(marks(2, EMPTY, EMPTY)).await.appends(0, 1);
}

#[tokio::test]
async fn another_cluster_is_believed_only_once_it_has_most_of_the_controllers_urls() {
    let mut scene = Scene::new().await;
    let other = Controller::start(Router::new()).await;
    let [ours, theirs] = ["1", "2"].map(|digit| Some(digit.repeat(32).parse().unwrap()));
    scene.controller.set(Route { cluster: ours, ..route("t", &scene.server.address, 1) });
    other.directory.send_modify(|directory| directory.cluster = theirs);
    let urls = format!("{},{}", scene.controller.url, other.url);
    let client = Client::new(&urls, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    let tenant = client.tenant(&name("t"));
    let writer = open_at(&tenant, &mut scene.server, WriterOptions::default()).await;
    let watch = ingest(&writer, &mut scene.server, 1).await;

    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let outage = async {
        soon(other.directory.subscribe().wait_for(|directory| directory.lookups > 0))
            .await
            .unwrap();
        scene.controller.directory.send_modify(|directory| directory.is_down = false);
    };
    assert_eq!(tokio::join!(tenant.route(), outage).0.unwrap().cluster, ours);
    watch.hang_up();
    scene.server.next_work(marks(2, EMPTY, EMPTY)).await.appends(0, 1);

    scene.controller.directory.send_modify(|directory| {
        directory.cluster = theirs;
        directory.routes.clear();
    });
    assert_eq!(tenant.route().await.unwrap_err().code, ErrorCode::NoSuchTenant);
}

/// An open bug: see `journal/bugs/another-clusters-controller-stopped-a-writer.md`.
#[tokio::test]
#[should_panic(expected = "NoSuchTenant")]
async fn another_cluster_at_the_only_url_does_not_end_a_tenant() {
    let scene = Scene::new().await;
    let [ours, theirs] = ["1", "2"].map(|digit| Some(digit.repeat(32).parse().unwrap()));
    scene.controller.set(Route { cluster: ours, ..route("t", &scene.server.address, 1) });
    let client = Client::new(&scene.controller.url, ClientOptions::default()).unwrap();
    let tenant = client.with_deadline(PATIENCE).tenant(&name("t"));
    assert_eq!(tenant.route().await.ok().map(|route| route.cluster), Some(ours));
    scene.controller.directory.send_modify(|directory| {
        directory.cluster = theirs;
        directory.routes.clear();
    });
    assert_eq!(tenant.route().await.unwrap_err().code, ErrorCode::Unavailable);
}
