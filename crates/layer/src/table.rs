//! The table at the end of a layer, which says exactly which blocks a read needs.
//!
//! It lists *runs*: consecutive versions of one page in one block, with a new run at every base.
//! So the tables alone tell where a page's chain begins, and a read can ask for the blocks of all
//! its layers at once instead of one layer after another.
//!
//! ```text
//! tail   = frame(table) footer
//! table  = blocks:varint runs:varint block_length:varint{blocks} run{runs}
//! run    = page_step:varint first_lsn:varint (records << 2 | opens_block << 1 | is_base):varint
//! footer = layer_id{16} tail_bytes:u32 version:u32 "TIDELAYR"
//! ```

use std::ops::{Range, RangeInclusive};

use tidewell_types::{Cursor, Lsn, Malformed, PageNo, put_varint};

use crate::{LayerId, frame};

const MAGIC: &[u8; 8] = b"TIDELAYR";
const VERSION: u32 = 1;

/// The last bytes of a layer file, which make it readable without the remote index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footer {
    /// The layer's identity.
    pub id: LayerId,
    /// The size of the table and this footer.
    pub tail_bytes: u32,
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
            (true, VERSION) => Ok(Footer { id, tail_bytes }),
            (true, _) => Err(Malformed("its version of the layer format is unknown")),
            (false, _) => Err(Malformed("it does not end as a layer does")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    first_lsn: Lsn,
    block: u32,
    records: u16,
    is_base: bool,
}

/// See the module's description.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// The page of each run, apart from the rest so that searching touches less memory.
    pages: Vec<PageNo>,
    runs: Vec<Run>,
    /// Where each block ends, and so where the next begins.
    block_ends: Vec<u64>,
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
        let first = self.first_run_from(page);
        if self.pages.get(first) != Some(&page) {
            return None;
        }
        // Most pages have a few runs, but a hot one can have thousands.
        let pages = &self.pages[first..];
        let few = if pages.get(8).is_none_or(|&other| other != page) { 8 } else { usize::MAX };
        let count = pages[..few.min(pages.len())].partition_point(|&other| other == page);
        let runs = &self.runs[first..first + count];
        let runs = &runs[..runs.partition_point(|run| run.first_lsn <= lsn)];
        let runs = &runs[runs.iter().rposition(|run| run.is_base).unwrap_or(0)..];
        let (oldest, newest) = (runs.first()?, runs.last()?);
        Some(Chain {
            blocks: oldest.block..newest.block + 1,
            base: oldest.is_base.then_some(oldest.first_lsn),
            records: runs.iter().map(|run| u32::from(run.records)).sum(),
        })
    }

    /// Pages tend to be spread evenly, so a guess spares most of a binary search's cache misses.
    fn first_run_from(&self, page: PageNo) -> usize {
        let pages = &self.pages[..];
        let [lowest, .., highest] = *pages else { return pages.partition_point(|&it| it < page) };
        let along = page.0.saturating_sub(lowest.0) as f64 / ((highest.0 - lowest.0) as f64 + 1.0);
        let guess = ((along * pages.len() as f64) as usize).min(pages.len() - 1);
        let (mut start, mut end, mut step) = (guess, guess, 8);
        while start > 0 && pages[start - 1] >= page {
            (start, end, step) = (start.saturating_sub(step), start, 4 * step);
        }
        while end < pages.len() && pages[end] < page {
            (start, end, step) = (end, pages.len().min(end + step), 4 * step);
        }
        start + pages[start..end].partition_point(|&other| other < page)
    }

    /// The blocks that hold any version of `pages`.
    pub fn blocks_of(&self, pages: RangeInclusive<PageNo>) -> Range<u32> {
        let end = self.pages.partition_point(|page| page <= pages.end());
        let runs = &self.runs[self.pages[..end].partition_point(|page| page < pages.start())..end];
        runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.block..last.block + 1)
    }

    /// The pages that it has versions of, in order.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.chunk_by(PageNo::eq).map(|runs| runs[0])
    }

    /// How many blocks the layer has.
    pub fn blocks(&self) -> u32 {
        self.block_ends.len() as u32
    }

    /// Where some of its blocks are in the file.
    pub fn span(&self, blocks: Range<u32>) -> Range<u64> {
        let start_of =
            |block: u32| block.checked_sub(1).map_or(0, |last| self.block_ends[last as usize]);
        start_of(blocks.start)..start_of(blocks.end)
    }

    /// How many runs it has.
    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.pages.capacity() * size_of::<PageNo>()
            + self.runs.capacity() * size_of::<Run>()
            + self.block_ends.capacity() * size_of::<u64>()
    }

    /// Checks the tail of layer `id`, which begins at `offset`, and returns the table's size before
    /// compression. That tells what [`Table::decode`] will cost.
    pub fn check(id: LayerId, offset: u64, tail: &[u8]) -> Result<usize, Malformed> {
        if Footer::decode(tail)? != (Footer { id, tail_bytes: tail.len() as u32 }) {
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
        let table = Self::parse(Cursor::new(frame::open(framed, &mut Vec::new())?))?;
        if table.span(0..table.blocks()).end != offset {
            return Err(Malformed("its blocks do not reach its table"));
        }
        Ok(table)
    }

    fn parse(mut fields: Cursor) -> Result<Table, Malformed> {
        const WRONG: Malformed = Malformed("its table contradicts itself");
        let (blocks, runs) = (fields.varint()? as usize, fields.varint()? as usize);
        if blocks > runs || runs > fields.rest().len() / 3 {
            return Err(WRONG);
        }
        let mut table = Table {
            pages: Vec::with_capacity(runs),
            runs: Vec::with_capacity(runs),
            block_ends: Vec::with_capacity(blocks),
        };
        let (mut end, mut page, mut opened) = (0u64, 0u64, 0u32);
        for _ in 0..blocks {
            end = end.checked_add(fields.varint()?).ok_or(WRONG)?;
            table.block_ends.push(end);
        }
        for _ in 0..runs {
            page = page.checked_add(fields.varint()?).ok_or(WRONG)?;
            let (first_lsn, packed) = (Lsn(fields.varint()?), fields.varint()?);
            opened += u32::from(packed & 2 != 0);
            table.pages.push(PageNo(page));
            table.runs.push(Run {
                first_lsn,
                block: opened.checked_sub(1).ok_or(WRONG)?,
                records: u16::try_from(packed >> 2).map_err(|_| WRONG)?,
                is_base: packed & 1 != 0,
            });
        }
        fields.finish()?;
        if opened as usize == blocks { Ok(table) } else { Err(WRONG) }
    }

    /// Notes a version that was added to the block being built.
    pub(crate) fn note_version(&mut self, page: PageNo, lsn: Lsn, is_base: bool) {
        let block = self.blocks();
        match self.runs.last_mut() {
            Some(run) if !is_base && run.block == block && self.pages.last() == Some(&page) => {
                run.records += 1;
            }
            _ => {
                self.pages.push(page);
                self.runs.push(Run { first_lsn: lsn, block, records: 1, is_base });
            }
        }
    }

    /// Notes that the block being built ends at `offset`.
    pub(crate) fn note_block_end(&mut self, offset: u64) {
        self.block_ends.push(offset);
    }

    /// Ends the table, and returns the tail of layer `id`.
    pub(crate) fn finish(&mut self, id: LayerId) -> Vec<u8> {
        self.pages.shrink_to_fit();
        self.runs.shrink_to_fit();
        self.block_ends.shrink_to_fit();

        let mut plain = Vec::new();
        put_varint(&mut plain, self.blocks().into());
        put_varint(&mut plain, self.runs.len() as u64);
        for span in (0..self.blocks()).map(|block| self.span(block..block + 1)) {
            put_varint(&mut plain, span.end - span.start);
        }
        let (mut last_page, mut last_block) = (0, None);
        for (page, run) in self.pages.iter().zip(&self.runs) {
            let opens_block = u64::from(last_block != Some(run.block));
            put_varint(&mut plain, page.0 - last_page);
            put_varint(&mut plain, run.first_lsn.0);
            let packed = u64::from(run.records) << 2 | opens_block << 1 | u64::from(run.is_base);
            put_varint(&mut plain, packed);
            (last_page, last_block) = (page.0, Some(run.block));
        }

        let mut tail = Vec::new();
        frame::put(&mut tail, id, self.span(0..self.blocks()).end, &plain);
        let tail_bytes = (tail.len() + Footer::BYTES) as u32;
        for field in [&id.0[..], &tail_bytes.to_le_bytes(), &VERSION.to_le_bytes(), MAGIC] {
            tail.extend_from_slice(field);
        }
        tail
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn the_search_from_a_guess_ends_where_a_binary_search_does(numbers: Vec<(u64, u8)>) {
            let mut pages: Vec<_> = numbers.iter().map(|&(n, shift)| PageNo(n >> (shift % 64))).collect();
            pages.sort_unstable();
            let table = Table { pages: pages.clone(), ..Table::default() };
            let near = pages.iter().flat_map(|it| [it.0.wrapping_sub(1), it.0, it.0.wrapping_add(1)]);
            for page in near.chain([0, u64::MAX]).map(PageNo) {
                assert_eq!(table.first_run_from(page), pages.partition_point(|&it| it < page));
            }
        }
    }
}
