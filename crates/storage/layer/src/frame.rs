//! The wrapping of every block and of the table: compression, and a checksum tied to its place.
//!
//! ```text
//! frame = payload plain_length:u32 codec:u8 checksum:u32
//! ```

use tidewell_types::{Cursor, Malformed, looks_like_noise, lz4_block};

use crate::{LayerId, zero_runs};

const TRAILER_BYTES: usize = 9;
const PLAIN: u8 = 0;
const LZ4: u8 = 1;
/// A block that begins with a packed base. It is not compressed again.
const PACKED_BASE: u8 = 2;
/// LZ4 cannot expand its input further, which bounds what a forged length can make us allocate.
const MAX_EXPANSION: usize = 255;
/// Fewer bytes than this gain less from LZ4 than clearing its table costs.
const LEAST_COMPRESSED_BYTES: usize = 128;
/// At most this many frames in a row are left plain without a trial.
const MOST_UNTRIED: u32 = 16;
/// The same in a hurry. Every trial fails on small records of rows, and takes as long as writing four frames.
const MOST_UNTRIED_IN_A_HURRY: u32 = 64;

/// Compresses the frames of one layer. After a frame that has not shrunk it leaves the next one plain
/// without trying, after another the next two, and so on. So noise costs next to nothing.
#[derive(Default)]
pub struct Compressor {
    /// Whether a frame that shrinks by less than a quarter counts as a failure too.
    pub is_hurried: bool,
    without_zeros: Vec<u8>,
    scratch: Vec<u8>,
    /// How many frames it leaves plain after the next failure, and how many before the next trial.
    backoff: u32,
    untried: u32,
}

impl Compressor {
    /// Makes a frame at `offset` in a layer out of the bytes of `out` from `start` on.
    pub fn seal(&mut self, out: &mut Vec<u8>, start: usize, layer: LayerId, offset: u64) {
        let length = out.len() - start;
        let mut codec = PLAIN;
        if let Some(compressed) = self.compress(&out[start..]) {
            out.truncate(start);
            out.extend_from_slice(compressed);
            codec = LZ4;
        }
        seal(out, start, layer, offset, length, codec);
    }

    fn compress(&mut self, plain: &[u8]) -> Option<&[u8]> {
        if plain.len() < LEAST_COMPRESSED_BYTES {
            return None;
        }
        if self.untried > 0 {
            self.untried -= 1;
            return None;
        }
        self.without_zeros.clear();
        zero_runs::compress(plain, &mut self.without_zeros);
        if self.without_zeros.len() < plain.len() - plain.len() / 4
            && looks_like_noise(&self.without_zeros)
        {
            self.backoff = 0;
            return Some(&self.without_zeros);
        }
        let compressed = lz4_block::compress(plain, &mut self.scratch)?;
        // A smaller gain is not worth decompressing at every read.
        if compressed.len() < plain.len() - plain.len() / if self.is_hurried { 4 } else { 16 } {
            self.backoff = 0;
            return Some(compressed);
        }
        // A short block between two bases says little about the others.
        if plain.len() >= 8 * LEAST_COMPRESSED_BYTES {
            let most = if self.is_hurried { MOST_UNTRIED_IN_A_HURRY } else { MOST_UNTRIED };
            self.backoff = (2 * self.backoff).clamp(1, most);
            self.untried = self.backoff;
        }
        None
    }
}

/// Appends to `out` the frame that holds `plain` at `offset` in a layer, with no compression.
pub fn put_plain(out: &mut Vec<u8>, layer: LayerId, offset: u64, plain: &[u8]) {
    let start = out.len();
    out.extend_from_slice(plain);
    seal(out, start, layer, offset, plain.len(), PLAIN);
}

/// As [`Compressor::seal`], for a block whose first record is a packed base.
pub fn seal_with_packed_base(out: &mut Vec<u8>, start: usize, layer: LayerId, offset: u64) {
    seal(out, start, layer, offset, out.len() - start, PACKED_BASE);
}

/// Adds the trailer to the payload that begins at `start`.
fn seal(out: &mut Vec<u8>, start: usize, layer: LayerId, offset: u64, length: usize, codec: u8) {
    out.extend_from_slice(&(length as u32).to_le_bytes());
    out.push(codec);
    let checksum = checksum(layer, offset, &out[start..]);
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// Whether a checked frame was made by [`seal_with_packed_base`].
pub fn has_packed_base(frame: &[u8]) -> bool {
    frame.last_chunk::<5>().is_some_and(|&[codec, ..]| codec == PACKED_BASE)
}

/// Fails unless `frame` is what was written at `offset` in `layer`.
pub fn check(layer: LayerId, offset: u64, frame: &[u8]) -> Result<(), Malformed> {
    match frame.split_last_chunk() {
        Some((covered, stored)) if checksum(layer, offset, covered).to_le_bytes() == *stored => {
            Ok(())
        }
        _ => Err(Malformed("a checksum does not match")),
    }
}

/// The size of what a checked frame holds.
pub fn plain_bytes(frame: &[u8]) -> Result<usize, Malformed> {
    let trailer = frame.last_chunk::<TRAILER_BYTES>().ok_or(Malformed("a frame is too short"))?;
    Ok(Cursor::new(trailer).u32()? as usize)
}

/// What a checked frame holds. It is decompressed into `scratch` if it has to be.
pub fn open<'a>(frame: &'a [u8], scratch: &'a mut Vec<u8>) -> Result<&'a [u8], Malformed> {
    let (payload, trailer) =
        frame.split_last_chunk::<TRAILER_BYTES>().ok_or(Malformed("a frame is too short"))?;
    let mut trailer = Cursor::new(trailer);
    let length = trailer.u32()? as usize;
    match trailer.u8()? {
        PLAIN | PACKED_BASE if length == payload.len() => Ok(payload),
        LZ4 if length <= payload.len() * MAX_EXPANSION => {
            if scratch.len() < length {
                scratch.resize(length, 0);
            }
            match lz4_block::decompress(payload, &mut scratch[..length]) {
                Some(plain) if plain.len() == length => Ok(plain),
                _ => Err(Malformed("a frame does not decompress")),
            }
        }
        _ => Err(Malformed("a frame's codec or length is wrong")),
    }
}

/// Mixing in the layer and the offset catches intact bytes in the wrong file or the wrong place.
fn checksum(layer: LayerId, offset: u64, covered: &[u8]) -> u32 {
    let mut place = [0; 24];
    place[..16].copy_from_slice(&layer.0);
    place[16..].copy_from_slice(&offset.to_le_bytes());
    crc_fast::crc32_iscsi(covered) ^ crc_fast::crc32_iscsi(&place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hurried_compressor_gives_up_only_small_gains() {
        for (zeros, expected) in [(0, [false, false]), (1500, [true, false]), (4000, [true, true])]
        {
            let mut plain = vec![0; 8192];
            fastrand::Rng::with_seed(1).fill(&mut plain[zeros..]);
            let is_compressed = [false, true].map(|is_hurried| {
                let mut frame = plain.clone();
                Compressor { is_hurried, ..Compressor::default() }.seal(
                    &mut frame,
                    0,
                    LayerId([1; 16]),
                    0,
                );
                assert_eq!(open(&frame, &mut Vec::new()), Ok(&plain[..]));
                frame.len() < plain.len()
            });
            assert_eq!(is_compressed, expected);
        }
    }

    #[test]
    fn a_hurried_compressor_seldom_tries_noise_and_still_notices_a_change() {
        let mut compressor = Compressor { is_hurried: true, ..Compressor::default() };
        let (mut noise, mut trials) = (vec![0; 2048], 0);
        fastrand::Rng::with_seed(1).fill(&mut noise);
        for _ in 0..1000 {
            trials += usize::from(compressor.untried == 0);
            assert!(compressor.compress(&noise).is_none());
        }
        assert!(trials < 25, "{trials}");
        assert!((0..=64).any(|_| compressor.compress(&[1; 2048]).is_some()));
    }
}
