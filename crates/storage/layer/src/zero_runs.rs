//! An LZ4 encoder whose only matches are runs of zeros.
//!
//! A block of padded noise, such as encrypted or compressed fields, has no other matches. Searching
//! for them takes four fifths of a general encoder's time.

const WORD_BYTES: usize = size_of::<u64>();
/// The format's shortest match, and the length at which one of a token's fields overflows.
const LEAST_MATCH_BYTES: usize = 4;
const TOKEN_LIMIT: usize = 15;
/// The format wants no match to begin this close to the end.
const LAST_BYTES: usize = 12;

/// Appends `plain` to `out` as one LZ4 block.
pub fn compress(plain: &[u8], out: &mut Vec<u8>) {
    let (words, _) = plain[..plain.len().saturating_sub(LAST_BYTES)].as_chunks::<WORD_BYTES>();
    let word = |at: usize| words.get(at).map_or(u64::MAX, |&word| u64::from_le_bytes(word));
    let (mut written, mut next) = (0, 0);
    while let Some(first) = (next..words.len()).find(|&at| word(at) == 0) {
        next = (first..words.len()).find(|&at| word(at) != 0).unwrap_or(words.len());
        let zeros_before = word(first.wrapping_sub(1)).leading_zeros() as usize / 8;
        // The run's first zero is a literal, which the match repeats.
        let start = first * WORD_BYTES - zeros_before + 1;
        let end = next * WORD_BYTES + word(next).trailing_zeros() as usize / 8;
        let match_length = end - start - LEAST_MATCH_BYTES;
        put_literals(out, &plain[written..start], match_length);
        out.extend_from_slice(&1_u16.to_le_bytes());
        put_overflow(out, match_length);
        written = end;
    }
    put_literals(out, &plain[written..], 0);
}

#[inline]
fn put_literals(out: &mut Vec<u8>, literals: &[u8], match_length: usize) {
    out.push((literals.len().min(TOKEN_LIMIT) << 4 | match_length.min(TOKEN_LIMIT)) as u8);
    put_overflow(out, literals.len());
    out.extend_from_slice(literals);
}

/// Writes the part of a length that its token has no room for.
#[inline]
fn put_overflow(out: &mut Vec<u8>, length: usize) {
    let Some(mut rest) = length.checked_sub(TOKEN_LIMIT) else { return };
    while rest >= u8::MAX.into() {
        out.push(u8::MAX);
        rest -= usize::from(u8::MAX);
    }
    out.push(rest as u8);
}

#[cfg(test)]
mod tests {
    use tidewell_types::lz4_block;

    use super::*;

    fn compressed(plain: &[u8]) -> Vec<u8> {
        let mut block = Vec::new();
        compress(plain, &mut block);
        assert!(lz4_block::decompress(&block, &mut vec![7; plain.len()]) == Some(plain));
        block
    }

    #[test]
    fn any_mixture_of_zeros_and_noise_comes_back_and_ends_in_literals() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..5000 {
            let length = [random.usize(1..50), random.usize(1..9000)][round % 2];
            let (mut plain, longest) = (Vec::new(), 1 << random.u8(1..11));
            while plain.len() < length {
                let (is_zeros, count) = (random.bool(), random.usize(1..longest));
                plain.extend((0..count).map(|_| if is_zeros { 0 } else { random.u8(..) }));
            }
            let last_bytes = &plain[length.saturating_sub(LAST_BYTES)..length];
            assert!(compressed(&plain[..length]).ends_with(last_bytes));
        }
    }

    #[test]
    fn a_run_takes_six_bytes_wherever_it_begins() {
        for start in 20..40 {
            let mut plain = [7; 200];
            plain[start..][..50].fill(0);
            assert_eq!(compressed(&plain).len(), 2 + 150 + 6);
        }
    }
}
