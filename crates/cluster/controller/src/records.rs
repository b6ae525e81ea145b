//! What the controller saves: a record for each name and each server, and the revocations.
//!
//! Saved records can come back at any age, from a backup. So they are only hints about placement,
//! and hold no request to create, delete or restore a tenant. Such a request lives in the memory of
//! the leader that received it, and ends with that leader's term.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tidewell_protocol::control::RetiredIndex;
use tidewell_protocol::http::{Duty, ServerProfile};
use tidewell_types::{
    ClusterId, Generation, Incarnation, Receipt, Revocation, RevocationId, ServerId, TenantName,
    TokenRule,
};

/// Some records, or all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    /// By tenant.
    pub tenants: Vec<(TenantName, TenantRecord)>,
    /// By server.
    pub servers: Vec<(ServerId, ServerRecord)>,
    /// The revocations that stand.
    pub revocations: Vec<Revocation>,
    /// The revocations that a save removes, after it has written the others. A load has none.
    pub removed_revocations: Vec<RevocationId>,
}

impl Records {
    /// Drops the records of other clusters, as after `init --adopt` (rule 17). A record that names
    /// no cluster was saved before the bucket was upgraded, and stays.
    pub(crate) fn keep_only(&mut self, cluster: ClusterId) {
        self.tenants.retain(|(_, record)| record.cluster.is_none_or(|id| id == cluster));
        self.servers.retain(|(_, record)| record.cluster.is_none_or(|id| id == cluster));
    }
}

/// What is saved of one name. Like the name's key in the bucket, it is never removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    /// The cluster whose leader saved it.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    /// Whether the name had a tenant.
    pub life: Life,
    /// Which tokens are for that tenant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_rule: Option<TokenRule>,
    /// The server that is to own the tenant, or that last did.
    pub server: ServerId,
    /// The highest generation handed out.
    pub generation: Generation,
    /// The server that a user chose. Rebalancing leaves such a tenant wherever it is.
    pub pin: Option<ServerId>,
    /// Former owners that have yet to be told to let go, each with the generation that it had.
    pub former: Vec<(ServerId, Generation)>,
    /// The server that last had no room for it, while it waits for room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_by: Option<ServerId>,
    /// The receipt of the latest index that the controller knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// Receipts that this index has not yet been shown to descend from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub untested_receipts: Vec<Receipt>,
    /// The retired indexes of a deleted tenant.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<RetiredIndex>,
    /// How many sweeps are left in a purge that is under way.
    #[serde(default)]
    pub purges: u8,
    /// When the next purge is due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_purge_unix_ms: Option<u64>,
    /// What versions without numbered indexes kept in place of `receipt`. Only the upgrade reads it.
    #[serde(default, skip_serializing)]
    pub floor: Option<Vec<u64>>,
    /// The same for `untested_receipts`.
    #[serde(default, skip_serializing)]
    pub other_floors: Vec<Vec<u64>>,
}

/// Whether a name had a tenant when its record was saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", from = "StoredLife")]
pub enum Life {
    /// It had, and the record's generation had yet to open.
    Attaching(Incarnation),
    /// It had, and its server served it.
    Attached(Incarnation),
    /// It had a released tombstone, or no index.
    Deleted,
    /// Only its head can tell.
    #[default]
    Unknown,
}

/// Every form in which a [`Life`] has been saved.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredLife {
    Attaching(Incarnation),
    Attached(Incarnation),
    Deleted,
    Unknown,
    /// Earlier versions saved their requests, and backups may still hold them.
    #[serde(rename = "creating", alias = "deleting")]
    Request(IgnoredAny),
}

impl From<StoredLife> for Life {
    fn from(stored: StoredLife) -> Life {
        match stored {
            StoredLife::Attaching(incarnation) => Life::Attaching(incarnation),
            StoredLife::Attached(incarnation) => Life::Attached(incarnation),
            StoredLife::Deleted => Life::Deleted,
            StoredLife::Unknown | StoredLife::Request(_) => Life::Unknown,
        }
    }
}

/// The run of a server that registered last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    /// The cluster that it registered with.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    /// Tells the run from others. Boots have no order.
    pub boot: u64,
    /// The last few runs that it replaced, oldest first.
    pub replaced_boots: Vec<u64>,
    /// Its `host:port` for the binary protocol.
    pub address: String,
    /// Its base URL for HTTP.
    pub url: String,
    /// Its zone, capacity and version.
    #[serde(default)]
    pub profile: ServerProfile,
    /// What the operator wants of the server.
    pub duty: Duty,
    /// When the last drain, fill or removal was ordered, if there has been any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered_unix_ms: Option<u64>,
    /// Whether this run is to be removed once it is drained. That is void for any other run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// When its last removal was ordered, if that leader had not heard from it. `boot` may then
    /// come from old records, so the removal is meant for whichever run there was at this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dismissed_unix_ms: Option<u64>,
}
