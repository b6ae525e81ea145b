//! What all the tenants of one server share: budgets, schedulers and metrics.

pub mod check_window;
pub mod commit_metrics;
pub mod config;
pub mod context;
pub mod fold_queue;
pub mod index_memory;
pub mod load_memory;
pub mod memory_split;
pub mod metrics;
pub mod read_metrics;
pub mod receipts;
pub mod revocations;
pub mod time_slice;
