//! A cache, layers whose every page is known, and checks of the directory against the extent table.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tidewell_cache::{Config, Error, LayerCache, LocalFiles, Source, Staged};
use tidewell_index::testing::{Faults, TestBucket};
use tidewell_layer::{Finished, Layer, LayerId, LayerWriter, Namespace, ObjectName, Version};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::{Generation, Lsn, PAGE_BYTES, PageNo, Record};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::sleep;

pub const LATENCY: Duration = Duration::from_millis(20);
/// A layer of this many pages is fetched whole by any read.
pub const TINY: u64 = 4;
/// One of this many is a single extent.
pub const SMALL: u64 = 100;
/// One of this many is three extents of blocks, and its table.
pub const LARGE: u64 = 2500;

pub fn faults() -> Faults {
    Faults { latency: LATENCY, ..Faults::default() }
}

/// Lets everything that is under way finish.
pub async fn settle() {
    sleep(Duration::from_secs(60)).await;
}

pub struct Rig {
    pub bucket: Arc<TestBucket>,
    pub cache: Arc<LayerCache>,
    pub config: Config,
    _directory: TempDir,
}

impl Rig {
    pub fn new() -> Rig {
        Rig::with(|_| {})
    }

    pub fn with(adjust: impl FnOnce(&mut Config)) -> Rig {
        // Some tests count reads from a device, and `/tmp` may be in memory.
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let bucket = TestBucket::new(1);
        bucket.set_faults(faults());
        let mut config = Config {
            files: LocalFiles::under(directory.path()).unwrap(),
            directory: directory.path().join("layers"),
            disk_bytes: 1 << 30,
            most_files: usize::MAX,
            cache_bytes: 64 << 20,
            buffer_bytes: 64 << 20,
            open_files: 64,
            download_parts: 1,
            seed: 1,
        };
        adjust(&mut config);
        Rig { cache: open(&config, &bucket), bucket, config, _directory: directory }
    }

    /// Forgets all but the directory and the bucket.
    pub async fn restart(&mut self) {
        settle().await;
        self.cache = open(&self.config, &self.bucket);
    }

    /// A layer that is only in the store.
    pub fn remote(&self, number: u8, pages: u64) -> Arc<Layer> {
        let Finished { layer, rest, .. } = build(number, pages);
        self.bucket.plant(&layer.object.to_string(), rest);
        Arc::new(layer)
    }

    /// A layer that is in the store, and was offered to the disk as it was made.
    pub async fn local(&self, number: u8, pages: u64) -> Arc<Layer> {
        self.stage(number, pages, false).await;
        self.remote(number, pages)
    }

    /// A layer that has not been uploaded.
    pub async fn stage(&self, number: u8, pages: u64, pinned: bool) -> Staged {
        let finished = build(number, pages);
        let tenant = finished.layer.object.namespace.tenant.clone();
        let staged =
            self.cache.stage(tenant, finished.layer.id, source_of(pinned)).finish(finished).await;
        self.cache.finish_writes().await;
        staged
    }

    /// Leaves a layer on the disk for another tenant than all the other layers have.
    pub async fn stage_for_stranger(&self, number: u8, pages: u64) {
        let finished = build(number, pages);
        self.cache
            .stage("stranger".parse().unwrap(), finished.layer.id, Source::Compaction)
            .finish(finished)
            .await;
    }

    /// Reads a page, checks its bytes, and says whether it waited for the store.
    pub fn read(
        &self,
        layer: &Arc<Layer>,
        page: u64,
    ) -> impl Future<Output = Result<bool, Error>> + use<> {
        let (cache, layer) = (self.cache.clone(), layer.clone());
        async move {
            let table = cache.table(&layer).await?;
            let chain = table.value.chain(PageNo(page), Lsn(1)).unwrap();
            let blocks = cache.blocks(&layer, &table.value, chain.blocks).await?;
            let mut scratch = Vec::new();
            let mut versions = blocks.value[0].versions(&mut scratch).unwrap();
            let record = versions.try_next().unwrap().unwrap().record;
            let record = record.with_plain(<[u8]>::to_vec).unwrap();
            assert!(record == contents(layer.id.0[0], page), "page {page} is wrong");
            Ok(table.waited_on_store || blocks.waited_on_store)
        }
    }

    /// Starts readers of pages all over a layer of `pages`.
    pub fn stampede(&self, layer: &Arc<Layer>, pages: u64, readers: usize) -> Stampede {
        let mut random = fastrand::Rng::with_seed(1);
        Stampede(
            (0..readers).map(|_| tokio::spawn(self.read(layer, random.u64(..pages)))).collect(),
        )
    }

    /// The ranges that were asked of the store since the last call, apart from `layer`'s table.
    pub fn body_requests(&self, layer: &Layer) -> Vec<Range<u64>> {
        let ranges = self.bucket.take_log().into_iter().filter_map(|request| request.range);
        ranges.filter(|range| *range != layer.tail()).collect()
    }

    pub fn counter(&self, name: &str) -> u64 {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.cache.register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let prefix = format!("{name}_total ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub fn directories(&self) -> Vec<PathBuf> {
        fs::read_dir(&self.config.directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Every file, in order of name.
    pub fn files(&self) -> Vec<PathBuf> {
        let entries = self.directories().into_iter().flat_map(|path| fs::read_dir(path).unwrap());
        let mut files: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        files.sort();
        files
    }

    /// The size of the files. The extent table cannot move meanwhile, since it runs on this thread.
    pub fn file_bytes(&self) -> u64 {
        let files = self.files().into_iter().filter_map(|path| fs::metadata(path).ok());
        files.map(|file| (file.ino(), file.len())).collect::<HashMap<_, _>>().values().sum()
    }

    /// Fails unless evicting `layers` leaves no file, and no space that is counted.
    pub async fn assert_accounted_for(&self, layers: &[&Arc<Layer>]) {
        settle().await;
        let local_bytes: u64 = layers.iter().map(|layer| self.cache.local_bytes(layer)).sum();
        assert!((local_bytes..=self.cache.disk_bytes()).contains(&self.file_bytes()));
        for layer in layers {
            self.cache.evict(layer).await;
        }
        assert_eq!((self.files(), self.cache.disk_bytes()), (Vec::new(), 0));
        assert_eq!(self.cache.staged_bytes(), 0);
    }
}

pub struct Stampede(pub Vec<JoinHandle<Result<bool, Error>>>);

impl Stampede {
    pub async fn outcomes(self) -> Vec<Result<bool, Error>> {
        futures::future::try_join_all(self.0).await.unwrap()
    }

    pub async fn all_served(self) {
        self.outcomes().await.into_iter().for_each(|outcome| _ = outcome.unwrap());
    }
}

fn open(config: &Config, bucket: &Arc<TestBucket>) -> Arc<LayerCache> {
    // A hedge would blur the count of requests.
    let store = Store::new(bucket.clone(), StoreOptions { hedge_percent: 0, ..bucket.options() });
    LayerCache::open(config, store, Handle::current()).unwrap()
}

fn contents(layer: u8, page: u64) -> Bytes {
    let mut bytes = vec![0; PAGE_BYTES];
    fastrand::Rng::with_seed(page << 8 | u64::from(layer)).fill(&mut bytes);
    bytes.into()
}

/// Each page is a block of its own.
pub fn build(number: u8, pages: u64) -> Finished {
    let namespace = Namespace { tenant: "shop".parse().unwrap(), created: Generation(1) };
    let (namespace, counter) = (Arc::new(namespace), number.into());
    let object = ObjectName { namespace, generation: Generation(1), counter };
    let mut writer = LayerWriter::new(object, LayerId([number; 16]));
    for page in 0..pages {
        let record = &contents(number, page);
        writer
            .add(Version { page: PageNo(page), lsn: Lsn(1), record: Record::Plain(record) }, true);
    }
    writer.finish()
}

pub fn source_of(is_flush: bool) -> Source {
    if is_flush { Source::Flush } else { Source::Compaction }
}
