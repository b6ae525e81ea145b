//! The face of the crate: tables and blocks from wherever they are, checked on the way.

mod bundled;
mod excerpt;
mod times;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use indexmap::IndexMap;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewell_layer::{Block, Layer, LayerId, Table};
use tidewell_store::{Priority, Store};
use tidewell_types::{Malformed, TenantName};
use tokio::runtime::Handle;

pub use self::excerpt::TableExcerpt;
use crate::decode_limiter::DecodeLimiter;
use crate::disk::cache::{DiskCache, Disposal};
use crate::disk::directory::Disk;
use crate::disk::eviction_guards::Guards;
use crate::disk::extent_table::{ExtentLocation, ExtentTable};
use crate::disk::watchdog::Watchdog;
use crate::error::Error;
use crate::extent::{EXTENT_BYTES, Extent, ExtentFile, ExtentKey};
use crate::fetch::fetcher::Fetcher;
use crate::fetch::prefetcher::Prefetcher;
use crate::fetch::single_flight::SingleFlight;
use crate::fetch::stampede::Place;
use crate::io::file_system::FileSystem;
use crate::io::queue::{DiskQueue, concurrent_changes};
use crate::location::Location;
use crate::memory::cache::{CachedIndex, MemoryCache};
use crate::metrics::Metrics;
use crate::spill::SpillLog;
use crate::staging::{Source, Stage, Staging, WriteBehind};
use tidewell_resources::{ChunkPool, DebtGauge, Meter};

/// A layer this small is read whole with its table, since that is one I/O either way.
const ONE_READ_BYTES: u64 = 16 << 10;
/// A larger table takes too long to decode on a thread that answers reads.
const INLINE_TABLE_BYTES: u32 = 32 << 10;
/// Readers wait for the extent table while this many files are claimed.
const CLAIMS_PER_HOLD: usize = 64;

/// Where the cache lives and how large it may be.
#[derive(Clone, Debug)]
pub struct Config {
    /// The file system.
    pub files: Arc<dyn FileSystem>,
    /// A directory that holds nothing else.
    pub directory: PathBuf,
    /// What its files may take.
    pub disk_bytes: u64,
    /// How many files it may have. Each takes about 250 bytes of memory.
    pub most_files: usize,
    /// The most that tables and blocks may ever take in memory.
    pub cache_bytes: u64,
    /// What downloads on their way to the disk may take. Writes of flushed layers that have begun take half as much.
    pub buffer_bytes: u64,
    /// How many files may stay open.
    pub open_files: usize,
    /// Into how many requests the download of a layer is divided.
    pub download_parts: usize,
    /// Seeds the choice of what to evict.
    pub seed: u64,
}

/// Something that was read, and the one thing that can be known of where it came from.
#[derive(Clone, Debug)]
pub struct Sourced<T> {
    /// What was read.
    pub value: T,
    /// Whether the store had to be waited for.
    pub waited_on_store: bool,
}

/// Decides whether one request may wait for the store. It is asked before anything is fetched for it.
pub trait StoreAdmission: Send + Sync {
    /// Once this has been true, it stays so.
    fn admit(&self) -> bool;
}

/// See the crate's description.
pub struct LayerCache {
    chunks: ChunkPool,
    memory: Arc<MemoryCache>,
    disk_cache: Arc<DiskCache>,
    fetcher: Arc<Fetcher>,
    prefetcher: Arc<Prefetcher>,
    stage: Arc<Stage>,
    pub(crate) guards: Guards,
    decodes: DecodeLimiter,
    table_loads: SingleFlight<LayerId, Sourced<Arc<CachedIndex>>>,
    bundle_loads: SingleFlight<TenantName, ()>,
    /// The files that were there at the start, until their tenant's index has been seen.
    unreconciled: Mutex<HashMap<TenantName, Vec<ExtentKey>>>,
    started_empty: bool,
    disk_limit_bytes: u64,
    background: Handle,
    metrics: Metrics,
}

impl LayerCache {
    /// Lists the directory, which blocks. Downloads and writes will run on `background`.
    pub fn open(config: &Config, store: Store, background: Handle) -> io::Result<Arc<LayerCache>> {
        let (disk_bytes, metrics) = (config.disk_bytes, Metrics::default());
        let watchdog = Watchdog::new(background.clone(), metrics.disk_stalled.clone());
        let queue = DiskQueue::new(config.files.clone(), watchdog, background.clone());
        let (disk, files) =
            Disk::open(config.files.clone(), &config.directory, config.open_files, queue)?;
        let mut extent_table =
            ExtentTable::new(disk_bytes, config.files.sector_bytes(), config.seed);
        extent_table.most_entries = config.most_files;
        extent_table.reserve_for_files(files.len());
        let mut unreconciled: HashMap<_, Vec<_>> = HashMap::default();
        // A directory with a file's name holds nothing of ours, and is no reason not to start.
        let remove = |file: &ExtentFile| match disk.remove(file) {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => Ok(()),
            removed => removed,
        };
        // A tenant's files are looked up together, under the extent table's lock, so they lie together.
        let mut by_tenant = IndexMap::<_, Vec<_>, FixedState>::default();
        for file in files {
            by_tenant.entry(file.tenant.clone()).or_default().push(file);
        }
        for (tenant, files) in by_tenant {
            let keys = files.iter().filter(|file| !file.is_spare()).map(|file| file.key);
            unreconciled.insert(tenant.clone(), keys.collect());
            for file in files {
                let file = ExtentFile { tenant: tenant.clone(), ..file };
                extent_table.found(file).or_else(|twin| remove(&twin))?;
            }
        }
        while let Some(removal) = extent_table.evict_excess() {
            removal.unread().map(remove).transpose()?;
            extent_table.removed(removal);
        }

        let chunks = ChunkPool::default();
        let memory = Arc::new(MemoryCache::new(chunks.clone(), config.cache_bytes));
        let disk_cache = DiskCache::new(
            extent_table,
            disk,
            config.open_files,
            background.clone(),
            metrics.clone(),
        );
        let (buffer_bytes, parts) = (config.buffer_bytes, config.download_parts);
        let counters = metrics.clone();
        let prefetcher =
            Prefetcher::new(store.clone(), disk_cache.clone(), disk_bytes, buffer_bytes, counters);
        let fetcher = Fetcher::new(
            store,
            disk_cache.clone(),
            buffer_bytes,
            parts,
            background.clone(),
            metrics.clone(),
        );
        // A write that has begun cannot be dropped, so those must fit the buffers by themselves.
        let writes_in_flight = (buffer_bytes / 2 / EXTENT_BYTES) as usize;
        let stage = Stage {
            disk_cache: disk_cache.clone(),
            memory: memory.clone(),
            held: Meter::default(),
            background: background.clone(),
            unuploaded: Meter::default(),
            unwritten: Meter::default(),
            slow: Meter::default(),
            buffer_bytes: buffer_bytes / 2,
            write_behind: WriteBehind::new(
                writes_in_flight.clamp(1, concurrent_changes(&background)),
            ),
            spilling: Meter::default(),
            skipped_bytes: metrics.skipped_write_bytes.clone(),
            written_around_bytes: metrics.written_around_bytes.clone(),
            spilled_bytes: metrics.spilled_bytes.clone(),
            writes: Mutex::default(),
        };
        Ok(Arc::new(LayerCache {
            chunks,
            memory,
            disk_cache,
            fetcher: Arc::new(fetcher),
            prefetcher: Arc::new(prefetcher),
            stage: Arc::new(stage),
            guards: Guards::default(),
            decodes: DecodeLimiter::new(background.clone()),
            table_loads: SingleFlight::default(),
            bundle_loads: SingleFlight::default(),
            disk_limit_bytes: disk_bytes,
            started_empty: unreconciled.is_empty(),
            unreconciled: Mutex::new(unreconciled),
            background,
            metrics,
        }))
    }

    /// A layer's table, if that takes no waiting.
    pub fn table_cached(&self, layer: &Layer) -> Option<Arc<CachedIndex>> {
        self.memory.table(layer.id)
    }

    /// A layer's table, for a reader.
    pub async fn table(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
    ) -> Result<Sourced<Arc<CachedIndex>>, Error> {
        if let Some(value) = self.table_cached(layer) {
            return Ok(Sourced { value, waited_on_store: false });
        }
        let _counted = self.fetcher.join_stampede(layer, Place::Table);
        let load = || self.clone().load_table(layer.clone(), Priority::Reader, true, |_| {});
        let is_large = layer.tail_bytes > INLINE_TABLE_BYTES;
        let runtime = if is_large { self.background.clone() } else { Handle::current() };
        self.metrics.table_misses.inc();
        self.table_loads.join(layer.id, &runtime, load).await
    }

    /// Fails if a reader would wait for the store for a layer's table, and its `admission` forbids that.
    pub fn admit_for_table(
        &self,
        layer: &Layer,
        admission: Option<&dyn StoreAdmission>,
    ) -> Result<(), Error> {
        let is_local = self.locate_table(layer) <= Location::Disk;
        match is_local && !self.have_disk_reads_stalled() || self.table_cached(layer).is_some() {
            true => Ok(()),
            false => admit(admission),
        }
    }

    /// The bytes that asking for a layer's table now would add to those that are being loaded.
    pub fn table_load_bytes(&self, layer: &Layer) -> u64 {
        if self.table_cached(layer).is_some() || self.table_loads.has(&layer.id) {
            return 0;
        }
        if layer.bytes <= ONE_READ_BYTES { layer.bytes } else { layer.tail_bytes.into() }
    }

    /// A layer's table, for background work, which brings nothing onto the disk.
    pub async fn table_for_scan(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
    ) -> Result<Arc<CachedIndex>, Error> {
        Ok(self.clone().load_table(layer.clone(), Priority::Background, false, |_| {}).await?.value)
    }

    /// Consecutive blocks, for background work. What the cache holds does not change, so this
    /// works when the disk is full and cannot evict its own next input.
    pub async fn blocks_for_scan(
        &self,
        layer: &Arc<Layer>,
        excerpt: &TableExcerpt,
        numbers: Range<u32>,
    ) -> Result<Vec<Block>, Error> {
        self.scan_blocks(layer, excerpt, numbers, Priority::Background).await
    }

    /// Consecutive blocks, which are not kept in memory.
    pub async fn scan_blocks(
        &self,
        layer: &Arc<Layer>,
        excerpt: &TableExcerpt,
        numbers: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, Error> {
        let cached = |table: Arc<CachedIndex>| {
            numbers.clone().map(|at| self.memory.block(&table, at)).collect()
        };
        if let Some(blocks) = excerpt.table.upgrade().and_then(cached) {
            return Ok(blocks);
        }
        let span = |numbers| excerpt.span(numbers);
        let check = |bytes: &Bytes| check_blocks_at(layer, span, numbers.clone(), bytes);
        let span = span(numbers.clone());
        Ok(self.read_checked(layer, span, priority, None, check).await?.value)
    }

    /// Brings layers onto the disk before they are read.
    pub fn prefetcher(&self) -> &Arc<Prefetcher> {
        &self.prefetcher
    }

    /// Whether no earlier run had left anything on the disk.
    pub fn started_empty(&self) -> bool {
        self.started_empty
    }

    /// Starts to take in a new layer.
    pub fn stage(&self, tenant: TenantName, layer: LayerId, source: Source) -> Staging {
        Staging::new(self.stage.clone(), tenant, layer, source)
    }

    /// An empty spill log, whose `id` no layer has.
    pub fn spill_log(&self, tenant: TenantName, id: LayerId) -> Arc<SpillLog> {
        SpillLog::new(self.stage.clone(), tenant, id)
    }

    /// Whether there is always a reader waiting for the disk, on average, whom a write would delay.
    pub fn is_disk_in_demand(&self) -> bool {
        self.disk_cache.queue.is_in_demand()
    }

    /// Resolves when every layer that has been staged so far has finished its writes to the disk.
    pub fn finish_writes(&self) -> impl Future<Output = ()> + use<> {
        join_all(self.stage.writes.lock().values().map(|(writes, _)| writes.clone())).map(drop)
    }

    /// Drops a layer from memory and, unless it is pinned, from the disk.
    /// Resolves when its files are gone or the disk has stalled; they go even if that is not waited for.
    /// If a read [guards](LayerCache::guard) the layer, this resolves at once and the layer goes later.
    pub fn evict(&self, layer: &Layer) -> impl Future<Output = ()> + use<> {
        self.disk_cache.expire_spares_of(&layer.object.namespace.tenant);
        self.dispose_of(layer, Disposal::Remove)
    }

    /// As [`LayerCache::evict`], for a layer that others have replaced. Its files lose their names,
    /// and stay for new layers to be written over them: for up to a minute, or for as long as the disk is
    /// in demand and no layer of their tenant is evicted.
    pub fn recycle(&self, layer: &Layer) -> impl Future<Output = ()> + use<> {
        self.dispose_of(layer, Disposal::Recycle)
    }

    fn dispose_of(&self, layer: &Layer, disposal: Disposal) -> impl Future<Output = ()> + use<> {
        let mut keys = Vec::new();
        if !self.guards.postpone_eviction(layer.id) {
            self.memory.remove(layer.id);
            keys.extend(Extent::all(layer).map(|extent| extent.key));
        }
        let Some((writes, drop_writes)) = self.stage.writes.lock().get(&layer.id).cloned() else {
            return self.disk_cache.evict(keys.into_iter(), disposal).left_future();
        };
        drop_writes.cancel();
        let disk_cache = self.disk_cache.clone();
        let evict = writes.then(move |()| disk_cache.evict(keys.into_iter(), disposal));
        self.background.spawn(evict).map(drop).right_future()
    }

    /// Notes that reads at the newest position no longer need a layer, so it can go first.
    pub fn demote(&self, layer: &Layer) {
        self.memory.remove(layer.id);
        Extent::all(layer).for_each(|extent| self.disk_cache.extent_table().demote(extent.key));
    }

    /// Removes the files that an earlier run left for `tenant`, except those of `layers`.
    /// The files of a tenant for which this is never called are the first to be evicted.
    pub fn reconcile<'a>(&self, tenant: &TenantName, layers: impl Iterator<Item = &'a Layer>) {
        self.reconcile_as(tenant, layers, false);
    }

    /// The tenants whose files from an earlier run have yet to be [reconciled](LayerCache::reconcile).
    pub fn unreconciled_tenants(&self) -> Vec<TenantName> {
        self.unreconciled.lock().keys().cloned().collect()
    }

    /// As [`LayerCache::reconcile`], but the files that stay may become a standby's copies.
    pub fn reconcile_as<'a>(
        &self,
        tenant: &TenantName,
        layers: impl Iterator<Item = &'a Layer>,
        is_standby: bool,
    ) {
        if self.unreconciled.lock().is_empty() {
            return;
        }
        // The files of a layer that a branch has borrowed lie under the name of its writer.
        let (named, writers): (HashSet<LayerId>, HashSet<_>) =
            layers.map(|layer| (layer.id, &layer.object.namespace.tenant)).unzip();
        let mut kept = Vec::new();
        for writer in writers.into_iter().filter(|&writer| writer == tenant || !is_standby) {
            if let Some(found) = self.unreconciled.lock().get_mut(writer) {
                kept.extend(found.extract_if(.., |key| named.contains(&key.layer)));
            }
        }
        let stale = self.unreconciled.lock().remove(tenant);
        for some in kept.chunks(CLAIMS_PER_HOLD) {
            let mut extent_table = self.disk_cache.extent_table();
            some.iter().for_each(|&key| extent_table.claim(key, is_standby));
        }
        if let Some(stale) = stale {
            drop(self.disk_cache.evict(stale.into_iter(), Disposal::Remove));
        }
    }

    /// How much of a layer is on the disk.
    pub fn local_bytes(&self, layer: &Layer) -> u64 {
        let extent_table = self.disk_cache.extent_table();
        let local =
            |extent: &Extent| matches!(extent_table.location(extent.key), ExtentLocation::Disk(_));
        Extent::all(layer).filter(local).map(|extent| extent.bytes()).sum()
    }

    /// How much of a layer is being downloaded.
    pub fn arriving_bytes(&self, layer: &Layer) -> u64 {
        let extent_table = self.disk_cache.extent_table();
        let arriving = |extent: &Extent| {
            matches!(extent_table.location(extent.key), ExtentLocation::Arriving(_))
        };
        Extent::all(layer).filter(arriving).map(|extent| extent.bytes()).sum()
    }

    /// Whether a part of a layer may still reach the disk, where [`LayerCache::evict`] does not find it yet.
    pub fn is_in_transit(&self, layer: &Layer) -> bool {
        let extent_table = self.disk_cache.extent_table();
        Extent::all(layer).any(|extent| {
            let location = extent_table.location(extent.key);
            matches!(location, ExtentLocation::Arriving(_) | ExtentLocation::Memory(_))
        })
    }

    /// Where a layer's table is. No answer may depend on that.
    pub fn locate_table(&self, layer: &Layer) -> Location {
        match self.table_cached(layer) {
            Some(_) => Location::Memory,
            None => Location::of(&self.disk_cache, layer, layer.tail()),
        }
    }

    /// What its files may take.
    pub fn disk_limit_bytes(&self) -> u64 {
        self.disk_limit_bytes
    }

    /// Disk that is used or reserved.
    pub fn disk_bytes(&self) -> u64 {
        self.disk_cache.extent_table().used_bytes()
    }

    /// Memory that holds tables and blocks.
    pub fn cache_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// The part of that which holds block indexes.
    pub fn index_bytes(&self) -> u64 {
        self.memory.index_bytes()
    }

    /// All the memory of the cache, with the room that is free among them.
    pub fn cache_taken_bytes(&self) -> u64 {
        self.memory.taken_bytes()
    }

    /// The pool from which the cache takes its memory, and the log should too.
    pub fn chunks(&self) -> &ChunkPool {
        &self.chunks
    }

    /// Memory that holds layers until they are uploaded and written to the disk.
    pub fn staged_bytes(&self) -> u64 {
        self.stage.held.bytes()
    }

    /// The part of that which waits to be uploaded, and so cannot be given up.
    pub fn unuploaded_bytes(&self) -> u64 {
        self.stage.unuploaded.bytes()
    }

    /// Says how much of the memory for log is unused, which is negative if that is overdrawn. Writes
    /// of uploaded layers are dropped rather than take more, or pile up behind a slow disk.
    pub fn limit_write_behind(&self, unused_bytes: i64) {
        let is_behind = self.stage.slow.bytes() > 0;
        let most_bytes = if is_behind { self.stage.buffer_bytes } else { u64::MAX };
        self.stage.write_behind.set_room(unused_bytes, most_bytes);
    }

    /// The part of [`LayerCache::staged_bytes`] which waits to be written to the disk.
    pub fn unwritten_bytes(&self) -> u64 {
        self.stage.unwritten.bytes()
    }

    /// How far compaction is behind, which sets its share of the disk. The cache only reads it.
    pub fn debt(&self) -> &DebtGauge {
        &self.disk_cache.queue.debt
    }

    /// Whether the disk can take a further miss of `tenant` from this thread, which may wait for so long.
    /// A request that it cannot take should be refused before it begins.
    pub fn can_serve_miss(&self, tenant: &TenantName, patience: Duration) -> bool {
        self.disk_cache.queue.is_in_time(tenant, patience)
    }

    /// Whether the disk has stopped answering. Nothing waits for it meanwhile.
    pub fn is_disk_stalled(&self) -> bool {
        self.disk_cache.is_stalled()
    }

    /// Whether that includes reads, so that those of its files go to the store.
    pub fn have_disk_reads_stalled(&self) -> bool {
        self.disk_cache.have_reads_stalled()
    }

    /// Changes how much memory tables and blocks may take.
    pub fn set_cache_limits(&self, table_bytes: u64, block_bytes: u64) {
        self.memory.set_limits(table_bytes, block_bytes);
    }

    /// Adds the cache's counters to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
        let help = "Cached blocks dropped as damaged";
        registry.register("damaged_cache_items", help, self.memory.damaged_items());
    }

    /// If the layer is so small that it is read whole, `see_whole` is shown its bytes. The load `is_flight` if it
    /// runs apart from its readers, in `table_loads`.
    async fn load_table(
        self: Arc<Self>,
        layer: Arc<Layer>,
        priority: Priority,
        is_flight: bool,
        see_whole: impl FnOnce(&[u8]),
    ) -> Result<Sourced<Arc<CachedIndex>>, Error> {
        if let Some(value) = self.table_cached(&layer) {
            return Ok(Sourced { value, waited_on_store: false });
        }
        let tail = layer.tail();
        let start = if layer.bytes <= ONE_READ_BYTES { 0 } else { tail.start };
        let tail_of = |bytes: &Bytes| bytes.slice((tail.start - start) as usize..);
        let check = |bytes: &Bytes| {
            Table::check(layer.id, tail.start, &tail_of(bytes)).map(|plain| (plain, bytes.clone()))
        };
        let Sourced { value: (plain_bytes, bytes), waited_on_store } =
            self.read_checked(&layer, start..tail.end, priority, None, check).await?;
        let (id, framed) = (layer.id, tail_of(&bytes));
        let decode = move || Table::decode(id, tail.start, &framed);
        let abandoned = async {
            if is_flight {
                self.table_loads.abandoned(&id).await
            } else {
                std::future::pending().await
            }
        };
        let tenant = &layer.object.namespace.tenant;
        let table = self.decodes.run(tenant, plain_bytes, abandoned, decode).await?;
        let Ok(table) = table else {
            // No checksum covers the footer's version, so this copy alone may be damaged.
            let decode = |bytes: &Bytes| Table::decode(id, tail.start, bytes);
            let Sourced { value, waited_on_store } =
                self.read_checked(&layer, layer.tail(), priority, None, decode).await?;
            return Ok(Sourced { value: self.memory.insert_table(id, value), waited_on_store });
        };
        let table = self.memory.insert_table(layer.id, table);
        if start == 0 {
            see_whole(&bytes);
            // A damaged block is left for the read that needs it to find.
            let blocks = check_all_blocks(&layer, &table, &bytes);
            for (number, block) in (0..).zip(blocks.unwrap_or_default()) {
                self.memory.insert_block(&table, number, &block);
            }
        }
        Ok(Sourced { value: table, waited_on_store })
    }

    /// Reads `range` from the nearest place, and from the store itself if `check` refuses that.
    async fn read_checked<T>(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
        priority: Priority,
        admission: Option<&dyn StoreAdmission>,
        check: impl Fn(&Bytes) -> Result<T, Malformed>,
    ) -> Result<Sourced<T>, Error> {
        let first = Extent::at(layer, range.start);
        let Sourced { value: bytes, waited_on_store } = match range.end <= first.range.end {
            true => self.read_piece(layer, first, range.clone(), priority, admission).await?,
            false => Box::pin(self.read_pieces(layer, range.clone(), priority, admission)).await?,
        };
        match check(&bytes) {
            Ok(value) => return Ok(Sourced { value, waited_on_store }),
            Err(why) => Extent::covering(layer, range.clone())
                .for_each(|extent| self.disk_cache.drop_damaged(extent.key, &why)),
        }
        self.fetcher.record_damage(layer);

        admit(admission)?;
        let value = Box::pin(self.fetcher.fetch_checked(layer, range, priority, check)).await?;
        Ok(Sourced { value, waited_on_store: true })
    }

    /// Reads a `range` that lies in several extents, unchecked.
    async fn read_pieces(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
        priority: Priority,
        admission: Option<&dyn StoreAdmission>,
    ) -> Result<Sourced<Bytes>, Error> {
        let pieces = Extent::covering(layer, range.clone()).map(|extent| {
            let piece = range.start.max(extent.range.start)..range.end.min(extent.range.end);
            // A slice would keep its whole extent in memory while the other pieces are awaited.
            self.read_piece(layer, extent, piece, priority, admission)
                .map_ok(|piece| (piece.value.to_vec(), piece.waited_on_store))
        });
        let pieces = try_join_all(pieces).await?;
        let waited_on_store = pieces.iter().any(|&(_, waited_on_store)| waited_on_store);
        let value = Vec::from_iter(pieces.into_iter().map(|(bytes, _)| bytes)).concat().into();
        Ok(Sourced { value, waited_on_store })
    }

    /// Reads `range`, which lies in `extent`, unchecked.
    async fn read_piece(
        &self,
        layer: &Arc<Layer>,
        extent: Extent,
        range: Range<u64>,
        priority: Priority,
        admission: Option<&dyn StoreAdmission>,
    ) -> Result<Sourced<Bytes>, Error> {
        let (pattern, mut location) = match priority {
            Priority::Reader if let Some(file) = self.disk_cache.find_readable(extent.key) => {
                self.disk_cache.record_use(&extent, range.start);
                (None, ExtentLocation::Disk(file))
            }
            Priority::Reader => {
                let (pattern, location) = self.disk_cache.locate_for_reader(&extent, range.start);
                (Some(pattern), location)
            }
            _ => (None, self.disk_cache.extent_table().location(extent.key)),
        };
        let mut waited_on_store = false;
        loop {
            let near = match location {
                ExtentLocation::Memory(data) => Some(extent.slice(&data, &range)),
                ExtentLocation::Disk(file) => {
                    let read = self.disk_cache.read(file, extent.within(&range), priority).await;
                    read.inspect_err(|_| self.fetcher.record_damage(layer)).ok()
                }
                ExtentLocation::Arriving(_) | ExtentLocation::Store
                    if let Some(pattern) = pattern =>
                {
                    admit(admission)?;
                    waited_on_store = true;
                    let fetch = self.fetcher.fetch(layer, &extent, range.clone(), pattern);
                    let Some(fetched) = Box::pin(fetch).await else {
                        location = self.disk_cache.extent_table().location(extent.key);
                        continue;
                    };
                    Some(fetched?)
                }
                ExtentLocation::Arriving(_) | ExtentLocation::Store => None,
            };
            if let Some(value) = near {
                return Ok(Sourced { value, waited_on_store });
            }
            admit(admission)?;
            // The store's lane for background work is for bulk, and gives only 2,000 small reads a second.
            let is_urgent =
                range.end - range.start <= ONE_READ_BYTES && self.debt().get().is_late();
            let priority = if is_urgent { Priority::Reader } else { priority };
            let value = Box::pin(self.fetcher.fetch_range(layer, range, priority)).await?;
            return Ok(Sourced { value, waited_on_store: true });
        }
    }
}

fn admit(admission: Option<&dyn StoreAdmission>) -> Result<(), Error> {
    if admission.is_none_or(StoreAdmission::admit) { Ok(()) } else { Err(Error::NotAdmitted) }
}

/// Cuts a whole `file` into checked blocks. Its time list comes before those.
fn check_all_blocks(layer: &Layer, table: &Table, file: &[u8]) -> Result<Vec<Block>, Malformed> {
    let numbers = 0..table.blocks();
    let bytes = &file[table.span(numbers.clone()).start as usize..];
    check_blocks_at(layer, |numbers| table.span(numbers), numbers, bytes)
}

/// Cuts `bytes`, which begin with the first of these blocks, into checked blocks. `span` tells where
/// blocks are in the file.
fn check_blocks_at(
    layer: &Layer,
    span: impl Fn(Range<u32>) -> Range<u64>,
    numbers: Range<u32>,
    bytes: &[u8],
) -> Result<Vec<Block>, Malformed> {
    let origin = span(numbers.clone()).start;
    let check = |number| {
        let Range { start, end } = span(number..number + 1);
        Block::check(layer.id, start, &bytes[(start - origin) as usize..(end - origin) as usize])
    };
    numbers.map(check).collect()
}
