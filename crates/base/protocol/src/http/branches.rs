//! Branches, and the points in a tenant's history at which it can be branched or restored.

use serde::{Deserialize, Serialize};
use tidewell_types::{Error, Incarnation, LATEST_UNIX_MS, Lsn, ServerId, TenantName};
use utoipa::{IntoParams, ToSchema};

/// The most commits in one answer.
pub const MOST_COMMITS: usize = 10_000;
/// How many commits are listed unless the request says otherwise.
pub const DEFAULT_COMMITS: usize = 100;

/// A point in a tenant's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Point {
    /// The end of the log that has been acknowledged.
    Newest,
    /// This position.
    Lsn(Lsn),
    /// The last entry that is dated at or before this time, in milliseconds since 1970.
    UnixMs(u64),
}

impl Point {
    /// The point that the two optional fields of a body name.
    pub fn of(lsn: Option<Lsn>, unix_ms: Option<u64>) -> Result<Point, Error> {
        match (lsn, unix_ms) {
            (None, None) => Ok(Point::Newest),
            (Some(lsn), None) => Ok(Point::Lsn(lsn)),
            (None, Some(unix_ms @ ..=LATEST_UNIX_MS)) => Ok(Point::UnixMs(unix_ms)),
            (None, Some(_)) => Err(Error::invalid("unix_ms is a time in milliseconds")),
            (Some(_), Some(_)) => Err(Error::invalid("give lsn or unix_ms, but not both")),
        }
    }

    /// The opposite of [`Point::of`].
    pub fn fields(self) -> (Option<Lsn>, Option<u64>) {
        match self {
            Point::Newest => (None, None),
            Point::Lsn(lsn) => (Some(lsn), None),
            Point::UnixMs(unix_ms) => (None, Some(unix_ms)),
        }
    }
}

/// The body of `POST /v1/tenants/T/branch`, which makes T. With neither `lsn` nor `unix_ms`, the
/// branch point is the end of the parent's log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Branch {
    /// The tenant to branch from.
    pub parent: TenantName,
    /// The incarnation that the parent must have, or the answer is `conflict`.
    pub incarnation: Option<Incarnation>,
    /// The branch point.
    pub lsn: Option<Lsn>,
    /// Branches at the last entry that is dated at or before this time, in milliseconds since 1970.
    pub unix_ms: Option<u64>,
    /// Places the branch on this server and pins it there.
    pub server: Option<ServerId>,
}

/// The optional body of `POST /v1/tenants/T/reset`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Reset {
    /// Resets to whichever tenant has this name. Absent: the very tenant that T was branched from.
    pub parent: Option<TenantName>,
}

/// What a branch was made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchSource {
    /// The parent, which may have been deleted or restored since.
    pub tenant: TenantName,
    /// The parent's incarnation at the time.
    pub incarnation: Incarnation,
    /// The branch point.
    pub lsn: Lsn,
}

/// One element of the answer to `GET /v1/branches`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchInfo {
    /// The branch.
    pub tenant: TenantName,
    /// What it was made from.
    pub source: BranchSource,
}

/// The query of `GET /v1/tenants/T/commits`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct CommitsQuery {
    /// Lists only those below this position.
    pub before: Option<Lsn>,
    /// How many to list: 100 if absent, and at most 10,000.
    pub limit: Option<usize>,
}

/// One element of the answer to `GET /v1/tenants/T/commits`, which has the newest first.
/// Consecutive entries of the same millisecond are listed as the last of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitInfo {
    /// The entry's position.
    pub lsn: Lsn,
    /// Its time, in milliseconds since 1970.
    pub unix_ms: u64,
    /// A branch or a restore has cut the log here. Unless the cut met an entry, no writer made this
    /// one: it is empty, and has the time of the entry that followed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub branch_point: bool,
}
