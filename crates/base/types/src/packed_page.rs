//! A page in the form that the page cache has it: a packed base, and the records above that base.
//! A server sends this form to clients that ask for it, so that answering a read is only a copy.
//!
//! ```text
//! packed_page = length:u16 base record*        length counts what follows it
//! base        = length:u16 packed{length}      see the module `packing`
//! record      = length:u16 bytes{length}
//! ```
//!
//! A packed page is never longer than the page itself, so it is built in the page's own buffer.

use crate::{Cursor, Malformed, Page, Record, Redo};

const LENGTH_BYTES: usize = size_of::<u16>();
const BASE_START: usize = 2 * LENGTH_BYTES;

/// The packed page would be longer than the page itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLong;

/// Builds a packed page at the start of a page's buffer. The first record must be a packed base.
pub struct PackedPageWriter<'a> {
    buffer: &'a mut Page,
    end: usize,
}

impl<'a> PackedPageWriter<'a> {
    /// Starts an empty one.
    pub fn new(buffer: &'a mut Page) -> Self {
        PackedPageWriter { buffer, end: LENGTH_BYTES }
    }

    /// Writes a packed page that has only a base. If that is too long, `buffer` is left as it was.
    pub fn write_base(packed_base: &[u8], buffer: &'a mut Page) -> Result<(), TooLong> {
        if BASE_START + packed_base.len() > buffer.len() {
            return Err(TooLong);
        }
        let mut writer = PackedPageWriter::new(buffer);
        writer.push(Record::PackedBase(packed_base)).map(|()| writer.finish())
    }

    /// Adds the page's next record. A packed base replaces everything before it.
    #[inline]
    pub fn push(&mut self, record: Record) -> Result<(), TooLong> {
        if let Record::PackedBase(_) = record {
            self.end = LENGTH_BYTES;
        }
        let record = record.stored();
        let room = self.buffer.get_mut(self.end..self.end + LENGTH_BYTES + record.len());
        let (length, bytes) = room.and_then(<[u8]>::split_first_chunk_mut).ok_or(TooLong)?;
        *length = (record.len() as u16).to_le_bytes();
        bytes.copy_from_slice(record);
        self.end += LENGTH_BYTES + record.len();
        Ok(())
    }

    /// The buffer, for a caller that gives the packed page up and builds the page there.
    pub fn buffer(&mut self) -> &mut Page {
        self.buffer
    }

    /// Builds the page from what has been added, which must include a base.
    pub fn unpack(&mut self, redo: &dyn Redo, out: &mut Page) -> Result<(), Malformed> {
        self.finish();
        unpack_page(&mut Cursor::new(self.buffer), redo, out)
    }

    /// Writes the packed page's length.
    pub fn finish(&mut self) {
        let length = (self.end - LENGTH_BYTES) as u16;
        self.buffer[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }
}

/// The size of the packed page that `buffer` starts with.
pub fn packed_page_bytes(buffer: &Page) -> usize {
    LENGTH_BYTES + usize::from(u16::from_le_bytes([buffer[0], buffer[1]]))
}

/// Takes a packed page from `fields`, and writes the page to `out`.
pub fn unpack_page(fields: &mut Cursor, redo: &dyn Redo, out: &mut Page) -> Result<(), Malformed> {
    let mut records = Cursor::new(take_with_length(fields)?);
    let apply = |record: &[u8], out: &mut Page| {
        redo.apply(record, out).map_err(|invalid| Malformed(invalid.0))
    };
    Record::PackedBase(take_with_length(&mut records)?).with_plain(|base| {
        if !redo.is_base(base) {
            return Err(Malformed("a packed page does not start with a base"));
        }
        apply(base, out)
    })??;
    while !records.rest().is_empty() {
        apply(take_with_length(&mut records)?, out)?;
    }
    Ok(())
}

fn take_with_length<'a>(fields: &mut Cursor<'a>) -> Result<&'a [u8], Malformed> {
    let length = fields.u16()?;
    fields.take(length.into())
}
