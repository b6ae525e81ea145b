//! The page server: the binary protocol and HTTP in front of a host of tenants.

mod admission;
mod cache_directory;
mod cluster;
mod config;
mod http;
mod metrics;
mod run;
mod runtime;
mod server;
mod usage_saver;
mod wire;

pub use cluster::directory_note::decode as decode_directory_note;
pub use config::Config;
pub use run::{Environment, StartError, run, serve};
pub use runtime::heap_trimmer::Heap;
pub use runtime::reclaimer::StartReclaimer;
pub use runtime::threads::Threads;
