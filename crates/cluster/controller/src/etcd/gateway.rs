//! The few calls that the controller makes of etcd, through the JSON gateway that every etcd has.
//!
//! Its gRPC clients need `protoc` to build. In JSON, bytes are Base64, 64-bit numbers are strings,
//! and a field that is zero, false or empty is left out.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::{DeserializeOwned, Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};
use tidewell_net::{Http, HttpError, excerpt};
use tidewell_protocol::peers::{Peers, without_password};

use crate::storage::StorageError;

/// The most that etcd lets one transaction do, by default.
const WRITES_IN_A_TRANSACTION: usize = 128;
/// etcd takes 1.5 MB in a request. A revocation has up to 350 KB, and a tombstone's record 80 KB.
const BYTES_IN_A_TRANSACTION: usize = 1 << 20;
const KEYS_IN_A_PAGE: usize = 5000;
/// For what an election waits on: a member that is frozen must be given up well within a lease.
pub(super) const QUICK_LIMIT: Duration = Duration::from_secs(1);
const BULK_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Gateway {
    pub(super) members: Peers,
    pub(super) http: Http,
}

/// One change in a transaction.
#[derive(Serialize)]
pub(super) struct Write(Value);

impl Write {
    pub(super) fn put(key: impl AsRef<[u8]>, value: Vec<u8>) -> Write {
        Write(json!({"request_put": {"key": bytes(key), "value": bytes(value)}}))
    }

    /// The key lasts as long as `lease`.
    pub(super) fn put_with_lease(key: &str, value: impl AsRef<[u8]>, lease: i64) -> Write {
        let put = json!({"key": bytes(key), "value": bytes(value), "lease": lease.to_string()});
        Write(json!({"request_put": put}))
    }

    pub(super) fn delete(key: impl AsRef<[u8]>) -> Write {
        Write(json!({"request_delete_range": {"key": bytes(key)}}))
    }

    /// Divides `writes` into runs that each fit in one transaction.
    pub(super) fn batches(mut writes: &[Write]) -> impl Iterator<Item = &[Write]> {
        std::iter::from_fn(move || {
            let mut bytes = 0;
            let fitting = writes.iter().take(WRITES_IN_A_TRANSACTION).take_while(|write| {
                bytes += write.0["request_put"]["value"].as_str().map_or(0, str::len);
                bytes <= BYTES_IN_A_TRANSACTION
            });
            writes.split_off(..fitting.count().max(1))
        })
    }
}

/// What a transaction demands of one key.
#[derive(Serialize)]
pub(super) struct Condition(Value);

impl Condition {
    pub(super) fn has_lease(key: &str, lease: i64) -> Condition {
        Condition(json!({"key": bytes(key), "target": "LEASE", "lease": lease.to_string()}))
    }

    /// The key's last write has this revision. That of a missing key is 0.
    pub(super) fn written_in(key: &str, revision: i64) -> Condition {
        Condition(json!({"key": bytes(key), "target": "MOD", "mod_revision": revision.to_string()}))
    }
}

/// A key and its value, which may be any bytes if they are damaged.
#[derive(Deserialize)]
pub(super) struct Entry {
    #[serde(deserialize_with = "base64")]
    pub(super) key: Vec<u8>,
    #[serde(default, deserialize_with = "base64")]
    pub(super) value: Vec<u8>,
    #[serde(default, deserialize_with = "number")]
    pub(super) lease: i64,
    #[serde(default, deserialize_with = "number")]
    pub(super) mod_revision: i64,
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
    pub(super) async fn get(&self, key: &[u8]) -> Result<Option<Entry>, StorageError> {
        let mut page: Page = self.call("kv/range", json!({"key": bytes(key)}), QUICK_LIMIT).await?;
        Ok(page.kvs.pop())
    }

    /// The keys from `first` to `last` inclusive, and the revision of the whole of etcd, which rises
    /// with every change.
    pub(super) async fn span(
        &self,
        first: &str,
        last: &str,
    ) -> Result<(Vec<Entry>, i64), StorageError> {
        let range = json!({"key": bytes(first), "range_end": bytes(after(last.as_bytes()))});
        let page: Page = self.call("kv/range", range, QUICK_LIMIT).await?;
        Ok((page.kvs, page.header.revision))
    }

    /// Everything in `folder`, whose name ends with a slash. It must not be written meanwhile.
    pub(super) async fn list(&self, folder: &str) -> Result<Vec<Entry>, StorageError> {
        let end = end_of(folder);
        let mut all: Vec<Entry> = Vec::new();
        loop {
            let start = all.last().map_or(folder.into(), |last| after(&last.key));
            let range = json!({"key": bytes(&start), "range_end": end, "limit": KEYS_IN_A_PAGE});
            let Page { kvs, more, .. } = self.call("kv/range", range, BULK_LIMIT).await?;
            all.extend(kvs);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The keys in `folder` at one moment. Like every read here, it goes through a quorum.
    pub(super) async fn keys(&self, folder: &str) -> Result<Vec<Vec<u8>>, StorageError> {
        let range = json!({"key": bytes(folder), "range_end": end_of(folder), "keys_only": true});
        let page: Page = self.call("kv/range", range, QUICK_LIMIT).await?;
        Ok(page.kvs.into_iter().map(|entry| entry.key).collect())
    }

    /// Makes `writes` if all the `conditions` hold, and says whether they do.
    pub(super) async fn transact(
        &self,
        conditions: &[Condition],
        writes: &[Write],
        limit: Duration,
    ) -> Result<bool, StorageError> {
        let body = json!({"compare": conditions, "success": writes});
        let done = self.call("kv/txn", body, limit.min(BULK_LIMIT));
        done.await.map(|done: Transaction| done.succeeded)
    }

    /// A grant is a write, so it may take as long as a save.
    pub(super) async fn grant(&self, time: Duration) -> Result<i64, StorageError> {
        let granted =
            self.call("lease/grant", json!({"TTL": time.as_secs()}), time.min(BULK_LIMIT));
        let Granted { id, ttl } = granted.await?;
        if ttl > time.as_secs() as i64 {
            tracing::warn!(
                granted_seconds = ttl,
                "etcd grants no lease as short as --lease-seconds, so a takeover may take longer; \
                 its shortest is 1.5 times its --election-timeout"
            );
        }
        Ok(id)
    }

    /// False if the lease has ended.
    pub(super) async fn renew(&self, lease: i64) -> Result<bool, StorageError> {
        let renewed = self.call("lease/keepalive", json!({"ID": lease.to_string()}), QUICK_LIMIT);
        renewed.await.map(|renewed: Renewed| renewed.result.ttl > 0)
    }

    pub(super) async fn revoke(&self, lease: i64) -> Result<IgnoredAny, StorageError> {
        self.call("lease/revoke", json!({"ID": lease.to_string()}), QUICK_LIMIT).await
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
    bytes(format!("{}0", &folder[..folder.len() - 1]))
}

/// The lowest key above `key`.
fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

fn bytes(plain: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(plain)
}

fn base64<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(json)?).map_err(Error::custom)
}

fn number<'de, D: Deserializer<'de>>(json: D) -> Result<i64, D::Error> {
    String::deserialize(json)?.parse().map_err(Error::custom)
}
