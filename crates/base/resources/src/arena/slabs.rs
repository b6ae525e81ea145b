//! The slabs of one size class, and which of their slots are free.
//!
//! The books are kept apart from the slots, which are cold. In a small pool, no choice depends on an address.
//!
//! A slab that has free slots is *open* or *draining*, and slots are taken from the open ones. A slab
//! is removed as soon as it is empty.

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;

use super::Shared;
use super::buffer::SlabMemory;
use super::size_class::SizeClass;

/// The right to one slot's memory. It is never copied.
pub struct Slot {
    address: usize,
    /// Its slab's key.
    key: u32,
}

impl Slot {
    /// Only a buffer that is being dropped may call this, for its own memory.
    pub fn new(address: usize, key: u32) -> Slot {
        Slot { address, key }
    }

    pub fn address(&self) -> usize {
        self.address
    }
}

struct Slab {
    memory: SlabMemory,
    /// A set bit for each free slot.
    free: SmallVec<[u64; 2]>,
    free_slots: u32,
    /// The header says so too, but it is cold.
    is_draining: bool,
}

/// Numbers of slabs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Census {
    pub all: usize,
    /// How many fewer would do.
    pub spare: usize,
    /// How many more would have to drain for that.
    pub unplanned: usize,
}

/// See the module's description.
pub struct Slabs {
    class: SizeClass,
    slabs: slab::Slab<Slab>,
    open: BTreeSet<u32>,
    draining: BTreeSet<u32>,
    free_slots: usize,
}

impl Slabs {
    pub fn new(class: SizeClass) -> Slabs {
        let (slabs, open, draining) = Default::default();
        Slabs { class, slabs, open, draining, free_slots: 0 }
    }

    pub fn census(&self) -> Census {
        let spare = self.free_slots / self.class.slots_per_slab();
        let unplanned = spare.saturating_sub(self.draining.len());
        Census { all: self.slabs.len(), spare, unplanned }
    }

    pub fn slot_count(&self) -> usize {
        self.slabs.len() * self.class.slots_per_slab()
    }

    /// A slot of the first open slab.
    pub fn take_open(&mut self) -> Option<Slot> {
        let key = *self.open.first()?;
        let slab = &mut self.slabs[key as usize];
        let word = slab.free.iter().position(|&word| word != 0).expect("an open slab has room");
        let index = 64 * word + slab.free[word].trailing_zeros() as usize;
        slab.free[word] &= slab.free[word] - 1;
        slab.free_slots -= 1;
        self.free_slots -= 1;
        if slab.free_slots == 0 {
            self.open.pop_first();
        }
        Some(Slot { address: slab.memory.slots_address() + index * self.class.bytes(), key })
    }

    /// A slot of an open slab, or else of one that no longer can be emptied, or else of a new one.
    pub fn take(&mut self, arena: &Arc<Shared>) -> Slot {
        if self.open.is_empty() {
            let key = self.draining.pop_first().unwrap_or_else(|| self.add(arena));
            self.slabs[key as usize].set_draining(false);
            self.open.insert(key);
        }
        self.take_open().expect("a slab is open")
    }

    fn add(&mut self, arena: &Arc<Shared>) -> u32 {
        let (key, slots) = (self.slabs.vacant_key() as u32, self.class.slots_per_slab());
        let free = (0..slots).step_by(64).map(|first| u64::MAX >> (64 - (slots - first).min(64)));
        self.slabs.insert(Slab {
            memory: SlabMemory::new(arena, key),
            free: free.collect(),
            free_slots: slots as u32,
            is_draining: false,
        });
        self.free_slots += slots;
        key
    }

    /// Frees a slot that was taken from these slabs.
    pub fn put(&mut self, Slot { address, key }: Slot) {
        let slab = &mut self.slabs[key as usize];
        let index = (address - slab.memory.slots_address()) / self.class.bytes();
        slab.free[index / 64] |= 1 << (index % 64);
        slab.free_slots += 1;
        self.free_slots += 1;
        if slab.free_slots as usize == self.class.slots_per_slab() {
            if slab.is_draining { &mut self.draining } else { &mut self.open }.remove(&key);
            self.free_slots -= self.slabs.remove(key as usize).free_slots as usize;
        } else if slab.free_slots == 1 {
            self.open.insert(key);
        }
    }

    /// Lets as many slabs drain as the others have room for: the highest of those above `lowest_split_page`,
    /// and then the emptiest.
    pub fn plan(&mut self, lowest_split_page: Option<usize>) {
        let count = self.census().unplanned;
        if count == 0 {
            return;
        }
        let mut open = Vec::from_iter(self.open.iter().map(|&key| {
            let Slab { memory, free_slots, .. } = &self.slabs[key as usize];
            let height = lowest_split_page.and_then(|it| memory.slots_address().checked_sub(it));
            ((height, *free_slots), key)
        }));
        open.sort_unstable();
        for &(_, key) in open.iter().rev().take(count) {
            self.slabs[key as usize].set_draining(true);
            self.open.remove(&key);
            self.draining.insert(key);
        }
    }
}

impl Slab {
    fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
        self.memory.set_draining(is_draining);
    }
}
