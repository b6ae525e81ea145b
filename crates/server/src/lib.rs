//! The page server: the binary protocol and HTTP in front of a host of tenants.
//!
//! It has two sets of threads. The *foreground* reads sockets and answers reads. The *background*
//! has a lower priority and does everything else: large appends, flushes, compaction, requests to
//! the store, and HTTP.

mod answer;
mod config;
mod connection;
mod http;
mod membership;
mod metrics;
mod outbox;
mod run;
mod server;
mod vitals;

pub use config::Config;
pub use run::{StartError, run};
