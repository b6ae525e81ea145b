//! Keeps a tenant's new layers off a disk that readers need, if reads at the tip can do without them.
//!
//! Such a read takes a page's records from the page table, and needs a file only for its base. Most bases
//! are replaced before they are evicted. So these layers are *written around* the disk, to the store
//! alone, and one of their bases reaches the disk only when it is evicted, in the tenant's [`SpillLog`].
//!
//! The price is paid by reads of history and by a restart, which fetch such layers from the store.
//!
//! The same log takes the bases that readers have had from the store. The disk caches layers by the extent,
//! which does nothing for a hot set that is scattered over a large tenant. And it takes the tails that are shed
//! above any spilled base, so that such a page does not go back to the store when it is written to:
//!
//! ```text
//! spilled_tail = place_beneath:u64 (length:u16 record{length})+
//! ```

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tidewell_cache::SpillLog;
use tidewell_layer::{LayerId, Stratum};
use tidewell_pages::{Cursor, PLACE_WANTED, Place, Spill};
use tidewell_store::Priority;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo, Record, Redo, pack};

use crate::compact::BYTES_PER_READ;
use crate::state::attachment::Attachment;
use crate::state::reader::Reader;

/// Is set in the place of a spilled tail.
const TAIL_BIT: u64 = 1 << 63;

#[derive(Default)]
pub struct WriteAround {
    /// Whether the last flush was written around.
    is_on: AtomicBool,
    /// Since then, the reads that have needed layers for more than a base.
    history_reads: AtomicU64,
    /// A base whose LSN is in this range may be in no local layer.
    remote: Mutex<Range<Lsn>>,
    log: OnceLock<Arc<SpillLog>>,
}

/// A base that has been read from the spill log.
pub struct Spilled {
    page: PageNo,
    place: Place,
    packed: Bytes,
    /// How many reads that took.
    reads: usize,
}

impl Spill for WriteAround {
    fn keep(&self, lsn: Lsn, packed: &[u8], place: Option<Place>) -> Option<Place> {
        let log = self.log.get()?;
        match place {
            Some(PLACE_WANTED) => log.append(lsn, packed),
            Some(place) if log.has(in_log(place)?) => Some(place),
            _ if self.remote.lock().contains(&lsn) => log.append(lsn, packed),
            _ => None,
        }
    }

    fn keep_tail(&self, lsn: Lsn, records: &[&[u8]], beneath: Place) -> Option<Place> {
        let log = self.log.get().filter(|log| in_log(beneath).is_some_and(|it| log.has(it)))?;
        let mut tail = beneath.get().to_le_bytes().to_vec();
        for record in records {
            tail.extend((record.len() as u16).to_le_bytes());
            tail.extend_from_slice(record);
        }
        Some(log.append(lsn, &tail)? | TAIL_BIT)
    }
}

impl WriteAround {
    /// Whether the tenant's new deltas take no room on the disk.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    pub fn record_history_read(&self) {
        self.history_reads.fetch_add(1, Relaxed);
    }

    /// Removes the spilled bases.
    pub async fn evict(&self) {
        if let Some(log) = self.log.get() {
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
        let Some(log) = write_around.log.get() else { return };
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
            context.cache.spill_log(tenant, LayerId(context.store.nonce().to_le_bytes()))
        });
    }

    /// Reads the base at which a walk of `page` begins, if that was spilled.
    pub async fn read_spilled(
        &self,
        (page, lsn): (PageNo, Lsn),
        from: Cursor,
        priority: Priority,
    ) -> Option<Spilled> {
        let log = self.write_around.log.get()?;
        let place = self.pages.spilled(page, from, lsn)?;
        let (mut next, mut tails) = (place, Vec::new());
        while next.get() & TAIL_BIT != 0 {
            let mut tail = log.read(in_log(next)?, priority).await?;
            next = Place::new(tail.try_get_u64_le().ok()?)?;
            tails.push(tail);
        }
        let mut packed = log.read(next, priority).await?;
        if !tails.is_empty() {
            packed = apply_tails(&*self.context.redo, &packed, &tails)?;
        }
        Some(Spilled { page, place, packed, reads: 1 + tails.len() })
    }

    /// Puts it back into the page table. A walk must follow at once, before it is evicted again.
    ///
    /// A page that has taken more than two reads will be spilled anew, in one piece.
    pub fn restore(&self, Spilled { page, place, packed, reads }: Spilled) -> Place {
        self.pages.restore(page, place, self.context.page_pool.copy_base(&packed));
        if reads > 2 {
            self.pages.respill(page, place);
        }
        self.context.note_cached_base();
        place
    }
}

fn in_log(place: Place) -> Option<Place> {
    Place::new(place.get() & !TAIL_BIT)
}

/// The packed page that `tails`, of which the newest comes first, make of a `packed` base.
#[inline(never)]
fn apply_tails(redo: &dyn Redo, packed: &[u8], tails: &[Bytes]) -> Option<Bytes> {
    let (mut contents, mut result) = ([0; PAGE_BYTES], Vec::new());
    Record::PackedBase(packed).apply(redo, &mut contents).ok()?;
    for mut tail in tails.iter().rev().map(|tail| &tail[..]) {
        while let Ok(length) = tail.try_get_u16_le() {
            redo.apply(tail.split_off(..usize::from(length))?, &mut contents).ok()?;
        }
    }
    pack(&redo.base_of(&contents), &mut result);
    Some(result.into())
}

fn after(lsn: Lsn) -> Lsn {
    Lsn(lsn.0.saturating_add(1))
}
