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
/// On any server: takes an array of [`RevocationId`], deletes those keys, and answers `null`.
pub const REMOVE_REVOCATIONS_PATH: &str = "/v1/internal/remove-revocations";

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
