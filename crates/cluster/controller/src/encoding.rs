//! The stored form of a record: a JSON object whose last field is a checksum.
//!
//! etcd does not notice damage to its database, and a record that is wrong but readable could make
//! a sound tenant `corrupt`. The checksum covers the record's key and every byte before the field.
//! Earlier versions wrote no such field, and their records are still read.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const FIELD: &str = r#","checksum":""#;
/// The field's name, 16 hexadecimal digits, a quote and the closing brace.
const TRAILER_BYTES: usize = FIELD.len() + 16 + 2;

/// The bytes to store under `key`. The record must be a JSON object with at least one field.
pub(crate) fn encode(key: &str, record: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(record).expect("records are plain JSON");
    bytes.pop();
    bytes.extend(trailer(key, &bytes).bytes());
    bytes
}

/// The record that was stored under `key`, or `None` if it is damaged.
pub(crate) fn decode<R: DeserializeOwned>(key: &str, bytes: &[u8]) -> Option<R> {
    let is_intact = split(bytes).is_none_or(|(body, found)| found == trailer(key, body).as_bytes());
    serde_json::from_slice(bytes).ok().filter(|_| is_intact)
}

/// False for a record of an earlier version.
pub(crate) fn has_checksum(bytes: &[u8]) -> bool {
    split(bytes).is_some()
}

fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (body, trailer) = bytes.split_at(bytes.len().checked_sub(TRAILER_BYTES)?);
    trailer.starts_with(FIELD.as_bytes()).then_some((body, trailer))
}

fn trailer(key: &str, body: &[u8]) -> String {
    format!("{FIELD}{:016x}\"}}", xxh3_64_with_seed(body, xxh3_64(key.as_bytes())))
}

#[cfg(test)]
mod tests {
    use tidewell_types::Generation;

    use super::*;
    use crate::records::TenantRecord;

    #[test]
    fn no_flipped_bit_turns_a_record_into_another() {
        let record = TenantRecord { generation: Generation(3), ..TenantRecord::default() };
        let stored = encode("shop", &record);
        assert_eq!(decode("shop", &stored), Some(record.clone()));
        assert_eq!(decode::<TenantRecord>("shoq", &stored), None);
        for bit in 0..8 * stored.len() {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<TenantRecord>("shop", &damaged).is_none_or(|it| it == record));
        }
    }
}
