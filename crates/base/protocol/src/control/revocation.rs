//! Revocations, which end the leases of owners that cannot be asked to stop (S3 to S5).
//!
//! The leader saves each in its records, and has a server write it to `revoked/ID` in the bucket.

use serde::{Deserialize, Serialize};
use tidewell_types::{ClusterId, Revocation, RevocationId};

/// On any controller, whether or not it leads: takes [`ReadRevocations`], makes a linearizable read
/// of the records, and answers [`Revocations`].
pub const READ_REVOCATIONS_PATH: &str = "/v1/internal/revocations";
/// On any server: takes [`Revocation`], and answers `null` once the store has confirmed it.
pub const WRITE_REVOCATION_PATH: &str = "/v1/internal/write-revocation";
/// On any server: takes nothing, lists `revoked/`, and answers an array of [`RevocationId`].
pub const LIST_REVOCATIONS_PATH: &str = "/v1/internal/list-revocations";
/// On any server: takes a [`RevocationId`], and answers its [`Revocation::claimant_url`] or `null`.
pub const READ_CLAIMANT_PATH: &str = "/v1/internal/read-claimant";
/// On any controller: takes [`GiveWay`], and answers whether it has stopped leading for good.
pub const GIVE_WAY_PATH: &str = "/v1/internal/give-way";
/// On any server: takes an array of [`RevocationId`], deletes those keys, and answers `null`.
pub const REMOVE_REVOCATIONS_PATH: &str = "/v1/internal/remove-revocations";

/// The HTTP status with which a controller refuses servers once a later [`Claim`] has replaced its own.
pub const REPLACED_STATUS: u16 = 410;

/// Says in the bucket which controller has begun to lead last. It is stored as a revocation of
/// nothing, whose id has these fields, so one listing of `revoked/` shows every claim. Its body has
/// the controller's URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// It is above the number of every claim that its controller had found.
    pub number: u32,
    /// The same for controllers that cannot lead at once, because they share one database file or etcd.
    pub nonce: u32,
}

impl Claim {
    /// The id under which it is stored, which begins with the lower half of the cluster's.
    pub fn id(self, cluster: ClusterId) -> RevocationId {
        RevocationId(cluster.0 << 64 | u128::from(self.number) << 32 | u128::from(self.nonce))
    }

    /// The claim that has this id, unless the id is a true revocation's or another cluster's.
    pub fn from_id(id: RevocationId, cluster: ClusterId) -> Option<Claim> {
        let claim = Claim { number: (id.0 >> 32) as u32, nonce: id.0 as u32 };
        (claim.id(cluster) == id).then_some(claim)
    }
}

/// Tells a lone controller of the [`Claim`] that has replaced its own, which it may be unable to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveWay {
    /// The id of the claim that has this controller's URL. Another may listen there by now.
    pub replaced: RevocationId,
    /// The id of the sender's claim, which is stored.
    pub by: RevocationId,
}

/// Asks which revocations the records hold (S3).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRevocations {
    /// The sender's cluster. A controller of another refuses.
    pub cluster: ClusterId,
    /// The revocations whose contents the sender already has.
    pub known: Vec<RevocationId>,
}

/// Every revocation that the records held at some moment after the request was sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Those that the sender knew.
    pub known: Vec<RevocationId>,
    /// The others.
    pub new: Vec<Revocation>,
}
