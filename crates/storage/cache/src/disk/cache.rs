//! Carries out on the disk what the extent table decides.
//!
//! Every step that changes the disk runs in a task of its own, so a caller that is cancelled
//! never leaves a file that the extent table does not know of.
//!
//! No caller waits for a disk that the [watchdog](super::watchdog) has declared stalled: a read
//! fails, a write is given up, and a removal goes on unattended.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::disk::directory::{Disk, Payload, is_transient};
use crate::disk::extent_table::{ExtentTable, Removal, Room, Site};
use crate::disk::watchdog::{Call, Lane, TICK, Watchdog};
use crate::error::Error;
use crate::extent::{ExtentFile, ExtentKey};
use crate::io::uring::{Outcome, drive_disk_reads};
use crate::metrics::Metrics;

/// The bounds on [`concurrent_changes`].
const CONCURRENT_CHANGES: RangeInclusive<usize> = 4..=16;
/// After a write fails, nothing is downloaded for the disk's sake for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(2);
const RETRY_UNLINK_AFTER: Duration = Duration::from_secs(30);
const SPARES_POLL: Duration = Duration::from_millis(500);
/// All spares go once no file has been set aside for this long.
const SPARES_IDLE: Duration = Duration::from_secs(10);
/// No spare stays for longer, since it may hold pages of a tenant that has been deleted.
const SPARE_LIFE: Duration = Duration::from_secs(60);
/// Readers hold a file for one read, so they are gone within moments.
const MOMENT: Duration = Duration::from_millis(1);

/// The right to make one change.
type Turn = OwnedSemaphorePermit;

/// What becomes of the file of an extent that is evicted.
#[derive(Clone, Copy)]
pub enum Disposal {
    Remove,
    /// It may stay for a while as a spare.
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
    changes: Arc<Semaphore>,
    failed_at: Mutex<Option<Instant>>,
    is_saturated: AtomicBool,
    /// When a file was last set aside. While this is set, a job tends the spares.
    spared_at: Mutex<Option<Instant>>,
    /// Whether a task is removing the files that failed writes have left.
    is_tidying: Mutex<bool>,
    background: Handle,
    metrics: Metrics,
}

/// How many files are written or removed at once. Each takes a thread, and with tiny files those are
/// busy in the kernel. Many more of them than of `background` threads would take those threads' cores.
pub fn concurrent_changes(background: &Handle) -> usize {
    let threads = background.metrics().num_workers();
    (2 * threads).clamp(*CONCURRENT_CHANGES.start(), *CONCURRENT_CHANGES.end())
}

impl DiskCache {
    pub fn new(
        extent_table: ExtentTable<Arrival>,
        disk: Disk,
        background: Handle,
        metrics: Metrics,
    ) -> Self {
        DiskCache {
            extent_table: Mutex::new(extent_table),
            disk: Arc::new(disk),
            changes: Arc::new(Semaphore::new(concurrent_changes(&background))),
            failed_at: Mutex::new(None),
            is_saturated: AtomicBool::new(false),
            spared_at: Mutex::new(None),
            is_tidying: Mutex::default(),
            background,
            metrics,
        }
    }

    pub fn extent_table(&self) -> MutexGuard<'_, ExtentTable<Arrival>> {
        self.extent_table.lock()
    }

    /// Whether the disk has stopped answering reads or changes.
    pub fn is_stalled(&self) -> bool {
        self.disk.watchdog().is_stalled()
    }

    pub fn have_reads_stalled(&self) -> bool {
        self.disk.watchdog().have_reads_stalled()
    }

    /// Runs `work`, but drops it if the disk has stalled, or as soon as it does.
    pub async fn unless_stalled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.disk.watchdog().unless(Watchdog::is_stalled, work).await
    }

    /// False while the disk has stalled, and for a while after it has refused a write, or to make room for one.
    pub fn takes_writes(&self) -> bool {
        !self.is_stalled()
            && self.failed_at.lock().is_none_or(|at| at.elapsed() > REST_AFTER_FAILURE)
    }

    pub fn set_saturated(&self, is_saturated: bool) {
        self.is_saturated.store(is_saturated, Relaxed);
    }

    /// Whether an extent may be downloaded for the sake of keeping it on the disk.
    pub fn wants_downloads(&self) -> bool {
        !self.is_saturated.load(Relaxed) && self.takes_writes()
    }

    /// Reads part of a file, unchecked. A file that cannot be read is dropped.
    /// While reads have stalled this fails, with an error that [says nothing against the file](is_transient).
    pub async fn read(
        self: &Arc<Self>,
        file: Arc<ExtentFile>,
        range: Range<u64>,
    ) -> io::Result<Bytes> {
        let key = file.key;
        let read =
            self.disk.watchdog().unless(Watchdog::have_reads_stalled, self.transfer(file, range));
        let Some(read) = read.await else {
            // This empties the ring's queue.
            drive_disk_reads();
            return Err(Errno::CANCELED.into());
        };
        if let Some(error) = read.as_ref().err().filter(|error| !is_transient(error)) {
            self.drop_damaged(key, error);
        }
        read
    }

    async fn transfer(&self, file: Arc<ExtentFile>, range: Range<u64>) -> io::Result<Bytes> {
        self.metrics.disk_reads.inc();
        let outcome = match self.disk.read_on_ring(&file, range.clone()) {
            Some(outcome) => {
                drop(file);
                outcome.await
            }
            None => Outcome::Unopened(file),
        };
        match outcome {
            Outcome::Read(read) => read,
            Outcome::Unopened(file) => {
                // The pool's own queue is the only limit. Taking turns here would need this thread
                // between every two reads, and it is busiest when the pool is needed most.
                let (disk, (reply, read)) = (self.disk.clone(), oneshot::channel());
                self.disk.run(&Handle::current(), Lane::Reads, move |call| {
                    if !reply.is_canceled() {
                        let _ = reply.send(disk.read(&file, range, call));
                    }
                });
                read.await.unwrap_or_else(|_| Err(Errno::CANCELED.into()))
            }
        }
    }

    pub fn drop_damaged(self: &Arc<Self>, key: ExtentKey, why: &dyn std::error::Error) {
        let removal = self.extent_table().evict(key);
        if let Some(removal) = removal {
            tracing::warn!(file = %removal, %why, "dropping a damaged local copy");
            self.metrics.damaged_files.inc();
            self.background.spawn(self.clone().remove(removal));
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
        let disk_cache = self.clone();
        let task = self.background.spawn(async move {
            let kept = disk_cache.put(&tenant, key, data).await;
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
    ) -> impl Future<Output = ()> + use<Keys> {
        self.dispose_of(keys, Disposal::Remove)
    }

    /// As [`DiskCache::evict`], with a choice of what becomes of the files.
    pub fn dispose_of<Keys: Iterator<Item = ExtentKey>>(
        self: &Arc<Self>,
        keys: Keys,
        disposal: Disposal,
    ) -> impl Future<Output = ()> + use<Keys> {
        let removals = keys.filter_map(|key| self.extent_table().evict(key));
        let dispose = |removal| {
            let disk_cache = self.clone();
            self.background.spawn(async move {
                let left = match disposal {
                    Disposal::Remove => Some(removal),
                    Disposal::Recycle => disk_cache.set_aside(removal).await.ok().flatten(),
                };
                if let Some(removal) = left {
                    disk_cache.remove(removal).await;
                }
            })
        };
        let tasks: Vec<_> = removals.map(dispose).collect();
        let disk_cache = self.clone();
        async move {
            disk_cache.unless_stalled(futures::future::join_all(tasks)).await;
        }
    }

    async fn put(self: &Arc<Self>, tenant: &TenantName, key: ExtentKey, data: Bytes) -> bool {
        while let Some(site) = self.unless_stalled(self.make_room(tenant, key)).await.flatten() {
            let joins_a_bundle = site.neighbour.is_some();
            let Some(written) = self.write(site, data.clone()).await else { break };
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

    async fn make_room(self: &Arc<Self>, tenant: &TenantName, key: ExtentKey) -> Option<Site> {
        loop {
            let room = self.extent_table().reserve(tenant, key);
            match room {
                Room::Reserved(site) => return Some(site),
                Room::After(removal) => {
                    self.metrics.record_eviction(removal.key());
                    // Going on would condemn every file of a disk that refuses all changes.
                    let recycling = self.background.spawn(self.clone().recycle(removal));
                    if !recycling.await.unwrap_or(false) {
                        *self.failed_at.lock() = Some(Instant::now());
                        return None;
                    }
                }
                Room::Soon => sleep(MOMENT).await,
                Room::None => return None,
            }
        }
    }

    /// `None` if the disk stalls first.
    async fn write(self: &Arc<Self>, site: Site, data: Bytes) -> Option<io::Result<()>> {
        let Some(turn) = self.unless_stalled(self.turn()).await else {
            self.extent_table().write_failed(&site.file);
            return None;
        };
        let (key, data) = (site.file.key, Arc::new(Payload::new(data)));
        let mut write = Box::pin(self.clone().write_in_turn(turn, site, data.clone()));
        let written = self.unless_stalled(&mut write).await;
        if written.is_none() {
            data.withdraw();
            self.extent_table().abandon_write(key);
            let disk_cache = self.clone();
            self.background.spawn(async move {
                let _ = write.await;
                disk_cache.extent_table().release(key);
                disk_cache.evict([key].into_iter()).await;
            });
        }
        written
    }

    async fn write_in_turn(
        self: Arc<Self>,
        turn: Turn,
        site: Site,
        data: Arc<Payload>,
    ) -> io::Result<()> {
        let (file, Site { file: copy, neighbour }) = (site.file.clone(), site);
        let disk_cache = self.clone();
        let write = move |disk: &Disk, call: &mut Call| match neighbour {
            Some(neighbour) => disk.write_beside(&neighbour, &copy, &data, call),
            None => disk.write(&copy, &data, || disk_cache.is_over_budget(), call),
        };
        let written = self.change_in_turn(turn, write).await.flatten();
        match written {
            Ok(()) => self.extent_table().written(file),
            Err(_) => self.extent_table().write_failed(&file),
        }
        if self.disk.has_leftovers() && !mem::replace(&mut *self.is_tidying.lock(), true) {
            self.background.spawn(self.clone().keep_tidying());
        }
        written
    }

    /// Removes what failed writes have left, since there may be no later write to do so.
    async fn keep_tidying(self: Arc<Self>) {
        loop {
            sleep(RETRY_UNLINK_AFTER).await;
            _ = self.change(Disk::remove_leftovers).await;
            let mut is_tidying = self.is_tidying.lock();
            *is_tidying = self.disk.has_leftovers();
            if !*is_tidying {
                return;
            }
        }
    }

    /// Whether spares take room that extents have reserved. The lock makes the two counts agree.
    fn is_over_budget(&self) -> bool {
        let extent_table = self.extent_table();
        self.disk.spares().borrowed_bytes() > extent_table.free_bytes()
    }

    /// As [`DiskCache::remove_for_room`], but the file may stay for a while as a spare.
    async fn recycle(self: Arc<Self>, removal: Removal) -> bool {
        match self.set_aside(removal).await {
            Ok(Some(removal)) => self.remove_for_room(removal).await,
            Ok(None) => true,
            Err(_) => false,
        }
    }

    /// Makes a file a spare, or else gives the removal back. Fails only if the runtime is shutting down.
    async fn set_aside(self: &Arc<Self>, removal: Removal) -> io::Result<Option<Removal>> {
        // A bundle has other members, whose bytes must not be written over.
        let is_shared = removal.unread().is_none_or(|file| file.slot.is_some());
        if is_shared || self.disk.spares().room_bytes() == 0 {
            return Ok(Some(removal));
        }
        let set_aside =
            |disk: &Disk| (removal.unread().is_some_and(|it| disk.set_aside(it)), removal);
        let (is_spare, removal) = self.change(set_aside).await?;
        if !is_spare {
            return Ok(Some(removal));
        }
        self.extent_table().removed(removal);
        if self.spared_at.lock().replace(Instant::now()).is_none() {
            self.background.spawn(self.clone().tend_spares());
        }
        Ok(None)
    }

    /// Removes the spares that nobody has taken, and all of them once no more are coming.
    async fn tend_spares(self: Arc<Self>) {
        let is_idle = |at: &mut Instant| at.elapsed() > SPARES_IDLE;
        let spares = self.disk.spares();
        loop {
            let are_unwanted = self.spared_at.lock().as_mut().is_some_and(is_idle);
            let age = if are_unwanted { Duration::ZERO } else { SPARE_LIFE };
            let remove = move |disk: &Disk| disk.remove_spare_older_than(age);
            if spares.has_older_than(age) && self.change(remove).await.unwrap_or(false) {
                continue;
            }
            if self.spared_at.lock().take_if(|at| is_idle(at) && spares.count() == 0).is_some() {
                return;
            }
            sleep(SPARES_POLL).await;
        }
    }

    /// False if the disk refuses. The file then keeps its space, and is tried again until it goes.
    async fn remove(self: Arc<Self>, removal: Removal) -> bool {
        self.unlink(removal).await.is_ok_and(|(removal, unlinked)| self.settle(removal, unlinked))
    }

    /// As [`DiskCache::remove`], for a file that is sound. A read-only disk keeps it in use, or else
    /// every write that wanted room would cost one more of the files that can still be read.
    async fn remove_for_room(self: Arc<Self>, removal: Removal) -> bool {
        let Ok((removal, unlinked)) = self.unlink(removal).await else { return false };
        if unlinked.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ReadOnlyFilesystem) {
            self.extent_table().reinstate(removal);
            self.metrics.failed_writes.inc();
            return false;
        }
        self.settle(removal, unlinked)
    }

    fn settle(self: &Arc<Self>, removal: Removal, unlinked: io::Result<()>) -> bool {
        if let Err(error) = unlinked {
            tracing::warn!(file = %removal, %error, "could not remove a local copy");
            self.extent_table().removal_stalled();
            self.background.spawn(self.clone().keep_unlinking(removal));
            return false;
        }
        self.extent_table().removed(removal);
        true
    }

    async fn keep_unlinking(self: Arc<Self>, mut removal: Removal) {
        loop {
            sleep(RETRY_UNLINK_AFTER).await;
            match self.unlink(removal).await {
                Ok((gone, Ok(()))) => {
                    let mut extent_table = self.extent_table();
                    extent_table.removal_resumed();
                    return extent_table.removed(gone);
                }
                Ok((stuck, Err(_))) => removal = stuck,
                Err(_) => return,
            }
        }
    }

    async fn unlink(self: &Arc<Self>, removal: Removal) -> io::Result<(Removal, io::Result<()>)> {
        while removal.unread().is_none() {
            // A read that has stalled holds its file for as long as the disk hangs.
            sleep(if self.is_stalled() { TICK } else { MOMENT }).await;
        }
        let unlink = move |disk: &Disk| {
            let unlinked = removal.unread().map_or(Ok(()), |file| disk.remove(file));
            (removal, unlinked)
        };
        self.change(unlink).await
    }

    /// Fails only if the runtime is shutting down.
    async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Disk) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.change_in_turn(self.turn().await, |disk, _| work(disk)).await
    }

    async fn turn(&self) -> Turn {
        self.changes.clone().acquire_owned().await.expect("it is never closed")
    }

    async fn change_in_turn<T: Send + 'static>(
        &self,
        _turn: Turn,
        work: impl FnOnce(&Disk, &mut Call) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (disk, (reply, done)) = (self.disk.clone(), oneshot::channel());
        self.disk
            .run(&self.background, Lane::Changes, move |call| _ = reply.send(work(&disk, call)));
        done.await.map_err(|_| Errno::CANCELED.into())
    }
}
