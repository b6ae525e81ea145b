//! A block: the unit that is read, checked, cached and decompressed.
//!
//! ```text
//! block   = version+
//! version = page_step:varint lsn_step:varint length:varint record{length}
//! ```
//!
//! Steps count from the version before, and from 0 at the start of a block. The position also
//! starts again from 0 whenever the page changes. The block's frame says whether its first
//! record is a packed base. No other record is ever packed.

use std::sync::Arc;

use tidewell_types::{Cursor, Lsn, Malformed, PageNo, Record, put_varint};

use crate::{LayerId, frame};

/// One record, with the page that it changes and its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version<'a> {
    /// The page.
    pub page: PageNo,
    /// The position.
    pub lsn: Lsn,
    /// The record.
    pub record: Record<'a>,
}

/// A block whose checksum has been checked, still compressed. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Block(Arc<[u8]>);

impl Block {
    /// Fails unless `frame` is what was written at `offset` in `layer`.
    pub fn check(layer: LayerId, offset: u64, frame: &[u8]) -> Result<Block, Malformed> {
        frame::check(layer, offset, frame).map(|()| Block(frame.into()))
    }

    /// From a copy of [`Block::frame`] that has never left memory.
    pub fn from_checked(frame: &[u8]) -> Block {
        Block(frame.into())
    }

    /// Its bytes as they are stored.
    pub fn frame(&self) -> &[u8] {
        &self.0
    }

    /// Its versions, decompressed into `scratch` if they have to be.
    pub fn versions<'a>(&'a self, scratch: &'a mut Vec<u8>) -> Result<Versions<'a>, Malformed> {
        let fields = Cursor::new(frame::open(&self.0, scratch)?);
        Ok(Versions { fields, page: 0, lsn: 0, is_next_packed: frame::has_packed_base(&self.0) })
    }
}

/// The versions of one block, in order.
#[derive(Debug)]
pub struct Versions<'a> {
    fields: Cursor<'a>,
    page: u64,
    lsn: u64,
    is_next_packed: bool,
}

impl<'a> Versions<'a> {
    /// The next version, or `None` at the end of the block.
    #[inline]
    pub fn try_next(&mut self) -> Result<Option<Version<'a>>, Malformed> {
        const OVERFLOW: Malformed = Malformed("a page number or a position overflows");
        if self.fields.is_empty() {
            return Ok(None);
        }
        let page_step = self.fields.varint()?;
        if page_step != 0 {
            self.page = self.page.checked_add(page_step).ok_or(OVERFLOW)?;
            self.lsn = 0;
        }
        self.lsn = self.lsn.checked_add(self.fields.varint()?).ok_or(OVERFLOW)?;
        let length = self.fields.varint()? as usize;
        let record = match (self.fields.take(length)?, std::mem::take(&mut self.is_next_packed)) {
            (packed, true) => Record::PackedBase(packed),
            (plain, false) => Record::Plain(plain),
        };
        Ok(Some(Version { page: PageNo(self.page), lsn: Lsn(self.lsn), record }))
    }
}

/// Appends `version` to a block whose last version, if it has one, was at `previous`.
#[inline]
pub(crate) fn put_version(block: &mut Vec<u8>, previous: Option<(PageNo, Lsn)>, version: Version) {
    let (page, lsn) = previous.unwrap_or_default();
    put_varint(block, version.page.0 - page.0);
    put_varint(block, version.lsn.0 - if version.page == page { lsn.0 } else { 0 });
    put_varint(block, version.record.stored().len() as u64);
    block.extend_from_slice(version.record.stored());
}
