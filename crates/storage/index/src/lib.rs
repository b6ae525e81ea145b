//! Each tenant's index in the object store.
//!
//! A name's state is a sequence of numbered indexes, which are only ever created. The highest is the
//! *head*. "Rule N" refers to `docs/index-protocol.md`. Types keep the steps in order:
//!
//! ```text
//! attach ─▶ Attached ─▶ load, or change(TenantChange) ─▶ Committer
//!
//! Committer ─▶ Names ─▶ NewObject ─▶ Upload ─▶ Uploaded
//!     └─ commit(Edit { uploaded, .. }) ─▶ Committed ─▶ Dropped ─▶ Deleter
//! ```
//!
//! Whatever falls off that path, by a crash or a cancellation, is found by the [`Sweeper`].
//! `docs/formats.md` has the keys and the bytes.

mod ancestry;
mod attach;
mod backup;
mod borrowers;
mod change;
mod clock;
mod commit;
mod cut;
mod deleter;
mod dropped;
mod errors;
mod heat;
mod index;
mod kept_chunks;
pub mod keys;
mod label;
mod layer_copy;
mod ledger;
mod lookup;
mod lost_era;
mod name_key;
mod ownership;
mod recorded;
mod restore;
mod revocations;
mod scrub;
mod scrub_label;
mod stored;
mod sweep;
#[cfg(feature = "testing")]
pub mod testing;
mod upgrade;
mod upload;

pub use attach::{AttachError, AttachOptions, Attached, Force, attach, last_layers};
pub use backup::{
    AdoptOptions, Backup, BackupError, BackupProgress, BackupReport, ConfirmedHead, Pinner,
    ReplacedTenant, Witness, adopt, adopt_with, backup_url, find_eras, find_in_backup,
};
pub use borrowers::write_borrower_key;
pub use change::{ChangeError, DEFAULT_GRACE, TenantChange};
pub use commit::{CommitError, Committed, Committer, Edit};
pub use cut::Rewind;
pub use deleter::{Deleter, Deletion};
pub use dropped::Dropped;
pub use errors::{Corruption, IndexError};
pub use heat::{HeatMap, HeatNotWritten, HeatVersion, MOST_ZONES, Zone, read_heat, write_heat};
pub use index::{
    Ancestor, Borrower, Header, Index, IndexBudget, LayerMap, MOST_BORROWERS, MOST_RETIRED,
    NamedObject, NoRoom, Rejection, RestoredFrom, Retired, RetiredFor, RootSummary, Source,
    TooManyRetired, TopDeltas, summarize_chunk, summarize_root,
};
pub use kept_chunks::KeptChunks;
pub use label::{
    BucketAdopted, Label, LabelError, LabelWatch, Membership, add_endpoint, check_label,
    init_label, read_label, remove_endpoint, reset_endpoints,
};
pub use ledger::{Names, NewObject};
pub use lookup::{Lookup, lookup};
pub use lost_era::check_eras;
pub use name_key::list_names;
pub use ownership::{HeadChecker, Ownership};
pub use recorded::{Receipts, Recorded};
pub use restore::{check_restorable, find_newest_undamaged, verify_layers};
pub use revocations::{
    StoredRevocation, list_revocations, read_revocation, remove_revocation, write_revocation,
};
pub use scrub::{Finding, Orphan, ScrubOptions, ScrubReport, scrub, scrub_backup};
pub use scrub_label::scrub_with_label;
pub use stored::{read_head, read_index, read_index_at, read_index_keeping, reserve_for_index};
pub use sweep::{SweepError, Sweeper, Swept, needs_purge};
pub use upgrade::{OldNote, UpgradeReport, Upgraded, upgrade, upgrade_with_records};
pub use upload::{MOST_INLINE_BYTES, Upload, UploadError, Uploaded};
