//! Why bytes could not be had, sorted by what the caller should do.

use tidewell_layer::ObjectName;
use tidewell_store::ReadError;
use tidewell_types::Malformed;

/// A failed read of a layer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// The bytes are not on this machine, and the reader may not wait for the store.
    #[error("too many reads wait for the store")]
    NotAdmitted,
    /// The store lacks the object. Only the remote index can tell whether that is damage.
    #[error("{0} is missing from the store")]
    Missing(ObjectName),
    /// The store keeps giving the same bad bytes, and does not report the layer's checksum for them.
    #[error("{0} is damaged in the store: {1}")]
    Corrupt(ObjectName, Malformed),
}

impl Error {
    /// The object that asking again will not get, unless the failure is a passing one.
    pub fn unreadable(&self) -> Option<&ObjectName> {
        match self {
            Error::Unavailable(_) | Error::NotAdmitted => None,
            Error::Missing(object) | Error::Corrupt(object, _) => Some(object),
        }
    }

    pub(crate) fn from_store(object: &ObjectName, error: ReadError) -> Self {
        match error {
            ReadError::Missing { .. } => Error::Missing(object.clone()),
            ReadError::Unavailable { .. } => Error::Unavailable(error.to_string()),
        }
    }

    pub(crate) fn interrupted() -> Self {
        Error::Unavailable("a fetch was interrupted".into())
    }
}
