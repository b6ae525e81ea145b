//! The versions of one page in a memtable: a list of *runs* in its arena, newest first.
//!
//! ```text
//! run = [older:VersionList] (lsn:u64 place:Place){capacity} [number:u64 skip:VersionList]
//! ```
//!
//! Most pages have one version, so a page's first run has room for one, and no word for an older run.
//! Each run has twice the room of the one before, so few are needed and none has to move. Runs stop
//! growing at 256 versions, and a page can have millions, so the runs of that size form a skip list.
//! They are numbered from 0, and run `n` points to the run whose number is `n` without its lowest
//! set bit, as in a Fenwick tree. Finding a position among `n` runs takes O(log² n) steps.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tidewell_resources::prefetch_memory;
use tidewell_types::Lsn;

use super::arena::{Address, Arena, Fill};
use super::records::Place;
use crate::sync::AtomicU64;

/// The longest run has room for two to the power of this.
const LAST_SIZE: u8 = 8;
/// Where a run of that size has its number and its skip pointer.
const SKIP_OFFSET: usize = 1 + (2 << LAST_SIZE);
/// How many versions of a run are hinted at.
const NEWEST: usize = 4;

/// One version.
#[derive(Clone, Copy)]
pub struct Slot {
    pub lsn: Lsn,
    pub place: Place,
}

/// A page's newest run, and how much of that is used. It fits a word, which is 0 for no versions.
#[derive(Clone, Copy)]
pub struct VersionList {
    address: Address,
    used: u16,
    size: u8,
    /// Records since the last base, or since the last cut that was asked for.
    pub chain: u8,
}

impl VersionList {
    pub fn from_word(word: u64) -> VersionList {
        let (address, used) = (word as Address, (word >> 32) as u16);
        VersionList { address, used, size: (word >> 48) as u8, chain: (word >> 56) as u8 }
    }

    pub fn to_word(self) -> u64 {
        let VersionList { address, used, size, chain } = self;
        u64::from(address) | u64::from(used) << 32 | u64::from(size) << 48 | u64::from(chain) << 56
    }

    pub fn is_empty(self) -> bool {
        self.used == 0
    }

    /// Adds a version, which those who have an earlier copy of `self` do not see.
    pub fn push(&mut self, arena: &Arena, fill: &mut Fill, Slot { lsn, place }: Slot) {
        if self.is_empty() || self.used == 1 << self.size {
            let size = if self.is_empty() { 0 } else { LAST_SIZE.min(self.size + 1) };
            let skip_words = if size == LAST_SIZE { 2 } else { 0 };
            let address = arena.allot(fill, usize::from(size > 0) + (2 << size) + skip_words);
            if size == LAST_SIZE {
                let (number, skip) = self.next_skip(arena);
                let words = &arena.words(address, SKIP_OFFSET + 2)[SKIP_OFFSET..];
                words[0].store(number, Relaxed);
                words[1].store(skip.to_word(), Relaxed);
            }
            if size > 0 {
                arena.words(address, 1)[0].store(self.to_word(), Relaxed);
            }
            *self = VersionList { address, used: 0, size, ..*self };
        }
        self.used += 1;
        let [own_lsn, own_place] = self.run(arena).1.last().expect("one is used");
        own_lsn.store(lsn.0, Relaxed);
        own_place.store(place.to_word(), Relaxed);
    }

    /// The versions up to `lsn`, newest first.
    #[inline]
    pub fn down_from(self, arena: &Arena, lsn: Lsn) -> impl Iterator<Item = Slot> {
        self.words_down_from(arena, lsn).map(load_slot)
    }

    /// Makes the last version at `lsn` the record at `place`.
    pub fn replace(self, arena: &Arena, lsn: Lsn, place: Place) {
        let [_, own] = self.words_down_from(arena, lsn).next().expect("there is such a version");
        own.store(place.to_word(), Release);
    }

    /// Hints that its newest versions will be looked at soon.
    pub fn prefetch(self, arena: &Arena) {
        if !self.is_empty() {
            let (older, slots) = self.run(arena);
            older.into_iter().for_each(prefetch_memory);
            prefetch_memory(&slots[slots.len().saturating_sub(NEWEST)..]);
        }
    }

    /// Hints that a version will be added soon.
    pub fn prefetch_push(self, arena: &Arena) {
        if !self.is_empty() && self.used < 1 << self.size {
            prefetch_memory(
                &VersionList { used: self.used + 1, ..self }.run(arena).1[usize::from(self.used)],
            );
        }
    }

    /// Hints at the newest records and the run before, a while after [`VersionList::prefetch`].
    pub fn prefetch_records(self, arena: &Arena) {
        if !self.is_empty() {
            for [_, place] in self.run(arena).1.iter().rev().take(NEWEST) {
                Place::from_word(place.load(Acquire)).prefetch(arena);
            }
            self.older(arena).prefetch(arena);
        }
    }

    /// Without its newest run.
    pub fn older(self, arena: &Arena) -> VersionList {
        if self.is_empty() { self } else { follow(self.run(arena).0) }
    }

    /// How many versions its newest run has.
    pub fn run_length(self) -> usize {
        self.used.into()
    }

    /// The versions of its newest run, oldest first.
    pub fn newest_run(self, arena: &Arena) -> impl Iterator<Item = Slot> {
        let slots = if self.is_empty() { &[] } else { self.run(arena).1 };
        slots.iter().map(load_slot)
    }

    /// Without its versions above `lsn`.
    #[inline]
    pub fn up_to(mut self, arena: &Arena, lsn: Lsn) -> VersionList {
        while let Some(earlier) = self.step_toward(arena, lsn) {
            self = earlier;
        }
        self
    }

    /// Without some of its versions above `lsn`, or `None` if it has none.
    #[inline]
    pub fn step_toward(self, arena: &Arena, lsn: Lsn) -> Option<VersionList> {
        let is_wanted = |slot: &[AtomicU64; 2]| slot[0].load(Relaxed) <= lsn.0;
        let is_all_later = |history: VersionList| !is_wanted(&history.run(arena).1[0]);
        if self.is_empty() || self.run(arena).1.last().is_some_and(is_wanted) {
            return None;
        }
        if !is_all_later(self) {
            let used = self.run(arena).1.partition_point(is_wanted) as u16;
            return Some(VersionList { used, ..self });
        }
        match self.skip(arena) {
            Some((1.., skip)) if is_all_later(skip) => Some(skip),
            _ => Some(self.older(arena)),
        }
    }

    /// The number and the skip pointer of its newest run, if that run has them.
    fn skip(self, arena: &Arena) -> Option<(u64, VersionList)> {
        (self.size == LAST_SIZE).then(|| {
            let words = &arena.words(self.address, SKIP_OFFSET + 2)[SKIP_OFFSET..];
            (words[0].load(Relaxed), VersionList::from_word(words[1].load(Relaxed)))
        })
    }

    /// The number and the skip pointer for the run that follows its newest, which is full.
    fn next_skip(self, arena: &Arena) -> (u64, VersionList) {
        let Some((newest, _)) = self.skip(arena) else { return (0, self) };
        let skip = |run: VersionList, _| run.skip(arena).expect("skip pointers stay in the list").1;
        (newest + 1, (0..newest.trailing_ones()).fold(self, skip))
    }

    fn words_down_from(self, arena: &Arena, lsn: Lsn) -> impl Iterator<Item = &[AtomicU64; 2]> {
        let (mut next, mut slots): (Option<Option<&AtomicU64>>, &[_]) = (None, &[]);
        let mut history = self.up_to(arena, lsn);
        std::iter::from_fn(move || {
            if slots.is_empty() {
                history = next.map_or(history, follow);
                if history.is_empty() {
                    return None;
                }
                let (older, all) = history.run(arena);
                (next, slots) = (Some(older), all);
            }
            slots.split_off_last()
        })
    }

    /// The word for the older run, if there is one, and the slots that are used.
    fn run(self, arena: &Arena) -> (Option<&AtomicU64>, &[[AtomicU64; 2]]) {
        let head = usize::from(self.size > 0);
        let words = arena.words(self.address, head + 2 * usize::from(self.used));
        let (older, slots) = words.split_at(head);
        (older.first(), slots.as_chunks().0)
    }
}

#[inline]
fn follow(older: Option<&AtomicU64>) -> VersionList {
    VersionList::from_word(older.map_or(0, |word| word.load(Relaxed)))
}

#[inline]
fn load_slot([lsn, place]: &[AtomicU64; 2]) -> Slot {
    Slot { lsn: Lsn(lsn.load(Relaxed)), place: Place::from_word(place.load(Acquire)) }
}
