//! The materialized pages of one attachment, as they are kept in memory.
//!
//! ```text
//! item = packed (length:u16 record{length})*
//! ```
//!
//! Most pages get one or two records between flushes, and noting those after the page is cheaper
//! than packing it again.

use std::cell::RefCell;
use std::sync::Arc;

use tidewell_types::{Cursor, Lsn, Page, PageNo, Redo};

use crate::memory::cache::{MemoryCache, Owner};
use crate::memory::slab::{CELL_BYTES, MAX_ITEM_BYTES, Place};
use tidewell_memory::sync::{RwLock, thread_local};
use tidewell_memory::{pack, unpack};

const INTACT: &str = "it has passed its checksum";

thread_local! {
    static SCRATCH: RefCell<Box<[u8; MAX_ITEM_BYTES]>> = RefCell::new(Box::new([0; _]));
}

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

/// Records on their way to a cached page.
pub struct Pending {
    bytes: [u8; CELL_BYTES],
    length: usize,
    changed_at: Lsn,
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
            Arc::new(MemoryCache::new(tidewell_memory::ChunkPool::default(), 1 << 20)),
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

    /// Writes a page to `out` for a reader, unless it has changes above `lsn`. Returns the position
    /// of its last change.
    pub fn read(&self, redo: &dyn Redo, page: PageNo, lsn: Lsn, out: &mut Page) -> Option<Lsn> {
        let mut place = self.place(page);
        place.item().filter(|(label, _)| label.lsn <= lsn)?;
        place.record_hit();
        restore(place, redo, out)
    }

    /// As [`PageCache::read`] at any position, without counting that as a use.
    pub fn peek(&self, redo: &dyn Redo, page: PageNo, out: &mut Page) -> Option<Lsn> {
        restore(self.place(page), redo, out)
    }

    /// Whether it would take a page that was built at `lsn` now.
    pub fn takes(&self, lsn: Lsn) -> bool {
        *self.floor.read() <= lsn
    }

    /// Keeps a page that was built at `lsn`, unless that is below the floor.
    pub fn offer(&self, page: PageNo, lsn: Lsn, changed_at: Lsn, contents: &Page) {
        if self.takes(lsn) {
            with_packed(contents, |packed| {
                let floor = self.floor.read();
                if *floor <= lsn {
                    self.place(page).put(changed_at, packed);
                }
            });
        }
    }

    /// Once this returns, every page that was built below `lsn` is in the set or never will be.
    pub fn raise_floor(&self, lsn: Lsn) {
        *self.floor.write() = lsn;
    }

    /// Puts `contents` in the place of the page, if the set still has it. The old one never stays.
    pub fn replace(&self, page: PageNo, changed_at: Lsn, contents: &Page) {
        with_packed(contents, |packed| {
            let place = self.place(page);
            if place.item().is_some() {
                place.put(changed_at, packed);
            }
        });
    }

    /// Drops a page, as an eviction would.
    pub fn remove(&self, page: PageNo) {
        self.place(page).remove();
    }

    /// Notes the records that follow the page's last change, which was `after`. If this is false,
    /// nothing has changed: the page has too many already, or is no longer that one.
    #[must_use]
    pub fn extend(&self, page: PageNo, after: Lsn, pending: &Pending) -> bool {
        let place = self.place(page);
        let fits = place.item().is_some_and(|(label, bytes)| {
            // Past this, applying them at every read costs more than packing the page anew.
            label.lsn == after
                && bytes - usize::from(label.first_bytes) + pending.length <= CELL_BYTES
        });
        if fits {
            place.append(pending.changed_at, &pending.bytes[..pending.length]);
        }
        fits
    }

    fn place(&self, page: PageNo) -> Place<'_> {
        self.memory.place(&self.owner, page.0)
    }
}

fn with_packed(page: &Page, keep: impl FnOnce(&[u8])) {
    thread_local!(static PACKED: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(MAX_ITEM_BYTES)));
    PACKED.with(|packed| {
        let packed = &mut *packed.borrow_mut();
        packed.clear();
        pack(page, packed);
        keep(packed);
    });
}

fn restore(mut place: Place, redo: &dyn Redo, out: &mut Page) -> Option<Lsn> {
    let (label, _) = place.item()?;
    SCRATCH.with(|scratch| {
        let scratch = &mut *scratch.borrow_mut();
        let (packed, pending) = place.copy_to(scratch)?.split_at(label.first_bytes.into());
        drop(place);
        unpack(packed, out);
        let mut pending = Cursor::new(pending);
        while let Ok(length) = pending.u16() {
            redo.apply(pending.take(length.into()).expect(INTACT), out).expect(INTACT);
        }
        Some(label.lsn)
    })
}

impl Default for Pending {
    fn default() -> Pending {
        Pending { bytes: [0; _], length: 0, changed_at: Lsn(0) }
    }
}

impl Pending {
    /// Adds a record that has been checked. If it does not fit, this is of no more use.
    pub fn push(&mut self, lsn: Lsn, record: &[u8]) -> Option<()> {
        let room = self.bytes.get_mut(self.length..self.length + 2 + record.len())?;
        room[..2].copy_from_slice(&(record.len() as u16).to_le_bytes());
        room[2..].copy_from_slice(record);
        (self.length, self.changed_at) = (self.length + room.len(), lsn);
        Some(())
    }
}
