//! How large transfers share the device with readers: in small pieces, and mostly one at a time.
//!
//! A read that arrives during a piece waits for it, so pieces are large only while there are no readers.
//! A piece waits a moment for its turn and then goes anyway. So the more transfers are behind, the more
//! of the device they take, and readers cannot starve them.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

pub const LARGE_PIECE_BYTES: usize = 256 << 10;
const SMALL_PIECE_BYTES: usize = 64 << 10;
const LONGEST_WAIT: Duration = Duration::from_micros(400);
/// So many pieces are small after each read.
const CAREFUL_PIECES: u32 = 4;

#[derive(Default)]
pub struct IoThrottle {
    turn: Mutex<()>,
    careful_pieces: AtomicU32,
}

impl IoThrottle {
    pub fn record_small_read(&self) {
        if self.careful_pieces.load(Relaxed) < CAREFUL_PIECES {
            self.careful_pieces.store(CAREFUL_PIECES, Relaxed);
        }
    }

    /// Calls `transfer` for each piece of so many bytes, in order. It blocks.
    pub fn in_pieces(
        &self,
        bytes: usize,
        mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        if bytes <= 2 * SMALL_PIECE_BYTES {
            return transfer(0..bytes);
        }
        let mut start = 0;
        while start < bytes {
            let _turn = self.turn.try_lock_for(LONGEST_WAIT);
            let is_small =
                self.careful_pieces.try_update(Relaxed, Relaxed, |n| n.checked_sub(1)).is_ok();
            let end =
                bytes.min(start + if is_small { SMALL_PIECE_BYTES } else { LARGE_PIECE_BYTES });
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
    fn pieces_are_small_after_a_read_and_leave_no_gap() {
        let (bulk, mut pieces) = (IoThrottle::default(), Vec::new());
        let note = |piece: Range<usize>| {
            if piece.start == 0 {
                bulk.record_small_read();
            }
            pieces.push(piece.start >> 10..piece.end >> 10);
            Ok(())
        };
        bulk.in_pieces(800 << 10, note).unwrap();
        assert_eq!(pieces, [0..256, 256..320, 320..384, 384..448, 448..512, 512..768, 768..800]);
    }
}
