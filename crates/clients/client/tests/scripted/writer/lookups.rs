//! A writer whose owner is gone, and whose lookups are refused or reach another cluster.

use std::time::Duration;

use axum::Router;
use tidewell_client::{Client, ClientOptions};
use tidewell_protocol::http::Route;
use tidewell_types::ClusterId;

use super::*;
use crate::peers::{Controller, PATIENCE};

fn two_clusters() -> [ClusterId; 2] {
    ["1", "2"].map(|digit| digit.repeat(32).parse().unwrap())
}

/// Gives the controller's address to a cluster that has at most one tenant.
fn hand_over(controller: &Controller, cluster: ClusterId, route: Option<Route>) {
    controller.directory.send_modify(|directory| {
        directory.cluster = Some(cluster);
        directory.routes =
            route.into_iter().map(|it| (it.tenant.clone(), Route { cluster, ..it })).collect();
    });
}

/// Returns once the controller has had many more lookups, and fails if `call` ends before that.
async fn goes_on_asking(controller: &Controller, call: impl Future<Output: std::fmt::Debug>) {
    let mut directory = controller.directory.subscribe();
    let enough = directory.borrow().lookups + 8;
    tokio::select! {
        outcome = call => panic!("it ended with {outcome:?}"),
        _ = soon(directory.wait_for(|directory| directory.lookups >= enough)) => {}
    }
}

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
    let [ours, theirs] = two_clusters();
    scene.controller.set(Route { cluster: ours, ..route("t", &scene.server.address, 1) });
    other.directory.send_modify(|directory| directory.cluster = Some(theirs));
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
        directory.cluster = Some(theirs);
        directory.routes.clear();
    });
    assert_eq!(client.route(&name("t")).await.unwrap_err().code, ErrorCode::NoSuchTenant);
    goes_on_asking(&other, tenant.route()).await;
}

#[tokio::test]
async fn another_cluster_at_the_only_url_does_not_end_a_tenant() {
    for namesake in [None, Some(route("t", "127.0.0.1:1", 9))] {
        let (mut scene, [ours, theirs]) = (Scene::new().await, two_clusters());
        hand_over(&scene.controller, ours, Some(route("t", &scene.server.address, 1)));
        let writer = open(&mut scene).await;
        let watch = ingest(&writer, &mut scene.server, 1).await;

        hand_over(&scene.controller, theirs, namesake);
        scene.server = Server::start().await;
        watch.hang_up();
        goes_on_asking(&scene.controller, writer.flush()).await;
        let hasty = scene.tenant.with_deadline(Duration::from_millis(200));
        assert_eq!(hasty.route().await.unwrap_err().code, ErrorCode::Unavailable);

        hand_over(&scene.controller, ours, Some(route("t", &scene.server.address, 2)));
        scene.server.next_work(marks(2, EMPTY, EMPTY)).await.appends(0, 1);

        hand_over(&scene.controller, ours, None);
        assert_eq!(scene.tenant.route().await.unwrap_err().code, ErrorCode::NoSuchTenant);
    }
}

#[tokio::test]
async fn a_client_without_handles_leaves_its_cluster_once_no_url_leads_there() {
    let (first, second) = (Controller::start(Router::new()), Controller::start(Router::new()));
    let (first, second, [ours, theirs]) = (first.await, second.await, two_clusters());
    hand_over(&first, ours, Some(route("t", "127.0.0.1:1", 1)));
    hand_over(&second, ours, Some(route("t", "127.0.0.1:1", 1)));
    let urls = format!("{},{}", first.url, second.url);
    let client = Client::new(&urls, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    let cluster = async || client.route(&name("t")).await.unwrap().cluster;
    assert_eq!(cluster().await, ours);
    hand_over(&first, theirs, Some(route("t", "127.0.0.1:1", 1)));
    assert_eq!(cluster().await, ours);
    second.directory.send_modify(|directory| directory.is_down = true);
    assert_eq!(cluster().await, theirs);
}
