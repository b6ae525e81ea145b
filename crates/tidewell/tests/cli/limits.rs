//! Limits and usage, by commands and over HTTP.

use serde_json::{Value, json};

use crate::shell::{Site, http};

#[tokio::test]
async fn limits_are_set_one_by_one_and_bad_ones_change_nothing() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let url = |path| format!("{}/v1/tenants/a/{path}", cluster.url());
    shell.text("tenant create a --stored-bytes 1").await;
    let shown =
        shell.text("tenant limits a --reads-per-second 50 --log-bytes-per-second 5MB").await;
    assert!(shown.contains("50 reads/s, 5.00 MB/s of log, 1 B stored"), "{shown}");
    for bad in
        ["reads-per-second=0", "reads-per-second=5MB", "stored-bytes=-1", "stored-bytes=99EB"]
    {
        let output = shell.run(&format!("tenant limits a --{bad}"), b"").await;
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("`none` for no limit"), "{bad}");
    }
    for bad in
        [json!({"stored_bytes": 0}), json!({"stored_bytes": -1}), json!({"size": 1}), json!(7)]
    {
        let answer = http().post(url("settings")).json(&json!({"limits": bad})).send().await;
        assert_eq!(answer.unwrap().status(), 400, "{bad}");
    }
    let limits =
        json!({"reads_per_second": 50, "log_bytes_per_second": 5_000_000, "stored_bytes": 1});
    assert_eq!(shell.json("tenant retention a --keep 60d").await["settings"]["limits"], limits);

    shell.text("append a --page 1 --add 1").await;
    shell.fails("append a --page 1 --add 1", "limit stored_bytes of 1").await;
    let entry = json!({"lsn": 2, "changes": [{"page": 1, "kind": "add", "offset": 0, "value": 1}]});
    let append = http().post(url("log")).json(&json!({"prev_lsn": 1, "entries": [entry]}));
    let answer = append.send().await.unwrap();
    assert_eq!(answer.status(), 507);
    assert_eq!(answer.json::<Value>().await.unwrap()["retryable"], false);
    let most = u64::MAX;
    shell
        .text(&format!("tenant limits a --stored-bytes {most} --log-bytes-per-second {most}"))
        .await;
    shell.text("append a --page 1 --add 1").await;
    let state = shell.json("tenant limits a --stored-bytes none").await;
    assert_eq!(state["settings"]["limits"]["stored_bytes"], Value::Null);
    assert_eq!(shell.bytes("get a 1").await[0], 2);
}

#[tokio::test]
async fn a_full_tenant_takes_a_commands_drop() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a --stored-bytes 1").await;
    shell.text("append a --page 1 --add 1").await;
    shell.fails("append a --page 1 --add 1", "limit stored_bytes of 1").await;
    shell.text("append a --page 0 --drop-through end").await;
    assert_eq!(shell.bytes("get a 1").await[0], 0);
}

#[tokio::test]
async fn usage_lasts_through_a_restore_and_an_undelete_and_a_new_tenant_counts_from_zero() {
    let Site { shell, cluster, .. } = &Site::new(1).await;
    let reads =
        async |name| shell.json(&format!("tenant usage {name}")).await["saved"]["reads"].clone();
    shell.text("tenant create a").await;
    shell.text("append a --page 1 --add 1").await;
    shell.text("append a --page 2 --add 1").await;
    shell.bytes("get a 1").await;
    assert_eq!(shell.json("tenant usage --save").await["tenants"][0]["saved"]["reads"], 1);
    shell.text("tenant branch a b").await;
    let sizes = async |name| {
        let usage = shell.json(&format!("tenant usage {name}")).await;
        ["stored_bytes", "own_bytes"].map(|field| usage[field].as_u64().unwrap())
    };
    let [stored, own] = sizes("a").await;
    assert_eq!([own, stored, 0], [stored, sizes("b").await[0], sizes("b").await[1]]);
    shell.text("append b --page 3 --add 1").await;
    let [grown, own] = sizes("b").await;
    assert!(own > 0 && grown == stored + own, "{stored} {grown} {own}");
    shell.bytes("get a 1").await;
    shell.text("tenant restore a --lsn 1").await;
    assert_eq!([reads("a").await, reads("b").await], [2, 0]);
    shell.bytes("get a 1").await;
    shell.text("tenant delete a").await;
    shell.fails("tenant usage a", "tenant list").await;
    shell.text("tenant undelete a").await;
    assert_eq!(reads("a").await, 3);
    shell.text("tenant delete a").await;
    shell.text("tenant create a").await;
    assert_eq!(reads("a").await, 0);
    assert_eq!(shell.text("tenant usage").await.lines().count(), 3);
    let bad = http().get(format!("{}/v1/usage?after=NO!", cluster.url())).send().await;
    assert_eq!(bad.unwrap().status(), 400);
}
