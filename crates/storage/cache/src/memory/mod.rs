//! The caches in memory: block indexes, blocks and materialized pages, under one limit.

pub mod cache;
pub mod eviction;
pub mod slab;
