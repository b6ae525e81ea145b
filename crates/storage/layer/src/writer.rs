//! Builds a layer file front to back, handing its bytes over as they are ready.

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

/// Takes versions in order of page and then of position.
pub struct LayerWriter {
    object: ObjectName,
    id: LayerId,
    times: TimeListWriter,
    table: TableBuilder,
    mask: PageMask,
    last: Option<(PageNo, Lsn)>,
    /// The block being built.
    block: Vec<u8>,
    /// Whether that block begins with a packed base. It then holds only versions of that page.
    has_packed_base: bool,
    /// Finished blocks that have not been taken.
    ready: Vec<u8>,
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
            block: Vec::new(),
            has_packed_base: false,
            ready: Vec::new(),
            taken_bytes: 0,
            checksum: Digest::new(CrcAlgorithm::Crc32Iscsi),
        }
    }

    /// Makes room for this many bytes to be ready at once, which saves copying them as they grow.
    pub fn reserve(&mut self, bytes: usize) {
        self.ready.reserve_exact(bytes + SPARE_BYTES);
    }

    /// Adds a run to the time list.
    ///
    /// # Panics
    /// If a version has been added, or the run does not end above the last one.
    pub fn add_time(&mut self, run: TimeRun) {
        assert!(self.last.is_none(), "times must be added before versions");
        if self.times.is_block_full() {
            let offset = self.bytes();
            self.times.end_block(&mut self.ready, self.id, offset, false);
        }
        self.times.add(run);
    }

    /// Adds a version. Those at one position of one page are applied in the order they are added.
    /// A long base is packed, unless it is already.
    ///
    /// # Panics
    /// If it belongs before the last one.
    pub fn add(&mut self, version: Version, is_base: bool) {
        let Version { page, lsn, record } = version;
        assert!(self.last <= Some((page, lsn)), "versions must be added in order");
        if let Record::Plain(plain) = record
            && is_base
            && PACKABLE_BYTES.contains(&plain.len())
        {
            let mut packed = Vec::with_capacity(BLOCK_BYTES);
            pack(plain, &mut packed);
            return self.add(Version { record: Record::PackedBase(&packed), ..version }, true);
        }
        if self.last.is_none() {
            self.end_times();
        }
        let is_packed = matches!(record, Record::PackedBase(_));
        if is_packed
            || self.has_packed_base && self.last.is_some_and(|(last, _)| last != page)
            || self.block.len() + record.stored().len() > BLOCK_BYTES
        {
            self.end_block();
        }
        self.has_packed_base |= is_packed;
        let previous = self.last.filter(|_| !self.block.is_empty());
        put_version(&mut self.block, previous, version);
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
        self.taken_bytes + self.ready.len() as u64
    }

    /// How many runs its table has.
    pub fn runs(&self) -> usize {
        self.table.runs()
    }

    /// Takes the next `count` bytes of the file, if that many are ready.
    pub fn take(&mut self, count: usize) -> Option<Bytes> {
        let beyond = self.ready.get(count..)?;
        let mut next = Vec::with_capacity(count + SPARE_BYTES);
        next.extend_from_slice(beyond);
        let mut taken = mem::replace(&mut self.ready, next);
        taken.truncate(count);
        self.checksum.update(&taken);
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
        self.ready.extend_from_slice(&tail);
        self.ready.shrink_to_fit();
        self.checksum.update(&self.ready);
        let layer = Layer {
            bytes: self.bytes(),
            object: self.object,
            place: Default::default(),
            id: self.id,
            tail_bytes: tail.len() as u32,
            checksum: self.checksum.finalize() as u32,
            mask: self.mask,
        };
        Finished { layer, table, rest: self.ready.into() }
    }

    fn end_times(&mut self) {
        let offset = self.bytes();
        self.times.end_block(&mut self.ready, self.id, offset, true);
        self.table.note_blocks_start(self.bytes());
    }

    fn end_block(&mut self) {
        if !self.block.is_empty() {
            let offset = self.bytes();
            let has_packed_base = mem::take(&mut self.has_packed_base);
            let put = if has_packed_base { frame::put_with_packed_base } else { frame::put };
            put(&mut self.ready, self.id, offset, &self.block);
            self.table.note_block_end(self.bytes());
            self.block.clear();
        }
    }
}
