//! Extents grouped by the length of their files, so that a write can find a file to go over.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use indexmap::IndexSet;

use crate::extent::{ExtentKey, size_class};

/// No class is empty.
#[derive(Default)]
pub struct SizeClasses(BTreeMap<u64, IndexSet<ExtentKey, FixedState>>);

impl SizeClasses {
    pub fn insert(&mut self, key: ExtentKey, bytes: u64) {
        self.0.entry(size_class(bytes)).or_default().insert(key);
    }

    pub fn remove(&mut self, key: ExtentKey, bytes: u64) {
        let class = size_class(bytes);
        if self.0.get_mut(&class).is_some_and(|keys| keys.swap_remove(&key) && keys.is_empty()) {
            self.0.remove(&class);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = ExtentKey> {
        self.0.values().flatten().copied()
    }

    /// Those whose files would suit an extent of `bytes`, from a place that `draw` picks.
    pub fn suiting(&self, bytes: u64, draw: usize) -> impl Iterator<Item = ExtentKey> {
        let keys = self.0.get(&size_class(bytes)).into_iter();
        keys.flat_map(move |keys| {
            let (before, after) = keys.as_slice().split_at(draw % keys.len());
            after.iter().chain(before).copied()
        })
    }

    /// One of each class, which `draw` picks. The largest come first.
    pub fn one_of_each(&self, draw: usize) -> impl Iterator<Item = ExtentKey> {
        self.0.values().rev().map(move |keys| keys[draw % keys.len()])
    }
}
