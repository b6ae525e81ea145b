//! Keeps a tenant's new layers off a disk that readers need, if reads at the tip can do without them.
//!
//! Such a read takes a page's records from the page table, and needs a file only for its base. Most bases
//! are replaced before they are evicted. So these layers are *written around* the disk, to the store
//! alone, and one of their bases reaches the disk only when it is evicted, in the tenant's [`SpillLog`].
//!
//! The price is paid by reads of history and by a restart, which fetch such layers from the store.
//!
//! The same log takes the bases that readers have had from the store. The disk caches layers by the extent,
//! which does nothing for a hot set that is scattered over a large tenant. And it takes the
//! [tails](super::spilled_tails) that are shed above any spilled base.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_cache::SpillLog;
use tidewell_layer::{LayerId, Stratum};
use tidewell_pages::{Cursor, PLACE_WANTED, Place, Spill};
use tidewell_store::Priority;
use tidewell_types::{Lsn, PageNo};

use crate::compact::BYTES_PER_READ;
use crate::shared::fold_queue::FoldQueue;
use crate::state::attachment::Attachment;
use crate::state::reader::Reader;
use crate::state::spilled_tails::{append_tail, in_log, read_chain, tails_at};

#[derive(Default)]
pub struct WriteAround {
    /// Whether the last flush was written around.
    is_on: AtomicBool,
    /// Since then, the reads that have needed layers for more than a base.
    history_reads: AtomicU64,
    /// A base whose LSN is in this range may be in no local layer.
    remote: Mutex<Range<Lsn>>,
    log: OnceLock<(Arc<SpillLog>, Arc<FoldQueue>)>,
}

/// A base that has been read from the spill log.
pub struct Spilled {
    page: PageNo,
    place: Place,
    packed: Bytes,
}

impl Spill for WriteAround {
    fn keep(&self, lsn: Lsn, packed: &[u8], place: Option<Place>) -> Option<Place> {
        let log = self.log()?;
        match place {
            Some(PLACE_WANTED) => log.append(lsn, packed),
            Some(place) if log.has(in_log(place)?) => Some(place),
            _ if self.remote.lock().contains(&lsn) => log.append(lsn, packed),
            _ => None,
        }
    }

    fn keep_tail(
        &self,
        page: PageNo,
        lsn: Lsn,
        records: &[&[u8]],
        beneath: Place,
    ) -> Option<Place> {
        let (log, folds) = self.log.get()?;
        append_tail((log, folds), (page, lsn), records, beneath)
    }
}

impl WriteAround {
    /// The tenant's spill log, once it has needed one.
    pub fn log(&self) -> Option<&Arc<SpillLog>> {
        self.log.get().map(|(log, _)| log)
    }

    /// Whether the tenant's new deltas take no room on the disk.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    pub fn record_history_read(&self) {
        self.history_reads.fetch_add(1, Relaxed);
    }

    /// Removes the spilled bases.
    pub async fn evict(&self) {
        if let Some(log) = self.log() {
            log.release_through(Lsn(u64::MAX)).await;
        }
    }
}

impl Attachment {
    /// Decides whether the flush of so many bytes of WAL, up to `end`, is written around the disk.
    pub fn writes_flush_around(&self, log_bytes: u64, end: Lsn) -> bool {
        let Reader { context, view, pages, traffic, write_around, .. } = &self.reader;
        let view = view.load();
        let is_read_back =
            write_around.history_reads.swap(0, Relaxed) * BYTES_PER_READ >= log_bytes;
        // A larger tenant may have to shed its tails before its WAL has paid for images.
        let keeps_tails = pages.floor() <= view.newest_image
            && view.index_load.top.image_bytes <= context.tail_target_bytes.load(Relaxed);
        let is_on = context.cache.is_disk_in_demand()
            && log_bytes > context.config.inline_layer_bytes
            && keeps_tails
            && !is_read_back
            && traffic.is_in_use()
            && !context.store.seems_down_for_writes();
        write_around.is_on.store(is_on, Relaxed);
        if is_on {
            self.note_remote(pages.flushed()..after(end));
        }
        is_on
    }

    /// Decides whether the images at `end` that replace `old` are written around the disk. The next
    /// images would need a read for each base that is not in memory, so nearly all must be there.
    pub fn writes_images_around(&self, old: Option<&Stratum>, end: Lsn) -> bool {
        let Reader { context, pages, write_around, .. } = &self.reader;
        let is_resident = |old: &Stratum| 8 * pages.estimate_base_bytes() >= 7 * old.bytes();
        let is_on = write_around.is_on()
            && context.cache.is_disk_in_demand()
            && old.is_some_and(is_resident);
        if is_on {
            self.note_remote(Lsn(0)..after(end));
        }
        is_on
    }

    /// Stops spilling the bases that committed `images` have covered, if those are on the disk.
    pub fn note_images(&self, images: &Stratum) {
        let Reader { context, write_around, .. } = &self.reader;
        let Some(log) = write_around.log() else { return };
        let mut layers = images.tiles().iter().map(|tile| &tile.layer);
        if layers.all(|layer| context.cache.local_bytes(layer) == layer.bytes) {
            let remote = &mut *write_around.remote.lock();
            remote.start = remote.start.max(after(images.end()));
            drop(log.release_through(images.end()));
        }
    }

    fn note_remote(&self, added: Range<Lsn>) {
        self.reader.begin_spilling();
        let remote = &mut *self.reader.write_around.remote.lock();
        *remote = match remote.is_empty() {
            true => added,
            false => remote.start.min(added.start)..remote.end.max(added.end),
        };
    }
}

impl Reader {
    /// Whether a page for which a read has needed so many `files` and the store is worth a place on the disk.
    /// Once that is nearly full, a page of one file must be read again, so that a scan of images displaces nothing.
    pub fn is_worth_spilling(&self, page: PageNo, files: usize) -> bool {
        let cache = &self.context.cache;
        let limit_bytes = cache.disk_limit_bytes();
        let has_room = || cache.disk_bytes() < limit_bytes / 4 * 3;
        limit_bytes > 0 && (files > 1 || has_room() || self.pages.was_read_before(page))
    }

    /// Has the base that a read has just given `page` as of `lsn` spilled at its eviction.
    pub fn spill_when_evicted(&self, page: PageNo, lsn: Lsn) {
        self.begin_spilling();
        self.pages.want_spilled(page, lsn);
    }

    fn begin_spilling(&self) {
        let Reader { context, view, pages, write_around, .. } = self;
        write_around.log.get_or_init(|| {
            pages.spill_to(Arc::downgrade(write_around) as _);
            let tenant = view.load().index.namespace().tenant.clone();
            let id = LayerId(context.store.nonce().to_le_bytes());
            (context.cache.spill_log(tenant, id), context.folds.clone())
        });
    }

    /// Reads the base at which a walk of `page` begins, if that was spilled.
    pub async fn read_spilled(
        &self,
        (page, lsn): (PageNo, Lsn),
        from: Cursor,
        priority: Priority,
    ) -> Option<Spilled> {
        let log = self.write_around.log()?;
        let place = self.pages.spilled(page, from, lsn)?;
        let packed = match tails_at(place) {
            0 => log.read(place, priority).await?,
            _ => Box::pin(read_chain(&self.context, log, place, priority)).await?,
        };
        Some(Spilled { page, place, packed })
    }

    /// Puts it back into the page table. A walk must follow at once, before it is evicted again.
    ///
    /// A page that has taken more than two reads will be spilled anew, in one piece.
    pub fn restore(&self, Spilled { page, place, packed }: Spilled) -> Place {
        self.pages.restore(page, place, self.context.page_pool.copy_base(&packed));
        if tails_at(place) > 1 {
            self.pages.respill(page, place);
        }
        self.context.note_cached_base();
        place
    }
}

fn after(lsn: Lsn) -> Lsn {
    Lsn(lsn.0.saturating_add(1))
}
