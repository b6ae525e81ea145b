//! The bytes of a write, together with the checksum that the store must verify.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};

/// Sending this much takes about 0.1 ms.
pub(crate) const SLICE_BYTES: usize = 256 << 10;

/// What one PUT or one part of a multipart upload carries. Cloning does not copy the bytes.
///
/// The checksum is computed once, so every retry is held to the same bytes as the first attempt.
#[derive(Clone, Debug)]
pub struct Payload {
    /// The bytes, which the store joins.
    pub pieces: Vec<Bytes>,
    /// Their CRC-32C. The store must refuse the write if what arrives has another.
    pub checksum: u32,
}

impl Payload {
    /// Computes the checksum of `pieces`.
    pub fn new(pieces: Vec<Bytes>) -> Payload {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        pieces.iter().for_each(|piece| digest.update(piece));
        Payload { pieces, checksum: digest.finalize() as u32 }
    }

    /// The number of bytes.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }

    /// Whether the bytes have this checksum now.
    pub(crate) fn has_checksum(&self, checksum: u32) -> bool {
        Payload::new(self.pieces.clone()).checksum == checksum
    }

    /// The SHA-256 that stands in for the checksum. If the bytes do not have their checksum, they do
    /// not have this digest either, so a store that verifies either refuses the same writes.
    pub(crate) fn sha256(&self) -> Vec<u8> {
        let mut context = Context::new(&SHA256);
        self.pieces.iter().for_each(|piece| context.update(piece));
        if !self.has_checksum(self.checksum) {
            context.update(b"wrong");
        }
        context.finish().as_ref().to_vec()
    }

    /// The CRC-32C of some earlier bytes followed by this payload, given that of the earlier bytes.
    pub fn checksum_after(&self, earlier: u32) -> u32 {
        // Combining costs more than checking a small layer does, and a checksum of 0 adds nothing.
        if earlier == 0 {
            return self.checksum;
        }
        let (earlier, later) = (earlier.into(), self.checksum.into());
        crc_fast::checksum_combine(CrcAlgorithm::Crc32Iscsi, earlier, later, self.bytes()) as u32
    }
}

impl From<Bytes> for Payload {
    fn from(body: Bytes) -> Payload {
        Payload::new(vec![body])
    }
}

/// The bytes of `pieces` in slices of up to [`SLICE_BYTES`].
pub(crate) fn slices(pieces: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
    pieces.into_iter().flat_map(|mut piece| {
        std::iter::from_fn(move || {
            (!piece.is_empty()).then(|| piece.split_to(piece.len().min(SLICE_BYTES)))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_short_and_have_every_byte_in_order() {
        let mut random = fastrand::Rng::with_seed(1);
        let pieces = [0, 1, SLICE_BYTES, 3 * SLICE_BYTES + 7]
            .map(|bytes| Bytes::from_iter((0..bytes).map(|_| random.u8(..))));
        let slices = Vec::from_iter(slices(pieces.to_vec()));
        assert!(slices.iter().all(|slice| (1..=SLICE_BYTES).contains(&slice.len())));
        assert!(slices.concat() == pieces.concat());
    }
}
