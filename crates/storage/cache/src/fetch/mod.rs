//! Gets bytes that are not on this machine from the object store.

pub mod fetcher;
pub mod prefetcher;
pub mod readahead;
pub mod single_flight;
pub mod stampede;
