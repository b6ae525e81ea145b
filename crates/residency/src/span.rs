//! What direct I/O asks for: whole blocks of a file, read into memory that is aligned alike.

use std::io;
use std::ops::Range;

use bytes::Bytes;

/// What direct I/O requires of addresses, offsets and lengths.
pub const ALIGNMENT: usize = 4096;

/// The whole blocks of a file that hold a range, and a buffer for them.
pub struct Span {
    pub offset: u64,
    pub buffer: Vec<u8>,
    /// The part of `buffer` to fill.
    pub target: Range<usize>,
    /// The range, counted from `offset`.
    wanted: Range<usize>,
}

impl Span {
    pub fn around(range: Range<u64>) -> Span {
        let offset = range.start - range.start % ALIGNMENT as u64;
        let wanted = (range.start - offset) as usize..(range.end - offset) as usize;
        let (buffer, target) = aligned_buffer(wanted.end);
        Span { offset, buffer, target, wanted }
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
pub fn aligned_buffer(bytes: usize) -> (Vec<u8>, Range<usize>) {
    let length = bytes.next_multiple_of(ALIGNMENT);
    let buffer = vec![0; length + ALIGNMENT];
    let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
    (buffer, start..start + length)
}
