//! The tenants of one server: their logs in memory, their reads, and the work that turns log into
//! layers. Nothing here knows of sockets, or of where a layer's bytes are.
//!
//! A [`Host`] holds the attached [`Tenant`]s. An append goes through [`ingest`] into an
//! [`open`] layer, which [`flush`] makes into a stratum of layers, uploads and commits, and which
//! [`compact`] later merges and covers with images. A [`read`] looks at one immutable [`view`] of
//! all that. [`heat`] tells the next owner what to fetch first.

mod attachment;
mod balance;
mod compact;
mod condense;
mod config;
mod context;
mod damage;
mod ending;
mod flush;
mod frontier;
mod heat;
mod host;
mod ingest;
#[cfg(all(test, feature = "loom"))]
mod interleavings;
mod lag;
mod log;
mod metrics;
mod open;
mod output;
mod pace;
mod read;
mod report;
mod retention;
mod slice;
mod sweep;
mod sync;
mod tally;
mod tenant;
mod tip;
mod traffic;
mod verify;
mod view;

pub use attachment::Progress;
pub use config::Config;
pub use host::{AttachFailure, Host, Loss, Usage};
pub use read::{Contribution, Trace};
pub use report::LayerReport;
pub use tenant::Tenant;
pub use traffic::Traffic;
