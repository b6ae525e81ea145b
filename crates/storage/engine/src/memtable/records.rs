//! The form in which a memtable stores records, with the long ones compressed.
//!
//! Images are a few of a log's records and most of its bytes. Whatever the log does not take, the
//! cache gets.

use std::cell::Cell;

use tidewell_types::{Lsn, PACKABLE_BYTES, PageNo, Record, pack, pack_quickly, with_unpacked};

/// Whether a record is a base, and whether it is packed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    Packed,
    PlainBase,
    PackedBase,
}

impl Kind {
    /// The kind in the two lowest bits.
    pub fn from_bits(bits: u16) -> Kind {
        [Kind::Plain, Kind::Packed, Kind::PlainBase, Kind::PackedBase][usize::from(bits % 4)]
    }

    pub fn is_base(self) -> bool {
        matches!(self, Kind::PlainBase | Kind::PackedBase)
    }
}

/// One version of a page.
#[derive(Clone, Copy)]
pub struct Slot<'a> {
    pub lsn: Lsn,
    pub(super) stored: &'a [u8],
    pub(super) kind: Kind,
}

impl Slot<'_> {
    pub fn is_base(self) -> bool {
        self.kind.is_base()
    }

    /// Shows `look` the record. A base stays packed, since layers and the page cache take it so.
    #[inline]
    pub fn with<T>(self, look: impl FnOnce(Record) -> T) -> T {
        match self.kind {
            Kind::Plain | Kind::PlainBase => look(Record::Plain(self.stored)),
            Kind::PackedBase => look(Record::PackedBase(self.stored)),
            Kind::Packed => with_unpacked(self.stored, |plain| look(Record::Plain(plain)))
                .expect("it has never left memory"),
        }
    }
}

/// Records that are being made ready, which needs no lock.
#[derive(Default)]
pub struct ParsedBatch {
    bytes: Vec<u8>,
    labels: Vec<Label>,
}

#[derive(Clone, Copy)]
pub(super) struct Label {
    pub page: PageNo,
    lsn: Lsn,
    offset: u32,
    length: u16,
    kind: Kind,
}

thread_local! {
    /// The thread's last batch, emptied. Its memory is still in the processor's cache, and a new buffer
    /// of its size would take the allocator's global lock.
    static SPARE: Cell<ParsedBatch> = Cell::default();
}

impl ParsedBatch {
    /// With room for this much encoded log.
    pub fn for_log(bytes: usize) -> ParsedBatch {
        let mut batch = SPARE.take();
        batch.bytes.reserve_exact(bytes);
        batch
    }

    /// Leaves its memory to the thread's next batch.
    pub fn recycle(mut self) {
        self.clear();
        SPARE.set(self);
    }

    /// The length of `record` must fit 16 bits, as it does in the log.
    #[inline]
    pub fn push(&mut self, page: PageNo, lsn: Lsn, record: &[u8], is_base: bool) {
        let (start, is_packed) = (self.bytes.len(), PACKABLE_BYTES.contains(&record.len()));
        if is_packed && is_base {
            pack(record, &mut self.bytes);
        } else if is_packed {
            // The flush will compress it with its block.
            pack_quickly(record, &mut self.bytes);
        } else {
            self.bytes.extend_from_slice(record);
        }
        let kind = Kind::from_bits(u16::from(is_base) << 1 | u16::from(is_packed));
        let (offset, length) = (start as u32, (self.bytes.len() - start) as u16);
        self.labels.push(Label { page, lsn, offset, length, kind });
    }

    pub fn len(&self) -> usize {
        self.labels.len()
    }

    /// Empties it, and keeps its room.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.labels.clear();
    }

    /// The page of each record.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.labels.iter().map(|label| label.page)
    }

    pub(super) fn labels(&self) -> &[Label] {
        &self.labels
    }

    #[inline]
    pub(super) fn slot(&self, &Label { lsn, offset, length, kind, .. }: &Label) -> Slot<'_> {
        Slot { lsn, stored: &self.bytes[offset as usize..][..length.into()], kind }
    }
}
