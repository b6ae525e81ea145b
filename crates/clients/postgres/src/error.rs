//! Why a file system cannot be opened, or has stopped. A single operation fails with an `Errno`.

use std::io;
use std::path::Path;
use std::time::Duration;

use tidewell_types::{Malformed, TenantName};

/// Why a file system cannot be opened, or has stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The tenant holds something else, and was left as it is.
    #[error("{0} holds {1}, and not a PostgreSQL database")]
    Foreign(TenantName, &'static str),
    /// The header or the inode table cannot be decoded.
    #[error("the file system in {0} cannot be read: {1}")]
    Malformed(TenantName, Malformed),
    /// Recovery has met damage in this file of `pg_wal`, which it would have taken for the WAL's end.
    #[error(
        "pg_wal/{1} in {0} is damaged, so PostgreSQL cannot recover every commit; put back the \
         object that the log names, or restore an earlier state"
    )]
    DamagedWal(TenantName, String),
    /// Another writer has appended to the tenant, so this one never can again.
    #[error("another primary has taken over {0}")]
    Fenced(TenantName),
    /// The tenant has refused or ignored requests for as long as the file system may wait.
    #[error("gave up on {0} after {1:?}")]
    GaveUp(TenantName, Duration, #[source] tidewell_types::Error),
    /// The cluster has refused a request.
    #[error(transparent)]
    Refused(#[from] tidewell_types::Error),
    /// Something on this machine has failed.
    #[error("{0}")]
    Local(String),
}

impl Error {
    /// Describes the failure to `act` on a path, in the mount or outside it.
    pub(crate) fn at<E: Into<io::Error>>(act: &str, path: &Path) -> impl FnOnce(E) -> Error {
        move |why| Error::Local(format!("cannot {act} {}: {}", path.display(), why.into()))
    }
}

/// The error number to report for a failure of a local file.
pub(crate) fn errno(error: io::Error) -> rustix::io::Errno {
    rustix::io::Errno::from_io_error(&error).unwrap_or(rustix::io::Errno::IO)
}
