//! The answer to a read.
//!
//! ```text
//! slots = (flags:u8 page)*
//! page  = bytes{8192}, or a packed page if `flags` has `Pages::PACKED`
//! ```
//!
//! A server sends packed pages only in answer to a read that accepts them. They are unpacked when the
//! answer is decoded, so [`Pages`] always gives plain pages.

use bytes::{BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use tidewell_types::{Cursor, Generation, Malformed, PAGE_BYTES, SyntheticRedo, unpack_page};

use crate::wire::{Header, MAX_READ_PAGES, kind};

/// The answer to a read: for each page asked for, in order, a byte of flags and the page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pages {
    /// The generation of the attachment that answered.
    pub generation: Generation,
    /// As they are on the wire.
    pub(crate) slots: Bytes,
    /// The same slots with plain pages, if any page is packed.
    unpacked: Option<Bytes>,
}

impl Pages {
    /// The bytes of an answer's frame that precede its slots.
    pub const FRAME_START_BYTES: usize = Header::BYTES + size_of::<Generation>();
    /// The bytes that a plain page takes in an answer. A server sends no packed page that takes more.
    pub const SLOT_BYTES: usize = 1 + PAGE_BYTES;
    /// The flag of a page whose read had to wait for the object store.
    pub const WAITED_ON_STORE: u8 = 1;
    /// The flag of a page at a position that the answering server has not made durable.
    pub const NOT_DURABLE: u8 = 2;
    /// The flag of a page that is packed.
    pub const PACKED: u8 = 4;

    /// Checks that `slots` are whole, and unpacks the pages that are packed.
    pub fn new(generation: Generation, slots: Bytes) -> Result<Self, Malformed> {
        // Up to the first packed page, the flags are at these places.
        if slots.iter().step_by(Self::SLOT_BYTES).any(|flags| flags & Self::PACKED != 0) {
            return Ok(Pages { generation, unpacked: Some(unpack(&slots)?), slots });
        }
        if !slots.len().is_multiple_of(Self::SLOT_BYTES) {
            return Err(Malformed("an answer ends in the middle of a page"));
        }
        Ok(Pages { generation, slots, unpacked: None })
    }

    /// Makes `frame` the answer to request `id`, by filling in its first [`Pages::FRAME_START_BYTES`].
    /// The rest must be the slots. A server thus builds pages in the very buffer that it sends.
    pub fn finish_frame(id: u64, generation: Generation, frame: &mut [u8]) {
        let (header, body) = frame.split_at_mut(Header::BYTES);
        body[..size_of::<Generation>()].copy_from_slice(&generation.0.to_le_bytes());
        header.copy_from_slice(&Header::of(kind::PAGES, 0, id, body).encode());
    }

    /// Appends what precedes the slots in the answer to request `id`.
    pub(crate) fn put_frame_start(&self, id: u64, out: &mut BytesMut) {
        let generation = self.generation.0.to_le_bytes();
        let mut crc = Digest::new(CrcAlgorithm::Crc32Iscsi);
        crc.update(&generation);
        crc.update(&self.slots);
        let body_bytes = (generation.len() + self.slots.len()) as u32;
        let body_crc = crc.finalize() as u32;
        out.put_slice(&Header { body_bytes, kind: kind::PAGES, flags: 0, id, body_crc }.encode());
        out.put_slice(&generation);
    }

    /// The size of the whole frame that carries this answer.
    pub fn frame_bytes(&self) -> usize {
        Self::FRAME_START_BYTES + self.slots.len()
    }

    /// Whether every later owner will answer the same, even if this one has been replaced.
    pub fn is_durable(&self) -> bool {
        self.slots.first().is_none_or(|flags| flags & Self::NOT_DURABLE == 0)
    }

    /// Each page, and whether its read had to wait for the object store.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Bytes, bool)> + '_ {
        let slots = self.unpacked.as_ref().unwrap_or(&self.slots);
        slots
            .chunks_exact(Self::SLOT_BYTES)
            .map(|slot| (slots.slice_ref(&slot[1..]), slot[0] & Self::WAITED_ON_STORE != 0))
    }
}

fn unpack(slots: &[u8]) -> Result<Bytes, Malformed> {
    let mut plain = vec![0; count(slots)? * Pages::SLOT_BYTES];
    let mut fields = Cursor::new(slots);
    for [flags, page @ ..] in plain.as_chunks_mut::<{ Pages::SLOT_BYTES }>().0 {
        *flags = fields.u8()?;
        match *flags & Pages::PACKED {
            0 => page.copy_from_slice(fields.take(PAGE_BYTES)?),
            _ => unpack_page(&mut fields, &SyntheticRedo, page)?,
        }
    }
    Ok(plain.into())
}

/// A packed page can be a few bytes long, so the count is limited before any memory is taken for it.
fn count(slots: &[u8]) -> Result<usize, Malformed> {
    let mut fields = Cursor::new(slots);
    for count in 0..=MAX_READ_PAGES {
        let Ok(flags) = fields.u8() else { return Ok(count) };
        let bytes = if flags & Pages::PACKED == 0 { PAGE_BYTES } else { fields.u16()?.into() };
        fields.take(bytes)?;
    }
    Err(Malformed("an answer has more than 256 pages"))
}
