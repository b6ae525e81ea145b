//! What a test's bucket holds, and what each request does to it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewell_store::{Condition, Eras, Failure, Listed, StoredPart, UnfinishedUpload, Version};
use tidewell_types::TenantName;

use crate::index::{NamedObject, Retired, summarize_chunk, summarize_root};
use crate::keys;
use crate::label::{ERAS, Fields, decode_eras};

/// Small, so that tests reach a second page.
const PAGE: usize = 100;

#[derive(Default)]
pub(super) struct Contents {
    pub(super) objects: BTreeMap<String, (Version, Bytes)>,
    pub(super) uploads: BTreeMap<UnfinishedUpload, BTreeMap<usize, Bytes>>,
    /// Keys that a deletion is refused for.
    pub(super) locked: BTreeSet<String>,
    /// When each object that a PUT made was written, by the store's clock.
    pub(super) modified: BTreeMap<String, u64>,
    /// The version of each object that has rotted, and the checksum that it was written with.
    pub(super) rotten: BTreeMap<String, (Version, u32)>,
    writes: u64,
    /// Once this is set, every write is followed by a search for dangling objects.
    pub(super) ever_dangling: Option<BTreeSet<String>>,
}

impl Contents {
    pub(super) fn put(
        &mut self,
        key: String,
        body: Bytes,
        condition: &Condition,
    ) -> Result<Version, Failure> {
        let stored = self.objects.get(&key).map(|(version, _)| version);
        match condition {
            Condition::Absent if stored.is_some() => return Err(Failure::ConditionFailed),
            Condition::Matches(version) if stored != Some(version) => {
                return Err(Failure::ConditionFailed);
            }
            _ => {}
        }
        self.writes += 1;
        let (version, is_index) =
            (Version(self.writes.to_string()), key.starts_with(keys::INDEXES));
        self.objects.insert(key, (version.clone(), body));
        if is_index {
            self.audit();
        }
        Ok(version)
    }

    /// Returns the keys that are locked.
    pub(super) fn delete(&mut self, keys: Vec<String>) -> Vec<String> {
        let (locked, free): (Vec<_>, _) = keys.into_iter().partition(|it| self.locked.contains(it));
        free.iter().for_each(|key| drop(self.objects.remove(key)));
        self.audit();
        locked
    }

    pub(super) fn list(
        &self,
        prefix: &str,
        after: Option<String>,
        most_keys: Option<usize>,
        is_shown: impl Fn(&str) -> bool,
    ) -> (Vec<Listed>, Option<String>) {
        let objects = self.objects.range(after.clone().unwrap_or_else(|| prefix.to_owned())..);
        let objects = objects.filter(|(key, _)| Some(*key) != after.as_ref() && is_shown(key));
        let objects = objects.take_while(|(key, _)| key.starts_with(prefix));
        let objects = objects.map(|(key, (version, body))| Listed {
            key: key.clone(),
            bytes: body.len() as u64,
            version: version.clone(),
        });
        let (objects, last) = page(objects, most_keys.unwrap_or(PAGE).min(PAGE));
        (objects, last.map(|object| object.key))
    }

    pub(super) fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> (Vec<UnfinishedUpload>, Option<UnfinishedUpload>) {
        page(
            self.uploads.keys().filter(|u| u.key.starts_with(prefix) && Some(*u) > after).cloned(),
            PAGE,
        )
    }

    pub(super) fn begin_upload(&mut self, key: String) -> UnfinishedUpload {
        self.writes += 1;
        let upload = UnfinishedUpload { key, id: self.writes.to_string() };
        self.uploads.insert(upload.clone(), BTreeMap::new());
        upload
    }

    pub(super) fn complete_upload(
        &mut self,
        upload: UnfinishedUpload,
        parts: &[StoredPart],
        expected: Option<u32>,
        condition: &Condition,
    ) -> Result<(), Failure> {
        let held = self.uploads.remove(&upload).ok_or(Failure::Missing)?;
        let part = |it: &StoredPart| it.tag.parse().ok().and_then(|at| held.get(&at)).cloned();
        let pieces = parts.iter().map(part).collect::<Option<Vec<_>>>();
        let body = pieces.ok_or_else(|| Failure::Denied("no such part".into()))?.concat();
        verify(&body, expected)?;
        self.put(upload.key, body.into(), condition).map(drop)
    }

    /// The eras in the newest record, or in the newest manifest of a backup.
    pub(super) fn eras(&self) -> Eras {
        let first_under = |prefix: &str| {
            let first = self.objects.range(prefix.to_owned()..).next();
            first.filter(|(key, _)| key.starts_with(prefix)).map(|(_, (_, body))| body)
        };
        let manifest =
            || first_under(keys::MANIFESTS).filter(|_| first_under(keys::NAMES).is_none());
        let text = first_under(ERAS).or_else(manifest);
        text.and_then(|body| decode_eras(&Fields::verify(body).ok()?).ok()).unwrap_or_default()
    }

    /// `key` itself if there is such an object, and else with the ending of its era.
    pub(super) fn stored_key(&self, key: &str) -> String {
        if self.objects.contains_key(key) { key.into() } else { self.eras().stored_key(key).into() }
    }

    /// The name and the number of an index, unless its key is another cluster's.
    pub(super) fn own_index(&self, stored: &str) -> Option<(TenantName, u64)> {
        let plain = keys::without_era(stored);
        keys::parse_index(plain).filter(|_| self.eras().stored_key(plain) == stored)
    }

    /// Every object that a readable head reaches, directly or through a retired index.
    pub(super) fn reached(&self) -> Vec<NamedObject> {
        let mut reached = Vec::new();
        let mut from = keys::INDEXES.to_owned();
        while let Some((key, _)) =
            self.objects.range(from..).next().filter(|(key, _)| key.starts_with(keys::INDEXES))
        {
            let Some((tenant, _)) = self.own_index(key) else {
                from = format!("{key}\0");
                continue;
            };
            for retired in self.reach_from(key, &mut reached) {
                let key = keys::index(&tenant, retired.number);
                self.reach_from(&key, &mut reached);
                // An inline layer of no bytes fits an index object of any size.
                reached.push(NamedObject {
                    key,
                    bytes: 0,
                    inline: Some(String::new()),
                    layer: None,
                });
            }
            from = keys::indexes_of(&tenant) + "~";
        }
        reached.into_iter().map(|it| NamedObject { key: self.stored_key(&it.key), ..it }).collect()
    }

    /// Adds what the index at `key` names to `reached`, and returns its retired indexes.
    fn reach_from(&self, key: &str, reached: &mut Vec<NamedObject>) -> Vec<Retired> {
        let get = |key: &str| self.objects.get(&self.stored_key(key));
        let Some(Ok(root)) = get(key).map(|(_, body)| summarize_root(body)) else {
            return Vec::new();
        };
        let chunks = root.chunks.iter().filter_map(|chunk| get(&chunk.key));
        reached.extend(chunks.filter_map(|(_, body)| summarize_chunk(body).ok()).flatten());
        reached.extend(root.chunks.into_iter().chain(root.layers));
        root.retired
    }

    pub(super) fn dangling(&self) -> BTreeSet<String> {
        let is_there = |named: &NamedObject| {
            self.objects.get(&named.key).is_some_and(|(_, body)| named.fits(body.len() as u64))
        };
        self.reached().into_iter().filter(|named| !is_there(named)).map(|named| named.key).collect()
    }

    fn audit(&mut self) {
        if let Some(mut ever) = self.ever_dangling.take() {
            ever.extend(self.dangling());
            self.ever_dangling = Some(ever);
        }
    }
}

/// Refuses `body` if a checksum is expected, and the body has another.
pub(super) fn verify(body: &[u8], expected: Option<u32>) -> Result<(), Failure> {
    match expected {
        Some(expected) if tidewell_layer::checksum(body) != expected => {
            Err(Failure::ChecksumMismatch)
        }
        _ => Ok(()),
    }
}

/// A page, and its last item if more follow.
fn page<T: Clone>(mut items: impl Iterator<Item = T>, most: usize) -> (Vec<T>, Option<T>) {
    let page: Vec<_> = items.by_ref().take(most).collect();
    let last = items.next().and(page.last().cloned());
    (page, last)
}
