//! The buckets that earlier versions wrote, as `testing/fixtures` keeps them.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use serde_json::Value;
use tidewell_index::testing::TestBucket;
use tidewell_types::TenantName;

pub struct Fixture {
    objects: Vec<(String, Bytes)>,
    pub expected: Value,
}

impl Fixture {
    pub fn all() -> [Fixture; 2] {
        ["plain-roots", "floor-markers"].map(Fixture::load)
    }

    pub fn load(name: &str) -> Fixture {
        let archive =
            format!("{}/../../../testing/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let dir = tempfile::tempdir().unwrap();
        let unpacked = Command::new("tar").args(["-xzf", &archive, "-C"]).arg(dir.path()).status();
        assert!(unpacked.unwrap().success());
        let folders = fs::read_dir(dir.path().join("tidewell-data/store/objects")).unwrap();
        let files = folders.flat_map(|folder| fs::read_dir(folder.unwrap().path()).unwrap());
        let mut objects: Vec<_> = files
            .map(|file| parse_object(fs::read(file.unwrap().path()).unwrap().into()))
            .collect();
        objects.sort();
        let expected = fs::read(dir.path().join("expected.json")).unwrap();
        Fixture { objects, expected: serde_json::from_slice(&expected).unwrap() }
    }

    /// A new bucket with the fixture's objects.
    pub fn bucket(&self, seed: u64) -> Arc<TestBucket> {
        let bucket = TestBucket::new(seed);
        self.copy_over(&bucket);
        bucket
    }

    /// Copies the objects as a stale backup would be copied, deleting nothing.
    pub fn copy_over(&self, bucket: &TestBucket) {
        self.objects.iter().for_each(|(key, body)| bucket.plant(key, body.clone()));
    }

    /// The names that are `live`, `deleted` or `damaged`.
    pub fn names(&self, kind: &str) -> Vec<TenantName> {
        match &self.expected[kind] {
            Value::Object(tenants) => tenants.keys().map(|name| name.parse().unwrap()).collect(),
            names => serde_json::from_value(names.clone()).unwrap(),
        }
    }
}

/// A file of the emulator holds the object, then JSON with its key, and then that JSON's length.
fn parse_object(file: Bytes) -> (String, Bytes) {
    let (rest, length) = file.split_last_chunk().unwrap();
    let object_bytes = rest.len() - u32::from_le_bytes(*length) as usize;
    let meta: Value = serde_json::from_slice(&rest[object_bytes..]).unwrap();
    (meta["key"].as_str().unwrap().to_owned(), file.slice(..object_bytes))
}
