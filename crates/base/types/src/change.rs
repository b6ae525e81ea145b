//! The synthetic changes, their encoding as records, and their redo.

use bytes::Bytes;

use crate::{Cursor, InvalidRecord, PAGE_BYTES, Page, PageNo, Redo};

/// The byte that precedes the page in the record of an image.
pub const IMAGE_KIND: u8 = 0;

const PATCH: u8 = 1;
const ADD: u8 = 2;
const SHIFT: u8 = 3;
const DROP: u8 = 4;

/// One change to one page, or the drop of several. `D` holds its data: owned by default, or a borrowed `&[u8]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change<D = Bytes> {
    /// Replaces the page.
    Image {
        /// Exactly 8,192 bytes.
        data: D,
    },
    /// Overwrites part of the page.
    Patch {
        /// The first byte to overwrite.
        offset: u16,
        /// The new bytes.
        data: D,
    },
    /// Adds, wrapping, to a little-endian `u64` in the page.
    Add {
        /// The number's first byte, at any alignment.
        offset: u16,
        /// What to add.
        value: u64,
    },
    /// Inserts bytes; what moves past the end of the page is lost.
    Shift {
        /// Where to insert.
        offset: u16,
        /// The new bytes.
        data: D,
    },
    /// Sets the page, and every later one up to `last_page`, to zeros. It is no record of one page, so
    /// no [`Redo`] applies it: the server stores zeros for each page that it affects.
    Drop {
        /// The last page to drop, which must not be below the first.
        last_page: PageNo,
    },
}

impl<D: AsRef<[u8]>> Change<D> {
    /// The last page that it affects as a change to `page`. Fails unless it is valid there.
    pub fn check_at(&self, page: PageNo) -> Result<PageNo, InvalidRecord> {
        match *self {
            Change::Drop { last_page } if last_page < page => {
                Err(InvalidRecord("a drop's last page must not be below its first"))
            }
            Change::Drop { last_page } => Ok(last_page),
            _ => self.check().map(|()| page),
        }
    }

    /// Fails unless the change fits its page.
    pub fn check(&self) -> Result<(), InvalidRecord> {
        let end = match self {
            Change::Image { data } if data.as_ref().len() == PAGE_BYTES => PAGE_BYTES,
            Change::Image { .. } => return Err(InvalidRecord("an image must be 8192 bytes long")),
            Change::Patch { offset, data } | Change::Shift { offset, data } => {
                usize::from(*offset) + data.as_ref().len()
            }
            Change::Add { offset, .. } => usize::from(*offset) + size_of::<u64>(),
            Change::Drop { .. } => 0,
        };
        if end > PAGE_BYTES {
            return Err(InvalidRecord("it passes the end of its 8192-byte page"));
        }
        Ok(())
    }

    /// The same change, with its data borrowed.
    pub fn as_borrowed(&self) -> Change<&[u8]> {
        match *self {
            Change::Image { ref data } => Change::Image { data: data.as_ref() },
            Change::Patch { offset, ref data } => Change::Patch { offset, data: data.as_ref() },
            Change::Add { offset, value } => Change::Add { offset, value },
            Change::Shift { offset, ref data } => Change::Shift { offset, data: data.as_ref() },
            Change::Drop { last_page } => Change::Drop { last_page },
        }
    }

    /// The size of the change's record.
    pub fn encoded_bytes(&self) -> usize {
        match self {
            Change::Image { data } => 1 + data.as_ref().len(),
            Change::Patch { data, .. } | Change::Shift { data, .. } => 3 + data.as_ref().len(),
            Change::Add { .. } => 3 + size_of::<u64>(),
            Change::Drop { .. } => 1 + size_of::<u64>(),
        }
    }

    /// Appends the change's record to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut put = |kind, offset: Option<&u16>, payload: &[u8]| {
            out.push(kind);
            out.extend(offset.into_iter().flat_map(|offset| offset.to_le_bytes()));
            out.extend_from_slice(payload);
        };
        match self {
            Change::Image { data } => put(IMAGE_KIND, None, data.as_ref()),
            Change::Patch { offset, data } => put(PATCH, Some(offset), data.as_ref()),
            Change::Add { offset, value } => put(ADD, Some(offset), &value.to_le_bytes()),
            Change::Shift { offset, data } => put(SHIFT, Some(offset), data.as_ref()),
            Change::Drop { last_page } => put(DROP, None, &last_page.0.to_le_bytes()),
        }
    }
}

impl<'a> Change<&'a [u8]> {
    /// The last page of the drop that `record` encodes, if it is one.
    #[inline]
    pub fn dropped_through(record: &[u8]) -> Option<PageNo> {
        let last_page = record.strip_prefix(&[DROP])?.try_into().ok()?;
        Some(PageNo(u64::from_le_bytes(last_page)))
    }

    /// Reads the record of any change but a drop, and checks that it fits its page.
    #[inline]
    pub fn decode(record: &'a [u8]) -> Result<Self, InvalidRecord> {
        let short = |_| InvalidRecord("its record is too short");
        let mut fields = Cursor::new(record);
        let change = match fields.u8().map_err(short)? {
            IMAGE_KIND => Change::Image { data: fields.rest() },
            PATCH => Change::Patch { offset: fields.u16().map_err(short)?, data: fields.rest() },
            SHIFT => Change::Shift { offset: fields.u16().map_err(short)?, data: fields.rest() },
            ADD => {
                let (offset, value) = (fields.u16().map_err(short)?, fields.u64().map_err(short)?);
                fields.finish().map_err(|_| InvalidRecord("its record is too long"))?;
                Change::Add { offset, value }
            }
            DROP => {
                return Err(InvalidRecord(
                    "a drop has only its last page, and lies only in the log",
                ));
            }
            _ => return Err(InvalidRecord("its kind is unknown")),
        };
        change.check()?;
        Ok(change)
    }
}

/// The redo of [`Change`] records.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyntheticRedo;

impl Redo for SyntheticRedo {
    fn check(&self, record: &[u8]) -> Result<(), InvalidRecord> {
        Change::decode(record).map(drop)
    }

    fn is_base(&self, record: &[u8]) -> bool {
        record.first() == Some(&IMAGE_KIND)
    }

    fn apply(&self, record: &[u8], page: &mut Page) -> Result<(), InvalidRecord> {
        match Change::decode(record)? {
            Change::Image { data } => page.copy_from_slice(data),
            Change::Drop { .. } => unreachable!("decode refuses a drop"),
            Change::Patch { offset, data } => {
                page[offset.into()..][..data.len()].copy_from_slice(data);
            }
            Change::Add { offset, value } => {
                let field = page[offset.into()..].first_chunk_mut().expect("decode checked it");
                *field = u64::from_le_bytes(*field).wrapping_add(value).to_le_bytes();
            }
            Change::Shift { offset, data } => {
                let tail = &mut page[offset.into()..];
                tail.copy_within(..tail.len() - data.len(), data.len());
                tail[..data.len()].copy_from_slice(data);
            }
        }
        Ok(())
    }

    fn base_of(&self, page: &Page) -> Vec<u8> {
        let mut record = Vec::with_capacity(1 + PAGE_BYTES);
        Change::Image { data: page }.encode(&mut record);
        record
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(change: Change<&[u8]>, page: &mut Page) -> Result<(), InvalidRecord> {
        let mut record = Vec::new();
        change.encode(&mut record);
        assert_eq!(record.len(), change.encoded_bytes());
        SyntheticRedo.apply(&record, page)
    }

    #[test]
    fn changes_reach_the_last_byte_of_a_page() {
        let mut page = [0; PAGE_BYTES];
        apply(Change::Patch { offset: 8184, data: &[0xff; 8] }, &mut page).unwrap();
        apply(Change::Add { offset: 8184, value: 0x0403 }, &mut page).unwrap();
        assert_eq!(page[8184..], [2, 4, 0, 0, 0, 0, 0, 0]);
        apply(Change::Shift { offset: 8183, data: &[9; 7] }, &mut page).unwrap();
        assert_eq!(page[8182..], [0, 9, 9, 9, 9, 9, 9, 9, 0, 2]);
    }

    #[test]
    fn a_change_that_does_not_fit_leaves_the_page_alone() {
        let mut page = [7; PAGE_BYTES];
        for change in [
            Change::Image { data: &[0; 8191][..] },
            Change::Patch { offset: 8191, data: &[0; 2] },
            Change::Add { offset: 8185, value: 1 },
            Change::Shift { offset: 8193, data: &[] },
        ] {
            assert!(apply(change, &mut page).is_err());
        }
        assert_eq!(page, [7; PAGE_BYTES]);
    }

    proptest::proptest! {
        #[test]
        fn check_accepts_exactly_what_apply_can_apply(kind in 0..5u8, body: Vec<u8>) {
            let record = [&[kind], &body[..]].concat();
            let applied = SyntheticRedo.apply(&record, &mut [0; PAGE_BYTES]);
            assert_eq!(SyntheticRedo.check(&record), applied);
        }
    }
}
