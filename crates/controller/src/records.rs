//! What the controller saves: one record for each tenant's name, and one for each server.

use serde::{Deserialize, Serialize};
use tidewell_protocol::http::Duty;
use tidewell_types::{Generation, Incarnation, ServerId, TenantName, TenantSettings};

/// What a deletion means until the index has shown which tenant there is, if any. It buries none.
pub(crate) const UNSEEN: Incarnation = Incarnation(0);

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
    /// The server that a user chose. Rebalancing leaves such a tenant wherever it is.
    pub pin: Option<ServerId>,
    /// Former owners that have yet to be told to let go, each with the generation that it had.
    pub former: Vec<(ServerId, Generation)>,
    /// How many more times the objects of the name's dead incarnations are to be purged.
    pub purges: u8,
}

/// The stages of a name. After `Deleted` it may begin again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Life {
    /// Its index may not be in the store yet.
    Creating(TenantSettings),
    /// It exists, and its server has yet to confirm this generation.
    Attaching(Incarnation),
    /// Its server has it, or has undertaken to attach it and to report a failure.
    Attached(Incarnation),
    /// Its tombstone may not be in the store yet. No incarnation above this one is meant.
    ///
    /// It is one that the index has had, or 0 while none has been seen. A generation would not do:
    /// if the records are lost, one that never reached the index is given out again.
    Deleting(Incarnation),
    /// Its tombstone is in.
    Deleted,
    /// The store disagrees with what the record said, so its index has to be read.
    Unknown,
}

impl TenantRecord {
    /// The record of a name that nothing is known of.
    pub(crate) fn blank(server: ServerId) -> TenantRecord {
        let (life, generation) = (Life::Deleted, Generation(0));
        TenantRecord { life, server, generation, pin: None, former: Vec::new(), purges: 0 }
    }

    /// Whether that tenant is to be deleted.
    pub(crate) fn dooms(&self, tenant: Incarnation) -> bool {
        match self.life {
            Life::Deleting(UNSEEN) => tenant.0 < self.generation.0,
            Life::Deleting(meant) => tenant <= meant,
            _ => false,
        }
    }
}

impl Life {
    /// Whether the tenant is to have an owner.
    pub(crate) fn is_wanted(self) -> bool {
        matches!(self, Life::Creating(_) | Life::Attaching(_) | Life::Attached(_))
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
}
