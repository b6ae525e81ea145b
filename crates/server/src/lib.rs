//! The page server: the binary protocol and HTTP in front of a host of tenants.

mod answer;
mod backlog;
mod buffer;
mod caller;
mod config;
mod connection;
mod cores;
mod http;
mod inbox;
mod load;
mod membership;
mod metrics;
mod outbox;
mod resident;
mod run;
mod server;
mod term;
mod threads;
mod triage;
mod vitals;

pub use config::Config;
pub use run::{StartError, Surroundings, run, serve};
pub use threads::Threads;
