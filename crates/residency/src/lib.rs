//! Knows where the bytes of layers are, so that nothing above has to.
//!
//! A caller asks for a layer's table or blocks and gets checked bytes, or an error that says to
//! retry. They may have come from memory, from the disk, from a download in progress or from a
//! ranged request, and the caller learns only whether it waited for the store.
//!
//! Layers are immutable and never share an identity, so a copy is never stale. It can only be
//! damaged, which its checksums show, and then it is dropped. For the same reason copies are kept
//! by layer and not by attachment: work left over from one attachment cannot harm the next.
//!
//! The unit on disk is the [extent](extent), and [`ledger`] is the one state machine for them.

mod bulk;
mod bundle;
mod cells;
mod chunks;
mod crowd;
mod disk;
mod error;
mod extent;
mod fetch;
mod files;
mod flight;
mod guards;
mod heat;
mod hint;
mod ledger;
mod location;
mod memory;
mod meter;
mod metrics;
mod pack;
mod pages;
mod prefetch;
mod refetch;
mod residency;
mod ring;
mod shelf;
mod span;
mod spares;
mod stage;
pub mod sync;
mod turns;
mod window;
mod worth;

pub use chunks::{CHUNK_BYTES, Chunks, Words};
pub use error::{Error, OnlyCopyLost};
pub use extent::{EXTENT_BYTES, ExtentFile};
pub use files::{FileSystem, LocalFiles, OpenFile};
pub use guards::LayerGuard;
pub use hint::will_need;
pub use location::Location;
pub use memory::OpenTable;
pub use meter::{Charge, Meter};
pub use pack::{MAX_GROWTH_BYTES, pack, unpack};
pub use pages::{PageSet, Pending};
pub use prefetch::Prefetcher;
pub use residency::{Config, Residency, Sourced};
pub use ring::serve_disk_reads;
pub use stage::{Staged, Staging};
