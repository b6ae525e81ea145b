//! Entries of a log, which are generated as they are encoded into the buffer of whoever sends them.

use std::cell::RefCell;
use std::ops::Range;

use tidewell_types::{Change, EntryHeader, Error, LogEntry, Lsn, PAGE_BYTES, Page, PageNo};

use super::deck::Kind;
use super::log::{Log, Record};

thread_local!(static PAYLOAD: RefCell<Page> = const { RefCell::new([0; PAGE_BYTES]) });

/// An entry whose records have their pages and kinds, but no offsets or payloads yet.
#[derive(Debug)]
pub struct PlannedEntry<'a> {
    log: &'a Log,
    lsn: Lsn,
    records: &'a [Record],
}

impl Log {
    /// Some of its entries, whose records are kept in `records`.
    ///
    /// All the records are drawn before any payload, so that their misses of the processor's cache
    /// overlap.
    pub fn entries<'a>(
        &'a self,
        entries: Range<u64>,
        records: &'a mut Vec<Record>,
    ) -> Vec<PlannedEntry<'a>> {
        let mut first = self.records_in(entries.start);
        records.clear();
        records.extend((first..self.records_in(entries.end)).map(|number| self.record(number)));
        records.iter().for_each(|record| self.prefetch_payload(record));
        let mut rest = &records[..];
        let entry = |entry| {
            let (end, records) = (self.records_in(entry + 1), rest);
            let (records, after) = records.split_at((end - first) as usize);
            (first, rest) = (end, after);
            PlannedEntry { log: self, lsn: self.end_of(entry + 1), records }
        };
        entries.map(entry).collect()
    }
}

impl LogEntry for PlannedEntry<'_> {
    fn lsn(&self) -> Lsn {
        self.lsn
    }

    fn encoded_bytes(&self) -> usize {
        let change_bytes = |record: &Record| {
            let before_payload = if record.kind == Kind::Image { 11 } else { 13 };
            before_payload + self.log.payload_bytes(record.kind)
        };
        12 + self.records.iter().map(change_bytes).sum::<usize>()
    }

    fn encode(&self, out: &mut Vec<u8>) -> Result<(), Error> {
        let changes = self.records.len() as u32;
        EntryHeader { lsn: self.lsn, changes, unix_ms: None }.encode(out)?;
        PAYLOAD.with_borrow_mut(|buffer| {
            for record in self.records {
                let (offset, data) = self.log.payload(record, buffer);
                change(record.kind, offset, data).encode_in_entry(PageNo(record.page.into()), out);
            }
        });
        Ok(())
    }
}

fn change(kind: Kind, offset: u16, data: &[u8]) -> Change<&[u8]> {
    match kind {
        Kind::Image => Change::Image { data },
        Kind::Patch => Change::Patch { offset, data },
        Kind::Shift => Change::Shift { offset, data },
        Kind::Add => {
            let value = data.try_into().map(u64::from_le_bytes).expect("it has eight bytes");
            Change::Add { offset, value }
        }
    }
}
