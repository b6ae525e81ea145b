//! Log entries and their one encoding, which is both sent on the wire and hashed into the digest.
//!
//! ```text
//! entry  = lsn:u64 count:u32 change{count}
//!        | lsn:u64 (2^31 + count):u32 unix_ms:u64 change{count}
//! change = page:u64 length:u16 record{length}
//! ```

use std::ops::Deref;

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::{Change, Cursor, Digest, Error, LATEST_UNIX_MS, Lsn, Malformed, Mark, PageNo};

/// A larger entry is hashed in pieces as it is read. Hashing 64 MiB in one step takes over 10 ms.
const HASHED_AT_ONCE_BYTES: usize = 64 << 10;

/// Set in the count of an entry that has a time.
const DATED: u32 = 1 << 31;

/// Changes that are applied in order and become visible together. The server dates the entry when it
/// ingests it, unless the writer does so with [`Entry::at`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry<D = Bytes> {
    /// The entry's position, above that of every entry before it.
    pub lsn: Lsn,
    /// One or more changes, each with its page.
    pub changes: Vec<(PageNo, Change<D>)>,
}

impl<D: AsRef<[u8]>> Entry<D> {
    /// The size of the entry's encoding.
    pub fn encoded_bytes(&self) -> usize {
        12 + self.changes.iter().map(|(_, change)| 10 + change.encoded_bytes()).sum::<usize>()
    }

    /// Appends the entry's encoding to `out`, or nothing if the entry is invalid.
    pub fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error> {
        self.encode_at(None, out)
    }

    /// Gives the entry a time, in milliseconds since 1970. The digest covers it.
    pub fn at(self, unix_ms: u64) -> DatedEntry<D> {
        DatedEntry { entry: self, unix_ms: Some(unix_ms) }
    }

    fn encode_at(&self, unix_ms: Option<u64>, out: &mut Vec<u8>) -> Result<(), Error> {
        for (page, change) in &self.changes {
            change.check_at(*page).map_err(|why| {
                Error::invalid(format!("the change to page {page} at {}: {why}", self.lsn))
            })?;
        }
        let changes = u32::try_from(self.changes.len()).unwrap_or(u32::MAX);
        EntryHeader { lsn: self.lsn, changes, unix_ms }.encode(out)?;
        self.changes.iter().for_each(|(page, change)| change.encode_in_entry(*page, out));
        Ok(())
    }
}

/// An entry with the time that its writer gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatedEntry<D = Bytes> {
    /// The entry.
    pub entry: Entry<D>,
    /// Milliseconds since 1970. With `None` the server dates the entry, as it does a plain one.
    pub unix_ms: Option<u64>,
}

/// What a writer takes: an [`Entry`] or a [`DatedEntry`].
pub trait LogEntry {
    /// The entry's position.
    fn lsn(&self) -> Lsn;
    /// The size of the entry's encoding.
    fn encoded_bytes(&self) -> usize;
    /// Appends the entry's encoding to `out`, or nothing if the entry is invalid.
    fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error>;
    /// Whether the entry is known to do nothing but drop pages, which even a full tenant accepts.
    fn has_only_drops(&self) -> bool {
        false
    }
}

impl<D: AsRef<[u8]>> LogEntry for Entry<D> {
    fn lsn(&self) -> Lsn {
        self.lsn
    }

    fn encoded_bytes(&self) -> usize {
        Entry::encoded_bytes(self)
    }

    fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error> {
        Entry::encode(self, out)
    }

    fn has_only_drops(&self) -> bool {
        self.changes.iter().all(|(_, change)| matches!(change, Change::Drop { .. }))
    }
}

impl<D: AsRef<[u8]>> LogEntry for DatedEntry<D> {
    fn lsn(&self) -> Lsn {
        self.entry.lsn
    }

    fn encoded_bytes(&self) -> usize {
        self.entry.encoded_bytes() + self.unix_ms.map_or(0, |_| size_of::<u64>())
    }

    fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error> {
        self.entry.encode_at(self.unix_ms, out)
    }

    fn has_only_drops(&self) -> bool {
        self.entry.has_only_drops()
    }
}

impl<P: Deref<Target: LogEntry>> LogEntry for P {
    fn lsn(&self) -> Lsn {
        (**self).lsn()
    }

    fn encoded_bytes(&self) -> usize {
        (**self).encoded_bytes()
    }

    fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error> {
        (**self).encode(out)
    }

    fn has_only_drops(&self) -> bool {
        (**self).has_only_drops()
    }
}

/// What precedes the changes in an entry's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryHeader {
    /// The entry's position.
    pub lsn: Lsn,
    /// How many changes follow.
    pub changes: u32,
    /// The time that its writer gave it.
    pub unix_ms: Option<u64>,
}

impl EntryHeader {
    /// Appends the header to `out`, or nothing if it is invalid.
    pub fn encode(self, out: &mut Vec<u8>) -> Result<(), Error> {
        self.check()?;
        out.extend_from_slice(&self.lsn.0.to_le_bytes());
        out.extend_from_slice(&(self.changes | self.unix_ms.map_or(0, |_| DATED)).to_le_bytes());
        out.extend(self.unix_ms.into_iter().flat_map(u64::to_le_bytes));
        Ok(())
    }

    /// Reads a header, and does not judge its values.
    #[inline]
    pub fn decode(fields: &mut Cursor<'_>) -> Result<EntryHeader, Malformed> {
        let lsn = Lsn(fields.u64()?);
        let count = fields.u32()?;
        let unix_ms = if count & DATED == 0 { None } else { Some(fields.u64()?) };
        Ok(EntryHeader { lsn, changes: count & !DATED, unix_ms })
    }

    #[inline]
    fn check(self) -> Result<(), Error> {
        let why = match self {
            EntryHeader { changes: 0, .. } => "must have at least one change",
            EntryHeader { changes: DATED.., .. } => "has too many changes",
            _ if self.unix_ms > Some(LATEST_UNIX_MS) => {
                "is dated after the year 9999; give its time in milliseconds since 1970"
            }
            _ => return Ok(()),
        };
        Err(Error::invalid(format!("entry {} {why}", self.lsn)))
    }
}

impl<D: AsRef<[u8]>> Change<D> {
    /// Appends what an entry's encoding has for this change to `page`. It must have been checked.
    pub fn encode_in_entry(&self, page: PageNo, out: &mut Vec<u8>) {
        out.extend_from_slice(&page.0.to_le_bytes());
        out.extend_from_slice(&(self.encoded_bytes() as u16).to_le_bytes());
        self.encode(out);
    }
}

/// One record of an encoded log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRecord<'a> {
    /// The position of its entry.
    pub lsn: Lsn,
    /// The page that it changes.
    pub page: PageNo,
    /// The record, which only a [`Redo`](crate::Redo) understands.
    pub record: &'a [u8],
}

impl<'a> LogRecord<'a> {
    /// The size of its change in the log.
    pub fn change_bytes(&self) -> usize {
        10 + self.record.len()
    }

    /// The record of the change at the offset `change` of `encoded`, in the entry that begins at
    /// the offset `entry`.
    pub fn at(encoded: &'a [u8], entry: usize, change: usize) -> Option<LogRecord<'a>> {
        let lsn = Lsn(Cursor::new(encoded.get(entry..)?).u64().ok()?);
        let mut fields = Cursor::new(encoded.get(change..)?);
        let (page, length) = (PageNo(fields.u64().ok()?), fields.u16().ok()?);
        Some(LogRecord { lsn, page, record: fields.take(length.into()).ok()? })
    }
}

/// Shows `visit` each record of the encoded entries that follow `previous`, and returns the mark
/// that they reach. Fails if they are malformed or their positions do not rise.
pub fn scan_log<'a>(
    previous: Mark,
    encoded: &'a [u8],
    mut visit: impl FnMut(LogRecord<'a>) -> Result<(), Error>,
) -> Result<Mark, Error> {
    let mut scanner = LogScanner::new(previous, encoded);
    while let Some(record) = scanner.try_next()? {
        visit(record)?;
    }
    Ok(scanner.mark())
}

/// Reads encoded entries one record at a time, so that its caller can pause inside an entry.
pub struct LogScanner<'a> {
    fields: Cursor<'a>,
    mark: Mark,
    /// The position of the current entry, and the log from its first unhashed byte on.
    entry: (Lsn, &'a [u8]),
    /// The hash of the current entry so far, if that entry is large.
    hasher: Option<Box<Xxh3>>,
    /// How many changes of the current entry have not been read.
    changes_left: u32,
    unix_ms: Option<u64>,
    extends_digest: bool,
}

/// A place between two records, from which a second pass over the same entries can begin.
#[derive(Clone, Copy)]
pub struct Bookmark {
    bytes_left: usize,
    mark: Mark,
    entry_lsn: Lsn,
    changes_left: u32,
    unix_ms: Option<u64>,
}

impl<'a> LogScanner<'a> {
    /// Starts at the first of the `encoded` entries, which follow `previous`.
    pub fn new(previous: Mark, encoded: &'a [u8]) -> Self {
        let (fields, entry) = (Cursor::new(encoded), (previous.lsn, encoded));
        LogScanner {
            fields,
            mark: previous,
            entry,
            hasher: None,
            changes_left: 0,
            unix_ms: None,
            extends_digest: true,
        }
    }

    /// The place before its next record.
    pub fn bookmark(&self) -> Bookmark {
        let LogScanner { mark, entry: (entry_lsn, _), changes_left, unix_ms, .. } = *self;
        Bookmark { bytes_left: self.bytes_left(), mark, entry_lsn, changes_left, unix_ms }
    }

    /// Goes on from a bookmark in the same `encoded` entries. It hashes nothing, so its marks keep the
    /// bookmark's digest.
    pub fn resume(bookmark: Bookmark, encoded: &'a [u8]) -> Self {
        let Bookmark { bytes_left, mark, entry_lsn, changes_left, unix_ms } = bookmark;
        let rest = &encoded[encoded.len() - bytes_left..];
        let scanner = LogScanner { extends_digest: false, ..LogScanner::new(mark, rest) };
        LogScanner { entry: (entry_lsn, rest), changes_left, unix_ms, ..scanner }
    }

    /// The next record, or `None` at the end. Fails if an entry is malformed or its position does
    /// not rise.
    #[inline(always)]
    pub fn try_next(&mut self) -> Result<Option<LogRecord<'a>>, Error> {
        let malformed = |why| Error::invalid(format!("an entry is malformed: {why}"));
        let LogScanner { fields, mark, entry, hasher, changes_left, unix_ms, extends_digest } =
            self;
        if *changes_left == 0 {
            if fields.is_empty() {
                return Ok(None);
            }
            let encoded = fields.rest();
            let header @ EntryHeader { lsn, .. } =
                EntryHeader::decode(fields).map_err(malformed)?;
            if lsn <= mark.lsn {
                return Err(Error::invalid(format!("entry {lsn} does not follow {}", mark.lsn)));
            }
            header.check()?;
            *entry = (lsn, encoded);
            *changes_left = header.changes;
            *unix_ms = header.unix_ms;
        }
        let (lsn, encoded) = *entry;
        let page = PageNo(fields.u64().map_err(malformed)?);
        let length = fields.u16().map_err(malformed)?;
        let record = fields.take(length.into()).map_err(malformed)?;
        *changes_left -= 1;
        let unhashed = &encoded[..encoded.len() - fields.rest().len()];
        if !*extends_digest {
            mark.lsn = lsn;
        } else if *changes_left == 0 {
            let digest = match hasher.take() {
                None => mark.digest.then(unhashed),
                Some(mut hasher) => {
                    hasher.update(unhashed);
                    Digest(hasher.digest())
                }
            };
            *mark = Mark { lsn, digest };
        } else if unhashed.len() >= HASHED_AT_ONCE_BYTES {
            hasher.get_or_insert_with(|| Box::new(Xxh3::with_seed(mark.digest.0))).update(unhashed);
            entry.1 = fields.rest();
        }
        Ok(Some(LogRecord { lsn, page, record }))
    }

    /// The time that the writer gave to the entry of the last record.
    #[inline]
    pub fn unix_ms(&self) -> Option<u64> {
        self.unix_ms
    }

    /// How many bytes have not been read.
    pub fn bytes_left(&self) -> usize {
        self.fields.rest().len()
    }

    /// The mark after the last entry that has been read in full.
    pub fn mark(&self) -> Mark {
        self.mark
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(lsn: u64, value: u64) -> Vec<u8> {
        let changes = vec![(PageNo(7), Change::<Bytes>::Add { offset: 0, value })];
        let mut encoded = Vec::new();
        let entry = Entry { lsn: Lsn(lsn), changes };
        entry.encode(&mut encoded).unwrap();
        assert_eq!(encoded.len(), entry.encoded_bytes());
        encoded
    }

    fn scan(previous: Mark, encoded: &[u8]) -> Result<Mark, Error> {
        scan_log(previous, encoded, |_| Ok(()))
    }

    #[test]
    fn the_digest_depends_on_the_history_and_not_on_how_it_was_batched() {
        let together = scan(Mark::default(), &[entry(1, 1), entry(5, 2)].concat()).unwrap();
        let apart = |value| scan(scan(Mark::default(), &entry(1, value))?, &entry(5, 2));
        assert_eq!(apart(1), Ok(together));
        assert_ne!(apart(9), Ok(together));
    }

    #[test]
    fn a_large_entry_is_hashed_as_it_is_read_and_has_the_digest_of_the_whole() {
        let change = |value| (PageNo(value), Change::<Bytes>::Add { offset: 0, value });
        for (count, digest) in [(3_000, 0), (3_122, 7), (50_000, 0), (50_001, u64::MAX)] {
            let mut large = Vec::new();
            Entry { lsn: Lsn(1), changes: (0..count).map(change).collect() }
                .encode(&mut large)
                .unwrap();
            let log = [&large[..], &entry(2, 1)].concat();
            let mut scanner = LogScanner::new(Mark { lsn: Lsn(0), digest: Digest(digest) }, &log);
            while scanner.try_next().unwrap().is_some() {
                let unhashed_bytes = scanner.entry.1.len() - scanner.bytes_left();
                assert!(unhashed_bytes < 2 * HASHED_AT_ONCE_BYTES);
            }
            assert_eq!(scanner.mark().digest, Digest(digest).then(&large).then(&entry(2, 1)));
        }
    }

    #[test]
    fn the_digest_covers_a_time_and_a_time_in_the_wrong_unit_is_refused() {
        let dated = |unix_ms| {
            let changes = vec![(PageNo(7), Change::<Bytes>::Add { offset: 0, value: 1 })];
            let entry = Entry { lsn: Lsn(1), changes }.at(unix_ms);
            let mut encoded = Vec::new();
            entry.encode(&mut encoded)?;
            assert_eq!(encoded.len(), entry.encoded_bytes());
            Ok::<_, Error>(encoded)
        };
        let logs = [entry(1, 1), dated(0).unwrap(), dated(LATEST_UNIX_MS).unwrap()];
        let [plain, early, late] = logs.each_ref().map(|log| scan(Mark::default(), log).unwrap());
        assert!(plain != early && early != late);
        assert!((1..logs[1].len()).all(|cut| scan(Mark::default(), &logs[1][..cut]).is_err()));

        assert!(dated(LATEST_UNIX_MS + 1).is_err());
        let mut too_late = logs[1].clone();
        too_late[12..20].copy_from_slice(&(LATEST_UNIX_MS + 1).to_le_bytes());
        assert!(scan(Mark::default(), &too_late).unwrap_err().message.contains("milliseconds"));
    }

    #[test]
    fn positions_must_rise_and_entries_must_be_whole() {
        assert!(scan(Mark::default(), &entry(0, 1)).is_err());
        assert!(scan(Mark::default(), &[entry(2, 1), entry(2, 1)].concat()).is_err());
        let whole = entry(1, 1);
        assert!((1..whole.len()).all(|cut| scan(Mark::default(), &whole[..cut]).is_err()));
    }
}
