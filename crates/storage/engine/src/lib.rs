//! The tenants of one server: their logs in memory, their reads, and the work that turns log into
//! layers. Nothing here knows of sockets, or of where a layer's bytes are.
//!
//! A [`Host`] holds the attached [`Tenant`]s. An append goes through [`ingest`] into the
//! tenant's [page table](tidewell_pages), and counts towards a [`memtable`], which [`write::flush`] makes into a stratum of layers, uploads and commits, and which
//! [`compact`] later merges and covers with images. A [`read`] looks at one immutable [`state::view`] of
//! all that. [`audit`] refuses a stratum that lacks any of its input. [`heat`] tells the next owner what to
//! fetch first.

mod audit;
mod changed_pages;
mod compact;
mod gc;
mod heat;
mod host;
mod ingest;
mod memtable;
mod read;
mod shared;
mod slow_reads;
mod state;
mod tenant;
mod times;
mod usage;
mod write;

#[cfg(feature = "testing")]
pub use audit::planted::{Loss, plant};
pub use host::{AttachFailure, Host, Usage};
pub use read::prefetch::{ExpectedRead, PAGES_AT_ONCE, READS_AT_ONCE};
pub use read::{Contribution, Trace};
pub use shared::config::Config;
pub use shared::memory_split::Fit;
pub use shared::receipts::{NoteNews, Receipts};
pub use state::layer_report::{LayerList, LayerReport};
pub use state::reader::Progress;
pub use state::traffic::Traffic;
pub use tenant::{Tenant, UnfinishedRead};
pub use times::FoundByTime;
