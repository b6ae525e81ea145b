//! Fetches ahead of a scan. The kernel looks only 128 KiB ahead, which is one request at a time.

use std::ops::Range;

/// The kernel asks for this many blocks at once only when it has detected a scan.
const SCAN_BLOCKS: u64 = 16;
/// The size of one fetch.
const STEP_BLOCKS: u64 = 128;
/// 8 MiB in flight are 400 MB/s from a bucket that takes 20 ms.
const MAX_WINDOW_BLOCKS: u64 = 1024;

/// One file's latest scan. The window grows with the scan, so that a short one wastes little.
#[derive(Debug, Default)]
pub struct ReadAhead {
    /// From where the scan began to where the fetches end.
    covered: Range<u64>,
}

impl ReadAhead {
    /// Notes a read, and returns the blocks to fetch ahead of it, one range for each request.
    /// They pass `room_blocks` by less than one request.
    pub fn after(
        &mut self,
        read: Range<u64>,
        file_blocks: u64,
        room_blocks: u64,
    ) -> Vec<Range<u64>> {
        if read.end - read.start < SCAN_BLOCKS {
            return Vec::new();
        }
        let earliest = self.covered.end.saturating_sub(2 * MAX_WINDOW_BLOCKS);
        if !(self.covered.start.max(earliest)..=self.covered.end).contains(&read.start) {
            self.covered = read.clone();
        }
        self.covered.end = self.covered.end.max(read.end);
        let window = (2 * (read.end - self.covered.start)).min(MAX_WINDOW_BLOCKS);
        let goal = file_blocks.min(read.end + window).min(self.covered.end + room_blocks);
        let mut steps = Vec::new();
        while self.covered.end < goal {
            let end = file_blocks.min(self.covered.end + STEP_BLOCKS);
            steps.push(std::mem::replace(&mut self.covered.end, end)..end);
        }
        steps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_scan_has_every_later_block_fetched_once_and_early() {
        let mut ahead = ReadAhead::default();
        for _ in 0..2 {
            let mut fetched_to = 16;
            for start in (0..5000).step_by(16) {
                for step in ahead.after(start..start + 16, 5000, 4096) {
                    assert_eq!(step.start, fetched_to);
                    fetched_to = step.end;
                }
                assert!(fetched_to >= (start + start.min(MAX_WINDOW_BLOCKS)).min(5000));
                assert!(fetched_to <= start + 16 + MAX_WINDOW_BLOCKS + STEP_BLOCKS);
            }
            assert_eq!(fetched_to, 5000);
        }
    }

    #[test]
    fn a_small_read_fetches_nothing_ahead() {
        assert_eq!(ReadAhead::default().after(7..8, 5000, 4096), []);
    }
}
