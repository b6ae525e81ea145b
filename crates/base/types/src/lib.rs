//! The vocabulary that every other crate shares. Nothing here does I/O.

mod change;
mod changed_pages;
mod cursor;
mod diff;
mod error;
mod ids;
mod index;
mod lease;
mod log;
pub mod lz4_block;
mod packed_page;
mod packing;
mod part;
mod redo;
mod request_progress;
mod settings;
mod throttle;
mod time;
mod token_rule;
mod usage;

pub use change::{Change, IMAGE_KIND, SyntheticRedo};
pub use changed_pages::{ChangedPages, LogStretch, MAX_CHANGED_PAGES, Unlisted};
pub use cursor::{Cursor, Malformed, put_varint};
pub use diff::{PATCH_OVERHEAD_BYTES, differing_ranges};
pub use error::{Error, ErrorCode, NO_ROOM_FOR_TENANT};
pub use ids::{
    ClusterId, Digest, Generation, Incarnation, Lsn, Mark, Nonce, PageNo, RevocationId, ServerId,
    SuccessorId, TenantId, TenantName,
};
pub use index::{IndexState, MOST_RETIRED, Receipt, Revocation};
pub use lease::{SERVING_LEASE, SERVING_LEASE_WAIT};
pub use log::{
    Bookmark, DatedEntry, Entry, EntryHeader, LogEntry, LogRecord, LogScanner, scan_log,
};
pub use packed_page::{PackedPageWriter, TooLong, packed_page_bytes, unpack_page};
pub use packing::{
    PACKABLE_BYTES, Record, looks_like_noise, pack, pack_coarsely, pack_quickly, with_unpacked,
};
pub use part::{MAX_PARTS, Part};
pub use redo::{InvalidRecord, Redo};
pub use request_progress::{RequestClass, RequestKind, RequestProgress, StalledRequest};
pub use settings::{Retention, TenantLimits, TenantSettings};
pub use throttle::ThrottleCause;
pub use time::{LATEST_UNIX_MS, TimeRun, end_of_second_ms, last_unix_ms, unix_ms};
pub use token_rule::{HistoryGaps, TokenRule};
pub use usage::UsageCounts;

/// The size of every page, in bytes.
pub const PAGE_BYTES: usize = 8192;

/// The contents of one page.
pub type Page = [u8; PAGE_BYTES];
