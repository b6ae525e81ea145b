//! What direct I/O asks for: whole sectors of a file, read into memory that is aligned alike.

use std::io;
use std::ops::Range;

use bytes::Bytes;

/// What any disk accepts for the addresses, offsets and lengths of direct I/O.
pub const ALIGNMENT: usize = 4096;

/// The whole sectors of a file that hold a range, and a buffer for them.
pub struct AlignedBuffer {
    pub offset: u64,
    pub buffer: Vec<u8>,
    /// The part of `buffer` to fill.
    pub target: Range<usize>,
    /// The range, counted from `offset`.
    wanted: Range<usize>,
}

impl AlignedBuffer {
    pub fn around(range: Range<u64>, sector_bytes: usize) -> AlignedBuffer {
        let offset = range.start - range.start % sector_bytes as u64;
        let wanted = (range.start - offset) as usize..(range.end - offset) as usize;
        let (buffer, target) = aligned_buffer(wanted.end, sector_bytes);
        AlignedBuffer { offset, buffer, target, wanted }
    }

    /// The range, once `filled` bytes of the target have been read.
    pub fn into_wanted(self, filled: usize) -> io::Result<Bytes> {
        if filled < self.wanted.end {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file is cut short"));
        }
        Ok(Bytes::from(self.buffer).slice(self.target).slice(self.wanted))
    }
}

/// A buffer, and a part of it that suits direct I/O and is at least `bytes` long.
pub fn aligned_buffer(bytes: usize, alignment: usize) -> (Vec<u8>, Range<usize>) {
    let length = bytes.next_multiple_of(alignment);
    let buffer = vec![0; length + alignment];
    let start = buffer.as_ptr().addr().wrapping_neg() % alignment;
    (buffer, start..start + length)
}
