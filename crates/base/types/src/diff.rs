//! Where two versions of a page differ, for clients that send a write as patches.

use std::ops::Range;

/// What a patch takes in the log beside its data. A gap of up to this is cheaper to send along.
pub const PATCH_OVERHEAD_BYTES: usize = 13;
/// Each patch lengthens the chain that a read must apply, so a page gets only a few.
const MOST_PATCHES: usize = 8;
/// The pages are compared in pieces of this size, which take a few vector instructions each.
const PIECE_BYTES: usize = 64;

/// A few ranges that cover every byte in which two whole pages differ, parted by the widest gaps.
pub fn differing_ranges(old: &[u8], new: &[u8]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let pieces = old.as_chunks::<PIECE_BYTES>().0.iter().zip(new.as_chunks::<PIECE_BYTES>().0);
    for (piece, (old, new)) in pieces.enumerate().filter(|(_, (old, new))| old != new) {
        for (word, (old, new)) in old.as_chunks().0.iter().zip(new.as_chunks().0).enumerate() {
            let bits = u64::from_le_bytes(*old) ^ u64::from_le_bytes(*new);
            if bits != 0 {
                let at = piece * PIECE_BYTES + word * size_of::<u64>();
                let (before, after) = (bits.trailing_zeros() / 8, bits.leading_zeros() / 8);
                add(&mut ranges, at + before as usize..at + size_of::<u64>() - after as usize);
            }
        }
    }
    ranges
}

fn add(ranges: &mut Vec<Range<usize>>, next: Range<usize>) {
    match ranges.last_mut() {
        Some(last) if next.start - last.end <= PATCH_OVERHEAD_BYTES => last.end = next.end,
        _ => ranges.push(next),
    }
    if ranges.len() > MOST_PATCHES
        && let Some(nearest) =
            (1..ranges.len()).min_by_key(|&i| ranges[i].start - ranges[i - 1].end)
    {
        ranges[nearest - 1].end = ranges.remove(nearest).end;
    }
}
