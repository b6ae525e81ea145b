//! Carries out on the disk what the extent table decides.
//!
//! Every step that changes the disk runs in a task of its own, so a caller that is cancelled
//! never leaves a file that the extent table does not know of.
//!
//! No caller waits for a disk that the [watchdog](super::watchdog) has declared stalled: a read
//! fails, a write is given up, and a removal goes on unattended.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use foldhash::HashSet;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;
use tidewell_store::Priority;
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::disk::directory::{Disk, Payload, SharedMap, is_transient, shared_map};
use crate::disk::extent_table::{ExtentLocation, ExtentTable, Removal, Room, Site};
use crate::disk::policy::Pattern;
use crate::disk::watchdog::{TICK, Watchdog};
use crate::error::Error;
use crate::extent::{Extent, ExtentFile, ExtentKey, size_class};
use crate::io::queue::{Class, DiskQueue, Request, Turn};
use crate::io::uring::{self, Opener, Outcome};
use crate::metrics::Metrics;

/// A reader's larger reads wait in the disk's queue.
const SMALL_READ_BYTES: u64 = 256 << 10;
/// After a write fails, nothing is downloaded for the disk's sake for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(2);
const RETRY_UNLINK_AFTER: Duration = Duration::from_secs(30);
/// A spare goes after one to two of these, unless readers would feel its discard.
const SPARE_LIFE: Duration = Duration::from_secs(25);
/// A write that is late evicts up to this many smaller files at once.
const EVICTIONS_AT_ONCE: usize = 32;
/// Readers hold a file for one read, so they are gone within moments.
const MOMENT: Duration = Duration::from_millis(1);

/// What becomes of the file of an extent that is evicted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disposal {
    Remove,
    /// It stays for a while as a spare.
    Recycle,
}

/// Lets readers wait for an extent that is being downloaded.
#[derive(Clone)]
pub struct Arrival {
    pub data: Shared<oneshot::Receiver<Result<Bytes, Error>>>,
    /// Whether it was begun for readers, and not just to warm the disk.
    pub urgent: bool,
}

pub struct DiskCache {
    extent_table: Mutex<ExtentTable<Arrival>>,
    disk: Arc<Disk>,
    pub queue: Arc<DiskQueue>,
    /// Files that readers have found in the extent table, so that they need not lock it again.
    /// One is added only under that lock, and so not once its removal has begun.
    readable: SharedMap<ExtentKey, Arc<ExtentFile>>,
    failed_at: Mutex<Option<Instant>>,
    /// Whether a task is removing old spares.
    is_expiring: Mutex<bool>,
    /// The tenants that may have been deleted since its last round. Their pages must leave the spares too.
    departed: Mutex<HashSet<TenantName>>,
    /// Whether a task is removing the files that failed writes have left.
    is_tidying: Mutex<bool>,
    background: Handle,
    metrics: Metrics,
}

impl DiskCache {
    pub fn new(
        extent_table: ExtentTable<Arrival>,
        disk: Disk,
        open_files: usize,
        background: Handle,
        metrics: Metrics,
    ) -> Arc<Self> {
        let disk_cache = Arc::new(DiskCache {
            extent_table: Mutex::new(extent_table),
            queue: disk.queue().clone(),
            disk: Arc::new(disk),
            readable: shared_map(open_files),
            failed_at: Mutex::new(None),
            is_expiring: Mutex::default(),
            departed: Mutex::default(),
            is_tidying: Mutex::default(),
            background,
            metrics,
        });
        let found = disk_cache.extent_table().spares().pop();
        found.inspect(|spare| disk_cache.expire_spares_of(&spare.1));
        disk_cache
    }

    pub fn extent_table(&self) -> MutexGuard<'_, ExtentTable<Arrival>> {
        self.extent_table.lock()
    }

    /// The file of an extent that readers have found on the disk before, unless it is leaving.
    pub fn find_readable(&self, key: ExtentKey) -> Option<Arc<ExtentFile>> {
        self.readable.get(&key)
    }

    /// Counts a read at `offset` in the layer, and says where to make it.
    pub fn locate_for_reader(
        &self,
        extent: &Extent,
        offset: u64,
    ) -> (Pattern, ExtentLocation<Arrival>) {
        let mut extent_table = self.extent_table();
        let location = extent_table.location(extent.key);
        if let ExtentLocation::Disk(file) = &location {
            self.readable.insert(extent.key, file.clone());
        }
        (extent_table.record_read(extent, offset), location)
    }

    /// Counts a read for the choice of what to evict, unless that would take waiting.
    pub fn record_use(&self, extent: &Extent, offset: u64) {
        // A read that needed no download must not pay for one.
        if let Some(mut extent_table) = self.extent_table.try_lock()
            && extent_table.has(extent.key)
        {
            extent_table.record_read(extent, offset);
        }
    }

    /// Whether the disk has stopped answering reads or changes.
    pub fn is_stalled(&self) -> bool {
        self.queue.watchdog().is_stalled()
    }

    pub fn have_reads_stalled(&self) -> bool {
        self.queue.watchdog().have_reads_stalled()
    }

    /// Runs `work`, but drops it if the disk has stalled, or as soon as it does.
    pub async fn unless_stalled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.queue.watchdog().unless(Watchdog::is_stalled, work).await
    }

    /// False while the disk has stalled, and for a while after it has refused a write, or to make room for one.
    pub fn takes_writes(&self) -> bool {
        !self.is_stalled()
            && self.failed_at.lock().is_none_or(|at| at.elapsed() > REST_AFTER_FAILURE)
    }

    /// Reads part of a file, unchecked. A file that cannot be read is dropped.
    /// While reads have stalled this fails, with an error that [says nothing against the file](is_transient).
    pub async fn read(
        self: &Arc<Self>,
        file: Arc<ExtentFile>,
        range: Range<u64>,
        priority: Priority,
    ) -> io::Result<Bytes> {
        if self.have_reads_stalled() {
            return Err(Errno::CANCELED.into());
        }
        self.metrics.disk_reads.inc();
        if uring::is_full() {
            self.metrics.queued_reads.inc();
        }
        let (key, bytes) = (file.key, range.end - range.start);
        let class = match priority {
            Priority::Reader => (bytes > SMALL_READ_BYTES).then_some(Class::Deep),
            _ => Some(Class::of_background_read(bytes)),
        };
        let outcome = match class.is_none().then(|| self.disk.read_on_ring(&file, range.clone())) {
            Some(Some(outcome)) => {
                drop(file);
                outcome.await
            }
            _ => Outcome::Unopened(file),
        };
        let read = match outcome {
            Outcome::Read(read) => read,
            Outcome::Unopened(file) => Box::pin(self.read_on_pool(file, range, class)).await,
        };
        if let Some(error) = read.as_ref().err().filter(|error| !is_transient(error)) {
            self.drop_damaged(key, error);
        }
        read
    }

    /// False if a file turns out to be gone, in which case it is dropped.
    pub async fn probe(self: &Arc<Self>, file: Arc<ExtentFile>) -> bool {
        let request = Request::new(Class::Lookup, file.tenant.clone(), 0);
        let (key, disk, (reply, probed)) = (file.key, self.disk.clone(), oneshot::channel());
        let queued = Arc::downgrade(&file);
        drop(file);
        self.queue.submit(request, move |_| {
            _ = reply.send(queued.upgrade().map_or(Ok(()), |file| disk.look_up(&file)));
        });
        match self.unless_stalled(probed).await {
            Some(Ok(Err(error))) if !is_transient(&error) => {
                tracing::debug!(%error, "a local copy is gone");
                self.evict([key].into_iter(), Disposal::Remove).await;
                false
            }
            _ => true,
        }
    }

    /// A read without a class waits for nothing but a thread of the pool.
    async fn read_on_pool(
        &self,
        file: Arc<ExtentFile>,
        range: Range<u64>,
        class: Option<Class>,
    ) -> io::Result<Bytes> {
        let (tenant, bytes) = (file.tenant.clone(), range.end - range.start);
        let (disk, (reply, read)) = (self.disk.clone(), oneshot::channel());
        let queued = Arc::downgrade(&file);
        let held = Some(file).filter(|_| class.is_none());
        let work = move |turn: &mut Turn| {
            if !reply.is_canceled()
                && let Some(file) = held.or_else(|| queued.upgrade())
            {
                let _ = reply.send(disk.read(&file, range, turn));
            }
        };
        match class {
            Some(class) => self.queue.submit(Request::new(class, tenant, bytes), work),
            None => self.queue.run_read(&Handle::current(), tenant, work),
        }
        let read = self.queue.watchdog().unless(Watchdog::have_reads_stalled, read).await;
        read.and_then(Result::ok).unwrap_or_else(|| Err(Errno::CANCELED.into()))
    }

    pub fn drop_damaged(self: &Arc<Self>, key: ExtentKey, why: &dyn std::error::Error) {
        let removal = self.extent_table().evict(key);
        if let Some(removal) = removal {
            tracing::warn!(file = %removal, %why, "dropping a damaged local copy");
            self.metrics.damaged_files.inc();
            drop(self.begin_disposal(removal, Disposal::Remove));
        }
    }

    /// Writes an extent that the extent table holds in memory, evicting others to make room.
    /// Resolves to whether it is on the disk; the work goes on if that is not waited for.
    ///
    /// A stall makes it false at once. A write that has begun then lets go of its bytes, which no budget
    /// counts any longer. If it still ends well, its file is removed, since the layer may have been evicted.
    pub fn keep(
        self: &Arc<Self>,
        tenant: TenantName,
        key: ExtentKey,
        data: Bytes,
    ) -> impl Future<Output = bool> + use<> {
        self.keep_as(Request::new(Class::Change, tenant, data.len() as u64), key, data)
    }

    /// As [`DiskCache::keep`], with the place in the disk's queue that `request` gives.
    pub fn keep_as(
        self: &Arc<Self>,
        request: Request,
        key: ExtentKey,
        data: Bytes,
    ) -> impl Future<Output = bool> + use<> {
        let disk_cache = self.clone();
        let task = self.background.spawn(async move {
            let kept = disk_cache.put(&request, key, data).await;
            disk_cache.extent_table().release(key);
            kept
        });
        async { task.await.unwrap_or(false) }
    }

    /// Removes the files of those of `keys` that have one and are not pinned.
    /// Resolves when they are gone or the disk has stalled; the work goes on if that is not waited for.
    pub fn evict<Keys: Iterator<Item = ExtentKey>>(
        self: &Arc<Self>,
        keys: Keys,
        disposal: Disposal,
    ) -> impl Future<Output = ()> + use<Keys> {
        let removals = keys.filter_map(|key| self.extent_table().evict(key));
        let tasks = Vec::from_iter(removals.map(|it| self.begin_disposal(it, disposal)));
        let disk_cache = self.clone();
        async move {
            disk_cache.unless_stalled(futures::future::join_all(tasks)).await;
        }
    }

    async fn put(self: &Arc<Self>, request: &Request, key: ExtentKey, data: Bytes) -> bool {
        let bytes = data.len() as u64;
        while let Some(site) =
            self.unless_stalled(self.make_room(request, key, bytes)).await.flatten()
        {
            let joins_a_bundle = site.neighbour.is_some();
            let Some(written) = self.write(site, data.clone(), request.clone()).await else {
                break;
            };
            match written {
                Ok(()) => return true,
                // The bundle may have been erased. It is closed now, so the next try goes elsewhere.
                Err(_) if joins_a_bundle => {}
                Err(error) => {
                    if self.takes_writes() {
                        tracing::warn!(%error, "the disk refused a write; carrying on without it");
                        *self.failed_at.lock() = Some(Instant::now());
                    }
                    self.metrics.failed_writes.inc();
                    break;
                }
            }
        }
        false
    }

    async fn make_room(
        self: &Arc<Self>,
        request: &Request,
        key: ExtentKey,
        bytes: u64,
    ) -> Option<Site> {
        let (mut disposals, mut freed_bytes) = (Vec::new(), 0);
        loop {
            let room = {
                let mut extent_table = self.extent_table();
                extent_table.align_slots(self.disk.sector_bytes());
                extent_table.reserve(&request.tenant, key)
            };
            match room {
                Room::Reserved(site) => return Some(site),
                Room::After(removal) => {
                    let file = removal.file();
                    if !file.is_spare() {
                        self.metrics.record_eviction(file.key);
                    }
                    let suits = size_class(file.bytes) == size_class(bytes);
                    let disposal = if suits { Disposal::Recycle } else { Disposal::Remove };
                    freed_bytes += file.bytes;
                    disposals.push(
                        self.background.spawn(self.clone().dispose_for_room(removal, disposal)),
                    );
                    let needs_more =
                        !suits && freed_bytes < bytes && disposals.len() < EVICTIONS_AT_ONCE;
                    if needs_more && request.has_waited() {
                        continue;
                    }
                    freed_bytes = 0;
                    let disposed = futures::future::join_all(disposals.drain(..)).await;
                    // Going on would condemn every file of a disk that refuses all changes.
                    if !disposed.into_iter().all(|it| it.unwrap_or(false)) {
                        *self.failed_at.lock() = Some(Instant::now());
                        return None;
                    }
                }
                Room::Soon => sleep(MOMENT).await,
                Room::None => return None,
            }
        }
    }

    /// `None` if it is [given up](DiskCache::unless_given_up) first.
    async fn write(
        self: &Arc<Self>,
        site: Site,
        data: Bytes,
        request: Request,
    ) -> Option<io::Result<()>> {
        let (key, data) = (site.file.key, Arc::new(Payload::new(data)));
        let mut write = Box::pin(self.clone().write_payload(site, data.clone(), request));
        let written = self.unless_stalled(&mut write).await;
        if written.is_none() {
            data.withdraw();
            self.extent_table().abandon_write(key);
            let disk_cache = self.clone();
            self.background.spawn(async move {
                let _ = write.await;
                disk_cache.extent_table().release(key);
                disk_cache.evict([key].into_iter(), Disposal::Remove).await;
            });
        }
        written
    }

    async fn write_payload(
        self: Arc<Self>,
        site: Site,
        data: Arc<Payload>,
        request: Request,
    ) -> io::Result<()> {
        let (file, tenant) = (site.file.clone(), site.file.tenant.clone());
        let write = move |disk: &Disk, turn: &mut Turn| disk.write(&site, &data, turn);
        let request = Request { class: request.class.for_write(file.bytes), ..request };
        let written = self.change(request, write).await.flatten();
        match written {
            Ok(()) => self.extent_table().written(file),
            Err(_) => self.extent_table().write_failed(&file),
        }
        if self.disk.has_leftovers() && !mem::replace(&mut *self.is_tidying.lock(), true) {
            self.background.spawn(self.clone().keep_tidying(tenant));
        }
        written
    }

    /// Removes what failed writes have left, since there may be no later write to do so.
    async fn keep_tidying(self: Arc<Self>, tenant: TenantName) {
        loop {
            sleep(RETRY_UNLINK_AFTER).await;
            let request = Request::new(Class::SmallChange, tenant.clone(), 0);
            _ = self.change(request, |disk, _| disk.remove_leftovers()).await;
            let mut is_tidying = self.is_tidying.lock();
            *is_tidying = self.disk.has_leftovers();
            if !*is_tidying {
                return;
            }
        }
    }

    /// Has the spares that hold pages of `tenant` removed within a minute, however busy the disk is.
    pub fn expire_spares_of(self: &Arc<Self>, tenant: &TenantName) {
        self.departed.lock().insert(tenant.clone());
        self.expire_spares_later();
    }

    fn expire_spares_later(self: &Arc<Self>) {
        if !mem::replace(&mut *self.is_expiring.lock(), true) {
            self.background.spawn(self.clone().expire_spares());
        }
    }

    /// Removes the spares that no write takes, one at a time, since discards hold up reads.
    async fn expire_spares(self: Arc<Self>) {
        loop {
            let (spares, departed) = {
                let mut is_expiring = self.is_expiring.lock();
                let (departed, spares) =
                    (mem::take(&mut *self.departed.lock()), self.extent_table().spares());
                *is_expiring = !spares.is_empty();
                (spares, departed)
            };
            if spares.is_empty() {
                return;
            }
            sleep(SPARE_LIFE).await;
            for (key, tenant) in spares {
                let has_left = departed.contains(&tenant) || self.departed.lock().contains(&tenant);
                if has_left || !self.queue.is_in_demand() {
                    self.evict([key].into_iter(), Disposal::Remove).await;
                }
            }
        }
    }

    /// If the disk refuses, the file keeps its space, and is tried again until it goes.
    fn begin_disposal(self: &Arc<Self>, removal: Removal, disposal: Disposal) -> JoinHandle<()> {
        self.readable.remove(&removal.file().key);
        let disk_cache = self.clone();
        self.background.spawn(async move {
            if let Some((removal, error)) = disk_cache.dispose(removal, disposal).await {
                disk_cache.retry_later(removal, &error);
            }
        })
    }

    /// False if the disk refuses. A read-only disk keeps the file in use, or else every write that
    /// wanted room would cost one more of the files that can still be read.
    async fn dispose_for_room(self: Arc<Self>, removal: Removal, disposal: Disposal) -> bool {
        self.readable.remove(&removal.file().key);
        let Some((removal, error)) = self.dispose(removal, disposal).await else { return true };
        if error.kind() == io::ErrorKind::ReadOnlyFilesystem {
            self.extent_table().reinstate(removal);
            self.metrics.failed_writes.inc();
        } else {
            self.retry_later(removal, &error);
        }
        false
    }

    fn retry_later(self: &Arc<Self>, mut removal: Removal, error: &io::Error) {
        tracing::warn!(file = %removal, %error, "could not remove a local copy");
        self.extent_table().removal_stalled();
        let disk_cache = self.clone();
        self.background.spawn(async move {
            loop {
                sleep(RETRY_UNLINK_AFTER).await;
                disk_cache.extent_table().removal_resumed();
                let Some((stuck, _)) = disk_cache.dispose(removal, Disposal::Remove).await else {
                    return;
                };
                disk_cache.extent_table().removal_stalled();
                removal = stuck;
            }
        });
    }

    /// Carries out a removal once the file is unread, or hands it back if the disk refuses.
    async fn dispose(
        self: &Arc<Self>,
        mut removal: Removal,
        disposal: Disposal,
    ) -> Option<(Removal, io::Error)> {
        let removal = loop {
            removal = match removal.seal() {
                Ok(sealed) => break sealed,
                Err(in_use) => in_use,
            };
            // A read that has stalled holds its file for as long as the disk hangs.
            sleep(if self.is_stalled() { TICK } else { MOMENT }).await;
        };
        let file = removal.file().clone();
        let is_kept = disposal == Disposal::Recycle && file.is_reusable();
        let spare = is_kept.then(|| self.extent_table().name_spare(&removal));
        // A removal may discard the file's blocks.
        let bytes = if is_kept { 0 } else { file.bytes };
        let request = Request::new(Class::SmallChange, file.tenant.clone(), bytes);
        let dispose = move |disk: &Disk, _: &mut Turn| match spare {
            Some(spare) if disk.set_aside(&file, &spare).is_ok() => Ok(Some(spare)),
            _ => disk.remove(&file).map(|()| None),
        };
        match self.change(request, dispose).await.flatten() {
            Ok(Some(spare)) => {
                self.extent_table().recycled(removal, spare);
                self.expire_spares_later();
            }
            Ok(None) => self.extent_table().removed(removal),
            Err(error) => return Some((removal, error)),
        }
        None
    }

    /// Fails only if the runtime is shutting down.
    async fn change<T: Send + 'static>(
        &self,
        request: Request,
        work: impl FnOnce(&Disk, &mut Turn) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (disk, (reply, done)) = (self.disk.clone(), oneshot::channel());
        self.queue.submit(request, move |turn| _ = reply.send(work(&disk, turn)));
        done.await.map_err(|_| Errno::CANCELED.into())
    }
}
