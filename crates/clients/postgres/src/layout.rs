//! How a data directory lies in a tenant. This is a stored format: see `docs/formats.md`.
//!
//! Page 0 is the header, and the pages after it are the inode table. A block's page number follows
//! from its inode's number, so there is no allocator and no block map.

use std::ops::{Range, RangeInclusive};

use tidewell_types::{Change, ClusterId, Cursor, Incarnation, Malformed, PAGE_BYTES, PageNo};

/// An inode's number. A stored one is never used twice.
pub type Ino = u64;
/// A change to the header or the inode table, or a drop.
pub type MetadataChange = (PageNo, Change<Vec<u8>>);

pub const HEADER_PAGE: PageNo = PageNo(0);
pub const ROOT: Ino = 1;
/// The parent of the root, and of an inode that has been unlinked.
pub const NO_PARENT: Ino = 0;
/// Stored inodes have numbers below this.
pub const INODE_LIMIT: Ino = 1 << 36;
pub const BLOCK_BYTES: u64 = PAGE_BYTES as u64;
pub const MAX_FILE_BYTES: u64 = BLOCK_BYTES << 24;
/// The size of a record in the inode table.
const SLOT_BYTES: usize = 256;
pub const MAX_SLOTS: u64 = 1 << 24;
pub const MAX_NAME_BYTES: usize = 200;

const MAGIC: &[u8; 8] = b"TWPGData";
const VERSION: u32 = 1;
const PRIMARY_OFFSET: usize = 12;
const COUNTERS_OFFSET: usize = 28;
/// Precedes a label's cluster. It is no byte of UTF-8, so the text of an earlier label cannot leave it.
const CLUSTER_TAG: u8 = 0xFF;
const SLOTS_PER_PAGE: u64 = (PAGE_BYTES / SLOT_BYTES) as u64;
/// Zone Z, counted from 1, holds a file's blocks below 2^bits that no earlier zone holds. Most of
/// PostgreSQL's files are tiny, and the first zones keep their page numbers close together.
const ZONE_BITS: [u32; 3] = [2, 5, 24];

/// The page that holds a block of a file.
pub fn page_of(ino: Ino, block: u64) -> PageNo {
    let zone = ZONE_BITS.iter().take_while(|&&bits| block >> bits != 0).count();
    PageNo((zone as u64 + 1) << 60 | ino << ZONE_BITS[zone] | block)
}

/// The ranges of pages that hold these blocks, and no other file's.
pub fn pages_of(ino: Ino, blocks: Range<u64>) -> impl Iterator<Item = RangeInclusive<PageNo>> {
    let mut start = blocks.start;
    ZONE_BITS.into_iter().filter_map(move |bits| {
        let end = blocks.end.min(1 << bits);
        (start < end)
            .then(|| page_of(ino, std::mem::replace(&mut start, end))..=page_of(ino, end - 1))
    })
}

/// What a database needs from the machine that opens it, and where it last ran.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// PostgreSQL's major version, which is not 0.
    pub major_version: u32,
    /// The library whose order the indexes of text are in, such as `glibc 2.36`.
    pub collation: String,
    /// The tenant in which the database last ran. A branch finds its parent's name here.
    pub tenant: String,
    /// That tenant's incarnation. A restored tenant finds an earlier one here.
    pub incarnation: Incarnation,
    /// That tenant's cluster, without which a name and an incarnation mean nothing. The first
    /// versions did not store it.
    pub cluster: Option<ClusterId>,
}

/// Page 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The number of the next stored inode.
    pub next_ino: Ino,
    /// The length of the inode table.
    pub slots: u64,
    /// `None` until the data directory is complete.
    pub label: Option<Label>,
}

impl Header {
    /// Returns `None` if the page is not the header of such a file system at all.
    pub fn decode(page: &[u8]) -> Result<Option<Header>, Malformed> {
        let Some(fields) = page.strip_prefix(MAGIC) else { return Ok(None) };
        let mut fields = Cursor::new(fields);
        if fields.u32()? != VERSION {
            return Err(Malformed::LATER_FORMAT);
        }
        let (_primary, next_ino, slots) = (fields.u128()?, fields.u64()?, fields.u64()?);
        if next_ino > INODE_LIMIT || slots > MAX_SLOTS {
            return Err(Malformed("its header counts too many inodes"));
        }
        let text = |fields: &mut Cursor| {
            let text = String::from_utf8(short_bytes(fields)?.to_vec());
            text.map_err(|_| Malformed("its label is not UTF-8"))
        };
        let label = match fields.u32()? {
            0 => None,
            major_version => Some(Label {
                major_version,
                incarnation: Incarnation(fields.u64()?),
                tenant: text(&mut fields)?,
                collation: text(&mut fields)?,
                cluster: match fields.u8() {
                    Ok(CLUSTER_TAG) => Some(ClusterId(fields.u128()?)),
                    _ => None,
                },
            }),
        };
        Ok(Some(Header { next_ino, slots, label }))
    }

    /// The change that stores the header, apart from the version and the primary.
    pub fn change(&self) -> MetadataChange {
        let mut data = [self.next_ino, self.slots].map(u64::to_le_bytes).concat();
        data.extend(self.label.as_ref().map_or(0, |label| label.major_version).to_le_bytes());
        if let Some(label) = &self.label {
            data.extend(label.incarnation.0.to_le_bytes());
            for text in [&label.tenant, &label.collation] {
                put_short_bytes(&mut data, &text.as_bytes()[..text.floor_char_boundary(255)]);
            }
            if let Some(ClusterId(cluster)) = label.cluster {
                data.push(CLUSTER_TAG);
                data.extend(cluster.to_le_bytes());
            }
        }
        patch(HEADER_PAGE, COUNTERS_OFFSET, data)
    }

    /// The pages of the inode table.
    pub fn table_pages(&self) -> impl Iterator<Item = PageNo> + use<> {
        (1..=self.slots.div_ceil(SLOTS_PER_PAGE)).map(PageNo)
    }

    /// The changes that make an empty tenant an empty file system.
    pub fn format() -> Vec<MetadataChange> {
        let root = Record { ino: ROOT, is_directory: true, mode: 0o700, ..Record::default() };
        vec![
            patch(HEADER_PAGE, 0, [&MAGIC[..], &VERSION.to_le_bytes()].concat()),
            Header { next_ino: ROOT + 1, slots: 1, label: None }.change(),
            root.change(0),
        ]
    }
}

/// The header's record of the last primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Primary {
    /// The [tenant](crate::lease::place_of) in which it ran.
    pub place: u64,
    /// A random number, which sets its fence apart from any other.
    pub name: u64,
}

impl Primary {
    /// The name of a primary that has stopped answering.
    pub const RELEASED: u64 = 0;

    pub fn decode(header_page: &[u8]) -> Result<Primary, Malformed> {
        let mut fields = Cursor::new(header_page);
        fields.take(PRIMARY_OFFSET)?;
        Ok(Primary { place: fields.u64()?, name: fields.u64()? })
    }

    pub fn change(self) -> MetadataChange {
        patch(HEADER_PAGE, PRIMARY_OFFSET, [self.place, self.name].map(u64::to_le_bytes).concat())
    }
}

/// One inode in the table. A directory's entries are the records that name it as their parent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// The inode's number.
    pub ino: Ino,
    /// Its directory, or 0.
    pub parent: Ino,
    /// Its length in bytes.
    pub size: u64,
    /// The blocks from this one on read as zeros, whatever their pages hold.
    pub valid_blocks: u64,
    /// The pages of the blocks from this one on hold zeros. Those from `valid_blocks` up to it are
    /// garbage.
    pub stored_blocks: u64,
    /// Its permission bits.
    pub mode: u16,
    /// Whether it is a directory or a regular file.
    pub is_directory: bool,
    /// Its name in its directory.
    pub name: Vec<u8>,
}

impl Record {
    /// The records in one page of the inode table, each with its slot.
    pub fn decode_page(
        header: &Header,
        PageNo(number): PageNo,
        page: &[u8],
    ) -> Result<Vec<(u64, Record)>, Malformed> {
        let slots = ((number - 1) * SLOTS_PER_PAGE..header.slots).zip(page.chunks(SLOT_BYTES));
        let decode = |(slot, bytes)| Ok(Record::decode(bytes)?.map(|record| (slot, record)));
        slots.map(decode).filter_map(Result::transpose).collect()
    }

    /// Returns `None` for a free slot.
    fn decode(slot: &[u8]) -> Result<Option<Record>, Malformed> {
        let mut fields = Cursor::new(slot);
        let ino = fields.u64()?;
        if ino == 0 {
            return Ok(None);
        }
        let record = Record {
            ino,
            parent: fields.u64()?,
            size: fields.u64()?,
            valid_blocks: fields.u32()?.into(),
            stored_blocks: fields.u32()?.into(),
            mode: fields.u16()?,
            is_directory: match fields.u8()? {
                0 => false,
                1 => true,
                _ => return Err(Malformed::LATER_FORMAT),
            },
            name: short_bytes(&mut fields)?.to_vec(),
        };
        if record.size > MAX_FILE_BYTES
            || record.stored_blocks > MAX_FILE_BYTES / BLOCK_BYTES
            || record.valid_blocks > record.stored_blocks
        {
            return Err(Malformed("a file has an impossible size"));
        }
        if record.parent != NO_PARENT && !is_valid_name(&record.name) {
            return Err(Malformed("a file has an impossible name"));
        }
        Ok(Some(record))
    }

    /// The change that stores it in a slot.
    pub fn change(&self, slot: u64) -> MetadataChange {
        let mut data = [self.ino, self.parent, self.size].map(u64::to_le_bytes).concat();
        data.extend((self.valid_blocks as u32).to_le_bytes());
        data.extend((self.stored_blocks as u32).to_le_bytes());
        data.extend(self.mode.to_le_bytes());
        data.push(self.is_directory.into());
        put_short_bytes(&mut data, &self.name);
        patch_slot(slot, data)
    }
}

pub fn free_slot(slot: u64) -> MetadataChange {
    patch_slot(slot, vec![0; size_of::<Ino>()])
}

pub fn is_valid_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..")
        && name.len() <= MAX_NAME_BYTES
        && !name.iter().any(|byte| matches!(byte, b'/' | 0))
}

fn patch_slot(slot: u64, data: Vec<u8>) -> MetadataChange {
    patch(PageNo(1 + slot / SLOTS_PER_PAGE), (slot % SLOTS_PER_PAGE) as usize * SLOT_BYTES, data)
}

fn patch(page: PageNo, offset: usize, data: Vec<u8>) -> MetadataChange {
    (page, Change::Patch { offset: offset as u16, data })
}

fn short_bytes<'a>(fields: &mut Cursor<'a>) -> Result<&'a [u8], Malformed> {
    let length = fields.u8()?;
    fields.take(length.into())
}

fn put_short_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(bytes.len() as u8);
    out.extend(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These bytes and numbers are stored, so this test must never be changed to pass.
    #[test]
    fn the_format_of_version_1_stays_as_it_is() {
        let pages = [0, 3, 4, 31, 32, (1 << 24) - 1].map(|block| page_of(5, block).0);
        let zones = [1 << 60, 2 << 60, 3 << 60];
        let expected = [(0, 20), (0, 23), (1, 164), (1, 191), (2, 0x500_0020), (2, 0x5ff_ffff)];
        assert_eq!(pages, expected.map(|(zone, page)| zones[zone] + page));

        let header = b"TWPGData\x01\0\0\0primary's  name!\x09\0\0\0\0\0\0\0\x21\0\0\0\0\0\0\0\
                       \x0f\0\0\0\x07\0\0\0\0\0\0\0\x04shop\x0aglibc 2.36";
        let (tenant, collation) = ("shop".into(), "glibc 2.36".into());
        let (incarnation, cluster) = (Incarnation(7), None);
        let label = Label { major_version: 15, collation, tenant, incarnation, cluster };
        let decoded = Header { next_ino: 9, slots: 33, label: Some(label) };
        assert_eq!(decoded.change(), patch(PageNo(0), 28, header[28..].to_vec()));
        assert_eq!(Vec::from_iter(decoded.table_pages()), [PageNo(1), PageNo(2)]);
        assert_eq!(Header::decode(header), Ok(Some(decoded.clone())));
        let over_longer_label = [&header[..], b"hecked", &[0; 16]].concat();
        assert_eq!(Header::decode(&over_longer_label), Ok(Some(decoded.clone())));

        let header = [&header[..], b"\xff\x05", &[0; 15]].concat();
        let label = decoded.label.map(|label| Label { cluster: Some(ClusterId(5)), ..label });
        let decoded = Header { label, ..decoded };
        assert_eq!(decoded.change(), patch(PageNo(0), 28, header[28..].to_vec()));
        assert_eq!(Header::decode(&header), Ok(Some(decoded)));

        let slot = b"\x08\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x01\0\0\0\x02\0\0\0\
                     \x80\x01\0\x0aPG_VERSION";
        let record = Record {
            ino: 8,
            parent: ROOT,
            size: 3,
            valid_blocks: 1,
            stored_blocks: 2,
            mode: 0o600,
            is_directory: false,
            name: b"PG_VERSION".into(),
        };
        assert_eq!(record.change(33), patch(PageNo(2), 256, slot.to_vec()));
        assert_eq!(Record::decode(slot), Ok(Some(record)));
    }

    #[test]
    fn a_later_version_is_not_taken_for_damage() {
        assert_eq!(Header::decode(b"TWPGData\x02\0\0\0"), Err(Malformed::LATER_FORMAT));
        assert_eq!(Header::decode(b"TWSQLite\x01\0\0\0"), Ok(None));
    }

    #[test]
    fn the_ranges_of_some_blocks_hold_exactly_their_pages() {
        for (start, end) in [(0, 0), (0, 1), (0, 4), (2, 40), (4, 32), (31, 33), (50, 60)] {
            let ranges = pages_of(INODE_LIMIT - 1, start..end);
            let pages = ranges.flat_map(|range| range.start().0..=range.end().0);
            assert!(pages.eq((start..end).map(|block| page_of(INODE_LIMIT - 1, block).0)));
        }
    }
}
