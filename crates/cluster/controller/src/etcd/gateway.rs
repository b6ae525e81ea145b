//! The few calls that the controller makes of etcd, through the JSON gateway that every etcd has.
//!
//! Its gRPC clients need `protoc` to build. In JSON, bytes are Base64, 64-bit numbers are strings,
//! and a field that is zero, false or empty is left out.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::{DeserializeOwned, Error, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tidewell_net::{Http, HttpError, excerpt};
use tidewell_protocol::peers::{Peers, without_password};

use crate::storage::StorageError;

/// The most that etcd lets one transaction do, by default.
pub(super) const WRITES_IN_A_TRANSACTION: usize = 128;
const KEYS_IN_A_PAGE: usize = 5000;
/// For what an election waits on: a member that is frozen must be given up well within a lease.
const QUICK_LIMIT: Duration = Duration::from_secs(1);
const BULK_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Gateway {
    pub(super) members: Peers,
    pub(super) http: Http,
}

pub(super) struct Write {
    pub(super) key: String,
    /// `None` deletes the key.
    pub(super) value: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Entry {
    #[serde(deserialize_with = "text")]
    pub(super) key: String,
    #[serde(default, deserialize_with = "text")]
    pub(super) value: String,
    #[serde(default, deserialize_with = "number")]
    pub(super) lease: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    #[serde(deserialize_with = "number")]
    revision: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Page {
    header: Header,
    kvs: Vec<Entry>,
    more: bool,
}

#[derive(Deserialize)]
struct Transaction {
    #[serde(default)]
    succeeded: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "UPPERCASE")]
struct Granted {
    #[serde(deserialize_with = "number")]
    id: i64,
    #[serde(deserialize_with = "number")]
    ttl: i64,
}

#[derive(Deserialize)]
struct Renewed {
    result: Granted,
}

impl Gateway {
    /// A key, and the revision of the whole of etcd, which rises with every change.
    pub(super) async fn get(&self, key: &str) -> Result<(Option<Entry>, i64), StorageError> {
        let mut page: Page = self.call("kv/range", json!({"key": bytes(key)}), QUICK_LIMIT).await?;
        Ok((page.kvs.pop(), page.header.revision))
    }

    /// Everything in `folder`, whose name ends with a slash. It must not be written meanwhile.
    pub(super) async fn list(&self, folder: &str) -> Result<Vec<Entry>, StorageError> {
        let end = end_of(folder);
        let mut all: Vec<Entry> = Vec::new();
        loop {
            let start = all.last().map_or(folder.into(), |last| format!("{}\0", last.key));
            let range = json!({"key": bytes(&start), "range_end": end, "limit": KEYS_IN_A_PAGE});
            let Page { kvs, more, .. } = self.call("kv/range", range, BULK_LIMIT).await?;
            all.extend(kvs);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The keys in `folder` at one moment. Like every read here, it goes through a quorum.
    pub(super) async fn keys(&self, folder: &str) -> Result<Vec<String>, StorageError> {
        let range = json!({"key": bytes(folder), "range_end": end_of(folder), "keys_only": true});
        let page: Page = self.call("kv/range", range, QUICK_LIMIT).await?;
        Ok(page.kvs.into_iter().map(|entry| entry.key).collect())
    }

    /// Makes a key that lasts as long as `lease`. False if it exists.
    pub(super) async fn claim(
        &self,
        key: &str,
        value: &str,
        lease: i64,
    ) -> Result<bool, StorageError> {
        let absent = json!({"key": bytes(key), "target": "CREATE", "create_revision": "0"});
        let put = json!({"key": bytes(key), "value": bytes(value), "lease": lease.to_string()});
        self.transact(absent, vec![json!({"request_put": put})], QUICK_LIMIT).await
    }

    /// Makes `writes` if `guard` still belongs to `lease`, and says whether it does.
    pub(super) async fn write_while(
        &self,
        guard: &str,
        lease: i64,
        writes: &[Write],
        limit: Duration,
    ) -> Result<bool, StorageError> {
        let held = json!({"key": bytes(guard), "target": "LEASE", "lease": lease.to_string()});
        let request = |Write { key, value }: &Write| match value {
            Some(value) => json!({"request_put": {"key": bytes(key), "value": bytes(value)}}),
            None => json!({"request_delete_range": {"key": bytes(key)}}),
        };
        self.transact(held, writes.iter().map(request).collect(), limit.min(BULK_LIMIT)).await
    }

    pub(super) async fn grant(&self, time: Duration) -> Result<i64, StorageError> {
        let granted = self.call("lease/grant", json!({"TTL": time.as_secs()}), QUICK_LIMIT);
        granted.await.map(|granted: Granted| granted.id)
    }

    /// False if the lease has ended.
    pub(super) async fn renew(&self, lease: i64) -> Result<bool, StorageError> {
        let renewed = self.call("lease/keepalive", json!({"ID": lease.to_string()}), QUICK_LIMIT);
        renewed.await.map(|renewed: Renewed| renewed.result.ttl > 0)
    }

    pub(super) async fn revoke(&self, lease: i64) -> Result<IgnoredAny, StorageError> {
        self.call("lease/revoke", json!({"ID": lease.to_string()}), QUICK_LIMIT).await
    }

    async fn transact(
        &self,
        test: Value,
        then: Vec<Value>,
        limit: Duration,
    ) -> Result<bool, StorageError> {
        let done = self.call("kv/txn", json!({"compare": [test], "success": then}), limit);
        done.await.map(|done: Transaction| done.succeeded)
    }

    /// Asks one member, once. After a failure the next call goes to another.
    async fn call<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Value,
        limit: Duration,
    ) -> Result<T, StorageError> {
        let member = self.members.current();
        let request = self.http.post(format!("{member}/v3/{path}")).json(&body).timeout(limit);
        let text = async {
            let response = HttpError::unless_successful(self.http.send(request).await?).await?;
            Ok::<_, HttpError>(response.text().await?)
        };
        let (is_final, why) = match text.await {
            Ok(text) => match serde_json::from_str(&text) {
                Ok(answer) => return Ok(answer),
                Err(_) => (false, format!("it answered {}", excerpt(&text))),
            },
            Err(error) => (error.is_final(), error.describe()),
        };
        self.members.pass_over(member);
        // etcd answers 404 for a lease that has run out, as it does for a path that it does not serve.
        let is_final = is_final && !why.contains("lease not found");
        let why = format!("etcd at {} failed: {why}", without_password(member));
        Err(if is_final { StorageError::Refused(why) } else { StorageError::Interrupted(why) })
    }
}

/// The key after all those in `folder`. The character after '/' is '0'.
fn end_of(folder: &str) -> String {
    bytes(&format!("{}0", &folder[..folder.len() - 1]))
}

fn bytes(text: &str) -> String {
    BASE64_STANDARD.encode(text)
}

fn text<'de, D: Deserializer<'de>>(json: D) -> Result<String, D::Error> {
    let bytes = BASE64_STANDARD.decode(String::deserialize(json)?).map_err(Error::custom)?;
    String::from_utf8(bytes).map_err(Error::custom)
}

fn number<'de, D: Deserializer<'de>>(json: D) -> Result<i64, D::Error> {
    String::deserialize(json)?.parse().map_err(Error::custom)
}
