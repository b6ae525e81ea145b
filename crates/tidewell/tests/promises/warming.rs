//! A server fetches what is hot when a tenant is new to its disk, and at no other time.

use std::fs;

use serde_json::json;
use tidewell_emulator::Method;
use tidewell_local::Node;
use tidewell_protocol::control::{PUBLISH_HEAT_PATH, WARM_PATH};

use crate::rig::{A_MOMENT, Rig, Subject, eventually};

const FIRST: Node = Node::Server(0);

/// A tenant on the first server with two layers, both of which reads need, and many such reads.
async fn busy_shop(rig: &Rig) -> Subject {
    let mut shop = rig.create("shop", 0).await;
    shop.save(3).await;
    shop.save(3).await;
    rig.finish_writes(FIRST).await;
    for _ in 0..1000 {
        shop.tenant.read(shop.tip.lsn, &shop.author.pages()[..1]).await.unwrap();
    }
    shop
}

fn files(rig: &Rig, node: Node) -> Vec<std::path::PathBuf> {
    let list = |path: std::path::PathBuf| path.read_dir().unwrap().map(|it| it.unwrap().path());
    let files = list(rig.cluster.dir_of(node).join("layers")).flat_map(list);
    files.filter(|file| file.extension().is_none_or(|it| it != "tmp")).collect()
}

#[tokio::test]
async fn an_empty_disk_is_warmed_unasked_and_a_plain_restart_fetches_nothing() {
    let rig = Rig::start(1).await;
    let (shop, store) = (busy_shop(&rig).await, rig.store());
    eventually("a heat map", async || !store.list("heat/").await.unwrap().is_empty()).await;
    let all = files(&rig, FIRST).len();
    assert!(all >= 2);

    rig.wipe(FIRST).await;
    eventually("the prefetch", async || files(&rig, FIRST).len() == all).await;

    // Even what is hot and is not on the disk is left to the readers.
    rig.cluster.kill(FIRST).await;
    fs::remove_file(&files(&rig, FIRST)[0]).unwrap();
    store.start_log().await.unwrap();
    rig.restart(FIRST).await;
    tokio::time::sleep(A_MOMENT).await;
    let mut log = store.log().await.unwrap();
    log.retain(|it| it.method == Method::Get);
    // The layers are inline, in indexes below the head.
    let layers = shop.tenant.layers().await.unwrap();
    log.retain(|it| {
        !it.key.starts_with("index/") || layers.iter().any(|layer| layer.object == it.key)
    });
    log.retain(|it| {
        !it.key.starts_with("probe")
            && !it.key.ends_with("/.probe")
            && !it.key.starts_with("label/")
            && !it.key.starts_with("revoked/")
    });
    assert!(log.is_empty(), "{log:?}");
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_server_is_warmed_on_request_while_the_owner_goes_on_serving() {
    let rig = Rig::start(2).await;
    let (shop, second) = (busy_shop(&rig).await, Node::Server(1));
    let before = shop.state().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let body = json!({"tenant": "shop", "incarnation": before.incarnation});
    for (node, path) in [(FIRST, PUBLISH_HEAT_PATH), (second, WARM_PATH)] {
        let request = http.post(format!("{}{path}", rig.cluster.url_of(node))).json(&body);
        request.send().await.unwrap().error_for_status().unwrap();
    }
    assert_eq!(files(&rig, second).len(), files(&rig, FIRST).len());
    assert_eq!(shop.state().await.generation, before.generation);
    shop.assert_exact().await;
}
