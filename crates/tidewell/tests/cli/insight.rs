//! The commands by which a cluster says what it has done.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;
use tidewell_types::{Lsn, PageNo};
use tokio::time::sleep;

use crate::shell::{Shell, Site, eventually, http};

/// The tenant, the two servers and the reason of each move, oldest first.
async fn moves(shell: &Shell, flags: &str) -> Value {
    let found = shell.json(format!("tenant moves {flags}").trim_end()).await;
    let moves = found["moves"].as_array().unwrap().iter().rev();
    moves.map(|it| json!([it["tenant"], it["from"], it["to"], it["reason"]])).collect()
}

#[tokio::test]
async fn each_change_of_server_is_listed_with_its_reason() {
    let Site { shell, cluster, .. } = &Site::new(2).await;
    shell.text("tenant create shop --server 0").await;
    assert_eq!(moves(shell, "").await, json!([]));
    for line in ["tenant migrate shop --server 1", "node drain 1", "node fill 1"] {
        shell.text(line).await;
    }
    shell.text("tenant migrate shop --server 0 --force").await;
    cluster.kill(Node::Server(0)).await;
    shell.text("tenant show shop --timeout 1m").await;
    let expected = json!([
        ["shop", 0, 1, "requested"],
        ["shop", 1, 0, "drain"],
        ["shop", 0, 1, "fill"],
        ["shop", 1, 0, "forced"],
        ["shop", 0, 1, "failover_silent"],
    ]);
    assert_eq!(moves(shell, "shop --server 1").await, expected);
    assert_eq!(moves(shell, "--limit 1").await, json!([expected[4]]));
    assert_eq!(
        [moves(shell, "bank").await, moves(shell, "--server 7").await],
        [json!([]), json!([])]
    );
    assert!(shell.text("tenant moves").await.contains("failover_silent"));
}

#[tokio::test]
async fn a_tenant_that_only_makes_small_commits_is_at_the_top() {
    let Site { shell, .. } = &Site::new(1).await;
    for name in ["idle", "writer"] {
        shell.text(&format!("tenant create {name}")).await;
    }
    eventually("the writer leads", async || {
        shell.text("append writer --page 1 --add 1").await;
        let top = &shell.json("tenant top --limit 1").await["tenants"][0];
        top["tenant"] == "writer" && top["commits_per_minute"].as_u64() > Some(0)
    })
    .await;
    assert_eq!(shell.text("tenant top").await.lines().count(), 3);
    assert_eq!(shell.run("tenant top --limit 501", b"").await.status.code(), Some(2));
}

#[tokio::test]
async fn a_slow_read_is_listed_with_what_it_waited_for_and_a_slow_commit_is_counted() {
    const DELAY: Duration = Duration::from_millis(400);
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    shell.text("tenant create shop").await;
    let client = Client::new(&cluster.url(), ClientOptions::default()).unwrap();
    let tenant = client.tenant(&"shop".parse().unwrap());
    let listed = async |waited_for: &str| {
        let reads = shell.json("tenant slow-reads shop").await;
        let found = reads.as_array().unwrap().iter().find(|it| it["waited_for"] == waited_for);
        let read = found.unwrap_or_else(|| panic!("no wait for the {waited_for} in {reads}"));
        json!([read["lsn"], read["first_page"], read["pages"], read["error"]])
    };
    assert_eq!(shell.json("tenant slow-reads shop").await, json!([]));

    let uploads = store.hold(Hold::before(Method::Put, "index/")).await.unwrap();
    let release = async |hold| {
        store.wait_until_held(hold, 1).await.unwrap();
        sleep(DELAY).await;
        store.release(hold).await.unwrap();
    };
    tokio::join!(shell.text("append shop --page 7 --add 1"), release(uploads));
    let metrics = format!("{}/metrics", cluster.url_of(Node::Server(0)));
    let metrics = http().get(metrics).send().await.unwrap().text().await.unwrap();
    for line in ["tidewell_commit_seconds_bucket{le=\"0.3\"} 0", "tidewell_commit_seconds_count 1"]
    {
        assert!(metrics.lines().any(|it| it == line), "no {line} in {metrics}");
    }

    shell.text("tenant evict shop").await;
    let downloads = store.hold(Hold::before(Method::Get, "index/")).await.unwrap();
    tokio::join!(tenant.read(Lsn(1), &[PageNo(7), PageNo(9)]), release(downloads)).0.unwrap();
    assert_eq!(listed("store").await, json!([1, 7, 2, null]));

    let url = format!("{}/v1/tenants/shop/pages/5?lsn=2&wait_ms=20", cluster.url());
    for _ in 0..40 {
        http().get(&url).send().await.unwrap().error_for_status().unwrap_err();
    }
    assert_eq!(listed("log").await, json!([2, 5, 1, "not_yet_ingested"]));
    assert_eq!(shell.text("tenant slow-reads shop").await.lines().count(), 1 + 32);
}
