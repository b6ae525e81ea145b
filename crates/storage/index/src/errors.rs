//! The ways in which an index can fail to be read.

use tidewell_store::{Found, ReadError, Version};
use tidewell_types::{Error, Generation, Malformed, TenantName};

pub(crate) const MISSING: Malformed = Malformed("it is missing from the store");
pub(crate) const WRONG_CHECKSUM: Malformed =
    Malformed("it does not have the checksum that its index gives");
pub(crate) const NEEDS_UPGRADE: Malformed =
    Malformed("it was written by an earlier version of Tidewell; run `tidewell init --upgrade`");
pub(crate) const ROLLED_BACK: Malformed = Malformed(
    "it was confirmed, but the bucket has gone back to a head that does not descend from it; put \
     the lost objects back, or give them up with a forced restore or deletion",
);
pub(crate) const BEHIND_ITS_OBJECTS: Malformed = Malformed(
    "the newest indexes are missing from the store, since the name has objects of a later \
     generation; put them back, or give them up with a forced restore or deletion",
);
pub(crate) const MARKED_DAMAGED: Malformed =
    Malformed("it records that history was lost; only a forced restore or deletion ends that");

/// Part of an index is missing from the store, or cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} {}: {why}", if self.is_damage() { "is corrupt" } else { "cannot be read here" })]
pub struct Corruption {
    /// The object.
    pub key: String,
    /// What is wrong with it.
    pub why: Malformed,
}

impl Corruption {
    /// False if the object is only in another version's format.
    pub fn is_damage(&self) -> bool {
        ![Malformed::LATER_FORMAT, NEEDS_UPGRADE].contains(&self.why)
    }

    /// What a client or the controller is told.
    pub fn refusal(&self) -> Error {
        if self.is_damage() { Error::corrupt(self) } else { Error::unavailable(self) }
    }
}

/// Turns an object that is missing or unreadable into an error.
pub(crate) trait Required<T> {
    /// Takes a missing object for an error, as well as an unreadable one.
    fn required(self, key: impl FnOnce() -> String) -> Result<(Version, T), Corruption>;
}

impl<T> Required<T> for Found<T> {
    fn required(self, key: impl FnOnce() -> String) -> Result<(Version, T), Corruption> {
        match self {
            Found::Missing => Err(Corruption { key: key(), why: MISSING }),
            Found::Unreadable(_, why) => Err(Corruption { key: key(), why }),
            Found::Whole(version, whole) => Ok((version, whole)),
        }
    }
}

/// Why an index could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    /// No tenant has ever had this name.
    #[error("tenant {0} has no index")]
    Missing(TenantName),
    /// The index is a tombstone.
    #[error("tenant {tenant} was deleted in generation {stored}")]
    Deleted {
        /// The tenant.
        tenant: TenantName,
        /// The tombstone's generation.
        stored: Generation,
    },
    /// It is damaged.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The store gave no answer.
    #[error(transparent)]
    Unavailable(#[from] ReadError),
}

impl IndexError {
    /// What a client or the controller is told.
    pub fn refusal(&self) -> Error {
        match self {
            IndexError::Corrupt(corruption) => corruption.refusal(),
            IndexError::Unavailable(_) => Error::unavailable(self),
            IndexError::Missing(_) | IndexError::Deleted { .. } => Error::no_such_tenant(self),
        }
    }
}
