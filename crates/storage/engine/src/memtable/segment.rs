//! The versions of one page in a memtable: a list of *segments* in its arena, newest first.
//!
//! ```text
//! segment = [older:word] [skip:word] [long:word] item+
//! item    = label:u16 position:u32 [high_position:u32] record{the label's length}
//! word    = the length, the address and the flags of a segment or of a long record
//! ```
//!
//! A page's short records lie side by side, so a read, a flush and a retirement each wait for memory
//! once for a segment, and not once for a record. Each segment adds half to a page's room, up to 2 KiB.
//!
//! A base or another long record lies by itself. It begins a new segment, whose `long` word leads to
//! it and whose first item has only its position and its kind. A *cut* is such a segment whose `long`
//! word is 0 until the base has been built. That is the only word that ever changes.
//!
//! A page can have millions of versions, so its later segments have *skip* words, as in Myers's
//! applicative random-access stack. Finding a position among `n` segments takes O(log n) steps.
//!
//! # Safety
//!
//! A word covers only bytes that were written before the word was published, and those never change.
//! The writer adds items beyond the length of every word that a reader can have.

#![expect(unsafe_code, reason = "readers follow addresses while the writer adds bytes after them")]

use std::marker::PhantomData;
use std::ptr::{with_exposed_provenance, with_exposed_provenance_mut};
use std::sync::atomic::Ordering::{Acquire, Release};

use tidewell_resources::{
    PrefetchBatch, prefetch_for_writing, prefetch_memory, prefetch_memory_at,
};
use tidewell_types::{Lsn, PACKABLE_BYTES};

use super::arena::{ADDRESS_BITS, Arena, WORD_BYTES};
use super::records::{Kind, Slot};
use crate::sync::AtomicU64;

const HAS_OLDER: u64 = 1;
const HAS_SKIP: u64 = 2;
const HAS_LONG: u64 = 4;
const ADDRESS_MASK: u64 = (1 << ADDRESS_BITS) - WORD_BYTES as u64;

/// A label is the length of a short record, or else this flag and the kind of a long one.
const IS_LONG: u16 = 1 << 14;
/// The flag of a long record that is a cut, and was not in the log.
const IS_CUT: u16 = 1 << 2;
/// The flag of a label whose position is 2³² or more above the memtable's start.
const IS_FAR: u16 = 1 << 15;
const ITEM_HEAD_BYTES: usize = 6;
const FAR_BYTES: usize = 4;

const LARGEST_SEGMENT_BYTES: usize = 2 << 10;
/// No record earns its page more spare room than this.
const MOST_SPARE_BYTES: usize = 128;
/// The skip list begins with this segment. Most pages have fewer.
const FIRST_SKIPPED: u32 = 8;
/// The processor fetches the rest of a long record by itself.
const HINTED_BYTES: usize = 256;

/// The most that a record of this length takes of an arena: as its page's first, and on average as a
/// later one. Up to an eighth of a chunk can be left over beside long records.
pub fn most_arena_bytes(length: usize) -> [usize; 2] {
    let bytes = (ITEM_HEAD_BYTES + length + length / 7).next_multiple_of(WORD_BYTES);
    [bytes, bytes + bytes.min(MOST_SPARE_BYTES) / 4 * 3 + 2 * WORD_BYTES]
}

/// A page's versions: its newest segment as far as that was written, and through it the older ones.
#[derive(Clone, Copy)]
pub struct VersionList<'a> {
    /// It is 0 for no versions.
    word: u64,
    arena: PhantomData<&'a [u8]>,
}

/// One segment, with its long record as that was at one moment.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    items: &'a [u8],
    long: Option<&'a [u8]>,
    /// The start of the memtable.
    pub start: Lsn,
}

impl<'a> VersionList<'a> {
    const EMPTY: Self = VersionList { word: 0, arena: PhantomData };

    /// # Safety
    /// The word must be 0, or have been acquired from a [`Tip`] whose arena lives for `'a`.
    pub unsafe fn from_word(word: u64) -> Self {
        VersionList { word, arena: PhantomData }
    }

    pub fn is_empty(self) -> bool {
        self.word == 0
    }

    /// Without its newest segment.
    #[inline]
    pub fn older(self) -> Self {
        self.link(HAS_OLDER)
    }

    /// Its newest segment, if it has any. The memtable begins at `start`.
    #[inline]
    pub fn newest(self, start: Lsn) -> Option<Segment<'a>> {
        if self.is_empty() {
            return None;
        }
        // SAFETY: a word covers bytes that are written, and the items follow the header.
        let items = unsafe { covered_bytes(self.word, header_bytes(self.word)) };
        let long = self.long_word().map(|word| word.load(Acquire)).filter(|&word| word != 0);
        // SAFETY: the record was written before its word.
        Some(Segment { items, long: long.map(|word| unsafe { covered_bytes(word, 0) }), start })
    }

    /// Without the segments that begin above `lsn`.
    #[inline]
    pub fn up_to(mut self, start: Lsn, lsn: Lsn) -> Self {
        while let Some(earlier) = self.step_toward(start, lsn) {
            self = earlier;
        }
        self
    }

    /// Without some of those, or `None` if it has none.
    #[inline]
    pub fn step_toward(self, start: Lsn, lsn: Lsn) -> Option<Self> {
        let is_later = |list: Self| list.newest(start).is_some_and(|it| it.first_lsn() > lsn);
        is_later(self)
            .then(|| Some(self.link(HAS_SKIP)).filter(|&it| is_later(it)).unwrap_or(self.older()))
    }

    /// Hints that its newest segment will be read soon.
    #[inline]
    pub fn prefetch(self) {
        prefetch_memory_at(address_of(self.word), length_of(self.word));
    }

    /// Hints at the long record of that segment, a while after [`VersionList::prefetch`].
    #[inline]
    pub fn prefetch_long(self) {
        if let Some(long) = self.newest(Lsn(0)).and_then(|segment| segment.long) {
            prefetch_memory(&long[..long.len().min(HINTED_BYTES)]);
        }
    }

    /// As [`VersionList::prefetch`], among other hints.
    #[inline]
    pub fn add_to(self, batch: &mut PrefetchBatch) {
        batch.add_at(address_of(self.word), length_of(self.word));
    }

    /// The same for all of that segment's long record.
    #[inline]
    pub fn add_long_to(self, batch: &mut PrefetchBatch) {
        self.newest(Lsn(0)).and_then(|segment| segment.long).inspect(|long| batch.add(*long));
    }

    /// Gives the cut at `lsn` its packed base. Does nothing unless that cut is waiting for one.
    pub fn complete_cut(self, arena: &mut Arena, start: Lsn, lsn: Lsn, packed: &[u8]) {
        let list = self.up_to(start, lsn);
        if list.newest(start).is_some_and(|it| it.is_open_cut(lsn))
            && let Some(word) = list.long_word()
        {
            word.store(store_long(arena, packed), Release);
        }
    }

    /// Without as many segments as its newest skips, which is at least that one.
    fn skipped(self) -> Self {
        self.link(if self.word & HAS_SKIP != 0 { HAS_SKIP } else { HAS_OLDER })
    }

    /// The list that the header's word for `flag` leads to, which is empty if there is no such word.
    #[inline]
    fn link(self, flag: u64) -> Self {
        let Some(address) = self.header_word(flag) else { return Self::EMPTY };
        // SAFETY: the header was written before the segment's word, and links to earlier segments.
        unsafe { Self::from_word(with_exposed_provenance::<u64>(address).read()) }
    }

    #[inline]
    fn long_word(self) -> Option<&'a AtomicU64> {
        // SAFETY: that word of the header was written as an atomic, and is only used as one.
        self.header_word(HAS_LONG).map(|address| unsafe { &*with_exposed_provenance(address) })
    }

    #[inline]
    fn header_word(self, flag: u64) -> Option<usize> {
        (self.word & flag != 0).then(|| {
            // SAFETY: the word is not 0.
            unsafe { model::check_written(self.word) };
            address_of(self.word) + header_bytes(self.word & (flag - 1))
        })
    }
}

impl<'a> Segment<'a> {
    /// The position of its first item.
    #[inline]
    pub fn first_lsn(self) -> Lsn {
        self.first_item().1
    }

    /// The position of its last item.
    pub fn last_lsn(self) -> Lsn {
        self.slots().last().map_or(self.first_lsn(), |slot| slot.lsn)
    }

    #[inline]
    pub fn begins_with_base(self) -> bool {
        self.long.is_some() && Kind::from_bits(self.first_item().0).is_base()
    }

    #[inline]
    pub fn begins_with_cut(self) -> bool {
        self.long.is_some() && self.first_item().0 & IS_CUT != 0
    }

    /// Its versions, oldest first.
    #[inline]
    pub fn slots(self) -> impl Iterator<Item = Slot<'a>> {
        let mut items = self.items;
        std::iter::from_fn(move || {
            loop {
                let (label, lsn) = take_item_head(&mut items, self.start)?;
                if label & IS_LONG == 0 {
                    let stored = items.split_off(..label.into())?;
                    return Some(Slot { lsn, stored, kind: Kind::Plain });
                } else if let Some(stored) = self.long {
                    return Some(Slot { lsn, stored, kind: Kind::from_bits(label) });
                }
            }
        })
    }

    fn is_open_cut(self, lsn: Lsn) -> bool {
        let (label, first_lsn) = self.first_item();
        label & IS_LONG != 0 && self.long.is_none() && first_lsn == lsn
    }

    #[inline]
    fn first_item(mut self) -> (u16, Lsn) {
        take_item_head(&mut self.items, self.start).expect("a segment has an item")
    }
}

/// The end of a page's list, with what its writer needs to extend it. It fits two words.
#[derive(Clone, Copy)]
pub struct Tip {
    word: u64,
    segments: u32,
    /// The bytes after the newest segment that belong to the page.
    room_bytes: u16,
    /// How many records the page has, up to 255.
    records: u8,
    /// Records since the last base, or since the last cut that was asked for.
    pub chain: u8,
}

impl Tip {
    /// # Safety
    /// The words must be zeros, or the last that [`Tip::to_words`] gave for this page. The arena that
    /// it was extended in must outlive the result.
    #[inline]
    pub unsafe fn from_words([word, state]: [u64; 2]) -> Tip {
        let (segments, room_bytes) = (state as u32, (state >> 32) as u16);
        Tip {
            word,
            segments,
            room_bytes,
            records: (state >> 48) as u8,
            chain: Tip::chain_in(state),
        }
    }

    /// The word for readers, and the writer's state.
    #[inline]
    pub fn to_words(self) -> [u64; 2] {
        let Tip { word, segments, room_bytes, records, chain } = self;
        let counts = u64::from(records) << 48 | u64::from(chain) << 56;
        [word, u64::from(segments) | u64::from(room_bytes) << 32 | counts]
    }

    pub fn chain_in(state: u64) -> u8 {
        (state >> 56) as u8
    }

    pub fn is_empty(self) -> bool {
        self.word == 0
    }

    /// Adds a version, which those who have an earlier word do not see.
    #[inline]
    pub fn push(&mut self, arena: &mut Arena, start: Lsn, Slot { lsn, stored, kind }: Slot) {
        let position = lsn.0 - start.0;
        if kind == Kind::Plain && stored.len() < PACKABLE_BYTES.start {
            let item_bytes = item_head_bytes(position) + stored.len();
            if item_bytes > self.room_bytes.into() {
                self.begin_segment(arena, None, item_bytes);
            }
            self.push_item(stored.len() as u16, position, stored);
        } else {
            let long = store_long(arena, stored);
            self.begin_segment(arena, Some(long), item_head_bytes(position));
            self.push_item(IS_LONG | kind as u16, position, &[]);
        }
        self.records = self.records.saturating_add(1);
    }

    /// Adds a cut after the last version, which is at `lsn`, unless there is one already.
    pub fn push_cut(&mut self, arena: &mut Arena, start: Lsn, lsn: Lsn) {
        if !self.list().newest(start).is_some_and(|newest| newest.is_open_cut(lsn)) {
            let position = lsn.0 - start.0;
            self.begin_segment(arena, Some(0), item_head_bytes(position));
            self.push_item(IS_LONG | IS_CUT | Kind::PackedBase as u16, position, &[]);
        }
    }

    fn list(&self) -> VersionList<'_> {
        // SAFETY: the arena outlives the tip.
        unsafe { VersionList::from_word(self.word) }
    }

    /// Begins a segment with room for an item, in the rest of the page's room if that is enough.
    fn begin_segment(&mut self, arena: &mut Arena, long: Option<u64>, item_bytes: usize) {
        let links = [(HAS_OLDER, self.word), (HAS_SKIP, self.next_skip())];
        let links = links.into_iter().filter(|&(_, word)| word != 0);
        let flags = links.clone().map(|(flag, _)| flag).sum::<u64>() | long.map_or(0, |_| HAS_LONG);
        let fixed_bytes = model::SHADOW_BYTES + header_bytes(flags);
        let end = address_of(self.word) + length_of(self.word);
        let mut room = end.next_multiple_of(WORD_BYTES)..end + usize::from(self.room_bytes);
        if room.len() < fixed_bytes + item_bytes {
            // A page whose count is full may have any number of records.
            let spare_records =
                if self.records == u8::MAX { 512 } else { self.records as usize / 2 };
            let spare_bytes = spare_records * item_bytes.min(MOST_SPARE_BYTES);
            let items = (item_bytes + spare_bytes).min(LARGEST_SEGMENT_BYTES) / item_bytes;
            let wanted_bytes = fixed_bytes + items * item_bytes;
            room = arena.allot(fixed_bytes + item_bytes, wanted_bytes);
        }
        // SAFETY: the room is aligned, belongs to this page, has never been written, and fits the header.
        unsafe {
            let address = model::begin(room.start);
            let mut next = with_exposed_provenance_mut::<u64>(address);
            for (_, word) in links {
                next.write(word);
                next = next.add(1);
            }
            long.inspect(|&long| next.cast::<AtomicU64>().write(AtomicU64::new(long)));
            self.word = word_of(address, header_bytes(flags)) | flags;
        }
        self.room_bytes = (room.len() - fixed_bytes) as u16;
        self.segments += 1;
    }

    /// The skip word of the next segment, or 0 if that would only repeat its word for the older one.
    fn next_skip(&self) -> u64 {
        // It skips as many segments as the least term has, when its number is a sum of terms 2ᵏ - 1.
        let (mut rest, mut term) = (self.segments.saturating_sub(FIRST_SKIPPED), 1);
        while rest > 0 {
            term = (1 << (rest + 1).ilog2()) - 1;
            rest -= term;
        }
        if term == 1 { 0 } else { self.list().skipped().skipped().word }
    }

    #[inline]
    fn push_item(&mut self, label: u16, position: u64, record: &[u8]) {
        let head_bytes = item_head_bytes(position);
        let item_bytes = head_bytes + record.len();
        self.room_bytes = self.room_bytes.checked_sub(item_bytes as u16).expect("room was made");
        let label = if head_bytes > ITEM_HEAD_BYTES { label | IS_FAR } else { label };
        let head = (u128::from(position) << 16 | u128::from(label)).to_le_bytes();
        let end = with_exposed_provenance_mut::<u8>(address_of(self.word) + length_of(self.word));
        self.word += (item_bytes as u64) << ADDRESS_BITS;
        // SAFETY: the item fits the page's room, which no published word covers.
        unsafe {
            end.copy_from_nonoverlapping(head.as_ptr(), ITEM_HEAD_BYTES);
            if head_bytes > ITEM_HEAD_BYTES {
                end.copy_from_nonoverlapping(head.as_ptr(), ITEM_HEAD_BYTES + FAR_BYTES);
            }
            end.add(head_bytes).copy_from_nonoverlapping(record.as_ptr(), record.len());
            model::note_written(self.word);
        }
    }
}

/// Hints that an item will be added to the segment of `word`.
#[inline]
pub fn prefetch_room(word: u64) {
    let end = address_of(word) + length_of(word);
    [end, end + 64].into_iter().for_each(prefetch_for_writing);
}

/// Copies a long record into the arena, and returns its word.
fn store_long(arena: &mut Arena, record: &[u8]) -> u64 {
    let room = arena.allot(model::SHADOW_BYTES + record.len().max(1), 0);
    // SAFETY: the room is aligned, has just been allotted, and fits the record.
    unsafe {
        let word = word_of(model::begin(room.start), record.len());
        let start = with_exposed_provenance_mut::<u8>(address_of(word));
        start.copy_from_nonoverlapping(record.as_ptr(), record.len());
        model::note_written(word);
        word
    }
}

/// # Safety
/// The word must have been published, and its bytes from `offset` on must hold no atomic.
#[inline]
unsafe fn covered_bytes<'a>(word: u64, offset: usize) -> &'a [u8] {
    let start = with_exposed_provenance(address_of(word) + offset);
    // SAFETY: see the module's description.
    unsafe {
        model::check_written(word);
        std::slice::from_raw_parts(start, length_of(word) - offset)
    }
}

#[inline]
fn take_item_head(items: &mut &[u8], start: Lsn) -> Option<(u16, Lsn)> {
    let (&[l0, l1, low @ ..], rest) = items.split_first_chunk::<ITEM_HEAD_BYTES>()?;
    let (label, mut position) = (u16::from_le_bytes([l0, l1]), u64::from(u32::from_le_bytes(low)));
    *items = rest;
    if label & IS_FAR != 0 {
        let (&high, rest) = items.split_first_chunk::<FAR_BYTES>()?;
        position |= u64::from(u32::from_le_bytes(high)) << 32;
        *items = rest;
    }
    Some((label & !IS_FAR, Lsn(start.0 + position)))
}

fn item_head_bytes(position: u64) -> usize {
    ITEM_HEAD_BYTES + if position > u32::MAX.into() { FAR_BYTES } else { 0 }
}

fn header_bytes(word: u64) -> usize {
    ((word & 1) + (word >> 1 & 1) + (word >> 2 & 1)) as usize * WORD_BYTES
}

fn word_of(address: usize, length: usize) -> u64 {
    let length = u16::try_from(length).expect("a record's length fits 16 bits");
    u64::from(length) << ADDRESS_BITS | address as u64
}

fn address_of(word: u64) -> usize {
    (word & ADDRESS_MASK) as usize
}

fn length_of(word: u64) -> usize {
    (word >> ADDRESS_BITS) as usize
}

/// The model checker cannot see plain bytes. So under it, a segment or a long record is preceded by a
/// *shadow*: a relaxed atomic with the length that is written. A reader that could see stale bytes
/// sees a stale shadow. Otherwise these functions do nothing.
mod model {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    const IS_ON: bool = cfg!(feature = "loom");
    pub const SHADOW_BYTES: usize = if IS_ON { WORD_BYTES } else { 0 };
    const _: () = assert!(size_of::<AtomicU64>() == WORD_BYTES);

    /// Writes a shadow at the start of new room, and returns the address after it.
    pub unsafe fn begin(room: usize) -> usize {
        if IS_ON {
            // SAFETY: the caller has allotted the room.
            unsafe { with_exposed_provenance_mut::<AtomicU64>(room).write(AtomicU64::new(0)) };
        }
        room + SHADOW_BYTES
    }

    pub unsafe fn note_written(word: u64) {
        // SAFETY: the caller has the word of a segment or of a long record.
        unsafe { shadow(word) }.inspect(|shadow| shadow.store(length_of(word) as u64, Relaxed));
    }

    pub unsafe fn check_written(word: u64) {
        // SAFETY: as above.
        let written = unsafe { shadow(word) }.map(|shadow| shadow.load(Relaxed) as usize);
        assert!(written.is_none_or(|bytes| bytes >= length_of(word)), "a reader sees stale bytes");
    }

    #[inline]
    unsafe fn shadow<'a>(word: u64) -> Option<&'a AtomicU64> {
        // SAFETY: `begin` has written it.
        IS_ON.then(|| unsafe { &*with_exposed_provenance(address_of(word) - SHADOW_BYTES) })
    }
}
