//! One tenant's part of the pool, as reads use it.

use std::collections::BTreeSet;
use std::hint::spin_loop;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, OnceLock, Weak};

use tidewell_layer::Version;
use tidewell_resources::Charge;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo, pack, pack_quickly};

use crate::clock::MeanHeat;
use crate::entry::{Entry, LONG_CHAIN};
use crate::leaf::LeafNo;
use crate::pool::{Bucket, Leaves, PagePool, entry_in, position_in};
use crate::span::{Base, Damaged, Origin};
use crate::spill::Spill;
use crate::sync::{AtomicU64, Mutex, MutexGuard};
use crate::walk::{Cursor, Walk, walk_absent};

/// A page is *worn* if its base is longer than this. LZ4 takes about 20 µs to save so little.
const WORN_BYTES: usize = PAGE_BYTES / 4 * 3;
/// A held lock is looked at this often, which takes 10 to 25 µs. A holder that is running seldom needs more.
const LOCK_LOOKS: usize = 512;

/// What a tenant's leaves have in common. Its locks are taken after a bucket's.
pub struct Owner {
    pub id: u64,
    /// See [`PageTable::floor`]. It changes under `raised_to`.
    pub floor: AtomicU64,
    /// The highest LSN that the floor was asked to rise to since the last load of tails began.
    pub raised_to: Mutex<Lsn>,
    /// The layers have everything up to this LSN.
    pub flushed: AtomicU64,
    /// The next images will be made at this LSN or above. It is at most `flushed`.
    pub durable: AtomicU64,
    /// No read is expected below this LSN, which is at most `flushed`.
    pub trimmed: AtomicU64,
    /// The lowest LSN that reads have lately asked for. It can be far above `trimmed` while images are made.
    pub read_from: AtomicU64,
    /// The LSN at which images are being made, or else the highest.
    pub imaging: AtomicU64,
    /// The LSN of the newest images. The table has all its tails while its floor is no higher.
    pub images: AtomicU64,
    /// How often its pages are read, as the [hand](crate::clock) has found them.
    pub heat: parking_lot::Mutex<MeanHeat>,
    /// The flushed records in its tails.
    pub tails: parking_lot::Mutex<Charge>,
    pub leaves: Mutex<BTreeSet<LeafNo>>,
    pub spill: OnceLock<Weak<dyn Spill>>,
}

impl Owner {
    /// Must be called under the lock of the bucket that is about to lose a change at `lsn`.
    pub fn raise_floor(&self, lsn: Lsn) {
        let mut raised_to = self.raised_to.lock();
        *raised_to = lsn.max(*raised_to);
        self.floor.fetch_max(lsn.0, Release);
    }

    pub fn release_tails(&self, bytes: usize) {
        if bytes > 0 {
            self.tails.lock().release(bytes as u64);
        }
    }
}

/// Where a base that is given to the table comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseKind {
    /// A read has found it in the layers or has computed it, from a chain of so many records, of
    /// which the last is at `changed_at`.
    #[expect(missing_docs, reason = "the variant describes its fields")]
    Read { changed_at: Lsn, records: u32, is_computed: bool },
    /// It ends a long chain, and the flush of its LSN is to write it.
    Materialized,
    /// An image job has written it.
    Image,
}

/// One tenant's pages. Dropping it leaves them to the next [eviction](PagePool::evict).
pub struct PageTable {
    pub(crate) pool: Arc<PagePool>,
    pub(crate) owner: Arc<Owner>,
    /// The owner's id, which is copied here because every lookup begins with it.
    id: u64,
}

impl PageTable {
    /// An empty table for a tenant whose layers have everything up to `flushed`.
    pub fn new(pool: &Arc<PagePool>, flushed: Lsn) -> PageTable {
        let id = pool.next_owner.fetch_add(1, Relaxed);
        let owner = Owner {
            id,
            floor: AtomicU64::new(flushed.0),
            raised_to: Mutex::new(flushed),
            flushed: AtomicU64::new(flushed.0),
            durable: AtomicU64::new(flushed.0),
            trimmed: AtomicU64::new(flushed.0),
            read_from: AtomicU64::new(0),
            imaging: AtomicU64::new(u64::MAX),
            images: AtomicU64::new(0),
            heat: Default::default(),
            tails: pool.tails.charge(0).into(),
            leaves: Mutex::new(BTreeSet::new()),
            spill: OnceLock::new(),
        };
        PageTable { pool: pool.clone(), owner: Arc::new(owner), id }
    }

    /// Above this LSN, every page that has changed has an entry with its last base's whole tail.
    pub fn floor(&self) -> Lsn {
        Lsn(self.owner.floor.load(Acquire))
    }

    /// The size of the records that it keeps although they have been flushed.
    pub fn tail_bytes(&self) -> u64 {
        self.owner.tails.lock().bytes()
    }

    /// Shows `visit` the next versions of `page` up to `through`, all of whose WAL must have been
    /// inserted. `visit` runs under a lock, and sees at most about 40 KiB of versions in one step.
    #[inline]
    pub fn walk(
        &self,
        page: PageNo,
        from: Cursor,
        through: Lsn,
        mut visit: impl FnMut(Version),
    ) -> Result<Walk, Damaged> {
        self.walk_and_count(page, from, through, 0.0, |version, _| visit(version))
    }

    /// The same, but it also tells `visit` whether a version is a materialized page, which the WAL lacks.
    #[inline]
    pub fn walk_log(
        &self,
        page: PageNo,
        from: Cursor,
        through: Lsn,
        visit: impl FnMut(Version, bool),
    ) -> Result<Walk, Damaged> {
        self.walk_and_count(page, from, through, 0.0, visit)
    }

    /// Whether the lock of `page` stays held for longer than its holder needs, as when that has lost its
    /// core. A thread that serves others too should then come back later.
    #[inline]
    pub fn is_held_up(&self, page: PageNo) -> bool {
        let lock = &self.bucket(LeafNo::of(page)).0;
        (0..LOCK_LOOKS).all(|_| lock.is_locked().then(spin_loop).is_some())
    }

    /// The first step of a client's read, which counts towards keeping the page in memory.
    #[inline]
    pub fn read(
        &self,
        page: PageNo,
        lsn: Lsn,
        mut visit: impl FnMut(Version),
    ) -> Result<Walk, Damaged> {
        self.walk_and_count(page, Cursor::Base, lsn, 1.0, |version, _| visit(version))
    }

    #[inline]
    fn walk_and_count(
        &self,
        page: PageNo,
        from: Cursor,
        through: Lsn,
        reads: f32,
        visit: impl FnMut(Version, bool),
    ) -> Result<Walk, Damaged> {
        let mut leaves = self.lock(page);
        let Some(entry) = entry_in(&mut leaves, &self.owner, page) else {
            return Ok(walk_absent(self.floor(), from, through));
        };
        entry.heat += reads;
        match from {
            // Its records may have been evicted since the last step, and loaded into other spans.
            Cursor::Within(lsn, _) if lsn <= self.flushed() => Ok(Walk::Lacks(lsn)),
            _ => entry.walk(page, from, through, visit),
        }
    }

    /// What a walk of `page` from a base would [lack](Walk::Lacks), unless that base is in memory.
    pub fn lacks(&self, page: PageNo, from: Cursor, through: Lsn) -> Option<Lsn> {
        match entry_in(&mut self.lock(page), &self.owner, page) {
            Some(entry) => entry.lacks(from, through),
            None => Some(self.floor().min(through)),
        }
    }

    /// About how many records lie above the last base of `page` that has been written or logged, up
    /// to the end of the span at `lsn`.
    pub fn chain_records(&self, page: PageNo, lsn: Lsn) -> usize {
        let mut leaves = self.lock(page);
        let Some(entry) = entry_in(&mut leaves, &self.owner, page) else { return 0 };
        let spans =
            entry.index_at(lsn).map_or(0..0, |last| entry.proven_base_beneath(last)..last + 1);
        spans.map(|index| usize::from(entry.span(index).records)).sum()
    }

    /// Whether a flush would end the versions of `page` at `lsn` with a base.
    pub fn is_materialized(&self, page: PageNo, lsn: Lsn) -> bool {
        let mut leaves = self.lock(page);
        let entry = entry_in(&mut leaves, &self.owner, page);
        let span = entry.and_then(|entry| Some(entry.span(entry.index_at(lsn)?)));
        span.is_some_and(|span| {
            let is_last = span.origin == Origin::Logged && span.records == 0;
            span.start == lsn && (is_last || span.origin == Origin::Materialized)
        })
    }

    /// Whether `page` has changed above `after` and up to `through`. It says yes if it cannot tell.
    pub fn may_have_changed(&self, page: PageNo, after: Lsn, through: Lsn) -> bool {
        let mut has_changed = false;
        self.walk(page, Cursor::After(after), through, |_| has_changed = true) != Ok(Walk::Done)
            || has_changed
    }

    /// The LSN above which the table has every change to `page`.
    pub fn known_above(&self, page: PageNo) -> Lsn {
        let mut leaves = self.lock(page);
        entry_in(&mut leaves, &self.owner, page).map_or_else(|| self.floor(), |it| it.span(0).start)
    }

    /// Packs `record`, which is `page` as of `lsn`, to end a long chain. Such a base is usually replaced
    /// soon, so it is not compressed if the one beneath it is worn.
    pub fn pack_materialized(&self, page: PageNo, lsn: Lsn, record: &[u8]) -> Base {
        let last_bytes = entry_in(&mut self.lock(page), &self.owner, page).and_then(|entry| {
            let span = entry.span(entry.base_beneath(entry.index_at(lsn)?));
            span.base.as_ref().map(|base| base.0.len())
        });
        let pack = if last_bytes > Some(WORN_BYTES) { pack_quickly } else { pack };
        Base::of_record(&self.pool.arena, record, pack)
    }

    /// Takes `base` as the page as of `lsn`, all of whose WAL must have been inserted. It returns
    /// false if it has no use for that base, as when it does not know the page's later changes.
    pub fn put_base(
        &self,
        page: PageNo,
        lsn: Lsn,
        kind: BaseKind,
        base: Base,
    ) -> Result<bool, Damaged> {
        self.pool.note_cached(&base);
        let mut leaves = self.lock(page);
        let is_computed = matches!(kind, BaseKind::Read { is_computed: true, .. });
        let Some(entry) = entry_in(&mut leaves, &self.owner, page) else {
            let (changed_at, records, heat) = match kind {
                BaseKind::Read { changed_at, records, .. } => (changed_at, records, 1.0),
                BaseKind::Image => (lsn, 0, 0.0),
                BaseKind::Materialized => return Ok(false),
            };
            let mut entry = Entry::unchanged_above(changed_at);
            (entry.newest.base, entry.newest.is_computed, entry.heat) =
                (Some(base), is_computed, heat);
            entry.chain = records.saturating_sub(1).min(u32::from(LONG_CHAIN) - 1) as u8;
            return Ok(self.add_from_layers(&mut leaves, page, lsn, entry));
        };
        let Some(span) = entry.split(&self.pool.arena, lsn)? else { return Ok(false) };
        if span.base.is_none() || span.is_computed {
            (span.base, span.place, span.is_computed) = (Some(base), None, is_computed);
        }
        if kind == BaseKind::Materialized && span.origin == Origin::Cached {
            span.origin = Origin::Materialized;
        }
        if kind == BaseKind::Image {
            entry.recount_chain();
        }
        self.owner.release_tails(entry.trim(Lsn(self.owner.trimmed.load(Acquire))));
        Ok(true)
    }

    /// Gives a page that has no entry one which the layers have made as of `lsn`, unless the page may
    /// have changed above that.
    pub(crate) fn add_from_layers(
        &self,
        leaves: &mut Leaves,
        page: PageNo,
        lsn: Lsn,
        entry: Entry,
    ) -> bool {
        if self.floor() > lsn {
            return false;
        }
        self.pool.add_entry(leaves, &self.owner, page, entry);
        // Whoever has raised the floor meanwhile, and is emptying the table, may have missed a new leaf.
        if self.floor() > lsn {
            let position = position_in(leaves, &self.owner, LeafNo::of(page));
            self.pool
                .retain(leaves, position.expect("it was just added"), |other, _| other != page);
            return false;
        }
        true
    }

    #[inline]
    pub(crate) fn bucket(&self, leaf: LeafNo) -> &Bucket {
        self.pool.bucket(self.id, leaf)
    }

    #[inline]
    pub(crate) fn lock(&self, page: PageNo) -> MutexGuard<'_, Leaves> {
        self.bucket(LeafNo::of(page)).0.lock()
    }
}

#[cfg(any(test, feature = "testing"))]
impl PageTable {
    /// Keeps the lock of `page` until the result is dropped.
    pub fn hold(&self, page: PageNo) -> impl Sized {
        self.lock(page)
    }

    /// Flips a bit in the newest base or the newest tail of `page`, which must be in memory.
    pub fn damage(&self, page: PageNo, is_base: bool) {
        let mut leaves = self.lock(page);
        let span = &mut entry_in(&mut leaves, &self.owner, page).expect("it has an entry").newest;
        let base = span.base.as_mut().map(|base| &mut base.0);
        let buffer = if is_base { base } else { span.tail.as_mut() }.expect("it is in memory");
        let mut bytes = buffer.to_vec();
        bytes[10] ^= 4;
        *buffer = self.pool.arena.copy_of(&[&bytes]);
    }
}

impl Drop for PageTable {
    /// Freeing a large table takes seconds, and the last to let go of it may be a read.
    fn drop(&mut self) {
        self.owner.tails.lock().set(0);
        self.pool.abandoned.lock().push(self.owner.clone());
    }
}
