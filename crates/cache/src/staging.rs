//! Holds a new layer until it is uploaded, and writes it to the disk cache behind its writer's back.
//!
//! Only the store makes log durable, so **a flush never waits for the local disk.** A flushed layer
//! is read and uploaded from memory, where it counts against the memory for log. Its writes to the
//! disk run meanwhile (write-behind), and those that have not begun when the upload ends are
//! dropped if the disk has fallen too far behind and is busy with reads or has stalled.
//!
//! A flushed layer is *pinned* until it is uploaded, so that it cannot be evicted. When uploads lag,
//! a pinned extent that has reached the disk gives up its memory, and is read back for its upload.

mod provisional;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidewell_layer::{Finished, Layer, LayerId, checksum};
use tidewell_memory::{Charge, Meter, PROCESS_MEMORY};
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::provisional::Activity;
pub use self::provisional::Provisional;
use crate::disk::cache::DiskCache;
use crate::disk::directory::is_transient;
use crate::disk::extent_table::ExtentLocation;
use crate::error::OnlyCopyLost;
use crate::extent::{Extent, ExtentKey};
use crate::memory::cache::MemoryCache;

/// A disk that takes longer than this to write one extent has stalled.
const STALLED_WRITE: Duration = Duration::from_secs(1);

/// Resolves when every write of one layer to the disk has ended.
pub(crate) type Writes = Shared<BoxFuture<'static, ()>>;

/// What every layer that is being staged shares.
pub(crate) struct Stage {
    pub disk_cache: Arc<DiskCache>,
    pub memory: Arc<MemoryCache>,
    pub background: Handle,
    /// Flushed extents that are in memory, for their upload or for their write to the disk.
    pub held: Meter,
    /// The part of that whose write to the disk has not ended.
    pub unwritten: Meter,
    /// The part of that whose write has been in progress for longer than [`STALLED_WRITE`].
    pub stalled: Meter,
    /// Above this much in `unwritten`, writes may be dropped. Up to this much is also held although it is on the disk, which
    /// saves reading it back.
    pub buffer_bytes: u64,
    /// Writes wait here, where they can still be dropped.
    pub write_turns: Semaphore,
    pub skipped_bytes: Counter,
    /// The finished layers that are still being written to the disk.
    pub writes: Mutex<HashMap<LayerId, Writes>>,
}

impl Stage {
    fn is_far_behind(&self) -> bool {
        self.unwritten.bytes() > self.buffer_bytes
    }

    /// Waits for the turn of a write. Gives up if the disk has stalled with too many writes waiting,
    /// unless the extent's upload still holds it.
    async fn write_turn(&self, pinned: &Arc<Pinned>) -> Option<SemaphorePermit<'_>> {
        let mut turn = pin!(self.write_turns.acquire());
        loop {
            if let Ok(turn) = timeout(STALLED_WRITE, &mut turn).await {
                return turn.ok();
            }
            if self.stalled.bytes() > 0 && self.is_far_behind() && Arc::strong_count(pinned) == 1 {
                return None;
            }
        }
    }
}

/// A flushed extent, which stays pinned until its upload and its write have both let go of it.
struct Pinned {
    disk_cache: Arc<DiskCache>,
    key: ExtentKey,
    bytes: u64,
    checksum: u32,
    copy: Mutex<Option<(Bytes, Charge)>>,
    _user: TaskTrackerToken,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.disk_cache.extent_table().unpin(self.key);
    }
}

/// A layer that is being made.
pub struct Staging {
    stage: Arc<Stage>,
    tenant: TenantName,
    layer: LayerId,
    offset: u64,
    is_flush: bool,
    is_unwanted: bool,
    pinned: Vec<Arc<Pinned>>,
    writes: Vec<JoinHandle<()>>,
    activity: Arc<Activity>,
    user: TaskTrackerToken,
}

/// A layer that has been made. If a flush made it, it cannot be evicted until this is dropped.
pub struct Staged {
    layer: Arc<Layer>,
    pinned: Vec<Arc<Pinned>>,
    stage: Arc<Stage>,
    activity: Arc<Activity>,
}

impl Staging {
    pub(crate) fn new(
        stage: Arc<Stage>,
        tenant: TenantName,
        layer: LayerId,
        is_flush: bool,
    ) -> Self {
        let activity = Arc::new(Activity::default());
        Staging {
            stage,
            tenant,
            layer,
            offset: 0,
            is_flush,
            is_unwanted: false,
            pinned: Vec::new(),
            writes: Vec::new(),
            user: activity.users.token(),
            activity,
        }
    }

    /// Makes the layer's stay in the cache depend on the success of the job that makes it.
    pub fn provisional(&self) -> Provisional {
        let activity = Some(self.activity.clone());
        Provisional { stage: self.stage.clone(), layer: self.layer, activity }
    }

    /// Says that nobody will read the layer. It then goes to the disk only if it is pinned and
    /// uploads lag.
    pub fn skip_the_disk(&mut self) {
        self.is_unwanted = true;
    }

    /// Takes the layer's next [`EXTENT_BYTES`](crate::EXTENT_BYTES) of blocks. A compaction waits
    /// here for the write of the extent before, so that it runs no faster than the disk.
    pub async fn add(&mut self, data: Bytes) {
        let number = self.activity.extents.fetch_add(1, Relaxed);
        let key = ExtentKey { layer: self.layer, number };
        self.offset += data.len() as u64;
        if self.is_flush {
            self.pin(key, data);
        } else if !self.is_unwanted {
            join_all(self.writes.drain(..)).await;
            self.stage.disk_cache.extent_table().hold_new(key, data.clone(), false);
            let write = self.stage.disk_cache.keep(self.tenant.clone(), key, data);
            self.writes.push(self.activity.users.spawn_on(write.map(drop), &self.stage.background));
        }
    }

    fn pin(&mut self, key: ExtentKey, data: Bytes) {
        let (stage, bytes) = (self.stage.clone(), data.len() as u64);
        stage.disk_cache.extent_table().hold_new(key, data.clone(), true);
        let pinned = Arc::new(Pinned {
            disk_cache: stage.disk_cache.clone(),
            key,
            bytes,
            checksum: checksum(&data),
            copy: Mutex::new(Some((data.clone(), stage.held.charge(bytes)))),
            _user: self.user.clone(),
        });
        self.pinned.push(pinned.clone());

        let do_uploads_lag = stage.held.bytes() > stage.buffer_bytes;
        if self.is_unwanted && !do_uploads_lag {
            stage.skipped_bytes.inc_by(bytes);
            return;
        }
        let (unwritten, tenant) = (stage.unwritten.charge(bytes), self.tenant.clone());
        let dropped = self.activity.drop_writes.clone();
        self.writes.push(self.stage.background.spawn(async move {
            let _unwritten = unwritten;
            let turn = dropped.run_until_cancelled(stage.write_turn(&pinned)).await;
            let Some(_turn) = turn.flatten() else {
                stage.skipped_bytes.inc_by(bytes);
                return;
            };
            let mut write = pin!(stage.disk_cache.keep(tenant, key, data));
            let is_written = match timeout(STALLED_WRITE, &mut write).await {
                Ok(is_written) => is_written,
                Err(_) => {
                    let _stalled = stage.stalled.charge(bytes);
                    write.await
                }
            };
            if is_written && stage.held.bytes() > stage.buffer_bytes {
                pinned.copy.lock().take();
            }
        }));
    }

    /// Takes the rest of the layer, and keeps its table in memory.
    pub async fn finish(mut self, finished: Finished) -> Staged {
        let Finished { layer, table, mut rest } = finished;
        for extent in Extent::covering(&layer, self.offset..layer.bytes) {
            self.add(rest.split_to(extent.bytes() as usize)).await;
        }
        let Staging { stage, writes, pinned, is_flush, activity, user: _user, .. } = self;
        let (id, writes) = (layer.id, join_all(writes).map(drop));
        if is_flush {
            let (writes, owner) = (writes.boxed().shared(), stage.clone());
            stage.writes.lock().insert(id, writes.clone());
            stage.background.spawn(writes.map(move |()| drop(owner.writes.lock().remove(&id))));
        } else {
            writes.await;
        }
        stage.memory.insert_table(id, table);
        Staged { layer: Arc::new(layer), pinned, stage, activity }
    }
}

impl Staged {
    /// The layer.
    pub fn layer(&self) -> &Arc<Layer> {
        &self.layer
    }

    /// Unpins a layer that has been uploaded. Its writes to the disk normally go on, and if they
    /// pile up, their memory slows ingest to the speed of the disk. But they are dropped rather than
    /// compete with readers, or wait for a disk that has stalled.
    pub fn release(self, is_disk_busy: bool) {
        if self.stage.is_far_behind() && (is_disk_busy || self.stage.stalled.bytes() > 0) {
            self.activity.drop_writes.cancel();
        }
    }

    /// In how many pieces a pinned layer can be read back.
    pub fn pieces(&self) -> usize {
        self.pinned.len()
    }

    /// One piece, checked.
    pub async fn piece(&self, number: usize) -> Result<Bytes, OnlyCopyLost> {
        let Pinned { disk_cache, key, bytes, checksum: expected, copy, .. } = &*self.pinned[number];
        if let Some((data, _)) = &*copy.lock() {
            return Ok(data.clone());
        }
        let lost = OnlyCopyLost(self.layer.object.clone());
        PROCESS_MEMORY.wait_for_room().await;
        loop {
            let ExtentLocation::Disk(file) = disk_cache.extent_table().location(*key) else {
                return Err(lost);
            };
            match disk_cache.read(file, 0..*bytes).await {
                Ok(data) if checksum(&data) == *expected => return Ok(data),
                Ok(_) => disk_cache.drop_damaged(*key, &lost),
                Err(error) if is_transient(&error) => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                Err(_) => return Err(lost),
            }
        }
    }
}
