//! The cached bases of one attachment's pages.
//!
//! An item is a packed page as of one position, and never a state from the middle of an entry. It is
//! immutable: a later base may replace it, but nothing is appended to it. The records above it are
//! the engine's business.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_resources::PrefetchBatch;
use tidewell_resources::sync::{AtomicU64, RwLock};
use tidewell_types::{Lsn, PageNo};

use crate::memory::cache::{MemoryCache, Owner};
use crate::memory::slab::{ItemPart, Place, Stamp, with_item_buffer};

/// At most one base for each page of an attachment. Any of them may be forgotten at any time.
///
/// It takes no new page that is only known to be current below its *floor*. Clones are the same set.
#[derive(Clone)]
pub struct PageCache {
    memory: Arc<MemoryCache>,
    set: Arc<Set>,
    floor: Arc<RwLock<Lsn>>,
    /// How often the floor had been [lowered](PageCache::with_lower_floor) when this handle was made.
    epoch: u64,
}

struct Set {
    owner: Owner,
    /// The highest epoch of any handle that has offered a base. The lock of that base's place orders
    /// this with the base itself.
    epoch: AtomicU64,
}

impl Set {
    fn new(memory: &MemoryCache) -> Arc<Set> {
        Arc::new(Set { owner: memory.new_owner(), epoch: AtomicU64::new(0) })
    }
}

/// One version of a page.
#[derive(Clone, Copy)]
pub struct CachedBase<'a> {
    /// The page, as a packed base.
    pub packed: &'a [u8],
    /// It has all the page's changes up to this position, and no later one.
    pub changed_at: Lsn,
    /// The page is known to have no further change up to this position. It is 0 if the bytes come
    /// from a reader's redo, and nothing durable may then be made from them.
    pub proven_through: Lsn,
}

impl CachedBase<'_> {
    /// Its positions.
    pub fn stamp(self) -> Stamp {
        Stamp { changed_at: self.changed_at, proven_through: self.proven_through }
    }
}

impl PageCache {
    pub(crate) fn new(memory: Arc<MemoryCache>, floor: Lsn) -> PageCache {
        PageCache { set: Set::new(&memory), epoch: 0, memory, floor: Arc::new(RwLock::new(floor)) }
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
        PageCache { set: Set::new(&self.memory), ..self.clone() }
    }

    /// A new handle on the same pages, with a lower floor of its own. Once that has taken a base, the
    /// earlier handles find nothing, because their users lack the records that such a base needs.
    ///
    /// Raise this handle's floor to the highest position before the new floor is first raised.
    #[must_use]
    pub fn with_lower_floor(&self, floor: Lsn) -> PageCache {
        PageCache { floor: Arc::new(RwLock::new(floor)), epoch: self.epoch + 1, ..self.clone() }
    }

    /// The lowest position at which an [offered](PageCache::offer) base must be current.
    pub fn floor(&self) -> Lsn {
        *self.floor.read()
    }

    /// How many pages it has.
    pub fn pages(&self) -> u64 {
        self.set.owner.items().into()
    }

    /// Hints that a page will be read soon. The steps count from 0, and each needs what the one before
    /// has asked for. Those after the fifth do nothing.
    #[inline]
    pub fn prefetch(&self, page: PageNo, step: usize, batch: &mut PrefetchBatch) {
        let part = match step {
            0 => return batch.add(&*self.set),
            1 => return self.set.owner.prefetch(batch),
            2 => ItemPart::Entry,
            3 => ItemPart::ChunkAddresses,
            4 => ItemPart::Cells,
            _ => return,
        };
        self.memory.prefetch(&self.set.owner, page.0, part, batch);
    }

    /// Notes what a search for any page looks at.
    pub fn add_parts_to(&self, batch: &mut PrefetchBatch) {
        batch.add(&*self.set);
        self.set.owner.prefetch(batch);
    }

    /// The [`CachedBase::changed_at`] of a page, if it is cached.
    pub fn changed_at(&self, page: PageNo) -> Option<Lsn> {
        self.place(page).lsn()
    }

    /// How often its present base has been read, up to 255.
    pub fn reads(&self, page: PageNo) -> u8 {
        self.place(page).reads()
    }

    /// Its [`CachedBase::proven_through`]. The checksum is not verified, so this is only a hint.
    pub fn proven_through(&self, page: PageNo) -> Option<Lsn> {
        self.place(page).stamp().map(|stamp| stamp.proven_through)
    }

    /// Counts a read of a page at `lsn`, which protects its base from eviction, and returns that
    /// base's [`CachedBase::changed_at`]. `None` if it has no base, or one with changes above `lsn`.
    pub fn record_hit(&self, page: PageNo, lsn: Lsn) -> Option<Lsn> {
        let mut place = self.place(page);
        place.lsn().filter(|&changed_at| changed_at <= lsn).inspect(|_| place.record_hit())
    }

    /// Makes a checked copy of a page's base at the start of `out`, unless that base has changes
    /// above `lsn` or does not fit.
    pub fn copy_base<'out>(
        &self,
        page: PageNo,
        lsn: Lsn,
        out: &'out mut [u8],
    ) -> Option<CachedBase<'out>> {
        let mut place = self.place(page);
        let Stamp { changed_at, proven_through } = place.stamp()?;
        if changed_at > lsn || self.set.epoch.load(Relaxed) > self.epoch {
            return None;
        }
        Some(CachedBase { packed: place.copy_to(out)?, changed_at, proven_through })
    }

    /// Shows `look` such a copy. `look` must not use the cache.
    pub fn with_base<T>(
        &self,
        page: PageNo,
        lsn: Lsn,
        look: impl FnOnce(CachedBase) -> T,
    ) -> Option<T> {
        with_item_buffer(|buffer| self.copy_base(page, lsn, buffer).map(look))
    }

    /// Whether a missing page of this size is worth [offering](PageCache::offer). If so, this has
    /// made room.
    pub fn admit(&self, page: PageNo, bytes: usize) -> bool {
        self.place(page).admit(bytes)
    }

    /// Keeps a base that is still the whole page at `current_at`, unless that is below the floor or
    /// the set has a later base.
    pub fn offer(&self, page: PageNo, current_at: Lsn, base: CachedBase) {
        if self.set.epoch.load(Relaxed) < self.epoch {
            self.set.epoch.fetch_max(self.epoch, Relaxed);
        }
        let floor = self.floor.read();
        if *floor <= current_at {
            put_unless_older(self.place(page), base);
        }
    }

    /// Once this returns, every base that was offered below `lsn` is in the set or never will be.
    pub fn raise_floor(&self, lsn: Lsn) {
        let mut floor = self.floor.write();
        *floor = lsn.max(*floor);
    }

    /// Replaces the page's base, if the set has one that is no later.
    pub fn replace(&self, page: PageNo, base: CachedBase) {
        let place = self.place(page);
        if place.lsn().is_some() {
            put_unless_older(place, base);
        }
    }

    /// Drops a page, as an eviction would.
    pub fn remove(&self, page: PageNo) {
        self.place(page).remove();
    }

    /// Drops a page unless its base has a change above `lsn`.
    pub fn remove_unless_later(&self, page: PageNo, lsn: Lsn) {
        let place = self.place(page);
        if place.lsn() <= Some(lsn) {
            place.remove();
        }
    }

    fn place(&self, page: PageNo) -> Place<'_> {
        self.memory.place(&self.set.owner, page.0)
    }
}

fn put_unless_older(place: Place, base: CachedBase) {
    if place.lsn() <= Some(base.changed_at.max(base.proven_through)) {
        place.put(base.stamp(), base.packed);
    }
}
