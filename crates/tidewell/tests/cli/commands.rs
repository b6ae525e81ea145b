//! The commands that talk to a running cluster.

use serde_json::json;
use tidewell_emulator::Control;
use tidewell_local::Node;

use crate::shell::{Site, eventually};

#[tokio::test]
async fn what_is_appended_is_read_back_at_each_position() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    assert!(shell.run("append a --page 7 --image -", &[b'.'; 8192]).await.status.success());
    shell.text("append a --page 7 --offset 1 --patch ac").await;
    shell.text("append a --page 7 --offset 2 --shift b --lsn 10").await;
    assert_eq!(shell.json("append a --page 7 --add 1").await["durable_lsn"], 11);
    let entries = br#"{"lsn": 20, "changes": [{"page": 7, "kind": "add", "offset": 0, "value": 1}]}
        {"lsn": 30, "changes": [{"page": 7, "kind": "patch", "offset": 4, "data": "IQ=="}]}"#;
    assert!(shell.run("append a --file -", entries).await.status.success());

    for (lsn, start) in [(1, "....."), (2, ".ac.."), (10, ".abc."), (19, "/abc."), (30, "0abc!")] {
        let page = shell.text(&format!("get a 7 --lsn {lsn}")).await;
        assert_eq!(page, format!("{start:.<8192}"));
    }
    assert_eq!(shell.json("get a 7").await["lsn"], 30);
    let dump = shell.text("get a 7 --hex").await;
    assert!(dump.starts_with("0000  30 61 62 63 21 2e") && dump.ends_with("*\n2000\n"), "{dump}");
}

#[tokio::test]
async fn a_read_is_explained_by_its_layers_and_where_they_were() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    shell.text("append a --page 7 --patch old --lsn 10").await;
    shell.text("tenant compact a").await;
    shell.text("append a --page 7 --shift > --lsn 20").await;
    shell.text("tenant evict a").await;

    let cold = shell.json("get a 7 --explain").await;
    let column = |name: &str| json!([cold["layers"][0][name], cold["layers"][1][name]]);
    assert_eq!(column("kind"), json!(["delta", "image"]), "{cold}");
    assert_eq!((column("end_lsn"), column("table")), (json!([20, 10]), json!(["store", "store"])));
    assert!(cold["tables_micros"].as_u64() > Some(0) && cold["records"] == 2);
    assert_eq!(cold["data"], shell.json("get a 7").await["data"]);

    let warm = shell.text("get a 7 --explain").await;
    assert!(warm.contains("memory") && !warm.contains("store"), "{warm}");
    assert!(shell.text("get a 8 --explain").await.contains("all zeros"));
    shell.text("tenant horizon a 20").await;
    shell.fails("get a 7 --lsn 10 --explain", "below_horizon").await;
}

#[tokio::test]
async fn an_entry_is_found_by_the_time_that_it_was_appended_with() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    for _ in ["appended", "repeated"] {
        shell.text("append a --page 7 --add 1 --lsn 10 --time 2020-01-01T00:00:00.250Z").await;
    }
    shell.fails("append a --page 7 --add 1 --lsn 10 --time now", "is taken").await;
    assert!(!shell.run("append a --page 7 --add 1 --time teatime", &[]).await.status.success());
    let entry = br#"{"lsn": 20, "unix_ms": 1577836800251,
        "changes": [{"page": 7, "kind": "add", "offset": 0, "value": 1}]}"#;
    assert!(shell.run("append a --file -", entry).await.status.success());
    shell.text("append a --page 7 --add 1").await;
    for (time, lsn) in [("1577836800.25", "10\n"), ("1577836800", "20\n"), ("now", "21\n")] {
        assert_eq!(shell.text(&format!("tenant lsn-at a {time}")).await, lsn);
    }
    shell.fails("tenant lsn-at a 2020-01-01T00:00:00.249Z", "below_horizon").await;
    shell.fails("tenant lsn-at a 1577836800251", "Unix seconds").await;
    shell.text("append a --page 7 --add 1 --time 2021-01-01T00:00:00Z").await;
    shell.fails("tenant lsn-at a 2022-01-01T00:00:00Z", "position 20 or position 22").await;
}

#[tokio::test]
async fn a_tenant_lives_its_whole_life_by_commands() {
    let Site { shell, cluster, .. } = &Site::new(2).await;
    let created = shell.json("tenant create a --server 1 --keep 7d").await;
    assert_eq!(created["settings"]["retention"], json!({"seconds": 7 * 24 * 3600}));
    shell.text("append a --page 7 --patch old --lsn 10").await;
    shell.text("append a --page 7 --patch new --lsn 20").await;
    assert_eq!(shell.json("tenant flush a").await["durable_lsn"], 20);
    assert_eq!(shell.text("tenant lsn-at a 2100-01-01T00:00:00Z").await, "20\n");
    assert!(shell.text("tenant retention a --keep-positions 99").await.contains("99 positions"));

    assert_eq!(shell.json("tenant horizon a 20").await["horizon_lsn"], 20);
    shell.fails("get a 7 --lsn 10", "below_horizon").await;
    for action in ["compact", "sweep", "evict"] {
        shell.text(&format!("tenant {action} a")).await;
    }
    let layers = shell.json("tenant layers a").await;
    assert!(layers.as_array().unwrap().iter().all(|layer| layer["local_bytes"] == 0));
    assert!(shell.text("tenant layers a").await.lines().any(|line| line.starts_with("image")));

    assert_eq!(shell.json("tenant migrate a --server 0").await["generation"], 2);
    assert_eq!(shell.json("tenant list").await[0]["server"], 0);
    for (filter, count) in [("a --server 0", 1), ("b", 0), ("--server 1", 0)] {
        assert_eq!(shell.text(&format!("tenant list {filter}")).await.lines().count(), 1 + count);
    }
    assert_eq!(shell.json("node list").await[0]["tenants"], 1);
    assert_eq!(shell.json("status").await["tenants"], 1);
    assert!(shell.bytes("get a 7").await.starts_with(b"new\0"));

    assert!(
        shell.text("tenant delete a").await.contains("tenant undelete a` brings it back at 20")
    );
    assert!(shell.text("tenant list --deleted").await.contains("\na "));
    assert_eq!(shell.json("tenant undelete a").await["durable_lsn"], 20);
    shell.fails("tenant restore a --from index:newest", "needs force").await;
    shell.text("tenant restore a --from index:newest --force").await;
    assert!(shell.bytes("get a 7").await.starts_with(b"new\0"));

    shell.text("tenant delete a --purge").await;
    shell.fails("tenant undelete a", "grace period").await;
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    eventually("it is purged", async || store.list("objects/a/").await.unwrap().is_empty()).await;
    shell.fails("tenant show a", "tidewell tenant list").await;
    assert_eq!(shell.json("tenant create a").await["ingested_lsn"], 0);
}

#[tokio::test]
async fn a_tenant_can_be_moved_and_deleted_while_its_owner_is_dead_or_frozen() {
    let Site { shell, cluster, .. } = &Site::new(3).await;
    shell.text("tenant create doomed --server 0").await;
    shell.text("tenant create a --server 0").await;
    shell.text("append a --page 7 --patch hello").await;
    cluster.kill(Node::Server(0)).await;
    shell.text("tenant migrate a --server 1").await;
    cluster.pause(Node::Server(1)).await.unwrap();
    shell.text("tenant migrate a --server 2").await;
    assert!(shell.bytes("get a 7").await.starts_with(b"hello\0"));

    shell.text("tenant delete doomed").await;
    let index =
        shell.text(&format!("inspect indexes/doomed --store {}", cluster.store_url())).await;
    assert!(index.contains("was deleted"), "{index}");
}

#[tokio::test]
async fn a_server_is_drained_filled_and_removed() {
    let Site { shell, .. } = &Site::new(2).await;
    shell.text("tenant create a --server 0").await;
    shell.text("append a --page 7 --patch hello").await;
    assert!(shell.text("node drain 0").await.contains("alive, drained"));
    shell.fails("tenant migrate a --server 0", "until it is filled").await;
    shell.fails("node remove 1", "no server could take").await;
    assert_eq!(shell.json("node fill server-0").await["tenants"], 1);
    for _ in 0..2 {
        assert_eq!(shell.json("node remove 0").await["removed"], true);
    }
    assert_eq!(shell.json("node list").await[0]["server"], 1);
    assert!(shell.bytes("get a 7").await.starts_with(b"hello\0"));
}

#[tokio::test]
async fn a_controller_that_lost_its_records_takes_a_tenant_over_with_its_data() {
    let Site { shell, cluster, .. } = &Site::new(2).await;
    shell.text("tenant create a --server 0").await;
    shell.text("tenant migrate a --server 1").await;
    shell.text("append a --page 7 --patch hello").await;
    cluster.wipe(Node::Controller).await.unwrap();
    cluster.start(Node::Controller).await.unwrap();
    let found = shell.json("tenant show a --timeout 2m").await;
    assert_eq!(shell.json("tenant create a").await, found);
    assert_eq!(found["incarnation"], 1);
    assert!(found["generation"].as_u64() >= Some(2), "the move's generation was lost: {found}");
    assert!(shell.bytes("get a 7").await.starts_with(b"hello\0"));
}

#[tokio::test]
async fn a_failure_is_one_line_that_says_what_to_do() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    shell.fails("get b 0", "tidewell tenant create").await;
    shell.fails("tenant migrate a --server 5", "there is no server 5").await;
    shell.fails("append a --page 0 --offset 8190 --add 1", "nothing was changed").await;
    shell.fails("tenant lsn-at a teatime", "10m ago").await;
    shell.fails("scrub", "tidewell-data/env").await;
    shell.fails("token issue admin", "how to make keys").await;
    assert_eq!(shell.json("tenant show a").await["ingested_lsn"], 0);
    cluster.kill(Node::Controller).await;
    shell.fails("tenant flush a --timeout 100ms", "tidewell up").await;
}
