//! The kinds and sizes of a group's records, as one shuffled deck that repeats for ever.
//!
//! Only the kinds and the entries' boundaries repeat; pages, offsets and bytes never do. With the
//! deck's running totals, a position in a log of any length is found without generating the log.

use tidewell_types::PAGE_BYTES;

use super::random::Seed;
use crate::workload::Group;

/// What a record counts for beyond its payload.
pub const RECORD_OVERHEAD_BYTES: u64 = 24;
/// A prime, so that a scan over any number of pages does not give each the same kinds.
const RECORDS: u64 = 131_071;
const MOST_RECORDS_IN_AN_ENTRY: usize = 4;
/// The deck's bytes are indexed in this many equal steps, of about 13 entries each.
const STEPS: u32 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Image,
    Patch,
    Add,
    Shift,
}

#[derive(Debug)]
pub struct Deck {
    kinds: Vec<Kind>,
    record_bytes: usize,
    /// The records before each entry, then those of the whole deck.
    records_before: Vec<u32>,
    /// The same in bytes of log.
    bytes_before: Vec<u32>,
    /// How many whole entries fit in each number of steps. Every read looks up a position, and a
    /// binary search of the whole deck would miss the processor's cache several times.
    entries_in_steps: Vec<u32>,
    step_bytes: u32,
}

impl Deck {
    pub fn new(group: &Group, seed: Seed) -> Deck {
        let mix = group.mix;
        let total = mix.image + mix.patch + mix.add + mix.shift;
        let (mut kinds, mut sum) = (Vec::new(), 0.0);
        for (kind, weight) in [
            (Kind::Image, mix.image),
            (Kind::Patch, mix.patch),
            (Kind::Add, mix.add),
            (Kind::Shift, mix.shift),
        ] {
            sum += weight;
            kinds.resize((sum / total * RECORDS as f64).round() as usize, kind);
        }
        let mut rng = seed.rng();
        rng.shuffle(&mut kinds);

        let record_bytes = group.record_bytes.into();
        let mut deck = Deck {
            kinds,
            record_bytes,
            records_before: vec![0],
            bytes_before: vec![0],
            entries_in_steps: Vec::new(),
            step_bytes: 0,
        };
        let (mut records, mut bytes) = (0, 0);
        while records < deck.kinds.len() {
            let size = rng.usize(1..=MOST_RECORDS_IN_AN_ENTRY);
            for &kind in deck.kinds[records..].iter().take(size) {
                records += 1;
                bytes += RECORD_OVERHEAD_BYTES as usize + deck.payload_bytes(kind);
            }
            deck.records_before.push(records as u32);
            deck.bytes_before.push(bytes as u32);
        }
        deck.step_bytes = (bytes as u32).div_ceil(STEPS);
        let fitting =
            |bytes| deck.bytes_before.partition_point(|&before| before <= bytes) as u32 - 1;
        deck.entries_in_steps = (0..=STEPS).map(|steps| fitting(steps * deck.step_bytes)).collect();
        deck
    }

    #[inline]
    pub fn kind(&self, record: u64) -> Kind {
        self.kinds[(record % RECORDS) as usize]
    }

    #[inline]
    pub fn payload_bytes(&self, kind: Kind) -> usize {
        match kind {
            Kind::Image => PAGE_BYTES,
            Kind::Patch | Kind::Shift => self.record_bytes,
            Kind::Add => size_of::<u64>(),
        }
    }

    /// The entries in one round of the deck.
    #[inline]
    pub fn entries(&self) -> u64 {
        self.bytes_before.len() as u64 - 1
    }

    /// The bytes of log in one round of the deck.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.bytes_before[self.entries() as usize].into()
    }

    #[inline]
    pub fn records_before(&self, entry: u64) -> u64 {
        let (rounds, rest) = (entry / self.entries(), entry % self.entries());
        rounds * RECORDS + u64::from(self.records_before[rest as usize])
    }

    #[inline]
    pub fn bytes_before(&self, entry: u64) -> u64 {
        let (rounds, rest) = (entry / self.entries(), entry % self.entries());
        rounds * self.bytes() + u64::from(self.bytes_before[rest as usize])
    }

    /// How many whole entries fit in `bytes`.
    #[inline]
    pub fn entries_within(&self, bytes: u64) -> u64 {
        let (rounds, rest) = (bytes / self.bytes(), (bytes % self.bytes()) as u32);
        let steps = (rest / self.step_bytes) as usize;
        let [least, most] = [steps, steps + 1].map(|steps| self.entries_in_steps[steps] as usize);
        let ends = &self.bytes_before[least + 1..most + 1];
        let fitting = least + ends.partition_point(|&end| end <= rest);
        rounds * self.entries() + fitting as u64
    }
}
