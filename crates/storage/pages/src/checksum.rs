//! Extends the CRC-32C of a tail by one record.
//!
//! The libraries align their input and choose a kernel at each call, which takes longer than the
//! CRC of a small record does.

/// The CRC of some bytes that are followed by `header` and `record`, given `checksum` of the former.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "SSE 4.2 is detected at run time"))]
pub fn extend(checksum: u32, header: u64, record: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4.2") {
        // SAFETY: the processor has the instructions.
        return unsafe { extend_with_sse(checksum, header, record) };
    }
    [&header.to_le_bytes(), record].into_iter().fold(checksum, crc32c::crc32c_append)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "sse4.2")]
fn extend_with_sse(checksum: u32, header: u64, record: &[u8]) -> u32 {
    use std::arch::x86_64::{_mm_crc32_u8, _mm_crc32_u64};
    let (words, rest) = record.as_chunks();
    // A closure would inherit the feature, and could then not be inlined into an iterator's `fold`.
    let mut state = _mm_crc32_u64((!checksum).into(), header);
    for &word in words {
        state = _mm_crc32_u64(state, u64::from_le_bytes(word));
    }
    let mut state = state as u32;
    for &byte in rest {
        state = _mm_crc32_u8(state, byte);
    }
    !state
}

#[cfg(test)]
mod tests {
    use crc_fast::crc32_iscsi;

    use super::*;

    #[test]
    fn records_of_every_length_extend_the_crc_of_the_whole_tail() {
        let (mut random, mut tail, mut checksum) = (fastrand::Rng::with_seed(1), Vec::new(), 0);
        for length in 0..100 {
            let (header, record) =
                (random.u64(..), Vec::from_iter((0..length).map(|_| random.u8(..))));
            tail.extend(header.to_le_bytes().iter().chain(&record));
            checksum = extend(checksum, header, &record);
            assert_eq!(checksum, crc32_iscsi(&tail));
        }
    }
}
