//! The time list, with which the first layer of a delta stratum begins.
//!
//! It has one item for each [run](TimeRun) of entries with the same time, in the order of the log.
//! It lies outside the blocks and the table, so a page read never loads it. It is read from the start
//! of the file without the table, which for nearly every layer takes one read.
//!
//! ```text
//! time_block = frame_length:u16 frame(is_last:u8 time_run{1..512})
//! time_run   = end_step:varint unix_ms_change:varint
//! ```

use bytes::Bytes;
use tidewell_types::{Cursor, Lsn, Malformed, TimeRun, put_varint};

use crate::{LayerId, frame};

/// A window of this size holds at least one whole block of a time list.
pub const LEAST_TIME_WINDOW_BYTES: u64 = 16 << 10;
const RUNS_PER_BLOCK: usize = 512;
const LENGTH_BYTES: usize = size_of::<u16>();
pub(crate) const OUT_OF_ORDER: Malformed = Malformed("the positions in its time list do not rise");

/// Builds a time list one block at a time.
#[derive(Default)]
pub(crate) struct TimeListWriter {
    /// The block being built, which is empty only before the first run and after the last block.
    block: Vec<u8>,
    runs: usize,
    previous: TimeRun,
}

impl TimeListWriter {
    /// Whether the block must end before another run is added.
    pub fn is_block_full(&self) -> bool {
        self.runs == RUNS_PER_BLOCK
    }

    pub fn add(&mut self, run: TimeRun) {
        assert!(self.previous.end < run.end, "times must be added in the order of the log");
        if self.runs == 0 {
            self.block.push(0);
            self.previous = TimeRun::default();
        }
        let change = run.unix_ms.wrapping_sub(self.previous.unix_ms) as i64;
        put_varint(&mut self.block, run.end.0 - self.previous.end.0);
        put_varint(&mut self.block, ((change << 1) ^ (change >> 63)) as u64);
        self.previous = run;
        self.runs += 1;
    }

    /// Appends the block being built to `out`, whose end is at `offset` in `layer`.
    pub fn end_block(&mut self, out: &mut Vec<u8>, layer: LayerId, offset: u64, is_last: bool) {
        let Some(flag) = self.block.first_mut() else { return };
        *flag = is_last.into();
        let mut framed = Vec::new();
        frame::put_plain(&mut framed, layer, offset + LENGTH_BYTES as u64, &self.block);
        out.extend_from_slice(&(framed.len() as u16).to_le_bytes());
        out.append(&mut framed);
        self.block.clear();
        self.runs = 0;
    }
}

/// A block of a time list, whose checksum has been checked.
#[derive(Clone, Debug)]
pub struct TimeBlock(Bytes);

impl TimeBlock {
    /// Its runs, in the order of the log.
    pub fn runs(&self) -> Result<Vec<TimeRun>, Malformed> {
        let mut scratch = Vec::new();
        let mut fields = Cursor::new(frame::open(&self.0, &mut scratch)?);
        let _is_last = fields.u8()?;
        let mut runs = Vec::new();
        let mut run = TimeRun::default();
        while !fields.is_empty() {
            let end = run.end.0.checked_add(fields.varint()?).filter(|&end| end > run.end.0);
            run.end = Lsn(end.ok_or(OUT_OF_ORDER)?);
            let zigzag = fields.varint()?;
            run.unix_ms = run.unix_ms.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
            if runs.len() == RUNS_PER_BLOCK {
                return Err(Malformed("a block of its time list is too long"));
            }
            runs.push(run);
        }
        Ok(runs)
    }
}

/// The whole blocks that one read of a time list has brought.
#[derive(Clone, Debug)]
pub struct TimeWindow {
    /// At least one block.
    pub blocks: Vec<TimeBlock>,
    /// Where in the layer the last of them ends.
    pub end: u64,
    /// Whether the list ends there.
    pub is_last: bool,
}

impl TimeWindow {
    /// Checks `bytes`, which were read from the start of a block of the list, at `offset` in `layer`.
    /// They may end anywhere after that block.
    pub fn check(layer: LayerId, offset: u64, bytes: &[u8]) -> Result<TimeWindow, Malformed> {
        let mut window = TimeWindow { blocks: Vec::new(), end: offset, is_last: false };
        let mut fields = Cursor::new(bytes);
        while !window.is_last
            && let Ok(header) = fields.u16()
            && let Ok(framed) = fields.take(usize::from(header))
        {
            frame::check(layer, window.end + LENGTH_BYTES as u64, framed)?;
            window.blocks.push(TimeBlock(Bytes::copy_from_slice(framed)));
            window.end += (LENGTH_BYTES + framed.len()) as u64;
            window.is_last = framed.first() == Some(&1);
        }
        if window.blocks.is_empty() {
            return Err(Malformed("its time list is cut short"));
        }
        Ok(window)
    }
}
