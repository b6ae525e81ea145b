//! A hash table whose items lie in the table itself, so that finding one waits for memory once, and at
//! an address that is known beforehand.
//!
//! An item is in its *home* slot or after it, with no free slot between. One slot at least is free.

use tidewell_resources::prefetch_memory;

/// A draw usually takes about a dozen items, and two slots in five are free.
const SLOTS_PREFETCHED: usize = 20;

pub trait Hashed {
    fn hash(&self) -> u32;
}

pub struct HashTable<T> {
    slots: Box<[Option<T>]>,
    count: usize,
}

impl<T: Hashed> HashTable<T> {
    pub fn new() -> HashTable<T> {
        HashTable { slots: Box::new([None]), count: 0 }
    }

    pub fn find(&self, hash: u32, is_it: impl Fn(&T) -> bool) -> Option<usize> {
        let mut at = home(hash, self.slots.len());
        while !is_it(self.slots[at].as_ref()?) {
            at = self.after(at);
        }
        Some(at)
    }

    /// Adds an item that is not there, and returns the number of its slot.
    pub fn insert(&mut self, item: T) -> usize {
        self.count += 1;
        if 4 * self.count > 3 * self.slots.len() || 4 * self.count + 64 < self.slots.len() {
            let slots = (0..(7 * self.count).div_ceil(4)).map(|_| None).collect();
            for item in std::mem::replace(&mut self.slots, slots).into_iter().flatten() {
                self.place(item);
            }
        }
        self.place(item)
    }

    pub fn remove(&mut self, mut hole: usize) -> T {
        let (item, length) = (self.slots[hole].take().expect("it has that slot"), self.slots.len());
        self.count -= 1;
        let mut at = self.after(hole);
        while let Some(next) = &self.slots[at] {
            let distance = |from: usize| if from <= at { at - from } else { at + length - from };
            if distance(home(next.hash(), length)) >= distance(hole) {
                self.slots.swap(hole, at);
                hole = at;
            }
            at = self.after(at);
        }
        item
    }

    /// Every item with its number, from a slot that `lot` picks. Neighbours have nothing in common.
    pub fn draw(&self, lot: u32) -> impl Iterator<Item = (usize, &T)> {
        let first = home(lot, self.slots.len());
        prefetch_memory(&self.slots[first..self.slots.len().min(first + SLOTS_PREFETCHED)]);
        (first..self.slots.len())
            .chain(0..first)
            .filter_map(|at| Some((at, self.slots[at].as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten()
    }

    fn place(&mut self, item: T) -> usize {
        let mut at = home(item.hash(), self.slots.len());
        while self.slots[at].is_some() {
            at = self.after(at);
        }
        self.slots[at] = Some(item);
        at
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }
}

impl<T> std::ops::Index<usize> for HashTable<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        self.slots[at].as_ref().expect("it has that slot")
    }
}

impl<T> std::ops::IndexMut<usize> for HashTable<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        self.slots[at].as_mut().expect("it has that slot")
    }
}

fn home(hash: u32, slots: usize) -> usize {
    ((u64::from(hash) * slots as u64) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A few hashes for many items, some of them at the table's very end.
    impl Hashed for u8 {
        fn hash(&self) -> u32 {
            u32::MAX / 12 * u32::from(self % 13)
        }
    }

    #[test]
    fn it_finds_what_it_holds_and_nothing_else_as_it_grows_and_shrinks() {
        let (mut slots, mut model) = (HashTable::new(), BTreeSet::new());
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..40_000 {
            let (item, percent_added) = (random.u8(..), [90, 3][step / 4000 % 2]);
            let found = slots.find(item.hash(), |&it: &u8| it == item);
            assert_eq!(found.is_some(), model.contains(&item));
            match (found, random.u8(..100) < percent_added) {
                (None, true) => {
                    assert!(model.insert(item) && slots.insert(item) < slots.slots.len())
                }
                (Some(at), false) => assert!(model.remove(&slots.remove(at))),
                _ => {}
            }
            assert_eq!(slots.draw(random.u32(..)).count(), model.len());
        }
    }
}
