//! What the bucket holds, what each request does to it, and what must hold after every one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewell_index::{
    Condition, Failure, Listed, NamedObject, Receipt, UnfinishedUpload, Version, keys,
    summarize_chunk, summarize_root,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::model;
use crate::tally::{count, demand, fail, trace, witness};
use crate::world::{self, Life};

#[derive(Default)]
pub struct Contents {
    objects: BTreeMap<String, (Version, Bytes)>,
    pub uploads: BTreeMap<UnfinishedUpload, BTreeMap<usize, Bytes>>,
    /// When each index was written, by the store's clock.
    pub modified: BTreeMap<String, u64>,
    /// How many seconds that clock is ahead.
    pub clock_skew: i64,
    uploads_begun: u64,
    /// For each index, the keys that it needs.
    needed: BTreeMap<String, BTreeSet<String>>,
    /// Every layer and chunk that was ever written.
    written: BTreeMap<String, Version>,
    /// Those that were asked for before they had been written.
    read_too_early: BTreeSet<String>,
    /// An uploader looks for one of these itself, if its parts have been lost.
    sent_in_parts: BTreeSet<String>,
}

impl Contents {
    pub fn get(&self, key: &str) -> Result<(Version, Bytes), Failure> {
        self.objects.get(key).cloned().ok_or(Failure::Missing)
    }

    /// A layer is read from memory until it is uploaded, so no fault of a disk sends its reader here.
    /// Only the end of its attachment does, and then no index may come to name it.
    pub fn note_read(&mut self, key: &str) {
        let may_be_there = self.written.contains_key(key) || self.sent_in_parts.contains(key);
        if key.starts_with(keys::OBJECTS) && !may_be_there {
            self.read_too_early.insert(key.to_owned());
        }
    }

    /// As in S3, equal bytes have equal versions.
    pub fn put(
        &mut self,
        by: &Life,
        key: String,
        body: Bytes,
        condition: &Condition,
    ) -> Result<Version, Failure> {
        let (stored, is_index) = (self.objects.get(&key), key.starts_with(keys::INDEXES));
        let holds = match condition {
            Condition::None => true,
            Condition::Absent => stored.is_none(),
            Condition::Matches(version) => stored.is_some_and(|stored| stored.0 == *version),
        };
        if !holds {
            if is_index {
                count(match stored.is_some_and(|stored| stored.1 == body) {
                    true => "reached: an index write refused because it had landed already",
                    false => "reached: an index write refused because another had won",
                });
            }
            return Err(Failure::ConditionFailed);
        }
        let version = Version(format!("{:016x}", xxh3_64(&body)));
        witness(version.0.as_bytes());
        if is_index {
            self.check_index(by, &key, &body);
            self.modified.insert(key.clone(), world::wall_seconds(self.clock_skew));
        } else if key.starts_with(keys::OBJECTS) {
            trace!("{:?} stores {key}, {} bytes", by.host, body.len());
            let first = self.written.entry(key.clone()).or_insert_with(|| version.clone());
            demand!(*first == version, "Bucket", "{key} was written again with other bytes");
        }
        self.objects.insert(key, (version.clone(), body));
        Ok(version)
    }

    /// The objects under `prefix`, as a backup would hold them.
    pub fn copy(&self, prefix: &str) -> Vec<(String, Bytes)> {
        let objects = self.objects.iter().filter(|(key, _)| key.starts_with(prefix));
        objects.map(|(key, (_, body))| (key.clone(), body.clone())).collect()
    }

    /// Puts objects back behind the servers' backs, and the model's.
    pub fn restore(&mut self, objects: Vec<(String, Bytes)>) {
        for (key, body) in objects {
            self.objects.insert(key, (Version(format!("{:016x}", xxh3_64(&body))), body));
        }
    }

    /// As [`Contents::restore`], but it takes out all that is under `prefix` first, and returns that.
    pub fn exchange(
        &mut self,
        prefix: &str,
        objects: Vec<(String, Bytes)>,
    ) -> Vec<(String, Bytes)> {
        let taken = self.copy(prefix);
        self.objects.retain(|key, _| !key.starts_with(prefix));
        self.restore(objects);
        taken
    }

    pub fn delete(&mut self, by: &Life, doomed: &[String]) {
        for key in doomed {
            trace!("{:?} deletes {key}", by.host);
            let is_needed = self.needed.contains_key(key) || self.is_named(key);
            demand!(!is_needed, "Bucket", "{:?} deleted {key}, which is needed", by.host);
            self.objects.remove(key);
        }
    }

    pub fn list(&self, prefix: &str, after: &str, most: usize) -> (Vec<Listed>, bool) {
        let objects = self.objects.range(prefix.to_owned()..);
        let objects = objects.take_while(|(key, _)| key.starts_with(prefix));
        let objects = objects.filter(|(key, _)| key.as_str() > after);
        page(
            objects.map(|(key, (_, body))| Listed { key: key.clone(), bytes: body.len() as u64 }),
            most,
        )
    }

    pub fn list_uploads(
        &self,
        prefix: &str,
        after: Option<UnfinishedUpload>,
        most: usize,
    ) -> (Vec<UnfinishedUpload>, bool) {
        let is_listed =
            |it: &&UnfinishedUpload| it.key.starts_with(prefix) && Some(*it) > after.as_ref();
        page(self.uploads.keys().filter(is_listed).cloned(), most)
    }

    pub fn begin_upload(&mut self, key: String) -> UnfinishedUpload {
        if key.starts_with(keys::OBJECTS) {
            count("reached: a multipart upload");
        }
        self.sent_in_parts.insert(key.clone());
        self.uploads_begun += 1;
        let upload = UnfinishedUpload { key, id: self.uploads_begun.to_string() };
        self.uploads.insert(upload.clone(), BTreeMap::new());
        upload
    }

    pub fn complete_upload(
        &mut self,
        by: &Life,
        upload: UnfinishedUpload,
        receipts: &[Receipt],
        checksum: u32,
    ) -> Result<(), Failure> {
        let parts = self.uploads.remove(&upload).ok_or(Failure::Missing)?;
        let part = |it: &Receipt| it.tag.parse().ok().and_then(|at| parts.get(&at)).cloned();
        let pieces = receipts.iter().map(part).collect::<Option<Vec<_>>>();
        let body = pieces.unwrap_or_else(|| fail("Bucket", "a receipt is for no part")).concat();
        verify(&body, checksum)?;
        self.put(by, upload.key, body.into(), &Condition::None).map(drop)
    }

    /// Layers and chunks that no index needs, and unfinished uploads of layers.
    pub fn orphans(&self) -> Vec<String> {
        let unnamed = self.objects.keys().filter(|key| !self.is_named(key));
        let unfinished = self.uploads.keys().map(|upload| &upload.key);
        unnamed.chain(unfinished).filter(|key| key.starts_with(keys::OBJECTS)).cloned().collect()
    }

    fn is_named(&self, key: &str) -> bool {
        self.needed.values().any(|needed| needed.contains(key))
    }

    fn check_index(&mut self, by: &Life, key: &str, body: &[u8]) {
        let root =
            summarize_root(body).unwrap_or_else(|why| fail("Bucket", format!("{key}: {why}")));
        model::index_written(by, &root);
        let bytes_of = |NamedObject { key: object, bytes, .. }: &NamedObject| {
            let stored = self.objects.get(object).filter(|(_, body)| body.len() as u64 == *bytes);
            &stored
                .unwrap_or_else(|| {
                    fail("Bucket", format!("{key} names {object}, which is not there"))
                })
                .1
        };
        let mut named = root.layers;
        for chunk in root.chunks {
            count("reached: an index with chunks");
            named.extend(
                summarize_chunk(bytes_of(&chunk)).unwrap_or_else(|why| fail("Bucket", why)),
            );
            named.push(chunk);
        }
        named.iter().for_each(|object| _ = bytes_of(object));
        if let Some(early) = named.iter().find(|it| self.read_too_early.contains(&it.key)) {
            fail("Bucket", format!("{} was asked for before its upload", early.key));
        }
        self.needed.insert(key.to_owned(), named.into_iter().map(|object| object.key).collect());
    }
}

/// Refuses a body that does not have the CRC-32C that it was sent with, as S3 does.
pub fn verify(body: &[u8], checksum: u32) -> Result<(), Failure> {
    if crc_fast::crc32_iscsi(body) == checksum { Ok(()) } else { Err(Failure::ChecksumMismatch) }
}

fn page<T>(mut items: impl Iterator<Item = T>, most: usize) -> (Vec<T>, bool) {
    (items.by_ref().take(most).collect(), items.next().is_some())
}
