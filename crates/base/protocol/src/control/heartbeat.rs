//! What a server sends to the leader: a registration, and then heartbeats.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_types::{
    ClusterId, Generation, Incarnation, Receipt, RequestClass, RequestProgress, ServerId,
    SuccessorId, TenantName, TokenRule,
};

use super::Attach;
use crate::http::{ServerProfile, ServerStatus};

/// On the leader: takes [`Starting`], and answers `null`.
pub const STARTING_PATH: &str = "/v1/internal/starting";
/// On the leader: takes [`Register`], and answers [`Admission`].
pub const REGISTER_PATH: &str = "/v1/internal/register";
/// On the leader: takes [`Heartbeat`], and answers [`HeartbeatReply`].
pub const HEARTBEAT_PATH: &str = "/v1/internal/heartbeat";

/// The time between a server's heartbeats.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);
/// The time between them while a confirmed attachment of a live tenant waits for its first lease.
/// The leader has no other way to open it, and clients are waiting.
pub const EAGER_HEARTBEAT_PERIOD: Duration = Duration::from_millis(5);
/// The time between the heartbeats that carry a [`HealthReport`].
pub const HEALTH_PERIOD: Duration = Duration::from_secs(1);
/// The time between the reports that carry [`HealthReport::loads`].
pub const LOAD_PERIOD: Duration = Duration::from_secs(3);

/// The major and minor version of the oldest server or controller that can be in a cluster with this one.
const OLDEST_PEER: [u32; 2] = [0, 3];

/// Fails if a `peer`, such as "the controller", is too old. It would misread orders, and could not read
/// today's indexes. The version is empty if the peer has named none.
pub fn check_peer_version(peer: &str, version: &str) -> Result<(), String> {
    let numbers = version.split('.').map_while(|it| it.parse::<u32>().ok());
    if numbers.ge(OLDEST_PEER) {
        return Ok(());
    }
    let version = if version.is_empty() { "of an earlier version" } else { version };
    let own = env!("CARGO_PKG_VERSION");
    Err(format!("{peer} runs Tidewell {version}, which cannot work with {own}; upgrade it"))
}

/// Names one registration of one run with one leader, which chooses the number at random.
///
/// A server leaves its session before it sends another [`Register`]. From then on it refuses the
/// calls that name the session, and ignores the replies to that session's heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session(pub u64);

impl Session {
    /// What an owner's last index calls the process that expects its tenant in this session (rule 20).
    pub fn successor_id(self) -> SuccessorId {
        SuccessorId(self.0 as u32)
    }
}

/// Sent by a server as soon as it starts, since it may take a while to be ready to [`Register`].
/// The leader then does not hurry to give its tenants away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Starting {
    /// The id that the server was given.
    pub cluster: ClusterId,
    /// The server.
    pub server: ServerId,
    /// As in [`Register`].
    pub boot: u64,
}

/// Sent by a server that has started, or has been told [`HeartbeatReply::Unregistered`].
///
/// The server first ends every attachment that has not opened (S2).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// The id that the server was given, and has found in its bucket's label (rule 17).
    pub cluster: ClusterId,
    /// Its `--store`.
    pub store: String,
    /// The label's: a former cluster may have used the generations up to this one.
    pub generation_floor: Generation,
    /// The server.
    pub server: ServerId,
    /// Tells this run of the server from every other.
    pub boot: u64,
    /// Numbers the sessions of this run, so that the leader can ignore a late registration. One that got no
    /// answer is repeated with the same number: nothing can have opened since, and heartbeats report any end.
    pub attempt: u64,
    /// How long the run has lasted, if some leader has admitted it before. It tells whether the
    /// run is older than a removal of its server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uptime_ms: Option<u64>,
    /// Its `host:port` for the binary protocol.
    pub address: String,
    /// Its base URL for HTTP.
    pub url: String,
    /// Its zone, capacity and version.
    pub profile: ServerProfile,
    /// The names in the last [`Renewal::standbys`] that it was sent, which a new leader adopts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standing_by: Vec<TenantName>,
    /// The last [`Renewal::duty`] that this run was sent, which mends old or lost records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duty: Option<DutyOrder>,
    /// Every attachment that has opened and not ended, whether or not its lease is running.
    pub holding: Vec<Held>,
    /// Every receipt that it has, in memory or in its directory (rule 13).
    pub receipts: Vec<(TenantName, Receipt)>,
}

/// An attachment that a server has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// Which tokens are for it.
    pub token_rule: TokenRule,
    /// The attachment's generation.
    pub generation: Generation,
}

/// Answers a [`Register`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// The server is registered.
    Admitted {
        /// The new session. Its lease list is empty, and has the serial number 0.
        session: Session,
        /// The tenants that the server is to attach, the busiest first. It begins all of them at
        /// once, and the leader repeats each as a call to learn the outcome.
        attach: Vec<Attach>,
        /// How many servers the cluster has. They share one store, so each paces its attaches by that.
        servers: usize,
        /// The leader's version of Tidewell. See [`check_peer_version`].
        #[serde(default)]
        version: String,
    },
    /// The server belongs to another cluster, or is too old. A server that has never been admitted exits.
    Refused {
        /// Explains that to an operator.
        why: String,
    },
}

/// Asks the leader to renew all of a server's leases, and tells it what has changed.
///
/// Each element of the lists is repeated until a heartbeat that carried it has been answered with
/// [`HeartbeatReply::Renewed`]. Heartbeats may overlap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The server.
    pub server: ServerId,
    /// Its session.
    pub session: Session,
    /// The highest [`Renewal::serial`] that it has applied in this session.
    pub serial: u64,
    /// Attachments of [`Register::holding`] that are now checked (S2): the lease was still running
    /// when the [`Admission`] arrived, or a check by S4 began after that and has passed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checked: Vec<(TenantName, Generation)>,
    /// Attachments that have ended, for any reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended: Vec<Ended>,
    /// The latest receipt of each attachment that has committed since its last was reported.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<(TenantName, Receipt)>,
    /// Present in a session's first heartbeat, and then once in each [`HEALTH_PERIOD`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<Box<HealthReport>>,
}

/// An attachment that has ended, and will never answer again.
///
/// If the leader still wants the tenant there in that generation, it attaches it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// Whether it had opened. Only then may the next generation open without a revocation (S6).
    pub had_opened: bool,
    /// Whether it has stopped or handed over as ordered, so that all its acknowledged log is durable.
    pub was_stopped: bool,
}

/// How a server is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HealthReport {
    /// Its figures.
    pub status: ServerStatus,
    /// What it knows of its way to the store.
    pub store: StoreReach,
    /// How its requests to the store have fared since the report before.
    pub requests: RequestProgress,
    /// Whether any client has asked it about a tenant since the report before.
    pub has_clients: bool,
    /// Whether its certificate is out of date, so that no new client can connect.
    pub has_expired_certificate: bool,
    /// Once in each [`LOAD_PERIOD`], the load of each of its tenants that has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loads: Option<Vec<(TenantName, Load)>>,
    /// Beside the loads, its tenants whose expiry has come by its own clock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expired: Vec<Expired>,
}

/// A tenant that is due for deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expired {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// The version that has this expiry. The deletion names it, so a later change of settings prevails.
    pub version: u64,
    /// The expiry, which the leader's clock must have passed too.
    pub unix_ms: u64,
}

/// What a server knows of its way to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreReach {
    /// It has noticed nothing wrong, which an idle server would not.
    #[default]
    Untested,
    /// It has just read and written there.
    Proved,
    /// Its reads or its writes keep failing.
    Lost,
}

/// What a tenant costs its server. In JSON it is an array of these numbers, and missing ones are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "[u32; 7]")]
pub struct Load {
    /// Pages read each second.
    pub reads_per_second: u32,
    /// Log taken each second, in KB.
    pub ingest_kb_per_second: u32,
    /// The size of its layers, in MB.
    pub stored_mb: u32,
    /// About how much of those is being read, and so competes for the disk, in MB.
    pub hot_mb: u32,
    /// The memory of its index, in KB.
    pub index_kb: u32,
    /// Reads of files each second, beyond the first of each miss.
    pub extra_reads_per_second: u32,
    /// What its compactions read each second, in KB.
    pub compacted_kb_per_second: u32,
}

impl<Numbers: IntoIterator<Item = u32>> From<Numbers> for Load {
    fn from(numbers: Numbers) -> Load {
        let mut numbers = numbers.into_iter();
        let mut next = || numbers.next().unwrap_or(0);
        Load {
            reads_per_second: next(),
            ingest_kb_per_second: next(),
            stored_mb: next(),
            hot_mb: next(),
            index_kb: next(),
            extra_reads_per_second: next(),
            compacted_kb_per_second: next(),
        }
    }
}

impl From<Load> for [u32; 7] {
    fn from(load: Load) -> [u32; 7] {
        [
            load.reads_per_second,
            load.ingest_kb_per_second,
            load.stored_mb,
            load.hot_mb,
            load.index_kb,
            load.extra_reads_per_second,
            load.compacted_kb_per_second,
        ]
    }
}

/// Answers a [`Heartbeat`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeartbeatReply {
    /// This leader does not have that session. It has taken nothing in, and the server registers again.
    Unregistered,
    /// The leader has taken the heartbeat in.
    Renewed(Renewal),
}

/// Brings a server's copy of its *lease list* up to date, and renews every attachment in the list.
///
/// The list has at most one generation for each name. The server ignores a renewal whose `serial`
/// is below the highest that it has applied. Otherwise it applies `changes`, and then every listed
/// attachment has a lease that runs from the sending of the heartbeat (S1). A listed attachment
/// that had not opened opens (S6). One that is no longer listed keeps what is left of its lease,
/// and may still extend or restart it by S3 and S4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Rises with each change of the list.
    pub serial: u64,
    /// The present entry of each name whose entry has changed since [`Heartbeat::serial`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<(TenantName, Option<Generation>)>,
    /// Whether to try the store before the next [`HealthReport`], because another server has lost it.
    pub try_store: bool,
    /// A class of requests to try, because it is stalled on another server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub try_class: Option<RequestClass>,
    /// What an operator last ordered for this server, if anything.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duty: Option<DutyOrder>,
    /// The leader's clock. An owner expires a retired index only when both clocks agree (R4).
    pub unix_ms: u64,
    /// Every tenant for which the server is to be the standby, the heaviest first. Only the answer
    /// to a heartbeat with [`HealthReport::loads`] has the list, which holds until the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standbys: Option<Vec<Standby>>,
}

/// An operator's drain, fill or removal of a server. Of two orders, the later one holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DutyOrder {
    /// When it was given, by the leader's clock. It is later than any order that the leader knew of.
    pub unix_ms: u64,
    /// Whether the server is to have no tenants.
    pub is_drained: bool,
    /// Whether this run of the server is also to be removed.
    pub is_removed: bool,
}

/// A tenant of another server, whose hot data this one should cache because it is next in line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
}
