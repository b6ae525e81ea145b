//! The commands by which a cluster says what it has done.

use serde_json::{Value, json};
use tidewell_local::Node;

use crate::shell::{Shell, Site, eventually};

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
