//! The state of every extent and the account of disk space: one state machine, with no I/O.
//!
//! ```text
//!           begin_fetch            hold              reserve           written
//! (store) ──────────────► Arriving ────► InMemory ───────────► Writing ───────► OnDisk
//!    ▲ ▲ ▲   fetch_failed    │            ▲ │  ▲   write_failed   │               │
//!    │ │ └───────────────────┘  hold_new ─┘ │  └──────────────────┘               │
//!    │ └────────────────────────────────────┘ release, unpin                      │ reserve,
//!    └────────────────────────────────────────────────────── Leaving ◄────────────┘ evict
//!                            removed
//! ```
//!
//! - Space is counted from `reserve` until `removed`, so the files never pass the budget.
//! - An eviction that a read-only disk refuses is taken back: `reinstate` leads from Leaving to OnDisk.
//! - A write that is given up is *abandoned*: it keeps its space and its name, but not its bytes, until it ends.
//! - A reader of a file holds its `Arc<ExtentFile>`, and a [`Removal`] waits for it to let go. A read
//!   that is still queued holds only a `Weak`, or every write that needs room would wait for the readers' queue.
//! - An extent that is leaving cannot be fetched, so a late unlink never hits a newer file.
//! - A *spare* is a file that holds nothing any more. It is an entry like any other, worth nothing, whose
//!   room passes to the extent that is written over it. So a busy cache neither allocates nor discards blocks.
//! - A *pinned* extent is the only copy. It does not leave, and is read from memory even if it has a file.

mod choice;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use tidewell_layer::LayerId;
use tidewell_types::TenantName;

use crate::disk::bundle::Bundles;
use crate::disk::policy::{AccessStats, Age, DownloadCredit, Pattern};
use crate::disk::size_classes::SizeClasses;
use crate::extent::{Extent, ExtentFile, ExtentKey, TINY_LAYER_BYTES, footprint};

/// How many extents that are not here have their reads counted.
const MAX_GHOSTS: usize = 1 << 16;

/// `A` lets readers wait for a download.
enum State<A> {
    Arriving(A),
    InMemory(Bytes),
    Writing(Bytes),
    Abandoned,
    OnDisk(Arc<ExtentFile>),
    Leaving,
}

struct Entry<A> {
    state: State<A>,
    bytes: u64,
    heat: AccessStats,
    /// Its bytes, for as long as it is pinned.
    pinned: Option<Box<Bytes>>,
}

impl<A> Entry<A> {
    fn is_evictable(&self) -> bool {
        self.pinned.is_none() && matches!(self.state, State::OnDisk(_))
    }
}

/// What is remembered of an extent that is only in the store.
#[derive(Default)]
struct RemoteExtent {
    heat: AccessStats,
    credit: DownloadCredit,
}

/// Where a reader can get an extent's bytes.
pub enum ExtentLocation<A> {
    Memory(Bytes),
    Disk(Arc<ExtentFile>),
    Arriving(A),
    Store,
}

/// The answer to [`ExtentTable::reserve`].
pub enum Room {
    Reserved(Site),
    /// Carry this out, then ask again.
    After(Removal),
    /// Other removals are under way; ask again shortly.
    Soon,
    None,
}

/// The duty to write a file, and then to call [`ExtentTable::written`] or [`ExtentTable::write_failed`].
pub struct Site {
    pub file: ExtentFile,
    /// A member of the bundle that it joins. Holding it keeps a name by which to reach that.
    pub neighbour: Option<Arc<ExtentFile>>,
    /// The file to write over, which the table has forgotten.
    pub spare: Option<Arc<ExtentFile>>,
}

/// The duty to unlink a file once it is unread, and then to call [`ExtentTable::removed`].
#[must_use]
pub struct Removal(Arc<ExtentFile>);

impl Removal {
    pub fn file(&self) -> &ExtentFile {
        &self.0
    }

    /// Succeeds once its last reader has let go. Reads that are still queued then no longer find the file.
    pub fn seal(self) -> Result<Removal, Removal> {
        Arc::try_unwrap(self.0).map(|file| Removal(Arc::new(file))).map_err(Removal)
    }

    /// The file, once its last reader has let go. No new reader can find it.
    pub fn unread(&self) -> Option<&ExtentFile> {
        (Arc::strong_count(&self.0) == 1).then_some(&self.0)
    }
}

impl fmt::Display for Removal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub struct ExtentTable<A> {
    entries: IndexMap<ExtentKey, Entry<A>, FixedState>,
    ghosts: IndexMap<ExtentKey, RemoteExtent, FixedState>,
    /// The least worthy that samples have turned up, so that what is judged is what goes.
    next_to_go: Vec<ExtentKey>,
    bundles: Bundles,
    spares: SizeClasses,
    /// Those that were demoted. They are large and few, so a sample of all extents would miss them.
    superseded: SizeClasses,
    /// The bundle of the last file that was evicted. It frees no room until it is empty.
    emptying: Option<u64>,
    budget_bytes: u64,
    /// Each entry takes memory, however small its file is.
    pub most_entries: usize,
    pub has_had_standby_copies: bool,
    used_bytes: u64,
    /// What downloads in progress will want, so that they do not all count on the same free space.
    arriving_bytes: u64,
    leaving: usize,
    now: Age,
    random: fastrand::Rng,
}

impl<A: Clone> ExtentTable<A> {
    pub fn new(budget_bytes: u64, sector_bytes: usize, seed: u64) -> Self {
        ExtentTable {
            entries: IndexMap::default(),
            ghosts: IndexMap::default(),
            next_to_go: Vec::new(),
            bundles: Bundles::new(budget_bytes, sector_bytes as u64),
            spares: SizeClasses::default(),
            superseded: SizeClasses::default(),
            emptying: None,
            budget_bytes,
            most_entries: usize::MAX,
            has_had_standby_copies: false,
            used_bytes: 0,
            arriving_bytes: 0,
            leaving: 0,
            now: Age::default(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Makes new slots in bundles suit the sectors of the present disk.
    pub fn align_slots(&mut self, sector_bytes: usize) {
        self.bundles.alignment_bytes = sector_bytes as u64;
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn has(&self, key: ExtentKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn location(&self, key: ExtentKey) -> ExtentLocation<A> {
        let entry = self.entries.get(&key);
        if let Some(data) = entry.and_then(|entry| entry.pinned.as_deref()) {
            return ExtentLocation::Memory(data.clone());
        }
        match entry.map(|entry| &entry.state) {
            Some(State::OnDisk(file)) => ExtentLocation::Disk(file.clone()),
            Some(State::InMemory(data) | State::Writing(data)) => {
                ExtentLocation::Memory(data.clone())
            }
            Some(State::Arriving(arrival)) => ExtentLocation::Arriving(arrival.clone()),
            Some(State::Abandoned | State::Leaving) | None => ExtentLocation::Store,
        }
    }

    /// Counts a read at `offset` in the layer.
    pub fn record_read(&mut self, extent: &Extent, offset: u64) -> Pattern {
        self.now.tick(self.entries.len());
        let (now, offset) = (self.now, offset - extent.range.start);
        if let Some(entry) = self.entries.get_mut(&extent.key) {
            return entry.heat.record_read(now, offset, extent.bytes());
        }
        let ghost = self.ghost(extent.key);
        let pattern = ghost.heat.record_read(now, offset, extent.bytes());
        ghost.credit.record_read(now, pattern);
        pattern
    }

    /// Makes an extent the first to be evicted, unless it is read again.
    pub fn demote(&mut self, key: ExtentKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.heat = AccessStats::default();
            if entry.bytes > TINY_LAYER_BYTES {
                self.superseded.insert(key, entry.bytes);
            }
        }
    }

    /// Makes room in memory for this many files to be found.
    pub fn reserve_for_files(&mut self, count: usize) {
        self.entries.reserve(count);
    }

    /// Takes note of a file that an earlier run left. It is worth nothing until it is claimed.
    pub fn found(&mut self, file: ExtentFile) -> Result<(), ExtentFile> {
        if self.entries.contains_key(&file.key) {
            return Err(file);
        }
        let (key, bytes, heat) = (file.key, file.bytes, AccessStats::default());
        self.used_bytes += self.bundles.cost(&file);
        self.bundles.add(&file);
        if file.is_spare() {
            self.spares.insert(key, bytes);
        }
        let state = State::OnDisk(Arc::new(file));
        self.entries.insert(key, Entry { state, bytes, heat, pinned: None });
        Ok(())
    }

    /// A tenant that has been attached wants a file that was found.
    ///
    /// A standby's copy forgets its earlier reads, which date from when this server owned the tenant.
    pub fn claim(&mut self, key: ExtentKey, is_standby: bool) {
        let Some(entry) = self.entries.get_mut(&key) else { return };
        if is_standby {
            entry.heat = AccessStats::of_standby();
            self.has_had_standby_copies = true;
        } else if entry.heat.is_cold(self.now) {
            entry.heat = AccessStats::fresh(self.now);
        }
    }

    /// Claims an extent for a download. False if it is not just in the store.
    pub fn begin_fetch(&mut self, extent: &Extent, arrival: A) -> bool {
        if self.entries.contains_key(&extent.key) {
            return false;
        }
        let heat = self.ghosts.swap_remove(&extent.key).unwrap_or_default().heat;
        let (state, bytes) = (State::Arriving(arrival), extent.bytes());
        self.arriving_bytes += footprint(bytes);
        self.entries.insert(extent.key, Entry { state, bytes, heat, pinned: None });
        true
    }

    /// As [`ExtentTable::begin_fetch`], for an extent that has had no chance to be read here.
    pub fn begin_prefetch(&mut self, extent: &Extent, arrival: A, is_standby: bool) -> bool {
        let begun = self.begin_fetch(extent, arrival);
        if begun {
            self.claim(extent.key, is_standby);
        }
        begun
    }

    /// Whether the extent was fetched for a standby, and has been neither read nor adopted since.
    pub fn is_standby_copy(&self, key: ExtentKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.heat.is_standby)
    }

    /// A tenant of this server wants the extent, which may be a standby's copy.
    pub fn adopt(&mut self, key: ExtentKey) {
        if self.is_standby_copy(key) {
            self.claim(key, false);
        }
    }

    pub fn fetch_failed(&mut self, key: ExtentKey) {
        self.arriving_bytes -= footprint(self.entries[&key].bytes);
        self.forget(key);
    }

    /// A download has brought the extent.
    pub fn hold(&mut self, key: ExtentKey, data: Bytes) {
        let entry = &mut self.entries[&key];
        debug_assert!(matches!(entry.state, State::Arriving(_)));
        self.arriving_bytes -= footprint(entry.bytes);
        entry.state = State::InMemory(data);
    }

    /// Flush or compaction has made the extent.
    pub fn hold_new(&mut self, key: ExtentKey, data: Bytes, pinned: bool) {
        self.now.tick(self.entries.len());
        let (bytes, heat) = (data.len() as u64, AccessStats::fresh(self.now));
        let pinned = pinned.then(|| Box::new(data.clone()));
        let entry = Entry { state: State::InMemory(data), bytes, heat, pinned };
        assert!(self.entries.insert(key, entry).is_none(), "a layer's identity is never reused");
    }

    /// Asks for room for an extent that is in memory, at the cost of the least worthy file.
    pub fn reserve(&mut self, tenant: &TenantName, key: ExtentKey) -> Room {
        let Some(Entry { state: State::InMemory(data), bytes, .. }) = self.entries.get(&key) else {
            return Room::None;
        };
        let (data, file) = (data.clone(), ExtentFile::alone(tenant.clone(), key, *bytes));
        let mut site = self.site_for(file);
        let needed = self.bundles.cost(&site.file);
        if needed > self.budget_bytes {
            return Room::None;
        }
        site.spare = site.file.is_reusable().then(|| self.take_spare(site.file.bytes)).flatten();
        let has_room = self.used_bytes + needed <= self.budget_bytes && !self.has_too_many();
        if has_room || site.spare.is_some() {
            self.used_bytes += needed;
            self.bundles.add_new(&site.file);
            self.entries[&key].state = State::Writing(data);
            return Room::Reserved(site);
        }
        match self.evict_superseded(site.file.bytes).or_else(|| self.evict_least_worthy()) {
            Some(removal) => Room::After(removal),
            None if self.leaving > 0 => Room::Soon,
            None => Room::None,
        }
    }

    pub fn written(&mut self, file: ExtentFile) {
        let entry = &mut self.entries[&file.key];
        debug_assert!(matches!(entry.state, State::Writing(_) | State::Abandoned));
        entry.state = State::OnDisk(Arc::new(file));
    }

    pub fn write_failed(&mut self, file: &ExtentFile) {
        let entry = &mut self.entries[&file.key];
        let data = match &entry.state {
            State::Writing(data) => Some(data.clone()),
            State::Abandoned => entry.pinned.as_deref().cloned(),
            _ => return,
        };
        match data {
            Some(data) => entry.state = State::InMemory(data),
            None => self.forget(file.key),
        }
        self.bundles.close(&file.tenant);
        self.used_bytes -= self.bundles.remove(file);
    }

    /// Lets go of the bytes of a write that has not ended. Readers go to the store, unless it is pinned.
    pub fn abandon_write(&mut self, key: ExtentKey) {
        let entry = &mut self.entries[&key];
        debug_assert!(matches!(entry.state, State::Writing(_)));
        entry.state = State::Abandoned;
    }

    /// Lets go of an extent that is only in memory, unless it is pinned.
    pub fn release(&mut self, key: ExtentKey) {
        if let Some(Entry { state: State::InMemory(_), pinned: None, .. }) = self.entries.get(&key)
        {
            self.forget(key);
        }
    }

    /// The extent is no longer the only copy, or no longer wanted.
    pub fn unpin(&mut self, key: ExtentKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.pinned = None;
            self.release(key);
        }
    }

    /// Begins to remove a file while the disk is over its budget, as after a smaller one was set.
    pub fn evict_excess(&mut self) -> Option<Removal> {
        (self.used_bytes > self.budget_bytes || self.has_too_many())
            .then(|| self.evict_least_worthy())?
    }

    /// Begins to remove an extent's file, if it has one and is not pinned.
    pub fn evict(&mut self, key: ExtentKey) -> Option<Removal> {
        let entry = self.entries.get_mut(&key).filter(|entry| entry.pinned.is_none())?;
        let State::OnDisk(file) = &entry.state else { return None };
        let removal = Removal(file.clone());
        entry.state = State::Leaving;
        self.leaving += 1;
        Some(removal)
    }

    pub fn removed(&mut self, Removal(file): Removal) {
        self.used_bytes -= self.bundles.remove(&file);
        self.leaving -= 1;
        self.forget(file.key);
    }

    /// What the file of `removal` may be renamed to in place of being unlinked.
    pub fn name_spare(&mut self, removal: &Removal) -> ExtentFile {
        loop {
            let mut id = self.random.u128(..).to_be_bytes();
            // It stays in its directory.
            id[0] = removal.0.key.layer.0[0];
            let spare = ExtentFile::spare(LayerId(id), removal.0.bytes);
            if !self.entries.contains_key(&spare.key) {
                return ExtentFile { tenant: removal.0.tenant.clone(), ..spare };
            }
        }
    }

    /// The file of `removal` has been renamed to `spare`.
    pub fn recycled(&mut self, removal: Removal, spare: ExtentFile) {
        self.removed(removal);
        self.found(spare).expect("its name was new");
    }

    /// Each with the tenant whose pages it holds. Those of an earlier run all have one made-up name.
    pub fn spares(&self) -> Vec<(ExtentKey, TenantName)> {
        let with_tenant = |key| match &self.entries[&key].state {
            State::OnDisk(file) => Some((key, file.tenant.clone())),
            _ => None,
        };
        self.spares.all().filter_map(with_tenant).collect()
    }

    /// Takes back an eviction that the disk has refused, so that the file serves reads again.
    pub fn reinstate(&mut self, Removal(file): Removal) {
        let key = file.key;
        self.entries[&key].state = State::OnDisk(file);
        self.leaving -= 1;
    }

    /// The file is still there, so its space stays counted. But nobody should wait for that.
    pub fn removal_stalled(&mut self) {
        self.leaving -= 1;
    }

    /// A removal that had stalled is about to be [`ExtentTable::removed`].
    pub fn removal_resumed(&mut self) {
        self.leaving += 1;
    }

    fn has_too_many(&self) -> bool {
        self.entries.len() > self.most_entries
    }

    /// A bundle cannot be joined while none of its members is on the disk.
    fn site_for(&mut self, file: ExtentFile) -> Site {
        let slot = self.bundles.slot_for(&file, &mut self.random);
        let members = slot.map_or(&[][..], |slot| self.bundles.members(slot.bundle));
        let neighbour = members.iter().rev().find_map(|member| match &self.entries[member].state {
            State::OnDisk(file) => Some(file.clone()),
            _ => None,
        });
        let slot = slot.filter(|_| members.is_empty() || neighbour.is_some());
        Site { file: ExtentFile { slot, ..file }, neighbour, spare: None }
    }

    fn forget(&mut self, key: ExtentKey) {
        let Some(Entry { heat, bytes, .. }) = self.entries.swap_remove(&key) else { return };
        self.spares.remove(key, bytes);
        self.superseded.remove(key, bytes);
        if !heat.is_cold(self.now) {
            self.ghost(key).heat = heat;
        }
    }

    fn ghost(&mut self, key: ExtentKey) -> &mut RemoteExtent {
        if self.ghosts.len() >= MAX_GHOSTS && !self.ghosts.contains_key(&key) {
            let [one, other] = [(); 2].map(|()| self.random.usize(..MAX_GHOSTS));
            let reads = |at: usize| self.ghosts[at].heat.reads(self.now);
            self.ghosts.swap_remove_index(if reads(one) < reads(other) { one } else { other });
        }
        self.ghosts.entry(key).or_default()
    }
}
