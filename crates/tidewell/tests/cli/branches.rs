//! A branch's daily use, by commands.

use crate::shell::{Shell, Site};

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
