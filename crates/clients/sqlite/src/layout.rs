//! How a database lies in a tenant.
//!
//! The file is pages 1 and up, so that SQLite's numbers are the tenant's. Its length is not stored:
//! SQLite's own header gives it. Page 0 holds the *stamp*, which every commit rewrites.
//!
//! Commits are at multiples of 100. An entry between them changes only the stamp, so the marks alone
//! tell a reader whether the database has changed. A full tenant's fence changes no page at all, and so
//! leaves the stamp of the entry before it.

use std::ops::Range;

use tidewell_types::{Change, Cursor, Lsn, PAGE_BYTES, Page, PageNo};

pub const STAMP_PAGE: PageNo = PageNo(0);
pub const HEADER_PAGE: PageNo = PageNo(1);

const COMMIT_STRIDE: u64 = 100;
const STAMP_MAGIC: &[u8; 8] = b"TWSQLite";
const SQLITE_MAGIC: &[u8; 16] = b"SQLite format 3\0";

/// The position of the newest commit that there can be at or below `lsn`.
pub fn last_commit(lsn: Lsn) -> Lsn {
    Lsn(lsn.0 - lsn.0 % COMMIT_STRIDE)
}

/// At the end of the positions this does not rise, and the client refuses the entry.
pub fn next_commit(lsn: Lsn) -> Lsn {
    Lsn(last_commit(lsn).0.saturating_add(COMMIT_STRIDE))
}

/// The page that holds a byte of the file, and where in it.
pub fn locate(offset: u64) -> (PageNo, usize) {
    (PageNo(1 + offset / PAGE_BYTES as u64), (offset % PAGE_BYTES as u64) as usize)
}

/// The number of the last page of a file of this length, or 0 if it is empty.
pub fn last_page(file_bytes: u64) -> PageNo {
    PageNo(file_bytes.div_ceil(PAGE_BYTES as u64))
}

/// The change that erases `first` and every page above it.
pub fn drop_from<D>(first: PageNo) -> (PageNo, Change<D>) {
    (first, Change::Drop { last_page: PageNo(u64::MAX) })
}

/// The length of the file that starts with this page. SQLite's own pages may be of any size.
pub fn file_bytes(header: &Page) -> u64 {
    if !header.starts_with(SQLITE_MAGIC) {
        // Anything but zeros is shown to SQLite, which will say that it is not a database.
        return if *header == [0; PAGE_BYTES] { 0 } else { PAGE_BYTES as u64 };
    }
    let pages = u32::from_be_bytes([header[28], header[29], header[30], header[31]]);
    page_bytes(header) * u64::from(pages)
}

/// The size of SQLite's pages in the file that starts with this page, or 0 if that is no database.
pub fn page_bytes(header: &Page) -> u64 {
    // The size is big-endian with 1 for 65,536, which this reading of it covers too.
    let bytes = u32::from_le_bytes([0, header[16], header[17], 0]).min(1 << 16);
    if header.starts_with(SQLITE_MAGIC) { bytes.into() } else { 0 }
}

/// Where the header counts commits.
pub const CHANGE_COUNTER: Range<usize> = 24..28;

/// Where the header counts changes of the schema.
const SCHEMA_COOKIE: Range<usize> = 40..44;

pub fn schema_cookie(header: &[u8]) -> u32 {
    header.get(SCHEMA_COOKIE).and_then(|it| it.try_into().ok()).map_or(0, u32::from_be_bytes)
}

pub fn shift_schema_cookie(header: &mut [u8], by: u32) {
    if let Some(cookie) = header.get_mut(SCHEMA_COOKIE).and_then(|it| it.first_chunk_mut()) {
        *cookie = u32::from_be_bytes(*cookie).wrapping_add(by).to_be_bytes();
    }
}

/// Makes a zeroed `page` the first of a file of two, as far as SQLite looks when it takes a lock.
pub fn write_decoy_header(page: &mut [u8], cookie: u32) {
    let [_, low, high, _] = (page.len() as u32).to_le_bytes();
    let fields = [low, high, 1, 1, 0, 64, 32, 32, 0, 0, 0, 0, 0, 0, 0, 2];
    page.iter_mut().zip(SQLITE_MAGIC.iter().chain(&fields)).for_each(|(to, from)| *to = *from);
    shift_schema_cookie(page, cookie);
}

/// Where the header says that the database is in WAL mode.
pub const WAL_FLAGS: Range<usize> = 18..20;

/// Whether a file that starts with these bytes sends SQLite looking for a write-ahead log.
pub fn is_in_wal_mode(header: &[u8]) -> bool {
    header.starts_with(SQLITE_MAGIC) && header.get(WAL_FLAGS).is_some_and(|it| it.contains(&2))
}

/// Leaves out what every commit rewrites: the change counter, its copy, and SQLite's version.
pub fn is_same_but_for_counters(one: &Page, other: &Page) -> bool {
    [0..24, 28..92, 100..PAGE_BYTES].into_iter().all(|part| one[part.clone()] == other[part])
}

/// Who wrote an entry. Stored stamps can have further fields, which mean nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Drawn at random by each pen, so that no two of them ever write the same entry.
    pub pen: u64,
    pub lsn: Lsn,
}

impl Stamp {
    pub fn encode(self) -> Vec<u8> {
        [STAMP_MAGIC, [self.pen, self.lsn.0].map(u64::to_le_bytes).as_flattened()].concat()
    }

    pub fn decode(page: &[u8]) -> Option<Stamp> {
        let mut fields = Cursor::new(page.strip_prefix(STAMP_MAGIC)?);
        Some(Stamp { pen: fields.u64().ok()?, lsn: Lsn(fields.u64().ok()?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_stamp_with_further_fields_is_read() {
        let fields = [7, 301, 1_800_000_000_000, 600_000].map(u64::to_le_bytes);
        let page = [b"TWSQLite", fields.as_flattened()].concat();
        let stamp = Stamp { pen: 7, lsn: Lsn(301) };
        assert_eq!(Stamp::decode(&page), Some(stamp));
        assert!(page.starts_with(&stamp.encode()));
    }

    #[test]
    fn the_header_gives_the_length_for_every_page_size() {
        let mut header = [0; PAGE_BYTES];
        assert_eq!(file_bytes(&header), 0);
        header[..16].copy_from_slice(SQLITE_MAGIC);
        header[31] = 3;
        for (field, page_bytes) in [(512_u16, 512), (8192, 8192), (1, 65_536)] {
            header[16..18].copy_from_slice(&field.to_be_bytes());
            assert_eq!(file_bytes(&header), 3 * page_bytes);
        }
    }
}
