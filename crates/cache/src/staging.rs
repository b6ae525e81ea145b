//! Puts a new layer on the disk while it is being made.
//!
//! A flushed layer is read before it is uploaded, so its extents are pinned until then. If the
//! disk has no room for one, it stays in memory and counts against the memory for log, which holds
//! ingest back. Nothing here ever waits for room, so a full disk cannot stop an upload.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidewell_layer::{Finished, Layer, LayerId, checksum};
use tidewell_types::TenantName;

use crate::disk::cache::DiskCache;
use crate::disk::directory::is_transient;
use crate::disk::extent_table::ExtentLocation;
use crate::error::OnlyCopyLost;
use crate::extent::{Extent, ExtentKey};
use crate::memory::cache::MemoryCache;
use tidewell_memory::{Charge, Meter};

/// What every layer that is being staged shares.
pub(crate) struct Stage {
    pub disk_cache: Arc<DiskCache>,
    pub memory: Arc<MemoryCache>,
    /// Pinned extents that are in memory.
    pub held: Meter,
    /// Up to this much is held even though it is on the disk, to save reading it back.
    pub spare_copy_bytes: u64,
}

struct Pinned {
    key: ExtentKey,
    bytes: u64,
    checksum: u32,
    copy: Option<(Bytes, Charge)>,
}

/// Pins until it is dropped.
struct Pins {
    disk_cache: Arc<DiskCache>,
    extents: Vec<Pinned>,
}

impl Drop for Pins {
    fn drop(&mut self) {
        self.extents.iter().for_each(|extent| self.disk_cache.extent_table().unpin(extent.key));
    }
}

/// A layer that is being made.
pub struct Staging {
    stage: Arc<Stage>,
    tenant: TenantName,
    next: ExtentKey,
    offset: u64,
    pinned: bool,
    is_unwanted: bool,
    pins: Pins,
    /// The write of the last extent, which goes on while the next is made.
    writing: Option<BoxFuture<'static, bool>>,
}

/// A layer that has been made. If it was pinned, it cannot be evicted until this is dropped.
pub struct Staged {
    layer: Arc<Layer>,
    pins: Pins,
}

impl Staging {
    pub(crate) fn new(stage: Arc<Stage>, tenant: TenantName, layer: LayerId, pinned: bool) -> Self {
        let pins = Pins { disk_cache: stage.disk_cache.clone(), extents: Vec::new() };
        Staging {
            stage,
            tenant,
            next: ExtentKey { layer, number: 0 },
            offset: 0,
            pinned,
            is_unwanted: false,
            pins,
            writing: None,
        }
    }

    /// Says that nobody will read the layer. It goes to the disk only if it is pinned and uploads lag.
    pub fn spare_the_disk(&mut self) {
        self.is_unwanted = true;
    }

    /// Takes the layer's next [`EXTENT_BYTES`](crate::EXTENT_BYTES) of blocks.
    pub async fn add(&mut self, data: Bytes) {
        self.finish_writing().await;
        let (stage, key, bytes) = (&self.stage, self.next, data.len() as u64);
        self.next.number += 1;
        self.offset += bytes;
        if self.is_unwanted && !self.pinned {
            return;
        }
        stage.disk_cache.extent_table().hold_new(key, data.clone(), self.pinned);
        if self.pinned {
            let copy = Some((data.clone(), stage.held.charge(bytes)));
            self.pins.extents.push(Pinned { key, bytes, checksum: checksum(&data), copy });
        }
        if !self.is_unwanted || stage.held.bytes() > stage.spare_copy_bytes / 2 {
            self.writing = Some(Box::pin(stage.disk_cache.keep(self.tenant.clone(), key, data)));
        }
    }

    async fn finish_writing(&mut self) {
        if let Some(writing) = self.writing.take()
            && writing.await
            && let Some(pinned) = self.pins.extents.last_mut()
            && self.stage.held.bytes() > self.stage.spare_copy_bytes
        {
            pinned.copy = None;
        }
    }

    /// Takes the rest of the layer, and keeps its table and shared blocks in memory.
    pub async fn finish(mut self, finished: Finished) -> Staged {
        let Finished { layer, table, mut rest, shared_blocks } = finished;
        for extent in Extent::covering(&layer, self.offset..layer.bytes) {
            self.add(rest.split_to(extent.bytes() as usize)).await;
        }
        self.finish_writing().await;
        let table = self.stage.memory.insert_table(layer.id, table);
        for (number, block) in shared_blocks {
            self.stage.memory.insert_wanted_block(&table, number, &block);
            tokio::task::coop::consume_budget().await;
        }
        Staged { layer: Arc::new(layer), pins: self.pins }
    }
}

impl Staged {
    /// The layer.
    pub fn layer(&self) -> &Arc<Layer> {
        &self.layer
    }

    /// In how many pieces a pinned layer can be read back.
    pub fn pieces(&self) -> usize {
        self.pins.extents.len()
    }

    /// One piece, checked.
    pub async fn piece(&self, number: usize) -> Result<Bytes, OnlyCopyLost> {
        let extent = &self.pins.extents[number];
        if let Some((data, _)) = &extent.copy {
            return Ok(data.clone());
        }
        let (disk_cache, lost) = (&self.pins.disk_cache, OnlyCopyLost(self.layer.object.clone()));
        loop {
            let ExtentLocation::Disk(file) = disk_cache.extent_table().location(extent.key) else {
                return Err(lost);
            };
            match disk_cache.read(file, 0..extent.bytes).await {
                Ok(data) if checksum(&data) == extent.checksum => return Ok(data),
                Ok(_) => disk_cache.drop_damaged(extent.key, &lost),
                Err(error) if is_transient(&error) => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                Err(_) => return Err(lost),
            }
        }
    }
}
