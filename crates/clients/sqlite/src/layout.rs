//! How a database lies in a tenant.
//!
//! The file is pages 1 and up, so that SQLite's numbers are the tenant's. Its length is not stored:
//! SQLite's own header gives it. Page 0 holds the *stamp*, which every entry rewrites.
//!
//! Commits are at multiples of 100. The entries between them only take, renew or give up the write
//! lock. So the marks alone tell a reader whether the database has changed.

use std::ops::Range;
use std::time::Duration;

use tidewell_types::{Cursor, Lsn, PAGE_BYTES, Page, PageNo};

pub const STAMP_PAGE: PageNo = PageNo(0);
pub const HEADER_PAGE: PageNo = PageNo(1);
/// How long a lock outlives its last renewal.
pub const LEASE: Duration = Duration::from_secs(5);
/// No stamp adds more than this to the lease, whatever it says.
const MOST_GRACE: Duration = Duration::from_secs(600);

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

/// The length of the file that starts with this page. SQLite's own pages may be of any size.
pub fn file_bytes(header: &Page) -> u64 {
    if !header.starts_with(SQLITE_MAGIC) {
        // Anything but zeros is shown to SQLite, which will say that it is not a database.
        return if *header == [0; PAGE_BYTES] { 0 } else { PAGE_BYTES as u64 };
    }
    // The size is big-endian with 1 for 65,536, which this reading of it covers too.
    let page_bytes = u32::from_le_bytes([0, header[16], header[17], 0]);
    let pages = u32::from_be_bytes([header[28], header[29], header[30], header[31]]);
    u64::from(page_bytes) * u64::from(pages)
}

/// Where the header says that the database is in WAL mode.
pub const WAL_FLAGS: Range<usize> = 18..20;

/// Whether a file that starts with these bytes sends SQLite looking for a write-ahead log.
pub fn is_in_wal_mode(header: &[u8]) -> bool {
    header.starts_with(SQLITE_MAGIC) && header.get(WAL_FLAGS).is_some_and(|it| it.contains(&2))
}

/// Where the header has the number that SQLite raises with each change of the schema.
const SCHEMA_COOKIE_OFFSET: u64 = 40;

/// Adds `shift` to the schema cookie, if it is among these bytes from `offset` in the file.
pub fn shift_schema_cookie(bytes: &mut [u8], offset: u64, shift: u32) {
    let Some(at) = SCHEMA_COOKIE_OFFSET.checked_sub(offset) else { return };
    if let Some(cookie) = bytes.get_mut(at as usize..).and_then(|it| it.first_chunk_mut()) {
        *cookie = u32::from_be_bytes(*cookie).wrapping_add(shift).to_be_bytes();
    }
}

/// Leaves out what every commit rewrites: the change counter, its copy, and SQLite's version.
pub fn is_same_but_for_counters(one: &Page, other: &Page) -> bool {
    [0..24, 28..92, 100..PAGE_BYTES].into_iter().all(|part| one[part.clone()] == other[part])
}

/// Who wrote an entry, and whether they kept the write lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Drawn at random by each pen, so that no two of them ever write the same entry.
    pub pen: u64,
    pub lsn: Lsn,
    /// When the lock was taken or renewed, or 0 if it is free.
    pub locked_at_unix_ms: u64,
    /// Added to the lease before a large entry, since no renewal can pass that on its way.
    pub grace_ms: u64,
}

impl Stamp {
    /// Earlier builds write only the first three fields, so the grace says which position it is for.
    pub fn encode(self) -> Vec<u8> {
        let fields = [self.pen, self.lsn.0, self.locked_at_unix_ms, self.grace_ms, self.lsn.0];
        [STAMP_MAGIC, fields.map(u64::to_le_bytes).as_flattened()].concat()
    }

    pub fn decode(page: &[u8]) -> Option<Stamp> {
        let mut fields = Cursor::new(page.strip_prefix(STAMP_MAGIC)?);
        let mut field = || fields.u64().ok();
        let (pen, lsn, locked_at_unix_ms) = (field()?, field()?, field()?);
        let (grace_ms, grace_lsn) = (field()?, field()?);
        let grace_ms = if grace_lsn == lsn { grace_ms } else { 0 };
        Some(Stamp { pen, lsn: Lsn(lsn), locked_at_unix_ms, grace_ms })
    }

    /// A lock from the future counts no more than an old one, or a wrong clock could lock for ever.
    pub fn is_locked(self, now_unix_ms: u64) -> bool {
        let age = Duration::from_millis(now_unix_ms.abs_diff(self.locked_at_unix_ms));
        let grace_ms = if now_unix_ms > self.locked_at_unix_ms { self.grace_ms } else { 0 };
        self.locked_at_unix_ms != 0 && age < LEASE + Duration::from_millis(grace_ms).min(MOST_GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_holds_only_near_its_own_time() {
        let stamp = Stamp { pen: 7, lsn: Lsn(101), locked_at_unix_ms: 60_000, grace_ms: 0 };
        assert_eq!(Stamp::decode(&stamp.encode()), Some(stamp));
        let held = [55_000, 55_001, 64_999, 65_000].map(|now| stamp.is_locked(now));
        assert_eq!(held, [false, true, true, false]);
    }

    #[test]
    fn grace_lengthens_a_lock_only_forwards_and_only_so_far() {
        let stamp = Stamp { pen: 7, lsn: Lsn(101), locked_at_unix_ms: 60_000, grace_ms: 9000 };
        assert_eq!(Stamp::decode(&stamp.encode()), Some(stamp));
        assert_eq!([55_000, 73_999, 74_000].map(|now| stamp.is_locked(now)), [false, true, false]);
        assert!(!Stamp { grace_ms: u64::MAX, ..stamp }.is_locked(665_000));
    }

    #[test]
    fn the_stamp_of_an_earlier_build_does_not_inherit_the_grace_that_it_leaves_in_the_page() {
        let killed = Stamp { pen: 7, lsn: Lsn(101), locked_at_unix_ms: 60_000, grace_ms: 9000 };
        let earlier = Stamp { pen: 8, lsn: Lsn(102), locked_at_unix_ms: 80_000, grace_ms: 0 };
        let mut page = killed.encode();
        page[..32].copy_from_slice(&earlier.encode()[..32]);
        assert_eq!(Stamp::decode(&page), Some(earlier));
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
