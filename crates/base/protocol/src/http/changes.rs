//! The requests that create, move, reconfigure, delete, undelete and restore a tenant.
//!
//! Each names the version that it expects, so that a delayed request cannot undo a later one. A
//! request that names none changes nothing, and is redirected to one that names the present version.

use serde::{Deserialize, Serialize};
use tidewell_types::{ClusterId, Error, Generation, Incarnation, Lsn, TenantName};
use utoipa::{IntoParams, ToSchema};

use super::Point;
use crate::control::{RestoreSource, RetiredIndex};

/// The query of a creation and of a branch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct CreationQuery {
    /// The version that the name must have, or the answer is `conflict`. A request without it is
    /// redirected to one that names the present version, unless the name has never been used.
    pub version: Option<u64>,
    /// A request that would make a tenant is redirected unless it has the present ticket. A ticket is
    /// void once the name has got `no_such_tenant`, or the leader has changed.
    pub ticket: Option<u64>,
    /// A new branch is made only of this incarnation of its parent. The redirect adds it. Unlike the
    /// body's `incarnation`, it says nothing of a branch that exists already.
    pub parent_incarnation: Option<Incarnation>,
    /// The position that a body without `lsn` meant when it first arrived. The redirect adds it.
    pub parent_lsn: Option<Lsn>,
}

impl CreationQuery {
    /// The parameters that it has, as in a URL.
    pub fn to_query(&self) -> String {
        let parent = self.parent_incarnation.map(|it| it.0);
        let pairs = [
            ("version", self.version),
            ("ticket", self.ticket),
            ("parent_incarnation", parent),
            ("parent_lsn", self.parent_lsn.map(|it| it.0)),
        ];
        let pairs = pairs.into_iter().filter_map(|(key, value)| Some(format!("{key}={}", value?)));
        Vec::from_iter(pairs).join("&")
    }
}

/// The query of a drain, a fill and the removal of a server.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct DutyQuery {
    /// A request is redirected unless it has the present ticket. A ticket is void once the leader has
    /// taken any of these requests for the server.
    pub ticket: Option<u64>,
}

/// The query of an undelete, of a reset and of a change of settings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct VersionQuery {
    /// The version that the name must have, or the answer is `conflict`. A request without it is
    /// redirected to one that names the present version.
    pub version: Option<u64>,
}

/// The query of `POST /v1/tenants/T/migrate`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct MigrateQuery {
    /// The incarnation that the tenant must have, or the answer is `conflict`.
    pub incarnation: Option<Incarnation>,
    /// A request that does not name the incarnation and the present generation is redirected to one
    /// that does, so that it cannot undo a later move once its sender has gone.
    pub generation: Option<Generation>,
    /// The redirect adds this too. It is void once the leader has taken any move of the tenant, even
    /// one that leaves the generation as it is.
    pub ticket: Option<u64>,
}

/// The query of `GET /v1/tenants/T/version`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct NameVersionQuery {
    /// Asks on behalf of a creation or a branch. That cannot act on a name whose tenant is being
    /// served, so such a name gives version 0 without a read of the store.
    pub for_creation: Option<bool>,
    /// Asks on behalf of a new restore. The answer then waits for the end of a restore from a backup,
    /// since a request that named its version would count as its repeat.
    pub for_restore: Option<bool>,
}

/// The query of `DELETE /v1/tenants/T`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct DeleteQuery {
    /// The version that the name must have, or the answer is `conflict`. A request without it is
    /// redirected to one that names the present version.
    pub version: Option<u64>,
    /// The incarnation that the tenant must have, or the answer is `conflict`. In the purge of a name
    /// without a tenant, it is the kept state to remove, with the earlier ones of the same tenant.
    pub incarnation: Option<Incarnation>,
    /// Removes the data of the name's last tenant now, even if that has been deleted already.
    pub purge: Option<bool>,
    /// Deletes the tenant even if its index is `corrupt`. Such a deletion cannot be undone.
    pub force: Option<bool>,
    /// Takes the place of `version` when the index is `corrupt`. The redirect adds it.
    pub etag: Option<String>,
}

/// The answer to `DELETE /v1/tenants/T`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    /// Its name.
    pub tenant: TenantName,
    /// Always true.
    pub deleted: bool,
    /// The position up to which an undelete would bring the log back. Absent if nothing was kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_lsn: Option<Lsn>,
    /// When the grace period ends, in milliseconds since 1970. Absent if nothing was kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_unix_ms: Option<u64>,
}

/// One element of the answer to `GET /v1/deleted-tenants`: a name that can be undeleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletedTenant {
    /// The name.
    pub tenant: TenantName,
    /// The states that can be brought back, oldest first. Each deletion or restore has left one.
    pub retired: Vec<RetiredIndex>,
}

/// The optional body of `POST /v1/tenants/T/undelete`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Undelete {
    /// Which retired index to bring back. Absent: the newest.
    pub index: Option<u64>,
}

/// The answer to `GET /v1/tenants/T/version`. A name that was never used has version 0.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NameVersion {
    /// What a change must name.
    #[serde(flatten)]
    pub precondition: Precondition,
    /// Whether a deletion, undelete or restore that has named this is under way. An equal request that
    /// names it too is then a repeat of that one.
    pub is_changing: bool,
    /// Whose version it is. A change names this too, since another cluster may have the same version.
    pub cluster: ClusterId,
    /// With `for_creation`, the ticket that spares the creation a redirect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<u64>,
}

/// What a change must name, and the query of `POST /v1/tenants/T/restore`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams, ToSchema)]
pub struct Precondition {
    /// The version that the name must have, or the answer is `conflict`. A request without it is
    /// redirected to one that names the present version. Repeat that one to wait for a long restore.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// Takes the place of `version` when the index is `corrupt`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etag: Option<String>,
}

impl Precondition {
    /// The query string that names it.
    pub fn to_query(&self) -> String {
        serde_urlencoded::to_string(self).expect("a number and a string can be encoded")
    }
}

/// The query of `POST /v1/tenants/T/pin`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct PinQuery {
    /// A random number. A repeat that names it gets the same pin from the same owner.
    pub nonce: Option<u64>,
}

/// An index that is kept for a backup, with all that it names. It is the answer to
/// `POST /v1/tenants/T/pin`, and the body of `POST /v1/tenants/T/unpin`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PinnedIndex {
    /// Its number.
    pub index: u64,
}

/// The body of `POST /v1/tenants/T/restore`. It has one of `lsn`, `unix_ms`, `undo` and `from`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Restore {
    /// Takes the tenant back to this position of its own history.
    pub lsn: Option<Lsn>,
    /// Takes it back to the last entry that is dated at or before this time, in milliseconds since 1970.
    pub unix_ms: Option<u64>,
    /// Brings back the state that the tenant's last restore replaced.
    pub undo: bool,
    /// A backup's `s3://BUCKET[/PREFIX]`. With `force` it may be one of the name's indexes in the
    /// live bucket: `index:NUMBER`, or `index:newest` for the newest that can be read.
    pub from: Option<String>,
    /// With `from`: restores the tenant even if its index is `corrupt`, and allows a source in the
    /// live bucket.
    pub force: bool,
}

/// What a [`Restore`] asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreTarget {
    /// A point in the tenant's own history, which its owner has yet to locate.
    Point(Point),
    /// Any other source.
    Source(RestoreSource),
}

impl Restore {
    /// Checks the fields, and parses `from`.
    pub fn target(&self) -> Result<RestoreTarget, Error> {
        match (Point::of(self.lsn, self.unix_ms)?, self.undo, &self.from) {
            (_, _, None) if self.force => Err(Error::invalid("force goes only with from")),
            (Point::Newest, false, Some(from)) => self.parse(from).map(RestoreTarget::Source),
            (Point::Newest, true, None) => Ok(RestoreTarget::Source(RestoreSource::Undo)),
            (point @ (Point::Lsn(_) | Point::UnixMs(_)), false, None) => {
                Ok(RestoreTarget::Point(point))
            }
            _ => Err(Error::invalid("give exactly one of lsn, unix_ms, undo and from")),
        }
    }

    fn parse(&self, from: &str) -> Result<RestoreSource, Error> {
        if from.strip_prefix("s3://").is_some_and(|rest| !rest.is_empty()) {
            return Ok(RestoreSource::Backup(from.trim_end_matches('/').to_owned()));
        }
        let source = match from.strip_prefix("index:") {
            Some("newest") => Some(RestoreSource::Newest),
            Some(number) => number.parse().ok().map(RestoreSource::Index),
            None => None,
        };
        match source {
            Some(source) if self.force => Ok(source),
            Some(_) => Err(Error::invalid("a restore from the live bucket needs force")),
            None => Err(Error::invalid(format!(
                "{from:?} is not s3://BUCKET[/PREFIX], index:NUMBER or index:newest"
            ))),
        }
    }
}
