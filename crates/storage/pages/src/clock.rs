//! Eviction. A clock hand goes round the buckets, and frees what spares the fewest reads for its size.
//!
//! A page that is close to eviction is read once or twice a minute, so its own count says little. Its
//! leaf says much more. So a page's *worth* starts from the mean of its leaf, and its own reads scale that.
//!
//! A base spares one read of the disk for each read of its page. A tail spares one for each delta
//! that it has records of, and is far smaller. So a page loses its base long before its tail, and a
//! miss stays one read until the tails alone no longer fit.
//!
//! The first tail that a tenant loses raises its floor, after which its next images must scan the deltas. So
//! while a tenant has all its tails, none is worth less than their mean. The coldest tenant then loses its
//! tails, and the others keep all of theirs.
//!
//! The hand evicts whatever is below a threshold, which follows a low quantile of what it sees.
//! What lies below that quantile is in effect on probation for one revolution.

use std::sync::atomic::Ordering::{Acquire, Relaxed};

use tidewell_types::Lsn;

use crate::entry::Entry;
use crate::pool::{Leaves, PagePool, position_in};
use crate::prefetch::prefetch_older_spans;
use crate::span::{Base, Span};
use crate::sync::AtomicU64;

/// The threshold settles where the hand passes one candidate for each so many bytes that it frees. That is
/// 23 for a base, and one or two for a short tail, so freeing a megabyte always takes about as long.
const FREED_BYTES_PER_CANDIDATE: usize = 176;
/// The threshold doubles once this many candidates in a row have stayed, or a quarter of a small pool's.
const CANDIDATES_PER_DOUBLING: u64 = 8192;
/// In reads for each byte. Nothing that has never been read is worth more.
const LEAST_THRESHOLD: f32 = 1e-9;
/// A page's own reads say as much as its leaf's once it has this many.
const LEAF_WEIGHT: f32 = 3.0;
/// Reads fade by half whenever the server has read this many times what the pool holds.
const TURNOVERS_PER_HALF_LIFE: f32 = 16.0;
/// The bytes that one read takes from the pool, roughly.
const BYTES_PER_READ: f32 = 4096.0;
/// An entry that holds nothing spares no read, but it remembers its page's. It counts as sparing this share.
const REMEMBERED_WORTH: f32 = 1.0 / 16.0;
/// One that holds only the place of a spilled page spares a read of the store, which counts as this many.
const PLACE_WORTH: f32 = 16.0;
/// A base that has been replaced serves only late reads, which are about this share of all.
const REPLACED_WORTH: f32 = 1.0 / 32.0;
/// If it may be in no local layer, each of those would wait over a hundred times as long, for the store.
const REPLACED_REMOTE_WORTH: f32 = 128.0 * REPLACED_WORTH;
/// A tenant's mean heat is that of about so many of its leaves.
const LEAVES_IN_MEAN: f32 = 64.0;
/// One call looks at about this many entries, which takes a millisecond or two.
const STEPS_PER_CALL: usize = 64 << 10;
/// It measures the pool again after this many, or after a small part of a small pool.
const STEPS_PER_MEASUREMENT: usize = 1024;

/// The mean heat of the entries in the last leaves of one tenant that the hand has passed.
#[derive(Default)]
pub struct MeanHeat {
    heat: f32,
    entries: f32,
}

impl MeanHeat {
    fn including(&mut self, leaf_heat: f32, entries: usize) -> f32 {
        let kept = 1.0 - 1.0 / LEAVES_IN_MEAN;
        self.heat = self.heat * kept + leaf_heat;
        self.entries = self.entries * kept + entries as f32;
        self.heat / self.entries
    }
}

pub struct Hand {
    bucket: usize,
    /// In reads for each byte.
    threshold: f32,
    /// The factor by which a candidate that stays raises the threshold.
    step: f32,
    /// What this revolution multiplies all counts by.
    fading: f32,
    /// The server's count of reads when this revolution began.
    reads: u64,
    /// How many buckets it has passed since it last saw anything that could be evicted.
    barren_buckets: usize,
}

impl Default for Hand {
    fn default() -> Hand {
        Hand {
            bucket: 0,
            threshold: LEAST_THRESHOLD,
            step: 1.0,
            fading: 1.0,
            reads: 0,
            barren_buckets: 0,
        }
    }
}

impl Hand {
    /// Whether something that spares so many reads for so many bytes is worth too little. It moves the
    /// threshold if it stays, and else when it has been [evicted](Hand::note_eviction).
    fn rejects(&mut self, reads: f32, bytes: usize) -> bool {
        let is_rejected = reads <= self.threshold * bytes as f32;
        if !is_rejected {
            (self.threshold, self.barren_buckets) = (self.threshold * self.step, 0);
        }
        is_rejected
    }

    fn note_eviction(&mut self, bytes: usize) {
        let candidates = (bytes / FREED_BYTES_PER_CANDIDATE).max(1);
        let threshold = self.threshold / self.step.powi(candidates as i32);
        (self.threshold, self.barren_buckets) = (threshold.max(LEAST_THRESHOLD), 0);
    }
}

impl PagePool {
    /// Takes one step towards using at most `limit_bytes`, with few holes, and tells whether another
    /// step would free more. `reads` counts all the reads that the server has had.
    pub fn evict(&self, limit_bytes: u64, reads: u64) -> bool {
        let hand = &mut *self.hand.lock();
        let mut steps = self.free_abandoned();
        let entries = self.leaf_bytes.load(Relaxed) / size_of::<Entry>() as u64;
        hand.step = (1.0 / (entries / 4).clamp(1, CANDIDATES_PER_DOUBLING) as f32).exp2();
        let (mut measured_at, mut must_evict, mut must_move) = (None, false, false);
        loop {
            if measured_at
                .is_none_or(|at| steps > at + STEPS_PER_MEASUREMENT.min(entries as usize / 64))
            {
                (must_evict, must_move) =
                    (self.measure_room(limit_bytes) < 0, self.arena.is_fragmented());
                measured_at = Some(steps);
            }
            if !must_evict && !must_move || hand.barren_buckets > self.buckets.len() {
                hand.barren_buckets = 0;
                return !self.abandoned.lock().is_empty();
            }
            if steps >= STEPS_PER_CALL {
                return true;
            }
            self.advance(hand, reads);
            let mut leaves = self.buckets[hand.bucket].0.lock();
            steps += leaves.iter().map(|leaf| leaf.entries().len()).sum::<usize>();
            for position in (0..leaves.len()).rev() {
                self.visit(hand, &mut leaves, position, must_evict, must_move);
            }
        }
    }

    /// Skips the empty buckets, since a pool with few pages needs many revolutions to evict them.
    fn advance(&self, hand: &mut Hand, reads: u64) {
        let next = self.next_occupied(hand.bucket + 1).unwrap_or(self.buckets.len());
        hand.barren_buckets += next - hand.bucket;
        hand.bucket = next % self.buckets.len();
        if hand.bucket == 0 {
            let new_reads = reads.saturating_sub(std::mem::replace(&mut hand.reads, reads));
            let turnovers = new_reads as f32 * BYTES_PER_READ / self.used_bytes().max(1) as f32;
            hand.fading = 0.5_f32.powf((turnovers / TURNOVERS_PER_HALF_LIFE).min(1.0));
        }
    }

    fn visit(
        &self,
        hand: &mut Hand,
        leaves: &mut Leaves,
        position: usize,
        must_evict: bool,
        must_move: bool,
    ) {
        let (owner, entries) = (leaves[position].owner.clone(), leaves[position].entries());
        let load = |lsn: &AtomicU64| Lsn(lsn.load(Acquire));
        let [trimmed, flushed, floor] = [&owner.trimmed, &owner.flushed, &owner.floor].map(load);
        let [read_from, imaging, images] =
            [&owner.read_from, &owner.imaging, &owner.images].map(load);
        // Unless the owner spills, the disk has the bases that late reads and the next images need.
        let (current_from, late_worth) = match owner.spill.get() {
            Some(_) => (load(&owner.durable), REPLACED_REMOTE_WORTH),
            None => (Lsn(u64::MAX), REPLACED_WORTH),
        };
        let has_flushed_tails = owner.tails.lock().bytes() > 0;
        prefetch_older_spans(entries);
        let leaf_heat: f32 = entries.iter().map(|entry| entry.heat).sum();
        let usual_heat = leaf_heat / (entries.len() as f32 + LEAF_WEIGHT);
        let mean_heat = owner.heat.lock().including(leaf_heat, entries.len());
        let least_tail_worth = if floor <= images { mean_heat } else { 0.0 };
        let (mut trimmed_bytes, mut shed_bytes, mut lost_pages) = (0, 0, 0);
        self.retain(leaves, position, |page, entry| {
            trimmed_bytes += entry.trim(trimmed);
            let worth = worth(entry.heat, usual_heat);
            entry.heat *= hand.fading;
            for span in entry.spans_mut().filter(|_| must_move) {
                let buffers = span.base.iter_mut().map(|base| &mut base.0).chain(&mut span.tail);
                buffers.for_each(|buffer| self.arena.defragment(buffer));
            }
            if !must_evict {
                return true;
            }
            let had_base = entry.newest.base.is_some();
            let current = entry.base_beneath(entry.len() - 1);
            let beneath = |lsn| entry.index_at(lsn).map_or(0, |at| entry.proven_base_beneath(at));
            let [first_current, first_late, imaged] =
                [current_from, read_from, imaging].map(beneath);
            for (index, span) in entry.spans_mut().enumerate() {
                if span.start > flushed {
                    break;
                }
                let Some(bytes) = span.base.as_ref().map(Base::memory_bytes) else { continue };
                let is_needed = index >= first_current || index == imaged;
                let reads = match is_needed {
                    true => worth,
                    false if index >= first_late => worth * late_worth,
                    false => 0.0,
                };
                if hand.rejects(reads, bytes) {
                    span.evict_base(Some(&*owner).filter(|_| is_needed));
                    hand.note_eviction(bytes);
                    lost_pages += u64::from(index == current && reads > 0.0);
                }
            }
            if had_base {
                return true;
            }
            let spans = || (0..entry.len()).map(|index| entry.span(index));
            let spared = match spans().map(|span| f32::from(span.records)).sum() {
                0.0 if entry.newest.place.is_some() => PLACE_WORTH,
                0.0 if entry.changed_at <= floor => REMEMBERED_WORTH,
                records => f32::max(records, 1.0),
            };
            let bytes = size_of::<Entry>() + spans().map(Span::tail_capacity).sum::<usize>();
            let worth = if entry.changed_at > floor { worth.max(least_tail_worth) } else { worth };
            if !hand.rejects(worth * spared, bytes) {
                return true;
            }
            // When little but the log is left, a look at each tail would be most of the hand's work.
            if !has_flushed_tails && entry.changed_at > flushed && entry.newest.records > 0 {
                return true;
            }
            let spilled = entry.spill_tail(&owner, page, flushed);
            // Damage is left for the page's next use to report.
            let freed_bytes = entry.shed(&self.arena, flushed).unwrap_or(0);
            shed_bytes += freed_bytes;
            self.shed_tails.fetch_add((freed_bytes > 0).into(), Relaxed);
            if freed_bytes > 0 || !entry.holds_anything() {
                hand.note_eviction(freed_bytes);
            }
            let is_spilled =
                freed_bytes > 0 && spilled.is_some_and(|tail| entry.note_spilled(tail));
            is_spilled || entry.holds_anything()
        });
        self.lost_pages.fetch_add(lost_pages, Relaxed);
        if shed_bytes > 0 {
            owner.raise_floor(flushed);
        }
        owner.release_tails(trimmed_bytes + shed_bytes);
    }

    /// Frees some leaves of dropped tables, and returns how many steps that counts for.
    fn free_abandoned(&self) -> usize {
        let mut steps = 0;
        while steps < STEPS_PER_CALL {
            let Some(owner) = self.abandoned.lock().last().cloned() else { break };
            let Some(leaf) = owner.leaves.lock().first().copied() else {
                self.abandoned.lock().retain(|other| other.id != owner.id);
                continue;
            };
            let mut leaves = self.bucket(owner.id, leaf).0.lock();
            let position = position_in(&leaves, &owner, leaf).expect("only the hand removes it");
            // Freeing an entry costs more than looking at one.
            steps += 8 * leaves[position].entries().len();
            self.retain(&mut leaves, position, |_, _| false);
        }
        steps
    }
}

/// How many reads to expect of a page that has had `own`, where the pages around it have had `usual`.
/// It is the mean of a gamma prior after those reads. A scan must not drag a hot page down with it.
fn worth(own: f32, usual: f32) -> f32 {
    ((own + LEAF_WEIGHT) * usual / (usual + LEAF_WEIGHT)).max(own - LEAF_WEIGHT / 2.0)
}
