//! What the controller saves: one record for each tenant's name, and one for each server.
//!
//! Saved records can come back at any age, from a backup. So they hold no request to create or to
//! delete a tenant: such a request lives in the memory of the leader that received it, and ends
//! with that leader's term. [`SavedLife`] is all that reaches the storage.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tidewell_protocol::http::Duty;
use tidewell_types::{
    Floor, FloorSet, Generation, Incarnation, ServerId, TenantName, TenantSettings,
};

/// Some records, or all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    /// By tenant.
    pub tenants: Vec<(TenantName, TenantRecord)>,
    /// By server.
    pub servers: Vec<(ServerId, ServerRecord)>,
}

/// What is wanted for one name, and how far that has got. Like the index, it is never removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    /// Where the name is in its life.
    pub life: Life,
    /// The server that is to own the tenant, or that last did.
    pub server: ServerId,
    /// The highest generation handed out. No run but the current one of `server` may attach with it.
    pub generation: Generation,
    /// A generation that the name's index has been seen to have. That stays true in any backup.
    #[serde(default)]
    pub seen: Generation,
    /// How far the index is known to have got. That too stays true in any backup.
    #[serde(flatten)]
    pub floors: FloorSet,
    /// Floors that may show a rollback (rule F10) and that `floors` cannot hold, until a leader has judged them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unjudged: Vec<Floor>,
    /// The server that a user chose. Rebalancing leaves such a tenant wherever it is.
    pub pin: Option<ServerId>,
    /// Former owners that have yet to be told to let go, each with the generation that it had.
    pub former: Vec<(ServerId, Generation)>,
    /// How many more times the objects of the name's dead incarnations are to be purged.
    pub purges: u8,
}

/// Which index a forced deletion may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forced {
    /// One that cannot be read, unless it belonged to a later incarnation than this.
    Unreadable(Option<Incarnation>),
    /// That of this incarnation, for which its server had no room.
    Unfit(Incarnation),
}

/// The stages of a name. After `Deleted` it may begin again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SavedLife", into = "SavedLife")]
pub enum Life {
    /// Its index may not be in the store yet. This is saved as `Unknown`.
    Creating(TenantSettings),
    /// It exists, and its server has yet to confirm this generation.
    Attaching(Incarnation),
    /// Its server has it, or has undertaken to attach it and to report a failure.
    Attached(Incarnation),
    /// Its owner is being told to delete it, in this generation. This is saved as `Attached`.
    Deleting(Incarnation),
    /// It cannot be attached, and its index is being replaced by force. This is saved as `Unknown`.
    ForceDeleting(Forced),
    /// Its tombstone is in.
    Deleted,
    /// Its index has to be read, to tell whether it exists.
    Unknown,
}

/// A [`Life`] as the storage has it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SavedLife {
    Attaching(Incarnation),
    Attached(Incarnation),
    Deleted,
    Unknown,
    /// Earlier versions saved their requests, and backups may still hold them.
    #[serde(skip_serializing, rename = "creating", alias = "deleting")]
    Request(IgnoredAny),
}

impl From<Life> for SavedLife {
    fn from(life: Life) -> SavedLife {
        match life {
            Life::Attaching(incarnation) => SavedLife::Attaching(incarnation),
            Life::Attached(incarnation) | Life::Deleting(incarnation) => {
                SavedLife::Attached(incarnation)
            }
            Life::Deleted => SavedLife::Deleted,
            Life::Creating(_) | Life::ForceDeleting(_) | Life::Unknown => SavedLife::Unknown,
        }
    }
}

impl From<SavedLife> for Life {
    fn from(saved: SavedLife) -> Life {
        match saved {
            SavedLife::Attaching(incarnation) => Life::Attaching(incarnation),
            SavedLife::Attached(incarnation) => Life::Attached(incarnation),
            SavedLife::Deleted => Life::Deleted,
            SavedLife::Unknown | SavedLife::Request(_) => Life::Unknown,
        }
    }
}

impl TenantRecord {
    /// The record of a name that nothing is known of.
    pub(crate) fn blank(server: ServerId) -> TenantRecord {
        let (life, generation, seen) = (Life::Deleted, Generation(0), Generation(0));
        let (floors, unjudged, pin, former, purges) = Default::default();
        TenantRecord { life, server, generation, seen, floors, unjudged, pin, former, purges }
    }
}

impl Life {
    /// Whether the tenant is to have an owner. It has one until its deletion is confirmed.
    pub(crate) fn is_wanted(self) -> bool {
        !matches!(self, Life::ForceDeleting(_) | Life::Deleted | Life::Unknown)
    }
}

/// The run of a server that registered last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    /// Tells the run from others. Boots have no order.
    pub boot: u64,
    /// The last few runs that it replaced, oldest first.
    pub replaced_boots: Vec<u64>,
    /// Its `host:port` for the binary protocol.
    pub address: String,
    /// Its base URL for HTTP.
    pub url: String,
    /// What the operator wants of the server.
    pub duty: Duty,
    /// Whether it is to be removed once it is drained.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// Whether it was removed by a leader that it had not registered with, so that `boot` may be old.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_removed_unseen: bool,
    /// The cluster's bucket. Every server's record has it, so that any one of them tells.
    #[serde(default)]
    pub bucket: Option<BucketRecord>,
    /// A checksum of the endpoint with which the run was admitted, if it said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<u32>,
}

/// Tells a bucket from every other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRecord {
    /// Its URL, which a copy of it does not share.
    pub url: String,
    /// The id in its label, which a bucket of the same name in another store does not share.
    pub id: String,
}
