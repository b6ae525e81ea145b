//! Builds a layer file front to back, handing its bytes over as they are ready.

use std::mem;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tidewell_types::{Lsn, PAGE_BYTES, PageNo};

use crate::block::put_version;
use crate::table::TableBuilder;
use crate::{Block, Layer, LayerId, ObjectName, PageMask, Table, Version, frame};

/// Room for one whole page and a little more, so that reading a page decompresses little else.
const BLOCK_BYTES: usize = PAGE_BYTES + 256;
/// A block with versions of this many pages is *shared*.
const SHARED_BLOCK_PAGES: u32 = 3;
/// Bytes are taken now and then, and not as soon as they are ready.
const SPARE_BYTES: usize = 512 << 10;

/// Takes versions in order of page and then of position.
pub struct LayerWriter {
    object: ObjectName,
    id: LayerId,
    table: TableBuilder,
    mask: PageMask,
    last: Option<(PageNo, Lsn)>,
    /// The block being built.
    block: Vec<u8>,
    pages_in_block: u32,
    shared_blocks: Vec<(u32, Block)>,
    most_shared_blocks: usize,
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
    /// The copies that [`LayerWriter::copy_shared_blocks`] asked for, with their numbers.
    pub shared_blocks: Vec<(u32, Block)>,
}

impl LayerWriter {
    /// Starts an empty layer.
    pub fn new(object: ObjectName, id: LayerId) -> Self {
        LayerWriter {
            object,
            id,
            table: TableBuilder::default(),
            mask: PageMask::default(),
            last: None,
            block: Vec::new(),
            pages_in_block: 0,
            shared_blocks: Vec::new(),
            most_shared_blocks: 0,
            ready: Vec::new(),
            taken_bytes: 0,
            checksum: Digest::new(CrcAlgorithm::Crc32Iscsi),
        }
    }

    /// Makes room for this many bytes to be ready at once, which saves copying them as they grow.
    pub fn reserve(&mut self, bytes: usize) {
        self.ready.reserve_exact(bytes + SPARE_BYTES);
    }

    /// Asks for copies of the blocks that several pages share, unless there are over `most` of them.
    pub fn copy_shared_blocks(&mut self, most: usize) {
        self.most_shared_blocks = most;
    }

    /// Adds a version. Those at one position of one page are applied in the order they are added.
    ///
    /// # Panics
    /// If it belongs before the last one.
    pub fn add(&mut self, version: Version, is_base: bool) {
        let Version { page, lsn, record } = version;
        assert!(self.last <= Some((page, lsn)), "versions must be added in order");
        if self.block.len() + record.len() > BLOCK_BYTES {
            self.end_block();
        }
        let previous = self.last.filter(|_| !self.block.is_empty());
        put_version(&mut self.block, previous, version);
        self.pages_in_block += u32::from(previous.is_none_or(|(other, _)| other != page));
        self.table.note_version(page, lsn, is_base);
        self.mask.insert(page);
        self.last = Some((page, lsn));
    }

    /// The size of its finished blocks.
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
        self.end_block();
        let (table, tail) = mem::take(&mut self.table).finish(self.id);
        self.ready.extend_from_slice(&tail);
        self.ready.shrink_to_fit();
        self.checksum.update(&self.ready);
        let layer = Layer {
            bytes: self.bytes(),
            object: self.object,
            id: self.id,
            tail_bytes: tail.len() as u32,
            checksum: self.checksum.finalize() as u32,
            mask: self.mask,
        };
        Finished { layer, table, rest: self.ready.into(), shared_blocks: self.shared_blocks }
    }

    fn end_block(&mut self) {
        if !self.block.is_empty() {
            let (offset, start) = (self.bytes(), self.ready.len());
            frame::put(&mut self.ready, self.id, offset, &self.block);
            if mem::take(&mut self.pages_in_block) >= SHARED_BLOCK_PAGES {
                if self.shared_blocks.len() < self.most_shared_blocks {
                    let block = Block::from_checked(&self.ready[start..]);
                    self.shared_blocks.push((self.table.blocks(), block));
                } else {
                    (self.shared_blocks, self.most_shared_blocks) = (Vec::new(), 0);
                }
            }
            self.table.note_block_end(self.bytes());
            self.block.clear();
        }
    }
}
