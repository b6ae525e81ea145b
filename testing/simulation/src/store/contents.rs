//! What the bucket holds, what each request does to it, and what must hold after every one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewell_index::{NamedObject, RootSummary, keys, summarize_chunk, summarize_root};
use tidewell_store::{Condition, Failure, Listed, StoredPart, UnfinishedUpload, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::sequence::{IndexSequence, parse_index_key};
use crate::model;
use crate::tally::{count, demand, fail, trace, witness};
use crate::world::{self, Life};

/// Keys with their objects' bytes.
pub type Backup = Vec<(String, Bytes)>;

#[derive(Clone)]
pub struct Object {
    pub version: Version,
    pub body: Bytes,
    /// By the store's clock.
    pub modified_seconds: u64,
    /// The true time since which the key has had an object.
    created_at: u64,
}

#[derive(Default)]
pub struct Contents {
    objects: BTreeMap<String, Object>,
    pub uploads: BTreeMap<UnfinishedUpload, BTreeMap<usize, Bytes>>,
    /// How many seconds the store's clock is ahead.
    pub clock_skew: i64,
    /// How long a superseded index must be kept (rule 9).
    pub index_deletion_delay: u64,
    pub revocations_written: u64,
    uploads_begun: u64,
    sequences: BTreeMap<String, IndexSequence>,
    /// Every layer and chunk that was ever written.
    written: BTreeMap<String, Version>,
    /// Those that were asked for before they had been written.
    read_too_early: BTreeSet<String>,
    /// An uploader looks for one of these itself, if its parts have been lost.
    sent_in_parts: BTreeSet<String>,
}

impl Contents {
    pub fn get(&self, key: &str) -> Result<Object, Failure> {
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
        demand!(
            !is_index || *condition == Condition::Absent,
            "Fencing",
            "{key} may be overwritten"
        );
        let holds = match condition {
            Condition::None => true,
            Condition::Absent => stored.is_none(),
            Condition::Matches(version) => stored.is_some_and(|stored| stored.version == *version),
        };
        if !holds {
            if is_index {
                count(match stored.is_some_and(|stored| stored.body == body) {
                    true => "reached: an index write refused because it had landed already",
                    false => "reached: an index write refused because another had won",
                });
            }
            return Err(Failure::ConditionFailed);
        }
        let version = self.insert(key.clone(), body.clone());
        witness(version.0.as_bytes());
        if is_index {
            self.check_index(by, &key, &body, &version);
        } else if key.starts_with(keys::OBJECTS) {
            trace!("{:?} stores {key}, {} bytes", by.host, body.len());
            let first = self.written.entry(key.clone()).or_insert_with(|| version.clone());
            demand!(*first == version, "Bucket", "{key} was written again with other bytes");
        } else if key.starts_with(keys::REVOKED) {
            trace!("{:?} stores {key}", by.host);
            count("done: revocations");
            self.revocations_written += 1;
        }
        Ok(version)
    }

    fn insert(&mut self, key: String, body: Bytes) -> Version {
        let version = Version(format!("{:016x}", xxh3_64(&body)));
        let object = Object {
            version: version.clone(),
            body,
            modified_seconds: world::wall_seconds(self.clock_skew),
            created_at: self.objects.get(&key).map_or(world::now(), |old| old.created_at),
        };
        self.objects.insert(key, object);
        version
    }

    /// The objects under `prefix`, as a backup would hold them.
    pub fn copy(&self, prefix: &str) -> Backup {
        let objects = self.objects.iter().filter(|(key, _)| key.starts_with(prefix));
        objects.map(|(key, object)| (key.clone(), object.body.clone())).collect()
    }

    /// Puts objects back behind the servers' backs, and the model's. It removes none.
    pub fn restore(&mut self, objects: Backup) {
        objects.into_iter().for_each(|(key, body)| _ = self.insert(key, body));
    }

    /// As [`Contents::restore`], but it takes out all that is under `prefix` first, and returns that.
    pub fn exchange(&mut self, prefix: &str, objects: Backup) -> Backup {
        let taken = self.copy(prefix);
        self.objects.retain(|key, _| !key.starts_with(prefix));
        self.restore(objects);
        taken
    }

    pub fn delete(&mut self, by: &Life, doomed: &[String]) {
        for key in doomed {
            trace!("{:?} deletes {key}", by.host);
            demand!(!self.is_needed(key), "Bucket", "{:?} deleted {key}, which is needed", by.host);
            if let Some((name, number)) = parse_index_key(key) {
                count("done: deletions of an index");
                let time = self.sequences[name].time_since_superseded(number);
                demand!(
                    time >= self.index_deletion_delay,
                    "Bucket",
                    "index {number} of {name} was deleted {time} ms after it had been the head"
                );
            }
            self.objects.remove(key);
        }
    }

    /// A listing that is not atomic has a `sent_at`, and misses the keys that were created since.
    pub fn list(
        &self,
        prefix: &str,
        after: &str,
        most: usize,
        sent_at: Option<u64>,
    ) -> (Vec<Listed>, bool) {
        let sent_at = sent_at.filter(|_| !model::clocks::was_suspended()).unwrap_or(u64::MAX);
        let listed = |(key, object): (&String, &Object)| {
            if object.created_at > sent_at {
                count("fault: store: a listing missed a new key");
                return None;
            }
            let bytes = object.body.len() as u64;
            Some(Listed { key: key.clone(), bytes, version: object.version.clone() })
        };
        let objects = self.objects.range(prefix.max(after).to_owned()..);
        let objects = objects.take_while(|(key, _)| key.starts_with(prefix));
        page(objects.filter(|(key, _)| key.as_str() > after).filter_map(listed), most)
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
        stored: &[StoredPart],
        checksum: u32,
        condition: &Condition,
    ) -> Result<(), Failure> {
        let parts = self.uploads.remove(&upload).ok_or(Failure::Missing)?;
        let part = |it: &StoredPart| it.tag.parse().ok().and_then(|at| parts.get(&at)).cloned();
        let pieces = stored.iter().map(part).collect::<Option<Vec<_>>>();
        let body = pieces
            .unwrap_or_else(|| fail("Bucket", "a completion names a part that was not sent"))
            .concat();
        verify(&body, checksum)?;
        self.put(by, upload.key, body.into(), condition).map(drop)
    }

    /// Everything that should not be in the bucket of a cluster that has been calm for a while:
    /// layers, chunks and indexes that are not needed, retired indexes whose time is over, heat maps
    /// of deleted tenants, and unfinished uploads of layers.
    pub fn garbage(&self) -> Vec<String> {
        let heads = || self.sequences.values().filter_map(IndexSequence::head);
        let living = heads().filter(|head| head.incarnation.is_some());
        let heat_maps =
            Vec::from_iter(living.map(|it| format!("heat/{}/{}", it.tenant, it.created)));
        let borrowers = Vec::from_iter(heads().flat_map(|it| &it.borrowers).map(keys::borrower));
        let is_kept = |key: &String| {
            self.is_needed(key) || heat_maps.contains(key) || borrowers.contains(key)
        };
        let unneeded = self.objects.keys().filter(|&key| !is_kept(key));
        let unfinished = self.uploads.keys().map(|upload| &upload.key);
        let expired = heads().flat_map(|head| &head.retired);
        let expired = expired.filter(|retired| retired.expires_seconds <= world::wall_seconds(0));
        let is_of_a_name =
            |key: &&String| !key.starts_with("probe") && !key.starts_with(keys::REVOKED);
        let keys = unneeded.chain(unfinished).filter(is_of_a_name).cloned();
        keys.chain(expired.map(|retired| format!("{retired:?}"))).collect()
    }

    fn is_needed(&self, key: &str) -> bool {
        let sequence = key.split('/').nth(1).and_then(|name| self.sequences.get(name));
        key.starts_with(keys::NAMES)
            || key.starts_with("label/")
            || key.starts_with("eras/")
            || sequence.is_some_and(|sequence| sequence.needs(key))
            || self.sequences.values().any(|borrower| borrower.names(key))
    }

    fn check_index(&mut self, by: &Life, key: &str, body: &[u8], version: &Version) {
        let root =
            summarize_root(body).unwrap_or_else(|why| fail("Bucket", format!("{key}: {why}")));
        let RootSummary { tenant, number, incarnation, generation, durable, horizon, .. } = &root;
        trace!(
            "{:?} writes index {number} of {tenant}: {incarnation:?}, generation {generation}, durable {durable}, horizon {horizon}",
            by.host
        );
        let name = tenant.to_string();
        demand!(parse_index_key(key) == Some((&name, *number)), "Bucket", "{key} holds {root:?}");
        demand!(self.objects.contains_key(&keys::name(tenant)), "Bucket", "{name} has no name key");
        let sequence = self.sequences.entry(name.clone()).or_default();
        if *number <= sequence.head_number() {
            return sequence.check_rewrite(&root, version);
        }
        let former_head = sequence.head().cloned();
        let named_keys = self.named_keys(key, &root);
        self.sequences.entry(name).or_default().extend(root.clone(), version.clone(), named_keys);
        model::index_written(by, former_head.as_ref(), &root);
    }

    /// The keys of the layers and chunks that the new index at `key` names. Each must be stored.
    fn named_keys(&self, key: &str, root: &RootSummary) -> BTreeSet<String> {
        let stored = |named: &NamedObject| {
            let missing = || fail("Bucket", format!("{key} names {named:?}, which is not there"));
            let object = self.objects.get(&named.key).filter(|it| named.fits(it.body.len() as u64));
            object.unwrap_or_else(missing)
        };
        let mut all_named = [&root.layers[..], &root.chunks].concat();
        for chunk in &root.chunks {
            count("reached: an index with chunks");
            let layers = summarize_chunk(&stored(chunk).body);
            all_named.extend(layers.unwrap_or_else(|why| fail("Bucket", why)));
        }
        for named in &all_named {
            let version = &stored(named).version;
            if named.key == key {
                count("done: inline layers");
            } else if let Some((name, number)) = parse_index_key(&named.key) {
                let is_original = self.sequences[name].is_original(number, version);
                demand!(is_original, "Bucket", "{key} names {named:?}, whose index was replaced");
            }
            let lender = named.key.split('/').nth(1).and_then(|name| self.sequences.get(name));
            if lender
                .and_then(IndexSequence::head)
                .is_some_and(|it| it.tenant != root.tenant && it.incarnation.is_none())
            {
                count("reached: a branch named the layers of a deleted parent");
            }
            let is_early = self.read_too_early.contains(&named.key);
            demand!(!is_early, "Bucket", "{} was asked for before its upload", named.key);
        }
        all_named.into_iter().map(|named| named.key).collect()
    }
}

/// Refuses a body that does not have the CRC-32C that it was sent with, as S3 does.
pub fn verify(body: &[u8], checksum: u32) -> Result<(), Failure> {
    if crc_fast::crc32_iscsi(body) == checksum { Ok(()) } else { Err(Failure::ChecksumMismatch) }
}

fn page<T>(mut items: impl Iterator<Item = T>, most: usize) -> (Vec<T>, bool) {
    (items.by_ref().take(most).collect(), items.next().is_some())
}
