//! Divides a run into layers, and computes any range of their bytes.
//!
//! All the entries of a run have one size, so a layer's size and each block's place follow by arithmetic.

use std::ops::Range;
use std::sync::Arc;

use super::encoding::{FRAME_BYTES, put_varints, seal_frame, varint_bytes};
use super::history::{FIRST_PAGE, History, Run, SLOT_BYTES, SLOTS};

/// A layer ends at this size or at this many entries, as those of a server's compactions do.
const LAYER_BYTES: u64 = 64 << 20;
const MOST_ENTRIES: u64 = 1 << 14;
const BLOCK_BYTES: u64 = 8 << 10;
const FOOTER_BYTES: u64 = 32;
/// A patch has a kind and an offset.
const PATCH_BYTES: u64 = 3 + SLOT_BYTES as u64;
/// The words of an `image` record that are not zeros. The record has a kind and then the page.
const IMAGE_WORDS: u64 = (1 + SLOTS * SLOT_BYTES as u64).div_ceil(8);
/// Those words, the record's odd last byte, one run and the trailer.
const PACKED_BYTES: u64 = 8 * IMAGE_WORDS + 1 + 4 + 5;

/// A layer of a forged tenant.
#[derive(Clone, Debug)]
pub struct ForgedLayer {
    pub(super) history: Arc<History>,
    pub(super) counter: u64,
}

impl Run {
    /// Those of its layers.
    pub fn counters(&self) -> Range<u64> {
        self.counter..self.counter + self.entries.div_ceil(self.layer_entries())
    }

    /// The entries in one of its layers.
    pub fn entries_of(&self, counter: u64) -> Range<u64> {
        let (most, number) = (self.layer_entries(), counter - self.counter);
        number * most..self.entries.min((number + 1) * most)
    }

    /// The size of the blocks, and of the block index and the footer, of a layer with so many entries.
    pub fn layer_bytes(&self, entries: u64) -> (u64, u64) {
        let (full, rest) = (entries / self.block_entries(), entries % self.block_entries());
        let blocks = [(full, self.block_entries()), (u64::from(rest > 0), rest.max(1))];
        let frames = blocks.map(|(count, entries)| (count, self.frame_bytes(entries)));
        let table_bytes = varint_bytes([0, 0, 0, entries.div_ceil(self.block_entries()), entries])
            + frames.iter().map(|&(count, bytes)| count * varint_bytes([bytes])).sum::<u64>()
            + self.page_bytes(entries)
            + entries * varint_bytes([self.end, self.flags()]);
        let block_bytes = frames.iter().map(|(count, bytes)| count * bytes).sum();
        (block_bytes, table_bytes + FRAME_BYTES + FOOTER_BYTES)
    }

    fn layer_entries(&self) -> u64 {
        let entries = self.block_entries();
        entries * (LAYER_BYTES / self.frame_bytes(entries)).min(MOST_ENTRIES / entries)
    }

    fn block_entries(&self) -> u64 {
        (BLOCK_BYTES / self.frame_bytes(1)).max(1)
    }

    fn frame_bytes(&self, entries: u64) -> u64 {
        let entry_bytes = match self.changes {
            0 => varint_bytes([self.end, PACKED_BYTES]) + PACKED_BYTES,
            changes => {
                let later_bytes = varint_bytes([0, self.lsn_step(), PATCH_BYTES]) + PATCH_BYTES;
                varint_bytes([self.end, PATCH_BYTES]) + PATCH_BYTES + (changes - 1) * later_bytes
            }
        };
        self.page_bytes(entries) + entries * entry_bytes + FRAME_BYTES
    }

    /// The size of the page numbers of consecutive entries.
    fn page_bytes(&self, entries: u64) -> u64 {
        varint_bytes([FIRST_PAGE]) + (entries - 1) * varint_bytes([self.stride])
    }

    /// Each page of `entries`, and its step from the one before.
    fn steps(&self, entries: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let first = self.page_of(entries.start);
        let pages = entries.map(|entry| self.page_of(entry));
        pages.map(move |page| (page, if page == first { page } else { self.stride }))
    }

    /// What the block index says of an entry that does not open its block.
    fn flags(&self) -> u64 {
        self.changes.max(1) << 2 | u64::from(self.changes == 0)
    }
}

impl ForgedLayer {
    pub(crate) fn size(&self) -> u64 {
        let entries = self.run().entries_of(self.counter);
        let (block_bytes, tail_bytes) = self.run().layer_bytes(entries.end - entries.start);
        block_bytes + tail_bytes
    }

    pub(crate) fn read(&self, range: Range<u64>) -> Vec<u8> {
        let (run, id) = (self.run(), self.history.layer_id(self.counter));
        let (entries, per_block) = (run.entries_of(self.counter), run.block_entries());
        let (block_bytes, tail_bytes) = run.layer_bytes(entries.end - entries.start);
        let blocks = entries.clone().step_by(per_block as usize);
        let blocks = blocks.map(|first| first..entries.end.min(first + per_block));

        let (mut out, frame_bytes) = (Vec::new(), run.frame_bytes(per_block));
        let skipped = range.start / frame_bytes;
        let origin = if range.start < block_bytes { skipped * frame_bytes } else { block_bytes };
        for block in blocks.clone().skip(skipped as usize) {
            let (start, offset) = (out.len(), origin + out.len() as u64);
            if offset >= range.end.min(block_bytes) {
                break;
            }
            run.steps(block).for_each(|(page, step)| self.put_entry(&mut out, page, step));
            seal_frame(&mut out, start, if run.changes == 0 { 2 } else { 0 }, id, offset);
        }
        if range.end > block_bytes {
            let (start, count) = (out.len(), entries.end - entries.start);
            put_varints(&mut out, [0, 0, 0, count.div_ceil(per_block), count]);
            blocks.for_each(|it| put_varints(&mut out, [run.frame_bytes(it.end - it.start)]));
            for (number, (page, step)) in (0..).zip(run.steps(entries.clone())) {
                let opens_block = u64::from(number % per_block == 0);
                put_varints(&mut out, [step, run.first_lsn(page), run.flags() | opens_block << 1]);
            }
            seal_frame(&mut out, start, 0, id, block_bytes);
            let lengths = [tail_bytes as u32, 3].map(u32::to_le_bytes);
            out.extend([&id[..], lengths.as_flattened(), b"TIDELAYR"].concat());
        }
        out[(range.start - origin) as usize..(range.end - origin) as usize].to_vec()
    }

    fn run(&self) -> &Run {
        let runs = &self.history.runs;
        &runs[runs.partition_point(|run| run.counter <= self.counter) - 1]
    }

    fn put_entry(&self, out: &mut Vec<u8>, page: u64, page_step: u64) {
        let (history, run) = (&self.history, self.run());
        if run.changes == 0 {
            put_varints(out, [page_step, run.end, PACKED_BYTES]);
            let start = out.len();
            out.resize(start + 8 * IMAGE_WORDS as usize + 1, 0);
            history.write_page(page, run.end, &mut out[start + 1..]);
            out.extend([0, IMAGE_WORDS as u16, 1, 8193].map(u16::to_le_bytes).as_flattened());
            return out.push(0);
        }
        let mut steps = [page_step, run.first_lsn(page)];
        for change in (history.changes_through(page, run.start)..).take(run.changes as usize) {
            put_varints(out, [steps[0], steps[1], PATCH_BYTES]);
            out.push(1);
            out.extend((History::offset_of(change) as u16).to_le_bytes());
            let start = out.len();
            out.resize(start + SLOT_BYTES, 0);
            history.write_slot(page, change, &mut out[start..]);
            steps = [0, run.lsn_step()];
        }
    }
}
