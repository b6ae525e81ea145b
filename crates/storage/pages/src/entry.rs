//! One page's entry: its spans in order, of which the newest lies in the entry's own cache line.

use std::collections::VecDeque;

use tidewell_resources::Arena;
use tidewell_types::Lsn;

use crate::span::{Base, Damaged, HEADER_BYTES, Origin, Span};

/// A page is due to be materialized once this many records have followed its last base.
pub const LONG_CHAIN: u8 = 112;
/// The unit of [`Entry::filled_at`].
const TICK_MS: u64 = 16;
/// A tail is *busy* if it is full again within about a second.
const BUSY_TICKS: u16 = 64;
/// A shorter tail grows by half or more anyway.
const LEAST_DOUBLED_BYTES: usize = 512;

#[repr(align(64))]
pub struct Entry {
    pub newest: Span,
    /// The earlier spans, oldest first, which unflushed WAL and late reads need. It is never empty,
    /// and the oldest span is never a continued one.
    #[expect(clippy::box_collection, reason = "the entry must fit one cache line")]
    older: Option<Box<VecDeque<Span>>>,
    /// The page has not changed above this LSN.
    pub changed_at: Lsn,
    /// Its reads, in which old ones [fade](crate::clock).
    pub heat: f32,
    /// How many records have followed its last base in the layers, as far as that is known.
    pub chain: u8,
    /// When a record last found its tail full, in ticks. It wraps.
    filled_at: u16,
}

const _: () = assert!(size_of::<Entry>() == 64);

impl Default for Entry {
    fn default() -> Entry {
        Entry::unchanged_above(Lsn(0))
    }
}

impl Entry {
    /// A page that the layers have as of `lsn`, and that has not changed since.
    pub fn unchanged_above(lsn: Lsn) -> Entry {
        let newest = Span::new(lsn, Origin::Cached, None);
        Entry { newest, older: None, changed_at: lsn, heat: 0.0, chain: 0, filled_at: 0 }
    }

    /// How many spans it has.
    #[inline]
    pub fn len(&self) -> usize {
        1 + self.older.as_ref().map_or(0, |older| older.len())
    }

    pub fn has_older_spans(&self) -> bool {
        self.older.is_some()
    }

    /// Where the list of its older spans is, if it has one. Every walk needs that list's length.
    #[inline]
    pub fn older_spans(&self) -> Option<&VecDeque<Span>> {
        self.older.as_deref()
    }

    /// Spans are numbered from the oldest.
    #[inline]
    pub fn span(&self, index: usize) -> &Span {
        self.older.as_ref().and_then(|older| older.get(index)).unwrap_or(&self.newest)
    }

    fn span_mut(&mut self, index: usize) -> &mut Span {
        self.older.as_mut().and_then(|older| older.get_mut(index)).unwrap_or(&mut self.newest)
    }

    pub fn spans_mut(&mut self) -> impl Iterator<Item = &mut Span> {
        self.older.iter_mut().flat_map(|older| older.iter_mut()).chain([&mut self.newest])
    }

    /// How many of the oldest spans have a start that `is_low`.
    #[inline]
    pub fn count_starts(&self, is_low: impl Fn(Lsn) -> bool) -> usize {
        match &self.older {
            _ if is_low(self.newest.start) => self.len(),
            Some(older) => older.partition_point(|span| is_low(span.start)),
            None => 0,
        }
    }

    /// The last span that starts at or below `lsn`.
    #[inline]
    pub fn index_at(&self, lsn: Lsn) -> Option<usize> {
        self.count_starts(|start| start <= lsn).checked_sub(1)
    }

    /// The span whose base lies beneath span `index`.
    #[inline]
    pub fn base_beneath(&self, index: usize) -> usize {
        (0..=index).rfind(|&at| self.span(at).origin != Origin::Continued).unwrap_or(0)
    }

    /// The same, but it passes over the bases that readers have computed, as far as there are others.
    pub fn proven_base_beneath(&self, index: usize) -> usize {
        let is_proven = |span: &Span| span.origin != Origin::Continued && !span.is_computed;
        (0..=index).rfind(|&at| is_proven(self.span(at))).unwrap_or(0)
    }

    /// Whether it has a base in memory, or any record.
    pub fn holds_anything(&self) -> bool {
        self.has_older_spans() || self.newest.base.is_some() || self.newest.tail.is_some()
    }

    /// Doubles a busy tail that `record` does not fit, but not beyond what its chain will need.
    ///
    /// A tail otherwise grows in small steps, since its spare room comes out of the cache, and each step
    /// copies it from cold memory. Most records go to a few pages, which soon use up any room.
    #[inline]
    pub fn make_room(&mut self, arena: &Arena, record: &[u8], now_ms: u64) {
        let Span { tail: Some(tail), records, .. } = &mut self.newest else { return };
        let record_bytes = HEADER_BYTES + record.len();
        if tail.len() + record_bytes <= tail.capacity() {
            return;
        }
        let now = (now_ms / TICK_MS) as u16;
        // Filling up twice in one append says nothing of later ones, and its footprint allows for small steps.
        let is_busy = (1..BUSY_TICKS).contains(&now.wrapping_sub(self.filled_at));
        self.filled_at = now;
        if is_busy && tail.len() >= LEAST_DOUBLED_BYTES {
            let coming = (LONG_CHAIN - self.chain).into();
            let bytes = tail.len() * usize::from(*records).min(coming) / usize::from(*records);
            if bytes > record_bytes {
                arena.reserve(tail, bytes);
            }
        }
    }

    /// Adds a record, and tells whether that has made the chain long.
    #[inline]
    pub fn push_record(&mut self, arena: &Arena, lsn: Lsn, record: &[u8]) -> bool {
        if !self.newest.has_room_for(lsn, record) {
            self.insert(self.len(), Span::new(lsn, Origin::Continued, None));
        }
        self.newest.push(arena, lsn, record);
        (self.changed_at, self.chain) = (lsn, (self.chain + 1) % LONG_CHAIN);
        // Materializing the page will read it.
        self.heat += 1.0 / f32::from(LONG_CHAIN);
        self.chain == 0
    }

    pub fn push_base(&mut self, lsn: Lsn, base: Base) {
        self.insert(self.len(), Span::new(lsn, Origin::Logged, Some(base)));
        (self.changed_at, self.chain) = (lsn, 0);
    }

    /// Makes a span begin with the page as of `lsn`, and returns it. Its base is missing if it is new.
    /// `None` if the entry does not reach back that far.
    pub fn split(&mut self, arena: &Arena, lsn: Lsn) -> Result<Option<&mut Span>, Damaged> {
        // A tail that stays whole need not be loaded, and will be verified at its next use.
        if self.changed_at <= lsn && self.newest.records > 0 {
            self.insert(self.len(), Span::new(self.changed_at, Origin::Cached, None));
            return Ok(Some(&mut self.newest));
        }
        let Some(index) = self.index_at(lsn) else { return Ok(None) };
        let Some(later) = self.span_mut(index).split_after(arena, lsn)? else {
            return Ok(Some(self.span_mut(index)));
        };
        self.insert(index + 1, later);
        Ok(Some(self.span_mut(index + 1)))
    }

    /// Frees the spans that no read at or above `lsn` needs, and returns the bytes of their tails.
    /// The layers must have everything up to `lsn`.
    pub fn trim(&mut self, lsn: Lsn) -> usize {
        if !self.has_older_spans() {
            return 0;
        }
        let kept = self.index_at(lsn).map_or(0, |index| self.base_beneath(index));
        let Some(older) = &mut self.older else { return 0 };
        let freed_bytes = older.drain(..kept).map(|span| span.tail_bytes()).sum();
        self.older.take_if(|older| older.is_empty());
        freed_bytes
    }

    /// Frees every record up to `lsn` and the bases beneath them, as [`Entry::trim`] does.
    pub fn shed(&mut self, arena: &Arena, lsn: Lsn) -> Result<usize, Damaged> {
        // Most tails go whole or stay whole, which the entry can tell without a look at their cold memory.
        if self.changed_at <= lsn && self.newest.records > 0 {
            let all = std::mem::replace(
                &mut self.newest,
                Span::new(self.changed_at, Origin::Cached, None),
            );
            return Ok(all.tail_bytes() + self.trim(lsn));
        }
        if self.has_older_spans() || self.newest.records > 1 {
            self.split(arena, lsn)?;
        }
        Ok(self.trim(lsn))
    }

    /// Counts the chain from the last base in memory, since the layers now have that base too.
    pub fn recount_chain(&mut self) {
        let spans = self.base_beneath(self.len() - 1)..self.len();
        let records: usize = spans.map(|index| usize::from(self.span(index).records)).sum();
        self.chain = records.min(self.chain.into()) as u8;
    }

    /// Puts `earlier` beneath the oldest span, whose start must not be below `earlier.changed_at`.
    /// It returns false if that span's records would spill into a new one, since a walk that is
    /// [within](crate::Cursor::Within) their LSN would then show them twice.
    pub fn prepend(&mut self, arena: &Arena, mut earlier: Entry) -> Result<bool, Damaged> {
        let (oldest, spans) = (self.span(0), earlier.len());
        oldest.records()?.for_each(|(lsn, record)| _ = earlier.push_record(arena, lsn, record));
        if earlier.len() > spans {
            return Ok(false);
        }
        if self.base_beneath(self.len() - 1) == 0 {
            self.chain = self.chain.max(earlier.chain);
        }
        *self.span_mut(0) = earlier.newest;
        let beneath = earlier.older.into_iter().flat_map(|older| older.into_iter());
        beneath.rev().for_each(|span| self.insert(0, span));
        Ok(true)
    }

    #[cold]
    fn insert(&mut self, index: usize, mut span: Span) {
        let older = self.older.get_or_insert_with(|| Box::new(VecDeque::with_capacity(2)));
        if index > older.len() {
            std::mem::swap(&mut span, &mut self.newest);
        }
        older.insert(index.min(older.len()), span);
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use tidewell_resources::ChunkPool;

    use super::*;

    /// The capacities that a tail goes through, if a whole chain's records come so far apart.
    fn capacities(gap_ms: u64) -> Vec<usize> {
        let (arena, mut entry) = (Arena::new(ChunkPool::default()), Entry::default());
        let mut capacities = Vec::from_iter((1..=LONG_CHAIN.into()).map(|lsn| {
            entry.make_room(&arena, &[lsn as u8; 60], 5000 + lsn * gap_ms);
            entry.push_record(&arena, Lsn(lsn), &[lsn as u8; 60]);
            entry.newest.tail_capacity()
        }));
        let expected = (1..=LONG_CHAIN).map(|lsn| (Lsn(lsn.into()), vec![lsn; 60]));
        assert!(entry.newest.records().unwrap().map(|it| (it.0, it.1.to_vec())).eq(expected));
        capacities.dedup();
        capacities
    }

    #[test]
    fn only_a_tail_that_keeps_filling_up_doubles_and_not_far_past_its_chain() {
        let (busy, slow) = (capacities(20), capacities(1000));
        assert!(2 * busy.len() <= slow.len(), "{busy:?} {slow:?}");
        assert!(*busy.last().unwrap() <= slow.last().unwrap() * 5 / 4, "{busy:?}");
        assert_eq!(capacities(0), slow);
    }

    #[test]
    fn damage_to_a_tail_that_a_split_leaves_whole_is_found_at_its_next_use() {
        let (arena, mut entry) = (Arena::new(ChunkPool::default()), Entry::default());
        (1..=3).for_each(|lsn| _ = entry.push_record(&arena, Lsn(lsn), &[1; 60]));
        let mut damaged = entry.newest.tail.as_deref().unwrap().to_vec();
        damaged[10] ^= 4;
        entry.newest.tail = Some(arena.copy_of(&[&damaged]));
        assert_eq!(entry.split(&arena, Lsn(5)).unwrap().unwrap().start, Lsn(3));
        assert!(entry.span(0).records().is_err());
    }
}
