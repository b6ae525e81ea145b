//! An encoder of LZ4 blocks for inputs of under 16 KiB. Any LZ4 decoder reads its output.
//!
//! The usual encoder stops at each match, and a page has about 600 that the processor cannot foresee.
//! This one makes three passes with next to no unpredictable branch: it *finds* repeated words,
//! *extends* them to matches, and *writes* those. On pages and small records it takes 20 to
//! 40% less time than `lz4_flex`, for 3% more bytes. See `journal/cost-of-writing.md`.
//!
//! The buffers' sizes are powers of two. Taking an index modulo that changes nothing, and spares its check.

use std::cell::RefCell;
use std::hint::select_unpredictable;

/// Longer inputs, which are rare, are left to `lz4_flex`.
const POSITIONS: usize = 1 << 14;
const MOST_REPEATS: usize = (POSITIONS / STRIDE).next_power_of_two();
const HASH_BITS: u32 = 12;
/// Every position is remembered, but only one in this many is looked up. A match of six bytes has such
/// a position, and is extended backwards from there.
const STRIDE: usize = 3;
/// The format's shortest match.
const WORD_BYTES: usize = 4;
/// The format lets no match begin, and none end, nearer than this to the end of the input.
const LAST_START_BYTES: usize = 12;
const LAST_END_BYTES: usize = 5;
/// The input has this much room before it, since matches are extended backwards by as much in one step.
const BEFORE_BYTES: usize = size_of::<u64>();
/// This many literals are always copied, which is quicker than asking how many there are.
const COPIED_BYTES: usize = 48;
const INPUT_BYTES: usize = BEFORE_BYTES + POSITIONS + COPIED_BYTES;

/// Replaces the bytes of `buffer` from `start` on with their LZ4 block, and returns true, if that is
/// shorter than `limit_bytes`.
pub fn compress_in_place(buffer: &mut Vec<u8>, start: usize, limit_bytes: usize) -> bool {
    thread_local!(static ENCODER: RefCell<Encoder> = RefCell::new(Encoder::new()));
    let replace = |buffer: &mut Vec<u8>, block: &[u8]| {
        let is_shorter = block.len() < limit_bytes;
        if is_shorter {
            buffer.truncate(start);
            buffer.extend_from_slice(block);
        }
        is_shorter
    };
    let length = buffer.len() - start;
    if length >= POSITIONS {
        let block = lz4_flex::compress(&buffer[start..]);
        return replace(buffer, &block);
    }
    ENCODER.with_borrow_mut(|Encoder { input, repeats, matches, output }| {
        input[BEFORE_BYTES..][..length].copy_from_slice(&buffer[start..]);
        let repeats = find_repeats(input, length, repeats);
        let matches = extend_to_matches(input, length, repeats, matches);
        replace(buffer, write_block(input, length, matches, output))
    })
}

/// What earlier inputs have left in these buffers has no effect on the output.
struct Encoder {
    input: Box<Input>,
    repeats: Box<[Repeat; MOST_REPEATS]>,
    matches: Box<[Match; POSITIONS / WORD_BYTES]>,
    output: Box<Output>,
}

type Input = [u8; INPUT_BYTES];
type Output = [u8; POSITIONS + POSITIONS / 128];
/// The position of a word, and an earlier position of the same word.
type Repeat = [u16; 2];
/// A start, an end, and how far back the same bytes are.
type Match = [u16; 3];

impl Encoder {
    fn new() -> Encoder {
        fn zeros<T: Copy, const N: usize>(zero: T) -> Box<[T; N]> {
            vec![zero; N].try_into().unwrap_or_else(|_| unreachable!("the length is N"))
        }
        Encoder {
            input: zeros(0),
            repeats: zeros([0; 2]),
            matches: zeros([0; 3]),
            output: zeros(0),
        }
    }
}

#[inline(never)]
fn find_repeats<'a>(
    input: &Input,
    length: usize,
    repeats: &'a mut [Repeat; MOST_REPEATS],
) -> &'a [Repeat] {
    let word_at = |at: usize| u32::from_le_bytes(bytes_at(input, BEFORE_BYTES + at));
    let hash_at = |at| (word_at(at).wrapping_mul(0x9e37_79b1) >> (32 - HASH_BITS)) as usize;
    let (mut last_seen, mut count) = ([0u16; 1 << HASH_BITS], 0);
    let mut at = 1;
    while at + LAST_START_BYTES <= length % POSITIONS {
        let earlier = last_seen[hash_at(at)];
        (at..at + STRIDE).for_each(|at| last_seen[hash_at(at)] = at as u16);
        repeats[count % MOST_REPEATS] = [at as u16, earlier];
        count += usize::from(word_at(at) == word_at(earlier.into()));
        at += STRIDE;
    }
    // A repeat that only continues the one before would be extended to the same match.
    let (mut kept, mut continuation) = (0, [0; 2]);
    for number in 0..count {
        let repeat = repeats[number];
        repeats[kept % MOST_REPEATS] = repeat;
        kept += usize::from(repeat != continuation);
        continuation = repeat.map(|at| at + STRIDE as u16);
    }
    &repeats[..kept]
}

/// The matches are in order and do not overlap.
#[inline(never)]
fn extend_to_matches<'a>(
    input: &Input,
    length: usize,
    repeats: &[Repeat],
    matches: &'a mut [Match; POSITIONS / WORD_BYTES],
) -> &'a [Match] {
    let before = |at| u64::from_be_bytes(bytes_at(input, at));
    let after = |at| u128::from_le_bytes(bytes_at(input, BEFORE_BYTES + at));
    let (mut count, mut covered) = (0, 0);
    for repeat in repeats {
        let [at, earlier] = repeat.map(|at| usize::from(at) % POSITIONS);
        let backwards = (before(at) ^ before(earlier)).trailing_zeros() as usize / 8;
        let mut forwards = WORD_BYTES;
        loop {
            let difference = after(at + forwards) ^ after(earlier + forwards);
            forwards += difference.trailing_zeros() as usize / 8;
            // Following every repeat through a long match would take quadratic time.
            if difference != 0 || !(covered..length).contains(&(at + forwards)) {
                break;
            }
        }
        let start = (at - backwards.min(earlier)).max(covered);
        let end = (at + forwards).min(length - LAST_END_BYTES);
        let is_match = (start + WORD_BYTES <= end) & (start + LAST_START_BYTES <= length);
        matches[count] = [start, end, at - earlier].map(|it| it as u16);
        count += usize::from(is_match);
        covered = select_unpredictable(is_match, end, covered);
    }
    &matches[..count]
}

#[inline(never)]
fn write_block<'a>(
    input: &Input,
    length: usize,
    matches: &[Match],
    output: &'a mut Output,
) -> &'a [u8] {
    let (input, mut written, mut covered) = (&input[BEFORE_BYTES..], 0, 0);
    for &[start, end, distance] in matches {
        let (literals, extra) =
            (usize::from(start) - covered, usize::from(end - start) - WORD_BYTES);
        output[written] = (literals.min(15) << 4 | extra.min(15)) as u8;
        written = write_long_count(output, written + 1, literals);
        output[written..][..COPIED_BYTES].copy_from_slice(&input[covered..][..COPIED_BYTES]);
        if literals > COPIED_BYTES {
            output[written..][..literals].copy_from_slice(&input[covered..][..literals]);
        }
        written += literals;
        output[written..][..2].copy_from_slice(&distance.to_le_bytes());
        written = write_long_count(output, written + 2, extra);
        covered = end.into();
    }
    let literals = &input[covered..length];
    output[written] = (literals.len().min(15) << 4) as u8;
    written = write_long_count(output, written + 1, literals.len());
    output[written..][..literals.len()].copy_from_slice(literals);
    &output[..written + literals.len()]
}

/// Writes the part of `count` that does not fit the four bits of a token, and returns where that ends.
#[inline]
fn write_long_count(output: &mut Output, mut at: usize, mut count: usize) -> usize {
    while count >= 15 + 255 {
        std::hint::cold_path();
        output[at] = 255;
        (at, count) = (at + 1, count - 255);
    }
    output[at] = count.wrapping_sub(15) as u8;
    at + usize::from(count >= 15)
}

#[inline]
fn bytes_at<const N: usize>(input: &Input, at: usize) -> [u8; N] {
    *input[at..].first_chunk().expect("the input has room after it")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks that another implementation decodes the block, and that its end keeps the format's rules.
    fn block_of(plain: &[u8]) -> Vec<u8> {
        let mut block = plain.to_vec();
        assert!(compress_in_place(&mut block, 0, usize::MAX));
        assert!(lz4_flex::decompress(&block, plain.len()).unwrap() == plain);
        assert!(block.ends_with(&plain[plain.len().saturating_sub(LAST_END_BYTES)..]));
        block
    }

    /// Noise from a small or a large alphabet, and copies of any length from any distance.
    fn mixture(random: &mut fastrand::Rng, length: usize) -> Vec<u8> {
        let (longest, highest) = (1 << random.u8(1..12), u8::MAX >> random.u8(..8));
        let mut plain = vec![random.u8(..)];
        while plain.len() < length {
            let reach = plain.len().min(1 << random.u8(..17));
            let (distance, is_copy) = (random.usize(1..=reach), random.bool());
            for _ in 0..random.usize(1..=longest) {
                let copied = plain[plain.len() - distance];
                plain.push(if is_copy { copied } else { random.u8(..=highest) });
            }
        }
        plain.truncate(length);
        plain
    }

    #[test]
    fn any_input_comes_back_and_its_block_does_not_depend_on_earlier_inputs() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..20_000 {
            let length = match round % 100 {
                0 => POSITIONS - random.usize(..20),
                1..10 => random.usize(..10_000),
                _ => random.usize(..300),
            };
            let plain = mixture(&mut random, length);
            let block = block_of(&plain);
            block_of(&vec![random.u8(..2); (length + 100).min(POSITIONS - 1)]);
            assert!(block_of(&plain) == block);
        }
    }

    #[test]
    fn counts_of_every_size_come_back() {
        let mut noise = vec![0; POSITIONS - 1];
        fastrand::Rng::with_seed(1).fill(&mut noise);
        for count in 0..1000 {
            let block = block_of(&[&noise[..count], &vec![7; count], &noise[2000..2020]].concat());
            assert!(block.len() < count + 40);
        }
        block_of(&noise);
        assert!(block_of(&[0; POSITIONS]).len() < 300);
    }

    #[test]
    fn text_shrinks_nearly_as_much_as_with_the_usual_encoder() {
        let text = include_bytes!("lz4.rs");
        assert!(block_of(text).len() * 100 < lz4_flex::compress(text).len() * 105);
    }
}
