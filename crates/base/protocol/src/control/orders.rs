//! The calls that the leader makes to servers.
//!
//! An HTTP error settles nothing, and the leader repeats the call. Whatever the leader must act on
//! is an [`Outcome`]. A call that is repeated joins the work of the first, or gets the same answer.
//! The work goes on if the connection closes.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tidewell_types::{
    ErrorCode, Generation, Incarnation, Lsn, Receipt, SuccessorId, TenantName, TenantSettings,
    TokenRule,
};

use super::Session;
use crate::http::{BranchSource, Point, Route};

/// Takes [`Attach`], and answers [`Outcome`].
pub const ATTACH_PATH: &str = "/v1/internal/attach";
/// Takes an array of [`Attach`], and begins them in that order. Answers by [`BATCH_LIMIT`] with
/// each one's [`Outcome`], or `null` if it has none yet.
pub const ATTACH_BATCH_PATH: &str = "/v1/internal/attach-batch";
/// Takes [`Detach`], and answers [`Outcome::Ended`].
pub const DETACH_PATH: &str = "/v1/internal/detach";
/// Takes [`Stop`], and answers [`Outcome::Ended`] or [`Outcome::Refused`].
pub const STOP_PATH: &str = "/v1/internal/stop";
/// Takes [`Commit`], and answers [`Outcome`].
pub const COMMIT_PATH: &str = "/v1/internal/commit";
/// Takes [`Purge`], and answers [`Outcome::Purged`] or [`Outcome::Ended`].
pub const PURGE_PATH: &str = "/v1/internal/purge";
/// Takes [`Inspect`], and answers [`Outcome::Read`] or [`Outcome::Blocked`].
pub const INSPECT_PATH: &str = "/v1/internal/inspect";
/// Takes a [`TenantName`], and answers whether it has a tombstone with garbage. It writes nothing.
pub const NEEDS_PURGE_PATH: &str = "/v1/internal/needs-purge";
/// Takes [`CheckRestore`], and answers `null` or [`Outcome::Refused`].
pub const CHECK_RESTORE_PATH: &str = "/v1/internal/check-restore";
/// Takes [`Locate`], and answers the position, which is then durable.
pub const LOCATE_PATH: &str = "/v1/internal/locate";
/// Takes [`Lend`], and answers the [`Receipt`] of an index that lists the borrower.
pub const LEND_PATH: &str = "/v1/internal/lend";
/// Takes nothing, and answers an [`Origin`] for each attached tenant.
pub const LIST_BRANCHES_PATH: &str = "/v1/internal/list-branches";
/// Takes nothing, lists the bucket's name keys, and answers an array of [`TenantName`].
pub const SCAN_PATH: &str = "/v1/internal/scan";
/// By GET: answers at once, to show that the server takes the leader's calls.
pub const PROBE_PATH: &str = "/v1/internal/probe";
/// Takes [`PublishHeat`], and answers `null`.
pub const PUBLISH_HEAT_PATH: &str = "/v1/internal/publish-heat";
/// Takes [`Warm`], and answers `null` within [`WARM_LIMIT`], or an [`Obstacle`].
pub const WARM_PATH: &str = "/v1/internal/warm";
/// Takes [`Expect`], and answers `null`.
pub const EXPECT_PATH: &str = "/v1/internal/expect";
/// Takes [`Flush`], and answers whether the store has confirmed a commit meanwhile.
pub const FLUSH_PATH: &str = "/v1/internal/flush";
/// Takes [`HandOver`], and answers [`Outcome::HandedOver`], [`Outcome::Refused`] or [`Outcome::Ended`].
pub const HAND_OVER_PATH: &str = "/v1/internal/hand-over";
/// Takes [`Expect`], and answers whether that session still expects the tenant, or is attaching it.
pub const STILL_EXPECTS_PATH: &str = "/v1/internal/still-expects";
/// Takes [`Prolong`], and answers a reading of the owner's clock.
pub const PROLONG_PATH: &str = "/v1/internal/prolong";

/// One slow attach holds up the outcomes of its batch for this long, which is within the wait for a
/// revocation.
pub const BATCH_LIMIT: Duration = Duration::from_millis(700);
/// A server answers a [`Warm`] by this time, with as much as it has got by then.
pub const WARM_LIMIT: Duration = Duration::from_secs(20);
/// A [`Stop`] whose flush takes longer than this is refused, and a [`Commit`] is answered with
/// [`Outcome::Running`].
pub const ORDER_LIMIT: Duration = Duration::from_secs(10);

/// Tells a server to attach a name (rule 5), whatever its head holds. On an unused name the attach
/// writes a tombstone. The attachment then makes no commit until it gets a lease or a [`Commit`].
///
/// The answer is [`Outcome::Attached`], [`Outcome::Superseded`], [`Outcome::Contended`] or
/// [`Outcome::Blocked`], and with `force` it may be [`Outcome::Refused`].
///
/// The leader also repeats this call to an owner when a receipt comes late (rule 14). A server that
/// already has the attachment tests `receipts` against its last confirmed index. If one fails, it
/// ends the attachment and answers [`Outcome::Superseded`], and the next attach gives the verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attach {
    /// The name.
    pub tenant: TenantName,
    /// The generation to attach with. An attachment of a lower one on this server ends.
    pub generation: Generation,
    /// A server that is not in this session refuses the call.
    pub session: Session,
    /// What the attachment is for.
    pub purpose: Purpose,
    /// The head must descend from these, and from those that the server has itself (rule 14).
    pub receipts: Vec<Receipt>,
    /// Makes this a forced attach (rule 15), provided that the head still has this
    /// [`Obstacle::Corrupt::etag`]. It tests no receipt, and writes a damaged attach index.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub force: Option<String>,
    /// The source of the restore that follows a forced attach. That attach cannot be undone, so the
    /// server first reads the whole source, and refuses if it could not restore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restores: Option<Box<RestoreSource>>,
    /// The root in the former owner's [`Outcome::HandedOver`], which spares the read of the head.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_root: Option<EncodedRoot>,
}

impl Attach {
    /// An order that has no receipts, and forces nothing.
    pub fn new(
        tenant: TenantName,
        generation: Generation,
        session: Session,
        purpose: Purpose,
    ) -> Attach {
        let (receipts, force, restores, last_root) = Default::default();
        Attach { tenant, generation, session, purpose, receipts, force, restores, last_root }
    }
}

/// The root of an index as it is stored, in base 64. The leader only passes it on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRoot(String);

impl EncodedRoot {
    /// Encodes the stored bytes.
    pub fn new(bytes: &[u8]) -> EncodedRoot {
        EncodedRoot(BASE64_STANDARD.encode(bytes))
    }

    /// The stored bytes, if it is well formed.
    pub fn decode(&self) -> Option<Vec<u8>> {
        BASE64_STANDARD.decode(&self.0).ok()
    }
}

impl std::fmt::Debug for EncodedRoot {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{} characters", self.0.len())
    }
}

/// What the leader means to do with an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// To give it a lease if the tenant is live, and to order [`Change::Release`] otherwise.
    Serve,
    /// To order a change that leaves a live tenant, so the server needs room for one. If a creation
    /// or undelete finds the tenant live already, the leader gives the attachment a lease instead.
    Replace,
    /// To order a change that leaves a tombstone. It never gets a lease, and needs no room.
    Remove,
}

/// Tells a server to end its attachment of a name, unless that has a higher generation than this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detach {
    /// The name.
    pub tenant: TenantName,
    /// The highest generation to end.
    pub generation: Generation,
}

/// Tells an owner to stop taking log, to flush, and to end only if that worked (rule 11).
/// Otherwise it takes log again, and answers [`Outcome::Refused`]. That is also the answer if the
/// attachment has ended in any other way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// As in [`Attach`].
    pub session: Session,
}

/// Orders the first commit of an attachment that has not opened, and has met S6 (rule 11).
///
/// The answer is [`Outcome::Committed`], [`Outcome::Running`] or [`Outcome::Refused`]. It is
/// [`Outcome::Ended`] if the attachment is gone or was fenced, and the result is then unknown.
/// The leader has already compared [`Head::version`] with the user's. An attachment is given at
/// most one change. Afterwards a live tenant waits for its lease, and a tombstone for [`Purge`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The name.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// As in [`Attach`].
    pub session: Session,
    /// What to commit.
    pub change: Change,
    /// The leader's clock. A grace counts from the later of this and the server's clock, and a
    /// retired index expires by the earlier (R4).
    pub unix_ms: u64,
}

/// A change to a name. All but `Release` raise its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Replaces a tombstone with an empty tenant.
    Create(TenantSettings),
    /// Replaces a tombstone with a tenant that names another's layers (rule B3).
    Branch {
        /// The other tenant.
        parent: TenantName,
        /// The answer to a [`Lend`] for this attachment.
        loan: Receipt,
        /// The branch point.
        lsn: Lsn,
        /// The request named no position, so the loan's end will do if `lsn` has expired.
        is_at_end: bool,
    },
    /// Replaces a live tenant with a branch at the end of the loan, which keeps the tenant's id.
    Reset {
        /// The other tenant.
        parent: TenantName,
        /// The answer to a [`Lend`] for this attachment.
        loan: Receipt,
        /// Whether `parent` may be another tenant than the one that this was branched from.
        may_change_parent: bool,
        /// For how long the replaced index is retired.
        grace_ms: u64,
    },
    /// Commits a released tombstone (R1).
    Delete {
        /// For how long the replaced index is retired. With `None` nothing is retired, and the
        /// retired indexes of the tenant's own namespace are dropped.
        grace_ms: Option<u64>,
    },
    /// Commits a tombstone again, without one kept state and the earlier ones of the same tenant.
    Purge {
        /// The [`RetiredIndex::incarnation`].
        incarnation: Incarnation,
    },
    /// Replaces a tombstone with the tenant in one of its retired indexes (R3).
    Undelete {
        /// The [`RetiredIndex::index`].
        index: u64,
    },
    /// Replaces the head with a new incarnation. Layers are copied to new keys, unless the source
    /// is the tenant's own history.
    Restore {
        /// What to restore.
        source: RestoreSource,
        /// For how long the replaced index is retired, if it is live.
        grace_ms: u64,
    },
    /// Commits the tombstone again, released (S7) and without the retired indexes that have expired.
    Release,
}

/// Where a restore finds the tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoreSource {
    /// In the backup at this `s3://BUCKET[/PREFIX]`, under the same name.
    Backup(String),
    /// In the name's index with this number, in the live bucket.
    Index(u64),
    /// In the name's newest index that can be read and is not damaged, in the live bucket.
    Newest,
    /// In the live tenant's own history, up to this position.
    Position(Lsn),
    /// In the retired index that the live tenant's last restore replaced.
    Undo,
}

/// Tells an owner to find the position that `point` means, and to make it durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locate {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// What to find.
    pub point: Point,
}

/// Tells an owner to list a branch as a borrower (rule B2). The branch's attach must be confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lend {
    /// The parent.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// The branch.
    pub child: TenantName,
    /// The generation of the attachment that is to make the branch.
    pub child_generation: Generation,
}

/// Tells the attachment that has committed a tombstone to sweep the name once (B6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The name.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
}

/// Asks any server to read a name's head (rules 2, 10 and 14). The read begins after the call has
/// arrived, so calls never share one. It writes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspect {
    /// The name.
    pub tenant: TenantName,
    /// As in [`Attach`].
    pub receipts: Vec<Receipt>,
}

/// Asks any server whether the source of a restore exists and is complete. It writes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRestore {
    /// The name.
    pub tenant: TenantName,
    /// What the restore would copy.
    pub source: RestoreSource,
}

/// Tells a tenant's owner to flush, and to publish now which of its data is hot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishHeat {
    /// The tenant.
    pub tenant: TenantName,
}

/// Tells a server to bring a tenant's hot data onto its disk, without attaching the tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warm {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
}

/// Tells a server that a tenant is about to be handed over to it. If it then hears no leader, it
/// attaches the tenant as soon as the head names this session (rule 20).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expect {
    /// The tenant.
    pub tenant: TenantName,
    /// The generation to attach with.
    pub generation: Generation,
    /// As in [`Attach`].
    pub session: Session,
}

/// Tells an owner to hold appends, and to save them in a last commit that names its successor (rule
/// 20). It answers reads for one more lease, unless that is prolonged. If it refuses, it takes appends again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOver {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// As in [`Attach`].
    pub session: Session,
    /// The same in all copies of one order, so that a late copy does not undo a refusal.
    pub id: u64,
    /// Where the tenant will be. An owner that cannot commit is given none, and only stops.
    pub successor: Option<Route>,
    /// What the last index is to name: the session in which that server was told to [`Expect`] the tenant.
    pub successor_id: SuccessorId,
}

/// Lets an owner that has handed over answer for longer, while its successor has not attached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prolong {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// The answer to an earlier call, after which the successor has said that it still expects the
    /// tenant. The last lease runs from then.
    pub from: Option<u64>,
}

/// Tells an owner to save its log while appends go on, so that a [`HandOver`] has little to save.
/// It commits even if it has no log, which shows that the store is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// Whether the server is being removed, which a store that it cannot reach must not delay for long.
    pub is_being_removed: bool,
}

/// How a call was settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The attach is confirmed, and every receipt in the call has passed.
    Attached {
        /// The attachment's last confirmed index.
        head: Head,
        /// Whether the attach replaced a released index, or none, and so meets S6.
        replaced_released: bool,
    },
    /// The head, or an attachment on this server, has a generation that is not below the call's.
    Superseded {
        /// That generation.
        stored: Generation,
    },
    /// The attach has lost the race for the next number three times. The leader revokes the owner
    /// that keeps committing, and repeats the call.
    Contended,
    /// The name cannot be attached or read. An attach finds that out before it writes anything, so
    /// it has fenced nobody, and the leader may repeat it with the same generation.
    Blocked(Obstacle),
    /// The server has no such attachment, or no longer.
    Ended {
        /// The highest generation of the name that has opened and ended in this run, if it knows one.
        opened: Option<Generation>,
    },
    /// All acknowledged log is durable, and the attachment will take no more.
    HandedOver {
        /// That of its last index.
        receipt: Receipt,
        /// That index's root, if it names a successor and is not large.
        root: Option<EncodedRoot>,
    },
    /// The change is confirmed, and this is its index.
    Committed(Head),
    /// The change is still being made. The leader repeats the call.
    Running,
    /// The order has not been carried out, and never will be. The user is given this error.
    Refused {
        /// The error's code.
        code: ErrorCode,
        /// The error's message.
        message: String,
    },
    /// The sweep has run to its end.
    Purged {
        /// Whether it left nothing. Rule 9 keeps recent indexes, and a damaged index keeps everything.
        is_complete: bool,
    },
    /// The name's head, if it has any. Every receipt in the call has passed.
    Read(Option<Head>),
}

/// Why a name cannot be attached, however often that is tried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// This server has no memory left for the tenant's index, or takes no tenants any more.
    NoRoom {
        /// Explains that to an operator.
        why: String,
        /// Whether the server is stopping, so that this says nothing of the tenant or of the next run.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_stopping: bool,
    },
    /// The index has a later format than this server reads, or has yet to be upgraded.
    Format {
        /// Explains that to an operator.
        why: String,
    },
    /// The head is unreadable, damaged or rolled back (rules 10 and 14).
    Corrupt {
        /// Explains that to an operator.
        why: String,
        /// The head's ETag, or the empty string if the name has no index.
        etag: String,
    },
}

/// What the leader needs to know of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The index's receipt, which has its generation.
    pub receipt: Receipt,
    /// The live tenant, or `None` for a tombstone and for a damaged attach index.
    pub incarnation: Option<Incarnation>,
    /// The live tenant, or else the last one that the name is known to have had, or else 0.
    pub last_incarnation: Incarnation,
    /// Which tokens are for the live tenant.
    pub token_rule: TokenRule,
    /// The name's version (rule 16).
    pub version: u64,
    /// Whether it has the flag `released` (S7).
    pub is_released: bool,
    /// The live tenant's durable position, or else 0.
    pub durable_lsn: Lsn,
    /// Its retired indexes, apart from the pins of backups.
    pub retired: Vec<RetiredIndex>,
    /// Whether it lists any borrower.
    pub has_borrowers: bool,
}

/// An earlier index of a name, which is kept with its layers so that it can be brought back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RetiredIndex {
    /// Its number.
    pub index: u64,
    /// The incarnation that it describes.
    pub incarnation: Incarnation,
    /// When its grace ends, in milliseconds since 1970 began in UTC.
    pub expires_unix_ms: u64,
}

/// One element of the answer to [`LIST_BRANCHES_PATH`], which has every tenant of the server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its name.
    pub tenant: TenantName,
    /// The incarnation that the server has.
    pub incarnation: Incarnation,
    /// Where it was branched, if it is a branch.
    pub source: Option<BranchSource>,
}
