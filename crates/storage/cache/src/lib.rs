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
//! The unit on disk is the [extent](extent), and [`disk::extent_table`] is the one state machine for them.

mod cache;
mod decode_limiter;
mod disk;
mod error;
mod extent;
mod fetch;
mod io;
mod location;
mod memory;
mod metrics;
mod spill;
mod staging;

pub use cache::{Config, LayerCache, Sourced, StoreAdmission, TableExcerpt};
pub use disk::directory::needs_repair;
pub use disk::eviction_guards::LayerGuard;
pub use error::Error;
pub use extent::{EXTENT_BYTES, ExtentFile, size_class};
pub use fetch::prefetcher::{PrefetchFor, Prefetcher};
pub use io::file_system::{DirectoryId, FileSystem, LocalFiles, OpenFile};
pub use io::late_files::LateFiles;
pub use io::mount::Mount;
pub use io::submitter::Submitter;
pub use io::uring::{DEPTH as DISK_READS_PER_THREAD, drive_disk_reads, serve_disk_reads};
pub use location::Location;
pub use memory::cache::CachedIndex;
pub use spill::SpillLog;
pub use staging::{Provisional, Source, Staged, Staging};
