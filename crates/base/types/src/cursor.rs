//! Reads little-endian fields from bytes that nobody vouches for, without ever panicking.

/// Bytes that are not what their format says; the text names what was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

impl Malformed {
    /// The bytes may be sound, in a format that this program does not know. That is not damage.
    pub const LATER_FORMAT: Malformed =
        Malformed("it was written by a later version of Tidewell, and needs an upgrade to be read");
}

const TRUNCATED: Malformed = Malformed("it ends in the middle of a field");

/// The part of a byte string that has not been read yet.
#[derive(Clone, Copy, Debug)]
pub struct Cursor<'a>(&'a [u8]);

macro_rules! integers {
    ($($integer:ident),*) => {$(
        /// Reads one little-endian integer.
        #[inline]
        pub fn $integer(&mut self) -> Result<$integer, Malformed> {
            let (field, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
            self.0 = rest;
            Ok($integer::from_le_bytes(*field))
        }
    )*};
}

impl<'a> Cursor<'a> {
    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Cursor(bytes)
    }

    integers!(u8, u16, u32, u64, u128);

    /// Reads what [`put_varint`] wrote.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("a varint is longer than ten bytes"))
    }

    /// Reads the next `count` bytes.
    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        let (field, rest) = self.0.split_at_checked(count).ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(field)
    }

    /// What has not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Whether everything has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails if anything is left over.
    pub fn finish(self) -> Result<(), Malformed> {
        if self.is_empty() { Ok(()) } else { Err(Malformed("bytes follow its last field")) }
    }
}

/// Appends `value` as unsigned LEB128: seven bits a byte, lowest first.
#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
