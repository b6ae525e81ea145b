//! The table at the end of a layer, which says exactly which blocks a read needs.
//!
//! It lists *runs*: consecutive versions of one page in one block, with a new run at every base.
//! So the tables alone tell where a page's chain begins, and a read can ask for the blocks of all
//! its layers at once instead of one layer after another.
//!
//! ```text
//! tail   = frame(table) footer
//! table  = times_bytes:varint drops_bytes:varint sizes_bytes:varint
//!          blocks:varint runs:varint block_length:varint{blocks} run{runs}
//! run    = page_step:varint first_lsn:varint (records << 2 | opens_block << 1 | is_base):varint
//! footer = layer_id{16} tail_bytes:u32 version:u32 "TIDELAYR"
//! ```
//!
//! That is the stored form. In memory the runs and the blocks' offsets are bit-packed, in a form
//! that can be searched directly: see [`runs`] and [`offsets`].

mod bits;
mod offsets;
mod runs;
#[cfg(test)]
mod tests;

use std::ops::{Range, RangeInclusive};

use tidewell_types::{Cursor, Lsn, Malformed, PageNo, put_varint};

use self::offsets::{Offsets, OffsetsBuilder};
pub use self::runs::Run;
use self::runs::{Runs, RunsBuilder};
use crate::{LayerId, frame};

const MAGIC: &[u8; 8] = b"TIDELAYR";
/// Version 2 had no sections before its blocks, and version 1 had no packed bases either.
const VERSION: u32 = 3;

/// The last bytes of a layer file, which make it readable without the remote index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footer {
    /// The layer's identity.
    pub id: LayerId,
    /// The size of the table and this footer.
    pub tail_bytes: u32,
    /// The version of the layer's format.
    pub version: u32,
}

impl Footer {
    const BYTES: usize = 32;

    /// Reads the footer at the end of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Footer, Malformed> {
        let footer: &[u8; Self::BYTES] = bytes.last_chunk().ok_or(Malformed("it has no footer"))?;
        let mut fields = Cursor::new(footer);
        let id = LayerId(fields.u128()?.to_le_bytes());
        let (tail_bytes, version) = (fields.u32()?, fields.u32()?);
        match (fields.rest() == MAGIC, version) {
            (true, 1..=VERSION) => Ok(Footer { id, tail_bytes, version }),
            (true, 0) => Err(Malformed("its version of the layer format is unknown")),
            (true, _) => Err(Malformed::LATER_FORMAT),
            (false, _) => Err(Malformed("it does not end as a layer does")),
        }
    }
}

/// See the module's description.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    runs: Runs,
    /// Where the first block begins, which is after the time list.
    blocks_start: u64,
    /// Where each block ends, and so where the next begins.
    block_ends: Offsets,
}

/// The part of a page's history that one layer contributes to one read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The blocks that hold it.
    pub blocks: Range<u32>,
    /// The position of the base that it begins with. Without one, older layers are needed too.
    pub base: Option<Lsn>,
    /// How many records it has at most.
    pub records: u32,
}

impl Table {
    /// What a read of `page` at `lsn` needs from this layer, if anything.
    pub fn chain(&self, page: PageNo, lsn: Lsn) -> Option<Chain> {
        self.runs.chain(page, lsn)
    }

    /// The blocks that hold any version of `pages`.
    pub fn blocks_of(&self, pages: RangeInclusive<PageNo>) -> Range<u32> {
        let runs = self.runs.of_pages(*pages.start(), *pages.end());
        if runs.is_empty() {
            0..0
        } else {
            self.runs.block(runs.start)..self.runs.block(runs.end - 1) + 1
        }
    }

    /// The runs of `pages`, in order.
    pub fn runs_of(&self, pages: RangeInclusive<PageNo>) -> impl Iterator<Item = Run> {
        self.runs.of_pages(*pages.start(), *pages.end()).map(|run| self.runs.get(run))
    }

    /// The pages that it has versions of, in order.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages_in(PageNo(0)..=PageNo(u64::MAX))
    }

    /// Those of them that lie in `range`.
    pub fn pages_in(&self, range: RangeInclusive<PageNo>) -> impl Iterator<Item = PageNo> {
        self.pages_of(self.runs.of_pages(*range.start(), *range.end()))
    }

    /// Those of them that lie in `range`, and have a version at or below `lsn`.
    pub fn pages_at(
        &self,
        range: RangeInclusive<PageNo>,
        lsn: Lsn,
    ) -> impl Iterator<Item = PageNo> {
        let runs = self.runs.of_pages(*range.start(), *range.end());
        self.pages_of(runs.filter(move |&run| self.runs.first_lsn(run) <= lsn))
    }

    fn pages_of(&self, runs: impl Iterator<Item = usize>) -> impl Iterator<Item = PageNo> {
        let mut previous = None;
        let pages = runs.map(|run| self.runs.page(run));
        pages.filter(move |&page| previous.replace(page) != Some(page))
    }

    /// Whether it may have a version of `page` above `after` and up to `through`. A table has only the
    /// position at which each run begins, so it cannot always tell.
    pub fn may_change(&self, page: PageNo, after: Lsn, through: Lsn) -> bool {
        self.runs.may_change(page, after, through)
    }

    /// How many blocks the layer has.
    pub fn blocks(&self) -> u32 {
        self.block_ends.count() as u32
    }

    /// Where some of its blocks are in the file.
    pub fn span(&self, blocks: Range<u32>) -> Range<u64> {
        let start_of = |block: u32| {
            block
                .checked_sub(1)
                .map_or(self.blocks_start, |last| self.block_ends.get(last as usize))
        };
        start_of(blocks.start)..start_of(blocks.end)
    }

    /// How many runs it has.
    pub fn runs(&self) -> usize {
        self.runs.count()
    }

    /// No page has more runs than this, which is at most 128 too high.
    pub fn most_runs_of_a_page(&self) -> usize {
        self.runs.most_of_a_page()
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.runs.heap_bytes() + self.block_ends.heap_bytes()
    }

    /// Checks the tail of layer `id`, which begins at `offset`, and returns the table's size before
    /// compression. That tells what [`Table::decode`] will cost.
    pub fn check(id: LayerId, offset: u64, tail: &[u8]) -> Result<usize, Malformed> {
        let footer = Footer::decode(tail)?;
        if footer.id != id || footer.tail_bytes as usize != tail.len() {
            return Err(Malformed("its footer is another layer's"));
        }
        let framed = &tail[..tail.len() - Footer::BYTES];
        frame::check(id, offset, framed)?;
        frame::plain_bytes(framed)
    }

    /// Checks and reads the tail of layer `id`, which begins at `offset`.
    pub fn decode(id: LayerId, offset: u64, tail: &[u8]) -> Result<Table, Malformed> {
        Self::check(id, offset, tail)?;
        let framed = &tail[..tail.len() - Footer::BYTES];
        let mut scratch = Vec::new();
        let mut fields = Cursor::new(frame::open(framed, &mut scratch)?);
        let has_sections = Footer::decode(tail)?.version >= 3;
        let blocks_start = if has_sections { Self::parse_sections(&mut fields)? } else { 0 };
        let table = Self::parse(fields, blocks_start)?;
        if table.span(0..table.blocks()).end != offset {
            return Err(Malformed("its blocks do not reach its table"));
        }
        Ok(table)
    }

    /// The size of the sections before the blocks. Those for range tombstones and logical sizes are
    /// reserved. A reader that skipped them would bring dropped pages back, so it must refuse them.
    fn parse_sections(fields: &mut Cursor) -> Result<u64, Malformed> {
        match [fields.varint()?, fields.varint()?, fields.varint()?] {
            [times_bytes, 0, 0] => Ok(times_bytes),
            _ => Err(Malformed::LATER_FORMAT),
        }
    }

    fn parse(mut fields: Cursor, blocks_start: u64) -> Result<Table, Malformed> {
        const WRONG: Malformed = Malformed("its table contradicts itself");
        let (blocks, runs) = (fields.varint()? as usize, fields.varint()? as usize);
        if blocks > runs || runs > fields.rest().len() / 3 {
            return Err(WRONG);
        }
        let (mut block_ends, mut end) = (OffsetsBuilder::default(), blocks_start);
        for _ in 0..blocks {
            end = end.checked_add(fields.varint()?).ok_or(WRONG)?;
            block_ends.push(end);
        }
        let mut builder = RunsBuilder::with_capacity(runs, fields.rest().len());
        let (mut page, mut opened) = (0u64, 0);
        for _ in 0..runs {
            page = page.checked_add(fields.varint()?).ok_or(WRONG)?;
            let (first_lsn, packed) = (Lsn(fields.varint()?), fields.varint()?);
            let records = u16::try_from(packed >> 2).map_err(|_| WRONG)?;
            let (opens_block, is_base) = (packed & 2 != 0, packed & 1 != 0);
            opened += usize::from(opens_block);
            if opened == 0 {
                return Err(WRONG);
            }
            builder.push(Run { page: PageNo(page), first_lsn, records, is_base, opens_block });
        }
        fields.finish()?;
        if opened != blocks {
            return Err(WRONG);
        }
        Ok(Table { runs: builder.finish(), blocks_start, block_ends: block_ends.finish() })
    }
}

/// Builds the stored form and the in-memory form of a table while its layer is being written.
#[derive(Default)]
pub(crate) struct TableBuilder {
    runs: RunsBuilder,
    block_ends: OffsetsBuilder,
    stored_runs: Vec<u8>,
    stored_block_lengths: Vec<u8>,
    /// The last run of the block being built, which later versions may still extend.
    open_run: Option<Run>,
    last_stored_page: u64,
    blocks_start: u64,
    last_block_end: u64,
}

impl TableBuilder {
    /// Notes that the first block will begin at `offset`.
    pub fn note_blocks_start(&mut self, offset: u64) {
        self.blocks_start = offset;
        self.last_block_end = offset;
    }

    /// The size of the blocks that have ended.
    pub fn block_bytes(&self) -> u64 {
        self.last_block_end - self.blocks_start
    }

    /// How many blocks have ended.
    pub fn blocks(&self) -> u32 {
        self.block_ends.count() as u32
    }

    /// How many runs have begun.
    pub fn runs(&self) -> usize {
        self.runs.count() + usize::from(self.open_run.is_some())
    }

    /// Notes a version that was added to the block being built.
    #[inline]
    pub fn note_version(&mut self, page: PageNo, lsn: Lsn, is_base: bool) {
        match &mut self.open_run {
            Some(run) if !is_base && run.page == page => run.records += 1,
            _ => {
                let opens_block = self.open_run.is_none();
                self.end_run();
                self.open_run =
                    Some(Run { page, first_lsn: lsn, records: 1, is_base, opens_block });
            }
        }
    }

    /// Notes that the block being built ends at `offset`.
    pub fn note_block_end(&mut self, offset: u64) {
        self.end_run();
        put_varint(&mut self.stored_block_lengths, offset - self.last_block_end);
        self.block_ends.push(offset);
        self.last_block_end = offset;
    }

    fn end_run(&mut self) {
        let Some(run) = self.open_run.take() else { return };
        let flags = u64::from(run.opens_block) << 1 | u64::from(run.is_base);
        put_varint(&mut self.stored_runs, run.page.0 - self.last_stored_page);
        put_varint(&mut self.stored_runs, run.first_lsn.0);
        put_varint(&mut self.stored_runs, u64::from(run.records) << 2 | flags);
        self.runs.push(run);
        self.last_stored_page = run.page.0;
    }

    /// Returns the table and the tail of layer `id`, whose last block must have ended.
    pub fn finish(self, id: LayerId) -> (Table, Vec<u8>) {
        let mut counts = Vec::new();
        for count in [self.blocks_start, 0, 0, self.blocks().into(), self.runs() as u64] {
            put_varint(&mut counts, count);
        }
        let mut tail = [counts, self.stored_block_lengths, self.stored_runs].concat();
        frame::Compressor::default().seal(&mut tail, 0, id, self.last_block_end);
        let tail_bytes = (tail.len() + Footer::BYTES) as u32;
        for field in [&id.0[..], &tail_bytes.to_le_bytes(), &VERSION.to_le_bytes(), MAGIC] {
            tail.extend_from_slice(field);
        }
        let block_ends = self.block_ends.finish();
        (Table { runs: self.runs.finish(), blocks_start: self.blocks_start, block_ends }, tail)
    }
}
