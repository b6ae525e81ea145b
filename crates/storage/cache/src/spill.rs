//! A tenant's spill log: small records that have left memory, each of which comes back in one read.
//!
//! Records are appended to a *segment* in memory, which becomes an ordinary extent when it is full. So
//! segments share the disk's budget with the layers, and are evicted by the same policy. Any record may
//! therefore be lost. No index names a segment, and so a restart removes them all.
//!
//! ```text
//! segment = (record checksum:u32 padding)*
//! ```
//!
//! The checksum also covers the log's identity and the record's place, because files are written over.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;
use tidewell_layer::LayerId;
use tidewell_resources::Charge;
use tidewell_store::Priority;
use tidewell_types::{Lsn, Malformed, TenantName};
use tokio::time::sleep;

use crate::disk::cache::Disposal;
use crate::disk::extent_table::ExtentLocation;
use crate::extent::{Extent, ExtentKey, SMALL_BYTES};
use crate::staging::Stage;

/// A segment that is not full by then is written as it is, so that an idle tenant keeps no memory.
const LONGEST_OPEN: Duration = Duration::from_secs(5);

/// Records begin at multiples of this, which leaves a place two more bits.
const ALIGNMENT: usize = 4;

/// Where a record is, with its checksum.
struct Place {
    segment: u32,
    range: Range<u64>,
}

impl Place {
    /// The segment takes 29 bits, the aligned offset 18 and the length 14. `None` if they do not fit.
    fn encode(&self) -> Option<NonZeroU64> {
        let (segment, Range { start, end }) = (u64::from(self.segment), self.range.clone());
        let (offset, bytes) = (start / ALIGNMENT as u64, end - start);
        let fits = segment >> 29 == 0 && offset >> 18 == 0 && bytes >> 14 == 0;
        NonZeroU64::new(segment << 32 | offset << 14 | bytes).filter(|_| fits)
    }

    fn decode(place: NonZeroU64) -> Place {
        let (offset, bytes) = (place.get() << 32 >> 46, place.get() << 50 >> 50);
        let start = offset * ALIGNMENT as u64;
        Place { segment: (place.get() >> 32) as u32, range: start..start + bytes }
    }
}

struct OpenSegment {
    data: Vec<u8>,
    /// The highest LSN among its records.
    newest: Lsn,
    charges: [Charge; 2],
}

#[derive(Default)]
struct Segments {
    open: Option<OpenSegment>,
    /// The number of the open segment, or of the next.
    number: u32,
    /// What the last one held. The next has room for twice that, so that thousands of tenants can have one open.
    last_bytes: u64,
    /// The numbers of those that may be on the disk, and their highest LSNs.
    sealed: VecDeque<(u32, Lsn)>,
}

/// See the module's description. Dropping it removes its files.
pub struct SpillLog {
    stage: Arc<Stage>,
    tenant: TenantName,
    id: LayerId,
    segments: Mutex<Segments>,
}

impl SpillLog {
    /// A place takes so many low bits, and leaves the others to the caller.
    pub const PLACE_BITS: u32 = 61;
    /// No record is longer, with its checksum.
    pub const MOST_RECORD_BYTES: u64 = (1 << 14) - 1;

    pub(crate) fn new(stage: Arc<Stage>, tenant: TenantName, id: LayerId) -> Arc<SpillLog> {
        Arc::new(SpillLog { stage, tenant, id, segments: Mutex::default() })
    }

    /// Whose log it is.
    pub fn tenant(&self) -> &TenantName {
        &self.tenant
    }

    /// Takes a record that is as of `lsn`, and tells its place. It refuses rather than wait for the disk.
    pub fn append(self: &Arc<Self>, lsn: Lsn, record: &[u8]) -> Option<NonZeroU64> {
        let (stage, bytes) = (&self.stage, (record.len() + size_of::<u32>()) as u64);
        if bytes > Self::MOST_RECORD_BYTES {
            return None;
        }
        let padded_bytes = (bytes as usize).next_multiple_of(ALIGNMENT);
        let segments = &mut *self.segments.lock();
        if segments
            .open
            .as_ref()
            .is_some_and(|it| it.data.len() + padded_bytes > it.data.capacity())
        {
            self.seal(segments);
        }
        if segments.open.is_none() {
            segments.open = self.open(segments, padded_bytes as u64);
        }
        let OpenSegment { data, newest, .. } = segments.open.as_mut()?;
        let start = data.len() as u64;
        let place = Place { segment: segments.number, range: start..start + bytes }.encode()?;
        data.extend_from_slice(record);
        data.extend_from_slice(&self.checksum(place, record));
        data.resize(start as usize + padded_bytes, 0);
        *newest = lsn.max(*newest);
        stage.spilled_bytes.inc_by(bytes);
        Some(place)
    }

    /// Whether the record at `place` has not been evicted.
    pub fn has(&self, place: NonZeroU64) -> bool {
        let (segment, segments) = (Place::decode(place).segment, self.segments.lock());
        segment == segments.number || self.has_extent(segment)
    }

    /// The record at `place`, unless it is gone, damaged, or on a disk that has stalled.
    pub async fn read(&self, place: NonZeroU64, priority: Priority) -> Option<Bytes> {
        let (Place { segment, range }, disk_cache) = (Place::decode(place), &self.stage.disk_cache);
        let (key, within) = (self.key(segment), range.start as usize..range.end as usize);
        let extent = Extent { key, range: 0..SMALL_BYTES };
        let location = match disk_cache.find_readable(key) {
            Some(file) => {
                disk_cache.record_use(&extent, range.start);
                ExtentLocation::Disk(file)
            }
            None => match &*self.segments.lock() {
                Segments { open: Some(open), number, .. } if *number == segment => {
                    return self.verified(place, Bytes::copy_from_slice(&open.data[within]));
                }
                _ => disk_cache.locate_for_reader(&extent, range.start).1,
            },
        };
        let stored = match location {
            ExtentLocation::Memory(data) => data.slice(within),
            ExtentLocation::Disk(file) => disk_cache.read(file, range, priority).await.ok()?,
            ExtentLocation::Arriving(_) | ExtentLocation::Store => return None,
        };
        let record = self.verified(place, stored);
        if record.is_none() {
            disk_cache.drop_damaged(key, &Malformed("a spilled record has failed its checksum"));
        }
        record
    }

    /// The record in the bytes that are `stored` at `place`, if it matches the checksum that ends them.
    fn verified(&self, place: NonZeroU64, stored: Bytes) -> Option<Bytes> {
        let (record, checksum) = stored.split_last_chunk()?;
        (*checksum == self.checksum(place, record)).then(|| stored.slice_ref(record))
    }

    /// Gives up the segments that have no record above `lsn`. Resolves when those that have been written
    /// are gone, and the work goes on if that is not waited for.
    pub fn release_through(&self, lsn: Lsn) -> impl Future<Output = ()> + use<> {
        let (segments, mut keys) = (&mut *self.segments.lock(), Vec::new());
        if segments.open.take_if(|open| open.newest <= lsn).is_some() {
            segments.number += 1;
        }
        segments.sealed.retain(|&(number, newest)| {
            keys.extend((newest <= lsn).then(|| self.key(number)));
            newest > lsn
        });
        let disposal = if lsn == Lsn(u64::MAX) { Disposal::Remove } else { Disposal::Recycle };
        self.stage.disk_cache.evict(keys.into_iter(), disposal)
    }

    /// Begins a segment with room for at least `least_bytes`, unless the disk is too far behind.
    fn open(self: &Arc<Self>, segments: &Segments, least_bytes: u64) -> Option<OpenSegment> {
        let Stage { spilling, held, buffer_bytes, disk_cache, background, .. } = &*self.stage;
        let (number, usual_bytes) = (segments.number, 2 * segments.last_bytes.max(4 * least_bytes));
        let bytes = usual_bytes.min(buffer_bytes / 16).min(SMALL_BYTES).max(least_bytes);
        if spilling.bytes() + bytes > *buffer_bytes || !disk_cache.takes_writes() {
            return None;
        }
        let log = Arc::downgrade(self);
        background.spawn(async move {
            sleep(LONGEST_OPEN).await;
            let Some(log) = log.upgrade() else { return };
            let segments = &mut *log.segments.lock();
            if segments.number == number {
                log.seal(segments);
            }
        });
        let charges = [spilling.charge(bytes), held.charge(bytes)];
        Some(OpenSegment { data: Vec::with_capacity(bytes as usize), newest: Lsn(0), charges })
    }

    /// Hands the open segment to the disk cache.
    fn seal(self: &Arc<Self>, segments: &mut Segments) {
        let Some(OpenSegment { data, newest, charges }) = segments.open.take() else { return };
        let (number, data, disk_cache) =
            (segments.number, Bytes::from(data), &self.stage.disk_cache);
        (segments.number, segments.last_bytes) = (number + 1, data.len() as u64);
        while segments.sealed.pop_front_if(|&mut (oldest, _)| !self.has_extent(oldest)).is_some() {}
        segments.sealed.push_back((number, newest));
        let (key, log) = (self.key(number), Arc::downgrade(self));
        disk_cache.extent_table().hold_new(key, data.clone(), false);
        let (write, disk_cache) =
            (disk_cache.keep(self.tenant.clone(), key, data), disk_cache.clone());
        self.stage.background.spawn(async move {
            write.await;
            drop(charges);
            // A release cannot evict a file that is still being written.
            let is_listed = |log: Arc<SpillLog>| {
                log.segments.lock().sealed.binary_search_by_key(&number, |it| it.0).is_ok()
            };
            if !log.upgrade().is_some_and(is_listed) {
                disk_cache.evict([key].into_iter(), Disposal::Remove).await;
            }
        });
    }

    fn has_extent(&self, number: u32) -> bool {
        let location = self.stage.disk_cache.extent_table().location(self.key(number));
        !matches!(location, ExtentLocation::Store)
    }

    fn key(&self, number: u32) -> ExtentKey {
        ExtentKey { layer: self.id, number }
    }

    fn checksum(&self, place: NonZeroU64, record: &[u8]) -> [u8; 4] {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        [&self.id.0[..], &place.get().to_le_bytes(), record]
            .iter()
            .for_each(|it| digest.update(it));
        (digest.finalize() as u32).to_le_bytes()
    }
}

impl Drop for SpillLog {
    fn drop(&mut self) {
        drop(self.release_through(Lsn(u64::MAX)));
    }
}

#[cfg(test)]
mod tests {
    use tidewell_index::testing::TestBucket;
    use tidewell_store::Store;
    use tokio::runtime::Handle;

    use super::*;
    use crate::{Config, LayerCache, LocalFiles};

    #[tokio::test(start_paused = true)]
    async fn a_record_that_is_damaged_in_the_open_segment_is_not_returned() {
        let (directory, bucket) = (tempfile::tempdir().unwrap(), TestBucket::new(1));
        let config = Config {
            files: LocalFiles::under(directory.path()).unwrap(),
            directory: directory.path().join("layers"),
            disk_bytes: 1 << 30,
            most_files: usize::MAX,
            cache_bytes: 1 << 20,
            buffer_bytes: 1 << 20,
            open_files: 8,
            download_parts: 1,
            seed: 1,
        };
        let store = Store::new(bucket.clone(), bucket.options());
        let cache = LayerCache::open(&config, store, Handle::current()).unwrap();
        let log = cache.spill_log("a".parse().unwrap(), LayerId([1; 16]));
        let place = log.append(Lsn(1), b"page").unwrap();
        assert_eq!(log.read(place, Priority::Background).await.unwrap(), b"page"[..]);

        log.segments.lock().open.as_mut().unwrap().data[0] ^= 1;
        assert_eq!(log.read(place, Priority::Background).await, None);
    }
}
