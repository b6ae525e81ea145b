//! The compressed form of a long record, which is the same in memtables, in the page cache and in
//! layer files. A page is therefore compressed once, and only copied after that.
//!
//! ```text
//! packed = rest run{runs} runs:u16 length:u16 codec:u8
//! run    = first_word:u16 words:u16
//! ```
//!
//! Runs of zeros, such as the free space in a page, are left out, and each `run` says where some of the
//! `rest` belongs. LZ4 could do that too, but takes three to five times as long each way. So it gets
//! only the rest, and is undone at reads only if it makes that a good deal shorter.

use std::cell::RefCell;
use std::ops::Range;

use crate::{Malformed, Page, Redo, lz4_block};

/// The lengths of records that are worth packing. A shorter one gains too little, and the packed form
/// of a longer one might not fit a length of 16 bits.
pub const PACKABLE_BYTES: Range<usize> = 1 << 10..u16::MAX as usize - MAX_GROWTH_BYTES;

const MAX_GROWTH_BYTES: usize = RUN_BYTES + TRAILER_BYTES;
const WORD_BYTES: usize = 8;
const RUN_BYTES: usize = 4;
const TRAILER_BYTES: usize = 5;
const PLAIN: u8 = 0;
const LZ4: u8 = 1;
const MALFORMED: Malformed = Malformed("a packed record contradicts itself");

thread_local! {
    static SCRATCH: RefCell<(Vec<u8>, Vec<[u16; 2]>)> =
        RefCell::new((vec![0; u16::MAX.into()], Vec::new()));
}

/// A record as it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// The bytes that were in the log.
    Plain(&'a [u8]),
    /// A base, as [`pack`] made it.
    PackedBase(&'a [u8]),
}

impl<'a> Record<'a> {
    /// The bytes that are stored.
    pub fn stored(self) -> &'a [u8] {
        let (Record::Plain(bytes) | Record::PackedBase(bytes)) = self;
        bytes
    }

    /// Whether the record's result does not depend on the page before it.
    pub fn is_base(self, redo: &dyn Redo) -> bool {
        match self {
            Record::Plain(record) => redo.is_base(record),
            Record::PackedBase(_) => true,
        }
    }

    /// Shows `look` the record as it was in the log.
    #[inline]
    pub fn with_plain<T>(self, look: impl FnOnce(&[u8]) -> T) -> Result<T, Malformed> {
        match self {
            Record::Plain(record) => Ok(look(record)),
            Record::PackedBase(packed) => with_unpacked(packed, look),
        }
    }

    /// Changes `page` as the record says. Ingest checks every record, so only damage makes this fail.
    #[inline]
    pub fn apply(self, redo: &dyn Redo, page: &mut Page) -> Result<(), Malformed> {
        self.with_plain(|record| redo.apply(record, page))?.map_err(|invalid| Malformed(invalid.0))
    }
}

/// Shows `look` the bytes that were packed. It must not unpack anything itself.
pub fn with_unpacked<T>(packed: &[u8], look: impl FnOnce(&[u8]) -> T) -> Result<T, Malformed> {
    thread_local!(static UNPACKED: RefCell<Vec<u8>> = RefCell::new(vec![0; u16::MAX.into()]));
    UNPACKED.with_borrow_mut(|plain| unpack(packed, plain).map(look).ok_or(MALFORMED))
}

/// Appends the packed form of `plain`, which must be shorter than 64 KiB.
pub fn pack(plain: &[u8], out: &mut Vec<u8>) {
    pack_with::<1>(plain, out, true);
}

/// As [`pack`], but it only leaves out zeros. That is for bytes that are soon packed again.
pub fn pack_quickly(plain: &[u8], out: &mut Vec<u8>) {
    pack_with::<1>(plain, out, false);
}

/// Like [`pack_quickly`], but leaves out zeros only 64 at a time. A page with many scattered changes then
/// has far fewer runs to find and to copy.
pub fn pack_coarsely(plain: &[u8], out: &mut Vec<u8>) {
    pack_with::<8>(plain, out, false);
}

fn pack_with<const UNIT_WORDS: usize>(plain: &[u8], out: &mut Vec<u8>, tries_lz4: bool) {
    let (start, (words, tail)) = (out.len(), plain.as_chunks::<WORD_BYTES>());
    let length = u16::try_from(plain.len()).expect("it is shorter than 64 KiB");
    SCRATCH.with_borrow_mut(|(scratch, runs)| {
        find_runs::<UNIT_WORDS>(words, runs);
        let kept_bytes = |&[_, count]: &[u16; 2]| usize::from(count) * WORD_BYTES + RUN_BYTES;
        out.reserve(runs.iter().map(kept_bytes).sum::<usize>() + tail.len() + TRAILER_BYTES);
        for &[first, count] in &*runs {
            out.extend_from_slice(words[first.into()..][..count.into()].as_flattened());
        }
        out.extend_from_slice(tail);
        let rest_bytes = out.len() - start;
        let rest = Some(&out[start..]).filter(|rest| tries_lz4 && !looks_like_noise(rest));
        let codec = match rest.and_then(|rest| lz4_block::compress(rest, scratch)) {
            Some(compressed) if compressed.len() < rest_bytes - rest_bytes / 8 => {
                out.truncate(start);
                out.extend_from_slice(compressed);
                LZ4
            }
            _ => PLAIN,
        };
        let numbers = runs.as_flattened().iter().copied().chain([runs.len() as u16, length]);
        numbers.for_each(|number| out.extend_from_slice(&number.to_le_bytes()));
        out.push(codec);
    });
}

/// Writes what was packed to the start of `out`, and returns that part. `None` if it is malformed.
fn unpack<'a>(packed: &[u8], out: &'a mut [u8]) -> Option<&'a [u8]> {
    let number = |low, high| usize::from(u16::from_le_bytes([low, high]));
    let (body, &[r0, r1, l0, l1, codec]) = packed.split_last_chunk()?;
    let (rest, runs) = body.split_at(body.len().checked_sub(number(r0, r1) * RUN_BYTES)?);
    let out = out.get_mut(..number(l0, l1))?;
    let mut spread = |mut rest: &[u8]| {
        let (words, tail) = out.as_chunks_mut::<WORD_BYTES>();
        let mut end = 0;
        for &[f0, f1, c0, c1] in runs.as_chunks().0 {
            let first = number(f0, f1);
            words.get_mut(end..first)?.as_flattened_mut().fill(0);
            end = first + number(c0, c1);
            let run = words.get_mut(first..end)?.as_flattened_mut();
            run.copy_from_slice(rest.split_off(..run.len())?);
        }
        words[end..].as_flattened_mut().fill(0);
        (tail.len() == rest.len()).then(|| tail.copy_from_slice(rest))
    };
    match codec {
        PLAIN => spread(rest),
        LZ4 => {
            SCRATCH.with_borrow_mut(|(scratch, _)| spread(lz4_block::decompress(rest, scratch)?))
        }
        _ => None,
    }?;
    Some(out)
}

/// Whether a sample has nearly as many different bytes as noise would, which is about 160. Bytes that
/// were compressed or encrypted already look like that, and trying LZ4 would double the cost of packing.
pub fn looks_like_noise(bytes: &[u8]) -> bool {
    let mut seen = [0u8; 256];
    for piece in bytes.chunks(bytes.len().div_ceil(16).max(1)) {
        piece.iter().take(16).for_each(|&byte| seen[usize::from(byte)] = 1);
    }
    seen.into_iter().map(u32::from).sum::<u32>() > 128
}

/// Finds the runs of words that are kept. One or two zero words are not worth ending a run for.
fn find_runs<const UNIT_WORDS: usize>(words: &[[u8; WORD_BYTES]], runs: &mut Vec<[u16; 2]>) {
    runs.clear();
    let (units, rest) = words.as_chunks::<UNIT_WORDS>();
    for (group, units) in units.chunks(64).enumerate() {
        let mut kept = nonzero_units(units);
        while kept != 0 {
            let skipped = kept.trailing_zeros();
            let count = (kept >> skipped).trailing_ones();
            kept &= u64::MAX.unbounded_shl(skipped + count);
            let [first, count] =
                [group as u32 * 64 + skipped, count].map(|units| units as u16 * UNIT_WORDS as u16);
            match runs.last_mut() {
                Some([start, length]) if *start + *length + 2 >= first => {
                    *length = first + count - *start;
                }
                _ => runs.push([first, count]),
            }
        }
    }
    if !rest.is_empty() {
        runs.push([(words.len() - rest.len()) as u16, rest.len() as u16]);
    }
}

/// A bit for each of up to 64 units that is not all zeros.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "AVX2 is detected at run time"))]
fn nonzero_units<const UNIT_WORDS: usize>(units: &[[[u8; WORD_BYTES]; UNIT_WORDS]]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if UNIT_WORDS == 1 && is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the instructions.
        return unsafe { nonzero_words(units.as_flattened()) };
    }
    units.iter().rev().fold(0, |mask, unit| {
        let any = unit.iter().fold(0, |any, word| any | u64::from_ne_bytes(*word));
        mask << 1 | u64::from(any != 0)
    })
}

/// This form of the loop is four times as fast with AVX2, and twice as slow without.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn nonzero_words(words: &[[u8; WORD_BYTES]]) -> u64 {
    // A closure would inherit the feature, and could then not be inlined into an iterator's `fold`.
    let mut mask = 0;
    for (at, word) in words.iter().enumerate() {
        mask |= u64::from(u64::from_ne_bytes(*word) != 0) << at;
    }
    mask
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed_bytes(plain: &[u8]) -> usize {
        let mut packed = vec![9];
        for pack in [pack_coarsely, pack] {
            packed.truncate(1);
            pack(plain, &mut packed);
            assert!(unpack(&packed[1..], &mut vec![7; plain.len() + 3]) == Some(plain));
        }
        packed.len() - 1
    }

    #[test]
    fn any_mixture_of_zeros_noise_and_repeats_comes_back_and_barely_grows() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..3000 {
            let length = [random.usize(..40), 8192, random.usize(..65_536)][round % 3];
            let (mut plain, longest) = (Vec::new(), 1 << random.u8(1..13));
            while plain.len() < length {
                let (kind, count) = (random.u8(..3), random.usize(1..longest));
                plain.extend((0..count).map(|_| if kind < 2 { kind } else { random.u8(..) }));
            }
            assert!(packed_bytes(&plain[..length]) <= length + MAX_GROWTH_BYTES);
        }
    }

    #[test]
    fn damaged_packed_bytes_cause_no_panic_and_leave_no_byte_of_an_earlier_record() {
        let (mut random, mut page) = (fastrand::Rng::with_seed(1), [0; 8193]);
        page[100..900].copy_from_slice(&b"a row of text.  ".repeat(50));
        for noise_bytes in [0, 3000] {
            random.fill(&mut page[5000..][..noise_bytes]);
            let (mut packed, mut refused) = (Vec::new(), 0);
            pack(&page, &mut packed);
            for _ in 0..5000 {
                let mut damaged = packed.clone();
                damaged[packed.len() - random.usize(1..30)] = random.u8(..);
                let [first, second] = [1, 2]
                    .map(|earlier| unpack(&damaged, &mut [earlier; 1 << 16]).map(<[u8]>::to_vec));
                assert!(first == second);
                refused += usize::from(first.is_none());
            }
            assert!(refused > 1000, "{refused}");
        }
    }

    #[test]
    fn both_a_hole_and_text_shrink() {
        let mut page = [0; 8192];
        fastrand::Rng::with_seed(1).fill(&mut page[..3000]);
        assert!(packed_bytes(&page) < 3020);
        page[..6000].copy_from_slice(&b"a row of text. ".repeat(400));
        assert!(packed_bytes(&page) < 100);
    }
}
