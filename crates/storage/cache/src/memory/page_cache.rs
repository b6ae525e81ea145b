//! The materialized pages of one attachment, as they are kept in memory.
//!
//! ```text
//! item = packed_base [first_lsn:u64 (length:u16 record{length})+]
//! ```
//!
//! Packing is the dearest step in a page's life, so it is seldom repeated. The base is copied as it
//! is from a memtable or a layer, and later records are noted after it until they are too many.
//! `first_lsn` is the position of the first of those records.
//!
//! An item is sent to clients as it is. So no two of its records, the base included, share a position:
//! the page between them would be a state from the middle of an entry, which no read can return.

use std::sync::Arc;

use tidewell_resources::sync::RwLock;
use tidewell_types::{
    Cursor, Lsn, PackedPageWriter, Page, PageNo, Record, Redo, pack, was_slow_to_pack,
};

use crate::memory::cache::{MemoryCache, Owner};
use crate::memory::slab::{CELL_BYTES, Label, MAX_ITEM_BYTES, Place, with_item_buffer};

/// The records that may follow a base, if it was quick to pack and if it was slow. Beyond that, their
/// memory and applying them at every read cost more than packing the page anew.
const MOST_RECORD_BYTES: [usize; 2] = [CELL_BYTES, 2 * CELL_BYTES];
const LSN_BYTES: usize = size_of::<Lsn>();
const INTACT: &str = "it has passed its checksum";

/// The materialized pages of one attachment. Any of them may be forgotten at any time.
///
/// It takes no page that was built at a position below its *floor*. Keeping the others current is
/// its tenant's business. Clones are the same set.
#[derive(Clone)]
pub struct PageCache {
    memory: Arc<MemoryCache>,
    owner: Arc<Owner>,
    floor: Arc<RwLock<Lsn>>,
}

/// A page's records on their way into the cache: a packed base if there is one, and what follows it.
#[derive(Default)]
pub struct PageChain {
    bytes: Vec<u8>,
    /// Zero if it has no base.
    base_bytes: usize,
    /// The position of its last record.
    last_lsn: Option<Lsn>,
    /// Whether records were left out, because they were too many or shared a position.
    lacks_records: bool,
}

/// What a reader has found.
pub struct CachedPage {
    /// The position of the page's last change.
    pub changed_at: Lsn,
    /// Whether it would be slow to pack again.
    pub is_slow_to_pack: bool,
    /// The position of the first record after its base, if there is one.
    pub first_record_lsn: Option<Lsn>,
}

impl PageCache {
    pub(crate) fn new(memory: Arc<MemoryCache>, floor: Lsn) -> PageCache {
        PageCache {
            owner: Arc::new(memory.new_owner()),
            memory,
            floor: Arc::new(RwLock::new(floor)),
        }
    }

    /// An empty set in a small cache of its own, for a model.
    #[cfg(feature = "loom")]
    pub fn with_own_cache(floor: Lsn) -> PageCache {
        PageCache::new(
            Arc::new(MemoryCache::new(tidewell_resources::ChunkPool::default(), 1 << 20)),
            floor,
        )
    }

    /// A set with no pages, whose floor moves with this one's.
    #[must_use]
    pub fn emptied(&self) -> PageCache {
        PageCache { owner: Arc::new(self.memory.new_owner()), ..self.clone() }
    }

    /// How many pages it has.
    pub fn pages(&self) -> u64 {
        self.owner.items().into()
    }

    /// Whether its pages are read so often that they will not be evicted.
    pub fn is_safe(&self) -> bool {
        self.memory.is_safe(&self.owner)
    }

    /// Hints that a page will be looked for soon.
    pub fn prefetch(&self, page: PageNo) {
        self.memory.prefetch_place(&self.owner, page.0);
    }

    /// Hints that it will be read soon, a while after [`PageCache::prefetch`].
    pub fn prefetch_contents(&self, page: PageNo) {
        self.memory.prefetch_item(&self.owner, page.0);
    }

    /// The position of the last change that a page reflects, if it is kept.
    pub fn changed_at(&self, page: PageNo) -> Option<Lsn> {
        self.place(page).item().map(|(label, _)| label.lsn)
    }

    /// Writes a page to `out` for a reader, unless it has changes above `lsn`.
    pub fn read(
        &self,
        redo: &dyn Redo,
        page: PageNo,
        lsn: Lsn,
        out: &mut Page,
    ) -> Option<CachedPage> {
        let mut place = self.place(page);
        place.item().filter(|(label, _)| label.lsn <= lsn)?;
        place.record_hit();
        restore(place, redo, out)
    }

    /// As [`PageCache::read`], but it copies the base and the records as they are, if they fit.
    pub fn copy(&self, page: PageNo, lsn: Lsn, out: &mut PackedPageWriter) -> Option<CachedPage> {
        let mut place = self.place(page);
        let (label, _) = place.item().filter(|(label, _)| label.lsn <= lsn)?;
        with_item_buffer(|buffer| {
            let (found, base, records) = split_item(label, place.copy_to(buffer)?);
            place.record_hit();
            drop(place);
            out.push(Record::PackedBase(base)).and_then(|()| out.extend(records)).ok()?;
            Some(found)
        })
    }

    /// As [`PageCache::read`] at any position, without counting that as a use. Returns the position
    /// of the page's last change.
    pub fn peek(&self, redo: &dyn Redo, page: PageNo, out: &mut Page) -> Option<Lsn> {
        restore(self.place(page), redo, out).map(|found| found.changed_at)
    }

    /// Whether it would take a page that was built at `lsn` now.
    pub fn takes(&self, lsn: Lsn) -> bool {
        *self.floor.read() <= lsn
    }

    /// Whether a page that was missing is worth [offering](PageCache::offer). If so, this has made room.
    pub fn admit(&self, page: PageNo, chain: &PageChain) -> bool {
        self.place(page).admit(chain.bytes.len().max(CELL_BYTES))
    }

    /// Keeps a page that was built at `lsn`, unless that is below the floor. Its `chain` must be whole.
    pub fn offer(&self, page: PageNo, lsn: Lsn, changed_at: Lsn, chain: &PageChain) {
        let floor = self.floor.read();
        if *floor <= lsn {
            chain.put(self.place(page), changed_at);
        }
    }

    /// Once this returns, every page that was built below `lsn` is in the set or never will be.
    pub fn raise_floor(&self, lsn: Lsn) {
        *self.floor.write() = lsn;
    }

    /// Puts a whole `chain` in the place of the page, if the set still has it. The old one never stays.
    pub fn replace(&self, page: PageNo, changed_at: Lsn, chain: &PageChain) {
        let place = self.place(page);
        if place.item().is_some() {
            chain.put(place, changed_at);
        }
    }

    /// Drops a page, as an eviction would.
    pub fn remove(&self, page: PageNo) {
        self.place(page).remove();
    }

    /// Notes records that have no base, and that follow the page's last change, which was `after`.
    /// If this is false, nothing has changed: some were left out, they are too many, or the page is no
    /// longer that one.
    #[must_use]
    pub fn extend(&self, page: PageNo, after: Lsn, changed_at: Lsn, records: &PageChain) -> bool {
        let place = self.place(page);
        let more = place.item().and_then(|(label, bytes)| {
            let base_bytes = usize::from(label.first_bytes);
            // An item has the position of its first record only.
            let more = records.bytes.get(if bytes > base_bytes { LSN_BYTES } else { 0 }..)?;
            let is_slow = || was_slow_to_pack(&[place.byte(base_bytes - 1)]);
            let fits = label.lsn == after
                && !records.lacks_records
                && may_follow(base_bytes, bytes + more.len(), is_slow);
            fits.then_some(more)
        });
        more.map(|more| place.append(changed_at, more)).is_some()
    }

    fn place(&self, page: PageNo) -> Place<'_> {
        self.memory.place(&self.owner, page.0)
    }
}

/// Whether an item of `bytes` has few enough records after its base.
fn may_follow(base_bytes: usize, bytes: usize, is_slow_to_pack: impl FnOnce() -> bool) -> bool {
    let [most, most_if_slow] = MOST_RECORD_BYTES.map(|it| MAX_ITEM_BYTES.min(base_bytes + it));
    bytes <= most || bytes <= most_if_slow && is_slow_to_pack()
}

fn restore(mut place: Place, redo: &dyn Redo, out: &mut Page) -> Option<CachedPage> {
    let (label, _) = place.item()?;
    with_item_buffer(|buffer| {
        let (found, base, records) = split_item(label, place.copy_to(buffer)?);
        drop(place);
        Record::PackedBase(base).apply(redo, out).expect(INTACT);
        let mut records = Cursor::new(records);
        while let Ok(length) = records.u16() {
            redo.apply(records.take(length.into()).expect(INTACT), out).expect(INTACT);
        }
        Some(found)
    })
}

/// What an item says of its page, its base, and its records with their lengths.
fn split_item(label: Label, item: &[u8]) -> (CachedPage, &[u8], &[u8]) {
    let (base, rest) = item.split_at(label.first_bytes.into());
    let mut rest = Cursor::new(rest);
    let (first_record_lsn, is_slow_to_pack) = (rest.u64().ok().map(Lsn), was_slow_to_pack(base));
    (CachedPage { changed_at: label.lsn, is_slow_to_pack, first_record_lsn }, base, rest.rest())
}

impl PageChain {
    /// The page packed anew, with no records after it.
    pub fn of(redo: &dyn Redo, contents: &Page) -> PageChain {
        let mut bytes = Vec::with_capacity(MAX_ITEM_BYTES);
        pack(&redo.base_of(contents), &mut bytes);
        PageChain { base_bytes: bytes.len(), bytes, ..PageChain::default() }
    }

    /// Makes it ready for another page.
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.base_bytes, self.last_lsn, self.lacks_records) = (0, None, false);
    }

    /// Adds the page's next record, which has been checked.
    pub fn push(&mut self, lsn: Lsn, record: Record) {
        let most_bytes = self.base_bytes + MOST_RECORD_BYTES[1];
        match record {
            Record::PackedBase(base) => {
                self.clear();
                self.bytes.reserve(base.len() + MOST_RECORD_BYTES[1]);
                self.bytes.extend_from_slice(base);
                self.base_bytes = base.len();
            }
            Record::Plain(_) if self.last_lsn == Some(lsn) => self.lacks_records = true,
            Record::Plain(record) if self.bytes.len() + 2 + record.len() <= most_bytes => {
                if self.bytes.len() == self.base_bytes {
                    self.bytes.extend_from_slice(&lsn.0.to_le_bytes());
                }
                self.bytes.extend_from_slice(&(record.len() as u16).to_le_bytes());
                self.bytes.extend_from_slice(record);
            }
            Record::Plain(_) => self.lacks_records = true,
        }
        self.last_lsn = Some(lsn);
    }

    /// Whether it gives the whole page, and is short enough to be cached as it is.
    pub fn is_whole(&self) -> bool {
        let is_slow = || was_slow_to_pack(&self.bytes[..self.base_bytes]);
        self.base_bytes > 0
            && !self.lacks_records
            && may_follow(self.base_bytes, self.bytes.len(), is_slow)
    }

    fn put(&self, place: Place, changed_at: Lsn) {
        assert!(
            self.base_bytes > 0 && !self.lacks_records,
            "the chain does not give the whole page"
        );
        place.put_in_two_parts(changed_at, &self.bytes, self.base_bytes);
    }
}
