//! Downloads extents that nobody has read here yet, because they were hot somewhere else.
//!
//! That is a guess, so it gets a bounded share of everything:
//!
//! - of the link, at most half, in the lane that yields to readers and uploads;
//! - of the disk, at most half at a time, and only room that is free or holds something cold;
//! - of memory, half of what downloads for readers may take.
//!
//! Within that, the hottest extent of any tenant goes first. A lone reader never waits for one.
//!
//! A standby's downloads never end, so they have turns and a slower pace of their own. They may have
//! all the idle room, because every other extent that is being read can take that back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use tidewell_layer::Layer;
use tidewell_store::{Priority, Store};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::disk::cache::{Arrival, DiskCache, Disposal};
use crate::disk::extent_table::ExtentLocation;
use crate::error::Error;
use crate::extent::{EXTENT_BYTES, Extent, footprint};
use crate::metrics::Metrics;

/// The disk's share comes back over this time, by when what it bought has been read or gone cold.
const REFILL: Duration = Duration::from_secs(15 * 60);
/// This many streams carry a standby's usual share of the link.
const STANDBY_TURNS: usize = 4;

/// Whom a prefetch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchFor {
    /// A tenant that is attached here, or is about to be.
    Owner,
    /// Another server's tenant. All such downloads together keep to this many bytes a second.
    Standby(u64),
}

/// See the module's description.
pub struct Prefetcher {
    store: Store,
    disk_cache: Arc<DiskCache>,
    turns: Arc<PrioritySemaphore>,
    standby_turns: Arc<PrioritySemaphore>,
    allowance: Mutex<Allowance>,
    metrics: Metrics,
}

impl Prefetcher {
    pub(crate) fn new(
        store: Store,
        disk_cache: Arc<DiskCache>,
        disk_bytes: u64,
        buffer_bytes: u64,
        metrics: Metrics,
    ) -> Prefetcher {
        // Compaction, deletion and sweeps keep the other half of their lane.
        let turns =
            ((buffer_bytes / 2 / EXTENT_BYTES) as usize).min(store.options().background / 2);
        let (turns, share) = (turns.max(1), disk_bytes as f64 / 2.0);
        Prefetcher {
            turns: PrioritySemaphore::new(turns),
            standby_turns: PrioritySemaphore::new(turns.min(STANDBY_TURNS)),
            allowance: Mutex::new(Allowance { share, left: share, as_of: Instant::now() }),
            store,
            disk_cache,
            metrics,
        }
    }

    /// Brings the extents that hold `range` onto the disk, ahead of those with fewer `reads`.
    /// False if it gave up: there is no room, the store failed, or it was called off.
    ///
    /// Stop it with `called_off`. Once it has returned, it puts nothing more on the disk.
    pub async fn fetch(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<u64>,
        reads: u64,
        purpose: PrefetchFor,
        called_off: &CancellationToken,
    ) -> bool {
        for extent in Extent::covering(layer, range) {
            let fetch = self.fetch_in_turn(layer, extent, reads, purpose, called_off);
            if !fetch.await {
                return false;
            }
        }
        true
    }

    /// Whether anything has been downloaded for a standby, or kept for one from an earlier run.
    pub fn has_stood_by(&self) -> bool {
        self.disk_cache.extent_table().has_had_standby_copies
    }

    /// Gives what a standby has fetched of `layer` the worth of a prefetch for an owner.
    pub fn adopt(&self, layer: &Layer) {
        Extent::all(layer).for_each(|extent| self.disk_cache.extent_table().adopt(extent.key));
    }

    /// Forgets the files of `layer` that are gone from the disk, and says whether there were any.
    /// Nothing reads a standby's files, so nothing else would find that out.
    pub async fn forget_lost_files(&self, layer: &Layer) -> bool {
        let mut is_any_lost = false;
        for extent in Extent::all(layer) {
            let location = self.disk_cache.extent_table().location(extent.key);
            if let ExtentLocation::Disk(file) = location {
                is_any_lost |= !self.disk_cache.probe(file).await;
            }
        }
        is_any_lost
    }

    /// Removes the files of `layer` that only a standby has wanted.
    pub async fn drop_standby_copy(&self, layer: &Layer) {
        let keys = Extent::all(layer).map(|extent| extent.key);
        let keys = keys.filter(|&key| self.disk_cache.extent_table().is_standby_copy(key));
        let keys = Vec::from_iter(keys);
        self.disk_cache.evict(keys.into_iter(), Disposal::Recycle).await;
    }

    async fn fetch_in_turn(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        extent: Extent,
        reads: u64,
        purpose: PrefetchFor,
        called_off: &CancellationToken,
    ) -> bool {
        let mut turn = None;
        loop {
            let location = self.disk_cache.extent_table().location(extent.key);
            match (location, turn.take()) {
                (ExtentLocation::Memory(_) | ExtentLocation::Disk(_), _) => {
                    if purpose == PrefetchFor::Owner {
                        self.disk_cache.extent_table().adopt(extent.key);
                    }
                    return true;
                }
                (ExtentLocation::Arriving(arrival), unused) => {
                    drop(unused);
                    return called_off.run_until_cancelled(arrival.data).await.is_some();
                }
                (ExtentLocation::Store, None) => {
                    let (turns, _) = self.share_of(purpose);
                    turn = called_off.run_until_cancelled(turns.take(reads)).await.flatten();
                    if turn.is_none() {
                        return false;
                    }
                }
                (ExtentLocation::Store, Some(turn)) => {
                    // In a task, so that a caller who goes away leaves no claim in the extent table.
                    let (layer, called_off) = (layer.clone(), called_off.clone());
                    let download = self.clone().download(layer, extent, purpose, turn, called_off);
                    return tokio::spawn(download).await.unwrap_or(false);
                }
            }
        }
    }

    /// The turns for such downloads, and how many bytes they may all fetch in a second.
    fn share_of(&self, purpose: PrefetchFor) -> (&Arc<PrioritySemaphore>, u64) {
        match purpose {
            PrefetchFor::Owner => (&self.turns, self.store.options().link_bytes_per_second / 2),
            PrefetchFor::Standby(bytes_per_second) => (&self.standby_turns, bytes_per_second),
        }
    }

    async fn download(
        self: Arc<Self>,
        layer: Arc<Layer>,
        extent: Extent,
        purpose: PrefetchFor,
        turn: Turn,
        called_off: CancellationToken,
    ) -> bool {
        let (began, key, bytes) = (Instant::now(), extent.key, extent.bytes());
        let is_standby = purpose != PrefetchFor::Owner;
        let charged_bytes = if is_standby { 0 } else { footprint(bytes) };
        let (readers, data) = oneshot::channel();
        {
            let (mut allowance, takes_writes) =
                (self.allowance.lock(), self.disk_cache.takes_writes());
            let mut extent_table = self.disk_cache.extent_table();
            if !takes_writes
                || !allowance.covers(charged_bytes)
                || !extent_table.has_idle_room(bytes, is_standby)
            {
                return false;
            }
            let arrival = Arrival { data: data.shared(), urgent: false };
            if !extent_table.begin_prefetch(&extent, arrival, is_standby) {
                return true;
            }
            allowance.left -= charged_bytes as f64;
        }
        let (turns, bytes_per_second) = self.share_of(purpose);
        let all_bytes = bytes * turns.0.lock().turns as u64;
        let paced =
            began + Duration::from_secs_f64(all_bytes as f64 / bytes_per_second.max(1) as f64);
        // The turn stays taken until its bytes are paid for, even if the prefetch is called off.
        let turn = Arc::new(turn);
        let unpaid = turn.clone();
        let pause = tokio::spawn(sleep_until(paced).map(move |()| drop(unpaid)));
        let mut stream = self.store.download(&layer, extent.range, Priority::Background);
        let data = match called_off.run_until_cancelled(stream.next(bytes as usize)).await {
            Some(data) => data.map_err(|error| {
                pause.abort();
                Error::from_store(&layer.object, error)
            }),
            None => Err(Error::interrupted()),
        };
        drop(stream);
        match &data {
            Ok(data) => self.disk_cache.extent_table().hold(key, data.clone()),
            Err(_) => {
                self.disk_cache.extent_table().fetch_failed(key);
                self.allowance.lock().left += charged_bytes as f64;
            }
        }
        let _ = readers.send(data.clone());
        let data = match data {
            Ok(data) => data,
            // Its owner has compacted it away, which says nothing about the other layers.
            Err(error) => return matches!(error, Error::Missing(_)),
        };
        let Metrics { standby_bytes, prefetched_bytes, .. } = &self.metrics;
        if is_standby { standby_bytes } else { prefetched_bytes }.inc_by(bytes);
        let kept = self.disk_cache.keep(layer.object.namespace.tenant.clone(), key, data).await;
        called_off.run_until_cancelled(sleep_until(paced)).await;
        kept
    }
}

/// How many more bytes of the disk may go to guesses.
struct Allowance {
    share: f64,
    left: f64,
    as_of: Instant,
}

impl Allowance {
    fn covers(&mut self, bytes: u64) -> bool {
        let rested = std::mem::replace(&mut self.as_of, Instant::now()).elapsed();
        self.left = self.share.min(self.left + self.share * rested.div_duration_f64(REFILL));
        self.left >= bytes as f64
    }
}

/// A semaphore whose waiter with the most reads goes first. Each caller bounds its own waiters.
struct PrioritySemaphore(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    turns: usize,
    free: usize,
    /// By reads, and then by a ticket that falls, so that equals go in the order they came.
    waiting: BTreeMap<(u64, i64), oneshot::Sender<Turn>>,
    ticket: i64,
}

/// Passes to the next waiter when it is dropped.
struct Turn(Option<Arc<PrioritySemaphore>>);

impl PrioritySemaphore {
    fn new(turns: usize) -> Arc<PrioritySemaphore> {
        Arc::new(PrioritySemaphore(Mutex::new(Queue { turns, free: turns, ..Queue::default() })))
    }

    async fn take(self: &Arc<Self>, reads: u64) -> Option<Turn> {
        let (sender, turn) = oneshot::channel();
        {
            let queue = &mut *self.0.lock();
            if queue.free > 0 {
                queue.free -= 1;
                return Some(Turn(Some(self.clone())));
            }
            queue.ticket -= 1;
            queue.waiting.insert((reads, queue.ticket), sender);
        }
        turn.await.ok()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turns) = self.0.take() else { return };
        loop {
            let mut queue = turns.0.lock();
            let Some((_, waiter)) = queue.waiting.pop_last() else {
                queue.free += 1;
                return;
            };
            drop(queue);
            match waiter.send(Turn(Some(turns.clone()))) {
                Ok(()) => return,
                Err(mut refused) => refused.0 = None,
            }
        }
    }
}
