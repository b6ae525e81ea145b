//! What the roles of a cluster tell each other about indexes. `docs/index-protocol.md` has the rules.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Generation, Nonce, RevocationId, TenantName};

/// The most retired indexes that a name can have at one time. Each takes about 25 bytes of every index.
pub const MOST_RETIRED: usize = 1000;

/// The record that an index was confirmed (rule 13). Every later head of the name must descend
/// from that index, so a head that does not shows that the bucket was rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The generation of the attachment that wrote the index.
    pub generation: Generation,
    /// That attachment's nonce.
    pub nonce: Nonce,
    /// The number of that attachment's first index, its attach index.
    pub attach_number: u64,
    /// The number of the index.
    pub number: u64,
}

impl Receipt {
    /// Whether one attachment wrote both indexes.
    pub fn is_of_same_attachment(&self, other: &Receipt) -> bool {
        (self.generation, self.nonce, self.attach_number)
            == (other.generation, other.nonce, other.attach_number)
    }

    /// Whether this receipt makes `other` needless, as far as that shows without reading an index.
    pub fn replaces(&self, other: &Receipt) -> bool {
        self.is_of_same_attachment(other) && self.number >= other.number
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "index {} of generation {}", self.number, self.generation)
    }
}

/// What an index says of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IndexState {
    /// The name has a tenant.
    Live,
    /// The name has a branch that has not been given its parent's layers yet.
    Pending,
    /// The name has a branch that could not be given its parent's layers.
    Failed,
    /// The name has no tenant.
    Tombstone,
    /// The name's history is lost or unreadable. Only a forced deletion or restore ends this state.
    Damaged,
}

impl fmt::Display for IndexState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            IndexState::Live => "live",
            IndexState::Pending => "pending",
            IndexState::Failed => "failed",
            IndexState::Tombstone => "tombstone",
            IndexState::Damaged => "damaged",
        })
    }
}

/// Tells the owners of some tenants to stop extending their leases (rules S3 to S5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// Its key in the bucket is `revoked/ID`.
    pub id: RevocationId,
    /// For each name, the highest generation that is revoked.
    pub names: BTreeMap<TenantName, Generation>,
    /// If it is a controller's claim, which revokes nothing: the base URL of that controller.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimant_url: Option<String>,
}

impl Revocation {
    /// The most names in one revocation.
    pub const MOST_NAMES: usize = 4000;

    /// One that is no claim.
    pub fn new(id: RevocationId, names: BTreeMap<TenantName, Generation>) -> Revocation {
        Revocation { id, names, claimant_url: None }
    }

    /// Whether it revokes this attachment.
    pub fn covers(&self, tenant: &TenantName, generation: Generation) -> bool {
        self.names.get(tenant).is_some_and(|&highest| generation <= highest)
    }
}
