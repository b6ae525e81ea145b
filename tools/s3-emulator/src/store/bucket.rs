//! A sorted map of keys in memory, over one file for each key.
//!
//! A file is named by the hash of its key, since keys may be longer than file names and `a` may
//! exist beside `a/b`. The hash also picks a subdirectory and a lock.
//!
//! Whoever holds a key's lock sees its file and its entry in the map agree, which is what makes a
//! conditional write atomic. A change enters the feed while the map is locked for writing, so the
//! feed has the order in which changes became visible. Locks are taken in that order: key, map, feed.
//!
//! No object is read, and no write is confirmed, before its name is synced. A server that reads its
//! own index back takes its commit for durable.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard, RwLock};
use xxhash_rust::xxh3::xxh3_128;

use super::durability::{Durability, sync_path};
use super::feed::Feed;
use super::file::{DRAFT_EXTENSION, Draft, FileError, Meta, Object};
use super::listing::{KeyEntry, KeyMap, ListQuery, Listing, list};
use crate::forged::ForgedLayer;

const SHARDS: usize = 256;
/// Removing a file larger than this takes long enough to do it outside the key's lock.
const SLOW_TO_FREE_BYTES: u64 = 256 << 10;

/// What must be true of a key for a write to it to happen.
#[derive(Debug, Default)]
pub enum Condition {
    #[default]
    Always,
    Absent,
    Present,
    HasEtag(String),
}

/// What a put must respect, and who asks for it.
#[derive(Debug, Default)]
pub struct PutRules {
    pub condition: Condition,
    pub max_total_bytes: Option<u64>,
    pub access_key: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum PutError {
    #[error("the condition does not hold")]
    ConditionFailed,
    #[error("the object to replace does not exist")]
    NothingToReplace,
    #[error("the store would outgrow max_mb")]
    Full,
    #[error(transparent)]
    File(#[from] FileError),
}

pub struct Bucket {
    dir: PathBuf,
    key_locks: [Mutex<Shard>; SHARDS],
    map: RwLock<KeyMap>,
    bytes: AtomicU64,
    outgrew_limit: AtomicBool,
    drafts_made: AtomicU64,
    /// Rises only while the map is locked for writing.
    keys_created: AtomicU64,
    feed: Arc<Feed>,
    durability: Arc<dyn Durability>,
}

struct Shard {
    /// Whether a sync of its directory failed after a file was renamed into it.
    owes_sync: bool,
}

impl Bucket {
    pub fn open(
        dir: PathBuf,
        feed: Arc<Feed>,
        durability: Arc<dyn Durability>,
    ) -> Result<Self, FileError> {
        let mut metas = Vec::new();
        for shard in 0..SHARDS {
            let shard_dir = dir.join(format!("{shard:02x}"));
            fs::create_dir_all(&shard_dir).map_err(FileError::at(&shard_dir))?;
            for entry in fs::read_dir(&shard_dir).map_err(FileError::at(&shard_dir))? {
                let path = entry.map_err(FileError::at(&shard_dir))?.path();
                if path.extension().is_some_and(|extension| extension == DRAFT_EXTENSION) {
                    fs::remove_file(&path).map_err(FileError::at(&path))?;
                } else {
                    metas.push(Arc::new(Meta::load(&path).map_err(FileError::at(&path))?));
                }
            }
        }
        let entry = |meta: Arc<Meta>| (meta.key.clone(), KeyEntry { meta, ordinal: 0 });
        let bucket = Self {
            dir,
            key_locks: [const { Mutex::new(Shard { owes_sync: false }) }; SHARDS],
            bytes: AtomicU64::new(metas.iter().map(|meta| meta.size).sum()),
            map: RwLock::new(metas.into_iter().map(entry).collect()),
            outgrew_limit: AtomicBool::new(false),
            drafts_made: AtomicU64::new(0),
            keys_created: AtomicU64::new(0),
            feed,
            durability,
        };
        // The last process may have been killed between a rename and its sync.
        (0..SHARDS).try_for_each(|shard| bucket.sync_shard(shard))?;
        sync_path(&*bucket.durability, &bucket.dir)?;
        Ok(bucket)
    }

    pub fn object_count(&self) -> u64 {
        self.map.read().len() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn outgrew_limit(&self) -> bool {
        self.outgrew_limit.load(Relaxed)
    }

    /// How many keys have been created since the bucket was opened.
    pub fn keys_created(&self) -> u64 {
        self.keys_created.load(Relaxed)
    }

    pub fn list(&self, query: &ListQuery) -> Listing {
        list(&self.map.read(), query)
    }

    pub fn head(&self, key: &str) -> Option<Arc<Meta>> {
        self.map.read().get(key).map(|entry| entry.meta.clone())
    }

    pub fn get(&self, key: &str) -> Result<Option<Object>, FileError> {
        let (path, _key_lock) = self.lock(key)?;
        self.head(key).map(|meta| Object::open(path, meta)).transpose()
    }

    pub fn draft(&self, key: &str) -> Result<Draft, FileError> {
        let serial = self.drafts_made.fetch_add(1, Relaxed);
        let (path, _) = self.locate(key);
        Draft::create(key, path.with_extension(format!("{serial}.{DRAFT_EXTENSION}")))
    }

    pub fn put(&self, draft: Draft, rules: &PutRules) -> Result<Arc<Meta>, PutError> {
        let sealed = draft.seal(&*self.durability)?;
        let meta = sealed.meta.clone();
        let (path, mut key_lock) = self.lock(&meta.key)?;
        let old = self.head(&meta.key);
        rules.condition.check(old.as_deref())?;
        let old_size = old.map_or(0, |old| old.stored_bytes());
        if rules.max_total_bytes.is_some_and(|most| self.bytes() - old_size + meta.size > most) {
            self.outgrew_limit.store(true, Relaxed);
            return Err(PutError::Full);
        }
        let _freed_last = (old_size > SLOW_TO_FREE_BYTES).then(|| File::open(&path));
        let object = sealed.publish(path)?;
        // The map must follow the file even if this fails.
        let synced = self.sync_shard(self.locate(&meta.key).1);
        key_lock.owes_sync = synced.is_err();

        let mut map = self.map.write();
        self.feed.record_put(&object, rules.access_key.as_deref());
        let ordinal = match map.get(&meta.key) {
            Some(overwritten) => overwritten.ordinal,
            None => self.keys_created.fetch_add(1, Relaxed) + 1,
        };
        map.insert(meta.key.clone(), KeyEntry { meta: meta.clone(), ordinal });
        self.bytes.fetch_add(meta.size.wrapping_sub(old_size), Relaxed);
        drop((map, key_lock));
        synced?;
        Ok(meta)
    }

    /// Adds an object that has no file, unless its key is taken. The feed does not show that.
    pub fn put_forged(&self, key: &str, layer: ForgedLayer) {
        let (key, size, etag) = (Arc::<str>::from(key), layer.size(), "forged".into());
        let (crc32c, forged) = (None, Some(layer));
        let meta = Meta { key: key.clone(), size, etag, modified_unix_s: 0, crc32c, forged };
        self.map.write().entry(key).or_insert(KeyEntry { meta: Arc::new(meta), ordinal: 0 });
    }

    /// Deletes the objects for good, with one sync for each directory.
    pub fn delete_all(&self, keys: &[String], access_key: Option<&str>) -> Result<(), FileError> {
        keys.iter().try_for_each(|key| self.delete(key, access_key).map(drop))?;
        let shards = BTreeSet::from_iter(keys.iter().map(|key| self.locate(key).1));
        shards.into_iter().try_for_each(|shard| self.sync_shard(shard))
    }

    /// Says whether there was such an object. A power cut may bring it back.
    pub fn delete(&self, key: &str, access_key: Option<&str>) -> Result<bool, FileError> {
        let (path, key_lock) = self.lock(key)?;
        let Some(old) = self.head(key) else { return Ok(false) };
        let _freed_last = (old.size > SLOW_TO_FREE_BYTES).then(|| File::open(&path));
        if old.forged.is_none() {
            fs::remove_file(&path).map_err(FileError::at(&path))?;
        }

        let mut map = self.map.write();
        self.feed.record_delete(&old, access_key);
        map.remove(key);
        self.bytes.fetch_sub(old.stored_bytes(), Relaxed);
        drop((map, key_lock));
        Ok(true)
    }

    fn locate(&self, key: &str) -> (PathBuf, usize) {
        let hash = xxh3_128(key.as_bytes());
        let shard = hash as usize % SHARDS;
        (self.dir.join(format!("{shard:02x}/{hash:032x}")), shard)
    }

    fn lock(&self, key: &str) -> Result<(PathBuf, MutexGuard<'_, Shard>), FileError> {
        let (path, shard) = self.locate(key);
        let mut lock = self.key_locks[shard].lock();
        if lock.owes_sync {
            self.sync_shard(shard)?;
            lock.owes_sync = false;
        }
        Ok((path, lock))
    }

    fn sync_shard(&self, shard: usize) -> Result<(), FileError> {
        let directory = self.dir.join(format!("{shard:02x}"));
        self.durability.sync_directory(&directory).map_err(FileError::at(&directory))
    }
}

impl Condition {
    fn check(&self, current: Option<&Meta>) -> Result<(), PutError> {
        match (self, current) {
            (Self::Always, _) | (Self::Absent, None) | (Self::Present, Some(_)) => Ok(()),
            (Self::HasEtag(etag), Some(current)) if *etag == current.etag => Ok(()),
            (_, Some(_)) => Err(PutError::ConditionFailed),
            (_, None) => Err(PutError::NothingToReplace),
        }
    }
}
