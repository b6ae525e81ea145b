//! A branch's daily use, by commands.

use serde_json::{Value, json};
use tidewell_local::Node;

use crate::shell::{Shell, Site, eventually, http};

/// The first byte of page 1, which counts the tenant's appends.
async fn count(shell: &Shell, tenant: &str) -> u8 {
    shell.bytes(&format!("get {tenant} 1")).await[0]
}

#[tokio::test]
async fn a_reset_gives_a_branch_its_parents_newest_state_and_keeps_its_tokens_and_settings() {
    let site @ Site { shell, .. } = &Site::secure(2).await;
    shell.text("tenant create shop --server 0").await;
    shell.text("append shop --page 1 --add 1").await;
    let before = shell.json("tenant branch shop preview --server 1").await;
    shell.text("tenant limits preview --reads-per-second 5000").await;
    shell.text("append preview --page 1 --add 10").await;
    shell.text("tenant branch preview child").await;
    shell.text("append shop --page 1 --add 1").await;
    let key = site.cluster.keys().unwrap().keyring.signing_key();
    let token = shell
        .text(&format!("token issue read preview --dir {}", key.parent().unwrap().display()))
        .await;
    let mut user = Shell(shell.0.clone());
    user.0.retain(|(name, _)| name != "TIDEWELL_TOKEN_FILE");
    user.0.push(("TIDEWELL_TOKEN".into(), token.trim().into()));
    assert_eq!(count(&user, "preview").await, 11);
    user.fails("tenant reset preview", "admin").await;

    let after = shell.json("tenant reset preview").await;
    assert_eq!(after["tenant_id"], before["tenant_id"]);
    assert_eq!(after["source"]["lsn"], 2);
    assert_eq!(after["settings"]["limits"]["reads_per_second"], 5000);
    assert_eq!(count(&user, "preview").await, 2);

    // Nothing that the branch or its own branch needs goes with the parent.
    shell.text("tenant delete shop --purge").await;
    shell.text("tenant sweep preview").await;
    for (tenant, expected) in [("preview", 2), ("child", 11)] {
        shell.text(&format!("tenant evict {tenant}")).await;
        assert_eq!(count(shell, tenant).await, expected);
    }
    shell.text("tenant delete preview").await;
    let kept = &shell.json("tenant list --deleted").await[0]["retired"];
    shell.text(&format!("tenant undelete preview --index {}", kept[0]["index"])).await;
    assert_eq!(count(&user, "preview").await, 11);
}

#[tokio::test]
async fn a_reset_takes_no_stranger_for_the_parent_unless_it_is_named() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create shop").await;
    shell.text("append shop --page 1 --add 1").await;
    shell.text("tenant branch shop preview").await;
    shell.fails("tenant reset shop", "not a branch").await;
    shell.fails("tenant reset preview --parent preview", "another name").await;
    shell.fails("tenant reset missing", "no tenant missing").await;
    shell.text("tenant delete shop").await;
    shell.fails("tenant reset preview", "no tenant shop").await;
    shell.text("tenant create shop").await;
    shell.text("append shop --page 1 --add 7").await;
    shell.fails("tenant reset preview", "has been replaced").await;
    assert_eq!(count(shell, "preview").await, 1);
    // The refused reset has left no branch that is still being made.
    shell.text("tenant sweep shop").await;
    shell.text("tenant reset preview --parent shop").await;
    assert_eq!(count(shell, "preview").await, 7);
}

#[tokio::test]
async fn a_branch_expires_after_its_controller_has_lost_its_records_and_can_be_undeleted() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let expiry = async |line: &str| shell.json(line).await["settings"]["expires_unix_ms"].clone();
    shell.text("tenant create shop").await;
    shell.text("append shop --page 1 --add 1").await;
    assert!(expiry("tenant branch shop brief --expires 1h").await.is_u64());
    assert!(expiry("tenant reset brief").await.is_u64());
    assert_eq!(expiry("tenant branch brief child").await, Value::Null);
    shell.text("tenant branch shop later --expires 1h").await;
    shell.text("append brief --page 1 --add 1").await;
    shell.text("tenant expiry brief 5s").await;
    cluster.wipe(Node::Controller).await.unwrap();
    cluster.start(Node::Controller).await.unwrap();
    cluster.wait_ready(Node::Controller).await.unwrap();

    eventually("the branch expires", async || {
        String::from_utf8_lossy(&shell.run("tenant list --deleted", b"").await.stdout)
            .contains("brief")
    })
    .await;
    assert_eq!([count(shell, "later").await, count(shell, "child").await], [1, 1]);
    assert_eq!(expiry("tenant undelete brief").await, Value::Null);
    assert_eq!(count(shell, "brief").await, 2);
    assert_eq!(expiry("tenant expiry later never").await, Value::Null);
}

#[tokio::test]
async fn only_a_branch_expires_and_only_in_the_future() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let url = |path| format!("{}/v1/tenants/{path}", cluster.url());
    shell.text("tenant create shop").await;
    shell.text("tenant branch shop preview").await;
    shell.fails("tenant expiry shop 1h", "only a branch").await;
    for bad in ["soon", "0s", "2001-01-31T12:00:00Z", "99999999999999years"] {
        let output = shell.run(&format!("tenant expiry preview {bad}"), b"").await;
        assert_eq!(output.status.code(), Some(2), "{bad}");
    }
    // Seconds in place of milliseconds would delete the branch at once.
    let in_seconds = json!({"expires_unix_ms": 4_000_000_000_u64});
    let configure = http().post(url("preview/settings")).json(&in_seconds);
    let create = http().put(url("new")).json(&json!({"settings": {"expires_unix_ms": u64::MAX}}));
    for request in [configure, create] {
        assert_eq!(request.send().await.unwrap().status(), 400);
    }
}

#[tokio::test]
async fn a_name_is_deleted_seventy_times_and_its_first_tenant_can_still_be_undeleted() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create shop").await;
    for _ in 0..70 {
        shell.text("append shop --page 1 --add 1").await;
        shell.text("tenant branch shop preview").await;
        shell.text("tenant delete preview").await;
    }
    let kept = &shell.json("tenant list --deleted").await[0]["retired"];
    assert_eq!(kept.as_array().unwrap().len(), 70);
    shell.text(&format!("tenant undelete preview --index {}", kept[0]["index"])).await;
    assert_eq!(count(shell, "preview").await, 1);
}
