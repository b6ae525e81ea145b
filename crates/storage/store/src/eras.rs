//! Keeps apart the indexes and layers of all clusters, whether or not they are related (rule 17).
//!
//! Each new cluster begins an *era*: the generations from its first up to the next era's. An index or
//! an object of that era is stored under its plain key, followed by a dot and that cluster's id. No
//! other cluster writes such a key. What version 0.2.0 and earlier ones wrote has plain keys.
//!
//! [`EraBucket`] adds and removes the ids, so all code above it deals in plain keys. Its listings leave
//! out the keys of other clusters.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::RwLock;
use tidewell_types::{ClusterId, Generation};

use crate::bucket::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, StoredPart, UnfinishedUpload, Version,
};
use crate::payload::Payload;

/// The indexes of an era have numbers from this many times its first generation.
pub const NUMBERS_PER_GENERATION: u64 = 1000;

/// The generations that one cluster has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era {
    /// The lowest of them.
    pub first: Generation,
    /// The id that ends their keys. A cluster that version 0.2.0 made has plain keys.
    pub cluster: Option<ClusterId>,
    /// When the bucket was last restored from a backup, or else 0. It decides no key.
    pub restored_unix_ms: u64,
}

/// The eras of a cluster and of those from which it descends, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Eras(pub Vec<Era>);

impl Eras {
    /// The first generation of the last era, or 0 if there is none.
    pub fn first_generation(&self) -> Generation {
        self.0.last().map_or(Generation(0), |era| era.first)
    }

    /// The id that ends the keys of the last era.
    pub fn last_cluster(&self) -> Option<ClusterId> {
        self.0.last()?.cluster
    }

    /// The same eras for a backup, in which the keys that have no id end in that of `cluster`. So the
    /// backup has none of the keys of a cluster that version 0.2.0 made.
    #[must_use]
    pub fn without_plain_keys(mut self, cluster: ClusterId) -> Eras {
        if self.0.first().is_none_or(|era| era.first > Generation(0)) {
            self.0.insert(0, Era { first: Generation(0), cluster: None, restored_unix_ms: 0 });
        }
        self.0.iter_mut().for_each(|era| _ = era.cluster.get_or_insert(cluster));
        self
    }

    /// The key under which the bucket holds the object of this plain key.
    pub fn stored_key<'a>(&self, key: &'a str) -> Cow<'a, str> {
        let writer = || {
            let generation = generation_in(key)?;
            self.0.iter().rfind(|era| era.first <= generation)?.cluster
        };
        writer().map_or(key.into(), |cluster| format!("{key}.{cluster}").into())
    }

    /// The plain key of a stored one. `None` if another cluster has written it.
    fn plain_key(&self, mut stored: String) -> Option<String> {
        let plain = without_era(&stored);
        if generation_in(plain).is_some() {
            let length = (self.stored_key(plain) == stored).then_some(plain.len())?;
            stored.truncate(length);
        }
        Some(stored)
    }
}

/// A stored key without the id that ends it, whichever cluster's that is.
pub fn without_era(stored: &str) -> &str {
    let plain = stored.rsplit_once('.').map_or(stored, |(plain, _)| plain);
    if generation_in(stored).is_none() && generation_in(plain).is_some() { plain } else { stored }
}

/// The generation that decides the era of an index, a layer or a chunk. `None` for any other key.
fn generation_in(key: &str) -> Option<Generation> {
    let mut parts = key.split('/');
    match [parts.next()?, parts.nth(1)?, parts.next().unwrap_or_default()] {
        ["index", digits, ""] if digits.len() == 16 => {
            let number = u64::MAX - u64::from_str_radix(digits, 16).ok()?;
            Some(Generation(number / NUMBERS_PER_GENERATION))
        }
        ["objects", _, name] if parts.next().is_none() => {
            let (generation, counter) =
                name.strip_suffix(".chunk").unwrap_or(name).split_once('-')?;
            counter.parse::<u64>().ok().and(generation.parse().ok())
        }
        _ => None,
    }
}

/// A bucket as the cluster with these eras sees it.
pub(crate) struct EraBucket {
    pub(crate) whole: Arc<dyn Bucket>,
    pub(crate) eras: RwLock<Eras>,
    /// Whether a listing of objects gives every key as it is stored.
    pub(crate) lists_stored_keys: bool,
}

impl EraBucket {
    pub(crate) fn new(whole: Arc<dyn Bucket>, eras: Eras) -> EraBucket {
        EraBucket { whole, eras: eras.into(), lists_stored_keys: false }
    }

    fn stored_key<'a>(&self, key: &'a str) -> Cow<'a, str> {
        self.eras.read().stored_key(key)
    }

    fn stored_upload(&self, upload: &UnfinishedUpload) -> UnfinishedUpload {
        UnfinishedUpload { key: self.stored_key(&upload.key).into(), id: upload.id.clone() }
    }
}

#[async_trait]
impl Bucket for EraBucket {
    fn endpoint(&self) -> Option<&str> {
        self.whole.endpoint()
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure> {
        self.whole.get(&self.stored_key(key), range).await
    }

    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure> {
        self.whole.head(&self.stored_key(key)).await
    }

    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Version, Failure> {
        self.whole.put(&self.stored_key(key), payload, condition).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let stored = Vec::from_iter(keys.iter().map(|key| self.stored_key(key).into_owned()));
        match self.whole.delete(&stored).await {
            Err(Failure::NotDeleted { keys, why }) => {
                let eras = self.eras.read();
                let keys = keys.into_iter().filter_map(|key| eras.plain_key(key)).collect();
                Err(Failure::NotDeleted { keys, why })
            }
            outcome => outcome,
        }
    }

    async fn list_folders(
        &self,
        prefix: &str,
        token: Option<&str>,
    ) -> Result<(Vec<String>, Option<String>), Failure> {
        self.whole.list_folders(prefix, token).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<&str>,
        most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, Option<String>), Failure> {
        let after = after.map(|key| self.stored_key(key));
        let (page, next) = self.whole.list(prefix, after.as_deref(), token, most_keys).await?;
        if self.lists_stored_keys {
            return Ok((page, next));
        }
        let eras = self.eras.read();
        let own = |it: Listed| Some(Listed { key: eras.plain_key(it.key)?, ..it });
        Ok((page.into_iter().filter_map(own).collect(), next))
    }

    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure> {
        let upload = self.whole.begin_upload(&self.stored_key(key)).await?;
        Ok(UnfinishedUpload { key: key.to_owned(), ..upload })
    }

    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<StoredPart, Failure> {
        self.whole.put_part(&self.stored_upload(upload), part, payload).await
    }

    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        parts: &[StoredPart],
        checksum: u32,
        condition: Condition,
    ) -> Result<(), Failure> {
        self.whole.complete_upload(&self.stored_upload(upload), parts, checksum, condition).await
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure> {
        self.whole.abort_upload(&self.stored_upload(upload)).await
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
        // Callers only hand `next` back as `after`, so it keeps its stored key.
        let (page, next) = self.whole.list_uploads(prefix, after).await?;
        let eras = self.eras.read();
        let own =
            |it: UnfinishedUpload| Some(UnfinishedUpload { key: eras.plain_key(it.key)?, ..it });
        Ok((page.into_iter().filter_map(own).collect(), next))
    }

    async fn learn_to_list_uploads(
        &self,
        folder: &str,
        upload: &UnfinishedUpload,
    ) -> Result<(), Failure> {
        self.whole.learn_to_list_uploads(folder, &self.stored_upload(upload)).await
    }

    fn sign_payloads(&self) {
        self.whole.sign_payloads();
    }

    fn clock_seconds(&self) -> Option<u64> {
        self.whole.clock_seconds()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn eras() -> Eras {
        let era = |first, id| Era {
            first: Generation(first),
            cluster: Some(ClusterId(id)),
            restored_unix_ms: 0,
        };
        Eras(vec![era(10, 1), era(20, 2)])
    }

    fn index(number: u64) -> String {
        tidewell_layer::index_key(&"shop".parse().unwrap(), number)
    }

    #[test]
    fn a_key_ends_in_the_id_of_its_era_and_is_listed_with_no_other() {
        let object = |name| format!("objects/shop/1/{name}");
        let cases = [
            (index(9999), None),
            (index(10_000), Some(1)),
            (index(20_000), Some(2)),
            (object("9-0.chunk"), None),
            (object("19-7"), Some(1)),
            (object("20-7.chunk"), Some(2)),
        ];
        for (plain, writer) in cases {
            let by = |id: Option<u128>| {
                id.map_or(plain.clone(), |id| format!("{plain}.{}", ClusterId(id)))
            };
            assert_eq!(eras().stored_key(&plain), by(writer));
            for id in [None, Some(1), Some(2), Some(3)] {
                assert_eq!(eras().plain_key(by(id)), (id == writer).then(|| plain.clone()));
            }
        }
    }

    #[test]
    fn other_keys_stay_as_they_are() {
        for key in
            ["indexes/a.b", "objects/a/borrowers/30/b-1/30", "heat/a/30", "index/a/x.y", "probe"]
        {
            assert_eq!(eras().stored_key(key), key);
            assert_eq!(eras().plain_key(key.into()).as_deref(), Some(key));
        }
    }
}
