//! Holds a new layer until it is uploaded, and writes it to the disk cache behind its writer's back.
//!
//! Only the store makes log durable, so **a flush never waits for the local disk.** A flushed layer
//! is *pinned* in memory until it is uploaded. It is read and uploaded from there and never from the
//! disk, and it counts against the memory for log. Its writes to the disk run meanwhile, and
//! [may be dropped](write_behind) once it is uploaded.

mod provisional;
mod write_behind;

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
use tidewell_layer::{Finished, Layer, LayerId};
use tidewell_resources::{Charge, Meter};
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::provisional::Activity;
pub use self::provisional::Provisional;
pub(crate) use self::write_behind::WriteBehind;
use crate::disk::cache::DiskCache;
use crate::extent::{Extent, ExtentKey};
use crate::io::queue::{Class, Request};
use crate::memory::cache::MemoryCache;

/// A disk that takes longer than this to write one extent will not work off a backlog.
const SLOW_WRITE: Duration = Duration::from_secs(1);
/// What a write keeps beside its bytes: its tasks, and its entries in the tables.
const WRITE_OVERHEAD_BYTES: u64 = 4096;

/// Resolves when every write of one layer to the disk has ended.
pub(crate) type Writes = Shared<BoxFuture<'static, ()>>;

/// What every layer that is being staged shares.
pub(crate) struct Stage {
    pub disk_cache: Arc<DiskCache>,
    pub memory: Arc<MemoryCache>,
    pub background: Handle,
    /// Flushed extents that are in memory, for their upload or for their write to the disk.
    pub held: Meter,
    /// The part of that which waits for its upload.
    pub unuploaded: Meter,
    /// The part of that whose write to the disk has not ended.
    pub unwritten: Meter,
    /// The part of that whose write has been in progress for longer than [`SLOW_WRITE`].
    pub slow: Meter,
    /// The most that writes of uploaded layers keep while the disk is that slow.
    pub buffer_bytes: u64,
    pub write_behind: WriteBehind,
    /// The segments of spill logs that are in memory, which are part of `held`.
    pub spilling: Meter,
    pub skipped_bytes: Counter,
    pub written_around_bytes: Counter,
    pub spilled_bytes: Counter,
    /// The finished layers that are still being written to the disk, and what drops their waiting writes.
    pub writes: Mutex<HashMap<LayerId, (Writes, CancellationToken)>>,
}

/// A flushed extent, which stays pinned until its upload and its write have both let go of it.
struct Pinned {
    disk_cache: Arc<DiskCache>,
    key: ExtentKey,
    data: Bytes,
    _held: Charge,
    _user: TaskTrackerToken,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.disk_cache.extent_table().unpin(self.key);
    }
}

/// What makes a layer, which decides where it is held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// It is pinned, since it is read before its upload.
    Flush,
    /// The same, but it is not written to the disk.
    FlushAroundDisk,
    /// It is only written to the disk.
    Compaction,
}

/// A layer that is being made.
pub struct Staging {
    stage: Arc<Stage>,
    tenant: TenantName,
    layer: LayerId,
    offset: u64,
    source: Source,
    pinned: Vec<Arc<Pinned>>,
    unuploaded: Charge,
    writes: Vec<JoinHandle<()>>,
    activity: Arc<Activity>,
    user: TaskTrackerToken,
}

/// A layer that has been made. If a flush made it, it cannot be evicted until this is dropped.
pub struct Staged {
    layer: Arc<Layer>,
    pinned: Vec<Arc<Pinned>>,
    _unuploaded: Charge,
    activity: Arc<Activity>,
}

impl Staging {
    pub(crate) fn new(
        stage: Arc<Stage>,
        tenant: TenantName,
        layer: LayerId,
        source: Source,
    ) -> Self {
        let activity = Arc::new(Activity::default());
        Staging {
            unuploaded: stage.unuploaded.charge(0),
            stage,
            tenant,
            layer,
            offset: 0,
            source,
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

    /// Takes the layer's next [`EXTENT_BYTES`](crate::EXTENT_BYTES) of blocks. A compaction waits
    /// here for the write of the extent before, so that it runs no faster than the disk.
    pub async fn add(&mut self, data: Bytes) {
        let number = self.activity.extents.fetch_add(1, Relaxed);
        let key = ExtentKey { layer: self.layer, number };
        self.offset += data.len() as u64;
        if self.source != Source::Compaction {
            self.pin(key, data);
        } else {
            join_all(self.writes.drain(..)).await;
            self.stage.disk_cache.extent_table().hold_new(key, data.clone(), false);
            let request = Request::new(Class::Compaction, self.tenant.clone(), data.len() as u64);
            let write = self.stage.disk_cache.keep_as(request, key, data);
            self.writes.push(self.activity.users.spawn_on(write.map(drop), &self.stage.background));
        }
    }

    fn pin(&mut self, key: ExtentKey, data: Bytes) {
        let (stage, bytes) = (self.stage.clone(), data.len() as u64);
        stage.disk_cache.extent_table().hold_new(key, data.clone(), true);
        let pinned = Arc::new(Pinned {
            disk_cache: stage.disk_cache.clone(),
            key,
            data,
            _held: stage.held.charge(bytes),
            _user: self.user.clone(),
        });
        self.pinned.push(pinned.clone());
        self.unuploaded.add(bytes);
        if self.source == Source::FlushAroundDisk {
            stage.written_around_bytes.inc_by(bytes);
            return;
        }
        let charges = (stage.unwritten.charge(bytes), stage.held.charge(WRITE_OVERHEAD_BYTES));
        let request = Request::new(Class::Change, self.tenant.clone(), bytes);
        let activity = self.activity.clone();
        self.writes.push(self.stage.background.spawn(async move {
            let _charges = charges;
            let turn = stage.write_behind.turn(bytes + WRITE_OVERHEAD_BYTES, &activity.uploaded);
            let Some(_turn) = activity.drop_writes.run_until_cancelled(turn).await.flatten() else {
                stage.skipped_bytes.inc_by(bytes);
                return;
            };
            let data = pinned.data.clone();
            let mut write = pin!(stage.disk_cache.keep_as(request, key, data));
            if timeout(SLOW_WRITE, &mut write).await.is_err() {
                let _slow = stage.slow.charge(bytes);
                write.await;
            }
        }));
    }

    /// Takes the rest of the layer, and keeps its table in memory.
    pub async fn finish(mut self, finished: Finished) -> Staged {
        let Finished { layer, table, mut rest } = finished;
        for extent in Extent::covering(&layer, self.offset..layer.bytes) {
            self.add(rest.split_to(extent.bytes() as usize)).await;
        }
        let Staging { stage, writes, pinned, unuploaded, source, activity, user: _user, .. } = self;
        let (id, writes) = (layer.id, join_all(writes).map(drop));
        if source != Source::Compaction {
            let (writes, owner) = (writes.boxed().shared(), stage.clone());
            stage.writes.lock().insert(id, (writes.clone(), activity.drop_writes.clone()));
            stage.background.spawn(writes.map(move |()| drop(owner.writes.lock().remove(&id))));
        } else {
            writes.await;
        }
        stage.memory.insert_table(id, table);
        Staged { layer: Arc::new(layer), pinned, _unuploaded: unuploaded, activity }
    }
}

impl Staged {
    /// The layer.
    pub fn layer(&self) -> &Arc<Layer> {
        &self.layer
    }

    /// The bytes of a pinned layer, in order.
    pub fn pieces(&self) -> impl Iterator<Item = Bytes> {
        self.pinned.iter().map(|pinned| pinned.data.clone())
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.activity.uploaded.cancel();
    }
}
