//! Drops and changed pages, by commands and over HTTP, across branches and restores.

use serde_json::{Value, json};

use crate::shell::{Site, http};

#[tokio::test]
async fn pages_are_dropped_and_listed_as_changed_and_an_earlier_branch_or_restore_has_them() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let url = |path| format!("{}/v1/tenants/a/{path}", cluster.url());
    let get =
        async |path| http().get(url(path)).send().await.unwrap().json::<Value>().await.unwrap();
    let first_bytes = async |tenant| {
        let mut bytes = Vec::new();
        for page in 1..=4 {
            bytes.push(shell.bytes(&format!("get {tenant} {page}")).await[0]);
        }
        bytes
    };
    shell.text("tenant create a").await;
    // One append makes one stratum, which the branch and the restore at 10 must cut.
    let patches = [1, 2, 3, 4]
        .map(|page| json!({"page": page, "kind": "patch", "offset": 0, "data": "Bw=="}));
    let drop = json!({"page": 2, "kind": "drop", "last_page": 2});
    let entries = json!([{"lsn": 10, "changes": patches}, {"lsn": 20, "changes": [drop]}]);
    let append = http().post(url("log")).json(&json!({"prev_lsn": 0, "entries": entries}));
    let state: Value = append.send().await.unwrap().json().await.unwrap();
    assert_eq!(state["durable_lsn"], 20);
    shell.fails("append a --page 4 --drop-through 3", "below its first").await;
    shell.text("append a --page 4 --drop-through end").await;
    assert_eq!(first_bytes("a").await, [7, 0, 7, 0]);

    let changed = shell.json("tenant changed-pages a --after 10").await;
    assert_eq!((&changed["pages"], &changed["through"]), (&json!([2, 4]), &json!(21)));
    assert_eq!(get("changed-pages?after=10").await, changed);
    assert_eq!(
        shell.text("tenant changed-pages a --after 10 --through 20").await.trim(),
        "PAGE\n   2"
    );
    assert_eq!(get("changed-pages?after=10&through=9").await["code"], "invalid");

    shell.text("tenant branch a before --lsn 10").await;
    shell.text("tenant branch a between --lsn 20").await;
    shell.text("tenant restore a --lsn 10").await;
    let (news, _) = tokio::join!(
        shell.json("tenant changed-pages a --after 10 --wait 100s"),
        shell.text("append a --page 3 --drop-through 3")
    );
    assert_eq!(news["pages"], json!([3]));
    let stale =
        format!("tenant changed-pages a --after 21 --after-generation {}", changed["generation"]);
    shell.fails(&stale, "restored").await;
    for (tenant, bytes) in [("before", [7; 4]), ("between", [7, 0, 7, 7]), ("a", [7, 7, 0, 7])] {
        assert_eq!(first_bytes(tenant).await, bytes);
        shell.text(&format!("tenant compact {tenant}")).await;
        assert_eq!(first_bytes(tenant).await, bytes);
    }
}
