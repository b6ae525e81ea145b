//! How large transfers share the device with readers: in pieces, and mostly one at a time.
//!
//! A read that arrives during a piece waits for it, so pieces are small while the transfers keep up.
//! A piece waits a moment for its turn and then goes anyway, and pieces grow with the number of
//! transfers in progress. So the further the transfers are behind, the more of the device they take.
//! Readers that keep the device's queue full cannot starve them, and so cannot cause flushed layers
//! to be left off the disk.

use std::io;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::Meter;

const SMALLEST_PIECE_BYTES: usize = 64 << 10;
pub const LARGEST_PIECE_BYTES: usize = 8 * SMALLEST_PIECE_BYTES;
const LONGEST_WAIT: Duration = Duration::from_micros(400);

#[derive(Default)]
pub struct IoThrottle {
    turn: Mutex<()>,
    /// Counts the transfers in progress, and not bytes.
    transfers: Meter,
}

impl IoThrottle {
    /// Calls `transfer` for each piece of so many bytes, in order. It blocks.
    pub fn in_pieces(
        &self,
        bytes: usize,
        mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        if bytes <= 2 * SMALLEST_PIECE_BYTES {
            return transfer(0..bytes);
        }
        let (_counted, mut start) = (self.transfers.charge(1), 0);
        while start < bytes {
            let _turn = self.turn.try_lock_for(LONGEST_WAIT);
            let piece_bytes = self.transfers.bytes().div_ceil(2) as usize * SMALLEST_PIECE_BYTES;
            let end = bytes.min(start + piece_bytes.min(LARGEST_PIECE_BYTES));
            transfer(start..end)?;
            start = end;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_grow_while_other_transfers_are_in_progress_and_leave_no_gap() {
        let (throttle, mut others, mut pieces) = (IoThrottle::default(), Vec::new(), Vec::new());
        let note = |piece: Range<usize>| {
            match pieces.len() {
                0 => others.push(throttle.transfers.charge(5)),
                1 => others.push(throttle.transfers.charge(100)),
                _ => others.clear(),
            }
            pieces.push(piece.start >> 10..piece.end >> 10);
            Ok(())
        };
        throttle.in_pieces(860 << 10, note).unwrap();
        assert_eq!(pieces, [0..64, 64..256, 256..768, 768..832, 832..860]);
    }
}
