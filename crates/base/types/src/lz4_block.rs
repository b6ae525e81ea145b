//! LZ4's block format, by the reference library.
//!
//! Its acceleration stays at the default: each step would save a tenth of the time, and take 3 to 5% more
//! of the cache and the bucket. `journal/cheaper-wal.md` has the figures.

use lz4::block::{compress_bound, compress_to_buffer, decompress_to_buffer};

/// Compresses `plain` into `scratch`, which grows as needed. `None` if `plain` has about 2 GiB or more.
pub fn compress<'a>(plain: &[u8], scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    // With room for the worst case, the library does not check for room at each match.
    let room = compress_bound(plain.len()).ok()?;
    scratch.resize(room.max(scratch.len()), 0);
    let bytes = compress_to_buffer(plain, None, false, &mut scratch[..room]).ok()?;
    Some(&scratch[..bytes])
}

/// Writes what `block` holds to the start of `out`, and returns that part. `None` if the block is
/// malformed, or holds more than fits.
pub fn decompress<'a>(block: &[u8], out: &'a mut [u8]) -> Option<&'a [u8]> {
    // The library takes both lengths as an `i32`.
    let (room, _) = (i32::try_from(out.len()).ok()?, i32::try_from(block.len()).ok()?);
    let bytes = decompress_to_buffer(block, Some(room), out).ok()?;
    Some(&out[..bytes])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_blocks_and_those_of_earlier_versions_are_read_by_both() {
        let (mut random, mut scratch) = (fastrand::Rng::with_seed(1), Vec::new());
        for round in 0..6000 {
            let length = [random.usize(1..80), random.usize(1..9000)][round % 2];
            let (mut plain, longest) = (Vec::new(), 1 << random.u8(1..11));
            while plain.len() < length {
                let (kind, count) = (random.u8(..3), random.usize(1..longest));
                plain.extend((0..count).map(|_| random.u8(..=[0, 1, 255][usize::from(kind)])));
            }
            let (plain, mut out) = (&plain[..length], vec![7; length]);
            let earlier = lz4_flex::compress(plain);
            assert!(decompress(&earlier, &mut out) == Some(plain));
            assert!(decompress(&earlier, &mut out[1..]).is_none());
            let own = compress(plain, &mut scratch).unwrap();
            assert!(lz4_flex::decompress(own, length).unwrap() == plain);
        }
    }

    /// The library takes a distance of zero, which the format forbids, for a run of zeros.
    #[test]
    fn a_damaged_block_gives_no_byte_that_was_in_the_buffer() {
        let (mut random, mut scratch) = (fastrand::Rng::with_seed(1), Vec::new());
        let plain = Vec::from_iter((0..2000).map(|_| random.u8(..3)));
        let block = compress(&plain, &mut scratch).unwrap();
        for (at, byte) in (0..block.len()).flat_map(|at| [(at, 0), (at, random.u8(..))]) {
            let mut damaged = block.to_vec();
            damaged[at] = byte;
            let [first, second] =
                [8, 9].map(|old| decompress(&damaged, &mut [old; 4000]).map(<[u8]>::to_vec));
            assert!(first == second);
        }
    }
}
