//! The object store, and each tenant's index in it.
//!
//! A tenant has one index, replaced only by conditional PUT. Types keep the steps in order:
//!
//! ```text
//! attach ─▶ Committer ─▶ Names ─▶ NewObject ─▶ Upload ─▶ Uploaded
//!               └─ commit(Edit { uploaded, .. }) ─▶ Committed ─▶ Dropped ─▶ Deleter
//! ```
//!
//! Whatever falls off that path, by a crash or a cancellation, is found by the [`Sweeper`].
//! `docs/formats.md` has the keys and the bytes.

mod attach;
mod census;
mod clock;
mod commit;
mod creation;
mod deleter;
mod floors;
mod grounds;
mod heat;
mod index;
pub mod keys;
mod label;
mod ledger;
mod markers;
mod scrub;
mod store;
mod stored;
mod sweep;
#[cfg(feature = "testing")]
pub mod testing;
mod tombstone;
mod traces;
mod upload;

pub use attach::{AttachError, Expect, attach, attach_within};
pub use census::{Identity, NameState, census, identify, identify_with_objects};
pub use commit::{CommitError, Committed, Committer, Dropped, Edit};
pub use creation::{announce_creation, fence_announced_creations, forget_creation};
pub use deleter::{Deleter, Deletion};
pub use floors::Floors;
pub use heat::{HeatMap, HeatNotWritten, HeatVersion, MOST_ZONES, Zone, read_heat, write_heat};
pub use index::{
    Index, IndexBudget, LayerMap, NamedObject, NoRoom, Rejection, RootSummary, summarize_chunk,
    summarize_root,
};
pub use label::{
    Label, LabelError, Membership, add_endpoint, adopt_label, check_label, init_label, read_label,
    remove_endpoint, reset_endpoints,
};
pub use ledger::{Names, NewObject};
pub use scrub::{Finding, Orphan, ScrubOptions, ScrubReport, scrub};
pub use store::{
    Body, Bucket, Checksums, Condition, Download, Failure, Listed, ObjectInfo, OpenError, Payload,
    Priority, ProbeError, ReadError, S3Bucket, Store, StoreOptions, StoredPart, Trial,
    UnfinishedUpload, Version, WallClock,
};
pub use stored::{Corruption, IndexError, Ownership, check_owner, read_index, reserve_for_index};
pub use sweep::{SweepError, Sweeper, Swept};
pub use tombstone::{
    DeleteError, Tombstone, accept_tombstone, delete_tenant, delete_unattached, delete_unreadable,
    fence_creations, purge, purge_dead,
};
pub use upload::{Upload, UploadError, Uploaded};
