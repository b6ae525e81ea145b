//! The varints, frames and envelopes of `docs/formats.md`.

use crc_fast::crc32_iscsi;

/// What a frame adds to its payload.
pub const FRAME_BYTES: u64 = 9;

pub fn put_varints<const N: usize>(out: &mut Vec<u8>, numbers: [u64; N]) {
    for mut number in numbers {
        while number >= 128 {
            out.push(number as u8 | 128);
            number >>= 7;
        }
        out.push(number as u8);
    }
}

pub fn varint_bytes<const N: usize>(numbers: [u64; N]) -> u64 {
    numbers.iter().map(|number| u64::from((number | 1).ilog2()) / 7 + 1).sum()
}

/// Makes a frame at `offset` in the layer `id` out of the bytes of `out` from `start` on.
pub fn seal_frame(out: &mut Vec<u8>, start: usize, codec: u8, id: [u8; 16], offset: u64) {
    out.extend(((out.len() - start) as u32).to_le_bytes());
    out.push(codec);
    let place = [&id[..], &offset.to_le_bytes()].concat();
    out.extend((crc32_iscsi(&out[start..]) ^ crc32_iscsi(&place)).to_le_bytes());
}

pub fn envelope(version: u8, kind: u8, body: &[u8]) -> Vec<u8> {
    let mut sealed = [b"TWIX", &[version, kind][..], body].concat();
    sealed.extend(crc32_iscsi(&sealed).to_le_bytes());
    sealed
}
