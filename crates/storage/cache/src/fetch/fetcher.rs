//! Gets bytes from the store, in the cheapest of three ways.
//!
//! - A lone reader asks for just its own range, and a scan for a window at a time.
//! - An extent whose ranged reads have cost as much as it would is downloaded, if it may stay.
//! - A stampede on one layer gets a single download of all its blocks, in a fixed number of parts.
//!   If it hits only some of the extents, those are downloaded.
//!
//! A download belongs to no reader. It wakes each one as that reader's extent arrives.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::channel::oneshot;
use tidewell_layer::{Layer, LayerId};
use tidewell_resources::{Meter, PROCESS_MEMORY};
use tidewell_store::{Priority, Store};
use tidewell_types::Malformed;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, sleep_until};

use crate::disk::cache::{Arrival, DiskCache};
use crate::disk::extent_table::ExtentLocation;
use crate::disk::policy::Pattern;
use crate::error::Error;
use crate::extent::{EXTENT_BYTES, Extent, SMALL_BYTES};
use crate::fetch::readahead::Readahead;
use crate::fetch::single_flight::SingleFlight;
use crate::fetch::stampede::{Member, Place, Scope, StampedeDetector};
use crate::metrics::Metrics;

/// A stampede is at least this many readers.
const STAMPEDE_READERS: usize = 32;
/// While readers pour in, each waits this long at a time to see whether they make a stampede.
const GATHER_STEP: Duration = Duration::from_millis(2);
const GATHER_STEPS: usize = 10;
/// An extent this small is fetched whole even if it cannot stay: its table and blocks come at once.
const TINY_BYTES: u64 = 64 << 10;
/// What one tenant may have in flight of small extents that are fetched whole for a part of them.
/// Nothing paces those requests, so other tenants' reads of the store queue behind all their bytes.
const SMALL_DOWNLOAD_BYTES: u64 = 8 << 20;
/// Tenants are hashed into this many shares of that size.
const SHARES: u64 = 251;

/// The duty to download one extent and to tell its readers how that went.
struct Claim {
    extent: Extent,
    readers: oneshot::Sender<Result<Bytes, Error>>,
    /// Whether the extent table has already said that it may stay.
    admitted: bool,
    scope: Scope,
}

pub struct Fetcher {
    store: Store,
    disk_cache: Arc<DiskCache>,
    stampedes: StampedeDetector,
    ranges: SingleFlight<(LayerId, Range<u64>), Bytes>,
    windows: Readahead,
    /// Bytes of extents that are on their way from the store to the disk.
    buffers: Arc<Semaphore>,
    buffer_bytes: usize,
    /// More of that memory, for small extents alone. Otherwise, while large downloads queue for the
    /// buffers, each read of a small tenant would make requests of its own.
    small_buffers: Arc<Semaphore>,
    small_downloads: Vec<Meter>,
    download_parts: usize,
    background: Handle,
    metrics: Metrics,
}

impl Fetcher {
    pub fn new(
        store: Store,
        disk_cache: Arc<DiskCache>,
        buffer_bytes: u64,
        download_parts: usize,
        background: Handle,
        metrics: Metrics,
    ) -> Self {
        // One extent for each part of a download and a few on their way to the disk fill the link.
        let most_bytes = (download_parts as u64 + 4).min(128) * EXTENT_BYTES;
        let small_bytes = buffer_bytes.saturating_sub(most_bytes).min(most_bytes);
        let buffer_bytes = buffer_bytes.clamp(2 * EXTENT_BYTES, most_bytes) as usize;
        Fetcher {
            store,
            disk_cache,
            stampedes: StampedeDetector::default(),
            ranges: SingleFlight::default(),
            windows: Readahead::new(buffer_bytes as u64 / 4),
            buffers: Arc::new(Semaphore::new(buffer_bytes)),
            buffer_bytes,
            small_buffers: Arc::new(Semaphore::new(small_bytes as usize)),
            small_downloads: (0..SHARES).map(|_| Meter::default()).collect(),
            download_parts: download_parts.max(1),
            background,
            metrics,
        }
    }

    /// Counts a reader that has to wait for a large layer, and downloads it if that makes a stampede.
    pub fn join_stampede(self: &Arc<Self>, layer: &Arc<Layer>, place: Place) -> Option<Member<'_>> {
        let member = (layer.bytes > SMALL_BYTES).then(|| self.stampedes.join(layer.id, place))?;
        self.download_for_stampede(layer, &member, false);
        Some(member)
    }

    /// Notes that some of `layer` could not be read back from this machine, or failed its check.
    pub fn record_damage(&self, layer: &Layer) {
        self.stampedes.record_damage(layer.id);
    }

    /// Gets `range`, which lies in `extent`, for a reader that did not find it on this machine.
    /// `None` means that it has reached this machine meanwhile.
    pub async fn fetch(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        extent: &Extent,
        range: Range<u64>,
        pattern: Pattern,
    ) -> Option<Result<Bytes, Error>> {
        self.metrics.record_miss(extent.key);
        let scanning = pattern == Pattern::Scan;
        // A scan keeps many reads waiting too, but they already share their requests.
        let member = match scanning {
            false => self.join_stampede(layer, Place::Extent(extent.key.number)),
            true if self.stampedes.is_gathering(layer.id) => {
                self.join_stampede(layer, Place::Scanned(extent.key.number))
            }
            true => None,
        };
        if let Some(until) = self.stampedes.paused_until(layer.id) {
            sleep_until(until).await;
        }
        if let Some(member) = &member {
            self.gather(layer, extent, member).await;
        }
        self.download_if_deserved(layer, extent, range == extent.range);

        let crowded = member.as_ref().is_some_and(|member| member.readers() >= STAMPEDE_READERS);
        let location = self.disk_cache.extent_table().location(extent.key);
        match location {
            ExtentLocation::Arriving(Arrival { data, urgent }) if urgent || crowded || scanning => {
                let data = data.await.unwrap_or_else(|_| Err(Error::interrupted()));
                Some(data.map(|data| extent.slice(&data, &range)))
            }
            ExtentLocation::Store if scanning => {
                let request = |window| self.request(layer, window, Priority::Reader);
                Some(self.windows.read(extent, range, &self.background, request).await)
            }
            ExtentLocation::Arriving(_) | ExtentLocation::Store => {
                Some(self.fetch_range(layer, range, Priority::Reader).await)
            }
            ExtentLocation::Memory(_) | ExtentLocation::Disk(_) => None,
        }
    }

    /// Asks the store for just `range`, once for all who want it at this moment.
    pub async fn fetch_range(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        let key = (layer.id, range.clone());
        self.ranges.join(key, &self.background, || self.request(layer, range, priority)).await
    }

    /// Asks the store for `range` until `check` accepts it, or the layer proves to be damaged.
    pub async fn fetch_checked<T>(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
        priority: Priority,
        check: impl Fn(&Bytes) -> Result<T, Malformed>,
    ) -> Result<T, Error> {
        let fetch = || self.fetch_range(layer, range.clone(), priority);
        let store_error = |error| Error::from_store(&layer.object, error);
        let checked = self.store.read_checked(layer, priority, fetch, check, store_error).await?;
        checked.map_err(|why| Error::Corrupt(layer.object.clone(), why))
    }

    fn request(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
        priority: Priority,
    ) -> impl Future<Output = Result<Bytes, Error>> + use<> {
        self.metrics.ranged_fetches.inc();
        let (store, layer) = (self.store.clone(), layer.clone());
        async move {
            let read = store.read(&layer, range, priority).await;
            read.map_err(|error| Error::from_store(&layer.object, error))
        }
    }

    /// Waits a few milliseconds, which are little beside a request, while a stampede is forming.
    async fn gather(self: &Arc<Self>, layer: &Arc<Layer>, extent: &Extent, member: &Member<'_>) {
        let mut before = 1;
        for _ in 0..GATHER_STEPS {
            self.download_for_stampede(layer, member, false);
            let readers = member.readers();
            let unclaimed = matches!(
                self.disk_cache.extent_table().location(extent.key),
                ExtentLocation::Store
            );
            if !unclaimed || readers <= before + before / 16 {
                break;
            }
            before = readers;
            member.gather_for(GATHER_STEP);
            sleep(GATHER_STEP).await;
        }
        self.download_for_stampede(layer, member, true);
    }

    /// Until a stampede `has_formed`, it may still spread, so no part of the layer is singled out.
    fn download_for_stampede(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        member: &Member,
        has_formed: bool,
    ) {
        if member.readers() < STAMPEDE_READERS || !member.may_download(Scope::Whole) {
            return;
        }
        // One hold of the lock, so that two readers cannot each claim a part of the layer.
        let mut extent_table = self.disk_cache.extent_table();
        let mut missing: Vec<Extent> = Extent::covering(layer, 0..layer.tail().start)
            .filter(|extent| matches!(extent_table.location(extent.key), ExtentLocation::Store))
            .collect();
        let scope = if member.is_worth(&missing) { Scope::Whole } else { Scope::Part };
        if scope == Scope::Part {
            let may_download = has_formed && member.may_download(scope);
            missing.retain(|extent| may_download && member.is_crowded(extent));
        }
        let part_extents = missing.len().div_ceil(self.download_parts);
        let mut parts: Vec<Vec<Claim>> = Vec::new();
        for extent in missing {
            let (claim, arrival) = Claim::new(extent, scope, true, false);
            if !extent_table.begin_fetch(&claim.extent, arrival) {
                continue;
            }
            let continues = |last: &Claim| last.extent.range.end == claim.extent.range.start;
            match parts.last_mut() {
                Some(part) if part.len() < part_extents && part.last().is_some_and(continues) => {
                    part.push(claim);
                }
                _ => parts.push(vec![claim]),
            }
        }
        drop(extent_table);
        for part in parts {
            let download = self.clone().download(layer.clone(), part, Priority::Reader, None);
            self.background.spawn(download);
        }
    }

    fn download_if_deserved(self: &Arc<Self>, layer: &Arc<Layer>, extent: &Extent, whole: bool) {
        let urgent = whole || extent.bytes() <= SMALL_BYTES;
        // A download that nobody waits for would take the disk's time from newer layers.
        if !urgent && self.disk_cache.queue.has_waiting_writes() {
            return;
        }
        // Warming leaves half of the buffers to downloads that readers wait for.
        let used_bytes = self.buffer_bytes - self.buffers.available_permits();
        if !urgent && used_bytes as u64 > PROCESS_MEMORY.allow(self.buffer_bytes as u64) / 2 {
            return;
        }
        let share = FixedState::default().hash_one(&layer.object.namespace.tenant) % SHARES;
        let in_flight = &self.small_downloads[share as usize];
        let is_optional = !whole && (TINY_BYTES + 1..=SMALL_BYTES).contains(&extent.bytes());
        if is_optional && in_flight.bytes() >= SMALL_DOWNLOAD_BYTES {
            return;
        }
        let take =
            |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(extent.bytes() as u32).ok();
        let small = (extent.bytes() <= SMALL_BYTES).then(|| take(&self.small_buffers)).flatten();
        let Some(buffer) = small.or_else(|| take(&self.buffers)) else { return };
        let is_wanted = self.disk_cache.takes_writes() && !self.stampedes.is_spoilt(layer.id);
        let mut extent_table = self.disk_cache.extent_table();
        let admitted = is_wanted && extent_table.deserves_download(extent);
        if !admitted && extent.bytes() > TINY_BYTES {
            return;
        }
        let (claim, arrival) = Claim::new(extent.clone(), Scope::Part, urgent, admitted);
        if extent_table.begin_fetch(extent, arrival) {
            drop(extent_table);
            let priority = if urgent { Priority::Reader } else { Priority::Background };
            let download =
                self.clone().download(layer.clone(), vec![claim], priority, Some(buffer));
            let charge = is_optional.then(|| in_flight.charge(extent.bytes()));
            self.background.spawn(download.map(move |()| drop(charge)));
        }
    }

    /// Downloads consecutive extents with one request.
    async fn download(
        self: Arc<Self>,
        layer: Arc<Layer>,
        claims: Vec<Claim>,
        priority: Priority,
        mut buffer: Option<OwnedSemaphorePermit>,
    ) {
        let range = claims[0].extent.range.start..claims[claims.len() - 1].extent.range.end;
        let small = claims.len() == 1 && claims[0].extent.bytes() <= SMALL_BYTES;
        let mut stream = self.store.download(&layer, range.clone(), priority);
        let mut claims = claims.into_iter();
        while let Some(claim) = claims.next() {
            let bytes = claim.extent.bytes();
            let buffer = match buffer.take() {
                Some(buffer) => Some(buffer),
                None => self.buffers.clone().acquire_many_owned(bytes as u32).await.ok(),
            };
            let data = match small {
                true => self.store.read(&layer, range.clone(), priority).await,
                false => stream.next(bytes as usize).await,
            };
            match data {
                Ok(data) => self.arrive(&layer, claim, data, buffer),
                Err(error) => {
                    let error = Error::from_store(&layer.object, error);
                    if !small {
                        self.stampedes.record_failure(layer.id);
                    }
                    for claim in [claim].into_iter().chain(claims) {
                        self.disk_cache.extent_table().fetch_failed(claim.extent.key);
                        let _ = claim.readers.send(Err(error.clone()));
                    }
                    return;
                }
            }
        }
    }

    fn arrive(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        claim: Claim,
        data: Bytes,
        buffer: Option<OwnedSemaphorePermit>,
    ) {
        let key = claim.extent.key;
        self.metrics.downloaded_bytes.inc_by(data.len() as u64);
        if !claim.admitted && claim.extent.bytes() > TINY_BYTES {
            self.stampedes.record_download(layer.id);
        }
        let stays = {
            let mut extent_table = self.disk_cache.extent_table();
            extent_table.hold(key, data.clone());
            claim.admitted || extent_table.deserves_room(key)
        };
        let _ = claim.readers.send(Ok(data.clone()));
        let (fetcher, layer) = (self.clone(), layer.clone());
        let tenant = layer.object.namespace.tenant.clone();
        // Holding the layer puts off its deletion until there is a file to delete with it.
        let finish = move |is_kept: bool| {
            if !is_kept && claim.extent.bytes() > TINY_BYTES {
                fetcher.stampedes.record_refusal(layer.id, claim.scope);
            }
            drop(buffer);
        };
        if stays {
            self.background.spawn(self.disk_cache.keep(tenant, key, data).map(finish));
        } else {
            self.disk_cache.extent_table().release(key);
            finish(false);
        }
    }
}

impl Claim {
    fn new(extent: Extent, scope: Scope, urgent: bool, admitted: bool) -> (Claim, Arrival) {
        let (readers, data) = oneshot::channel();
        (Claim { extent, readers, admitted, scope }, Arrival { data: data.shared(), urgent })
    }
}
