//! The small records that lie above each page's newest base, kept in memory for pages that are not.
//!
//! A page's records are spread over many deltas, and each delta would cost a read of the disk. They
//! are far smaller than the page, so they are cached by themselves, and a miss then reads only the
//! base. Neighbouring pages share an item, because one page's records are too few to pay for one.
//!
//! ```text
//! item   = packed(entry*) entry*
//! entry  = start | record
//! start  = (0x80 | slot):u8 lsn:varint
//! record = slot:u8 lsn:varint length:varint bytes{length}
//! ```
//!
//! A page's `slot` is its place among the item's pages. Its last `start` says "take the page as of
//! this position from the layers", and the `record`s after that are all its later changes, up to the
//! item's position. An item begins with a `start` for every slot.
//!
//! One task writes a tenant's items, and readers only read them. Any item may be evicted.

use std::ops::Range;
use std::sync::Arc;

use tidewell_types::{Cursor, Lsn, PageNo, pack_quickly, put_varint, with_unpacked};

use crate::memory::cache::{MemoryCache, Owner};
use crate::memory::slab::{CELL_BYTES, MAX_ITEM_BYTES, Place, with_item_buffer};

const PAGES_PER_ITEM: u64 = 8;
const START: u8 = 0x80;
const INTACT: &str = "it has passed its checksum";

/// The cached records of one attachment. Clones are the same set.
#[derive(Clone)]
pub struct RecordCache {
    memory: Arc<MemoryCache>,
    owner: Arc<Owner>,
}

/// Every change to one page in a stretch of the log.
pub struct CachedRecords {
    /// The records are those above the start of this range, up to and including its end.
    pub stretch: Range<Lsn>,
    entries: Vec<u8>,
}

/// What one stretch of the log does to the pages of one item.
#[derive(Default)]
pub struct ItemChanges {
    entries: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Entry<'a> {
    slot: u8,
    lsn: Lsn,
    /// `None` for a start.
    record: Option<&'a [u8]>,
}

impl RecordCache {
    pub(crate) fn new(memory: Arc<MemoryCache>) -> RecordCache {
        RecordCache { owner: Arc::new(memory.new_owner()), memory }
    }

    /// An empty set in a small cache of its own, for a model.
    #[cfg(feature = "loom")]
    pub fn with_own_cache() -> RecordCache {
        RecordCache::new(Arc::new(MemoryCache::new(
            tidewell_resources::ChunkPool::default(),
            1 << 20,
        )))
    }

    /// Another set in the same memory, with no items.
    #[must_use]
    pub fn emptied(&self) -> RecordCache {
        RecordCache::new(self.memory.clone())
    }

    /// Whether it has no items.
    pub fn is_empty(&self) -> bool {
        self.owner.items() == 0
    }

    /// The number of the item that has the records of `page`.
    pub fn item_of(page: PageNo) -> u64 {
        page.0 / PAGES_PER_ITEM
    }

    /// Hints that the records of `page` will be looked for soon.
    pub fn prefetch(&self, page: PageNo) {
        self.memory.prefetch_place(&self.owner, Self::item_of(page));
    }

    /// The page's records within `wanted`, from as early a position as they are known.
    pub fn read(&self, page: PageNo, wanted: Range<Lsn>) -> Option<CachedRecords> {
        let mut place = self.place(Self::item_of(page));
        let (label, bytes) = place.item()?;
        place.record_hit();
        let (mut start, mut entries) = (wanted.start, Vec::with_capacity(bytes / 4));
        visit_item(place, |entry| match entry.record {
            _ if entry.slot != slot_of(page) || entry.lsn <= wanted.start => {}
            None => {
                start = entry.lsn;
                entries.clear();
            }
            Some(_) if entry.lsn <= wanted.end => entry.encode(&mut entries),
            Some(_) => {}
        })?;
        let end = label.lsn.clamp(wanted.start, wanted.end);
        (start <= wanted.end).then_some(CachedRecords { stretch: start..end, entries })
    }

    /// Whether it has this item.
    pub fn has(&self, item: u64) -> bool {
        self.place(item).item().is_some()
    }

    /// Adds the `changes` of a `stretch` of the log to an item, and makes the item if there is none.
    /// An item that exists must lack no earlier change. Records at or below `needed_above` may be
    /// dropped, since reads take that much from an image.
    pub fn add(&self, item: u64, stretch: Range<Lsn>, changes: &ItemChanges, needed_above: Lsn) {
        let (place, more) = (self.place(item), &changes.entries[..]);
        let found = place.item().filter(|(label, _)| label.lsn > needed_above);
        if let Some((label, bytes)) = found
            && bytes - usize::from(label.first_bytes) + more.len() <= CELL_BYTES
        {
            return place.append(stretch.end, more);
        }

        let mut pages = PageRecords::starting_at(needed_above);
        let earlier = found.and(Some(place));
        if earlier.and_then(|place| visit_item(place, |entry| pages.add(entry))).is_none() {
            pages = PageRecords::starting_at(stretch.start);
            self.memory.record_promise(&self.owner);
        }
        entries(more).for_each(|entry| pages.add(entry));
        let packed = pages.pack(stretch.end);
        self.place(item).put(stretch.end, &packed);
    }

    fn place(&self, item: u64) -> Place<'_> {
        self.memory.place(&self.owner, item)
    }
}

impl CachedRecords {
    /// The records with their positions, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Lsn, &[u8])> {
        entries(&self.entries).filter_map(|entry| Some((entry.lsn, entry.record?)))
    }
}

impl ItemChanges {
    /// No item keeps a chain of this many bytes, however well it packs.
    pub const MAX_CHAIN_BYTES: usize = 2 * MAX_ITEM_BYTES;

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.entries.len()
    }

    /// Makes it ready for another item.
    pub fn clear(&mut self) {
        self.entries.clear();
    }

    /// Adds the next change to `page`, which is not a base.
    pub fn add_record(&mut self, page: PageNo, lsn: Lsn, record: &[u8]) {
        Entry { slot: slot_of(page), lsn, record: Some(record) }.encode(&mut self.entries);
    }

    /// Leaves all the page's changes up to `lsn` to the layers.
    pub fn start_at(&mut self, page: PageNo, lsn: Lsn) {
        Entry { slot: slot_of(page), lsn, record: None }.encode(&mut self.entries);
    }
}

/// An item while it is rebuilt: each slot's start, and the encoded records that follow it.
struct PageRecords([(Lsn, Vec<u8>); PAGES_PER_ITEM as usize]);

impl PageRecords {
    fn starting_at(lsn: Lsn) -> PageRecords {
        PageRecords(std::array::from_fn(|_| (lsn, Vec::with_capacity(2 * CELL_BYTES))))
    }

    fn add(&mut self, entry: Entry) {
        let (start, records) = &mut self.0[usize::from(entry.slot)];
        match entry.record {
            _ if entry.lsn <= *start => {}
            None => {
                *start = entry.lsn;
                records.clear();
            }
            Some(_) => entry.encode(records),
        }
    }

    /// While the item would be too long, its longest chain is left to the layers up to `end`.
    fn pack(mut self, end: Lsn) -> Vec<u8> {
        let (mut plain, mut packed) = (Vec::with_capacity(MAX_ITEM_BYTES), Vec::new());
        loop {
            let bytes: usize = self.0.iter().map(|(_, records)| records.len()).sum();
            if bytes < ItemChanges::MAX_CHAIN_BYTES {
                for (slot, (lsn, records)) in (0..).zip(&self.0) {
                    Entry { slot, lsn: *lsn, record: None }.encode(&mut plain);
                    plain.extend_from_slice(records);
                }
                packed.reserve(plain.len());
                pack_quickly(&plain, &mut packed);
                if packed.len() + CELL_BYTES <= MAX_ITEM_BYTES {
                    return packed;
                }
                plain.clear();
                packed.clear();
            }
            let longest = self.0.iter_mut().max_by_key(|(_, records)| records.len());
            *longest.expect("an item has pages") = (end, Vec::new());
        }
    }
}

impl Entry<'_> {
    fn encode(self, out: &mut Vec<u8>) {
        out.push(self.slot | if self.record.is_none() { START } else { 0 });
        put_varint(out, self.lsn.0);
        if let Some(record) = self.record {
            put_varint(out, record.len() as u64);
            out.extend_from_slice(record);
        }
    }
}

fn slot_of(page: PageNo) -> u8 {
    (page.0 % PAGES_PER_ITEM) as u8
}

fn entries(encoded: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut fields = Cursor::new(encoded);
    std::iter::from_fn(move || {
        let (tag, lsn) = (fields.u8().ok()?, Lsn(fields.varint().expect(INTACT)));
        let record = (tag & START == 0).then(|| {
            fields.varint().and_then(|length| fields.take(length as usize)).expect(INTACT)
        });
        Some(Entry { slot: tag & !START, lsn, record })
    })
}

/// Shows `visit` the item's entries, without its lock. `None` if the item was damaged.
fn visit_item(mut place: Place, mut visit: impl FnMut(Entry)) -> Option<()> {
    let (label, _) = place.item()?;
    with_item_buffer(|buffer| {
        let (packed, appended) = place.copy_to(buffer)?.split_at(label.first_bytes.into());
        drop(place);
        with_unpacked(packed, |first| entries(first).for_each(&mut visit)).expect(INTACT);
        entries(appended).for_each(visit);
        Some(())
    })
}

#[cfg(test)]
mod tests {
    use tidewell_resources::ChunkPool;

    use super::*;

    /// Random stretches of log reach items that are evicted, outgrown and covered by images. Every
    /// answer must be exactly the page's records in the stretch that the answer names.
    #[test]
    fn an_answer_has_every_record_of_its_stretch_and_no_other() {
        const PAGES: u64 = 3 * PAGES_PER_ITEM;
        let cache = RecordCache::new(Arc::new(MemoryCache::new(ChunkPool::default(), 1 << 20)));
        let (mut random, mut log) = (fastrand::Rng::with_seed(1), Vec::new());
        let (mut tip, mut image, mut records_found) = (0, 0, 0);
        for _ in 0..1500 {
            let (start, mut changes) = (tip, <[ItemChanges; 3]>::default());
            let (count, longest) = (random.u64(1..40), 1 << random.u8(4..11));
            for lsn in (start + 1..=start + count).map(Lsn) {
                let page = PageNo(random.u64(..PAGES).min(random.u64(..PAGES)));
                let record = Vec::from_iter((0..random.usize(..longest)).map(|_| random.u8(..)));
                let changes = &mut changes[RecordCache::item_of(page) as usize];
                match random.u8(..30) {
                    0 => changes.start_at(page, lsn),
                    _ => changes.add_record(page, lsn, &record),
                }
                log.push((page, lsn, record));
            }
            tip += count;
            for (item, changes) in (0..).zip(&changes).filter(|it| !it.1.entries.is_empty()) {
                cache.add(item, Lsn(start)..Lsn(tip), changes, Lsn(image));
            }
            match random.u8(..100) {
                0 => image = random.u64(image..=tip),
                1 => cache.place(random.u64(..3)).remove(),
                _ => {}
            }

            let (page, lsn) = (PageNo(random.u64(..PAGES)), tip - random.u64(..=tip.min(50)));
            // A reader's view may be older than the newest image.
            let wanted = Lsn(random.u64(..=image).min(lsn))..Lsn(lsn);
            let Some(found) = cache.read(page, wanted.clone()) else { continue };
            assert!(wanted.start <= found.stretch.start && found.stretch.end <= wanted.end);
            let expected = log[found.stretch.start.0 as usize..lsn as usize].iter();
            let expected = expected.filter(|it| it.0 == page).map(|it| (it.1, &it.2[..]));
            assert!(found.iter().eq(expected));
            records_found += found.iter().count();
        }
        assert!(records_found > 5000, "{records_found}");
    }
}
