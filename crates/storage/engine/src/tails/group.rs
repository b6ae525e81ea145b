//! The tails of a few neighbouring pages, in one immutable buffer.
//!
//! ```text
//! tail   = checksum:u32 anchor:u64 records:u16 record*
//! record = lsn:varint head_length:varint zeros:varint [rest_length:varint] head [rest]
//! ```
//!
//! A record is stored without its first long run of zeros. The parts in brackets are there only if it
//! has one.
//!
//! The checksum is a running CRC-32C of the records, mixed with the page and the anchor. Adding records
//! continues it without reading the earlier ones, and every use verifies it. So a record that was lost,
//! repeated, reordered or damaged in any later copy is noticed.

use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use tidewell_resources::{Charge, Meter};
use tidewell_types::{Cursor, Lsn, Malformed, PageNo, put_varint};

/// A change to one page copies the tails of this many.
pub const GROUP_PAGES: usize = 32;
const HEADER_BYTES: usize = 14;

/// A tail has failed its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedTail;

pub struct Group {
    /// Where the tail of each page ends. A page that has not changed has an empty one.
    ends: [u32; GROUP_PAGES],
    bytes: Box<[u8]>,
    memory: Charge,
}

impl Group {
    /// Calls `write` for each slot in order, to append that page's tail to the buffer. There is no
    /// group if all are empty.
    pub fn build(
        buffer: &mut Vec<u8>,
        meter: &Meter,
        mut write: impl FnMut(usize, &mut Vec<u8>),
    ) -> Option<Group> {
        buffer.clear();
        let ends = std::array::from_fn(|slot| {
            write(slot, buffer);
            buffer.len() as u32
        });
        (!buffer.is_empty()).then(|| Group {
            ends,
            bytes: buffer[..].into(),
            memory: meter.charge((size_of::<Group>() + buffer.len()) as u64),
        })
    }

    /// The encoded tail in `slot`. Damaged offsets give bytes that fail the check.
    pub fn encoded(&self, slot: usize) -> &[u8] {
        let start = slot.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.bytes.get(start as usize..self.ends[slot] as usize).unwrap_or(&[0])
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.bytes()
    }
}

/// The checked tail of one page.
#[derive(Clone, Copy, Default)]
pub struct Tail<'a> {
    /// The position of the last change that is left to the layers, which is usually a base. It is 0
    /// if the records are all the page's changes since the start of the tails.
    pub anchor: Lsn,
    records: &'a [u8],
}

/// One record of a tail.
#[derive(Clone, Copy)]
pub struct TailRecord<'a> {
    pub lsn: Lsn,
    head: &'a [u8],
    zeros: usize,
    rest: &'a [u8],
}

impl<'a> Tail<'a> {
    pub fn check(page: PageNo, encoded: &'a [u8]) -> Result<Tail<'a>, DamagedTail> {
        if encoded.is_empty() {
            return Ok(Tail::default());
        }
        let Header { checksum, anchor, .. } = Header::decode(encoded).map_err(|_| DamagedTail)?;
        let records = &encoded[HEADER_BYTES..];
        let is_intact = crc32_iscsi(records) ^ salt(page, anchor) == checksum;
        is_intact.then_some(Tail { anchor, records }).ok_or(DamagedTail)
    }

    /// Its records above `after` and up to `lsn`, oldest first.
    pub fn records(self, after: Lsn, lsn: Lsn) -> impl Iterator<Item = TailRecord<'a>> {
        let mut fields = Cursor::new(self.records);
        std::iter::from_fn(move || TailRecord::decode(&mut fields).ok())
            .skip_while(move |record| record.lsn <= after)
            .take_while(move |record| record.lsn <= lsn)
    }

    /// The position of its last record up to `lsn`, or else its anchor.
    pub fn last_change(self, lsn: Lsn) -> Lsn {
        self.records(Lsn(0), lsn).last().map_or(self.anchor, |record| record.lsn)
    }
}

impl<'a> TailRecord<'a> {
    fn new(lsn: Lsn, record: &'a [u8]) -> TailRecord<'a> {
        let words = record.as_chunks::<8>().0;
        let Some(word) = words.iter().position(|word| *word == [0; 8]) else {
            return TailRecord { lsn, head: record, zeros: 0, rest: &[] };
        };
        let start = record[..8 * word].iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
        let mut end = 8 * (word + words[word..].iter().take_while(|it| **it == [0; 8]).count());
        end += record[end..].iter().take_while(|&&byte| byte == 0).count();
        TailRecord { lsn, head: &record[..start], zeros: end - start, rest: &record[end..] }
    }

    /// The bytes that were in the log, which are put together in `scratch` if they have to be.
    #[inline]
    pub fn plain<'b>(self, scratch: &'b mut Vec<u8>) -> &'b [u8]
    where
        'a: 'b,
    {
        if self.zeros == 0 {
            return self.head;
        }
        scratch.clear();
        scratch.extend_from_slice(self.head);
        scratch.resize(self.head.len() + self.zeros, 0);
        scratch.extend_from_slice(self.rest);
        scratch
    }

    fn encode(self, out: &mut Vec<u8>) {
        put_varint(out, self.lsn.0);
        put_varint(out, self.head.len() as u64);
        put_varint(out, self.zeros as u64);
        if self.zeros > 0 {
            put_varint(out, self.rest.len() as u64);
        }
        out.extend_from_slice(self.head);
        out.extend_from_slice(self.rest);
    }

    #[inline]
    fn decode(fields: &mut Cursor<'a>) -> Result<TailRecord<'a>, Malformed> {
        let lsn = Lsn(fields.varint()?);
        let head_bytes = fields.varint()? as usize;
        let zeros = fields.varint()? as usize;
        let rest_bytes = if zeros > 0 { fields.varint()? as usize } else { 0 };
        Ok(TailRecord {
            lsn,
            head: fields.take(head_bytes)?,
            zeros,
            rest: fields.take(rest_bytes)?,
        })
    }
}

struct Header {
    checksum: u32,
    anchor: Lsn,
    /// Only a hint, which the checksum does not cover.
    records: u16,
}

impl Header {
    fn decode(encoded: &[u8]) -> Result<Header, Malformed> {
        let mut fields = Cursor::new(encoded);
        Ok(Header { checksum: fields.u32()?, anchor: Lsn(fields.u64()?), records: fields.u16()? })
    }
}

/// Appends one tail to a group's buffer.
pub struct TailWriter<'a> {
    out: &'a mut Vec<u8>,
    page: PageNo,
    header: Header,
    start: usize,
    /// Where the records begin that the header's checksum does not cover yet.
    added_from: usize,
}

impl<'a> TailWriter<'a> {
    pub fn begin(out: &'a mut Vec<u8>, page: PageNo, anchor: Lsn) -> TailWriter<'a> {
        let start = out.len();
        out.extend_from_slice(&[0; HEADER_BYTES]);
        let header = Header { checksum: salt(page, anchor), anchor, records: 0 };
        TailWriter { added_from: out.len(), out, page, header, start }
    }

    /// Continues an `encoded` tail, which may be empty. A damaged one stays damaged.
    pub fn resume(out: &'a mut Vec<u8>, page: PageNo, encoded: &[u8]) -> TailWriter<'a> {
        let Ok(header) = Header::decode(encoded) else {
            let mut writer = TailWriter::begin(out, page, Lsn(0));
            writer.header.checksum ^= u32::from(!encoded.is_empty());
            return writer;
        };
        let start = out.len();
        out.extend_from_slice(encoded);
        TailWriter { added_from: out.len(), out, page, header, start }
    }

    pub fn push(&mut self, lsn: Lsn, record: &[u8]) {
        self.copy(TailRecord::new(lsn, record));
    }

    pub fn copy(&mut self, record: TailRecord) {
        record.encode(self.out);
        self.header.records = self.header.records.saturating_add(1);
    }

    pub fn bytes(&self) -> usize {
        self.out.len() - self.start
    }

    pub fn records(&self) -> usize {
        self.header.records.into()
    }

    /// Takes the tail out of the buffer again.
    pub fn abandon(self) {
        self.out.truncate(self.start);
    }

    pub fn finish(self) {
        let Header { checksum, anchor, records } = self.header;
        let salt = salt(self.page, anchor);
        let state = !(checksum ^ salt);
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, state.into());
        digest.update(&self.out[self.added_from..]);
        let header = &mut self.out[self.start..][..HEADER_BYTES];
        header[..4].copy_from_slice(&(digest.finalize() as u32 ^ salt).to_le_bytes());
        header[4..12].copy_from_slice(&anchor.0.to_le_bytes());
        header[12..].copy_from_slice(&records.to_le_bytes());
    }
}

/// Any one flipped bit of the page or of the anchor changes it.
fn salt(page: PageNo, anchor: Lsn) -> u32 {
    let fold = |word: u64| (word >> 32) as u32 ^ word as u32;
    !fold(page.0).wrapping_mul(0x9e37_79b1) ^ fold(anchor.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: PageNo = PageNo(7);

    /// Adds each record by itself, at positions from 11 on, as successive flushes would.
    fn extended(mut encoded: Vec<u8>, records: &[Vec<u8>]) -> Vec<u8> {
        for (lsn, record) in (11..).zip(records) {
            let earlier = std::mem::take(&mut encoded);
            let mut writer = TailWriter::resume(&mut encoded, PAGE, &earlier);
            writer.push(Lsn(lsn), record);
            writer.finish();
        }
        encoded
    }

    #[test]
    fn records_come_back_wherever_their_zeros_are() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut piece = || vec![random.u8(..2); random.usize(..30)];
        let records = Vec::from_iter((0..500).map(|_| [piece(), piece(), piece()].concat()));
        let encoded = extended(Vec::new(), &records);
        let found = Tail::check(PAGE, &encoded).unwrap().records(Lsn(12), Lsn(500));
        let found = Vec::from_iter(found.map(|it| it.plain(&mut Vec::new()).to_vec()));
        assert_eq!(found, records[2..490]);
    }

    #[test]
    fn a_lost_repeated_reordered_or_damaged_record_fails_the_check_even_after_more_are_added() {
        let sound = extended(Vec::new(), &[vec![1; 5], vec![2; 5]]);
        let (header, records) = sound.split_at(HEADER_BYTES);
        let (first, second) = records.split_at(records.len() / 2);
        let mut spoiled = vec![
            [header, first].concat(),
            [header, second].concat(),
            [header, first, second, second].concat(),
            [header, second, first].concat(),
            header[..5].to_vec(),
        ];
        let is_hint = |bit: &usize| (12..HEADER_BYTES).contains(&(bit / 8));
        for bit in (0..8 * sound.len()).filter(|bit| !is_hint(bit)) {
            spoiled.push(sound.clone());
            spoiled.last_mut().unwrap()[bit / 8] ^= 1 << (bit % 8);
        }
        for encoded in spoiled {
            assert!(Tail::check(PAGE, &encoded).is_err());
            assert!(Tail::check(PAGE, &extended(encoded, &[vec![3]])).is_err());
        }
        assert!(Tail::check(PAGE, &sound).is_ok() && Tail::check(PageNo(8), &sound).is_err());
    }
}
