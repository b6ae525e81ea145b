//! A hash table from pages to two words, which one thread changes while others read it, with no lock.
//!
//! An entry has a *value* for readers, which is never 0, and a *state* for the writer.
//! An entry is never removed. A table that fills is copied to a larger one,
//! and a reader that still has the old one sees all that was there when it took it.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tidewell_resources::{Charge, PROCESS_MEMORY, prefetch_memory};
use tidewell_types::PageNo;
use tokio::task::yield_now;

use crate::sync::{AtomicU64, RandomState};

/// Clearing, copying or sorting this many entries takes up to a millisecond.
pub const ENTRIES_PER_SLICE: usize = 4 << 10;

pub struct PageIndex {
    entries: Box<[Entry]>,
    hasher: RandomState,
}

#[derive(Default)]
pub struct Entry {
    page: AtomicU64,
    value: AtomicU64,
    state: AtomicU64,
}

impl PageIndex {
    pub fn with_room_for(pages: usize) -> PageIndex {
        let entries = (0..entries_for(pages)).map(|_| Entry::default()).collect();
        PageIndex { entries, hasher: RandomState::default() }
    }

    pub fn has_room_for(&self, pages: usize) -> bool {
        pages <= self.entries.len() / 3 * 2
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    pub fn copy_with_room_for(&self, pages: usize) -> PageIndex {
        let copy = PageIndex::with_room_for(pages);
        self.iter().for_each(|(page, words)| copy.find(page).0.set(page, words));
        copy
    }

    /// As [`PageIndex::copy_with_room_for`], but yields now and then. No page may be added meanwhile, and
    /// one that is set must be copied again. The copy is added to `memory` as it grows.
    pub async fn copy_in_slices(&self, pages: usize, memory: &mut Charge) -> PageIndex {
        let length = entries_for(pages);
        let mut entries = Vec::with_capacity(length);
        while entries.len() < length {
            let more = ENTRIES_PER_SLICE.min(length - entries.len());
            memory.add((more * size_of::<Entry>()) as u64);
            PROCESS_MEMORY.charge(more * size_of::<Entry>());
            PROCESS_MEMORY.wait_for_room().await;
            entries.resize_with(entries.len() + more, Entry::default);
            yield_now().await;
        }
        let copy = PageIndex { entries: entries.into(), hasher: RandomState::default() };
        for (copied, (page, words)) in self.iter().enumerate() {
            copy.find(page).0.set(page, words);
            if (copied + 1).is_multiple_of(ENTRIES_PER_SLICE) {
                yield_now().await;
            }
        }
        copy
    }

    /// The page's entry and value, or else the entry that it would have, and 0.
    #[inline]
    pub fn find(&self, page: PageNo) -> (&Entry, u64) {
        let mut at = self.home(page);
        loop {
            let entry = &self.entries[at];
            let value = entry.value.load(Acquire);
            if value == 0 || entry.page.load(Relaxed) == page.0 {
                return (entry, value);
            }
            at = if at + 1 == self.entries.len() { 0 } else { at + 1 };
        }
    }

    /// Hints that the page will be looked for soon.
    pub fn prefetch(&self, page: PageNo) {
        prefetch_memory(self.home_entry(page));
    }

    /// Where the search for the page begins.
    pub fn home_entry(&self, page: PageNo) -> &Entry {
        &self.entries[self.home(page)]
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (PageNo, [u64; 2])> {
        self.entries.iter().filter_map(Entry::get)
    }

    /// Every entry, used or not.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn home(&self, page: PageNo) -> usize {
        ((u128::from(self.hasher.hash_one(page)) * self.entries.len() as u128) >> 64) as usize
    }
}

fn entries_for(pages: usize) -> usize {
    (pages + 2).div_ceil(2) * 3
}

impl Entry {
    /// Its page, value and state, if it is used.
    pub fn get(&self) -> Option<(PageNo, [u64; 2])> {
        let value = self.value.load(Acquire);
        (value != 0).then(|| (PageNo(self.page.load(Relaxed)), [value, self.state()]))
    }

    pub fn state(&self) -> u64 {
        self.state.load(Relaxed)
    }

    /// A reader that sees `value` also sees everything that this thread wrote before.
    pub fn set(&self, page: PageNo, [value, state]: [u64; 2]) {
        self.page.store(page.0, Relaxed);
        self.state.store(state, Relaxed);
        self.value.store(value, Release);
    }
}
