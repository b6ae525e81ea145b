//! A whole bucket as one input: each object is a part, with its key as the first line.
//!
//! Checksums are left out, and made afresh for whatever the fuzzer has put there. Where a root has
//! the checksum of its first chunk, the input has `CRC0`, and so on.

use std::sync::Arc;

use memchr::memmem;
use tidewell_index::keys::{CHUNK_SUFFIX, FLOORS, INDEXES, OBJECTS};
use tidewell_index::testing::TestBucket;
use tidewell_layer::Namespace;
use tidewell_types::{Incarnation, TenantName};

use crate::{disk, layer, parts};

/// The one tenant that the targets ask for.
pub fn tenant() -> TenantName {
    "t".parse().unwrap()
}

pub fn namespace() -> Namespace {
    Namespace { tenant: tenant(), incarnation: Incarnation(1) }
}

pub fn plant(input: &[u8]) -> Arc<TestBucket> {
    let objects = parts::split(input).filter_map(parts::labelled);
    let objects: Vec<_> = objects.filter(|(key, _)| !key.starts_with(disk::LAYERS)).collect();
    let chunks = objects.iter().filter(|(key, _)| key.ends_with(CHUNK_SUFFIX));
    let checksums: Vec<_> = chunks.map(|(_, content)| checksum(content)).collect();
    // The seed makes the nonces, which whoever wrote the input must not be able to foresee.
    let bucket = TestBucket::new(crc_fast::crc32_iscsi(input).into());
    for (key, content) in objects {
        let mut body = content.to_vec();
        if key.starts_with(INDEXES) {
            placeholders().zip(&checksums).for_each(|(it, sum)| replace(&mut body, it, *sum));
        }
        if is_layer(key) {
            layer::reseal(&mut body)
        } else {
            body.extend(checksum(&body))
        }
        bucket.plant(key, body);
    }
    bucket
}

/// The inverse of [`plant`]. It leaves out floor markers, which would refuse most changed roots.
pub fn dump(bucket: &TestBucket) -> Vec<u8> {
    let content = |key: String| {
        let body = bucket.object(&key).unwrap();
        let end = body.len() - if is_layer(&key) { 0 } else { size_of::<u32>() };
        (key, body[..end].to_vec())
    };
    let keys = bucket.keys().into_iter().filter(|key| !key.starts_with(FLOORS));
    let mut objects: Vec<_> = keys.map(content).collect();
    let chunks = objects.iter().filter(|(key, _)| key.ends_with(CHUNK_SUFFIX));
    let checksums: Vec<_> = chunks.map(|(_, content)| checksum(content)).collect();
    for (_, root) in objects.iter_mut().filter(|(key, _)| key.starts_with(INDEXES)) {
        placeholders().zip(&checksums).for_each(|(it, sum)| replace(root, *sum, it));
    }
    parts::join(objects.iter().map(|(key, content)| parts::label(key, content)))
}

fn is_layer(key: &str) -> bool {
    key.starts_with(OBJECTS) && !key.ends_with(CHUNK_SUFFIX)
}

/// What ends a root, a chunk or a heat map.
pub fn checksum(content: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(content).to_le_bytes()
}

fn placeholders() -> impl Iterator<Item = [u8; 4]> {
    (b'0'..=b'9').map(|digit| [b'C', b'R', b'C', digit])
}

fn replace(bytes: &mut [u8], old: [u8; 4], new: [u8; 4]) {
    if let Some(at) = memmem::find(bytes, &old) {
        bytes[at..at + new.len()].copy_from_slice(&new);
    }
}
