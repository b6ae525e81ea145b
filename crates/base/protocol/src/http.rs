//! The JSON bodies and query strings of the public HTTP API.

mod branches;
mod capacity;
mod changes;
mod moves;
mod slow_reads;
mod usage;

use std::collections::BTreeSet;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_types::{
    Change, ClusterId, DatedEntry, Digest, Entry, Error, ErrorCode, Generation, Incarnation, Lsn,
    PageNo, ServerId, TenantId, TenantName, TenantSettings, ThrottleCause,
};
use utoipa::{IntoParams, ToSchema};

pub use self::branches::*;
pub use self::capacity::*;
pub use self::changes::*;
pub use self::moves::*;
pub use self::slow_reads::*;
pub use self::usage::*;
pub use crate::changed_pages::JsonChangedPages;

/// A path with one of this API's queries.
pub fn with_query(path: &str, query: &impl Serialize) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(query).expect("a query has only plain fields"))
}

/// How long a read waits for its position unless the request says otherwise.
pub const DEFAULT_WAIT_MS: u32 = 5000;
/// The largest body of an append. Base64 and JSON make log about half as large again.
pub const MAX_LOG_BODY_BYTES: usize = crate::wire::MAX_APPEND_BYTES / 2 * 3;

/// The body of every error. A `conflict` over a log also has the fields of the tenant's state.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// What the caller should do.
    pub code: ErrorCode,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// What happened.
    pub message: String,
    /// With a `conflict`, the fields of the tenant's state, beside the three above.
    #[serde(flatten)]
    #[schema(ignore)]
    pub state: Option<TenantState>,
}

impl From<Error> for ErrorBody {
    fn from(Error { code, message }: Error) -> Self {
        ErrorBody { code, retryable: code.is_retryable(), message, state: None }
    }
}

impl From<ErrorBody> for Error {
    fn from(ErrorBody { code, message, .. }: ErrorBody) -> Self {
        Error { code, message }
    }
}

/// What the controller adds to a URL when it redirects to a tenant's owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TargetQuery {
    /// Which tenant of that name. Absent: whichever the server has.
    pub incarnation: Option<Incarnation>,
    /// The lowest generation that may answer.
    pub generation: Option<Generation>,
}

/// A tenant as its owner sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantState {
    /// Its name.
    pub tenant: TenantName,
    /// Its id, for the token's claim of the same name. A server before 0.3.0 gives none.
    pub tenant_id: Option<TenantId>,
    /// Its owner.
    pub server: ServerId,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// The generation of this attachment.
    pub generation: Generation,
    /// Rises with each change of settings, and each creation, deletion or restore of the name.
    pub version: u64,
    /// The end of what can be read.
    pub ingested_lsn: Lsn,
    /// The digest of the log up to `ingested_lsn`.
    pub digest: Digest,
    /// The end of what is saved.
    pub durable_lsn: Lsn,
    /// The digest of the log up to `durable_lsn`.
    pub durable_digest: Digest,
    /// The lowest position that can be read.
    pub horizon_lsn: Lsn,
    /// The end of the log that this incarnation began with, by a branch, a restore or an undelete.
    pub inherited_lsn: Lsn,
    /// The size of the log between `durable_lsn` and `ingested_lsn`.
    pub undurable_bytes: u64,
    /// Why its appends are being delayed or held, if they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub throttled_by: Option<ThrottleCause>,
    /// Only in the answer to a part of an entry: the digest that the parts so far lead to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_digest: Option<Digest>,
    /// How many layers its index names.
    pub layers: u64,
    /// Their total size.
    pub layer_bytes: u64,
    /// Its settings.
    pub settings: TenantSettings,
    /// What it was branched from, if it is a branch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Box<BranchSource>>,
}

/// The optional body of `PUT /v1/tenants/T`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CreateTenant {
    /// Places the tenant on this server and pins it there.
    pub server: Option<ServerId>,
    /// Its first settings. If it exists with others, that is a `conflict`. `POST /v1/tenants/T/settings` replaces them.
    pub settings: TenantSettings,
}

/// The body of `POST /v1/tenants/T/migrate`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Migrate {
    /// The new owner.
    pub server: ServerId,
    /// Skips the warming and the flush. The old owner is told only after it has been replaced.
    #[serde(default)]
    pub force: bool,
}

/// The body of `POST /v1/tenants/T/log`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppendLog {
    /// The position that the entries continue.
    pub prev_lsn: Lsn,
    /// The digest that they continue, if the caller wants it checked.
    pub prev_digest: Option<Digest>,
    /// The digest that they must lead to, so that entries which were garbled in transit are refused.
    /// It needs `prev_digest`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_digest: Option<Digest>,
    /// Set if `entries` is one part of a larger entry. It needs `prev_digest`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<JsonPart>,
    /// The entries.
    #[serde(deserialize_with = "crate::compact_lists::objects")]
    pub entries: Vec<JsonEntry>,
}

/// One of the up to 512 parts of an entry. Each is an entry with the same `lsn` and `unix_ms`, and all
/// its pages are above those of the part before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JsonPart {
    /// How many parts come before it.
    pub number: u16,
    /// The `part_digest` in the answer to the part before it. The first part has none.
    pub after: Option<Digest>,
    /// Whether it completes the entry.
    #[serde(default)]
    pub last: bool,
}

/// An entry of the log, whose changes become visible together.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JsonEntry {
    /// Its position.
    pub lsn: Lsn,
    /// Its time, in milliseconds since 1970. If absent, the server dates the entry as it ingests it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unix_ms: Option<u64>,
    /// Its changes.
    #[serde(deserialize_with = "crate::compact_lists::changes")]
    pub changes: Vec<JsonChange>,
}

/// A change and its page, with data in Base64.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields, try_from = "ChangeFields")]
#[expect(missing_docs, reason = "`Change` describes each variant and field")]
pub enum JsonChange {
    Image { page: PageNo, data: String },
    Patch { page: PageNo, offset: u16, data: String },
    Add { page: PageNo, offset: u16, value: u64 },
    Shift { page: PageNo, offset: u16, data: String },
    Drop { page: PageNo, last_page: PageNo },
}

/// The fields of a [`JsonChange`] of any kind. Serde would buffer an object of a tagged enum before
/// it looks at its fields, which takes 16 times the size of a body that is full of junk.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeFields {
    kind: String,
    page: PageNo,
    offset: Option<u16>,
    data: Option<String>,
    value: Option<u64>,
    last_page: Option<PageNo>,
}

impl TryFrom<ChangeFields> for JsonChange {
    type Error = &'static str;

    fn try_from(fields: ChangeFields) -> Result<JsonChange, &'static str> {
        let ChangeFields { kind, page, offset, data, value, last_page } = fields;
        if let ("drop", None, None, None, Some(last_page)) =
            (kind.as_str(), offset, &data, value, last_page)
        {
            return Ok(JsonChange::Drop { page, last_page });
        }
        match (kind.as_str(), offset, data, value) {
            ("drop", ..) => Err("a drop has `last_page`, and no `offset`, `data` or `value`"),
            _ if last_page.is_some() => Err("only a drop has `last_page`"),
            ("image", None, Some(data), None) => Ok(JsonChange::Image { page, data }),
            ("patch", Some(offset), Some(data), None) => {
                Ok(JsonChange::Patch { page, offset, data })
            }
            ("shift", Some(offset), Some(data), None) => {
                Ok(JsonChange::Shift { page, offset, data })
            }
            ("add", Some(offset), None, Some(value)) => Ok(JsonChange::Add { page, offset, value }),
            ("image", ..) => Err("an image has `data`, and no `offset` or `value`"),
            ("patch" | "shift", ..) => {
                Err("a patch or shift has `offset` and `data`, and no `value`")
            }
            ("add", ..) => Err("an add has `offset` and `value`, and no `data`"),
            _ => Err("`kind` is `image`, `patch`, `add`, `shift` or `drop`"),
        }
    }
}

impl TryFrom<JsonChange> for (PageNo, Change<Bytes>) {
    type Error = base64::DecodeError;

    fn try_from(change: JsonChange) -> Result<Self, Self::Error> {
        let bytes = |data: String| BASE64_STANDARD.decode(data).map(Bytes::from);
        Ok(match change {
            JsonChange::Image { page, data } => (page, Change::Image { data: bytes(data)? }),
            JsonChange::Patch { page, offset, data } => {
                (page, Change::Patch { offset, data: bytes(data)? })
            }
            JsonChange::Drop { page, last_page } => (page, Change::Drop { last_page }),
            JsonChange::Add { page, offset, value } => (page, Change::Add { offset, value }),
            JsonChange::Shift { page, offset, data } => {
                (page, Change::Shift { offset, data: bytes(data)? })
            }
        })
    }
}

impl TryFrom<JsonEntry> for DatedEntry {
    type Error = Error;

    fn try_from(JsonEntry { lsn, unix_ms, changes }: JsonEntry) -> Result<Self, Error> {
        let changes = changes.into_iter().map(TryInto::try_into).collect::<Result<_, _>>();
        let unfit = |why| Error::invalid(format!("data at {lsn} is not Base64: {why}"));
        Ok(DatedEntry { entry: Entry { lsn, changes: changes.map_err(unfit)? }, unix_ms })
    }
}

/// The query of `GET /v1/tenants/T/pages/P`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct PageQuery {
    /// The position to read at.
    pub lsn: Lsn,
    /// How long to wait for it; 5,000 if absent.
    pub wait_ms: Option<u32>,
}

/// The optional body of `POST /v1/tenants/T/flush`: both fields, or neither.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Flush {
    /// The position that an append was acknowledged with.
    pub lsn: Option<Lsn>,
    /// The digest that it was acknowledged with.
    pub digest: Option<Digest>,
}

/// The body of `POST /v1/tenants/T/lock`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    /// A number that differs from every other writer's.
    pub writer: u64,
    /// How long the lock lasts unless it is renewed, up to 60,000. With 0 it is released.
    pub hold_ms: u32,
    /// The request is a conflict once one other writer has held the lock for this long.
    pub patience_ms: Option<u32>,
}

/// The body of `POST /v1/tenants/T/horizon`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RaiseHorizon {
    /// The new horizon.
    pub lsn: Lsn,
}

/// The query of `GET /v1/tenants/T/lsn-at`, which has exactly one of the two.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct LsnAtQuery {
    /// A time, in milliseconds since 1970 began in UTC.
    pub unix_ms: Option<u64>,
    /// A time in seconds, which includes all of that second.
    pub unix_seconds: Option<u64>,
}

/// The answer to `GET /v1/tenants/T/lsn-at`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LsnAt {
    /// The last entry that is dated at or before that time. It may not be durable yet.
    pub lsn: Lsn,
    /// The attachment whose log has that entry.
    pub generation: Generation,
    /// False for history that was stored before entries had times, where `lsn` may be too old.
    pub exact: bool,
}

/// The query of `GET /v1/tenants/T/mark-before`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct MarkBeforeQuery {
    /// The answer is below this position.
    pub lsn: Lsn,
}

/// The last end of an append below a position that the owner remembers, or else the empty log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct MarkBefore {
    /// The position of that append's last entry.
    pub lsn: Lsn,
    /// The digest of the log up to it.
    pub digest: Digest,
}

/// The query of `GET /v1/tenants/T/layers`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct LayersQuery {
    /// Lists only this many, the newest.
    pub newest: Option<usize>,
}

/// One element of the answer to `GET /v1/tenants/T/layers`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LayerInfo {
    /// Its object's key in the bucket.
    pub object: String,
    /// `delta` or `image`.
    pub kind: String,
    /// The first page that it covers.
    pub first_page: PageNo,
    /// The last page that it covers.
    pub last_page: PageNo,
    /// A delta holds the changes above this position. For an image it equals `end_lsn`.
    pub start_lsn: Lsn,
    /// The last position that it covers.
    pub end_lsn: Lsn,
    /// Its size.
    pub bytes: u64,
    /// How much of it is on the owner's disk.
    pub local_bytes: u64,
    /// How much of it is being downloaded.
    pub fetching_bytes: u64,
    /// Whether the remote index names it yet.
    pub durable: bool,
}

/// The answer to `GET /v1/tenants/T/pages/P/explain`: one read, and how it was answered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The server that answered.
    pub server: ServerId,
    /// The generation that it answered in.
    pub generation: Generation,
    /// The page, in Base64.
    pub data: String,
    /// What the read took records from, newest first. Nothing, if the page was never written.
    pub layers: Vec<LayerUse>,
    /// How many records it applied.
    pub records: u32,
    /// How long it waited for its position to be ingested.
    pub log_micros: u64,
    /// How long it took to find its records in the layers' tables.
    pub tables_micros: u64,
    /// How long it took to get the blocks that hold them.
    pub blocks_micros: u64,
    /// How long it took to apply them.
    pub redo_micros: u64,
}

/// One thing that a read took records from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LayerUse {
    /// `delta`, `image`, `open` (log in memory) or `kept` (a finished page in memory).
    pub kind: String,
    /// Its object's key in the bucket, if it has one.
    pub object: Option<String>,
    /// It holds changes above this position. For a whole page it equals `end_lsn`.
    pub start_lsn: Lsn,
    /// The last position that it covers. Open log has none.
    pub end_lsn: Option<Lsn>,
    /// At most how many records it gave.
    pub records: u32,
    /// Where its table was when the read began.
    pub table: Place,
    /// Where its blocks were once the table had been read.
    pub blocks: Place,
}

/// Where bytes were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    /// In the server's memory.
    Memory,
    /// On its disk.
    Disk,
    /// In the store, with a download under way.
    Fetching,
    /// In the store alone.
    Store,
}

/// Where a tenant is: the answer to the controller's `GET /v1/tenants/T/route`, and an element of
/// its answers to `GET /v1/tenants` and `POST /v1/routes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Route {
    /// Its name.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// The generation that its owner has, or is about to attach with.
    pub generation: Generation,
    /// Its owner.
    pub server: ServerId,
    /// The owner's `host:port` for the binary protocol.
    pub address: String,
    /// The owner's base URL for HTTP.
    pub url: String,
    /// The owner's cluster. A client names it, since a server of another may have the address by now.
    pub cluster: ClusterId,
}

/// The query by which any request to a server may name the cluster that it is for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClusterQuery {
    /// The route's.
    pub cluster: Option<ClusterId>,
}

impl ClusterQuery {
    /// Fails, so that the sender looks its route up again, if it names another cluster than `own`.
    pub fn check(self, own: ClusterId) -> Result<(), Error> {
        match self.cluster {
            Some(named) if named != own => Err(ClusterQuery::refusal(named)),
            _ => Ok(()),
        }
    }

    /// What a process of another cluster answers to a request for `named`. Clients know it by its text.
    pub fn refusal(named: ClusterId) -> Error {
        Error::unavailable(format!("this address does not lead to the cluster {named}"))
    }
}

/// A route as the controller gives it when it is asked for certain tenants.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RouteAnswer {
    /// The route.
    #[serde(flatten)]
    pub route: Route,
    /// Set while the controller cannot rule out a higher generation, because it may have started on old
    /// records or has lost touch with a move. The route may be used, but vouches for no log that is not durable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// The tenant's id, which restores keep. An unconfirmed route has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant_id: Option<TenantId>,
    /// Set while the owner cannot reach the object store, so that nothing becomes durable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub storeless: bool,
    /// Set by a controller without etcd, or one that may have replaced such a controller. Both may be
    /// running, and each knows only of the successors that it has chosen itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lone: bool,
}

/// The query of `POST /v1/routes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
pub struct RoutesQuery {
    /// The servers that the client has just failed to reach, with commas between them.
    pub unreachable: String,
    /// The digest of the names in the body. A request whose names have another is refused.
    pub names_digest: Option<Digest>,
    /// With one name: the generation of the route that the client has. The answer is held for up
    /// to a second while the route is still that one.
    pub known_generation: Option<Generation>,
    /// The incarnation that the client means. A tenant with a later one is left out of the answer,
    /// even if the token is not for that tenant.
    pub incarnation: Option<Incarnation>,
}

impl RoutesQuery {
    /// For how long a lookup with a `known_generation` is held at most.
    pub const LONGEST_HOLD: std::time::Duration = std::time::Duration::from_secs(1);

    /// The `names_digest` of these names, in this order.
    pub fn digest_of(names: &[TenantName]) -> Digest {
        names.iter().fold(Digest(0), |digest, name| digest.then(name.as_str().as_bytes()))
    }

    /// Fails if `names` were garbled in transit.
    pub fn check(&self, names: &[TenantName]) -> Result<(), Error> {
        if self.names_digest.is_some_and(|digest| digest != RoutesQuery::digest_of(names)) {
            return Err(Error::unavailable("the names do not have the digest that came with them"));
        }
        Ok(())
    }

    /// The servers that it names.
    pub fn servers(&self) -> Result<BTreeSet<ServerId>, Error> {
        let numbers = self.unreachable.split_terminator(',');
        numbers.map(|number| number.parse().map_err(Error::invalid)).collect()
    }
}

/// One element of the answer to `POST /v1/routes`. A tenant that does not exist has none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Located {
    /// The tenant is here.
    At(RouteAnswer),
    /// The controller cannot say yet whether it exists.
    Undecided {
        /// Its name.
        undecided: TenantName,
        /// What is wrong with its index, if that is the reason.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        corrupt: Option<String>,
    },
}

/// One element of the controller's answer to `GET /v1/servers`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerInfo {
    /// Its number.
    pub server: ServerId,
    /// Its `host:port` for the binary protocol.
    pub address: String,
    /// Its base URL for HTTP.
    pub url: String,
    /// Whether it has sent a heartbeat lately.
    pub alive: bool,
    /// Whether it can serve, and if not, why.
    pub health: Health,
    /// What the operator wants of it.
    pub duty: Duty,
    /// How many tenants the controller has placed on it.
    pub tenants: u64,
    /// Their load, in units of one idle tenant.
    pub weight: u64,
    /// That load as a percentage of its capacity, in the resource of which it has the least left.
    pub load_percent: u64,
    /// For how many tenants of other servers it is the standby.
    pub standbys: u64,
    /// Its zone, capacity and version.
    pub profile: ServerProfile,
    /// What its last heartbeat said.
    pub status: ServerStatus,
}

/// The answer to `DELETE /v1/servers/N`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Removed {
    /// Its number.
    pub server: ServerId,
    /// Always true.
    pub removed: bool,
}

/// The answer to `GET /v1/leader`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Leader {
    /// The base URL of the controller that leads.
    pub url: String,
}

/// What the operator wants of a server. It lasts through restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// To carry its share.
    Serving,
    /// To give up its tenants, and take none.
    Draining,
    /// To take its share now, and then be `Serving`.
    Filling,
    /// To be left out of everything, lists too, until it is started again.
    Removed,
}

/// Whether a server can serve, as far as the controller can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Nothing is known to be wrong.
    Well,
    /// Its heartbeats do not arrive.
    Silent,
    /// Its heartbeats arrive, but it does not answer the controller.
    Unreachable,
    /// It cannot reach the store.
    Storeless,
    /// Clients say that they cannot reach it, and none does.
    Clientless,
}

/// A server's answer to `GET /v1/status`, which it also reports to the leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ServerStatus {
    /// Tenants that it is serving.
    pub attached_tenants: u64,
    /// Log that it has acknowledged and that is not durable yet.
    pub undurable_bytes: u64,
    /// Memory that holds log.
    pub log_memory_bytes: u64,
    /// Memory that caches layers.
    pub cache_memory_bytes: u64,
    /// Disk that is used or reserved.
    pub disk_bytes: u64,
    /// The disk that it may use.
    pub disk_budget_bytes: u64,
    /// Whether its disk has stopped answering reads or changes, so that it keeps nothing new there.
    pub disk_stalled: bool,
    /// Whether that includes reads, so that it serves from memory and the store alone.
    pub disk_reads_stalled: bool,
    /// The memory that it may use.
    pub memory_budget_bytes: u64,
    /// The age of its oldest log that is not durable.
    pub durable_lag_ms: u64,
    /// How long it has run, which is the time that the counts below cover.
    pub uptime_ms: u64,
    /// Pages that it read from memory alone.
    pub memory_reads: u64,
    /// Pages for which it needed the disk, and not the store.
    pub disk_reads: u64,
    /// Pages for which it needed the store.
    pub store_reads: u64,
    /// Log that it has taken.
    pub ingested_bytes: u64,
    /// The time within which 99% of its recent reads had their bytes, as the upper bound of a
    /// histogram's bucket. It leaves out the wait for log and for the processor.
    pub read_p99_us: u64,
    /// The same for how long requests waited for their log to become durable.
    #[serde(default)]
    pub commit_p99_us: u64,
    /// Requests that it has refused as `overloaded`.
    pub refused_requests: u64,
    /// Compactions that wait for their turn.
    pub waiting_compactions: u64,
    /// How many tenants' appends are being delayed or held.
    pub throttled_tenants: u64,
    /// Some of those tenants, the ones with the most undurable log first.
    pub throttled: Vec<ThrottledTenant>,
}

/// A tenant whose appends are being delayed or held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThrottledTenant {
    /// Its name.
    pub tenant: TenantName,
    /// Why.
    pub cause: ThrottleCause,
}

/// The body of a server's `PUT /v1/compaction`. A restart resumes compaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Compaction {
    // This leaves the disk and the cores to reads, and keeps a tenant's layers as they are. The gain
    // was not measured. It is off because reads get deeper for as long as it is on. Turn it on only
    // briefly, as for a test. journal/compaction.md describes the work that it stops.
    /// Whether the server starts no compaction unless it is asked for one.
    pub paused: bool,
}
