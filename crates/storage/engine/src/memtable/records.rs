//! The bytes of a memtable's records, in its arena, with the long ones compressed.
//!
//! Images are a few of a log's records and most of its bytes. Whatever the log does not take, the
//! cache gets. The shortest records lie in the word that would otherwise say where they are.

use tidewell_resources::prefetch_memory;
use tidewell_types::{Lsn, PACKABLE_BYTES, PageNo, Record, pack, with_unpacked};

use super::arena::{Address, Arena, Fill, WORD_BYTES};

/// The processor fetches the rest of a long record by itself.
const HINTED_WORDS: usize = 32;
const IS_BASE: u8 = 1;
const IS_PACKED: u8 = 2;
const IS_INLINE: u8 = 4;
/// The flags of an inline record have its length from this bit on.
const INLINE_LENGTH_SHIFT: u8 = 3;
const MOST_INLINE_BYTES: usize = WORD_BYTES - 1;

/// A record as it will be stored.
#[derive(Clone, Copy)]
pub struct ParsedRecord<'a> {
    pub page: PageNo,
    pub lsn: Lsn,
    bytes: &'a [u8],
    flags: u8,
}

/// Records that are being made ready, which needs no lock.
#[derive(Default)]
pub struct ParsedBatch {
    bytes: Vec<u8>,
    labels: Vec<(PageNo, Lsn, u16, u8)>,
}

impl ParsedBatch {
    /// With room for this much encoded log.
    pub fn for_log(bytes: usize) -> ParsedBatch {
        ParsedBatch { bytes: Vec::with_capacity(bytes), labels: Vec::with_capacity(bytes / 128) }
    }

    /// The length of `record` must fit 16 bits, as it does in the log.
    pub fn push(&mut self, page: PageNo, lsn: Lsn, record: &[u8], is_base: bool) {
        let (start, mut flags) = (self.bytes.len(), if is_base { IS_BASE } else { 0 });
        if PACKABLE_BYTES.contains(&record.len()) {
            pack(record, &mut self.bytes);
            flags |= IS_PACKED;
        } else {
            self.bytes.extend_from_slice(record);
        }
        self.labels.push((page, lsn, (self.bytes.len() - start) as u16, flags));
    }

    pub fn len(&self) -> usize {
        self.labels.len()
    }

    /// Empties it, and keeps its room.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.labels.clear();
    }

    pub fn page(&self, number: usize) -> Option<PageNo> {
        self.labels.get(number).map(|label| label.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = ParsedRecord<'_>> {
        self.labels.iter().scan(&self.bytes[..], |rest, &(page, lsn, length, flags)| {
            Some(ParsedRecord { page, lsn, bytes: rest.split_off(..usize::from(length))?, flags })
        })
    }
}

/// Where a record is stored. It is a word, whose last byte has the flags. The others have the record
/// itself if that fits, and otherwise `address:u32 length:u16`.
#[derive(Clone, Copy)]
pub struct Place(u64);

impl Place {
    /// The most that a record of this length takes of an arena. Up to an eighth of a chunk is left
    /// over when the next record does not fit.
    pub fn most_arena_bytes(length: usize) -> usize {
        if length <= MOST_INLINE_BYTES {
            0
        } else {
            length.next_multiple_of(WORD_BYTES) + length / 7
        }
    }

    pub fn store(
        arena: &Arena,
        fill: &mut Fill,
        ParsedRecord { bytes, mut flags, .. }: ParsedRecord,
    ) -> Place {
        let body = if bytes.len() <= MOST_INLINE_BYTES {
            flags |= IS_INLINE | (bytes.len() as u8) << INLINE_LENGTH_SHIFT;
            bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
        } else {
            u64::from(arena.store(fill, bytes)) | (bytes.len() as u64) << 32
        };
        Place(body | u64::from(flags) << 56)
    }

    pub fn from_word(word: u64) -> Place {
        Place(word)
    }

    pub fn to_word(self) -> u64 {
        self.0
    }

    pub fn is_base(self) -> bool {
        self.flags() & IS_BASE != 0
    }

    /// Hints that it will be looked at soon.
    pub fn prefetch(self, arena: &Arena) {
        if let Some((address, length)) = self.in_arena() {
            prefetch_memory(arena.words(address, length.div_ceil(WORD_BYTES).min(HINTED_WORDS)));
        }
    }

    /// Shows `look` the record. A base stays packed, since layers and the page cache take it so.
    pub fn with<T>(self, arena: &Arena, look: impl FnOnce(Record) -> T) -> T {
        let Some((address, length)) = self.in_arena() else {
            let length = usize::from(self.flags() >> INLINE_LENGTH_SHIFT);
            return self.show(&self.0.to_le_bytes()[..length], look);
        };
        arena.with_bytes(address, length, |stored| self.show(stored, look))
    }

    #[inline]
    fn show<T>(self, stored: &[u8], look: impl FnOnce(Record) -> T) -> T {
        match (self.flags() & IS_PACKED != 0, self.is_base()) {
            (false, _) => look(Record::Plain(stored)),
            (true, true) => look(Record::PackedBase(stored)),
            (true, false) => with_unpacked(stored, |plain| look(Record::Plain(plain)))
                .expect("it has never left memory"),
        }
    }

    fn flags(self) -> u8 {
        (self.0 >> 56) as u8
    }

    /// The record's address and length, unless it is inline.
    fn in_arena(self) -> Option<(Address, usize)> {
        (self.flags() & IS_INLINE == 0)
            .then_some((self.0 as Address, (self.0 >> 32) as u16 as usize))
    }
}
