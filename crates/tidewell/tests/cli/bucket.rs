//! `tidewell scrub` and `tidewell inspect`, with nothing running but the store.

use std::fs;

use serde_json::json;
use tidewell_emulator::Control;
use tidewell_local::Node;

use crate::shell::Site;

const STORE: &str = "--store s3://tidewell";

/// A store that holds tenant `a`, and the key of its one layer.
async fn store_alone() -> (Site, Control, String) {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    site.shell.text("append a --page 7 --offset 3 --patch hello --lsn 10").await;
    // The layer is inline. A scrub has no receipts, so it misses a layer only if a later index names it.
    site.shell.text("tenant horizon a 5").await;
    let layer = site.shell.json("tenant layers a").await[0]["object"].as_str().unwrap().to_owned();
    site.cluster.kill(Node::Server(0)).await;
    site.cluster.kill(Node::Controller).await;
    let store = Control::new(&site.cluster.url_of(Node::Emulator)).unwrap();
    (site, store, layer)
}

#[tokio::test]
async fn a_scrub_of_a_mistyped_prefix_fails() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text(&format!("scrub {STORE}")).await;
    shell.fails(&format!("scrub {STORE}/typo"), "no cluster has used").await;
}

#[tokio::test]
async fn a_scrub_passes_orphans_and_fails_on_damage() {
    let (Site { shell, cluster, .. }, store, layer) = &store_alone().await;
    let key = &cluster.stored_key(layer);
    store.put(&cluster.stored_key("objects/a/1/0-77"), "stray").await.unwrap();
    let report = shell.json(&format!("scrub --deep {STORE}")).await;
    assert_eq!((&report["layers"], &report["orphans"][0]["bytes"]), (&json!(1), &json!(5)));

    let mut bytes = store.get(key).await.unwrap().unwrap().to_vec();
    bytes[12] ^= 1;
    store.put(key, bytes).await.unwrap();
    shell.text(&format!("scrub {STORE}")).await;
    assert!(shell.fails(&format!("scrub --deep {STORE}"), "damaged: 1").await.contains(layer));
    shell.fails(&format!("inspect {layer} {STORE}"), "inline layer").await;
    shell.fails(&format!("inspect objects/a/1/0-77 {STORE}"), "neither a whole layer").await;

    store.delete(key).await.unwrap();
    assert!(shell.fails(&format!("scrub {STORE}"), "damaged: 1").await.contains(layer));
}

#[tokio::test]
async fn a_layer_and_an_index_are_inspected_in_a_bucket_and_as_files() {
    let (Site { shell, dir, cluster, .. }, store, layer) = &store_alone().await;
    let file = dir.path().join("copy");
    let inspect_both = async |key: &str| {
        fs::write(&file, store.get(&cluster.stored_key(key)).await.unwrap().unwrap()).unwrap();
        let in_bucket = shell.json(&format!("inspect --versions {key} {STORE}")).await;
        [in_bucket, shell.json(&format!("inspect --versions {}", file.display())).await]
    };
    for answer in inspect_both(layer).await {
        let expected = json!([{"page": 7, "lsn": 10, "change": "patch 5 bytes at 3"}]);
        assert_eq!(answer["versions"], expected);
    }
    for object in
        [format!("index/a {STORE}"), format!("indexes/a {STORE}"), file.display().to_string()]
    {
        let answer = shell.json(&format!("inspect {object}")).await;
        assert_eq!(answer["durable"]["lsn"], 10);
        assert!(answer["layers"].to_string().contains(layer));
    }
    let root = shell.json(&format!("inspect {}", file.display())).await;
    let layer_bytes = root["layers"][0]["bytes"].as_u64().unwrap() as usize;
    fs::write(&file, &fs::read(&file).unwrap()[..layer_bytes]).unwrap();
    let alone = shell.json(&format!("inspect --versions {}", file.display())).await;
    assert_eq!(alone["versions"][0]["page"], 7);
    shell.fails(&format!("inspect indexes/b {STORE}"), "has no index").await;
    shell.fails("inspect indexes/a", "give --store").await;
}

#[tokio::test]
async fn an_object_that_is_garbled_on_its_way_is_not_called_damaged() {
    let (Site { shell, cluster, .. }, store, layer) = &store_alone().await;
    let faults = tidewell_emulator::Faults { corrupt: 1.0, ..Default::default() };
    store.set_faults(&faults).await.unwrap();
    shell.fails(&format!("inspect {layer} {STORE}"), "keeps arriving damaged").await;
    store.set_faults(&Default::default()).await.unwrap();
    store.put(&cluster.stored_key(layer), "rotten").await.unwrap();
    shell.fails(&format!("inspect {layer} {STORE}"), "is neither").await;
}
