//! The extent table's choices: what may come onto the disk, what leaves it, and which file is reused.

use std::cmp::Reverse;
use std::sync::Arc;

use super::{Entry, ExtentTable, RemoteExtent, Removal};
use crate::disk::policy::AccessStats;
use crate::extent::{Extent, ExtentFile, ExtentKey, SMALL_BYTES, footprint};

/// How many extents are drawn for each choice of what to evict, and how many are kept for the next.
const SAMPLE: usize = 32;

impl<A: Clone> ExtentTable<A> {
    /// Whether ranged reads of an extent have cost as much as a download would, and it would stay.
    pub fn deserves_download(&mut self, extent: &Extent) -> bool {
        let (key, bytes, now) = (extent.key, extent.bytes(), self.now);
        self.ghosts.get(&key).is_some_and(|ghost| ghost.credit.pays_for(bytes))
            && self.admits(bytes, |extent_table, other, other_bytes| {
                let RemoteExtent { heat, credit } = &mut extent_table.ghosts[&key];
                heat.outweighs(now, bytes, other, other_bytes) || credit.outpaces(now, other)
            })
    }

    /// Whether an extent that is in memory is worth room on the disk.
    pub fn deserves_room(&mut self, key: ExtentKey) -> bool {
        let Entry { heat, bytes, .. } = self.entries[&key];
        let now = self.now;
        self.admits(bytes, |_, other, other_bytes| match bytes > SMALL_BYTES {
            // It took a stampede to bring it, and to refuse it would waste the download.
            true => {
                !heat.is_cold(now) && heat.worth(now, bytes) > 2.0 * other.worth(now, other_bytes)
            }
            false => heat.outweighs(now, bytes, other, other_bytes),
        })
    }

    /// Whether there is room for `bytes` that are worth nothing yet: it is free, or has gone cold.
    /// A standby's copies do not displace each other, or they would be downloaded again and again.
    pub fn has_idle_room(&mut self, bytes: u64, is_standby: bool) -> bool {
        self.admits(bytes, |extent_table, other, _| {
            other.is_cold(extent_table.now) && !(is_standby && other.is_standby)
        })
    }

    /// Forgets a spare that suits an extent of `bytes`, and so frees exactly the room for that.
    pub(super) fn take_spare(&mut self, bytes: u64) -> Option<Arc<ExtentFile>> {
        let draw = self.random.usize(..);
        let key = self.spares.suiting(bytes, draw).find(|key| self.entries[key].is_evictable())?;
        let removal = self.evict(key)?;
        let spare = removal.0.clone();
        self.removed(removal);
        Some(spare)
    }

    /// Evicts a demoted extent that is hardly read, and whose file would suit one of `bytes`.
    pub(super) fn evict_superseded(&mut self, bytes: u64) -> Option<Removal> {
        let draw = self.random.usize(..);
        let is_unused = |entry: &Entry<A>| entry.is_evictable() && entry.heat.is_cold(self.now);
        let mut suiting = self.superseded.suiting(bytes, draw).take(SAMPLE);
        let key = suiting.find(|key| is_unused(&self.entries[key]));
        drop(suiting);
        self.evict(key?)
    }

    /// Whether there is room for `bytes`, or else they `beat` the best of what would make room.
    fn admits(
        &mut self,
        bytes: u64,
        beat: impl FnOnce(&mut Self, &AccessStats, u64) -> bool,
    ) -> bool {
        let wanted = self.used_bytes + self.arriving_bytes + footprint(bytes);
        let mut lacking = wanted.saturating_sub(self.budget_bytes);
        lacking = lacking.max((self.entries.len() >= self.most_entries).into());
        if lacking == 0 || footprint(bytes) > self.budget_bytes {
            return lacking == 0;
        }
        let ranked = self.least_worthy();
        let suffices = ranked.iter().find(|&&at| {
            lacking = lacking.saturating_sub(footprint(self.entries[at].bytes));
            lacking == 0
        });
        // If all of them are too small, there are many more like them.
        let last = suffices.or(ranked.iter().take(SAMPLE).next_back());
        let other = last.map(|&at| (self.entries[at].heat, self.entries[at].bytes));
        other.is_some_and(|(heat, other_bytes)| beat(self, &heat, other_bytes))
    }

    pub(super) fn evict_least_worthy(&mut self) -> Option<Removal> {
        let members = self.emptying.map_or(&[][..], |bundle| self.bundles.members(bundle));
        let is_cold = |entry: &Entry<A>| entry.is_evictable() && entry.heat.is_cold(self.now);
        let cold = members.iter().copied().find(|member| is_cold(&self.entries[member]));
        let key = cold.or_else(|| {
            self.least_worthy();
            self.next_to_go.first().copied()
        });
        let removal = self.evict(key?)?;
        self.emptying = removal.0.slot.map(|slot| slot.bundle);
        Some(removal)
    }

    /// The places of some files that may go, least worthy first. Keeping them all in order would
    /// cost every read far more.
    fn least_worthy(&mut self) -> Vec<usize> {
        let (entries, count) = (&self.entries, self.entries.len());
        let evictable = |&at: &usize| entries[at].is_evictable();
        let draw = self.random.usize(..);
        let likely =
            [&self.superseded, &self.spares].map(|it| it.one_of_each(draw).take(SAMPLE / 4));
        let known = self.next_to_go.iter().copied().chain(likely.into_iter().flatten());
        let known = known.filter_map(|key| entries.get_index_of(&key));
        let drawn = (0..SAMPLE.min(count))
            .map(|at| if count <= SAMPLE { at } else { self.random.usize(..count) });
        let mut places: Vec<usize> = known.chain(drawn).filter(evictable).collect();
        if places.is_empty() {
            places.extend((0..count).find(evictable));
        }
        // The bits of a float that is not negative sort as it does. Among equals, one large removal
        // spares many small ones.
        places.sort_by_cached_key(|&at| {
            let Entry { heat, bytes, .. } = entries[at];
            (heat.worth(self.now, bytes).to_bits(), Reverse(bytes), at)
        });
        places.dedup();
        let keys = places.iter().filter_map(|&at| Some(*entries.get_index(at)?.0));
        self.next_to_go = keys.take(SAMPLE).collect();
        places
    }
}
