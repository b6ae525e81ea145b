//! A whole bucket as one input: each object is a part, with its key as the first line.
//!
//! Checksums are left out, and made afresh for whatever the fuzzer has put there. Where a root has
//! the checksum of its first chunk, the input has `CRC0`, and so on.

use std::sync::Arc;

use memchr::memmem;
use tidewell_index::keys::{CHUNK_SUFFIX, INDEXES, OBJECTS};
use tidewell_index::testing::TestBucket;
use tidewell_layer::Namespace;
use tidewell_store::without_era;
use tidewell_types::{Generation, TenantName};

use crate::{disk, layer, parts};

pub const URL: &str = "s3://b";
/// Stands between an index's inline layer and its root, whose length is left out like its checksum.
const ROOT_MARK: &[u8] = b"\n~root~\n";

/// The one tenant that the targets ask for.
pub fn tenant() -> TenantName {
    "t".parse().unwrap()
}

pub fn namespace() -> Namespace {
    Namespace { tenant: tenant(), created: Generation(1) }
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
        bucket.plant(key, seal(key, body));
    }
    bucket
}

/// The inverse of [`plant`]. It leaves out what belongs to no tenant, such as the label, and the
/// ids that end the keys.
pub fn dump(bucket: &TestBucket) -> Vec<u8> {
    let content = |key: String| (key.clone(), unseal(&key, &bucket.object(&key).unwrap()));
    let is_tenants = |key: &String| key.split('/').nth(1) == Some(tenant().as_str());
    let keys = bucket.keys().into_iter().map(|key| without_era(&key).to_owned());
    let mut objects: Vec<_> = keys.filter(is_tenants).map(content).collect();
    let chunks = objects.iter().filter(|(key, _)| key.ends_with(CHUNK_SUFFIX));
    let checksums: Vec<_> = chunks.map(|(_, content)| checksum(content)).collect();
    for (_, root) in objects.iter_mut().filter(|(key, _)| key.starts_with(INDEXES)) {
        placeholders().zip(&checksums).for_each(|(it, sum)| replace(root, *sum, it));
    }
    parts::join(objects.iter().map(|(key, content)| parts::label(key, content)))
}

fn seal(key: &str, mut content: Vec<u8>) -> Vec<u8> {
    if is_layer(key) {
        layer::reseal(&mut content);
    } else if key.starts_with(INDEXES) {
        let Some(at) = memmem::rfind(&content, ROOT_MARK) else { return content };
        let root = content.split_off(at).split_off(ROOT_MARK.len());
        let length = (root.len() + size_of::<u32>()) as u32;
        layer::reseal(&mut content);
        content.extend([&root[..], &checksum(&root), &length.to_le_bytes()].concat());
    } else if !content.is_empty() {
        content.extend(checksum(&content));
    }
    content
}

fn unseal(key: &str, body: &[u8]) -> Vec<u8> {
    match body.split_last_chunk() {
        Some((rest, length)) if key.starts_with(INDEXES) => {
            let (layer, root) = rest.split_at(rest.len() - u32::from_le_bytes(*length) as usize);
            [layer, ROOT_MARK, &root[..root.len() - size_of::<u32>()]].concat()
        }
        Some((content, _)) if !is_layer(key) => content.to_vec(),
        _ => body.to_vec(),
    }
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
