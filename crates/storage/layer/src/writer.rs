//! Builds a layer file front to back, handing its bytes over as they are ready.
//!
//! A block is built where it will lie, so a record that is not compressed is copied once. The layer's
//! checksum follows closely, while the bytes are still in the processor's cache.

use std::mem;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tidewell_types::{Lsn, PACKABLE_BYTES, PAGE_BYTES, PageNo, Record, TimeRun, pack};

use crate::block::put_version;
use crate::table::TableBuilder;
use crate::times::TimeListWriter;
use crate::{Layer, LayerId, ObjectName, PageMask, Table, Version, frame};

/// Room for one whole page and a little more, so that reading a page decompresses little else.
const BLOCK_BYTES: usize = PAGE_BYTES + 256;
/// Bytes are taken now and then, and not as soon as they are ready.
const SPARE_BYTES: usize = 512 << 10;
/// The layer's checksum takes in this many bytes at a time.
const CHECKSUM_STEP_BYTES: usize = 32 << 10;
/// About what a run takes while its table is finished, in both forms and their copies.
const BYTES_PER_RUN: usize = 32;

/// Takes versions in order of page and then of position.
pub struct LayerWriter {
    object: ObjectName,
    id: LayerId,
    times: TimeListWriter,
    table: TableBuilder,
    mask: PageMask,
    last: Option<(PageNo, Lsn)>,
    /// Finished blocks that have not been taken, and then the block being built.
    buffer: Vec<u8>,
    /// Where the finished blocks end in `buffer`.
    ready_bytes: usize,
    /// How much of `buffer` the checksum covers.
    checked_bytes: usize,
    /// Whether the block being built begins with a packed base. It then holds only versions of that page.
    has_packed_base: bool,
    compressor: frame::Compressor,
    taken_bytes: u64,
    checksum: Digest,
}

/// What is left of a layer when its last version has been added.
pub struct Finished {
    /// Its description.
    pub layer: Layer,
    /// Its table.
    pub table: Table,
    /// Its bytes that were not taken earlier, down to the footer.
    pub rest: Bytes,
}

impl LayerWriter {
    /// Starts an empty layer.
    pub fn new(object: ObjectName, id: LayerId) -> Self {
        LayerWriter {
            object,
            id,
            times: TimeListWriter::default(),
            table: TableBuilder::default(),
            mask: PageMask::default(),
            last: None,
            buffer: Vec::new(),
            ready_bytes: 0,
            checked_bytes: 0,
            has_packed_base: false,
            compressor: frame::Compressor::default(),
            taken_bytes: 0,
            checksum: Digest::new(CrcAlgorithm::Crc32Iscsi),
        }
    }

    /// Makes room for this many bytes to be ready at once, which saves copying them as they grow.
    pub fn reserve(&mut self, bytes: usize) {
        self.buffer.reserve_exact(bytes + SPARE_BYTES.min(bytes));
    }

    /// While it `is_hurried`, it compresses only blocks that shrink by a quarter, and seldom tries others.
    pub fn set_hurried(&mut self, is_hurried: bool) {
        self.compressor.is_hurried = is_hurried;
    }

    /// Adds a run to the time list.
    ///
    /// # Panics
    /// If a version has been added, or the run does not end above the last one.
    pub fn add_time(&mut self, run: TimeRun) {
        assert!(self.last.is_none(), "times must be added before versions");
        if self.times.is_block_full() {
            self.end_time_block(false);
        }
        self.times.add(run);
    }

    /// Adds a version. Those at one position of one page are applied in the order they are added.
    /// A long base is packed, unless it is already.
    ///
    /// # Panics
    /// If it belongs before the last one.
    #[inline]
    pub fn add(&mut self, version: Version, is_base: bool) {
        let Version { page, lsn, record } = version;
        assert!(self.last <= Some((page, lsn)), "versions must be added in order");
        if let Record::Plain(plain) = record
            && is_base
            && PACKABLE_BYTES.contains(&plain.len())
        {
            return self.pack_and_add(version, plain);
        }
        if self.last.is_none() {
            self.end_times();
        }
        let is_packed = matches!(record, Record::PackedBase(_));
        if is_packed
            || self.has_packed_base && self.last.is_some_and(|(last, _)| last != page)
            || self.buffer.len() - self.ready_bytes + record.stored().len() > BLOCK_BYTES
        {
            self.end_block();
        }
        self.has_packed_base |= is_packed;
        let previous = self.last.filter(|_| self.buffer.len() > self.ready_bytes);
        put_version(&mut self.buffer, previous, version);
        self.table.note_version(page, lsn, is_base);
        self.mask.insert(page);
        self.last = Some((page, lsn));
    }

    /// The size of its finished blocks of versions.
    pub fn version_bytes(&self) -> u64 {
        self.table.block_bytes()
    }

    /// The size of its finished blocks, with those of its time list.
    pub fn bytes(&self) -> u64 {
        self.taken_bytes + self.ready_bytes as u64
    }

    /// How many runs its table has.
    pub fn runs(&self) -> usize {
        self.table.runs()
    }

    /// The memory for the bytes that have not been taken, and for finishing its table.
    pub fn held_bytes(&self) -> u64 {
        (self.buffer.len() + self.runs() * BYTES_PER_RUN) as u64
    }

    /// Takes the next `count` bytes of the file, if that many are ready.
    pub fn take(&mut self, count: usize) -> Option<Bytes> {
        if self.ready_bytes < count {
            return None;
        }
        self.update_checksum();
        let mut next = Vec::with_capacity(count + SPARE_BYTES);
        next.extend_from_slice(&self.buffer[count..]);
        let mut taken = mem::replace(&mut self.buffer, next);
        taken.truncate(count);
        self.ready_bytes -= count;
        self.checked_bytes -= count;
        self.taken_bytes += count as u64;
        Some(taken.into())
    }

    /// Adds the table and the footer.
    pub fn finish(mut self) -> Finished {
        if self.last.is_none() {
            self.end_times();
        }
        self.end_block();
        let (table, tail) = mem::take(&mut self.table).finish(self.id);
        self.buffer.reserve_exact(tail.len());
        self.buffer.extend_from_slice(&tail);
        self.buffer.shrink_to_fit();
        self.ready_bytes = self.buffer.len();
        self.update_checksum();
        let layer = Layer {
            bytes: self.bytes(),
            object: self.object,
            place: Default::default(),
            id: self.id,
            tail_bytes: tail.len() as u32,
            checksum: self.checksum.finalize() as u32,
            mask: self.mask,
            page_runs: Default::default(),
        };
        layer.page_runs.learn_from(&table);
        Finished { layer, table, rest: self.buffer.into() }
    }

    #[inline(never)]
    fn pack_and_add(&mut self, version: Version, plain: &[u8]) {
        let mut packed = Vec::with_capacity(BLOCK_BYTES);
        pack(plain, &mut packed);
        self.add(Version { record: Record::PackedBase(&packed), ..version }, true);
    }

    #[cold]
    fn end_times(&mut self) {
        self.end_time_block(true);
        self.table.note_blocks_start(self.bytes());
    }

    fn end_time_block(&mut self, is_last: bool) {
        let offset = self.bytes();
        self.times.end_block(&mut self.buffer, self.id, offset, is_last);
        self.ready_bytes = self.buffer.len();
    }

    fn end_block(&mut self) {
        let (start, offset) = (self.ready_bytes, self.bytes());
        if self.buffer.len() == start {
            return;
        }
        if mem::take(&mut self.has_packed_base) {
            frame::seal_with_packed_base(&mut self.buffer, start, self.id, offset);
        } else {
            self.compressor.seal(&mut self.buffer, start, self.id, offset);
        }
        self.ready_bytes = self.buffer.len();
        self.table.note_block_end(self.bytes());
        if self.ready_bytes - self.checked_bytes >= CHECKSUM_STEP_BYTES {
            self.update_checksum();
        }
    }

    fn update_checksum(&mut self) {
        self.checksum.update(&self.buffer[self.checked_bytes..self.ready_bytes]);
        self.checked_bytes = self.ready_bytes;
    }
}
