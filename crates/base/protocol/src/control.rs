//! What servers and the controller say to each other, as JSON over HTTP.
//!
//! Durability needs none of it, and rests on the remote index alone. Any of these messages may be
//! lost, repeated or late: each names a generation, and a stale one changes nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_types::{Floor, Generation, Incarnation, ServerId, TenantName, TenantSettings};

use crate::http::ServerStatus;

/// On the controller: takes a [`Register`] and answers [`Assignments`], as [`crate::bucket`] wraps them.
pub const REGISTER_PATH: &str = "/v1/internal/register";
/// On the controller: takes [`Heartbeat`], answers [`HeartbeatReply`].
pub const HEARTBEAT_PATH: &str = "/v1/internal/heartbeat";
/// On the controller: takes [`FloorReport`], answers whether it has taken all of it in.
pub const FLOORS_PATH: &str = "/v1/internal/floors";
/// On the controller: takes [`RenewLeases`], answers [`Renewal`].
pub const RENEW_LEASES_PATH: &str = "/v1/internal/renew-leases";
/// On a server: takes [`Attach`], answers [`Outcome`] or a retryable error.
pub const ATTACH_PATH: &str = "/v1/internal/attach";
/// On a server: takes [`Detach`], answers [`Outcome::Ended`] or `null`.
pub const DETACH_PATH: &str = "/v1/internal/detach";
/// On a tenant's owner: takes [`Ended`], answers `null`.
pub const ENDED_PATH: &str = "/v1/internal/ended";
/// On a tenant's owner: takes [`Delete`], answers [`Outcome`] or a retryable error.
pub const DELETE_PATH: &str = "/v1/internal/delete";
/// On any server: takes [`ForceDelete`], answers [`Outcome`] or a retryable error.
pub const FORCE_DELETE_PATH: &str = "/v1/internal/force-delete";
/// On any server: takes [`Purge`], and answers `null` once that is over.
pub const PURGE_PATH: &str = "/v1/internal/purge";
/// On any server, by GET: answers at once, to show that it takes the controller's calls.
pub const PROBE_PATH: &str = "/v1/internal/probe";
/// On any server: takes [`Inspect`], reads its index, and answers [`Outcome`] or an error.
pub const INSPECT_PATH: &str = "/v1/internal/inspect";
/// On any server: takes nothing, lists the bucket's indexes, and answers [`Census`] or an error.
pub const CENSUS_PATH: &str = "/v1/internal/census";
/// On any server: takes [`FindChallenge`](crate::bucket::FindChallenge), and answers a boolean or an error.
pub const FIND_CHALLENGE_PATH: &str = "/v1/internal/find-challenge";
/// On a tenant's owner: takes [`PublishHeat`], answers `null` or an error.
pub const PUBLISH_HEAT_PATH: &str = "/v1/internal/publish-heat";
/// On any server: takes [`Warm`], answers `null` within [`WARM_LIMIT`], or an error.
pub const WARM_PATH: &str = "/v1/internal/warm";

/// Has the boot of the run that a call to a server is for. Any other process at that URL refuses it.
pub const BOOT_HEADER: &str = "tidewell-boot";

/// A server answers a [`Warm`] by this time, with as much as it has got by then.
pub const WARM_LIMIT: Duration = Duration::from_secs(20);

/// Sent by a server that has started, or whose controller has, until it is answered.
///
/// For a new run the controller raises the generation of every tenant of that server, since a
/// restart is an attach.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// The server.
    pub server: ServerId,
    /// Tells this run of the server from every other.
    pub boot: u64,
    /// Counts this run's attempts to register.
    #[serde(default)]
    pub attempt: u64,
    /// Its `host:port` for the binary protocol.
    pub address: String,
    /// Its base URL for HTTP.
    pub url: String,
    /// The tenants that it is serving, from which a controller mends records that are old or gone.
    #[serde(default)]
    pub holding: Vec<Held>,
}

/// An attachment that a server has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// The attachment's generation.
    pub generation: Generation,
}

/// Every tenant that a server should have. It keeps trying each until it has an [`Outcome`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignments {
    /// The tenants.
    pub tenants: Vec<Attach>,
}

/// Sent by each server every second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The server.
    pub server: ServerId,
    /// As in [`Register`].
    pub boot: u64,
    /// The [`Register::attempt`] that it follows, so that one from an earlier term vouches for nothing.
    #[serde(default)]
    pub attempt: u64,
    /// How it is doing.
    pub status: ServerStatus,
    /// Attachments that it could not make or keep. They are repeated until a reply arrives.
    pub lost: Vec<Lost>,
    /// Whether, since it last registered, every index of its tenants has shown it to be the owner,
    /// other than those that it has reported as lost.
    #[serde(default)]
    pub is_sure: bool,
    /// Now and then while it is not sure: the tenants that it is not sure of. It is sure of the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked: Option<Vec<TenantName>>,
    /// What it knows of its way to the store.
    #[serde(default)]
    pub store: StoreReach,
    /// Whether any client has asked it about a tenant since the heartbeat before.
    #[serde(default)]
    pub has_clients: bool,
    /// Every few seconds, the load of each of its tenants that has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loads: Option<Vec<(TenantName, Load)>>,
}

/// Sent soon after commits, so that the next owner can tell if an index has been rolled back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorReport {
    /// The server.
    pub server: ServerId,
    /// As in [`Register`].
    pub boot: u64,
    /// How far these indexes have got. A name comes once for each origin.
    pub floors: Vec<(TenantName, Floor)>,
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

/// What a tenant costs its server. In JSON it is an array of the three numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u32; 3]", into = "[u32; 3]")]
pub struct Load {
    /// Pages read each second.
    pub reads_per_second: u32,
    /// Log taken each second, in KB.
    pub ingest_kb_per_second: u32,
    /// The size of its layers, which compete for the disk, in MB.
    pub stored_mb: u32,
}

impl From<[u32; 3]> for Load {
    fn from([reads_per_second, ingest_kb_per_second, stored_mb]: [u32; 3]) -> Load {
        Load { reads_per_second, ingest_kb_per_second, stored_mb }
    }
}

impl From<Load> for [u32; 3] {
    fn from(load: Load) -> [u32; 3] {
        [load.reads_per_second, load.ingest_kb_per_second, load.stored_mb]
    }
}

/// An attachment that ended, or never began, perhaps without this controller having asked.
///
/// If the controller still wants that tenant there in that generation, it attaches it again with a
/// generation above `stored`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lost {
    /// The tenant.
    pub tenant: TenantName,
    /// The generation that the server had been given.
    pub generation: Generation,
    /// The highest generation that it has seen in the tenant's index.
    pub stored: Generation,
}

/// Answers a [`Heartbeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// Whether this run has registered with this controller. If not, it registers again.
    pub registered: bool,
    /// Whether to try the store before the next heartbeat, because another server has lost it.
    pub try_store: bool,
    /// The tenants for which a request to accept a rollback is running. An earlier controller does not say.
    #[serde(default)]
    pub accepting: Option<Vec<TenantName>>,
}

/// Asks the leader which attachments a server is to have. That renews their serving leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLeases {
    /// The server.
    pub server: ServerId,
    /// As in [`Register`].
    pub boot: u64,
    /// As in [`Heartbeat`].
    pub attempt: u64,
    /// The hash of the last list that it was sent.
    pub known_hash: Option<u64>,
}

/// Answers [`RenewLeases`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "renewal", rename_all = "snake_case")]
pub enum Renewal {
    /// That is not the server's registration with this leader, so nothing is renewed.
    Refused,
    /// The list is the one that the server has.
    Unchanged,
    /// The leader has given none of these tenants a higher generation.
    Listed {
        /// Stands for this list in later requests.
        hash: u64,
        /// Each tenant that the server is to own, and in which generation.
        tenants: Vec<(TenantName, Generation)>,
    },
}

/// Tells a new owner that an attachment has opened and ended. If that was of the generation before
/// its own, it need not wait for any serving lease to run out. This stays true for ever.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's incarnation.
    pub incarnation: Incarnation,
    /// The attachment's generation.
    pub generation: Generation,
}

/// Tells a server to own a tenant. Repeating it is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attach {
    /// The tenant.
    pub tenant: TenantName,
    /// The generation to attach with. It is given to one run of one server only.
    pub generation: Generation,
    /// That run, as in [`Register`]. Any other refuses.
    pub boot: u64,
    /// The [`Register::attempt`] that it follows, or 0 if none. A server that has made another since
    /// refuses, for it may have told a later controller what it holds. [`Assignments`] need none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
    /// What the index is expected to hold.
    pub intent: Intent,
    /// The index must not be below this. `None` if an operator has accepted that it is.
    #[serde(default = "no_floor_known", skip_serializing_if = "is_no_floor_known")]
    pub floor: Option<Floor>,
    /// The name's other floors. `floor` is the highest, which may prove to be of another origin.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_floors: Vec<Floor>,
}

fn no_floor_known() -> Option<Floor> {
    Some(Floor::default())
}

fn is_no_floor_known(floor: &Option<Floor>) -> bool {
    *floor == no_floor_known()
}

/// Whether an attach may make a new tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// Makes the tenant if the name has no index or a tombstone, and adopts it if it exists.
    Create {
        /// The settings of a new tenant.
        settings: TenantSettings,
        /// A generation that the sender knows the index to have reached. A later tombstone is left
        /// in place, so an order that arrives late cannot undo a deletion that came after it.
        seen: Generation,
    },
    /// Attaches this incarnation and nothing else. A missing index is an error.
    Existing(Incarnation),
}

/// Tells a server to let go of a tenant, unless it has it in a generation above this one.
///
/// The server reports that generation as [`Lost`], since the sender's successor may want it there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detach {
    /// The tenant.
    pub tenant: TenantName,
    /// The generation to end.
    pub generation: Generation,
}

/// Tells a tenant's owner to end its attachment, and to replace its index with a tombstone of the
/// next generation. Any later attach cancels the order for ever. Repeating it is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delete {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's incarnation.
    pub incarnation: Incarnation,
    /// The attachment's generation.
    pub generation: Generation,
    /// As in [`Attach`].
    pub boot: u64,
    /// As in [`Attach`]. A later controller does not know of the deletion, and may vouch for the owner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
}

/// Tells any server to replace an index with a tombstone, provided that the index cannot be read, has
/// gone back, or has found no room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForceDelete {
    /// The tenant.
    pub tenant: TenantName,
    /// The latest incarnation that is meant, if the user named one.
    pub incarnation: Option<Incarnation>,
    /// No server has room for that very incarnation, which is to be deleted even if its index is sound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unfit: bool,
    /// The least generation that the tombstone may have.
    pub generation: Generation,
    /// An index that is below this has gone back.
    #[serde(default)]
    pub floor: Floor,
    /// As in [`Attach`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_floors: Vec<Floor>,
    /// As in [`Attach`].
    pub boot: u64,
    /// As in [`Attach`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
}

/// Asks any server what a name's index holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspect {
    /// The name.
    pub tenant: TenantName,
    /// The generation of a creation that an earlier leader may have ordered. If the name is free,
    /// the server first puts a tombstone of that generation in the creation's way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fence: Option<Generation>,
    /// Whether an operator has accepted a rollback, so that objects which are newer than the index
    /// do not count. A tombstone that has gone back is then replaced by one above them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_accepted: bool,
    /// The floors under the name's index. A tombstone that is below them does not show a free name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub floors: Vec<Floor>,
}

/// Tells any server to remove the objects of a name's dead incarnations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purge {
    /// The name.
    pub tenant: TenantName,
    /// The floors under the name's index. Nothing is removed if the index is below them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub floors: Vec<Floor>,
}

/// Every name that has an index or an object in the bucket.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    /// Those that are tenants, or whose creation is announced, or whose tombstone has gone back.
    pub living: Vec<TenantName>,
    /// Those that are tombstones.
    pub deleted: Vec<TenantName>,
    /// Those of `deleted` that still have objects, each with its tombstone's generation. An earlier server names none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unpurged: Vec<(TenantName, Generation)>,
}

/// Tells a tenant's owner to publish now which of its data is hot. Nothing depends on its success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishHeat {
    /// The tenant.
    pub tenant: TenantName,
}

/// Tells a server to bring a tenant's hot data onto its disk, without attaching the tenant.
/// Nothing depends on its success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warm {
    /// The tenant.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
}

/// How the index settled an [`Attach`] or a [`Delete`], or what an inspection found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    /// The server serves the tenant.
    Attached {
        /// Which tenant of that name.
        incarnation: Incarnation,
    },
    /// The index is a tombstone, or belongs to another incarnation than the one asked for. To an
    /// inspection, a missing index is a tombstone of generation 0.
    Deleted {
        /// The generation in the index.
        #[serde(default)]
        stored: Generation,
    },
    /// An inspection found this tenant, or a deletion found it and left it alone.
    Found {
        /// Which tenant of that name.
        incarnation: Incarnation,
        /// The generation in the index.
        stored: Generation,
    },
    /// To a detach: this attachment had opened, and passes no more requests.
    Ended {
        /// Which tenant of that name.
        incarnation: Incarnation,
        /// The attachment's generation.
        generation: Generation,
    },
    /// The index or the server has moved past the order, which needs a generation above `stored`.
    Superseded {
        /// The generation in the index.
        stored: Generation,
    },
}
