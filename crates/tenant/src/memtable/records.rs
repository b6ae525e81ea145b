//! The bytes of a memtable's records, in its arena, with the long ones compressed.
//!
//! Images are a few of a log's records and most of its bytes. Whatever the log does not take, the
//! cache gets.

use tidewell_memory::prefetch_memory;
use tidewell_types::{Lsn, PACKABLE_BYTES, PageNo, Record, pack, with_unpacked};

use super::arena::{Address, Arena, Fill, WORD_BYTES};
use crate::sync::AtomicU64;

/// The processor fetches the rest of a long record by itself.
const HINTED_WORDS: usize = 32;
const IS_BASE: u8 = 1;
const IS_PACKED: u8 = 2;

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

    pub fn is_empty(&self) -> bool {
        self.labels.is_empty()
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

/// Where a record is stored. It fits a word.
#[derive(Clone, Copy)]
pub struct Place {
    address: Address,
    length: u16,
    flags: u8,
}

impl Place {
    pub fn store(
        arena: &Arena,
        fill: &mut Fill,
        ParsedRecord { bytes, flags, .. }: ParsedRecord,
    ) -> Place {
        Place { address: arena.store(fill, bytes), length: bytes.len() as u16, flags }
    }

    pub fn from_word(word: u64) -> Place {
        Place { address: word as Address, length: (word >> 32) as u16, flags: (word >> 48) as u8 }
    }

    pub fn to_word(self) -> u64 {
        u64::from(self.address) | u64::from(self.length) << 32 | u64::from(self.flags) << 48
    }

    pub fn is_base(self) -> bool {
        self.flags & IS_BASE != 0
    }

    /// Hints that it will be looked at soon.
    pub fn prefetch(self, arena: &Arena) {
        let words = self.words(arena);
        prefetch_memory(&words[..words.len().min(HINTED_WORDS)]);
    }

    /// Shows `look` the record. A base stays packed, since layers and the page cache take it so.
    pub fn with<T>(self, arena: &Arena, look: impl FnOnce(Record) -> T) -> T {
        arena.with_bytes(self.address, self.length.into(), |stored| {
            match (self.flags & IS_PACKED != 0, self.is_base()) {
                (false, _) => look(Record::Plain(stored)),
                (true, true) => look(Record::PackedBase(stored)),
                (true, false) => with_unpacked(stored, |plain| look(Record::Plain(plain)))
                    .expect("it has never left memory"),
            }
        })
    }

    fn words(self, arena: &Arena) -> &[AtomicU64] {
        arena.words(self.address, usize::from(self.length).div_ceil(WORD_BYTES))
    }
}
