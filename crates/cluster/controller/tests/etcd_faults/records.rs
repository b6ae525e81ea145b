//! Records that are damaged, or that earlier versions wrote without a checksum.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use tidewell_controller::Records;
use tidewell_types::{Generation, Revocation, RevocationId};

use crate::{Backend, campaign, records};

impl Backend {
    pub(super) async fn call(&self, path: &str, body: Value) -> Value {
        self.post(&format!("kv/{path}"), body).await
    }

    async fn put(&self, key: &str, value: &[u8]) {
        let key = BASE64_STANDARD.encode(format!("/test/{key}"));
        self.call("put", json!({"key": key, "value": BASE64_STANDARD.encode(value)})).await;
    }

    /// Flips `bits` in the byte that follows `after` in a key's value.
    async fn damage(&self, key: &str, after: &str, bits: u8) {
        let range = json!({"key": BASE64_STANDARD.encode(format!("/test/{key}"))});
        let found = self.call("range", range).await;
        let mut value = BASE64_STANDARD.decode(found["kvs"][0]["value"].as_str().unwrap()).unwrap();
        let at = str::from_utf8(&value).unwrap().find(after).unwrap() + after.len();
        value[at] ^= bits;
        self.put(key, &value).await;
    }
}

#[tokio::test]
async fn a_damaged_record_counts_as_lost_and_harms_no_other() {
    let backend = Backend::new().await;
    let mut storage = backend.open();
    campaign(&mut *storage, "leader").await;
    let id = RevocationId(7);
    let revocations = vec![Revocation::new(id, [("a".parse().unwrap(), Generation(3))].into())];
    storage.save(Records { revocations, ..records(4, 3) }).await.unwrap();
    backend.damage("tenants/t00001", r#""generation":"#, 4).await;
    backend.damage("tenants/t00002", r#""generation""#, 1).await;
    backend.damage("tenants/t00003", r#""generation":"#, 0x80).await;
    backend.damage(&format!("revoked/{id}"), r#""a":"#, 2).await;

    let revocations = storage.revocation_reader();
    revocations.read(&[]).await.expect_err("a damaged revocation lets leases be extended");
    let revocations = vec![Revocation::new(id, [].into())];
    assert_eq!(storage.load().await.unwrap(), Records { revocations, ..records(1, 3) });
    storage.save(Records { removed_revocations: vec![id], ..Records::default() }).await.unwrap();
    assert_eq!(storage.revocation_reader().read(&[]).await.unwrap().new, []);
}

#[tokio::test]
async fn records_of_earlier_versions_are_loaded_whole_and_protected_from_then_on() {
    let backend = Backend::new().await;
    let first = r#"{"life":"deleted","server":1,"generation":3,"pin":1,"former":[[0,2]]}"#;
    let with_receipt = r#"{"cluster":null,"life":"deleted","server":1,"generation":3,"pin":null,"former":[],"receipt":{"generation":3,"nonce":"00000000000000000000000000000009","attach_number":5,"number":6},"purges":0}"#;
    backend.put("tenants/a", first.as_bytes()).await;
    backend.put("tenants/b", with_receipt.as_bytes()).await;
    let expected = [("a", first), ("b", with_receipt)]
        .map(|(name, json)| (name.parse().unwrap(), serde_json::from_str(json).unwrap()));
    let mut storage = backend.open();
    campaign(&mut *storage, "leader").await;
    for _ in 0..2 {
        assert_eq!(storage.load().await.unwrap().tenants, expected);
    }
    backend.damage("tenants/b", r#""number":"#, 1).await;
    assert_eq!(storage.load().await.unwrap().tenants, expected[..1]);
}

#[tokio::test]
async fn the_keys_of_a_cluster_with_a_longer_prefix_are_left_alone() {
    let backend = Backend::new().await;
    let keys = ["tenants/leader", "tenants/leader.term", "tenants/servers/1", "revoked/tenants/a"];
    for key in keys {
        backend.put(key, b"{}").await;
    }
    let mut storage = backend.open();
    campaign(&mut *storage, "leader").await;
    assert_eq!(storage.load().await.unwrap(), Records::default());
    assert_eq!(storage.revocation_reader().read(&[]).await.unwrap().new, []);
    for key in keys {
        let range = json!({"key": BASE64_STANDARD.encode(format!("/test/{key}"))});
        assert_eq!(backend.call("range", range).await["count"], "1", "{key}");
    }
}
