//! A host with the real cache on a temporary directory, which can crash and start again.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tidewell_cache::{self as cache, FileSystem, LayerCache};
use tidewell_engine::{Config, Host, Tenant};
use tidewell_index::testing::{Faults, Hold, Kind, Logged, TestBucket};
use tidewell_index::{AttachError, AttachOptions, TenantChange, attach, keys, summarize_root};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::{Generation, InvalidRecord, Page, Redo, SyntheticRedo, TenantName};
use tokio::runtime::{Builder, Handle};
use tokio::time::{sleep, timeout};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(60 * 60);
const SMALL_DISK_BYTES: u64 = 8 << 20;

/// Runs a test on a clock that moves only when every task is waiting. A hang fails it.
pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    simulate_for(3 * HOUR, test)
}

pub fn simulate_for<T>(limit: Duration, test: impl Future<Output = T>) -> T {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async { timeout(limit, test).await.expect("the test hung") })
}

/// Under [`simulate`], lets all work that nothing holds up finish.
pub async fn settle() {
    sleep(10 * SECOND).await;
}

/// Waits until the indexes that are superseded now have been kept for long enough, and are deleted.
pub async fn outlast_old_indexes() {
    sleep(3 * MINUTE).await;
}

pub fn is_layer_write(request: &Logged) -> bool {
    request.is_write() && request.kind != Kind::Delete && is_layer(request)
}

pub fn is_layer_read(request: &Logged) -> bool {
    // An inline layer is read by a range, and a root by the end of its object or with all of it.
    let is_inline = request.key.starts_with(keys::INDEXES) && request.range.is_some();
    request.kind == Kind::Get && (is_layer(request) || is_inline)
}

fn is_layer(request: &Logged) -> bool {
    request.key.starts_with("objects/") && !request.key.ends_with(".chunk")
}

/// How a server is configured.
#[derive(Clone, Debug)]
pub struct Setup {
    pub config: Config,
    pub disk_bytes: u64,
    pub most_files: usize,
    pub buffer_bytes: u64,
    pub open_files: usize,
    /// Whether the store takes one request at a time.
    pub one_at_a_time: bool,
    pub part_bytes: usize,
    pub faults: Faults,
    /// Whether compactions start without being asked for.
    pub compacts: bool,
    /// Otherwise the test fails if the audit has refused the output of any job.
    pub may_refuse_outputs: bool,
    /// Stands between the cache and its directory.
    pub wrap_files: fn(Arc<dyn FileSystem>) -> Arc<dyn FileSystem>,
}

impl Setup {
    /// No limit that a small test would meet.
    pub fn roomy() -> Setup {
        Setup {
            config: Config {
                compaction_delay: Duration::ZERO,
                compaction_depth: 6..=6,
                ..Config::for_memory(4 << 30, 2, 1)
            },
            disk_bytes: SMALL_DISK_BYTES,
            most_files: usize::MAX,
            buffer_bytes: 64 << 20,
            open_files: 16,
            one_at_a_time: false,
            part_bytes: 8 << 20,
            faults: Faults::default(),
            compacts: true,
            may_refuse_outputs: false,
            wrap_files: |files| files,
        }
    }

    /// Compacts only when it is asked to, so that a test knows which layers there are.
    pub fn manual() -> Setup {
        Setup { compacts: false, ..Setup::roomy() }
    }

    pub fn every_limit_at_one() -> Setup {
        let config = Config {
            cache_memory_bytes: 1,
            log_memory_bytes: 1,
            write_through_memory_bytes: 1,
            max_undurable_bytes: 1,
            layer_bytes: 1,
            concurrent_flushes: 1,
            load_memory_bytes: 1,
            compaction_memory_bytes: 1,
            concurrent_attaches: 1,
            ..Setup::roomy().config
        };
        let (disk_bytes, buffer_bytes, open_files) = (1, 1, 1);
        Setup {
            config,
            disk_bytes,
            buffer_bytes,
            open_files,
            one_at_a_time: true,
            ..Setup::roomy()
        }
    }

    /// Allows so much undurable log that only very large appends are written through.
    pub fn through_memtables(self) -> Setup {
        self.with(|config| config.max_undurable_bytes = 1 << 30)
    }

    pub fn with(mut self, change: impl FnOnce(&mut Config)) -> Setup {
        change(&mut self.config);
        self
    }

    pub fn layers_of(self, bytes: u64) -> Setup {
        self.with(|config| config.layer_bytes = bytes)
    }

    /// Uploads even the smallest flush, so that a test of uploads needs little log.
    pub fn without_inline_layers(self) -> Setup {
        self.with(|config| config.inline_layer_bytes = 0)
    }

    pub fn without_cache(self) -> Setup {
        self.with(|config| config.cache_memory_bytes = 0)
    }

    pub fn without_disk(self) -> Setup {
        Setup { disk_bytes: 0, ..self }
    }

    /// A small disk is in memory if the system offers that, or syncs would take most of the time.
    pub fn directory(&self) -> Arc<TempDir> {
        let in_memory = (self.disk_bytes <= SMALL_DISK_BYTES).then(|| TempDir::new_in("/dev/shm"));
        Arc::new(in_memory.and_then(Result::ok).unwrap_or_else(|| TempDir::new().unwrap()))
    }
}

/// The real redo, which counts the records that it is asked about.
#[derive(Default)]
pub struct CountingRedo {
    calls: AtomicU64,
    miscalculates: AtomicBool,
}

impl CountingRedo {
    pub fn calls(&self) -> u64 {
        self.calls.load(Ordering::Relaxed)
    }

    /// While this is set, every page that it builds is wrong, as on a faulty processor.
    pub fn miscalculate(&self, does: bool) {
        self.miscalculates.store(does, Ordering::Relaxed);
    }

    fn counted(&self) -> SyntheticRedo {
        self.calls.fetch_add(1, Ordering::Relaxed);
        SyntheticRedo
    }
}

impl Redo for CountingRedo {
    fn check(&self, record: &[u8]) -> Result<(), InvalidRecord> {
        self.counted().check(record)
    }

    fn is_base(&self, record: &[u8]) -> bool {
        self.counted().is_base(record)
    }

    fn apply(&self, record: &[u8], page: &mut Page) -> Result<(), InvalidRecord> {
        self.counted().apply(record, page)?;
        if self.miscalculates.load(Ordering::Relaxed) {
            page[5000..5005].copy_from_slice(b"wrong");
        }
        Ok(())
    }

    fn base_of(&self, page: &Page) -> Vec<u8> {
        self.counted().base_of(page)
    }
}

pub struct Server {
    pub redo: Arc<CountingRedo>,
    pub host: Arc<Host>,
    pub cache: Arc<LayerCache>,
    /// This run's own view of the bucket.
    pub bucket: Arc<TestBucket>,
    pub store: Store,
    /// How many seconds its wall clock is ahead of the store's.
    pub clock_skew: Arc<AtomicI64>,
    pub setup: Setup,
    directory: Arc<TempDir>,
}

impl Server {
    /// A server with a bucket of its own.
    pub fn new(setup: Setup) -> Server {
        let bucket = TestBucket::new(setup.config.seed);
        bucket.audit_every_write();
        Server::start(&bucket, setup.clone(), setup.directory())
    }

    /// Another server on the same bucket.
    pub fn neighbour(&self) -> Server {
        self.neighbour_with(self.setup.clone())
    }

    pub fn neighbour_with(&self, setup: Setup) -> Server {
        Server::start(&self.bucket, setup.clone(), setup.directory())
    }

    pub fn start(bucket: &TestBucket, setup: Setup, directory: Arc<TempDir>) -> Server {
        let (bucket, clock_skew) = (bucket.client(), Arc::new(AtomicI64::new(0)));
        bucket.set_faults(setup.faults);
        let (options, skew) = (bucket.options(), clock_skew.clone());
        let clock = options.wall_clock.clone();
        let options = StoreOptions {
            wall_clock: Arc::new(move || {
                let now = clock();
                let seconds = now.as_secs().strict_add_signed(skew.load(Ordering::SeqCst));
                Duration::new(seconds, now.subsec_nanos())
            }),
            part_bytes: setup.part_bytes,
            ..if setup.one_at_a_time { options.one_at_a_time() } else { options }
        };
        let store = Store::new(bucket.clone(), options);
        let cache = cache::Config {
            files: (setup.wrap_files)(cache::LocalFiles::under(directory.path()).unwrap()),
            directory: directory.path().to_owned(),
            disk_bytes: setup.disk_bytes,
            most_files: setup.most_files,
            cache_bytes: setup.config.cache_memory_bytes.min(16 << 20),
            buffer_bytes: setup.buffer_bytes,
            open_files: setup.open_files,
            download_parts: 1,
            seed: setup.config.seed,
        };
        let cache = LayerCache::open(&cache, store.clone(), Handle::current()).unwrap();
        let (config, redo) = (setup.config.clone(), Arc::new(CountingRedo::default()));
        let host = Host::start(
            config,
            store.clone(),
            cache.clone(),
            redo.clone(),
            Handle::current(),
            &Handle::current(),
        );
        host.pause_compaction(!setup.compacts);
        Server { redo, host, cache, bucket, store, clock_skew, setup, directory }
    }

    /// Crashes, and starts again on the same disk. Requests that are in flight may land later.
    pub async fn restart(&mut self) {
        self.restart_on(&self.bucket.clone()).await;
    }

    pub async fn restart_on(&mut self, bucket: &TestBucket) {
        self.crash();
        // The clock cannot move while a thread of the old run is still writing to the disk.
        sleep(Duration::from_millis(5)).await;
        *self = Server::start(bucket, self.setup.clone(), self.directory.clone());
    }

    /// Crashes, and starts again on an empty disk.
    pub fn wipe(&mut self) {
        *self = self.neighbour();
    }

    fn crash(&self) {
        self.bucket.crash_after(0);
        self.host.stop();
    }

    /// Deletes a tenant for good and removes its objects. Returns the tombstone's generation.
    pub async fn purge(&self, name: &TenantName) -> Generation {
        let mut generation = Generation(2);
        let attached = loop {
            match attach(&self.store, name, generation, AttachOptions::default()).await {
                Err(AttachError::Superseded { stored }) => generation = Generation(stored.0 + 1),
                attached => break attached.unwrap(),
            }
        };
        let tombstone = attached.change(TenantChange::Delete { grace: None }, None).await.unwrap();
        self.host.detach(name, generation).await;
        tombstone.sweeper().purge().await.unwrap();
        generation
    }

    /// Holds every attempt to upload the next layer, and no other.
    pub fn hold_next_upload(&self) -> Hold {
        let next = OnceLock::new();
        self.bucket.hold(move |request| {
            is_layer_write(request) && *next.get_or_init(|| request.key.clone()) == request.key
        })
    }

    pub fn local_files(&self) -> Vec<PathBuf> {
        let list = |path: PathBuf| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
        list(self.directory.path().to_owned()).flat_map(list).collect()
    }

    /// The value of the line of the host's metrics that starts with `name`.
    pub fn metric(&self, name: &str) -> u64 {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.host.register_metrics(&mut registry);
        self.cache.register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("{name} is not in {text}")).parse().unwrap()
    }

    /// Ends the faults and sweeps, and asserts that the bucket equals what the indexes reach and
    /// that no index has ever named a missing object.
    pub async fn assert_bucket_is_tidy(&self) {
        self.bucket.set_faults(Faults::default());
        self.host.pause_compaction(true);
        sleep(MINUTE).await;
        outlast_old_indexes().await;
        self.bucket.land_late_writes();
        for tenant in self.host.tenants() {
            tenant.sweep().await.unwrap();
            assert_eq!(self.needless_indexes(&tenant), [""; 0], "indexes have leaked");
        }
        assert_eq!(self.bucket.dangling(), [""; 0], "an index named a missing object");
        assert_eq!(self.bucket.orphans(), [""; 0], "objects have leaked");
    }

    /// The tenant's indexes that are neither attach indexes nor the newest two, and hold no layer of it.
    pub fn needless_indexes(&self, tenant: &Tenant) -> Vec<String> {
        let name = &tenant.namespace().tenant;
        let named = HashSet::<_>::from_iter(tenant.layers().iter().map(|it| it.layer.key()));
        let is_attach_index = |key: &str| {
            summarize_root(&self.bucket.object(key).unwrap()).unwrap().is_attach_index()
        };
        let head = tenant.index().number();
        let old = self.bucket.index_numbers(name).into_iter().filter(|number| number + 1 < head);
        let old = old.map(|number| keys::index(name, number));
        old.filter(|key| !named.contains(key) && !is_attach_index(key)).collect()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.crash();
        if !self.setup.may_refuse_outputs && !std::thread::panicking() {
            assert_eq!(self.metric("refused_outputs_total"), 0, "a sound job was refused");
        }
    }
}
