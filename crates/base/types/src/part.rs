//! An entry that is too large for one append is sent in parts.
//!
//! Each part is encoded as an entry with the same position and time, and all its pages are above those
//! of the part before it. The digest runs through the parts as it does through entries.

use crate::Digest;

/// The most parts that one entry may have.
pub const MAX_PARTS: u16 = 512;

/// Where an append lies within an entry that is sent in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// How many parts come before it.
    pub number: u16,
    /// The digest that those parts lead to. For the first part, it is that of the log.
    pub after: Digest,
    /// Whether it completes the entry.
    pub is_last: bool,
}
